//! Between the protocol and the cluster's log.

use std::{collections::BTreeSet, mem::replace};

use moorings_protocol::{NodeId, table::FromLog};
use moorings_shm::boottime;
use tracing::warn;

use super::Dispatcher;
use crate::{control::IS_FROZEN, report};

impl Dispatcher {
    pub(super) fn on_log(&mut self, message: FromLog) {
        let may_change_members = self.host.may_change_view(&message);
        self.host.note_running(boottime());
        self.host.on_log(message);
        let done = self.readers.extract_if(.., |(read, _)| self.host.has_read(*read));
        done.for_each(|(_, reply)| _ = reply.send(()));
        // That goes through the members, which is too much for each entry.
        if self.stop_at.is_some() && self.host.has_left() {
            self.stop_at = Some(self.now);
        }
        if may_change_members {
            self.note_silences();
            if self.log.set_frozen(self.host.is_frozen()) && self.host.is_frozen() {
                warn!("{IS_FROZEN}");
            }
        }
    }

    pub(super) fn tell_log(&mut self) {
        while let Some(message) = self.host.poll_log() {
            self.log.send(message);
        }
    }

    pub(super) fn on_log_changed(&mut self) {
        let standing = self.log.standing();
        self.workers.set_log_trouble(standing.trouble());
        let (since, patience) = self.resignation;
        self.leave_at = self.leave_at.map(|_| since + standing.time_to_resign(patience));
    }

    /// Call it after a beat, and now and then while any has lapsed, since the beats may have stopped.
    pub(super) fn note_lapsed(&mut self) {
        let lapsed = BTreeSet::from_iter(self.host.away());
        for peer in lapsed.symmetric_difference(&self.lapsed) {
            self.transport.set_lapsed(*peer, lapsed.contains(peer));
        }
        self.lapsed = lapsed;
    }

    fn note_silences(&mut self) {
        self.note_lapsed();
        let silent: Vec<NodeId> = self.host.silent_peers().map(|(node, _)| node).collect();
        let Some(node) = self.host.node() else { return };
        let advice = report::advice_when_outnumbered(silent.len(), node.view().members.len());
        if advice.is_none() {
            // A long put would otherwise allow its backup all the time that a slow link needs.
            for peer in silent {
                self.host.node_mut().into_iter().for_each(|node| node.suspect(peer));
            }
        }
        if !replace(&mut self.is_outnumbered, advice.is_some()) {
            advice.inspect(|advice| warn!("{advice}"));
        }
    }
}
