//! Moving a field from one decomposition to another, again and again.
//!
//! A rank packs all that it gives to one host as one value, and aims the put there. So the bytes cross the
//! network once, that transfer is their backup, and each taker copies its part out of its own host's store.
//! Every neighbour is sent a message in every run, even an empty one, so no rank gets over a run ahead of them.

use std::hash::Hasher;

use moorings_types::WorkerId;
use serde::{Deserialize, Serialize};

use super::{
    elements::{Source, Target},
    parts::{Part, check_shape},
    regions::{Dims, Region, Span, are_within, counts, size},
    routes::{Route, Trade},
    team::{Member, Round, discard_unheard, may_pass, open, unless_passing},
};
use crate::{
    Description, Error, ErrorKind, Message, Order, Result, StartedPut, Tag, To, Value, Wait,
    Worker,
    error::{nonsense, refused},
};

/// Up to this size a part goes in its message, which is quicker than any put.
const MOST_MAILED_BYTES: usize = 16 << 10;

/// One rank's arrays for one run. They may share memory, as when a tile's halo is filled.
pub struct Field<'a> {
    /// Any text, which must be the same for a giver and its taker.
    pub dtype: &'a str,
    /// Each may be absent if it would be empty.
    pub tile: Option<Source<'a>>,
    pub into: Option<Target<'a>>,
    /// One element, for the gaps.
    pub fill: Option<&'a [u8]>,
    /// As in a put.
    pub site: &'a str,
}

pub struct Plan {
    worker: Worker,
    tag: Tag,
    has: Option<Dims<u64>>,
    wanted: Option<Dims<Span>>,
    has_gaps: bool,
    /// Where the part that it gives to itself is in its tile, and in what it wants.
    kept: Option<(Dims<Span>, Dims<Span>)>,
    /// Those of one host are together.
    neighbours: Vec<(Member, Trade)>,
    run: Run,
    /// Once a rank has gone, every run fails so.
    end: Option<Error>,
}

#[derive(Default)]
struct Run {
    round: Round,
    puts: Vec<StartedPut>,
    failure: Option<Error>,
    /// A copy of the part that it keeps, if filling might overwrite that.
    kept: Option<Vec<u8>>,
    /// Of the tile, when the run was left unfinished.
    digest: Option<u64>,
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

impl Plan {
    pub(super) fn new(
        worker: &Worker,
        tag: Tag,
        (ids, rank): (&[WorkerId], usize),
        has: Option<Dims<u64>>,
        Route { wanted, mut neighbours }: Route,
    ) -> Result<Self> {
        let fits = |spans: &Option<Dims<Span>>, shape: Option<&[u64]>| {
            spans.as_ref().is_none_or(|it| shape.is_some_and(|shape| are_within(it, shape)))
        };
        if !neighbours.iter().all(|(&n, it)| n < ids.len() && fits(&it.gives, has.as_deref())) {
            return Err(refused("an unfinished plan was repeated with another tile; plan again"));
        }
        let taken = neighbours.values().filter_map(|trade| trade.takes.as_deref());
        let taken = taken.map(size).fold(0, u64::saturating_add);
        let has_gaps = wanted.as_deref().is_some_and(|all| taken < size(all));
        let kept = neighbours.remove(&rank).and_then(|own| own.gives.zip(own.takes));
        let mut neighbours =
            Vec::from_iter(neighbours.into_iter().map(|(n, it)| ((n, ids[n]), it)));
        // Each host starts with the next, so that they don't all send to the same one.
        neighbours.sort_by_key(|((_, id), _)| (id.node <= ids[rank].node, id.node));
        let (worker, run) = (worker.clone(), Run::default());
        Ok(Self { worker, tag, has, wanted, has_gaps, kept, neighbours, run, end: None })
    }

    /// Of what this rank wants.
    pub fn shape(&self) -> Option<Dims<u64>> {
        self.wanted.as_deref().map(counts)
    }

    /// Gives this rank's neighbours their parts of its tile, and takes theirs. A rank that has failed gives
    /// its error, and then its neighbours fail too.
    ///
    /// After a timeout, an interruption or `Unavailable`, the next call carries on with the same run.
    pub fn run(&mut self, field: Result<&Field>, wait: Wait) -> Result<()> {
        self.end.clone().map_or(Ok(()), Err)?;
        let field = field.and_then(|field| self.check(field).map(|()| field));
        let digest = || digest_of(field.as_ref().ok().and_then(|field| field.tile.as_ref()));
        if self.run.digest.is_some_and(|earlier| earlier != digest()) {
            return Err(refused(
                "this plan's last run is unfinished; repeat it with the same tile",
            ));
        }
        let outcome = self.give(field.clone(), wait).and_then(|()| self.take(field.clone(), wait));
        if outcome.as_ref().is_err_and(may_pass) {
            self.run.digest = Some(digest());
            return outcome;
        }
        let round = std::mem::take(&mut self.run).round;
        self.end_if_a_rank_has_gone(round, wait).and(outcome)
    }

    /// A neighbour may have had all of this run's parts, and would wait for this rank in the next. So it is
    /// told at once, and tells its own in turn.
    fn end_if_a_rank_has_gone(&mut self, mut round: Round, wait: Wait) -> Result<()> {
        let heard = self.neighbours.iter().rev().zip(&round.heard);
        let mut errors = heard.filter_map(|(it, heard)| open::<Option<Gift>>(it.0.0, heard).err());
        let Some(end) = errors.find(|it| it.kind == ErrorKind::PeerGone) else { return Ok(()) };
        for ((_, id), _) in &self.neighbours {
            _ = round.tell(
                (&self.worker, &self.tag, wait.with_grace()),
                *id,
                Err::<((), _), _>(&end),
            );
        }
        Err(self.end.insert(end).clone())
    }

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
        if self.has_gaps && fill.is_none_or(|fill| fill.len() != into.item_bytes()) {
            return Err(refused("the plan's fill value is not one element of this type"));
        }
        match tile.as_ref().filter(|_| self.kept.is_some()) {
            Some(tile) if tile.item_bytes() != into.item_bytes() => {
                Err(refused("the tile and the array to fill have different types"))
            }
            _ => Ok(()),
        }
    }

    /// Fails only in a way that may pass.
    fn give(&mut self, field: Result<&Field>, wait: Wait) -> Result<()> {
        let Self { worker, tag, neighbours, run, .. } = self;
        let line = (&*worker, &*tag, wait);
        run.failure = run.failure.take().or(field.clone().err());
        let (dtype, site) = field.as_ref().map_or(("", ""), |field| (field.dtype, field.site));
        let tile = field.ok().and_then(|field| field.tile.as_ref());
        let order = tile.map_or(Order::C, Source::order);
        for host in neighbours[run.round.told..].chunk_by(|(a, _), (b, _)| a.1.node == b.1.node) {
            let is_stored = |trade: &Trade| {
                let nbytes =
                    tile.zip(trade.gives.as_ref()).map(|(it, part)| it.section(part).nbytes());
                nbytes.is_some_and(|nbytes| nbytes > MOST_MAILED_BYTES || !trade.may_mail)
            };
            let stored = host.iter().filter(|(_, trade)| is_stored(trade));
            let stored = Vec::from_iter(stored.filter_map(|(_, trade)| trade.gives.as_deref()));
            let (sections, places) = tile.map(|tile| lay_out(tile, &stored)).unwrap_or_default();
            let (mut value, mut places) = (None, places.into_iter());
            if run.failure.is_none() && !sections.is_empty() {
                let shape = vec![sections.iter().map(|it| it.nbytes() as u64).sum()];
                let meta = Description::Array { dtype: "|u1", shape, order }.to_meta();
                let to = &[To::Id(host[0].0.1)];
                let started = Source::joined(&sections, order, |parts| {
                    worker.start_put(Value { parts, inner: &[], meta: &meta, site, to }, wait)
                });
                match unless_passing(started)? {
                    Ok((pledge, put)) => {
                        value = Some(pledge);
                        run.puts.push(put);
                    }
                    Err(error) => run.failure = Some(error),
                }
            }
            for ((_, id), trade) in host {
                let bytes;
                let (place, value) = match tile.zip(trade.gives.as_ref()) {
                    None => (None, None),
                    Some(_) if is_stored(trade) => (places.next(), value.as_ref()),
                    Some((tile, part)) => {
                        bytes = tile.section(part).to_vec(order);
                        (Some(Place::Mailed(&bytes)), None)
                    }
                };
                let gift = (place.map(|place| Gift { dtype, order, place }), value);
                run.round.tell(line, *id, run.failure.as_ref().map_or(Ok(gift), Err))?;
            }
        }
        Ok(())
    }

    /// It starts afresh each time, since a run that is carried on may be given another array to fill.
    fn take(&mut self, field: Result<&Field>, wait: Wait) -> Result<()> {
        let mut field = self.run.failure.clone().map_or(field, Err);
        field.iter().for_each(|field| self.fill_from_here(field));
        // Each host is first sent to by the one before it.
        let senders = Vec::from_iter(self.neighbours.iter().rev());
        let (line, round) = ((&self.worker, &self.tag, wait), &mut self.run.round);
        let mut taken = 0;
        for host in senders.chunk_by(|(a, _), (b, _)| a.1.node == b.1.node) {
            round.hear(line, senders[..taken + host.len()].iter().map(|((_, id), _)| *id))?;
            if let Ok(own) = field {
                let heard = host.iter().copied().zip(&round.heard[taken..]);
                field = unless_passing(fill(&self.worker, own, heard, wait))?.and(field);
            }
            taken += host.len();
        }
        while let Some(put) = self.run.puts.pop().filter(|_| field.is_ok()) {
            put.finish(wait)?;
        }
        field.map(drop)
    }

    /// The gaps, and the part that this rank keeps.
    fn fill_from_here(&mut self, Field { tile, into, fill, .. }: &Field) {
        let Some(into) = into else { return };
        let kept = self.kept.as_ref().zip(tile.as_ref()).map(|((from, to), tile)| {
            let (mut part, order) = (tile.section(from), tile.order());
            let (own, filled) = (part.addresses(), into.addresses());
            if own.start < filled.end && filled.start < own.end {
                let copy = self.run.kept.get_or_insert_with(|| part.to_vec(order));
                part = Source::packed(copy, part.item_bytes(), &counts(from), order)
                    .expect("it is a copy of that");
            }
            (part, into.section(to))
        });
        fill.filter(|_| self.has_gaps).inspect(|fill| into.fill(fill));
        kept.inspect(|(part, into)| into.copy_from(part));
    }
}

impl Drop for Plan {
    fn drop(&mut self) {
        discard_unheard(&self.worker, &self.tag);
    }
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
    heard: impl Iterator<Item = (&'a (Member, Trade), &'a Result<Message>)>,
    wait: Wait,
) -> Result<()> {
    let (mut values, mut parts) = (Vec::new(), Vec::new());
    let garbled = || nonsense("another rank's part");
    for (((rank, _), trade), heard) in heard {
        let (gift, value) = open::<Option<Gift>>(*rank, heard)?;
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
                values.push(value.ok_or_else(garbled)?);
                parts.push(Part::new((start, &shape, order), &spans, into)?);
            }
        }
    }
    worker.fetch_parts(&values, &parts, wait)
}

fn digest_of(tile: Option<&Source>) -> u64 {
    let mut hasher = crc32fast::Hasher::new();
    if let Some(tile) = tile {
        let tiles = std::slice::from_ref(tile);
        Source::joined(tiles, tile.order(), |parts| parts.iter().for_each(|it| hasher.update(it)));
    }
    hasher.finish()
}
