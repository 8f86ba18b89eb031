//! What a node and an arbiter both start with: the port, a profile, and the log's thread.

use std::{
    fs,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
    net::SocketAddr,
    sync::Arc,
};

use moorings_protocol::Profile;
use moorings_transport::{self as transport, Event, Transport};

use crate::{
    Config,
    control::Unstarted,
    inbox::{Inbox, Input},
};

/// The log is started last, so that a node which can't start has joined nothing.
pub fn open_port(
    config: &Config,
    inbox: &Inbox,
) -> io::Result<(Arc<Transport>, Profile, Unstarted)> {
    let (unstarted, store) = (Unstarted::new(), random()?);
    let (log, inbox) = (unstarted.log.clone(), inbox.clone());
    let own = transport::Config {
        listen: config.listen,
        secret: config.secret.clone(),
        encrypts_values: config.settings.encrypts_values,
        store,
    };
    let transport = Transport::start(own, move |event| match event {
        Event::Control(event) => log.on_wire(event),
        event => inbox.send(Input::Transport(event)),
    })?;
    let profile = Profile {
        address: config.advertise.clone().unwrap_or_else(|| reachable(transport.local_addr())),
        rack: config.rack.clone(),
        token: random()?,
        store,
        seat: seat(transport.local_addr()).or_else(|_| random())?,
        store_bytes: config.store_bytes(),
    };
    Ok((Arc::new(transport), profile, unstarted))
}

pub fn random() -> io::Result<u64> {
    getrandom::u64().map_err(|error| io::Error::other(error.to_string()))
}

/// An address for peers, when the node listens on every interface too.
fn reachable(listening: SocketAddr) -> String {
    if listening.ip().is_unspecified() {
        format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), listening.port())
    } else {
        listening.to_string()
    }
}

/// See [`Profile::seat`].
fn seat(listening: SocketAddr) -> io::Result<u64> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let network = fs::read_link("/proc/self/ns/net")?;
    Ok(BuildHasherDefault::<DefaultHasher>::default().hash_one((boot, network, listening)))
}
