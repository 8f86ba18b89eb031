//! Moving a field from one decomposition to another, again and again.
//!
//! A rank packs all that it gives to one host as one value, and aims the put there. So the bytes cross the
//! network once, that transfer is their backup, and each taker copies its part out of its own host's store.
//! Every neighbour is sent a message in every run, even an empty one, so no rank gets over a run ahead of them.

use std::{
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use moorings_client::{
    Description, Error, ErrorKind, Handle, Message, Order, Result, StartedPut, To, Value, Wait,
    Worker, WorkerId,
    layers::{Piece, Ranks, nonsense, refused},
};
use serde::{Deserialize, Serialize};

use super::{
    calls::{Given, Kept, Ready, Series},
    elements::{Source, Target},
    parts::{Part, check_shape},
    regions::{Dims, Region, Span, are_within, counts, size},
    round::{Backup, Line, may_pass, of_gift, open},
    routes::{Route, Section, Trade},
};

/// Up to this size a part goes in its message, which is quicker than any put.
const MOST_MAILED_BYTES: usize = 16 << 10;

/// A longer value is fetched in pieces, since it may not be on this host after all, and there may be no room for it.
const MOST_BYTES_FETCHED_WHOLE: u64 = 32 << 20;

/// A put's takers may hear that it has failed a moment before its maker does.
const MOST_WAIT_FOR_A_FAILURE: Duration = Duration::from_millis(50);

/// One rank's arrays for one run. They may share memory, as when a tile's halo is filled.
pub struct Field<'a> {
    /// Any text, which must be the same for a giver and its taker.
    pub dtype: String,
    /// One for each box of the plan's. Those at the end may be left out if they would be empty.
    pub tiles: Vec<Source<'a>>,
    pub into: Vec<Target<'a>>,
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
    has: Vec<Dims<u64>>,
    wanted: Vec<Dims<u64>>,
    /// For each of those.
    has_gaps: Vec<bool>,
    /// What it gives to itself.
    kept: Trade,
    /// Those of one host are together.
    neighbours: Vec<(Member, Trade)>,
}

/// What a run keeps between tries.
#[derive(Default)]
struct Run {
    puts: Vec<StartedPut>,
    /// The pledge of the last of those, until all its takers have been told.
    unsent: Option<Handle>,
    /// A copy of each part that it keeps, if filling might overwrite that.
    kept: Vec<Option<Vec<u8>>>,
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
    /// The parts, end to end.
    Mailed(#[serde(with = "serde_bytes")] &'a [u8]),
    Stored(Vec<Stored>),
}

/// These spans of the array of this shape that starts at this byte of the message's value.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Stored {
    start: u64,
    shape: Dims<u64>,
    spans: Dims<Span>,
}

impl Routes {
    pub fn new(
        calls: &Arc<Series>,
        number: u64,
        has: Vec<Dims<u64>>,
        Route { wanted, mut neighbours }: Route,
    ) -> Result<Self> {
        let Ranks { ref ids, rank, .. } = *calls.ranks;
        let fit = |parts: &[Section], shapes: &[Dims<u64>]| {
            parts
                .iter()
                .all(|it| shapes.get(it.array).is_some_and(|shape| are_within(&it.spans, shape)))
        };
        if !neighbours
            .iter()
            .all(|(&n, it)| n < ids.len() && fit(&it.gives, &has) && fit(&it.takes, &wanted))
        {
            return Err(nonsense("a plan"));
        }
        let mut lacking =
            Vec::from_iter(wanted.iter().map(|it| it.iter().copied().fold(1, u64::saturating_mul)));
        for part in neighbours.values().flat_map(|trade| &trade.takes) {
            lacking[part.array] = lacking[part.array].saturating_sub(size(&part.spans));
        }
        let has_gaps = lacking.into_iter().map(|elements| elements > 0).collect();
        let kept = neighbours.remove(&rank).unwrap_or_default();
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

    /// Of the boxes that this rank wants.
    pub fn shapes(&self) -> &[Dims<u64>] {
        &self.routes.wanted
    }

    /// Gives this rank's neighbours their parts of its tile, and takes theirs. A rank that has failed gives
    /// its error. Some ranks may have finished the run by then, so any failure ends the team.
    ///
    /// After a timeout, an interruption or `Unavailable`, the next call carries on with the same run.
    pub fn run<'a>(&self, field: Result<Field<'a>>, wait: Wait) -> Result<Ready<'a, ()>> {
        let routes = &self.routes;
        let field = field.and_then(|field| routes.check(&field).map(|()| field));
        let given = field.as_ref().map(|Field { dtype, step, tiles, significant, .. }| Given {
            arguments: dtype.clone().into(),
            step: *step,
            tiles: tiles.clone(),
            significant: vec![significant.clone(); tiles.len()],
        });
        self.calls.attempt("run", Some(self), given, wait, |line, run: &mut Run| {
            let field = field.as_ref().map_err(Error::clone)?;
            routes.give(line, run, field)?;
            routes.take(line, run, field).map(Ok)
        })
    }
}

impl Routes {
    fn check(&self, Field { tiles, into, fill, .. }: &Field) -> Result<()> {
        let filled = |shape: &&[u64]| !shape.contains(&0);
        let count = tiles.len().max(self.has.len());
        for n in 0..count {
            let (given, planned) =
                (tiles.get(n).map(Source::shape), self.has.get(n).map(|it| &it[..]));
            if given.filter(filled) != planned.filter(filled) {
                let name =
                    |it: Option<&[u64]>| it.map_or("none".into(), |it| format!("shape {it:?}"));
                let (given, planned) = (name(given), name(planned));
                let tile = if count > 1 { format!("tile {n}") } else { "the tile".into() };
                return Err(refused(format!("{tile} has {given}, and the plan's has {planned}")));
            }
        }
        for n in 0..into.len().max(self.wanted.len()) {
            match (into.get(n), self.wanted.get(n)) {
                (Some(into), Some(wanted)) => check_shape(into, wanted)?,
                (Some(into), None) if into.nbytes() > 0 => {
                    return Err(refused(match n {
                        0 => "this rank wants nothing in this plan, so it fills no array".into(),
                        _ => format!(
                            "this rank wants {} boxes, and gives more arrays to fill",
                            self.wanted.len()
                        ),
                    }));
                }
                (None, Some(wanted)) if filled(&&wanted[..]) => {
                    return Err(refused(
                        "give an array to fill, which also says what dtype to expect",
                    ));
                }
                _ => {}
            }
        }
        let mut sizes = into.iter().filter(|it| filled(&it.shape())).map(Target::item_bytes);
        let Some(item_bytes) = sizes.next() else { return Ok(()) };
        if self.has_gaps.contains(&true)
            && fill.as_ref().is_none_or(|fill| fill.len() != item_bytes)
        {
            return Err(refused("the plan's fill value is not one element of this type"));
        }
        let kept = self.kept.gives.iter().map(|part| tiles[part.array].item_bytes());
        match sizes.chain(kept).all(|it| it == item_bytes) {
            true => Ok(()),
            false => Err(refused("the tile and the array to fill have different types")),
        }
    }

    fn give(&self, line: &mut Line, run: &mut Run, field: &Field) -> Result<()> {
        let Field { dtype, site, tiles, .. } = field;
        let (order, mut given) =
            (tiles.iter().max_by_key(|it| it.nbytes()).map_or(Order::C, Source::order), 0);
        for host in self.neighbours.chunk_by(|(a, _), (b, _)| a.1.node == b.1.node) {
            let told = line.round.told - given;
            given += host.len();
            if told >= host.len() {
                continue;
            }
            let is_stored = |trade: &Trade| {
                let bytes_of =
                    |it: &Section| size(&it.spans) as usize * tiles[it.array].item_bytes();
                !trade.may_mail
                    || trade.gives.iter().map(bytes_of).sum::<usize>() > MOST_MAILED_BYTES
            };
            let stored = host.iter().filter(|(_, trade)| is_stored(trade));
            let stored = Vec::from_iter(stored.flat_map(|(_, trade)| &trade.gives));
            let (sections, places) = lay_out(tiles, &stored);
            if run.unsent.is_none() && !sections.is_empty() {
                let shape = vec![sections.iter().map(|it| it.nbytes() as u64).sum()];
                let meta = Description::Array { dtype: "|u1", shape, order }.to_meta();
                let to = &[To::Id(host[0].0.1)];
                let (pledge, put) = Source::joined(&sections, order, |parts| {
                    line.start_put(
                        Value { parts, inner: &[], meta: &meta, site, to },
                        Backup::DuringTheCopy,
                    )
                })?;
                run.unsent = Some(pledge);
                run.puts.push(put);
            }
            let mut places = places.into_iter();
            for (_, trade) in host[..told].iter().filter(|(_, it)| is_stored(it)) {
                places.by_ref().take(trade.gives.len()).for_each(drop);
            }
            for ((rank, _), trade) in &host[told..] {
                let mut bytes = Vec::new();
                let (place, value) = match trade.gives.len() {
                    0 => (None, None),
                    count if is_stored(trade) => {
                        let own = places.by_ref().take(count).collect();
                        (Some(Place::Stored(own)), run.unsent.as_ref())
                    }
                    _ => {
                        trade.gives.iter().for_each(|it| it.of(tiles).append_to(&mut bytes, order));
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
        let filled = Addresses::of(&field.into);
        let is_in_place = field.tiles.iter().any(|tile| filled.meet(tile));
        // Then a try that waits in vain for another rank has copied nothing, and has left the tile as it was.
        let takes_all_at_once = line.round.is_repeat || is_in_place;
        if takes_all_at_once {
            line.hear(&ranks, ranks.len())?;
            run.await_puts(line.wait)?;
        }
        line.round.has_changed_tile = is_in_place;
        self.fill_from_here(run, field, &filled);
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

    /// The gaps, and the parts that this rank keeps.
    fn fill_from_here(
        &self,
        run: &mut Run,
        Field { tiles, into, fill, .. }: &Field,
        filled: &Addresses,
    ) {
        let mut moves = Vec::with_capacity(self.kept.gives.len());
        let mut insides = vec![None; self.wanted.len()];
        run.kept.resize(self.kept.gives.len(), None);
        for ((from, to), copy) in self.kept.gives.iter().zip(&self.kept.takes).zip(&mut run.kept) {
            let (mut part, place, order) = (from.of(tiles), to.of(into), tiles[from.array].order());
            // So filling a halo in place costs nothing for the inside.
            if copy.is_none() && insides[to.array].is_none() && part.is_at(&place) {
                insides[to.array] = Some(&to.spans);
                continue;
            }
            if copy.is_some() || filled.meet(&part) {
                let copy = copy.get_or_insert_with(|| part.to_vec(order));
                part = Source::packed(copy, part.item_bytes(), &counts(&from.spans), order)
                    .expect("it is a copy of that");
            }
            moves.push((part, place));
        }
        for (n, into) in
            into.iter().enumerate().filter(|(n, _)| self.has_gaps.get(*n) == Some(&true))
        {
            let fill = fill.as_ref().expect("that has been checked");
            match insides[n] {
                Some(inside) => {
                    around(inside, into.shape()).for_each(|it| into.section(&it).fill(fill))
                }
                None => into.fill(fill),
            }
        }
        moves.iter().for_each(|(part, place)| place.copy_from(part));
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

/// Boxes that make up the rest of an array, beside one that has no steps.
fn around(inside: &[Span], shape: &[u64]) -> impl Iterator<Item = Dims<Span>> {
    (0..shape.len()).flat_map(move |axis| {
        let end = inside[axis].start + inside[axis].count;
        [Span::run(0, inside[axis].start), Span::run(end, shape[axis] - end)].map(|side| {
            let later = shape[axis + 1..].iter().map(|&length| Span::run(0, length));
            inside[..axis].iter().copied().chain([side]).chain(later).collect()
        })
    })
}

/// Where some arrays lie: ranges by their starts, each with the highest end so far.
struct Addresses(Vec<Range<usize>>);

impl Addresses {
    fn of(arrays: &[Target]) -> Self {
        let mut all = Vec::from_iter(arrays.iter().map(Target::addresses));
        all.sort_unstable_by_key(|it| it.start);
        (1..all.len()).for_each(|n| all[n].end = all[n].end.max(all[n - 1].end));
        Self(all)
    }

    fn meet(&self, other: &Source) -> bool {
        let other = other.addresses();
        let before = self.0.partition_point(|it| it.start < other.end);
        self.0[..before].last().is_some_and(|it| other.start < it.end)
    }
}

/// The sections of the tiles that make one host's value, and where each of these parts then lies. The box
/// around a tile's parts may be smaller than they are, if they overlap.
fn lay_out<'a>(tiles: &[Source<'a>], parts: &[&Section]) -> (Vec<Source<'a>>, Vec<Stored>) {
    let (mut sections, mut places, mut end) = (Vec::new(), vec![Stored::default(); parts.len()], 0);
    let mut by_tile = Vec::from_iter(0..parts.len());
    by_tile.sort_by_key(|&n| parts[n].array);
    for own in by_tile.chunk_by(|&a, &b| parts[a].array == parts[b].array) {
        let mut add = |spans: &[Span]| {
            let (section, start) = (tiles[parts[own[0]].array].section(spans), end);
            end += section.nbytes() as u64;
            sections.push(section);
            start
        };
        let all = Vec::from_iter(own.iter().map(|&n| &parts[n].spans[..]));
        let total: u64 = all.iter().map(|part| size(part)).sum();
        let around = Region::around(&all).filter(|it| size(&it.spans()) < total);
        let around = around.map(|it| (add(&it.spans()), it));
        for (&n, part) in own.iter().zip(all) {
            places[n] = match &around {
                Some((start, around)) => Stored {
                    start: *start,
                    shape: around.shape.clone(),
                    spans: around.overlap(part).in_region,
                },
                None => {
                    let spans = part.iter().map(|span| Span::run(0, span.count)).collect();
                    Stored { start: add(part), shape: counts(part), spans }
                }
            };
        }
    }
    (sections, places)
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
        if trade.takes.is_empty() {
            continue;
        }
        let Gift { dtype, order, place } = gift.ok_or_else(garbled)?;
        let targets = trade.takes.iter().map(|it| it.of(&field.into));
        if dtype != field.dtype {
            return Err(refused(format!(
                "rank {rank} gives dtype {dtype}, and this rank has {}; convert them to one",
                field.dtype
            )));
        }
        match place {
            Place::Mailed(mut bytes) => {
                for into in targets {
                    let part = Source::packed(bytes, into.item_bytes(), into.shape(), order);
                    into.copy_from(&part.ok_or_else(garbled)?);
                    bytes = &bytes[into.nbytes()..];
                }
            }
            Place::Stored(places) if places.len() != trade.takes.len() => return Err(garbled()),
            Place::Stored(places) => {
                let value = value.ok_or_else(garbled)?;
                // The giver's put may have failed since it was sent.
                worker.admit(&[value], wait.with_grace()).map_err(|it| of_gift(*rank, it))?;
                let nbytes: usize = targets.clone().map(|it| it.nbytes()).sum();
                if places.len() > 1
                    && nbytes / places.len() <= MOST_MAILED_BYTES
                    && value.nbytes() <= MOST_BYTES_FETCHED_WHOLE
                {
                    // The value was put for this host, so it is here. Asking for each short part would cost far more.
                    let whole =
                        value.fetch(patience.map_or(wait, |it| wait.for_at_most(it)))?.buffer;
                    for (Stored { start, shape, spans }, into) in places.into_iter().zip(targets) {
                        let array =
                            whole.get(start as usize..).filter(|_| are_within(&spans, &shape));
                        let array = array
                            .and_then(|it| Source::packed(it, into.item_bytes(), &shape, order));
                        let part = array
                            .map(|it| it.section(&spans))
                            .filter(|it| it.shape() == into.shape());
                        into.copy_from(&part.ok_or_else(garbled)?);
                    }
                    continue;
                }
                for (Stored { start, shape, spans }, into) in places.into_iter().zip(targets) {
                    values.push(value);
                    parts.push(Part::new((start, &shape, order), &spans, into)?);
                }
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
