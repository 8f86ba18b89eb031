//! What each value is, and where its bytes have been.

use moorings_protocol::{CallId, Handle, Time, ValueId, WorkerId};

use super::{Call, Goal, Machines, Oracle, Verdict, damage::Fate, ensure};
use crate::cluster::Tag;

#[derive(Debug)]
pub(super) struct Value {
    pub bytes: Tag,
    /// Absent if it is a long body.
    pub listed_size: Option<u64>,
    /// The handles that it was put with.
    pub inner: Vec<Handle>,
    /// Each machine that has it, and since when.
    pub copies: Vec<(usize, Time)>,
    pub ever_stored_on: Machines,
    /// The machines whose latest copy was damaged, whether or not they have found out.
    pub damaged_on: Machines,
    pub fate: Fate,
    /// The machines that have stored it, held it or been sent it, and may not have said that they let go.
    pub touched: Machines,
    /// Those that have since the oracle last took stock of who holds it.
    pub touched_lately: Machines,
    /// It has been put in a ticket or inside a value.
    pub was_bundled: bool,
    /// When it last had a reason to stay.
    pub excused_at: Time,
}

impl Value {
    pub fn touch(&mut self, machine: usize) {
        self.touched |= 1 << machine;
        self.touched_lately |= 1 << machine;
    }
}

impl Oracle {
    pub fn contents(&self, value: ValueId) -> (Tag, &[Handle]) {
        (self.values[&value].bytes, &self.values[&value].inner)
    }

    pub fn listed_size(&self, value: ValueId) -> Option<u64> {
        self.values[&value].listed_size
    }

    pub fn note_touched<'a>(&mut self, handles: impl IntoIterator<Item = &'a Handle>, by: usize) {
        for handle in handles {
            let value = self.value(handle.value);
            value.touch(by);
        }
    }

    pub(super) fn on_adopted(
        &mut self,
        now: Time,
        machine: usize,
        worker: WorkerId,
        call: CallId,
        id: ValueId,
    ) -> Verdict {
        let sent = self.sent_puts.get_mut(&(worker, call)).map(|put| {
            put.attempts.push(id);
            (&put.goal, &[][..])
        });
        let call = self.workers.get_mut(&worker).and_then(|worker| worker.calls.get_mut(&call));
        let call = call.map(|Call { goal, handles, attempts, .. }| {
            attempts.push(id);
            (&*goal, &handles[..])
        });
        let Some((Goal::Put { bytes, size, is_body }, handles)) = call.or(sent) else {
            ensure!(false, RightBytes, "{id} was made for no put");
            return Ok(());
        };
        let value = Value {
            bytes: *bytes,
            listed_size: (!*is_body).then_some(*size),
            damaged_on: 0,
            fate: Fate::Sound,
            inner: handles.to_vec(),
            copies: Vec::new(),
            ever_stored_on: 0,
            touched: 0,
            touched_lately: 0,
            was_bundled: false,
            excused_at: now,
        };
        ensure!(self.values.insert(id, value).is_none(), RightBytes, "{id} was used twice");
        self.add_copy(now, machine, id);
        Ok(())
    }

    pub(super) fn add_copy(&mut self, now: Time, machine: usize, id: ValueId) {
        let value = self.value(id);
        value.copies.push((machine, now));
        value.ever_stored_on |= 1 << machine;
        value.damaged_on &= !(1 << machine);
        value.touch(machine);
        self.stored.insert(id);
    }

    pub(super) fn remove_copy(&mut self, machine: usize, id: ValueId) {
        let copies = &mut self.value(id).copies;
        copies.retain(|(other, _)| *other != machine);
        if copies.is_empty() {
            self.stored.remove(&id);
        }
    }

    pub(super) fn value(&mut self, id: ValueId) -> &mut Value {
        self.values.get_mut(&id).expect("every value was once put")
    }
}
