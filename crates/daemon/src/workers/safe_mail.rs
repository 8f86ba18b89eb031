//! Shows each worker, in the memory that they share, which of its messages are safe. It can't ask a node that has died.
//!
//! Invariant: requests are marked only once all the mail that was unsafe when they had been served is safe.

use moorings_protocol::{Host, NodeId, WorkerId};
use moorings_shm::UnmarkedRequests;

use super::Workers;

#[derive(Default)]
pub(super) struct Unmarked {
    /// One look's worth, which wait for the mail that was then unsafe.
    requests: Vec<UnmarkedRequests>,
    mail: Vec<(NodeId, u64)>,
    /// For the next look.
    of_expelled: Vec<UnmarkedRequests>,
}

impl Workers {
    /// For the chores.
    pub fn mark_safe_mail(&mut self, host: &Host) {
        let Unmarked { requests, mail, of_expelled } = &mut self.unmarked;
        mail.retain(|mail| host.is_still_unsafe(mail));
        if !mail.is_empty() {
            return;
        }
        requests.drain(..).for_each(UnmarkedRequests::mark_safe);
        requests.append(of_expelled);
        let members = self.sessions.values().filter(|session| session.is_member());
        requests.extend(members.filter_map(|session| session.shared.unmarked_requests()));
        if !requests.is_empty() {
            *mail = host.unsafe_mail();
        }
    }

    /// For an expelled worker whose last requests have been served. Its process may close it much later.
    pub fn mark_mail_later(&mut self, worker: WorkerId) {
        let requests = self.sessions.get(&worker).and_then(|it| it.shared.unmarked_requests());
        self.unmarked.of_expelled.extend(requests);
    }

    /// For a stopping node that has delivered all its mail, and may do no more chores.
    pub fn mark_all_mail(&mut self) {
        let Unmarked { requests, of_expelled, .. } = std::mem::take(&mut self.unmarked);
        requests.into_iter().chain(of_expelled).for_each(UnmarkedRequests::mark_safe);
    }
}
