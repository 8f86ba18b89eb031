//! Joining and leaving.

use std::{
    fmt,
    path::{self, Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use moorings_ipc::{Call, Operation, Welcome};
use moorings_types::{ClusterId, WorkerId};

use crate::{
    Result, Wait,
    address::{check_name, parse_id},
    connect::{self, Greeted},
    error::refused,
    session::{Completer, Completion, Session},
};

/// One member of a cluster. Clones are the same worker, which leaves when the last of them and of
/// its handles has been dropped.
#[derive(Clone)]
pub struct Worker(Arc<Member>);

struct Member {
    session: Arc<Session>,
    id: String,
    name: Option<String>,
    address: PathBuf,
    completer: Completer,
}

impl Worker {
    /// Long enough for [`Self::close`]. A slower node finds out when it wakes.
    pub const CLOSE_PATIENCE: Duration = Duration::from_secs(5);

    /// Joins through this host's node. Each call makes a new worker.
    pub fn connect(address: Option<&Path>, name: Option<&str>, wait: Wait) -> Result<Self> {
        Self::join(address, name, false, wait)
    }

    /// The same, but takes the name even from a worker that may be alive. That one stays, unnamed.
    pub fn take_over(address: Option<&Path>, name: &str, wait: Wait) -> Result<Self> {
        Self::join(address, Some(name), true, wait)
    }

    fn join(address: Option<&Path>, name: Option<&str>, replace: bool, wait: Wait) -> Result<Self> {
        name.map(check_name).transpose()?;
        if let Some(name) = name.filter(|name| parse_id(name).is_some()) {
            return Err(refused(format!("{name:?} looks like an id; pick another name")));
        }
        let address = connect::socket_at(address)?;
        // It is dialled again later, perhaps from another directory or process.
        let absolute = path::absolute(&address).unwrap_or_else(|_| address.clone());
        let name = name.map(String::from);
        let Greeted::<Welcome> { connection, answer, descriptors } =
            connect::greet_as_worker(&address, name.clone(), replace, wait)?;
        let descriptors = descriptors.try_into().map_err(|_| {
            refused("could not receive the node's shared memory; raise the limit on open files")
        })?;
        let pager = answer.pager.map(|store| connect::pager(absolute.clone(), store));
        let session = Session::open(answer, connection, descriptors, pager).map_err(|error| {
            refused(format!("could not attach to the node ({error}); check `ulimit -a`"))
        })?;
        let id = session.qualify(session.welcome.worker);
        Ok(Self(Arc::new(Member {
            session,
            id,
            name,
            address: absolute,
            completer: Completer::default(),
        })))
    }

    /// Unique for all time.
    pub fn id(&self) -> &str {
        &self.0.id
    }

    pub fn worker_id(&self) -> WorkerId {
        self.session().welcome.worker
    }

    /// Writes out the id of any worker in this cluster, such as a message's sender.
    pub fn id_of(&self, worker: WorkerId) -> String {
        self.session().qualify(worker)
    }

    /// The name that it connected with, even if it has been replaced.
    pub fn name(&self) -> Option<&str> {
        self.0.name.as_deref()
    }

    /// Whether another worker is known to have taken this one's name.
    pub fn is_replaced(&self) -> bool {
        if self.is_alive() {
            drop(self.session().notices());
        }
        self.session().is_replaced()
    }

    pub fn cluster(&self) -> ClusterId {
        self.session().welcome.cluster
    }

    pub fn address(&self) -> &Path {
        &self.0.address
    }

    /// Fails if this worker was closed or expelled, or was inherited through a fork.
    pub fn check(&self) -> Result<()> {
        self.session().check()
    }

    /// Whether [`Self::check`] would succeed.
    pub fn is_alive(&self) -> bool {
        self.session().ended().is_none()
    }

    /// The cluster's status, as JSON.
    pub fn stats(&self, wait: Wait) -> Result<String> {
        self.operate(Operation::Status, wait)
    }

    /// It fails as any other call would, if the worker has ended or its node has gone.
    pub fn operate(&self, operation: Operation, wait: Wait) -> Result<String> {
        self.check()?;
        let answer = connect::operate(Some(self.address()), operation, wait);
        answer.map_err(|error| self.session().check_with_node().err().unwrap_or(error))
    }

    /// Drops every handle and leaves; the name is free once this returns `Ok`. The worker is closed
    /// even if the node is too slow to say so. Closing again does nothing.
    pub fn close(&self, wait: Wait) -> Result<()> {
        self.session().close(wait).map(drop)
    }

    /// Closes it for every thread but this one, which passes handles on, closes it, and then ends.
    #[doc(hidden)]
    pub fn shut(&self) {
        self.session().shut();
    }

    pub(crate) fn session(&self) -> &Arc<Session> {
        &self.0.session
    }

    pub(crate) fn completer(&self) -> &Completer {
        &self.0.completer
    }

    pub(crate) fn call_in_background(
        &self,
        call: impl FnOnce() -> Result<Call>,
        done: Completion,
    ) -> Result<()> {
        self.0.completer.call(self.session(), call, done)
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        if self.session.is_inherited() {
            // Closing the channel would take a lock that the parent's thread may have held.
            std::mem::forget(std::mem::take(&mut self.completer));
        }
        self.session.leave(false);
    }
}

impl PartialEq for Worker {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl fmt::Debug for Worker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Worker({})", self.id())
    }
}
