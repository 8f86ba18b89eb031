//! What one worker holds because it holds containers.
//!
//! A container is a value that was put with handles inside, and its nest is every value that can be
//! reached from it. Whoever holds a container holds its nest. Nodes know nothing of that: they see
//! the worker hold one ordinary handle to each inner value, however many containers share it.
//!
//! A carried handle is in its container's own bytes instead. But if it is a container too, its nest is
//! part of the outer one.
//!
//! A publisher saves a lost inner value again if its host has the bytes. That *mends* the container in
//! what it publishes, and a worker that holds the container already takes the mended contents too.
//! Copies that different mendings have saved are *rivals*. Any of them may be lost in turn, so all are held.
//!
//! Entries are counted, and each refers only to older ones. So there are no cycles, and an entry
//! goes with its last user. Nothing here recurses, because a nest can be of any depth.

use std::collections::{BTreeSet, hash_map::Entry};

use moorings_types::{Handle, ValueId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::label::{Label, Meta, Tail};

#[derive(Default)]
pub(crate) struct Nests {
    /// By the id that the container was put under, which outlasts its being saved again.
    containers: FxHashMap<ValueId, Contents>,
    inner: FxHashMap<ValueId, Inner>,
    /// By container: a place among its values, and another copy of the value there, in [`Mended::earlier`].
    rivals: FxHashMap<ValueId, BTreeSet<(usize, ValueId)>>,
}

struct Contents {
    /// The worker's handles to the container, and its mentions in other containers.
    users: usize,
    values: Box<[ValueId]>,
    /// The containers that are carried in this one's bytes.
    within: Box<[ValueId]>,
    mended: Option<Box<Mended>>,
}

#[derive(Default)]
struct Mended {
    times: u32,
    /// Its earlier values. They stay held, since a [`Packed`] may still name them.
    earlier: Vec<ValueId>,
}

impl Contents {
    fn times_mended(&self) -> u32 {
        self.mended.as_ref().map_or(0, |mended| mended.times)
    }
}

/// Stands for one listed handle.
struct Inner {
    /// How often it is among [`Contents::values`].
    users: usize,
    held: Handle,
    first_saved_as: Option<ValueId>,
    tail: Tail,
    meta: Meta,
    is_container: bool,
}

impl Inner {
    fn label(&self) -> Label<'_> {
        let Self { first_saved_as, tail, .. } = *self;
        Label { first_saved_as, tail, meta: &self.meta }
    }

    fn as_container(&self) -> Option<ValueId> {
        self.is_container.then(|| self.label().first_id(self.held.value))
    }
}

/// Two copies of one inner value.
pub(crate) struct Rivalry {
    container: ValueId,
    place: usize,
    pub used: ValueId,
    pub rival: ValueId,
}

/// The handles that stand for lost inner values, by the ids of those.
pub(crate) type SavedAgain = FxHashMap<ValueId, Handle>;

/// Some containers' nests, ready to go in a message or a ticket behind the containers themselves.
#[derive(Default)]
pub(crate) struct Packed {
    /// Each inner value, once.
    pub held: Vec<Handle>,
    /// A [`Graph`], or nothing if there are no containers.
    pub graph: Vec<u8>,
}

/// A container's contents come before any mention of the container as an inner value.
#[derive(Debug, Serialize, Deserialize)]
enum Item<'a> {
    /// The label of the next of [`Packed::held`].
    #[serde(borrow)]
    Inner(Label<'a>),
    /// Indexes into [`Packed::held`], and containers that have come already.
    Contents { container: ValueId, indexes: Vec<usize>, within: Vec<ValueId> },
    /// How many times the next container has been mended, if it has.
    Mended(u32),
}

/// Nests that have arrived, and been found to make sense.
pub(crate) struct Graph<'a> {
    items: Vec<Item<'a>>,
    held: &'a [Handle],
}

impl<'a> Graph<'a> {
    /// Reads the graph that starts `bytes`, whose inner values end `held`. Also gives the outer
    /// handles, and the rest of the bytes.
    pub fn read<'b: 'a>(
        held: &'a [Handle],
        bytes: &'b [u8],
    ) -> Option<(Self, &'a [Handle], &'b [u8])> {
        let (items, rest): (Vec<Item>, _) = postcard::take_from_bytes(bytes).ok()?;
        let count = items.iter().filter(|item| matches!(item, Item::Inner(_))).count();
        let (outer, held) = held.split_at(held.len().checked_sub(count)?);
        let (mut labelled, mut mentioned) = (0, FxHashSet::default());
        let mut containers = FxHashSet::default();
        let is_sound = items.iter().all(|item| match item {
            Item::Inner(label) => {
                let handle = held[labelled];
                labelled += 1;
                mentioned.insert(label.first_id(handle.value));
                !handle.is_body
            }
            Item::Contents { container, indexes, within } => {
                mentioned.insert(*container)
                    && indexes.len() + within.len() > 0
                    && indexes.iter().all(|&index| index < labelled)
                    && within.iter().all(|inner| containers.contains(inner))
                    && containers.insert(*container)
            }
            Item::Mended(_) => true,
        });
        is_sound.then_some((Self { items, held }, outer, rest))
    }

    /// Gives new ids to containers that nothing in the graph contains.
    pub fn rename(&mut self, new_ids: &FxHashMap<ValueId, ValueId>) {
        for item in &mut self.items {
            if let Item::Contents { container, .. } = item {
                *container = *new_ids.get(container).unwrap_or(container);
            }
        }
    }
}

impl Nests {
    /// Counts one more user of the value's contents, if it is a container that is known here.
    pub fn share(&mut self, container: ValueId) -> bool {
        self.containers.get_mut(&container).map(|contents| contents.users += 1).is_some()
    }

    /// Counts one user less. Adds the handles that nothing needs any more to `spare`.
    pub fn release(&mut self, container: ValueId, spare: &mut Vec<Handle>) {
        self.release_all(vec![container], Vec::new(), spare);
    }

    /// Counts one more user of a container that has been put. Takes charge of the handles, and
    /// adds those to values that are held already to `spare`.
    pub fn insert<'a>(
        &mut self,
        container: ValueId,
        inner: impl Iterator<Item = (Handle, Label<'a>)>,
        within: Box<[ValueId]>,
        spare: &mut Vec<Handle>,
    ) {
        // Its pledge may have been sent, and have come back, before the put's answer was read.
        if self.share(container) {
            return spare.extend(inner.map(|(held, _)| held));
        }
        let values = inner.map(|(held, label)| self.take_inner(held, &label, spare)).collect();
        self.insert_contents(container, values, within);
    }

    /// The listed handles that the container was put with, in the same order.
    pub fn contents(&self, container: ValueId) -> impl Iterator<Item = (Handle, Label<'_>)> {
        let inner = self.containers[&container].values.iter().map(|value| &self.inner[value]);
        inner.map(|inner| (inner.held, inner.label()))
    }

    /// The result is good for as long as the containers are held, and all that is in `saved_again`.
    pub fn pack(
        &self,
        containers: impl Iterator<Item = ValueId>,
        saved_again: &SavedAgain,
    ) -> Packed {
        let (mut held, mut items, mut index_of) = (Vec::new(), Vec::new(), FxHashMap::default());
        for container in self.innermost_first(containers) {
            let index = |value| {
                *index_of.entry(value).or_insert_with(|| {
                    let inner = &self.inner[value];
                    let (mut label, again) = (inner.label(), saved_again.get(value));
                    if again.is_some() {
                        label.first_saved_as = Some(label.first_id(*value));
                    }
                    items.push(Item::Inner(label));
                    held.push(*again.unwrap_or(&inner.held));
                    held.len() - 1
                })
            };
            let contents = &self.containers[&container];
            let indexes = contents.values.iter().map(index).collect();
            let within = contents.within.to_vec();
            let mends = contents.values.iter().any(|value| saved_again.contains_key(value));
            let times = contents.times_mended().saturating_add(mends.into());
            items.extend((times > 0).then_some(Item::Mended(times)));
            items.push(Item::Contents { container, indexes, within });
        }
        Packed { held, graph: postcard::to_stdvec(&items).expect("a graph is plain data") }
    }

    /// Takes charge of the graph's handles, and keeps those that are needed once `share` has shared
    /// the outer containers. Adds the others to `spare`.
    pub fn unpack(&mut self, graph: Graph, spare: &mut Vec<Handle>, share: impl FnOnce(&mut Self)) {
        // The graph itself counts as a user of all that it names, until the end.
        let (mut values, mut containers) = (Vec::with_capacity(graph.held.len()), Vec::new());
        let mut times_mended = 0;
        for item in graph.items {
            match item {
                Item::Mended(times) => times_mended = times,
                Item::Inner(label) => {
                    values.push(self.take_inner(graph.held[values.len()], &label, spare));
                }
                Item::Contents { container, indexes, within } => {
                    let arrived = || indexes.iter().map(|&at| values[at]).collect::<Box<[_]>>();
                    if !self.share(container) {
                        let values = arrived();
                        values.iter().for_each(|value| self.inner_mut(*value).users += 1);
                        self.insert_contents(container, values, within.into());
                    }
                    let times = std::mem::take(&mut times_mended);
                    if times > 0 {
                        self.mend(container, arrived(), times);
                    }
                    containers.push(container);
                }
            }
        }
        share(self);
        self.release_all(containers, values, spare);
    }

    /// Takes `values` as the container's, if they are the same ones under later ids.
    fn mend(&mut self, container: ValueId, values: Box<[ValueId]>, times: u32) {
        let known = &self.containers[&container];
        let identity = |value: &ValueId| {
            let inner = &self.inner[value];
            (inner.label().first_id(*value), inner.is_container)
        };
        let are_same = known.values.iter().map(identity).eq(values.iter().map(identity));
        if !are_same {
            return;
        }
        let contents = self.containers.get_mut(&container).expect("the caller is a user");
        let mended = contents.mended.get_or_insert_default();
        let mut used = Vec::new();
        let places = contents.values.iter().zip(&values).enumerate();
        for (place, (known, arrived)) in places.filter(|(_, (a, b))| mended.times > 0 && a != b) {
            let rivals = self.rivals.entry(container).or_default();
            used.extend([*known, *arrived].into_iter().filter(|it| rivals.insert((place, *it))));
        }
        mended.earlier.extend(&used);
        if times > mended.times {
            mended.times = times;
            used.extend(&values);
            mended.earlier.extend(std::mem::replace(&mut contents.values, values));
        }
        used.into_iter().for_each(|value| self.inner_mut(value).users += 1);
    }

    /// The copies that are in use in these containers' nests, each with a rival.
    pub fn rivals_in(&self, outer: impl Iterator<Item = ValueId>) -> Vec<Rivalry> {
        if self.rivals.is_empty() {
            return Vec::new();
        }
        let all = self.innermost_first(outer.filter(|it| self.containers.contains_key(it)));
        let of = |container| {
            let values = &self.containers[&container].values;
            let rivals = self.rivals.get(&container).into_iter().flatten();
            rivals.map(move |&(place, rival)| Rivalry {
                container,
                place,
                used: values[place],
                rival,
            })
        };
        all.into_iter().flat_map(of).filter(|it| it.used != it.rival).collect()
    }

    /// Uses the rival from now on. Both stay held.
    pub fn prefer(&mut self, Rivalry { container, place, rival, .. }: Rivalry) {
        if self.rivals.get(&container).is_some_and(|all| all.contains(&(place, rival))) {
            let contents = self.containers.get_mut(&container).expect("its rivals go with it");
            let used = std::mem::replace(&mut contents.values[place], rival);
            self.inner_mut(rival).users += 1;
            self.inner_mut(used).users -= 1;
        }
    }

    fn insert_contents(
        &mut self,
        container: ValueId,
        values: Box<[ValueId]>,
        within: Box<[ValueId]>,
    ) {
        within.iter().for_each(|&inner| assert!(self.share(inner), "the caller is a user"));
        self.containers.insert(container, Contents { users: 1, values, within, mended: None });
    }

    /// These containers and all within them, each once, and after all that it contains.
    fn innermost_first(&self, outer: impl Iterator<Item = ValueId>) -> Vec<ValueId> {
        enum Step {
            Enter(ValueId),
            Leave(ValueId),
        }
        let (mut order, mut entered) = (Vec::new(), FxHashSet::default());
        let mut steps: Vec<Step> = outer.map(Step::Enter).collect();
        while let Some(step) = steps.pop() {
            match step {
                Step::Enter(container) if entered.insert(container) => {
                    steps.push(Step::Leave(container));
                    let Contents { values, within, .. } = &self.containers[&container];
                    let listed = values.iter().filter_map(|value| self.inner[value].as_container());
                    steps.extend(listed.chain(within.iter().copied()).map(Step::Enter));
                }
                Step::Enter(_) => {}
                Step::Leave(container) => order.push(container),
            }
        }
        order
    }

    /// Counts one more user of the value.
    fn take_inner(&mut self, held: Handle, label: &Label, spare: &mut Vec<Handle>) -> ValueId {
        if let Some(inner) = self.inner.get_mut(&held.value) {
            inner.users += 1;
            spare.push(held);
        } else {
            let Label { first_saved_as, tail, meta } = *label;
            let (meta, is_container) =
                (Meta::from_slice(meta), self.share(label.first_id(held.value)));
            let inner = Inner { users: 1, held, first_saved_as, tail, meta, is_container };
            self.inner.insert(held.value, inner);
        }
        held.value
    }

    fn inner_mut(&mut self, value: ValueId) -> &mut Inner {
        self.inner.get_mut(&value).expect("an entry outlasts its users")
    }

    /// Counts one user less of each.
    fn release_all(
        &mut self,
        mut containers: Vec<ValueId>,
        mut values: Vec<ValueId>,
        spare: &mut Vec<Handle>,
    ) {
        loop {
            while let Some(value) = values.pop() {
                let inner = self.inner_mut(value);
                inner.users -= 1;
                if inner.users == 0 {
                    spare.push(inner.held);
                    containers.extend(inner.as_container());
                    self.inner.remove(&value);
                }
            }
            let Some(container) = containers.pop() else { break };
            let Entry::Occupied(mut contents) = self.containers.entry(container) else {
                unreachable!("an entry outlasts its users");
            };
            contents.get_mut().users -= 1;
            if contents.get().users == 0 {
                let contents = contents.remove();
                self.rivals.remove(&container);
                values.extend(contents.values);
                values.extend(contents.mended.into_iter().flat_map(|mended| mended.earlier));
                containers.extend(contents.within);
            }
        }
        shrink(&mut self.inner);
        shrink(&mut self.containers);
    }
}

/// Gives back the room that many entries have left.
pub(crate) fn shrink<T>(table: &mut FxHashMap<ValueId, T>) {
    if table.capacity() > 8 * table.len().max(128) {
        table.shrink_to(2 * table.len());
    }
}

#[cfg(test)]
mod tests {
    use moorings_types::GroupId;

    use super::*;

    fn value(id: u64) -> ValueId {
        ValueId::new(GroupId(0), id)
    }

    fn handle(id: u64) -> Handle {
        Handle { value: value(id), size: 1, is_body: false }
    }

    fn ids(handles: &[Handle]) -> Vec<u64> {
        let mut ids: Vec<_> = handles.iter().map(|handle| handle.value.serial()).collect();
        ids.sort_unstable();
        ids
    }

    fn put(nests: &mut Nests, container: u64, inner: &[u64]) {
        let inner = inner.iter().map(|&id| (handle(id), Label::default()));
        nests.insert(value(container), inner, Box::default(), &mut Vec::new());
    }

    fn release(nests: &mut Nests, container: u64) -> Vec<u64> {
        let mut spare = Vec::new();
        nests.release(value(container), &mut spare);
        ids(&spare)
    }

    /// Gives the ids of the handles that were not needed.
    fn receive(nests: &mut Nests, container: u64, packed: &Packed) -> Option<Vec<u64>> {
        let (graph, ..) = Graph::read(&packed.held, &packed.graph)?;
        let mut spare = Vec::new();
        nests.unpack(graph, &mut spare, |nests| _ = nests.share(value(container)));
        Some(ids(&spare))
    }

    fn pack(nests: &Nests, container: u64) -> Packed {
        nests.pack([value(container)].into_iter(), &SavedAgain::default())
    }

    fn is_empty(nests: &Nests) -> bool {
        nests.containers.is_empty() && nests.inner.is_empty()
    }

    /// Each container holds the two before it, so the paths to the first are beyond counting.
    fn ladder(top: u64) -> Nests {
        let mut nests = Nests::default();
        (2..=top).for_each(|id| put(&mut nests, id, &[id - 1, id - 2]));
        (2..top).for_each(|id| assert_eq!(release(&mut nests, id), [0u64; 0]));
        nests
    }

    #[test]
    fn a_deep_nest_of_diamonds_travels_and_is_freed_with_one_handle_for_each_value() {
        const TOP: u64 = 200_000;
        let (mut sender, mut receiver) = (ladder(TOP), Nests::default());
        let (packed, all) = (
            sender.pack([value(TOP); 3].into_iter(), &SavedAgain::default()),
            Vec::from_iter(0..TOP),
        );
        assert_eq!(ids(&packed.held), all);
        assert_eq!(receive(&mut receiver, TOP, &packed).unwrap(), [0u64; 0]);
        let inside: Vec<_> = receiver.contents(value(7)).map(|(held, _)| held).collect();
        assert_eq!(inside, [handle(6), handle(5)]);
        for nests in [&mut sender, &mut receiver] {
            assert_eq!(release(nests, TOP), all);
            assert!(is_empty(nests) && nests.inner.capacity() < 2000);
        }
    }

    #[test]
    fn nests_that_arrive_apart_share_what_they_have_in_common() {
        let (sender, mut receiver) = (ladder(5), Nests::default());
        let pack = |container| pack(&sender, container);
        assert_eq!(receive(&mut receiver, 3, &pack(3)).unwrap(), [0u64; 0]);
        assert_eq!(receive(&mut receiver, 5, &pack(5)).unwrap(), [0, 1, 2]);
        assert_eq!(release(&mut receiver, 5), [3, 4]);
        assert_eq!(release(&mut receiver, 3), [0, 1, 2]);
        assert!(is_empty(&receiver));
    }

    #[test]
    fn a_container_holds_the_nest_of_one_that_it_carries() {
        let (mut sender, mut receiver) = (ladder(3), Nests::default());
        sender.insert(value(9), [].into_iter(), [value(3)].into(), &mut Vec::new());
        assert_eq!(release(&mut sender, 3), [0u64; 0]);
        assert_eq!(receive(&mut receiver, 9, &pack(&sender, 9)).unwrap(), [0u64; 0]);
        for nests in [&mut sender, &mut receiver] {
            assert_eq!(nests.contents(value(3)).count(), 2);
            assert!(release(nests, 9) == [0, 1, 2] && is_empty(nests));
        }
    }

    #[test]
    fn a_container_that_came_back_before_its_put_ended_has_two_users() {
        let (packed, mut nests) = (pack(&ladder(2), 2), Nests::default());
        receive(&mut nests, 2, &packed).unwrap();
        put(&mut nests, 2, &[1, 0]);
        assert_eq!(release(&mut nests, 2), [0u64; 0]);
        assert!(release(&mut nests, 2) == [0, 1] && is_empty(&nests));
    }

    #[test]
    fn mended_contents_are_kept_whether_they_arrive_first_or_last() {
        let sender = ladder(3);
        let again = SavedAgain::from_iter([(value(0), handle(10)), (value(2), handle(12))]);
        let (lost, mended) = (pack(&sender, 3), sender.pack([value(3)].into_iter(), &again));
        for order in [[&lost, &mended], [&mended, &lost]] {
            let mut nests = Nests::default();
            let mut back = order.map(|packed| receive(&mut nests, 3, packed).unwrap()).concat();
            assert_eq!(ids(&pack(&nests, 3).held), [1, 10, 12]);
            back.extend([release(&mut nests, 3), release(&mut nests, 3)].concat());
            back.sort_unstable();
            assert!(back == [0, 1, 1, 2, 10, 12] && is_empty(&nests));
        }
    }

    #[test]
    fn rivals_are_held_once_and_go_with_their_container() {
        let (sender, mut nests) = (ladder(2), Nests::default());
        for copy in [10, 20, 20, 10] {
            let again = SavedAgain::from_iter([(value(0), handle(copy))]);
            receive(&mut nests, 2, &sender.pack([value(2)].into_iter(), &again)).unwrap();
        }
        assert_eq!(ids(&pack(&nests, 2).held), [1, 10]);
        nests.rivals_in([value(2)].into_iter()).into_iter().for_each(|it| nests.prefer(it));
        assert_eq!(ids(&pack(&nests, 2).held), [1, 20]);
        assert_eq!([(); 4].map(|()| release(&mut nests, 2)).concat(), [1, 10, 20]);
        assert!(is_empty(&nests) && nests.rivals.is_empty());
    }

    #[test]
    fn a_graph_that_makes_no_sense_is_refused() {
        let inner = || Item::Inner(Label::default());
        let contents = |id, index| Item::Contents {
            container: value(id),
            indexes: vec![index],
            within: Vec::new(),
        };
        let around = |id, inner| Item::Contents {
            container: value(id),
            indexes: Vec::new(),
            within: vec![value(inner)],
        };
        let is_read = |held: Handle, items: &[Item]| {
            Graph::read(&[held], &postcard::to_stdvec(items).unwrap()).is_some()
        };
        assert!(is_read(handle(1), &[inner(), contents(2, 0)]));
        assert!(is_read(handle(1), &[inner(), contents(2, 0), around(3, 2)]));
        assert!(!is_read(handle(1), &[inner(), contents(2, 0), around(3, 3)]), "it carries itself");
        assert!(
            !is_read(handle(1), &[inner(), around(3, 2), contents(2, 0)]),
            "it carries what follows"
        );
        assert!(!is_read(handle(1), &[inner(), contents(1, 0)]), "it contains itself");
        assert!(!is_read(handle(1), &[contents(2, 0), inner()]), "it refers ahead");
        assert!(!is_read(handle(1), &[inner(), inner(), contents(2, 0)]), "a handle is missing");
        assert!(!is_read(Handle { is_body: true, ..handle(1) }, &[inner(), contents(2, 0)]));
    }

    #[test]
    fn no_damage_to_a_graph_causes_a_panic_or_leaks_a_handle() {
        let Packed { held, graph } = pack(&ladder(6), 6);
        for (at, byte) in (0..graph.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut damaged = Packed { held: held.clone(), graph: graph.clone() };
            damaged.graph[at] = byte;
            let Some((_, outer, _)) = Graph::read(&damaged.held, &damaged.graph) else { continue };
            let mut nests = Nests::default();
            let mut back = [ids(outer), receive(&mut nests, 6, &damaged).unwrap()].concat();
            if nests.containers.contains_key(&value(6)) {
                pack(&nests, 6);
                back.extend(release(&mut nests, 6));
            }
            back.sort_unstable();
            assert!(back == ids(&held) && is_empty(&nests), "byte {at} as {byte}");
        }
    }
}
