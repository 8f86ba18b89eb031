//! Working out, from what each rank has and wants, who gives what to whom.

use std::collections::{BTreeMap, BTreeSet};

use moorings_client::{Result, layers::refused};
use serde::{Deserialize, Serialize};

use super::{
    elements::Elements,
    regions::{Dims, Overlap, Region, Regions, Span},
    wanted::{Cut, Wanted},
};

/// A rank with more givers could have its mailbox filled by their parts, while they wait for its own.
const MOST_GIVERS_BY_MAIL: usize = 256;

/// What one rank brings to a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wish {
    pub has: Vec<Region>,
    /// In each box, any later axes are wanted whole.
    pub wants: Vec<Vec<Cut>>,
    /// The whole field's. If no rank gives it, the field ends where its last tiles do.
    pub shape: Option<Dims<u64>>,
    /// The axes on which this rank's wanted boxes wrap. A negative one counts from the last.
    pub periodic: Vec<i64>,
    pub fills_gaps: bool,
}

/// One rank's share of a plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Route {
    /// The shape of each box.
    pub wanted: Vec<Dims<u64>>,
    /// Each rank that it gives to or takes from, which may be itself too.
    pub neighbours: BTreeMap<usize, Trade>,
}

/// What one side gives is in the order in which the other takes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trade {
    /// Within this rank's tiles.
    pub gives: Vec<Section>,
    /// Whether those may go in the message itself, if they are short.
    pub may_mail: bool,
    /// Within the boxes that this rank wants.
    pub takes: Vec<Section>,
}

/// Some elements of one of a rank's arrays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Section {
    pub array: usize,
    pub spans: Dims<Span>,
}

impl Section {
    pub fn of<'a, const W: bool>(&self, arrays: &[Elements<'a, W>]) -> Elements<'a, W> {
        arrays[self.array].section(&self.spans)
    }
}

pub(super) fn work_out(wishes: &[Wish]) -> Result<Vec<Route>> {
    let shape = shape_of(wishes)?;
    let (mut owners, mut tiles) = (Vec::new(), Vec::new());
    for (rank, wish) in wishes.iter().enumerate() {
        for (array, tile) in wish.has.iter().enumerate() {
            tile.check_within(&shape)
                .map_err(|why| refused(format!("rank {rank}'s tile {why}")))?;
            owners.push((rank, array));
            tiles.push(tile.clone());
        }
    }
    let tiles = Regions::new(tiles);
    if let Some(both) = tiles.clash() {
        let [(one, here), (other, there)] = both.map(|tile| (owners[tile].0, &tiles.all()[tile]));
        let whose =
            if one == other { format!("rank {one}") } else { format!("ranks {one} and {other}") };
        return Err(refused(format!(
            "the tiles of {whose} overlap, at {here} and {there}; leave out their halos"
        )));
    }
    let mut routes = Vec::from_iter(wishes.iter().map(|_| Route::default()));
    for (taker, wish) in wishes.iter().enumerate() {
        let mut givers = BTreeSet::new();
        for (array, cuts) in wish.wants.iter().enumerate() {
            let wanted = Wanted::new(cuts, &shape, &wish.periodic)
                .map_err(|why| refused(format!("rank {taker} {why}")))?;
            for (start, elements) in &wanted.stretches {
                let overlaps = tiles.overlaps(elements);
                if !wish.fills_gaps
                    && let Some(gap) = tiles.gap(elements, &overlaps)
                {
                    return Err(refused(format!(
                        "rank {taker} wants a gap at {gap:?}, which no tile covers; give the plan a fill_value"
                    )));
                }
                for (tile, Overlap { in_region, in_selection: mut spans }) in overlaps {
                    let (giver, tile) = owners[tile];
                    givers.insert(giver);
                    let gives = &mut routes[giver].neighbours.entry(taker).or_default().gives;
                    gives.push(Section { array: tile, spans: in_region });
                    spans.iter_mut().zip(start).for_each(|(span, start)| span.start += start);
                    let takes = &mut routes[taker].neighbours.entry(giver).or_default().takes;
                    takes.push(Section { array, spans });
                }
            }
            routes[taker].wanted.push(wanted.shape);
        }
        for &giver in givers.iter().filter(|_| givers.len() <= MOST_GIVERS_BY_MAIL) {
            routes[giver].neighbours.entry(taker).or_default().may_mail = true;
        }
    }
    Ok(routes)
}

fn shape_of(wishes: &[Wish]) -> Result<Dims<u64>> {
    let mut given = wishes.iter().enumerate().filter_map(|(n, it)| Some((n, it.shape.as_ref()?)));
    if let Some((first, shape)) = given.next() {
        return match given.find(|(_, other)| *other != shape) {
            None => Ok(shape.clone()),
            Some((rank, other)) => Err(refused(format!(
                "rank {first} gives the shape {shape:?}, and rank {rank} gives {other:?}"
            ))),
        };
    }
    let mut tiles = wishes.iter().flat_map(|wish| &wish.has).peekable();
    let first = tiles.peek().ok_or_else(|| refused("no rank has a tile"))?;
    let mut shape = Dims::from_elem(0, first.shape.len());
    for tile in tiles.filter(|tile| !tile.is_empty()) {
        let ends = tile.spans().into_iter().map(|span| span.start.saturating_add(span.count));
        shape.iter_mut().zip(ends).for_each(|(length, end)| *length = end.max(*length));
    }
    Ok(shape)
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    /// Comparing every pair of ranks would take many minutes.
    #[test]
    fn the_halos_of_ninety_thousand_ranks_give_each_nine_neighbours_at_most() {
        let cut = |at: u64| {
            let (start, stop) = (at.saturating_sub(1) as i64, at as i64 + 11);
            Cut { start: Some(start), stop: Some(stop), step: None }
        };
        let wish = |rank: u64| {
            let offset: Dims<u64> = smallvec![rank / 300 * 10, rank % 300 * 10];
            let wants = vec![offset.iter().copied().map(cut).collect()];
            let has = vec![Region { offset, shape: smallvec![10, 10] }];
            Wish { has, wants, shape: None, periodic: vec![], fills_gaps: false }
        };
        let routes = work_out(&Vec::from_iter((0..90_000).map(wish))).unwrap();
        assert!(routes.iter().all(|route| [4, 6, 9].contains(&route.neighbours.len())));
        assert_eq!(Vec::from_iter(routes[0].neighbours.keys().copied()), [0, 1, 300, 301]);
    }
}
