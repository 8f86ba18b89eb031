//! The node's part in a salvage: finding the furthest table, and passing on bytes from any store.
//!
//! It runs on its connection's thread. It needs no leader, lease or membership, here or on any other node.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    os::unix::net::UnixStream,
    sync::Arc,
    time::Duration,
};

use moorings_ipc::{
    Failure, frame,
    salvage::{MOST_READ_BYTES, Remains, Request},
};
use moorings_protocol::{
    Body, ClusterId, Handle, ValueId, View,
    table::{
        Table,
        roster::{Generation, fork_from},
    },
};
use moorings_transport::{Answerer, OpenStore, Transport};
use serde::{Deserialize, Serialize};

use crate::{control::Log, failures::refused, inbox::Inbox, listener::framed};

const ANSWER_WITHIN: Duration = Duration::from_secs(15);

/// How often a store is asked for the same bytes, if its connection breaks.
const TRIES: usize = 2;

/// How far a table has got, and in which history.
#[derive(Serialize, Deserialize)]
struct Position {
    cluster: ClusterId,
    generation: Option<Generation>,
    index: u64,
}

impl Position {
    fn of(table: &Table) -> Self {
        let generation = table.roster.generations.last().copied();
        Self { cluster: table.view.cluster, generation, index: table.index }
    }

    /// Whether that table of the same cluster has all the entries up to here, and more.
    fn leads_to(&self, table: &Table) -> bool {
        let line = &table.roster.generations;
        let is_in_line = |own: Generation| {
            line.last() == Some(&own) || fork_from(line, &own).is_some_and(|it| it >= self.index)
        };
        table.index > self.index && self.generation.is_some_and(is_in_line)
    }
}

/// What a salvage needs of a table.
#[derive(Serialize, Deserialize)]
struct Extract {
    /// Every process that may have a table or a store.
    addresses: BTreeSet<String>,
    /// The table's index, and its names.
    names: Option<(u64, Vec<(String, Handle)>)>,
}

impl Extract {
    fn of(table: &Table, with_names: bool) -> Self {
        let Table { view, roster, liveness, published, index, .. } = table;
        let members = view.members.values().map(|member| &member.profile);
        let voters = roster.voters.values().map(|voter| &voter.profile);
        let known =
            members.chain(view.absent.values()).chain(roster.arbiters.values()).chain(voters);
        let others = liveness.strays().values().chain(&roster.left_out);
        let names = || published.editions("").map(|(name, it)| (name.into(), it.body)).collect();
        Self {
            addresses: known.map(|it| &it.address).chain(others).cloned().collect(),
            names: with_names.then(|| (*index, names())),
        }
    }
}

/// For another node's salvage. A node with no table, or with another cluster's, gives no answer.
pub fn answer(log: &Log, question: &[u8], answerer: Answerer) {
    let Ok(asker) = postcard::from_bytes::<Position>(question) else { return };
    log.look_later(move |table| {
        if table.view.cluster == asker.cluster {
            let extract = Extract::of(table, asker.leads_to(table));
            answerer.send(postcard::to_stdvec(&extract).expect("an extract is plain data"));
        }
    });
}

/// Returns when the command has gone.
pub fn serve(
    mut stream: UnixStream,
    inbox: &Inbox,
    log: &Log,
    transport: &Transport,
) -> io::Result<()> {
    let (remains, mut stores) = match survey(log, transport) {
        Ok(found) => found,
        Err(failure) => return stream.write_all(&framed(&Err::<(), _>(failure))),
    };
    let _ = inbox;
    // The command's disk may take any time.
    stream.set_read_timeout(None).and(stream.set_write_timeout(None))?;
    stream.write_all(&framed(&Ok::<_, Failure>(remains)))?;
    let (mut requests, mut piece) = (frame::Reader::of_requests(), [0; 64]);
    loop {
        match requests.take().map_err(io::Error::other)? {
            Some(Request::Read { value, offset, len }) => {
                let bytes = stores.read(value, offset, len.min(MOST_READ_BYTES));
                stream.write_all(&framed(&Ok::<_, Failure>(bytes)))?;
            }
            Some(Request::End { has_last_copies: _ }) => {
                return stream.write_all(&framed(&Ok::<_, Failure>(stores.silent)));
            }
            None => match stream.read(&mut piece)? {
                0 => return Ok(()),
                len => requests.buffer().extend(&piece[..len]),
            },
        }
    }
}

/// Asks all that this node's table names, and then all that theirs do.
fn survey<'a>(log: &Log, transport: &'a Transport) -> Result<(Remains, Stores<'a>), Failure> {
    let own = log.look(|table| (Position::of(table), Extract::of(table, true), table.view.clone()));
    let (position, own, view) = own.ok_or_else(|| {
        refused("this node has no table of names; run this on another of the cluster's hosts")
    })?;
    let question = postcard::to_stdvec(&position).expect("a position is plain data");
    let mut stores = Stores::new(transport, view);
    let (mut furthest, mut known) = (own.names, own.addresses);
    let mut unasked = Vec::from_iter(known.iter().cloned());
    while !unasked.is_empty() {
        let answers = transport.ask_for_tables(&unasked, &question, ANSWER_WITHIN);
        for (address, answer) in std::mem::take(&mut unasked).into_iter().zip(answers) {
            let Some(Extract { addresses, names }) =
                answer.and_then(|it| postcard::from_bytes(&it).ok())
            else {
                stores.silent.push(address);
                continue;
            };
            stores.answering.insert(address, None);
            unasked.extend(addresses.into_iter().filter(|it| known.insert(it.clone())));
            if names.as_ref().map(|it| it.0) > furthest.as_ref().map(|it| it.0) {
                furthest = names;
            }
        }
    }
    let names = furthest.unwrap_or_default().1;
    Ok((Remains { cluster: position.cluster, names, frozen: None }, stores))
}

struct Stores<'a> {
    transport: &'a Transport,
    /// Only to guess who has a value.
    view: Arc<View>,
    /// Where this node listens. Its own table may not name it.
    own: String,
    answering: BTreeMap<String, Option<OpenStore>>,
    /// The one that gave the last bytes, and of which value.
    last: Option<(ValueId, String)>,
    silent: Vec<String>,
}

impl<'a> Stores<'a> {
    fn new(transport: &'a Transport, view: Arc<View>) -> Self {
        let own = transport.local_addr().to_string();
        let answering = [(own.clone(), None)].into();
        Self { transport, view, own, answering, last: None, silent: Vec::new() }
    }

    /// Any copy will do, even one that was only fetched, since a value never changes.
    fn read(&mut self, value: ValueId, offset: u64, len: u64) -> Option<Body> {
        let last = self.last.take().filter(|(it, _)| *it == value).map(|(_, address)| address);
        let keepers = self.view.group_of(value).into_iter().flat_map(|group| &group.keepers);
        let keepers = keepers.filter_map(|it| Some(&self.view.profile_of(*it)?.address));
        let likely = Vec::from_iter(last.iter().chain([&self.own]).chain(keepers).cloned());
        let mut bytes = vec![0; len as usize];
        let mut ask = |stores: &mut Self, addresses: Vec<String>| {
            addresses.into_iter().find(|it| stores.pull(it, value, offset, &mut bytes))
        };
        let source = ask(self, likely.clone()).or_else(|| {
            let others = self.answering.keys().filter(|it| !likely.contains(it)).cloned().collect();
            ask(self, others)
        })?;
        self.last = Some((value, source));
        Some(bytes.into())
    }

    /// One that can no longer be dialled is asked no more, or each value would wait for it.
    fn pull(&mut self, address: &str, value: ValueId, offset: u64, into: &mut [u8]) -> bool {
        let Some(idle) = self.answering.get_mut(address) else { return false };
        let mut is_reached = false;
        for _ in 0..TRIES {
            let opened = idle.take().map_or_else(|| self.transport.open_store(address), Ok);
            is_reached = opened.is_ok();
            if let Ok(mut store) = opened
                && let Ok(has_them) = store.pull(value, offset, into)
            {
                *idle = Some(store);
                return has_them;
            }
        }
        if !is_reached {
            self.answering.remove(address);
            self.silent.push(address.into());
        }
        false
    }
}
