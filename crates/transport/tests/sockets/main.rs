//! The transport on real sockets.

mod ahead;
mod bundles;
mod connections;
mod control;
mod harness;
mod lending;
mod on_loop;
mod packets;
mod proxy;
mod pulls;
mod salvage;
mod slabs;
mod writers;
