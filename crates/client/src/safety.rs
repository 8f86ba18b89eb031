//! The waits until a worker's messages are safe from the loss of its host.
//!
//! Invariant: a wait that gives up says so. Only in a cluster with no third host does one end early.

use std::io::{Write, stderr};

use moorings_ipc::Call;
use moorings_types::NodeId;

use crate::{Error, ErrorKind, Result, Wait, Worker};

impl Worker {
    /// Returns once everything sent so far is on a second host. That is its receiver's, unless that is silent.
    /// So nothing that the worker does next outlives those messages, if the cluster has a third host.
    pub fn secure_mail(&self, wait: Wait) -> Result<()> {
        self.await_safety(wait).or_else(|it| if lacks_a_third(&it) { Ok(()) } else { Err(it) })
    }

    /// The same for a process that is ending, and can only say on standard error if it fails.
    pub fn secure_mail_at_exit(&self, wait: Wait) {
        if self.is_running_or_complain()
            && let Err(cause) = self.await_safety(wait)
        {
            complain(&self.doubt_mail(&cause));
        }
    }

    /// Like [`Self::close`], but it fails only if the worker's messages are not known to be safe.
    /// A worker that had ended before has nothing to wait for, and only says so on standard error.
    pub fn close_safely(&self, wait: Wait) -> Result<()> {
        let session = self.session();
        let has_mail = self.is_running_or_complain()
            && session.with_outbox(|it| !it.unflushed.unsecured_hosts(self.host()).is_empty());
        let Some(cause) = session.close(wait).and_then(|it| it).err().filter(|_| has_mail) else {
            return Ok(());
        };
        if lacks_a_third(&cause) {
            complain(&self.doubt_mail(&cause));
            return Ok(());
        }
        Err(self.doubt_mail(&cause))
    }

    /// The same for a caller who can't be given an error.
    pub fn close_or_complain(&self, wait: Wait) {
        self.close_safely(wait).unwrap_or_else(|error| complain(&error));
    }

    /// Whether it was expelled or lost its node with messages that were not known to be safe, and no call has said so.
    pub fn has_untold_loss(&self) -> bool {
        self.session().has_ended_unawares()
            && self.session().with_outbox(|it| {
                !it.is_mail_marked_safe() && !it.unflushed.unsecured_hosts(self.host()).is_empty()
            })
    }

    /// For a program that is about to end the whole cluster, so that nobody will be left to miss a message.
    pub fn expect_end_of_cluster(&self) {
        self.session().expect_end();
    }

    fn is_running_or_complain(&self) -> bool {
        if self.session().ended_with_node().is_none() {
            return true;
        }
        if self.has_untold_loss() {
            _ = self.session().check_with_node().inspect_err(|it| complain(&self.doubt_mail(it)));
        }
        false
    }

    fn await_safety(&self, wait: Wait) -> Result<()> {
        let session = self.session();
        let (now, hosts) = session.request(|outbox| {
            Ok((outbox.unflushed.now(), outbox.unflushed.unsecured_hosts(self.host())))
        })?;
        if !hosts.is_empty() {
            session.call(Call::Secure(hosts), "earlier messages to reach other hosts", wait)?;
        }
        session.with_outbox(|outbox| outbox.unflushed.note_secured(now));
        Ok(())
    }

    fn host(&self) -> NodeId {
        self.worker_id().node
    }

    fn doubt_mail(&self, cause: &Error) -> Error {
        let fate = match cause.kind {
            ErrorKind::Expelled => "It was expelled or lost its node, so they may be lost",
            _ => "They will still arrive, unless this host dies or is expelled first",
        };
        let message = format!(
            "worker {} has ended, but its last messages are not known to have reached another \
             host. {fate}; to be sure of them, call flush before closing or exiting",
            self.id()
        );
        Error::new(cause.kind, message)
    }
}

fn lacks_a_third(error: &Error) -> bool {
    error.kind == ErrorKind::NotSaved
}

fn complain(error: &Error) {
    _ = stderr().write_all(format!("moorings: {error}\n").as_bytes());
}
