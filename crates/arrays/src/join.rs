//! Making a team of the workers that are waiting under a name.
//!
//! While it waits, each rank has a second worker, its *seat*, named for the team and the rank. So the log decides
//! which of two joins is the later, and a rank that dies or gives up leaves nothing behind. Once every seat is taken,
//! rank 0 asks who sits there, offers them all the team, and confirms it. If a seat changes hands, it begins again.
//!
//! Invariant: a rank that has accepted a team either returns it or ends it, so no call waits for a rank that gave up.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use moorings_client::{
    Error, ErrorKind, Result, Select, Tag, To, Wait, Worker, WorkerId,
    layers::{Ranks, nonsense, refused, sleep},
};
use serde::{Deserialize, Serialize};

use crate::Team;

/// A seat's name has this and the rank, and must be a worker's.
const MOST_NAME_BYTES: usize = 200;

/// A rank that has accepted waits so much longer, since its giving up would end the team for all.
const TIME_TO_CONFIRM: Duration = Duration::from_secs(2);

/// Rank 0 looks this often whether a seat that is silent has been taken over.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const PAUSE_BEFORE_ANOTHER_TRY: Duration = Duration::from_millis(10);

/// Each goes with the id of rank 0's try, which becomes the team's.
#[derive(Serialize, Deserialize)]
enum Word {
    Ask,
    Here { worker: WorkerId, size: usize },
    Offer(Vec<WorkerId>),
    Accept,
    Confirm,
    Refusal(Error),
}

struct Joining<'a> {
    worker: &'a Worker,
    seat: Worker,
    /// A program may well greet all that `workers` lists, so only this counts.
    tag: Tag,
    name: &'a str,
    size: usize,
}

/// A team that ends unless it is taken.
struct Offered(Option<Team>);

impl Drop for Offered {
    fn drop(&mut self) {
        self.0.take().inspect(|team| team.end_as_gone("gave up joining; all must join again"));
    }
}

impl Team {
    /// Waits until a worker has joined under `name` as each of `size` ranks. A later join as the same rank
    /// displaces this one, which is then refused. One that fails has left nothing behind.
    pub fn join(worker: &Worker, name: &str, rank: i64, size: i64, wait: Wait) -> Result<Self> {
        worker.check()?;
        if !(0..size).contains(&rank) {
            return Err(refused(format!("{rank} is not a rank of a team of size {size}")));
        } else if !(1..=MOST_NAME_BYTES).contains(&name.len()) {
            return Err(refused(format!(
                "a team to join has a name of 1 to {MOST_NAME_BYTES} bytes"
            )));
        }
        Ranks::give_up_joined(worker, name);
        let seat =
            Worker::take_over(Some(worker.address()), &seat_name(name, rank as usize), wait)?;
        let joining =
            Joining { worker, seat, tag: Tag::text("moorings join")?, name, size: size as usize };
        let displaced = || refused(format!("a later worker has joined {name:?} as rank {rank}"));
        let check = || match joining.seat.is_replaced() {
            true => Err(displaced()),
            false => worker.check(),
        };
        let must_stop = || wait.check_interrupted("").is_err() || check().is_err();
        let wait = wait.unless(&must_stop);
        let team = if rank == 0 { joining.lead(wait) } else { joining.follow(wait) };
        let team = team.map_err(|error| check().err().unwrap_or(error));
        _ = joining.seat.close(Wait::at_most(Worker::CLOSE_PATIENCE));
        team
    }
}

fn seat_name(name: &str, rank: usize) -> String {
    format!("moorings: rank {rank} joining {name}")
}

impl Joining<'_> {
    fn lead(&self, wait: Wait) -> Result<Team> {
        loop {
            let seats = (1..self.size).map(|rank| self.await_seat(rank, wait));
            let seats = seats.collect::<Result<Vec<_>>>()?;
            let id = RandomState::new().hash_one(self.seat.id());
            match self.call_roll(id, &seats, wait) {
                Err(error) if error.kind == ErrorKind::PeerGone => {
                    wait.start().next_sleep(&self.awaited("every rank"))?;
                    sleep(PAUSE_BEFORE_ANOTHER_TRY)?;
                }
                outcome => return outcome,
            }
        }
    }

    fn await_seat(&self, rank: usize, wait: Wait) -> Result<WorkerId> {
        let is_vain = |kind| [ErrorKind::PeerGone, ErrorKind::Timeout].contains(&kind);
        loop {
            match self.seat.resolve(&seat_name(self.name, rank), wait) {
                Err(error) if is_vain(error.kind) => {
                    wait.start().next_sleep(&self.awaited(&format!("rank {rank}")))?;
                }
                found => return found,
            }
        }
    }

    /// It fails with `PeerGone` if a seat has been left or taken over.
    fn call_roll(&self, id: u64, seats: &[WorkerId], wait: Wait) -> Result<Team> {
        let tell_all = |word, wait| seats.iter().try_for_each(|&to| self.tell(to, id, &word, wait));
        let refuse = |why: String| {
            let refusal = Word::Refusal(refused(&why));
            seats.iter().for_each(|&to| _ = self.tell(to, id, &refusal, wait));
            Err(refused(why))
        };
        tell_all(Word::Ask, wait)?;
        let mut ids = vec![self.worker.worker_id()];
        for (rank, &seat) in (1..).zip(seats) {
            let Word::Here { worker, size } = self.hear(rank, seat, id, wait)? else {
                return Err(garbled());
            };
            if size != self.size {
                let own = self.size;
                return refuse(format!(
                    "rank 0 gives the size {own}, and rank {rank} gives {size}"
                ));
            } else if let Some(other) = ids.iter().position(|it| *it == worker) {
                return refuse(format!("one worker has joined as ranks {other} and {rank}"));
            }
            ids.push(worker);
        }
        tell_all(Word::Offer(ids.clone()), wait)?;
        for (rank, &seat) in (1..).zip(seats) {
            self.hear(rank, seat, id, wait)?;
        }
        wait.check_interrupted(&self.awaited("every rank"))?;
        let mut team = self.make(id, ids)?;
        // Some may return from here on, so a rank that has gone is for the team's first call to find.
        for &seat in seats {
            match self.tell(seat, id, &Word::Confirm, wait.extended_by(TIME_TO_CONFIRM)) {
                Err(error) if error.kind != ErrorKind::PeerGone => return Err(error),
                _ => {}
            }
        }
        Ok(team.0.take().expect("it is taken once"))
    }

    fn hear(&self, rank: usize, seat: WorkerId, id: u64, wait: Wait) -> Result<Word> {
        let select = Select { sender: Some(To::Id(seat)), tag: Some(&self.tag) };
        loop {
            match self.seat.recv_selected(select, wait.cut_to(LOOK_AGAIN_AFTER)) {
                Ok(message) => match postcard::from_bytes::<(u64, Word)>(&message.body) {
                    Ok((of, word)) if of == id => return Ok(word),
                    _ => {}
                },
                Err(error) if error.kind == ErrorKind::Timeout => {
                    if self.await_seat(rank, wait)? != seat {
                        return Err(Error::new(ErrorKind::PeerGone, "it has been displaced"));
                    }
                    wait.start().next_sleep(&self.awaited(&format!("rank {rank}")))?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn follow(&self, wait: Wait) -> Result<Team> {
        let select = Select { sender: None, tag: Some(&self.tag) };
        let mut offered = None::<(u64, Offered)>;
        loop {
            let wait = if offered.is_some() { wait.extended_by(TIME_TO_CONFIRM) } else { wait };
            let message =
                self.seat.recv_selected(select, wait).map_err(|error| match error.kind {
                    ErrorKind::Timeout => {
                        wait.start().next_sleep(&self.awaited("every rank")).err().unwrap_or(error)
                    }
                    _ => error,
                })?;
            let (id, word) = postcard::from_bytes(&message.body).map_err(|_| garbled())?;
            let answer = match word {
                Word::Ask => Word::Here { worker: self.worker.worker_id(), size: self.size },
                Word::Offer(ids) => {
                    wait.check_interrupted(&self.awaited("every rank"))?;
                    offered = Some((id, self.make(id, ids)?));
                    Word::Accept
                }
                Word::Confirm => match offered.take_if(|(of, _)| *of == id) {
                    Some((_, mut team)) => return Ok(team.0.take().expect("it is taken once")),
                    None => continue,
                },
                Word::Refusal(error) => return Err(error),
                Word::Here { .. } | Word::Accept => continue,
            };
            match self.tell(message.sender, id, &answer, wait) {
                Err(error) if error.kind != ErrorKind::PeerGone => return Err(error),
                _ => {}
            }
        }
    }

    fn make(&self, id: u64, ids: Vec<WorkerId>) -> Result<Offered> {
        Ok(Offered(Some(Team::joined(self.worker, ids, self.name, id)?)))
    }

    fn tell(&self, seat: WorkerId, id: u64, word: &Word, wait: Wait) -> Result<()> {
        let body = postcard::to_stdvec(&(id, word)).expect("it is plain data");
        self.seat.send_tagged(To::Id(seat), Some(&self.tag), &body, &[], wait).map(drop)
    }

    fn awaited(&self, who: &str) -> String {
        format!("{who} to join {:?}", self.name)
    }
}

fn garbled() -> Error {
    nonsense("another rank's answer")
}
