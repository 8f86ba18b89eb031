//! Workers that make the same calls in the same order, as the ranks of an MPI job do.
//!
//! In each of a team's own calls, every rank puts a question to rank 0, even if all it can say is that it has
//! failed. Rank 0 decides once, and gives all an answer or all a refusal. So a refusal leaves the ranks in step.
//! What only the root's interface can judge, such as the fields of records, all the ranks then wait to hear from it.

use std::sync::Arc;

use moorings_client::{
    Error, ErrorKind, Handle, Message, Order, Result, StartedPut, To, Value, Wait, Worker,
    WorkerId,
    layers::{Ranks, nonsense, out_of_step, refused, reported},
};
use moorings_streams::Terms;
use serde::{Deserialize, Serialize};

use super::{
    calls::{Given, Kept, Ready, Series},
    elements::Source,
    plan::{Plan, Routes},
    regions::Dims,
    round::{Backup, Line, open, unless_passing},
    routes::{self, Route, Wish},
    tiling::Tiling,
    writer::TeamWriter,
};

/// It lasts for as long as any of its plans.
#[derive(Clone)]
pub struct Team(Arc<Series>);

/// What one rank brings to a global array.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contribution {
    /// The rank that is given the array.
    pub root: i64,
    pub shape: Dims<u64>,
    pub offset: Dims<u64>,
    /// These are as in [`Tiling::new`], and count only if the rank has a tile. A root with none says
    /// by an empty `fill` that it has a fill value.
    pub dtype: (String, usize),
    pub fill: Option<Vec<u8>>,
    /// The program's own number for this call, which the ranks compare.
    pub step: Option<i64>,
}

/// The elements that one rank puts.
pub struct Tile<'a> {
    pub elements: Source<'a>,
    /// The bits of one element that are not padding, or empty if it has none. A repeat's padding may differ.
    pub significant: Vec<u8>,
    /// In which to pack them.
    pub order: Order,
    /// These are as in a put.
    pub meta: Vec<u8>,
    pub site: String,
}

#[derive(Serialize, Deserialize)]
enum Question {
    Tile(Contribution),
    Plan(Wish),
    Writer(String, Terms),
}

#[derive(Clone, Serialize, Deserialize)]
enum Answer {
    Nothing,
    /// A tiling's text. The message has its tiles.
    Array(#[serde(with = "serde_bytes")] Vec<u8>),
    Route(Route),
    /// It holds only if this rank, the root, accepts its own.
    Unless(usize, Box<Answer>),
}

/// What a call keeps between tries.
#[derive(Default)]
struct Progress {
    put: Option<StartedPut>,
    /// From when it is saved until it is sent.
    tile: Option<Handle>,
    /// Why this rank has no question.
    failure: Option<Error>,
    /// Rank 0's, for each rank.
    answers: Option<Result<Vec<Answer>>>,
    routes: Option<Arc<Routes>>,
    writer: Option<Arc<TeamWriter>>,
}

impl Team {
    /// `ids` has each rank's worker, this one among them. Each of those must make the team too, with the same `name`,
    /// which may be empty. Teams of the same workers and name are matched in the order in which they are made.
    pub fn new(worker: &Worker, ids: &[To], name: &str) -> Result<Self> {
        worker.check()?;
        let ids = ids.iter().map(|to| worker.id_in(*to)).collect::<Result<Vec<_>>>()?;
        let rank = Self::rank_of(worker, &ids)?;
        Ok(Self(Series::new(Ranks::new(worker, ids, rank, name))))
    }

    /// `id` tells it from every other that has joined under this name.
    pub(crate) fn joined(worker: &Worker, ids: Vec<WorkerId>, name: &str, id: u64) -> Result<Self> {
        worker.check()?;
        let rank = Self::rank_of(worker, &ids)?;
        Ok(Self(Series::new(Ranks::joined(worker, ids, rank, name, id))))
    }

    fn rank_of(worker: &Worker, ids: &[WorkerId]) -> Result<usize> {
        let rank = ids.iter().position(|id| *id == worker.worker_id());
        let are_distinct = rustc_hash::FxHashSet::from_iter(ids).len() == ids.len();
        let rank = rank.filter(|_| are_distinct);
        rank.ok_or_else(|| refused("a team has each worker once, this one too"))
    }

    pub fn rank(&self) -> usize {
        self.0.ranks.rank
    }

    /// Each rank's worker.
    pub fn ids(&self) -> &[WorkerId] {
        &self.0.ranks.ids
    }

    /// Every rank's calls raise `PeerGone` from now on. The words follow this rank's name.
    pub(crate) fn end_as_gone(&self, why: &str) {
        let ranks = &self.0.ranks;
        let error = Error::new(ErrorKind::PeerGone, format!("rank {} {why}", ranks.rank));
        // A forked child must take no lock.
        if ranks.worker.check().is_ok() {
            ranks.fail(ranks.end_for(&error));
        }
    }

    /// Makes one array of every rank's tile, which only the root is given. A rank that has failed gives
    /// its error, and then all fail.
    pub fn put_global<'a>(
        &self,
        own: Result<(Contribution, Option<Tile<'a>>)>,
        wait: Wait,
    ) -> Result<Ready<'a, Option<Gathered>>> {
        let size = self.0.ranks.ids.len();
        let (question, tile) = match own {
            Ok((Contribution { root, .. }, _)) if !(0..size as i64).contains(&root) => {
                (Err(refused(format!("{root} is not a rank of a team of size {size}"))), None)
            }
            Ok((own, tile)) => (Ok(Question::Tile(own)), tile),
            Err(error) => (Err(error), None),
        };
        let given = question.as_ref().map(|it| it.given_with(tile.as_ref()));
        self.0.attempt("put_global", None, given, wait, |line, progress: &mut Progress| {
            if let Ok(Question::Tile(own)) = &question {
                // All may come to wait for the root's verdict.
                let root = own.root as usize;
                line.ranks.add_partners(if root == line.ranks.rank {
                    0..size
                } else {
                    root..root + 1
                });
            }
            let text = match progress.consult(line, question.as_ref(), tile.as_ref())? {
                Ok(Answer::Array(text)) => text,
                other => return Ok(other.map(|_| None)),
            };
            Ok(Ok(Some((Tiling::from_text(&text)?, tiles_heard(line)?))))
        })
    }

    /// Rank 0 works it out, and tells each rank only of its own neighbours.
    pub fn plan(&self, wish: Result<Wish>, wait: Wait) -> Result<Ready<'static, Plan>> {
        let has = Vec::from_iter(wish.iter().flat_map(|it| &it.has).map(|it| it.shape.clone()));
        let question = wish.map(Question::Plan);
        let given = question.as_ref().map(|it| it.given_with(None));
        self.0.attempt("plan", None, given, wait, |line, progress: &mut Progress| {
            let plan =
                |routes: &Arc<Routes>| Plan { calls: self.0.clone(), routes: routes.clone() };
            if let Some(routes) = &progress.routes {
                return Ok(Ok(plan(routes)));
            }
            let route = match progress.consult(line, question.as_ref(), None)? {
                Ok(Answer::Route(route)) => route,
                Ok(_) => return Err(nonsense("rank 0's answer")),
                Err(refusal) => return Ok(Err(refusal)),
            };
            let routes = Routes::new(&self.0, line.round.heading.number, has, route)?;
            Ok(Ok(plan(progress.routes.insert(Arc::new(routes)))))
        })
    }

    /// Opens a stream for the team's steps, which closes any other team's writer of it. It also gives the
    /// highest step that the stream has had.
    pub fn writer(
        &self,
        own: Result<(String, Terms)>,
        wait: Wait,
    ) -> Result<Ready<'static, (Arc<TeamWriter>, Option<i64>)>> {
        let question = own.map(|(name, mut terms)| {
            // A set's order differs from process to process.
            terms.cursors.sort_unstable();
            Question::Writer(name, Terms { is_team: true, ..terms })
        });
        let given = question.as_ref().map(|it| it.given_with(None));
        self.0.attempt("writer", None, given, wait, |line, progress: &mut Progress| {
            if progress.writer.is_none() {
                if let Err(refusal) = progress.consult(line, question.as_ref(), None)? {
                    return Ok(Err(refusal));
                }
                let Ok(Question::Writer(name, terms)) = &question else {
                    return Err(nonsense("rank 0's answer"));
                };
                let call = line.round.heading.number;
                let writer = Arc::new(TeamWriter::start(line.ranks, call, name, terms)?);
                line.ranks.worker.note_writer(Arc::<TeamWriter>::downgrade(&writer));
                progress.writer = Some(writer);
            }
            let writer = progress.writer.clone().expect("it has been started");
            Ok(writer.await_open(line.wait)?.map(|last_step| (writer, last_step)))
        })
    }
}

/// A global array, and its tiles.
pub type Gathered = (Tiling, Vec<Handle>);

impl Question {
    fn given_with<'a>(&self, tile: Option<&Tile<'a>>) -> Given<'a> {
        let arguments = postcard::to_stdvec(&(self, tile.map(|it| &it.meta)));
        Given {
            arguments: arguments.expect("it is plain data"),
            step: if let Self::Tile(own) = self { own.step } else { None },
            tiles: Vec::from_iter(tile.map(|it| it.elements.clone())),
            significant: Vec::from_iter(tile.map(|it| it.significant.clone())),
        }
    }
}

impl Kept for Progress {}

impl Progress {
    /// Asks rank 0, which asks itself too, and gives its answer.
    fn consult(
        &mut self,
        line: &mut Line,
        question: Result<&Question, &Error>,
        tile: Option<&Tile>,
    ) -> Result<Result<Answer>> {
        if line.round.told == 0 {
            self.failure = self.failure.take().or(question.err().cloned());
            if let Some(tile) = tile.filter(|_| self.failure.is_none() && self.tile.is_none()) {
                match unless_passing(self.put(line, tile))? {
                    Ok(handle) => self.tile = Some(handle),
                    Err(error) => self.failure = Some(error),
                }
            }
            let word = self.failure.as_ref().map_or(question, Err);
            line.tell(0, word, self.tile.as_ref().as_slice())?;
            self.tile = None;
        }
        let answer = match line.ranks.rank {
            0 => self.answer_all(line)?,
            _ => line.hear(&[0], 1).and_then(|()| open(&line.round.heard[0]))?,
        };
        let answer = match answer {
            Ok(Answer::Unless(root, answer)) => verdict_of(root, line)?.map(|()| *answer),
            answer => answer,
        };
        Ok(self.failure.clone().map_or(answer, Err))
    }

    /// Gives rank 0's own answer.
    fn answer_all(&mut self, line: &mut Line) -> Result<Result<Answer>> {
        let size = line.ranks.ids.len();
        line.hear(&Vec::from_iter(0..size), size)?;
        let answers = &*self.answers.get_or_insert_with(|| decide(&line.round.heard));
        for rank in line.round.told..size {
            let answer = answers.as_ref().map(|all| &all[rank]);
            let tiles =
                if answer.is_ok_and(Answer::is_array) { tiles_heard(line)? } else { vec![] };
            line.tell(rank, answer, &Vec::from_iter(&tiles))?;
        }
        Ok(answers.as_ref().map(|all| all[0].clone()).map_err(Error::clone))
    }

    fn put(&mut self, line: &mut Line, tile: &Tile) -> Result<Handle> {
        let Tile { elements, order, meta, site, .. } = tile;
        // The tries of a call share one put, and its end is the call's, whenever that comes.
        let put = match self.put.take().map(StartedPut::try_finish) {
            Some(Ok(saved)) => return saved,
            Some(Err(unfinished)) => unfinished,
            None => Source::joined(std::slice::from_ref(elements), *order, |parts| {
                line.start_put(Value { meta, site, ..Value::new(parts) }, Backup::DuringTheCopy)
                    .map(|(_, put)| put)
            })?,
        };
        let saved = self.put.insert(put).await_end(line.wait)?;
        self.put = None;
        saved
    }
}

impl Answer {
    fn is_array(&self) -> bool {
        match self {
            Self::Unless(_, answer) => answer.is_array(),
            answer => matches!(answer, Self::Array(_)),
        }
    }
}

/// The root gives its own as its call ends.
fn verdict_of(root: usize, line: &mut Line) -> Result<Result<()>> {
    let (rank, size) = (line.ranks.rank, line.ranks.ids.len());
    if rank == root {
        line.round.owes_verdict = true;
        return Ok(Ok(()));
    }
    let all = Vec::from_iter((0..if rank == 0 { size } else { 1 }).chain([root]));
    line.hear(&all, all.len())?;
    open(&line.round.heard[all.len() - 1])
}

fn tiles_heard(line: &Line) -> Result<Vec<Handle>> {
    line.round.heard.iter().flat_map(|message| &message.handles).map(Handle::duplicate).collect()
}

fn decide(questions: &[Message]) -> Result<Vec<Answer>> {
    let (mut wishes, mut tiles, mut writers) = (Vec::new(), Vec::new(), Vec::new());
    let mut first_writer = None;
    for (rank, message) in questions.iter().enumerate() {
        match open::<Result<_>>(message)?.map_err(|error| reported(rank, &error))? {
            Question::Plan(wish) if wishes.len() == rank => wishes.push(wish),
            Question::Tile(tile) if tiles.len() == rank => {
                tiles.push((tile, message.handles.first()))
            }
            // Only whether it agrees is kept, since every rank names every cursor.
            Question::Writer(name, terms) if writers.len() == rank => {
                let own = (name, terms);
                writers.push(*first_writer.get_or_insert_with(|| own.clone()) == own);
            }
            _ => return Err(out_of_step(rank)),
        }
    }
    if !writers.is_empty() {
        return match writers.iter().position(|agrees| !agrees) {
            None => Ok(vec![Answer::Nothing; writers.len()]),
            Some(rank) => Err(refused(format!(
                "rank {rank} opens a writer with other arguments than rank 0; give all the same"
            ))),
        };
    }
    let Some(&(Contribution { root, .. }, _)) = tiles.first() else {
        return Ok(routes::work_out(&wishes)?.into_iter().map(Answer::Route).collect());
    };
    if let Some(rank) = tiles.iter().position(|(tile, _)| tile.root != root) {
        let other = tiles[rank].0.root;
        return Err(refused(format!(
            "rank 0 gives the root {root}, and rank {rank} gives {other}"
        )));
    }
    let has_own_fill = matches!(&tiles[root as usize], (Contribution { fill: Some(_), .. }, None));
    let has_records = tiles.iter().any(|(it, tile)| tile.is_some() && it.dtype.0.contains('V'));
    let tiling = assemble(tiles)?;
    let answer = |rank| match rank as i64 == root {
        true => Answer::Array(tiling.text().to_vec()),
        false => Answer::Nothing,
    };
    let answer = |rank| match has_own_fill || has_records {
        true => Answer::Unless(root as usize, Box::new(answer(rank))),
        false => answer(rank),
    };
    Ok((0..questions.len()).map(answer).collect())
}

fn assemble(all: Vec<(Contribution, Option<&Handle>)>) -> Result<Tiling> {
    let tiles = all.into_iter().enumerate().filter_map(|(rank, it)| Some((rank, it.0, it.1?)));
    let tiles = Vec::from_iter(tiles);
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
    Tiling::new(shape, (dtype, *itemsize), places, fill)
}
