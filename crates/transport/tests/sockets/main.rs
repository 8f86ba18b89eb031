//! The transport on real sockets.

mod connections;
mod harness;
mod proxy;
mod pulls;
mod writers;
