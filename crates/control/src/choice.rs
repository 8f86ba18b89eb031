//! Who should vote: arbiters first, and then a spread over racks and machines.

use std::collections::BTreeMap;

use moorings_protocol::{Profile, table::roster::Roster};

/// With no spare, a silent voter stays if fewer than this would be left. It may well return, and
/// two voters survive no more losses than three of which one is away.
const FEWEST_LEFT: usize = 3;

#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub profile: &'a Profile,
    pub kind: Kind,
}

/// The best comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Arbiter,
    Member,
    /// It votes only while no arbiter or staying member can.
    Draining,
    /// A voter that has been expelled, or has yet to join.
    Outsider,
}

pub struct Incumbent<'a> {
    pub id: u64,
    pub candidate: Candidate<'a>,
    pub state: State,
}

/// The first to be replaced comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// Silent for long enough to be expelled.
    Gone,
    Silent,
    /// It has resigned, and may end at any moment.
    Leaving,
    Draining,
    Fit,
}

pub struct Swap<'a> {
    pub incoming: Option<&'a Profile>,
    pub outgoing: Option<u64>,
}

/// The next step towards the best voters. Among equals, an earlier voter goes first.
pub fn choose<'a>(
    wanted: usize,
    voters: &[Incumbent],
    spares: &[Candidate<'a>],
) -> Option<Swap<'a>> {
    let cost = |candidate: &Candidate, without: Option<u64>| {
        let others = voters.iter().filter(|it| it.state == State::Fit && Some(it.id) != without);
        let sharing = |place: fn(&Profile) -> &str| {
            let own = place(candidate.profile);
            others.clone().filter(|other| place(other.candidate.profile) == own).count()
        };
        (candidate.kind, sharing(rack), sharing(machine))
    };
    let best = |without| spares.iter().min_by_key(|spare| cost(spare, without));
    if let Some(worst) = voters.iter().filter(|it| it.state != State::Fit).min_by_key(|it| it.state)
    {
        let incoming = best(None).map(|spare| spare.profile);
        // A voter that is leaving would take the quorum with it, if a silent one stayed.
        let must_shrink = voters.iter().any(|it| !matches!(it.state, State::Silent | State::Fit));
        let may_shrink = voters.len() > FEWEST_LEFT || (must_shrink && voters.len() > 1);
        let swap = Swap { incoming, outgoing: Some(worst.id) };
        return (incoming.is_some() || may_shrink).then_some(swap);
    }
    if voters.len() < wanted {
        return best(None).map(|spare| Swap { incoming: Some(spare.profile), outgoing: None });
    }
    voters.iter().find_map(|voter| {
        let outgoing = Some(voter.id);
        let spare = best(outgoing)?;
        let is_better = cost(spare, outgoing) < cost(&voter.candidate, outgoing);
        is_better.then_some(Swap { incoming: Some(spare.profile), outgoing })
    })
}

/// A machine, or else a rack, whose loss would leave the voters with no majority.
pub fn weak_spot(roster: &Roster) -> Option<String> {
    let voters: Vec<&Profile> = roster.voting().map(|(_, profile)| profile).collect();
    let weak = |place: fn(&Profile) -> Option<&str>| {
        let mut counts = BTreeMap::<&str, usize>::new();
        voters.iter().filter_map(|it| place(it)).for_each(|it| *counts.entry(it).or_default() += 1);
        counts.into_iter().find(|(_, count)| count * 2 >= voters.len()).map(|(place, _)| place)
    };
    let machine = weak(|profile| Some(machine(profile))).map(|it| format!("machine {it}"));
    machine.or_else(|| weak(|profile| profile.rack.as_deref()).map(|it| format!("rack {it}")))
}

/// A machine that names no rack counts as one.
fn rack(profile: &Profile) -> &str {
    profile.rack.as_deref().unwrap_or_else(|| machine(profile))
}

fn machine(profile: &Profile) -> &str {
    profile.address.rsplit_once(':').map_or(&profile.address, |(host, _)| host)
}
