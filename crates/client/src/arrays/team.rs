//! Workers that make the same calls in the same order, as the ranks of an MPI job do.
//!
//! They speak in messages whose tags no program can give or receive. Invariant: in each call, a rank sends exactly
//! one to each rank that expects one, even if all it can say is that it has failed. So messages need no numbers,
//! and a failure leaves the ranks in step. A call that runs out of time is not over: the next one carries it on.
//! Each team has a tag of its own, so what was sent to one that has been given up reaches no later one.

use std::hash::{BuildHasher, RandomState};

use moorings_ipc::Address;
use moorings_types::WorkerId;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::{
    plan::Plan,
    regions::Dims,
    routes::{self, Route, Wish},
    tiling::Tiling,
};
use crate::{
    Error, ErrorKind, Handle, Message, Result, Select, Tag, To, Wait, Worker,
    error::{nonsense, refused},
};

pub struct Team {
    worker: Worker,
    ids: Vec<WorkerId>,
    rank: usize,
    tag: Tag,
    unfinished: Option<Unfinished>,
}

struct Unfinished {
    /// Its name, and its root.
    call: (&'static str, usize),
    round: Round,
    /// The question and the tile that the root was sent.
    asked: Option<(Vec<u8>, Option<Handle>)>,
}

impl Unfinished {
    /// A repeat that fails by itself must not end the call, which may succeed on every other rank.
    fn has_asked_otherwise(&self, own: &Own, wait: Wait) -> Result<bool> {
        let Some((asked, sent)) = &self.asked else { return Ok(false) };
        let (question, tile) = own.as_ref().map_err(Error::clone)?;
        if *asked != question.to_bytes()
            || sent.as_ref().map(Handle::meta) != tile.map(Handle::meta)
        {
            return Ok(true);
        }
        let Some((sent, tile)) = sent.as_ref().zip(*tile) else { return Ok(false) };
        Ok(sent.fetch(wait)?.buffer[..] != tile.fetch(wait)?.buffer[..])
    }
}

/// What one rank brings to a global array.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contribution {
    pub shape: Dims<u64>,
    pub offset: Dims<u64>,
    /// These are as in [`Tiling::new`], and count only if the rank has a tile.
    pub dtype: (String, usize),
    pub fill: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
enum Question {
    Tile(Contribution),
    Plan(Wish),
}

impl Question {
    fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }
}

/// A rank's question and tile, or why it has none.
type Own<'a> = Result<(Question, Option<&'a Handle>)>;

/// A rank, and its worker.
pub(super) type Member = (usize, WorkerId);

/// How far one call has come.
#[derive(Default)]
pub(super) struct Round {
    pub told: usize,
    pub heard: Vec<Result<Message>>,
}

/// Whether a call that fails so is to be carried on.
pub(super) fn may_pass(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Timeout | ErrorKind::Unavailable | ErrorKind::Interrupted)
}

/// Gives any other error inside.
pub(super) fn unless_passing<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if may_pass(&error) => Err(error),
        result => Ok(result),
    }
}

impl Round {
    /// That the receiver has gone is no error here. Listening to it finds that out.
    pub fn tell(
        &mut self,
        (worker, tag, wait): (&Worker, &Tag, Wait),
        to: WorkerId,
        word: Result<(impl Serialize, Option<&Handle>), &Error>,
    ) -> Result<()> {
        let body = postcard::to_stdvec(&word.as_ref().map(|(word, _)| word));
        let (body, handle) = (body.expect("it is plain data"), word.ok().and_then(|it| it.1));
        let sent = worker.send_tagged(To::Id(to), Some(tag), &body, handle.as_slice(), wait);
        match unless_passing(sent)? {
            Err(error) if error.kind != ErrorKind::PeerGone => {
                let body = postcard::to_stdvec(&Err::<(), _>(error)).expect("it is plain data");
                _ = unless_passing(worker.send_tagged(To::Id(to), Some(tag), &body, &[], wait))?;
            }
            _ => {}
        }
        self.told += 1;
        Ok(())
    }

    pub fn hear(
        &mut self,
        (worker, tag, wait): (&Worker, &Tag, Wait),
        from: impl Iterator<Item = WorkerId>,
    ) -> Result<()> {
        for sender in from.skip(self.heard.len()) {
            let select = Select { sender: Some(To::Id(sender)), tag: Some(tag) };
            self.heard.push(unless_passing(worker.recv_selected(select, wait))?);
        }
        Ok(())
    }
}

/// What a rank has said, and the handle that came with it.
pub(super) fn open<'a, T: Deserialize<'a>>(
    rank: usize,
    heard: &'a Result<Message>,
) -> Result<(T, Option<&'a Handle>)> {
    let message = heard.as_ref().map_err(|error| match error.kind {
        ErrorKind::PeerGone => Error::new(
            error.kind,
            format!("the worker of rank {rank} has left or was expelled; connect a new team"),
        ),
        _ => error.clone(),
    })?;
    let word: Result<T> =
        postcard::from_bytes(&message.body).map_err(|_| nonsense("another rank's message"))?;
    let failed = |error: Error| match error.kind {
        ErrorKind::PeerGone => error,
        _ => refused(format!("rank {rank} reports: {error}")),
    };
    Ok((word.map_err(failed)?, message.handles.first()))
}

fn out_of_step(rank: usize) -> Error {
    refused(format!("rank {rank} is in another call; all ranks must make the same calls in turn"))
}

impl Team {
    /// `ids` has each rank's worker, this one among them. Each of those must make the team too, once.
    pub fn new(worker: &Worker, ids: &[To]) -> Result<Self> {
        let id = |to: &To| match worker.address_of(*to)? {
            Address::Id(id) => Ok(id),
            Address::Name(name) => Err(refused(format!("{name:?} is not a worker's id"))),
        };
        let ids = ids.iter().map(id).collect::<Result<Vec<_>>>()?;
        let rank = ids.iter().position(|id| *id == worker.worker_id());
        let are_distinct = rustc_hash::FxHashSet::from_iter(&ids).len() == ids.len();
        let rank = rank.filter(|_| are_distinct);
        let rank = rank.ok_or_else(|| refused("a team has each worker once, this one too"))?;
        let workers = FxBuildHasher.hash_one(&ids);
        let tag =
            Tag::Team(FxBuildHasher.hash_one((workers, worker.session().count_team(workers))));
        Ok(Self { worker: worker.clone(), ids, rank, tag, unfinished: None })
    }

    /// Makes one array of every rank's tile, which only `root` is given. A rank that has failed gives
    /// its error, and then all fail.
    pub fn gather_tiles(
        &mut self,
        own: Result<(Contribution, Option<&Handle>)>,
        root: usize,
        wait: Wait,
    ) -> Result<Option<(Tiling, Vec<Handle>)>> {
        let (own, mut array) = (own.map(|(tile, handle)| (Question::Tile(tile), handle)), None);
        self.consult(("put_global", root), own, wait, |questions| {
            let answers = vec![(); questions.len()];
            array = Some(assemble(questions)?);
            Ok(answers)
        })?;
        Ok(array)
    }

    /// Rank 0 works it out, and tells each rank only of its own neighbours.
    pub fn plan(&mut self, wish: Result<Wish>, wait: Wait) -> Result<Plan> {
        let has = wish.as_ref().ok().and_then(|wish| Some(wish.has.as_ref()?.shape.clone()));
        let own = wish.map(|wish| (Question::Plan(wish), None));
        let (tag, route): (u64, Route) = self.consult(("plan", 0), own, wait, |questions| {
            let wish = |(rank, (question, _))| match question {
                Question::Plan(wish) => Ok(wish),
                Question::Tile(_) => Err(out_of_step(rank)),
            };
            let wishes = questions.into_iter().enumerate().map(wish).collect::<Result<Vec<_>>>()?;
            let tag = RandomState::new().hash_one(());
            Ok(routes::work_out(&wishes)?.into_iter().map(|route| (tag, route)).collect())
        })?;
        Plan::new(&self.worker, Tag::Team(tag), (&self.ids, self.rank), has, route)
    }

    /// Every rank puts a question to the root, which `decide`s on an answer for each.
    fn consult<A: Serialize + for<'a> Deserialize<'a>>(
        &mut self,
        call @ (_, root): (&'static str, usize),
        own: Own,
        wait: Wait,
        decide: impl FnOnce(Vec<(Question, Option<&Handle>)>) -> Result<Vec<A>>,
    ) -> Result<A> {
        let Self { worker, ids, rank, tag, unfinished } = self;
        let size = ids.len();
        let beyond = || refused(format!("{root} is not a rank of a team of size {size}"));
        let (line, roots) = ((&*worker, &*tag, wait), *ids.get(root).ok_or_else(beyond)?);
        let earlier = unfinished.get_or_insert_with(|| Unfinished {
            call,
            round: Round::default(),
            asked: None,
        });
        if earlier.call != call || earlier.has_asked_otherwise(&own, wait)? {
            return Err(refused(format!(
                "this team's last {} is unfinished; repeat it with the same arguments",
                earlier.call.0
            )));
        }
        let Unfinished { round, asked, .. } = earlier;
        if round.told == 0 {
            let tile = own.as_ref().ok().and_then(|it| it.1).map(Handle::duplicate).transpose()?;
            round.tell(line, roots, own.as_ref().map(|(question, handle)| (question, *handle)))?;
            *asked = own.as_ref().ok().map(|(question, _)| (question.to_bytes(), tile));
        }
        let answer = if *rank == root {
            round.hear(line, ids.iter().copied())?;
            let questions = round.heard.iter().enumerate().map(|(rank, heard)| open(rank, heard));
            let answers = questions.collect::<Result<_>>().and_then(decide);
            for other in (0..size).filter(|&other| other != root).skip(round.told - 1) {
                round.tell(line, ids[other], answers.as_ref().map(|all| (&all[other], None)))?;
            }
            answers.map(|mut all| all.swap_remove(root))
        } else {
            round.hear(line, [roots].into_iter())?;
            open(root, &round.heard[0]).map(|(answer, _)| answer)
        };
        *unfinished = None;
        own.and(answer)
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        discard_unheard(&self.worker, &self.tag);
    }
}

/// Lets go of what has come, and whatever comes later, for calls that will never be made.
pub(super) fn discard_unheard(worker: &Worker, tag: &Tag) {
    // A forked child must not touch the inbox, which another thread may have had locked.
    if worker.check().is_ok() {
        worker.session().inbox().ended.insert(tag.clone());
    }
    while worker.try_recv_more(Select { sender: None, tag: Some(tag) }).is_some() {}
}

fn assemble(questions: Vec<(Question, Option<&Handle>)>) -> Result<(Tiling, Vec<Handle>)> {
    let mut tiles = Vec::<(usize, Contribution, &Handle)>::new();
    for (rank, (question, handle)) in questions.into_iter().enumerate() {
        let Question::Tile(tile) = question else { return Err(out_of_step(rank)) };
        tiles.extend(handle.map(|handle| (rank, tile, handle)));
    }
    let (first, Contribution { shape, dtype: (dtype, itemsize), .. }, _) =
        tiles.first().ok_or_else(|| refused("no rank has a tile"))?;
    if let Some((rank, other, _)) = tiles.iter().find(|(_, other, _)| other.shape != *shape) {
        let other = &other.shape;
        return Err(refused(format!(
            "rank {first} gives the shape {shape:?}, and rank {rank} gives {other:?}"
        )));
    }
    let fill = tiles.iter().find_map(|(_, tile, _)| tile.fill.clone());
    if let Some((rank, ..)) = tiles.iter().find(|(_, it, _)| it.fill.is_some() && it.fill != fill) {
        return Err(refused(format!("rank {rank} gives another fill value than an earlier rank")));
    }
    let places = tiles.iter().map(|(_, tile, handle)| (tile.offset.clone(), handle.meta()));
    let tiling = Tiling::new(shape, (dtype, *itemsize), places, fill)?;
    Ok((tiling, tiles.iter().map(|(.., handle)| handle.duplicate()).collect::<Result<_>>()?))
}
