//! What a published name means at one index of the log, in the form in which a save takes it and a load
//! gives it back.

use serde::{Deserialize, Serialize};

use crate::{
    TicketId,
    streams::{MAX_CURSORS, Object, WhenFull},
};

/// No stream lives to have so many items, and sums of such counts can't overflow.
const MOST_APPENDED: u64 = 1 << 60;

/// One object, or a stream with any number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meaning {
    pub stream: Option<StreamImage>,
    /// Each with the ticket that holds its values, if it has any. A stream's are its items, and then its
    /// cursors' states.
    pub objects: Vec<(Object, Option<TicketId>)>,
}

/// A stream as it would be if all its writers and readers had gone, but for its objects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamImage {
    /// Its `keep` and `when_full`, if it has had a writer.
    pub bound: Option<(u32, WhenFull)>,
    /// How many items it has ever had, and how far the next one's number is beyond that.
    pub appended: u64,
    pub leap: u64,
    pub last_step: Option<i64>,
    /// Oldest first.
    pub items: Vec<ItemImage>,
    /// In the order of their names.
    pub cursors: Vec<CursorImage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ItemImage {
    /// How many items came before it.
    pub place: u64,
    pub number: u64,
    pub step: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CursorImage {
    pub name: String,
    /// It has yet to do the items from this place on, and those in `again`, which is oldest first.
    pub next: u64,
    pub again: Vec<Attempted>,
    /// How many items it has missed without having told a reader.
    pub untold: u64,
    pub has_state: bool,
}

/// An item that has been lent, and not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempted {
    pub place: u64,
    pub attempts: u32,
    pub missed: u64,
}

/// What one of a load's calls brings.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// The name's object.
    Whole,
    /// It comes with no handles.
    Stream(Box<StreamImage>),
    /// The one at this place among the objects of the name's stream.
    OfStream(usize),
}

impl StreamImage {
    pub fn object_count(&self) -> usize {
        self.items.len() + self.cursors.iter().filter(|it| it.has_state).count()
    }

    /// Whether a stream could be in this state.
    pub fn is_sound(&self) -> bool {
        let Self { bound, appended, items, cursors, .. } = self;
        let has = |place| items.binary_search_by_key(&place, |it| it.place).is_ok();
        let is_sound = |CursorImage { next, again, untold, .. }: &CursorImage| {
            let missed = again.iter().fold(*untold, |sum, it| sum.saturating_add(it.missed));
            next <= appended
                && missed <= *appended
                && again.is_sorted_by(|a, b| a.place < b.place)
                && again.iter().all(|it| it.place < *next && has(it.place))
        };
        bound.map_or(!cursors.is_empty(), |(keep, _)| keep > 0)
            && *appended < MOST_APPENDED
            && items.is_sorted_by(|a, b| a.place < b.place)
            && items.last().map_or(0, |newest| newest.place.saturating_add(1)) == *appended
            && cursors.len() <= MAX_CURSORS
            && cursors.is_sorted_by(|a, b| a.name < b.name)
            && cursors.iter().all(is_sound)
    }
}
