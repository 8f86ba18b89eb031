//! How one team's end reaches the others of its worker.
//!
//! A rank that has raised in one team goes off to recover, and makes no more calls in the rest. Other ranks may be
//! waiting for it there, so those end too:
//!
//! | if this rank | these end |
//! | --- | --- |
//! | raises `PeerGone` for a worker | all that have that worker |
//! | leaves a writer without closing it | its team's other writers |
//! | has done that or failed the team, and joins again with no call of the team in between | the team and its writers |
//!
//! A team's own failure leaves its writers open, so that the ranks can still close them and keep their output.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use super::{Ending, Error, Ranks, Worker, gone};

/// What a team shares with its writers.
#[derive(Default)]
pub(super) struct Kin(Mutex<Writers>);

#[derive(Default)]
pub(super) struct Writers {
    /// With their streams' names.
    open: Vec<(String, Weak<Ranks>)>,
    /// Why the team has failed, or one of these has ended since its last call.
    pub lost: Option<Error>,
}

impl Kin {
    pub fn writers(&self) -> MutexGuard<'_, Writers> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ranks {
    /// For a writer. It takes the place of its team's last writer of that stream, whose end then concerns no other.
    pub fn note_opened(self: &Arc<Self>, stream: &str) {
        let open = &mut self.kin.writers().open;
        open.retain(|(name, _)| name != stream);
        open.push((stream.into(), Arc::downgrade(self)));
    }

    pub fn note_closed(&self) {
        self.kin.writers().open.retain(|(_, it)| !std::ptr::eq(it.as_ptr(), self));
    }

    /// For a worker that is about to join under this name.
    pub fn give_up_joined(worker: &Worker, name: &str) {
        for team in Self::all_of(worker).iter().filter(|it| it.joined_as.as_deref() == Some(name)) {
            let lost = team.kin.writers().lost.clone();
            lost.inspect(|why| team.fail(team.end_for(why)));
        }
    }

    /// This one has just ended here.
    pub(super) fn end_kin(&self, end: &Ending, has_failed: bool) {
        if let Some(worker) = end.gone {
            for team in Self::all_of(&self.worker) {
                let rank = team.ids.iter().position(|id| *id == worker);
                rank.map(|rank| team.leave_alone(gone(rank, worker), true));
            }
        }
        let mut writers = self.kin.writers();
        let own = writers.open.iter().find(|(_, it)| std::ptr::eq(it.as_ptr(), self));
        let cause = own.map(|(stream, _)| format!("the team's writer of {stream:?} has ended"));
        if cause.is_some() || has_failed && !self.is_led {
            writers.lost = Some(end.why.clone());
        }
        let Some(cause) = cause else { return };
        let open = mem::take(&mut writers.open);
        drop(writers);
        let message = format!("{cause}, and so have its others: {}", end.why.message);
        let why = Error { message, ..end.why.clone() };
        for writer in open.iter().filter_map(|(_, it)| it.upgrade()) {
            writer.leave_alone(writer.end_for(&why), true);
        }
    }

    fn all_of(worker: &Worker) -> Vec<Arc<Self>> {
        let live = worker.session().inbox().teams.live();
        live.iter().filter_map(Weak::upgrade).collect()
    }
}
