//! A stream as a save takes it, and as a load gives it back.
//!
//! Invariant: a stream that is restored from its image is the one that the deaths of all its writers and
//! readers would have left, except that it knows of no end and no death.

use super::{Change, Cursor, Kept, Stream, cursor::History, stream::Item};
use crate::meaning::{Attempted, CursorImage, ItemImage, Meaning, StreamImage};

impl Stream {
    /// Nothing if only plots have had it open.
    pub fn meaning(&self) -> Option<Meaning> {
        if self.bound.is_none() && self.cursors.is_empty() {
            return None;
        }
        let items = self.items.iter().map(|(&place, &Item { number, step, .. })| ItemImage {
            place,
            number,
            step,
        });
        let mut cursors = Vec::from_iter(self.cursors.iter().map(|(name, cursor)| CursorImage {
            name: name.clone(),
            next: cursor.next,
            again: cursor.returned.iter().map(|(place, it)| it.attempted(*place)).collect(),
            untold: cursor.untold,
            has_state: cursor.state.is_some(),
        }));
        for reader in self.readers.values() {
            let find = |name| cursors.binary_search_by(|it| it.name.cmp(name)).ok();
            if let Some(at) = reader.cursor.as_ref().and_then(find) {
                let loans = reader.loans.values().map(|(place, it)| it.attempted(*place));
                cursors[at].again.extend(loans);
            }
        }
        cursors.iter_mut().for_each(|cursor| cursor.again.sort_unstable_by_key(|it| it.place));
        let Self { bound, next_place: appended, leap, last_step, .. } = *self;
        let image =
            StreamImage { bound, appended, leap, last_step, items: items.collect(), cursors };
        let states = self.cursors.values().filter_map(|cursor| cursor.state.as_ref());
        let objects = self.items.values().map(|item| &item.kept).chain(states);
        Some(Meaning { stream: Some(image), objects: objects.map(Kept::for_readers).collect() })
    }

    /// The image is sound, and these are its objects.
    pub(super) fn restored(image: &StreamImage, objects: Vec<Kept>, change: &mut Change) -> Self {
        let StreamImage { bound, appended: next_place, leap, last_step, .. } = *image;
        let mut stream = Self { bound, next_place, leap, last_step, ..Self::default() };
        let mut objects = objects.into_iter();
        for (&ItemImage { place, number, step }, kept) in image.items.iter().zip(&mut objects) {
            stream.items.insert(place, Item { kept, number, step, owed: 0, lent: 0, plots: 0 });
        }
        for CursorImage { name, next, again, untold, has_state } in &image.cursors {
            let mut cursor = Cursor::at(*next, 0);
            cursor.untold = *untold;
            cursor.state = has_state.then(|| objects.next()).flatten();
            for &Attempted { place, attempts, missed } in again {
                cursor.returned.insert(place, History { attempts, missed });
                stream.items.entry(place).and_modify(|item| item.owed += 1);
            }
            let fresh = image.items.len() - image.items.partition_point(|it| it.place < *next);
            cursor.lag = (fresh + again.len()) as u64;
            stream.cursors.insert(name.clone(), cursor);
        }
        let mut nexts = Vec::from_iter(image.cursors.iter().map(|it| it.next));
        nexts.sort_unstable();
        for (place, item) in &mut stream.items {
            item.owed += nexts.partition_point(|next| next <= place) as u32;
        }
        image.items.iter().for_each(|item| stream.review(item.place, change));
        stream
    }
}

impl History {
    fn attempted(self, place: u64) -> Attempted {
        Attempted { place, attempts: self.attempts, missed: self.missed }
    }
}
