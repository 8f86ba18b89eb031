//! Reading a value's bytes by its id, from whichever store has them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use moorings_protocol::{Body, ValueId, View};
use moorings_transport::{OpenStore, Transport};

/// How often a store is asked for the same bytes, if its connection breaks.
const TRIES: usize = 2;

/// A store that has taken so long over one read, as for a disk that hangs, is asked after the others.
const SLOW: Duration = Duration::from_secs(1);

pub struct Stores<'a> {
    transport: &'a Transport,
    /// Only to guess who has a value.
    view: Arc<View>,
    /// Where this node listens. Its own table may not name it.
    pub own: String,
    answering: BTreeMap<String, Option<OpenStore>>,
    /// The one that gave the last bytes, and of which value.
    last: Option<(ValueId, String)>,
    /// How long each took, the last time that it was [`SLOW`].
    slow: BTreeMap<String, Duration>,
    pub silent: Vec<String>,
}

impl<'a> Stores<'a> {
    pub fn new(transport: &'a Transport, view: Arc<View>) -> Self {
        let own = transport.local_addr().to_string();
        let answering = [(own.clone(), None)].into();
        Self {
            transport,
            view,
            own,
            answering,
            last: None,
            slow: BTreeMap::new(),
            silent: Vec::new(),
        }
    }

    /// A node has answered from there.
    pub fn add(&mut self, address: String) {
        self.answering.insert(address, None);
    }

    /// Any copy will do, even one that was only fetched, since a value never changes.
    pub fn read(&mut self, value: ValueId, offset: u64, len: u64) -> Option<Body> {
        let last = self.last.take().filter(|(it, _)| *it == value).map(|(_, address)| address);
        let keepers = self.view.group_of(value).into_iter().flat_map(|group| &group.keepers);
        let keepers = keepers.filter_map(|it| Some(&self.view.profile_of(*it)?.address));
        let likely = Vec::from_iter(last.iter().chain([&self.own]).chain(keepers).cloned());
        let mut bytes = vec![0; len as usize];
        let mut ask = |stores: &mut Self, mut addresses: Vec<String>| {
            addresses.sort_by_key(|it| stores.slow.get(it).copied());
            let mut asked = BTreeSet::new();
            addresses.into_iter().filter(|it| asked.insert(it.clone())).find(|address| {
                let began = Instant::now();
                let has_them = stores.pull(address, value, offset, &mut bytes);
                stores.slow.extend(
                    Some(began.elapsed()).filter(|it| *it >= SLOW).map(|it| (address.clone(), it)),
                );
                has_them
            })
        };
        let source = ask(self, likely.clone()).or_else(|| {
            let others = self.answering.keys().filter(|it| !likely.contains(it)).cloned().collect();
            ask(self, others)
        })?;
        self.last = Some((value, source));
        Some(bytes.into())
    }

    /// One that can no longer be dialled is asked no more, or each value would wait for it.
    fn pull(&mut self, address: &str, value: ValueId, offset: u64, into: &mut [u8]) -> bool {
        let Some(idle) = self.answering.get_mut(address) else { return false };
        let mut is_reached = false;
        for _ in 0..TRIES {
            let opened = idle.take().map_or_else(|| self.transport.open_store(address), Ok);
            is_reached = opened.is_ok();
            if let Ok(mut store) = opened
                && let Ok(has_them) = store.pull(value, offset, into)
            {
                *idle = Some(store);
                return has_them;
            }
        }
        if !is_reached {
            self.answering.remove(address);
            self.silent.push(address.into());
        }
        false
    }
}
