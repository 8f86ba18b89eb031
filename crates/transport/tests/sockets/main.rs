//! The transport on real sockets.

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
mod standing;
mod writers;
