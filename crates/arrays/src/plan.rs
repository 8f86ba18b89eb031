//! Moving a field from one decomposition to another, again and again.
//!
//! A rank packs all that it gives to one host as one value, and aims the put there. So the bytes cross the
//! network once, that transfer is their backup, and each taker copies its part out of its own host's store.
//! Every neighbour is sent a message in every run, even an empty one, so no rank gets over a run ahead of them.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use moorings_client::{
    Description, Error, ErrorKind, Handle, Message, Order, Result, StartedPut, To, Value, Wait,
    Worker, WorkerId,
    layers::{Piece, Ranks, nonsense, refused, reported},
};
use serde::{Deserialize, Serialize};

use super::{
    calls::{Given, Kept, Ready, Series},
    elements::{Source, Target},
    parts::{Part, check_shape},
    regions::{Dims, Region, Span, are_within, counts, size},
    round::{Line, may_pass, open, unless_passing},
    routes::{Route, Trade},
};

/// Up to this size a part goes in its message, which is quicker than any put.
const MOST_MAILED_BYTES: usize = 16 << 10;

/// A put's takers may hear that it has failed a moment before its maker does.
const MOST_WAIT_FOR_A_FAILURE: Duration = Duration::from_millis(50);

/// One rank's arrays for one run. They may share memory, as when a tile's halo is filled.
pub struct Field<'a> {
    /// Any text, which must be the same for a giver and its taker.
    pub dtype: String,
    /// Each may be absent if it would be empty.
    pub tile: Option<Source<'a>>,
    pub into: Option<Target<'a>>,
    /// As in [`super::Tile`].
    pub significant: Vec<u8>,
    /// One element, for the gaps.
    pub fill: Option<Vec<u8>>,
    /// As in a put.
    pub site: String,
    /// The program's own number for this run, which neighbours compare.
    pub step: Option<i64>,
}

#[derive(Clone)]
pub struct Plan {
    pub(super) calls: Arc<Series>,
    pub(super) routes: Arc<Routes>,
}

/// A rank, and its worker.
type Member = (usize, WorkerId);

pub(super) struct Routes {
    /// Weak, since an unfinished `plan` keeps these among its team's calls.
    calls: Weak<Series>,
    /// Of the call that made them.
    number: u64,
    has: Option<Dims<u64>>,
    wanted: Option<Dims<Span>>,
    has_gaps: bool,
    /// Where the part that it gives to itself is in its tile, and in what it wants.
    kept: Option<(Dims<Span>, Dims<Span>)>,
    /// Those of one host are together.
    neighbours: Vec<(Member, Trade)>,
}

/// What a run keeps between tries.
#[derive(Default)]
struct Run {
    puts: Vec<StartedPut>,
    /// The pledge of the last of those, until all its takers have been told.
    unsent: Option<Handle>,
    /// A copy of the part that it keeps, if filling might overwrite that.
    kept: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct Gift<'a> {
    dtype: &'a str,
    order: Order,
    #[serde(borrow)]
    place: Place<'a>,
}

#[derive(Serialize, Deserialize)]
enum Place<'a> {
    Mailed(#[serde(with = "serde_bytes")] &'a [u8]),
    /// These spans of the array of this shape that starts at this byte of the message's value.
    Stored {
        start: u64,
        shape: Dims<u64>,
        spans: Dims<Span>,
    },
}

impl Routes {
    pub fn new(
        calls: &Arc<Series>,
        number: u64,
        has: Option<Dims<u64>>,
        Route { wanted, mut neighbours }: Route,
    ) -> Result<Self> {
        let Ranks { ref ids, rank, .. } = calls.ranks;
        let fits = |spans: &Option<Dims<Span>>, shape: Option<&[u64]>| {
            spans.as_ref().is_none_or(|it| shape.is_some_and(|shape| are_within(it, shape)))
        };
        if !neighbours.iter().all(|(&n, it)| n < ids.len() && fits(&it.gives, has.as_deref())) {
            return Err(nonsense("a plan"));
        }
        let taken = neighbours.values().filter_map(|trade| trade.takes.as_deref());
        let taken = taken.map(size).fold(0, u64::saturating_add);
        let has_gaps = wanted.as_deref().is_some_and(|all| taken < size(all));
        let kept = neighbours.remove(&rank).and_then(|own| own.gives.zip(own.takes));
        let mut neighbours =
            Vec::from_iter(neighbours.into_iter().map(|(n, it)| ((n, ids[n]), it)));
        // Each host starts with the next, so that they don't all send to the same one.
        neighbours.sort_by_key(|((_, id), _)| (id.node <= ids[rank].node, id.node));
        calls.ranks.add_partners(neighbours.iter().map(|((rank, _), _)| *rank));
        let calls = Arc::downgrade(calls);
        Ok(Self { calls, number, has, wanted, has_gaps, kept, neighbours })
    }
}

impl Drop for Routes {
    fn drop(&mut self) {
        self.calls.upgrade().inspect(|calls| calls.drop_plan(self.number));
    }
}

impl Plan {
    pub(super) fn number(&self) -> u64 {
        self.routes.number
    }

    /// Of what this rank wants.
    pub fn shape(&self) -> Option<Dims<u64>> {
        self.routes.wanted.as_deref().map(counts)
    }

    /// Gives this rank's neighbours their parts of its tile, and takes theirs. A rank that has failed gives
    /// its error. Some ranks may have finished the run by then, so any failure ends the team.
    ///
    /// After a timeout, an interruption or `Unavailable`, the next call carries on with the same run.
    pub fn run<'a>(&self, field: Result<Field<'a>>, wait: Wait) -> Result<Ready<'a, ()>> {
        let routes = &self.routes;
        let field = field.and_then(|field| routes.check(&field).map(|()| field));
        let given = field.as_ref().map(|Field { dtype, step, tile, significant, .. }| Given {
            arguments: dtype.clone().into(),
            step: *step,
            tile: tile.clone(),
            significant: significant.clone(),
        });
        self.calls.attempt("run", Some(self), given, wait, |line, run: &mut Run| {
            let field = field.as_ref().map_err(Error::clone)?;
            routes.give(line, run, field)?;
            routes.take(line, run, field).map(Ok)
        })
    }
}

impl Routes {
    fn check(&self, Field { tile, into, fill, .. }: &Field) -> Result<()> {
        let filled = |shape: &&[u64]| !shape.contains(&0);
        let (given, planned) = (tile.as_ref().map(Source::shape), self.has.as_deref());
        if given.filter(filled) != planned.filter(filled) {
            let name = |it: Option<&[u64]>| it.map_or("none".into(), |it| format!("shape {it:?}"));
            let (given, planned) = (name(given), name(planned));
            return Err(refused(format!("the tile has {given}, and the plan's has {planned}")));
        }
        let into = match (into, &self.wanted) {
            (Some(into), Some(wanted)) => check_shape(into, wanted).map(|()| into)?,
            (Some(into), None) if into.nbytes() > 0 => {
                return Err(refused("this rank wants nothing in this plan, so it fills no array"));
            }
            (None, Some(wanted)) if size(wanted) > 0 => {
                return Err(refused("give an array to fill, which also says what dtype to expect"));
            }
            _ => return Ok(()),
        };
        if self.has_gaps && fill.as_ref().is_none_or(|fill| fill.len() != into.item_bytes()) {
            return Err(refused("the plan's fill value is not one element of this type"));
        }
        match tile.as_ref().filter(|_| self.kept.is_some()) {
            Some(tile) if tile.item_bytes() != into.item_bytes() => {
                Err(refused("the tile and the array to fill have different types"))
            }
            _ => Ok(()),
        }
    }

    fn give(&self, line: &mut Line, run: &mut Run, field: &Field) -> Result<()> {
        let (Field { dtype, site, .. }, tile) = (field, field.tile.as_ref());
        let (order, mut given) = (tile.map_or(Order::C, Source::order), 0);
        for host in self.neighbours.chunk_by(|(a, _), (b, _)| a.1.node == b.1.node) {
            let told = line.round.told - given;
            given += host.len();
            if told >= host.len() {
                continue;
            }
            let is_stored = |trade: &Trade| {
                let nbytes =
                    tile.zip(trade.gives.as_ref()).map(|(it, part)| it.section(part).nbytes());
                nbytes.is_some_and(|nbytes| nbytes > MOST_MAILED_BYTES || !trade.may_mail)
            };
            let stored = host.iter().filter(|(_, trade)| is_stored(trade));
            let stored = Vec::from_iter(stored.filter_map(|(_, trade)| trade.gives.as_deref()));
            let (sections, places) = tile.map(|tile| lay_out(tile, &stored)).unwrap_or_default();
            if run.unsent.is_none() && !sections.is_empty() {
                let shape = vec![sections.iter().map(|it| it.nbytes() as u64).sum()];
                let meta = Description::Array { dtype: "|u1", shape, order }.to_meta();
                let to = &[To::Id(host[0].0.1)];
                let (pledge, put) = Source::joined(&sections, order, |parts| {
                    line.start_put(Value { parts, inner: &[], meta: &meta, site, to })
                })?;
                run.unsent = Some(pledge);
                run.puts.push(put);
            }
            let mut places = places.into_iter();
            host[..told].iter().filter(|(_, it)| is_stored(it)).for_each(|_| _ = places.next());
            for ((rank, _), trade) in &host[told..] {
                let bytes;
                let (place, value) = match tile.zip(trade.gives.as_ref()) {
                    None => (None, None),
                    Some(_) if is_stored(trade) => (places.next(), run.unsent.as_ref()),
                    Some((tile, part)) => {
                        bytes = tile.section(part).to_vec(order);
                        (Some(Place::Mailed(&bytes)), None)
                    }
                };
                line.tell(
                    *rank,
                    place.map(|place| Gift { dtype, order, place }),
                    value.as_slice(),
                )?;
            }
            run.unsent = None;
        }
        Ok(())
    }

    /// It fills afresh each time, since a run that is carried on may be given another array to fill.
    fn take(&self, line: &mut Line, run: &mut Run, field: &Field) -> Result<()> {
        // Each host is first sent to by the one before it.
        let senders = Vec::from_iter(self.neighbours.iter().rev());
        let ranks = Vec::from_iter(senders.iter().map(|((rank, _), _)| *rank));
        let is_in_place = field.tile.as_ref().zip(field.into.as_ref()).is_some_and(share_memory);
        // Then a try that waits in vain for another rank has copied nothing, and has left the tile as it was.
        let takes_all_at_once = line.round.is_repeat || is_in_place;
        if takes_all_at_once {
            line.hear(&ranks, ranks.len())?;
            run.await_puts(line.wait)?;
        }
        line.round.has_changed_tile = is_in_place;
        self.fill_from_here(run, field);
        let (worker, mut taken) = (&line.ranks.worker, 0);
        for givers in senders.chunk_by(|(a, _), (b, _)| takes_all_at_once || a.1.node == b.1.node) {
            line.hear(&ranks, taken + givers.len())?;
            line.copy(|round, wait, patience| {
                let heard = givers.iter().copied().zip(&round.heard[taken..]);
                fill(worker, field, heard, wait, patience)
            })?;
            taken += givers.len();
        }
        run.await_puts(line.wait)
    }

    /// The gaps, and the part that this rank keeps.
    fn fill_from_here(&self, run: &mut Run, Field { tile, into, fill, .. }: &Field) {
        let Some(into) = into else { return };
        let kept = self.kept.as_ref().zip(tile.as_ref()).map(|((from, to), tile)| {
            let (mut part, order) = (tile.section(from), tile.order());
            if run.kept.is_some() || share_memory((&part, into)) {
                let copy = run.kept.get_or_insert_with(|| part.to_vec(order));
                part = Source::packed(copy, part.item_bytes(), &counts(from), order)
                    .expect("it is a copy of that");
            }
            (part, into.section(to))
        });
        fill.as_ref().filter(|_| self.has_gaps).inspect(|fill| into.fill(fill));
        kept.inspect(|(part, into)| into.copy_from(part));
    }
}

impl Run {
    fn await_puts(&mut self, wait: Wait) -> Result<()> {
        while let Some(put) = self.puts.last_mut() {
            let saved = put.await_end(wait)?;
            self.puts.pop();
            saved.map_err(for_good)?;
        }
        Ok(())
    }
}

impl Kept for Run {
    fn find_failure(&mut self) -> Option<Error> {
        let wait = Wait::at_most(MOST_WAIT_FOR_A_FAILURE);
        self.puts.drain(..).find_map(|mut put| put.await_end(wait).ok()?.err()).map(for_good)
    }
}

/// A failed put's takers have been sent its pledge, so no repeat can mend it.
fn for_good(error: Error) -> Error {
    if may_pass(&error) { Error { kind: ErrorKind::NotSaved, ..error } } else { error }
}

fn share_memory((tile, into): (&Source, &Target)) -> bool {
    let (own, filled) = (tile.addresses(), into.addresses());
    own.start < filled.end && filled.start < own.end
}

/// The sections of the tile that make one host's value, and where each of these parts then lies. The box
/// around parts that overlap may be smaller than they are.
fn lay_out<'a>(tile: &Source<'a>, parts: &[&[Span]]) -> (Vec<Source<'a>>, Vec<Place<'static>>) {
    let total: u64 = parts.iter().map(|part| size(part)).sum();
    if let Some(around) = Region::around(parts).filter(|it| size(&it.spans()) < total) {
        let place = |part: &&[Span]| Place::Stored {
            start: 0,
            shape: around.shape.clone(),
            spans: around.overlap(part).in_region,
        };
        return (vec![tile.section(&around.spans())], parts.iter().map(place).collect());
    }
    let mut end = 0;
    let each = parts.iter().map(|part| {
        let (section, start) = (tile.section(part), end);
        end += section.nbytes() as u64;
        let spans = part.iter().map(|span| Span::run(0, span.count)).collect();
        (section, Place::Stored { start, shape: counts(part), spans })
    });
    each.unzip()
}

fn fill<'a>(
    worker: &Worker,
    field: &Field,
    heard: impl Iterator<Item = (&'a (Member, Trade), &'a Message)>,
    wait: Wait,
    patience: Option<Duration>,
) -> Result<()> {
    let (mut values, mut parts) = (Vec::new(), Vec::new());
    let garbled = || nonsense("another rank's part");
    for (((rank, _), trade), heard) in heard {
        let (gift, value) = (open::<Option<Gift>>(heard)?, heard.handles.first());
        let Some((spans, into)) = trade.takes.as_ref().zip(field.into.as_ref()) else { continue };
        let (Gift { dtype, order, place }, into) = (gift.ok_or_else(garbled)?, into.section(spans));
        if dtype != field.dtype {
            return Err(refused(format!(
                "rank {rank} gives dtype {dtype}, and this rank has {}; convert them to one",
                field.dtype
            )));
        }
        match place {
            Place::Mailed(bytes) => {
                let part = Source::packed(bytes, into.item_bytes(), into.shape(), order);
                into.copy_from(&part.ok_or_else(garbled)?);
            }
            Place::Stored { start, shape, spans } => {
                let value = value.ok_or_else(garbled)?;
                // The giver's put may have failed since it was sent.
                unless_passing(worker.admit(&[value], wait.with_grace()))?
                    .map_err(|error| reported(*rank, &error))?;
                values.push(value);
                parts.push(Part::new((start, &shape, order), &spans, into)?);
            }
        }
    }
    let Some(patience) = patience else { return worker.fetch_pieces(&values, &parts, wait) };
    let mut pieces = Vec::new();
    for (value, part) in values.into_iter().zip(parts) {
        part.cut_up(&mut |piece| pieces.push((value, piece)));
    }
    let fetch =
        |(value, piece)| worker.fetch_pieces(&[value], &[piece], wait.for_at_most(patience));
    pieces.into_iter().try_for_each(fetch)
}
