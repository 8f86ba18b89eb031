//! Working out, from what each rank has and wants, who gives what to whom.

use std::collections::BTreeMap;

use moorings_client::{Result, layers::refused};
use serde::{Deserialize, Serialize};

use super::regions::{Dims, Region, Regions, Span};

/// A rank with more givers could have its mailbox filled by their parts, while they wait for its own.
const MOST_GIVERS_BY_MAIL: usize = 256;

/// A slice, as in Python.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cut {
    pub start: Option<i64>,
    pub stop: Option<i64>,
    pub step: Option<i64>,
}

impl Cut {
    /// Whether its lower bound counts from the end and its upper from the start, as in a halo of `-1:5`.
    fn crosses_the_start(self) -> bool {
        let is_descending = self.step.is_some_and(|step| step < 0);
        let (low, high) =
            if is_descending { (self.stop, self.start) } else { (self.start, self.stop) };
        low.is_some_and(|low| low < 0) && high.is_some_and(|high| high >= 0)
    }

    /// Its elements, in ascending order. `None` if its step is 0.
    fn span(self, length: u64) -> Option<Span> {
        let (length, step) = (i128::from(length), self.step.unwrap_or(1));
        // Going down, a bound stands for the edge above its element.
        let edge = |bound: Option<i64>, default| match bound.map(i128::from) {
            Some(at) => {
                (at + if at < 0 { length } else { 0 } + i128::from(step < 0)).clamp(0, length)
            }
            None => default,
        };
        let (low, high) = if step < 0 { (self.stop, self.start) } else { (self.start, self.stop) };
        let (low, high, by) = (edge(low, 0) as u64, edge(high, length) as u64, step.unsigned_abs());
        let count = (by > 0).then(|| high.saturating_sub(low).div_ceil(by))?;
        let start = if step < 0 && count > 0 { high - 1 - (count - 1) * by } else { low };
        Some(Span { start, count, step: by })
    }
}

/// What one rank brings to a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wish {
    pub has: Option<Region>,
    /// Any later axes are wanted whole.
    pub wants: Option<Vec<Cut>>,
    /// The whole field's. If no rank gives it, the field ends where its last tiles do.
    pub shape: Option<Dims<u64>>,
    pub fills_gaps: bool,
}

/// One rank's share of a plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Route {
    pub wanted: Option<Dims<Span>>,
    /// Each rank that it gives to or takes from, which may be itself too.
    pub neighbours: BTreeMap<usize, Trade>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trade {
    /// Within this rank's tile.
    pub gives: Option<Dims<Span>>,
    /// Whether that may go in the message itself, if it is short.
    pub may_mail: bool,
    /// Within what this rank wants.
    pub takes: Option<Dims<Span>>,
}

pub(super) fn work_out(wishes: &[Wish]) -> Result<Vec<Route>> {
    let shape = shape_of(wishes)?;
    let (mut owners, mut tiles) = (Vec::new(), Vec::new());
    for (rank, tile) in wishes.iter().enumerate().filter_map(|(n, it)| Some((n, it.has.clone()?))) {
        tile.check_within(&shape).map_err(|why| refused(format!("rank {rank}'s tile {why}")))?;
        owners.push(rank);
        tiles.push(tile);
    }
    let tiles = Regions::new(tiles);
    if let Some(both) = tiles.clash() {
        let [(one, here), (other, there)] = both.map(|tile| (owners[tile], &tiles.all()[tile]));
        return Err(refused(format!(
            "the tiles of ranks {one} and {other} overlap, at {here} and {there}; leave out their halos"
        )));
    }
    let mut routes = Vec::from_iter(wishes.iter().map(|_| Route::default()));
    for (taker, wish) in wishes.iter().enumerate() {
        let Some(cuts) = &wish.wants else { continue };
        let wanted =
            spans_of(cuts, &shape).map_err(|why| refused(format!("rank {taker} {why}")))?;
        let overlaps = tiles.overlaps(&wanted);
        if !wish.fills_gaps
            && let Some(gap) = tiles.gap(&wanted, &overlaps)
        {
            return Err(refused(format!(
                "rank {taker} wants a gap at {gap:?}, which no tile covers; give the plan a fill_value"
            )));
        }
        let may_mail = overlaps.len() <= MOST_GIVERS_BY_MAIL;
        for (tile, overlap) in overlaps {
            let giving = routes[owners[tile]].neighbours.entry(taker).or_default();
            (giving.gives, giving.may_mail) = (Some(overlap.in_region), may_mail);
            routes[taker].neighbours.entry(owners[tile]).or_default().takes =
                Some(overlap.in_selection);
        }
        routes[taker].wanted = Some(wanted);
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
    let mut tiles = wishes.iter().filter_map(|wish| wish.has.as_ref()).peekable();
    let first = tiles.peek().ok_or_else(|| refused("no rank has a tile"))?;
    let mut shape = Dims::from_elem(0, first.shape.len());
    for tile in tiles.filter(|tile| !tile.is_empty()) {
        let ends = tile.spans().into_iter().map(|span| span.start.saturating_add(span.count));
        shape.iter_mut().zip(ends).for_each(|(length, end)| *length = end.max(*length));
    }
    Ok(shape)
}

fn spans_of(cuts: &[Cut], shape: &[u64]) -> Result<Dims<Span>, String> {
    if cuts.len() > shape.len() {
        return Err(format!("gives {} slices for a field of shape {shape:?}", cuts.len()));
    }
    if let Some(axis) = cuts.iter().position(|cut| cut.crosses_the_start()) {
        return Err(format!(
            "wants a slice that passes the start of axis {axis}, where a negative bound counts from the \
             end; a plan does not wrap, so stop that slice at the edge"
        ));
    }
    let along = |(axis, &length)| cuts.get::<usize>(axis).copied().unwrap_or_default().span(length);
    let spans: Option<_> = shape.iter().enumerate().map(along).collect();
    spans.ok_or_else(|| "gives a slice whose step is 0".into())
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
            let wants = Some(offset.iter().copied().map(cut).collect());
            let has = Some(Region { offset, shape: smallvec![10, 10] });
            Wish { has, wants, shape: None, fills_gaps: false }
        };
        let routes = work_out(&Vec::from_iter((0..90_000).map(wish))).unwrap();
        assert!(routes.iter().all(|route| [4, 6, 9].contains(&route.neighbours.len())));
        assert_eq!(Vec::from_iter(routes[0].neighbours.keys().copied()), [0, 1, 300, 301]);
    }
}
