//! The client library against real node processes.

mod cluster;
mod faults;
mod garbage;
mod joining;
mod messages;
mod repairs;
mod room;
mod tickets;
mod values;
mod vandal;
