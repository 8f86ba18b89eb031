//! The node's part in a salvage: finding the latest names, and passing on bytes from any store.
//!
//! It runs on its connection's thread. It needs no leader, lease or membership, here or on any other node.

mod stores;
mod tables;

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
    os::unix::net::UnixStream,
};

use moorings_ipc::{
    Failure, frame,
    salvage::{Ending, MOST_READ_BYTES, Request},
};
use moorings_protocol::{Handle, Host, NodeId, ValueId, table::Table};
use moorings_transport::Transport;
use serde::Serialize;

pub use self::tables::answer;
use self::{stores::Stores, tables::survey};
use crate::{
    control::Log,
    failures::not_a_member,
    inbox::{Inbox, Input},
    listener::framed,
};

/// What only the loop of a frozen node has. Its log's thread follows the cluster that went on without it.
pub struct Kept {
    table: Table,
    last_copies: Vec<Handle>,
}

impl Kept {
    pub fn by(host: &Host) -> Option<Self> {
        let table = host.own_table().filter(|_| host.is_frozen())?.clone();
        Some(Self { table, last_copies: host.last_copies() })
    }
}

/// Another keeper may have gone since the salvage began, and so have left this node more last copies.
pub fn has_all(written: &BTreeSet<ValueId>, last_copies: &[Handle]) -> bool {
    last_copies.iter().all(|it| written.contains(&it.value))
}

/// Returns when the command has gone.
pub fn serve(
    mut stream: UnixStream,
    inbox: &Inbox,
    log: &Log,
    transport: &Transport,
) -> io::Result<()> {
    let (remains, stores) = match survey(inbox.ask(Input::Frozen), log, transport) {
        Ok(found) => found,
        Err(failure) => return stream.write_all(&framed(&Err::<(), _>(failure))),
    };
    let listed = remains.last_copies.iter().flatten().map(|it| it.value).collect();
    serve_reads(stream, remains, stores, listed, inbox)
}

/// For a job's save, which has its names from the log.
pub fn serve_values(
    mut stream: UnixStream,
    without: &[NodeId],
    inbox: &Inbox,
    transport: &Transport,
) -> io::Result<()> {
    let Some((_, view)) = inbox.ask(Input::Membership) else {
        return stream.write_all(&framed(&Err::<(), _>(not_a_member())));
    };
    let mut stores = Stores::new(transport, view.clone());
    let others = view.members.iter().filter(|(node, _)| !without.contains(node));
    others.for_each(|(_, member)| stores.add(member.profile.address.clone()));
    serve_reads(stream, (), stores, BTreeSet::new(), inbox)
}

/// `listed` has the last copies that the command is told of in its `welcome`.
fn serve_reads(
    mut stream: UnixStream,
    welcome: impl Serialize,
    mut stores: Stores,
    listed: BTreeSet<ValueId>,
    inbox: &Inbox,
) -> io::Result<()> {
    // The command's disk may take any time.
    stream.set_read_timeout(None).and(stream.set_write_timeout(None))?;
    stream.write_all(&framed(&Ok::<_, Failure>(welcome)))?;
    let (mut requests, mut piece) = (frame::Reader::of_requests(), [0; 64]);
    loop {
        match requests.take().map_err(io::Error::other)? {
            Some(Request::Read { value, offset, len }) => {
                let bytes = stores.read(value, offset, len.min(MOST_READ_BYTES));
                stream.write_all(&framed(&Ok::<_, Failure>(bytes)))?;
            }
            Some(Request::End { has_last_copies }) => {
                let is_salvaged = has_last_copies
                    && inbox.ask(Input::Frozen).is_none_or(|it| has_all(&listed, &it.last_copies));
                // First, since a node that has been told to stop does so at once.
                let ending = Ending { silent: stores.silent, is_salvaged };
                stream.write_all(&framed(&Ok::<_, Failure>(ending)))?;
                if is_salvaged {
                    inbox.send(Input::Salvaged(listed));
                }
                return Ok(());
            }
            None => match stream.read(&mut piece)? {
                0 => return Ok(()),
                len => requests.buffer().extend(&piece[..len]),
            },
        }
    }
}
