//! The one operation that ends the transactions of a load.

use std::collections::{BTreeMap, BTreeSet};

use super::{Action, Transaction};
use crate::{
    meaning::Part,
    table::published::{Op, Restored},
};

/// Each has only its last operation left. A stream's image is brought by an unpublish of its name.
/// There is none if the parts don't fit together, which no correct library asks.
pub(super) fn commit_of<'a>(set: impl Iterator<Item = (&'a Transaction, &'a Part)>) -> Option<Op> {
    let (mut intents, mut streams, mut fence) = (Vec::new(), BTreeMap::new(), None);
    let (mut whole, mut objects) = (BTreeSet::new(), BTreeMap::new());
    for (transaction, part) in set {
        let name = transaction.name();
        fence = fence.or(match (transaction.action()?, part) {
            (Action::Submit(Op::Commit { intent, body, by }), Part::Whole) => {
                whole.insert(name);
                intents.push((intent, body));
                by
            }
            (Action::Submit(Op::Commit { intent, body, by }), Part::OfStream(place)) => {
                objects.insert((name, *place), (intent, body)).is_none().then_some(by)?
            }
            (Action::Submit(Op::Remove { by, .. }), Part::Stream(image)) if image.is_sound() => {
                streams.insert(name, image).is_none().then_some(by)?
            }
            _ => return None,
        });
    }
    let mut restored = Vec::new();
    for (name, image) in streams {
        let objects = (0..image.object_count()).map(|place| objects.remove(&(name, place)));
        let objects = objects.collect::<Option<_>>().filter(|_| !whole.contains(name))?;
        restored.push(Restored { name: name.into(), image: (**image).clone(), objects });
    }
    objects.is_empty().then_some(Op::CommitAll { intents, streams: restored, by: fence })
}
