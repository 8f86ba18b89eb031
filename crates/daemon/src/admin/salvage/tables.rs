//! Which node's table a salvage takes its names from.
//!
//! Invariant: a generation outranks all that it comes from, however far those went on without it.

use std::{collections::BTreeSet, time::Duration};

use moorings_ipc::{
    Failure,
    salvage::{Names, Remains},
};
use moorings_protocol::{
    ClusterId, NodeId,
    table::{
        Table,
        roster::{Generation, fork_from},
    },
};
use moorings_transport::{Answerer, Transport};
use serde::{Deserialize, Serialize};

use super::{Kept, stores::Stores};
use crate::{control::Log, failures::refused};

const ANSWER_WITHIN: Duration = Duration::from_secs(15);

/// Every node is asked how far it has got, and only one for its names.
#[derive(Serialize, Deserialize)]
struct Question {
    cluster: ClusterId,
    wants_contents: bool,
}

/// How far a table has got, and in which history.
#[derive(Clone, Serialize, Deserialize)]
struct Position {
    generations: Vec<Generation>,
    index: u64,
}

impl Position {
    /// The last entry that it shares with the other, if it is of a later generation than that.
    fn fork_from(&self, other: &Self) -> Option<u64> {
        fork_from(&self.generations, other.generations.last()?)
    }

    fn outranks(&self, other: &Self) -> bool {
        self.fork_from(other).is_some()
            || self.generations.last() == other.generations.last() && self.index > other.index
    }
}

/// What a salvage needs of a table.
#[derive(Serialize, Deserialize)]
struct Extract {
    position: Position,
    /// Every process that may have a table or a store.
    addresses: BTreeSet<String>,
    contents: Option<(Names, Witnesses)>,
}

impl Extract {
    fn of(table: &Table, with_contents: bool) -> Self {
        let Table { view, roster, liveness, index, published, is_in_doubt, .. } = table;
        let members = view.members.values().map(|member| &member.profile);
        let voters = roster.voters.values().map(|voter| &voter.profile);
        let known =
            members.chain(view.absent.values()).chain(roster.arbiters.values()).chain(voters);
        let others =
            liveness.strays().values().chain(&roster.left_out).chain(&liveness.opinions.frozen);
        let names = || Names {
            meanings: published.meanings(""),
            marks: published.marks("").collect(),
            is_in_doubt: *is_in_doubt,
        };
        Self {
            position: Position { generations: roster.generations.clone(), index: *index },
            addresses: known.map(|it| &it.address).chain(others).cloned().collect(),
            contents: with_contents.then(|| (names(), Witnesses::of(table))),
        }
    }
}

/// The addresses of those that hear of a publish before its caller does: most voters, and its object's keepers.
#[derive(Serialize, Deserialize)]
struct Witnesses {
    voters: [Vec<String>; 2],
    groups: BTreeSet<Vec<String>>,
    /// Any so many members may have opened a group that this table has not heard of.
    copies: usize,
    members: Vec<String>,
}

impl Witnesses {
    fn of(Table { view, roster, .. }: &Table) -> Self {
        let voter = |id: &u64| roster.voters[id].profile.address.clone();
        let keeper = |node: &NodeId| Some(view.profile_of(*node)?.address.clone());
        let groups = view.groups.values().map(|it| it.keepers.iter().filter_map(keeper).collect());
        Self {
            voters: roster.sets().map(|ids| ids.iter().map(voter).collect()),
            groups: groups.collect(),
            copies: view.copies,
            members: view.members.values().map(|it| it.profile.address.clone()).collect(),
        }
    }

    /// Whether a publish could have returned with nobody but these to know of it.
    fn may_all_be_among(&self, silent: &[String]) -> bool {
        let silent = BTreeSet::from_iter(silent);
        let count = |some: &[String]| some.iter().filter(|it| silent.contains(it)).count();
        self.voters.iter().any(|voters| 2 * count(voters) >= voters.len())
            && (count(&self.members) >= self.copies
                || self.groups.iter().any(|keepers| count(keepers) == keepers.len()))
    }
}

/// For another node's salvage. A node with no table of that cluster gives no answer.
pub fn answer(log: &Log, frozen: Option<&Table>, question: &[u8], answerer: Answerer) {
    let Ok(Question { cluster, wants_contents }) = postcard::from_bytes(question) else { return };
    let extract = move |table: &Table| {
        (table.view.cluster == cluster).then(|| Extract::of(table, wants_contents))
    };
    let kept = frozen.and_then(&extract);
    log.look_later(move |table| {
        // The thread follows the cluster that went on, so its table is the later.
        let mut both = extract(table).into_iter().chain(kept);
        if let Some(mut latest) = both.next() {
            latest.addresses.extend(both.flat_map(|it| it.addresses));
            answerer.send(postcard::to_stdvec(&latest).expect("an extract is plain data"));
        }
    });
}

pub(super) fn survey<'a>(
    kept: Option<Kept>,
    log: &Log,
    transport: &'a Transport,
) -> Result<(Remains, Stores<'a>), Failure> {
    let start = |table: &Table| (Extract::of(table, true), table.view.clone());
    let own = kept.as_ref().map(|it| start(&it.table)).or_else(|| log.look(start));
    let Some((Extract { position, addresses, contents: Some(mut contents) }, view)) = own else {
        return Err(refused(
            "this node has no table of names; run this on another of the cluster's hosts",
        ));
    };
    let (cluster, mut stores) = (view.cluster, Stores::new(transport, view));
    let mut others = find_tables(cluster, addresses, transport, &mut stores);
    let (mut outdated, mut taken, mut missed) = (Vec::new(), position.clone(), Vec::new());
    while let Some(at) = furthest(&position, &others) {
        let (address, offered) = others.remove(at);
        let question = Question { cluster, wants_contents: true };
        match ask(transport, std::slice::from_ref(&address), &question).pop().flatten() {
            Some(Extract { position: theirs, contents: Some(latest), .. }) => {
                let (own, _) = std::mem::replace(&mut contents, latest);
                if kept.is_some()
                    || theirs.fork_from(&position).is_some_and(|it| it < position.index)
                {
                    outdated = own.meanings;
                }
                taken = theirs;
                break;
            }
            // Its store may still give values.
            _ => {
                stores.silent.push(address);
                missed.push(offered);
            }
        }
    }
    let (mut latest, witnesses) = contents;
    latest.is_in_doubt |=
        witnesses.may_all_be_among(&stores.silent) || missed.iter().any(|it| it.outranks(&taken));
    let names = &latest.meanings;
    outdated.retain(|(name, meaning)| {
        !names.binary_search_by(|it| it.0.cmp(name)).is_ok_and(|at| names[at].1 == *meaning)
    });
    let last_copies = kept.map(|it| it.last_copies);
    Ok((Remains { cluster, latest, outdated, last_copies }, stores))
}

/// Asks this node, then all that its table names, and then all that theirs do.
fn find_tables(
    cluster: ClusterId,
    mut addresses: BTreeSet<String>,
    transport: &Transport,
    stores: &mut Stores,
) -> Vec<(String, Position)> {
    let (mut found, mut asked) = (Vec::new(), BTreeSet::new());
    let mut unasked = vec![stores.own.clone()];
    while !unasked.is_empty() {
        let answers = ask(transport, &unasked, &Question { cluster, wants_contents: false });
        for (address, answer) in unasked.into_iter().zip(answers) {
            asked.insert(address.clone());
            match answer {
                Some(extract) => {
                    addresses.extend(extract.addresses);
                    found.push((address.clone(), extract.position));
                    stores.add(address);
                }
                None => stores.silent.push(address),
            }
        }
        unasked = Vec::from_iter(&addresses - &asked);
    }
    found
}

/// Of two recoveries that know nothing of each other, the one that comes first here is taken.
fn furthest(own: &Position, others: &[(String, Position)]) -> Option<usize> {
    let (mut best, mut place) = (own, None);
    for (at, (_, position)) in others.iter().enumerate() {
        if position.outranks(best) {
            (best, place) = (position, Some(at));
        }
    }
    place
}

fn ask(transport: &Transport, addresses: &[String], question: &Question) -> Vec<Option<Extract>> {
    let question = postcard::to_stdvec(question).expect("a question is plain data");
    let answers = transport.ask_for_tables(addresses, &question, ANSWER_WITHIN);
    answers.into_iter().map(|it| postcard::from_bytes(&it?).ok()).collect()
}
