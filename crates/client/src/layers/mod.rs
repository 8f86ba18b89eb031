//! What the crates above this one need beyond a program's calls. None of it is stable.
//!
//! | module | has | for |
//! | --- | --- | --- |
//! | `ranks`, `heading` | a team as this worker's inbox knows it, and which call a message is of | `arrays` |
//! | `steps` | making `publish` wait for a team's writer | `arrays` |
//! | `pieces` | fetching many slabs at once, each to a place of the caller's | `arrays` |
//! | `packing` | a put whose bytes the caller writes over many calls | `arrays` |
//! | `filling` | a put whose bytes the caller writes, while its backup follows | `saves` |
//! | `stowed`, beside this folder | calls about streams, and the objects in those | `streams` |
//! | `sleeper` | a call that sleeps until another wakes it | `streams` |
//! | `unheld` | reading a published object with no worker to hold its handles | `saves` |

mod filling;
mod heading;
mod packing;
mod pieces;
mod ranks;
pub(crate) mod sleeper;
mod steps;
pub mod unheld;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use filling::Filling;
pub use heading::Heading;
use moorings_ipc::{Address, Call, Outcome, PublishedCall};
pub use packing::Packing;
pub use pieces::{MOST_PIECE_BYTES, Piece};
pub use ranks::{Ranks, out_of_step, reported};
pub use sleeper::Sleeper;
pub use steps::WritesSteps;

use crate::{Result, To, Wait, Worker, WorkerId};
pub use crate::{
    connect::{Greeted, exchange, greet, socket_at},
    copy::no_memory,
    error::{nonsense, refused},
    published::{HeldObject, is_about_the_edition, unreadable},
    session::teams::Ending,
    stowed::{Contents, Stowed, StreamCall},
    task::{POLL_INTERVAL, is_running as is_in_task, sleep, without_pausing},
};

/// All of a published object's body but its payload, and what the name's ticket is to hold beside it.
pub fn start_of_body(handles: &[crate::Handle]) -> Result<(Vec<u8>, Vec<moorings_types::Handle>)> {
    crate::packing::pack(handles).map(crate::published::start_of_body)
}

/// For a call that would have to wait for one that it has interrupted.
pub fn interrupts_its_own() -> crate::Error {
    refused(
        "this thread is already in a call of the same writer, reader or item, as when a signal's handler interrupts \
         one; let the handler raise an exception or set a flag, and make this call after it",
    )
}

impl Worker {
    /// It fails in a forked child, where a thread that is no longer there may have the lock.
    pub fn lock<'a, T>(&self, mutex: &'a Mutex<T>) -> Result<MutexGuard<'a, T>> {
        self.session().check_not_inherited()?;
        Ok(mutex.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Raises these marks in the log's table, and gives all that begin with one of `starts`.
    pub fn marks(
        &self,
        starts: Vec<String>,
        raises: Vec<(String, u64)>,
        wait: Wait,
    ) -> Result<Vec<(String, u64)>> {
        let call = Call::Published(PublishedCall::Marks { starts, raises });
        self.check()?;
        match self.session().call(call, "the log", wait)? {
            Outcome::Marks(marks) => Ok(marks),
            _ => Err(nonsense("the node's answer about saves")),
        }
    }

    /// Refuses a name.
    pub fn id_in(&self, to: To) -> Result<WorkerId> {
        match self.address_of(to)? {
            Address::Id(id) => Ok(id),
            Address::Name(name) => Err(refused(format!("{name:?} is not a worker's id"))),
        }
    }

    /// Leaves without waiting for anything, which ends every call that other threads are in.
    pub fn abandon(&self) {
        _ = self.session().leave(false);
    }
}
