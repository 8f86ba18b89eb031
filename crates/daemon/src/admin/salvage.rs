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
    salvage::{Ending, Frozen, MOST_READ_BYTES, Remains, Request},
};
use moorings_protocol::{
    Body, ClusterId, Handle, Host, ValueId, View,
    meaning::Meaning,
    table::{
        Table,
        roster::{Generation, fork_from},
    },
};
use moorings_transport::{Answerer, OpenStore, Transport};
use serde::{Deserialize, Serialize};

use crate::{
    control::Log,
    failures::refused,
    inbox::{Inbox, Input},
    listener::framed,
};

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
    names: Option<(u64, Vec<(String, Meaning)>)>,
}

impl Extract {
    /// It has names only if the table is further on than that position.
    fn of(table: &Table, after: Option<&Position>) -> Self {
        let Table { view, roster, liveness, index, .. } = table;
        let members = view.members.values().map(|member| &member.profile);
        let voters = roster.voters.values().map(|voter| &voter.profile);
        let known =
            members.chain(view.absent.values()).chain(roster.arbiters.values()).chain(voters);
        let others =
            liveness.strays().values().chain(&roster.left_out).chain(&liveness.opinions.frozen);
        Self {
            addresses: known.map(|it| &it.address).chain(others).cloned().collect(),
            names: after
                .is_none_or(|it| it.leads_to(table))
                .then(|| (*index, table.published.meanings(""))),
        }
    }

    fn merge(&mut self, other: Self) {
        self.addresses.extend(other.addresses);
        if other.names.as_ref().map(|it| it.0) > self.names.as_ref().map(|it| it.0) {
            self.names = other.names;
        }
    }
}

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

/// For another node's salvage. A node with no table of that cluster gives no answer.
pub fn answer(log: &Log, frozen: Option<&Table>, question: &[u8], answerer: Answerer) {
    let Ok(asker) = postcard::from_bytes::<Position>(question) else { return };
    let extract = move |table: &Table| {
        (table.view.cluster == asker.cluster).then(|| Extract::of(table, Some(&asker)))
    };
    let kept = frozen.and_then(&extract);
    log.look_later(move |table| {
        let mut both = kept.into_iter().chain(extract(table));
        if let Some(mut all) = both.next() {
            both.for_each(|it| all.merge(it));
            answerer.send(postcard::to_stdvec(&all).expect("an extract is plain data"));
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
    let (remains, mut stores) = match survey(inbox.ask(Input::Frozen), log, transport) {
        Ok(found) => found,
        Err(failure) => return stream.write_all(&framed(&Err::<(), _>(failure))),
    };
    let listed = remains.frozen.iter().flat_map(|it| &it.last_copies).map(|it| it.value).collect();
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

/// Asks this node and all that its table names, and then all that theirs do.
fn survey<'a>(
    kept: Option<Kept>,
    log: &Log,
    transport: &'a Transport,
) -> Result<(Remains, Stores<'a>), Failure> {
    let start = |table: &Table| (Position::of(table), Extract::of(table, None), table.view.clone());
    let own = kept.as_ref().map(|it| start(&it.table)).or_else(|| log.look(start));
    let (position, mut found, view) = own.ok_or_else(|| {
        refused("this node has no table of names; run this on another of the cluster's hosts")
    })?;
    let question = postcard::to_stdvec(&position).expect("a position is plain data");
    let (mut stores, mut asked) = (Stores::new(transport, view), BTreeSet::new());
    found.addresses.insert(stores.own.clone());
    while let unasked @ [_, ..] = &Vec::from_iter(&found.addresses - &asked)[..] {
        let answers = transport.ask_for_tables(unasked, &question, ANSWER_WITHIN);
        for (address, answer) in unasked.iter().cloned().zip(answers) {
            asked.insert(address.clone());
            match answer.and_then(|it| postcard::from_bytes(&it).ok()) {
                Some(extract) => {
                    found.merge(extract);
                    stores.answering.insert(address, None);
                }
                None => stores.silent.push(address),
            }
        }
    }
    let names = found.names.unwrap_or_default().1;
    let frozen = kept.map(|Kept { table, last_copies }| {
        let mut earlier_names = table.published.meanings("");
        earlier_names.retain(|(name, meaning)| {
            !names.binary_search_by(|it| it.0.cmp(name)).is_ok_and(|at| names[at].1 == *meaning)
        });
        Frozen { last_copies, earlier_names }
    });
    Ok((Remains { cluster: position.cluster, names, frozen }, stores))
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
