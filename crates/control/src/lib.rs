//! The cluster's one log, as a state machine with no I/O, clock or threads.
//!
//! A few voters keep it with Raft, and every other node follows it. `docs/internals/protocol.md` gives the
//! rules. [`Control`] only routes. The rules are in its parts, which share a `Context`:
//!
//! | part | decides |
//! | --- | --- |
//! | `replica` | what this node has applied, and which entries it keeps for others |
//! | `feed` | what to send the nodes that follow this one, and when |
//! | `follower`, `download` | whom to follow, and how to catch up |
//! | `office` | whether this node votes, and under which id |
//! | `voter`, `storage` | what is committed, by Raft |
//! | `leader` | what to append, and when a read may be answered |
//! | `staffing`, `choice` | who should vote, and the steps that lead there |
//! | `founding` | whether `init` may found a cluster |
//! | `recovery` | whether a new generation may begin, and from which log |

#![forbid(unsafe_code)]

mod choice;
mod command;
mod context;
mod control;
mod download;
mod feed;
mod follower;
mod founding;
mod leader;
mod office;
mod packet;
mod recovery;
mod replica;
mod staffing;
mod status;
mod storage;
mod voter;

pub use command::{Command, DEFAULT_VOTERS, MOST_VOTERS, Outcome, Refusal};
pub use context::{Config, Output, Route};
pub use control::Control;
pub use packet::{LARGEST_PACKET, LatestMembers};
pub use status::{Halt, Party, PartyId, Status};
