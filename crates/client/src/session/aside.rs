//! Messages that have left the ring and that nobody has received: those that a `recv` passed over,
//! and long ones whose bodies are being fetched.
//!
//! Invariant: every letter here is older than any in the ring, and is indexed under each filter
//! that matches it. So finding the oldest match takes no longer when there are many others.

use std::collections::{BTreeMap, BTreeSet, hash_map::Entry};

use moorings_types::{CallId, Handle, Handles, WorkerId};
use rustc_hash::FxHashMap;

use crate::{Tag, packing::Layout};

/// What a letter counts for beyond its body, so that tiny ones don't pile up by the million.
const OVERHEAD_BYTES: u64 = 64;

/// `None` matches any.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Filter {
    pub sender: Option<WorkerId>,
    pub tag: Option<Tag>,
}

impl Filter {
    #[inline]
    pub fn matches(&self, sender: WorkerId, tag: &Option<Tag>) -> bool {
        self.sender.is_none_or(|wanted| wanted == sender)
            && (self.tag.is_none() && is_programs(tag) || self.tag == *tag)
    }
}

fn is_programs(tag: &Option<Tag>) -> bool {
    !matches!(tag, Some(Tag::Team(_)))
}

/// A message as it was delivered. The worker holds its handles.
pub(crate) struct Letter {
    pub sender: WorkerId,
    pub tag: Option<Tag>,
    pub handles: Handles,
    pub layout: Layout,
    pub content: Content,
}

pub(crate) enum Content {
    Inline(Vec<u8>),
    /// In the store. The call stays here if its caller gives up.
    Wrapped {
        wrapper: Handle,
        fetch: Option<CallId>,
    },
    /// As it was taken, since this process had no memory for a copy.
    Uncopied {
        /// What describes its handles, unless that still starts the body.
        packed: Vec<u8>,
        body: Box<crate::Body>,
    },
}

impl Letter {
    /// Its body, behind whatever describes its handles, unless that is still in the store.
    pub fn bytes(&self) -> Option<&[u8]> {
        match &self.content {
            Content::Inline(bytes) => Some(bytes),
            Content::Uncopied { body, .. } => Some(body),
            Content::Wrapped { .. } => None,
        }
    }

    fn stored_bytes(&self) -> u64 {
        if let Content::Wrapped { wrapper, .. } = self.content { wrapper.size } else { 0 }
    }

    fn weight(&self) -> u64 {
        let inline = match &self.content {
            Content::Inline(bytes) => bytes.len(),
            Content::Uncopied { body, .. } => body.len(),
            Content::Wrapped { .. } => 0,
        };
        OVERHEAD_BYTES + inline as u64 + self.stored_bytes()
    }

    /// All that match it, but for the one that matches anything.
    fn filters(&self) -> impl Iterator<Item = Filter> + use<> {
        let with_tag = |sender| self.tag.clone().map(|tag| Filter { sender, tag: Some(tag) });
        let sender = Some(self.sender);
        let untagged = is_programs(&self.tag).then_some(Filter { sender, tag: None });
        [untagged, with_tag(None), with_tag(sender)].into_iter().flatten()
    }
}

/// A letter's number in the order of arrival.
pub(crate) type Place = u64;

#[derive(Default)]
pub(crate) struct Aside {
    letters: BTreeMap<Place, Letter>,
    index: FxHashMap<Filter, BTreeSet<Place>>,
    weights: FxHashMap<WorkerId, u64>,
    stored_bytes: u64,
    /// Those whose bodies came ahead of them, and are still in the store.
    ahead: BTreeSet<Place>,
    arrivals: Place,
}

impl Aside {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.letters.is_empty()
    }

    pub fn oldest(&self, filter: &Filter) -> Option<Place> {
        match *filter == Filter::default() {
            true => self.letters.iter().find(|(_, it)| is_programs(&it.tag)).map(|(at, _)| *at),
            false => self.index.get(filter)?.first().copied(),
        }
    }

    /// The letters with this tag, oldest first.
    pub fn tagged(&self, tag: &Tag) -> impl Iterator<Item = (Place, &Letter)> + use<'_> {
        let places = self.index.get(&Filter { sender: None, tag: Some(tag.clone()) });
        places.into_iter().flatten().map(|place| (*place, &self.letters[place]))
    }

    pub fn is_wrapped(&self, place: Place) -> bool {
        matches!(self.letters[&place].content, Content::Wrapped { .. })
    }

    /// Whether its body was put, and so may have yet to come to this host.
    pub fn was_put(&self, place: Place) -> bool {
        self.is_wrapped(place) && !self.ahead.contains(&place)
    }

    /// The bytes that one sender's letters take, here and in the store.
    pub fn weight_of(&self, sender: WorkerId) -> u64 {
        self.weights.get(&sender).copied().unwrap_or(0)
    }

    /// The bytes that everyone's long bodies take in the store.
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn has(&self, place: Place) -> bool {
        self.letters.contains_key(&place)
    }

    /// Those that came ahead of their letters, with their sizes.
    pub fn bodies_in_store(&self) -> impl Iterator<Item = (Place, u64)> {
        self.ahead.iter().map(|place| (*place, self.letters[place].stored_bytes()))
    }

    /// For the message that has just left the ring.
    pub fn next_place(&mut self) -> Place {
        self.arrivals += 1;
        self.arrivals
    }

    pub fn push(&mut self, letter: Letter) -> Place {
        let place = self.next_place();
        self.put_back(place, letter);
        place
    }

    pub fn put_back(&mut self, place: Place, letter: Letter) {
        letter.filters().for_each(|filter| _ = self.index.entry(filter).or_default().insert(place));
        *self.weights.entry(letter.sender).or_default() += letter.weight();
        self.stored_bytes += letter.stored_bytes();
        if matches!(letter.content, Content::Wrapped { wrapper, .. } if wrapper.is_body) {
            self.ahead.insert(place);
        }
        assert!(self.letters.insert(place, letter).is_none(), "a place has one letter");
    }

    pub fn take(&mut self, place: Place) -> Option<Letter> {
        let letter = self.letters.remove(&place)?;
        for filter in letter.filters() {
            let Entry::Occupied(mut places) = self.index.entry(filter) else {
                unreachable!("every letter is indexed")
            };
            places.get_mut().remove(&place);
            if places.get().is_empty() {
                places.remove();
            }
        }
        match self.weight_of(letter.sender) - letter.weight() {
            0 => self.weights.remove(&letter.sender),
            left => self.weights.insert(letter.sender, left),
        };
        self.stored_bytes -= letter.stored_bytes();
        self.ahead.remove(&place);
        Some(letter)
    }
}
