//! Puts that were sent before they ended. Each one's message is due with whatever it ends with.

use moorings_protocol::{CallId, Handle, Outcome, Reason, Time, Unsaved, ValueId, WorkerId};

use super::{Goal, Oracle, Verdict, ensure, messages::Part};
use crate::cluster::Cluster;

pub(super) struct SentPut {
    to: (WorkerId, usize),
    number: u64,
    /// These outlast its worker.
    pub goal: Goal,
    pub attempts: Vec<ValueId>,
}

impl Oracle {
    /// The put is open, and has made no attempt yet.
    pub fn note_fused(&mut self, put: (WorkerId, CallId), to: (WorkerId, usize), number: u64) {
        let goal = self.workers[&put.0].calls[&put.1].goal.clone();
        self.sent_puts.insert(put, SentPut { to, number, goal, attempts: Vec::new() });
        self.note_sent(put.0, to, number, Default::default());
    }

    /// The put has failed by itself, and that has been found to have a cause.
    pub fn note_given_up(&mut self, now: Time, put @ (worker, id): (WorkerId, CallId)) {
        if let Some(call) = self.workers.get_mut(&worker).and_then(|it| it.calls.get_mut(&id)) {
            call.abandoned = true;
        } else if let Some(SentPut { to, number, .. }) = self.sent_puts.remove(&put) {
            self.note_outcome(now, (worker, to.0), number);
            self.void_letters.insert(number);
        }
    }

    pub(super) fn end_fused(
        &mut self,
        cluster: &Cluster,
        put: (WorkerId, CallId),
        result: &Result<Outcome, Reason>,
    ) -> Verdict {
        let Some(SentPut { to, number, .. }) = self.sent_puts.remove(&put) else { return Ok(()) };
        self.note_outcome(cluster.now, (put.0, to.0), number);
        let &Ok(Outcome::Handle(saved)) = result else {
            let has_cause = !matches!(result, Err(Reason::Abandoned | Reason::BackupFull))
                || self.workers.contains_key(&put.0)
                || !self.is_live(to.0);
            ensure!(has_cause, Cause, "{put:?} was sent, and ended with its worker");
            self.void_letters.insert(number);
            return Ok(());
        };
        let hosts = self.values[&saved.value].ever_stored_on.count_ones() as usize;
        ensure!(hosts >= cluster.settings.copies, Saved, "{saved:?} is sent too soon");
        self.note_touched(&[saved], to.1);
        let mut letters = self.mail.get_mut(&(put.0, to.0)).into_iter().flatten();
        if let Some((_, bundle)) = letters.find(|letter| letter.0 == number) {
            bundle.outer.push(saved);
        }
        Ok(())
    }

    /// Checks a delivery against its put, if it has one. A void handle is taken out.
    pub(super) fn check_fused(
        &mut self,
        cluster: &Cluster,
        pair: (WorkerId, WorkerId),
        number: u64,
        handles: &mut &[Handle],
    ) -> Verdict {
        if matches!(handles, [only] if only.value.why_void() == Some(Unsaved::HostLost)) {
            ensure!(
                self.is_lost(pair.0.node),
                Cause,
                "message {number} says that its host is lost"
            );
            let is_promised = self.is_promised(cluster, pair, (number, Part::Outcome));
            ensure!(!is_promised, Outlives, "message {number} came without the outcome of its put");
            let letter = self.mail.get_mut(&pair).and_then(|letters| letters.front_mut());
            letter.filter(|it| it.0 == number).into_iter().for_each(|it| it.1.outer.clear());
            *handles = &[];
            return Ok(());
        }
        let is_open = self.sent_puts.values().any(|put| put.number == number);
        ensure!(!is_open, Saved, "message {number} came before its put had ended");
        if self.void_letters.remove(&number) {
            let is_void = matches!(handles, [only] if only.value.why_void().is_some());
            ensure!(is_void, Saved, "the put of message {number} failed, and it has {handles:?}");
            *handles = &[];
        }
        Ok(())
    }
}
