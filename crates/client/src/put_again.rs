//! Saving a value under a new id, which its handles don't show.

use std::collections::{BTreeMap, VecDeque};

use moorings_ipc::{Call, MAX_CARRIED_BYTES, Outcome, Request};
use moorings_types::ValueId;
use rustc_hash::FxHashMap;

use crate::{
    Handle, Result, Value, Wait, Worker,
    label::Label,
    nest::SavedAgain,
    packing::{carried_bytes, pack_nests},
    put::Place,
    session::Pending,
};

/// Enough to keep the backups busy. Far more would queue for so long that each was tried elsewhere too.
const MAX_PARALLEL_PUTS: usize = 1024;

const WHAT: &str = "a value to be put again";

/// Whether one body can't take the bytes of all these.
pub(crate) fn carry_too_much(handles: &[&Handle]) -> bool {
    carried_bytes(handles) > MAX_CARRIED_BYTES
}

/// A handle to each value in some nests, by its id there. It is empty until one is found to be lost.
#[derive(Default)]
pub(crate) struct Nested(Vec<(ValueId, Handle)>);

impl Nested {
    pub fn saved_again(&self) -> Result<SavedAgain> {
        let mut saved_again = SavedAgain::default();
        for (lost, handle) in self.0.iter().filter(|(id, handle)| handle.stored_as() != *id) {
            saved_again.extend(handle.listed()?.map(|held| (*lost, held)));
        }
        Ok(saved_again)
    }
}

impl Worker {
    /// Copies that no other thread can drop or carry in the middle of a call. Those whose bytes would
    /// be too many for one body are listed again.
    pub(crate) fn copies_for_a_body(&self, handles: &[&Handle], wait: Wait) -> Result<Vec<Handle>> {
        self.copies_within(MAX_CARRIED_BYTES, handles, wait)
    }

    /// The same for a body that has `room` for carried bytes.
    pub(crate) fn copies_within(
        &self,
        mut room: u64,
        handles: &[&Handle],
        wait: Wait,
    ) -> Result<Vec<Handle>> {
        let mut copies = handles.iter().map(|it| it.duplicate()).collect::<Result<Vec<_>>>()?;
        let mut is_beyond = FxHashMap::default();
        let beyond = copies.iter_mut().filter(|handle| handle.is_carried()).filter(|handle| {
            *is_beyond.entry(handle.first_id()).or_insert_with(|| {
                room.checked_sub(handle.carried_bytes()).map(|left| room = left).is_none()
            })
        });
        self.put_again(beyond, wait)?;
        Ok(copies)
    }

    /// Saves each that its keepers have lost, in their nests too, from this host's spare. Says whether
    /// there was any.
    pub(crate) fn save_lost(
        &self,
        handles: &mut [Handle],
        nested: &mut Nested,
        wait: Wait,
    ) -> Result<bool> {
        if nested.0.is_empty() {
            for held in pack_nests(&Vec::from_iter(&*handles))?.held {
                self.session().request(|outbox| outbox.push(&Request::Duplicate(held), false))?;
                nested.0.push((held.value, Handle::adopt(self, held, &Label::default())));
            }
        }
        // The outer ones come first, since all the handles to a value take the label of the first.
        let outer = handles.iter_mut().filter(|handle| !handle.is_carried());
        let mut all = Vec::from_iter(outer.chain(nested.0.iter_mut().map(|(_, handle)| handle)));
        let before = Vec::from_iter(all.iter().map(|handle| handle.stored_as()));
        self.put_again(all.iter_mut().map(|handle| &mut **handle), wait)?;
        Ok(all.iter().map(|handle| handle.stored_as()).ne(before))
    }

    /// Where these handles' nests have rival copies of a value, turns from one that no member keeps to one that some do.
    pub(crate) fn prefer_kept_copies(&self, handles: &[&Handle], wait: Wait) -> Result<()> {
        let containers = handles.iter().filter(|it| it.is_container()).map(|it| it.first_id());
        if containers.clone().next().is_none() {
            return Ok(());
        }
        let session = self.session();
        let is_kept = |value| -> Result<bool> {
            let keepers = session.call(Call::Keepers { value, size: 0 }, "the node", wait)?;
            Ok(matches!(keepers, Outcome::Nodes(all) if !all.is_empty()))
        };
        for rivalry in session.with_outbox(|outbox| outbox.nests.rivals_in(containers)) {
            if !is_kept(rivalry.used)? && is_kept(rivalry.rival)? {
                session.with_outbox(|outbox| outbox.nests.prefer(rivalry));
            }
        }
        Ok(())
    }

    fn put_again<'a>(
        &self,
        handles: impl Iterator<Item = &'a mut Handle>,
        wait: Wait,
    ) -> Result<()> {
        let mut by_value = BTreeMap::<_, Vec<_>>::new();
        handles.for_each(|handle| by_value.entry(handle.stored_as()).or_default().push(handle));
        let (mut unstarted, mut started) = (by_value.into_values(), VecDeque::new());
        let mut overrun = None;
        loop {
            for alike in unstarted.by_ref().take(MAX_PARALLEL_PUTS - started.len()) {
                started.push_back((self.start_again(alike[0], wait)?, alike));
            }
            let Some(((_room, call), alike)) = started.pop_front() else { return Ok(()) };
            // Each call may overrun the deadline a little, but not all of them in turn.
            overrun.get_or_insert_with(|| wait.with_grace().start()).next_sleep(WHAT)?;
            let saved = alike[0].saved_again(call.finish(WHAT, wait)?)?;
            for handle in alike {
                *handle = saved.duplicate()?;
            }
        }
    }

    fn start_again(&self, handle: &Handle, wait: Wait) -> Result<(Option<Place>, Pending<'_>)> {
        let (room, call) = match handle.listed()? {
            Some(listed) => (None, Call::Resave(listed)),
            None => {
                let (bytes, site) = (handle.bytes()?, &format!("{}, put again", handle.id()));
                let parts = [&*bytes];
                // With no description, since the bytes may end in pickles that must be encrypted.
                let (room, call) = self.copy_first(Value { site, ..Value::new(&parts) }, wait)?;
                (Some(room), call)
            }
        };
        Ok((room, self.session().start(|| Ok(call))?))
    }
}
