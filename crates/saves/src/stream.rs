//! A stream in a manifest. These types are the format's alone, as the manifest's others are.

use moorings_ipc::check_published_name;
use moorings_types::{
    meaning::{Attempted, CursorImage, ItemImage, StreamImage},
    streams,
};
use serde::{Deserialize, Serialize};

use super::manifest::Object;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stream {
    keep: Option<u32>,
    when_full: Option<WhenFull>,
    appended: u64,
    leap: u64,
    last_step: Option<i64>,
    items: Vec<Item>,
    cursors: Vec<Cursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum WhenFull {
    Wait,
    Drop,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Item {
    place: u64,
    number: u64,
    step: Option<i64>,
    #[serde(flatten)]
    object: Object,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Cursor {
    name: String,
    next: u64,
    again: Vec<Again>,
    untold: u64,
    state: Option<Object>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Again {
    place: u64,
    attempts: u32,
    missed: u64,
}

impl Stream {
    /// `objects` are those of the image's items, and then of its cursors' states.
    pub fn new(image: StreamImage, objects: Vec<Object>) -> Self {
        let StreamImage { bound, appended, leap, last_step, items, cursors } = image;
        let mut objects = objects.into_iter();
        let item =
            |(ItemImage { place, number, step }, object)| Item { place, number, step, object };
        let items = items.into_iter().zip(&mut objects).map(item).collect();
        let cursors =
            cursors.into_iter().map(|CursorImage { name, next, again, untold, has_state }| {
                let one = |Attempted { place, attempts, missed }| Again { place, attempts, missed };
                let state = has_state.then(|| objects.next()).flatten();
                Cursor { name, next, again: again.into_iter().map(one).collect(), untold, state }
            });
        let (keep, when_full) = bound.unzip();
        let when_full = when_full.map(|it| match it {
            streams::WhenFull::Wait => WhenFull::Wait,
            streams::WhenFull::Drop => WhenFull::Drop,
        });
        Self { keep, when_full, appended, leap, last_step, items, cursors: cursors.collect() }
    }

    pub fn image(&self) -> StreamImage {
        let Self { keep, when_full, appended, leap, last_step, .. } = *self;
        let bound = keep.zip(when_full.map(|it| match it {
            WhenFull::Wait => streams::WhenFull::Wait,
            WhenFull::Drop => streams::WhenFull::Drop,
        }));
        let item = |&Item { place, number, step, .. }| ItemImage { place, number, step };
        let cursor = |&Cursor { ref name, next, ref again, untold, ref state }| {
            let one = |&Again { place, attempts, missed }| Attempted { place, attempts, missed };
            let (name, again) = (name.clone(), again.iter().map(one).collect());
            CursorImage { name, next, again, untold, has_state: state.is_some() }
        };
        let items = self.items.iter().map(item).collect();
        let cursors = self.cursors.iter().map(cursor).collect();
        StreamImage { bound, appended, leap, last_step, items, cursors }
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let states = self.cursors.iter().filter_map(|it| it.state.as_ref());
        self.items.iter().map(|it| &it.object).chain(states)
    }

    pub fn is_sound(&self) -> bool {
        self.keep.is_some() == self.when_full.is_some()
            && self.cursors.iter().all(|it| check_published_name(&it.name).is_ok())
            && self.image().is_sound()
    }
}
