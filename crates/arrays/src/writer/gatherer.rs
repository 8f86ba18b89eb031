//! The thread of rank 0 that hears each rank's share of a step, and appends them as one item.
//!
//! Invariants: an item has the nth share of every rank. The last word that each rank is told is `Closed` or `Ended`.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use moorings_client::{
    ErrorKind, Handle, Message, Result, Select, To, Value, Wait, WorkerId,
    layers::{Ending, Heading, Ranks, nonsense, refused, sleep},
};
use moorings_streams::{MOST_STEPS_AHEAD, Terms, Writer};
use rustc_hash::FxHashSet;

use super::{
    News, Share, Word,
    layout::{Digest, RankLayout, StepBody, combine, digest_of},
};
use crate::{
    calls::Series,
    round::{may_pass, of_gift},
};

/// It comes after every call, so news is never taken for a stray, and any rank's leaving stops the thread.
const LAST: Heading = Heading { number: u64::MAX, own_calls: u64::MAX, plan: None, step: None };

/// So that news always fits in one short message.
const MOST_CHARS_OF_AN_ERROR: usize = 1500;

/// The ranks are told what holds a step up once it has taken so long.
const TELL_WHY_AFTER: Duration = Duration::from_millis(100);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Gatherer {
    pub calls: Arc<Series>,
    pub shares: Arc<Ranks>,
    pub name: String,
    pub terms: Terms,
    /// Rank 0 has begun to close the writer.
    pub is_closing: Arc<AtomicBool>,
}

/// What the ranks have last said of their tiles.
struct Layouts {
    of_ranks: Vec<RankLayout>,
    /// Every item has this value, until a rank's tiles change.
    combined: Option<(Digest, Handle)>,
}

/// Who has asked whether some rank is late, and about how many steps.
type Questions = FxHashSet<(WorkerId, u64)>;

impl Gatherer {
    pub fn start(self) -> Result<()> {
        let thread = thread::Builder::new().name("moorings-steps".into());
        thread.spawn(move || self.run()).map(drop).map_err(|why| {
            refused(format!(
                "can't start a thread for the team's writer ({why}); raise `ulimit -u`"
            ))
        })
    }

    fn run(self) {
        let ranks = &self.calls.ranks;
        let all = Vec::from_iter(0..ranks.ids.len());
        let find_end = || ranks.find_end(&LAST, &all);
        let must_stop = || find_end().is_some();
        let last_word = match self.gather(Wait::FOREVER.unless(&must_stop)) {
            Ok(()) => News::Closed,
            Err(error) if error.kind == ErrorKind::Interrupted => {
                News::Ended(find_end().unwrap_or_else(|| ranks.end_with(error)))
            }
            Err(error) => News::Ended(ranks.end_with(error)),
        };
        self.tell_all(last_word);
        self.shares.let_go("this writer");
    }

    /// The stream's writer is dropped as this returns, which is its death unless it has been closed.
    fn gather(&self, wait: Wait) -> Result<()> {
        let Ranks { worker, ids, .. } = &*self.calls.ranks;
        worker.keep_track_of_all(ids, wait)?;
        let writer = self.insist(wait, || Writer::open(worker, &self.name, &self.terms, wait))?;
        self.tell_all(News::Opened { last_step: writer.last_step(), excess: writer.excess() });
        let of_ranks = ids.iter().map(|_| RankLayout::default()).collect();
        let mut layouts = Layouts { of_ranks, combined: None };
        let (mut confirmed, mut answered) = (0, Questions::default());
        loop {
            // No rank sends a share while the stream has all the steps that it takes. Closing needs no room.
            while writer.excess() >= MOST_STEPS_AHEAD && !self.is_closing.load(Relaxed) {
                self.await_room(&writer, confirmed, wait)?;
            }
            if writer.excess() >= MOST_STEPS_AHEAD {
                // A rank that waits to write is to find out that it disagrees.
                self.tell_all(News::Progress { confirmed, excess: 0 });
            }
            let heard = (0..ids.len())
                .map(|rank| self.hear(rank, (&writer, confirmed), &mut answered, wait));
            let heard = heard.collect::<Result<Vec<_>>>()?;
            let put = |layout: &[u8]| self.put_layout(layout, wait);
            let Some((step, payload, handles)) = assemble(&heard, &mut layouts, put)? else {
                return self.insist(wait, || writer.close(wait));
            };
            self.append(&writer, &payload, &handles, step, wait)?;
            drop(heard);
            confirmed += 1;
            answered.retain(|(_, steps)| *steps > confirmed);
            self.tell_all(News::Progress { confirmed, excess: writer.excess() });
        }
    }

    /// Returns once the stream would take a step, or rank 0 is closing. The ranks are told of any room that has come.
    fn await_room(&self, writer: &Writer, confirmed: u64, wait: Wait) -> Result<()> {
        let (is_closing, before) = (|| self.is_closing.load(Relaxed), writer.excess());
        let must_stop = || is_closing() || wait.check_interrupted("").is_err();
        let (wait, say_why) = (wait.unless(&must_stop), |why| self.tell_all(News::HeldUp(why)));
        match self.insist(wait, || writer.await_room(TELL_WHY_AFTER, say_why, wait)) {
            Err(error) if error.kind == ErrorKind::Interrupted && is_closing() => {}
            outcome => outcome?,
        }
        if writer.excess() != before {
            self.tell_all(News::Progress { confirmed, excess: writer.excess() });
        }
        Ok(())
    }

    fn put_layout(&self, layout: &[u8], wait: Wait) -> Result<Handle> {
        let (parts, site) = ([layout], &format!("the layout of the stream {}", self.name));
        self.insist(wait, || {
            self.calls.ranks.worker.put(Value { site, ..Value::new(&parts) }, wait)
        })
    }

    /// It comes once that rank's value is saved.
    fn hear(
        &self,
        rank: usize,
        (writer, confirmed): (&Writer, u64),
        answered: &mut Questions,
        wait: Wait,
    ) -> Result<Message> {
        let Ranks { worker, ids, tag, .. } = &*self.shares;
        let select = Select { sender: Some(To::Id(ids[rank])), tag: Some(tag) };
        let recv = || {
            let (mut questions, mut has_spoken) = (Questions::default(), false);
            loop {
                let patience = if has_spoken { wait } else { wait.cut_to(LOOK_AGAIN_AFTER) };
                has_spoken = false;
                match worker.recv_selected(select, patience) {
                    Err(error) if error.kind == ErrorKind::Timeout => {}
                    // It came behind the steps that it asks about, so those are confirmed.
                    Ok(it) if matches!(postcard::from_bytes(&it.body), Ok(Word::IsAnyLate(_))) => {
                        continue;
                    }
                    heard => return heard,
                }
                // A long word may take a while to read.
                self.shares.peek(|sender, _| has_spoken |= sender == ids[rank]);
                if has_spoken {
                    continue;
                }
                // Only after one more wait, since the node may have let a share go just before it was asked.
                for (asker, steps) in questions {
                    self.calls.ranks.tell_at_once(asker, &LAST.seal(News::Late(steps)));
                    answered.insert((asker, steps));
                }
                // One rank may need both places before another writes at all.
                if (1..MOST_STEPS_AHEAD).contains(&writer.excess()) {
                    self.await_room(writer, confirmed, wait)?;
                }
                questions = self.find_questions(rank, (confirmed, answered), wait)?;
            }
        };
        let message = self.insist(wait, recv).map_err(|error| {
            if error.kind == ErrorKind::PeerGone { self.calls.ranks.has_gone(rank) } else { error }
        })?;
        if message.handles.iter().any(Handle::went_with_its_sender) {
            return Err(self.calls.ranks.has_gone(rank));
        }
        for handle in &message.handles {
            self.insist(wait, || worker.admit(&[handle], wait)).map_err(|it| of_gift(rank, it))?;
        }
        Ok(message)
    }

    /// Those that can be answered, since this rank has sent nothing that is still being saved.
    fn find_questions(
        &self,
        rank: usize,
        (confirmed, answered): (u64, &Questions),
        wait: Wait,
    ) -> Result<Questions> {
        let (Ranks { worker, ids, .. }, mut found) = (&*self.shares, Questions::default());
        self.shares.peek(|asker, word| {
            if let Ok(Word::IsAnyLate(steps)) = postcard::from_bytes(word) {
                found.insert((asker, steps));
            }
        });
        found.retain(|it| it.1 > confirmed && !answered.contains(it));
        if !found.is_empty() && worker.is_mail_held_back(ids[rank], wait)? {
            found.clear();
        }
        Ok(found)
    }

    /// An append that is interrupted goes on, and a flush then says what it waits for without taking it back.
    fn append(
        &self,
        writer: &Writer,
        payload: &[u8],
        handles: &[&Handle],
        step: Option<i64>,
        wait: Wait,
    ) -> Result<()> {
        self.insist(wait, || {
            let began = Instant::now();
            let is_slow = || began.elapsed() >= TELL_WHY_AFTER;
            let mut outcome =
                writer.append(payload, handles, step, Wait::FOREVER.unless(&is_slow)).map(drop);
            let (mut patience, mut told) = (Duration::ZERO, None);
            while let Err(error) = &outcome
                && may_pass(error)
                && !writer.is_flushed()
            {
                wait.check_interrupted("a step to be confirmed")?;
                if error.kind != ErrorKind::Interrupted && told.as_ref() != Some(&error.message) {
                    told = Some(error.message.clone());
                    self.tell_all(News::HeldUp(error.clone()));
                }
                if error.kind == ErrorKind::Unavailable {
                    sleep(LOOK_AGAIN_AFTER)?;
                }
                outcome =
                    writer.flush(wait.for_at_most(mem::replace(&mut patience, LOOK_AGAIN_AFTER)));
            }
            outcome
        })
    }

    /// Repeats a call that has done nothing for now. The ranks that wait for it are told why.
    fn insist<T>(&self, wait: Wait, mut call: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match call() {
                Err(error) if may_pass(&error) && error.kind != ErrorKind::Interrupted => {
                    self.calls.ranks.worker.check()?;
                    self.tell_all(News::HeldUp(error));
                    sleep(LOOK_AGAIN_AFTER)?;
                    wait.check_interrupted("the cluster")?;
                }
                outcome => return outcome,
            }
        }
    }

    /// Rank 0 hears last, since its process may end as soon as it has.
    fn tell_all(&self, mut news: News) {
        if let News::HeldUp(error) | News::Ended(Ending { why: error, .. }) = &mut news {
            error.message = error.message.chars().take(MOST_CHARS_OF_AN_ERROR).collect();
        }
        let (ranks, body) = (&self.calls.ranks, LAST.seal(news));
        ranks.tell_all_at_once(&body);
        let (to, tag) = (To::Id(ranks.ids[0]), Some(&ranks.tag));
        let send = || ranks.worker.send_tagged(to, tag, &body, &[], Wait::FOREVER);
        while send().is_err_and(|error| may_pass(&error)) && !ranks.has_ended() {
            thread::sleep(LOOK_AGAIN_AFTER);
        }
    }
}

type Item<'a> = (Option<i64>, Vec<u8>, Vec<&'a Handle>);

/// It is `None` if all the ranks are closing.
fn assemble<'a>(
    heard: &'a [Message],
    layouts: &'a mut Layouts,
    put: impl FnOnce(&[u8]) -> Result<Handle>,
) -> Result<Option<Item<'a>>> {
    let garbled = |_| nonsense("another rank's step");
    let shares = heard.iter().map(|it| match postcard::from_bytes(&it.body).map_err(garbled)? {
        Word::Share(share) => Ok(Some(share)),
        Word::Closing => Ok(None),
        Word::IsAnyLate(_) => unreachable!("`hear` passes over it"),
    });
    let shares = shares.collect::<Result<Vec<Option<Share>>>>()?;
    let step_of = |rank: usize| shares[rank].as_ref().map(|it| it.step);
    if let Some(rank) = (0..shares.len()).find(|&rank| step_of(rank) != step_of(0)) {
        let [first, other] = [0, rank].map(|rank| match step_of(rank) {
            None => "closes the writer".into(),
            Some(None) => "writes with no step".into(),
            Some(Some(step)) => format!("writes step {step}"),
        });
        return Err(refused(format!(
            "rank 0 {first} where rank {rank} {other}; every rank must write every step"
        )));
    }
    let Some(own) = &shares[0] else { return Ok(None) };
    let mut handles = Vec::new();
    for ((share, message), layout) in shares.iter().flatten().zip(heard).zip(&mut layouts.of_ranks)
    {
        if !share.new_layout.is_empty() {
            (*layout, layouts.combined) =
                (postcard::from_bytes(share.new_layout).map_err(garbled)?, None);
        }
        handles.extend(message.handles.first().filter(|_| share.has_value));
    }
    let (digest, layout) = match &mut layouts.combined {
        Some(combined) => combined,
        none => {
            let layout = combine(&layouts.of_ranks)?;
            none.insert((digest_of(&layout), put(&layout)?))
        }
    };
    let body = StepBody { layout: *digest, rank_values: handles.len(), plain: own.plain };
    handles.push(layout);
    handles.extend(heard[0].handles.iter().skip(own.has_value.into()));
    Ok(Some((own.step, body.to_bytes(), handles)))
}
