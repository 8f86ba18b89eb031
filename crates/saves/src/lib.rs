//! Saving published names to a shared disk, and loading them again. `docs/internals/save-format.md` has the format.
//!
//! Each save or load has a worker of its own, the **employer**, on a thread of the caller's process. It
//! holds every value, and hands them to a **scribe** on each host, which is a worker too. So nodes need
//! no rule for any of it: whoever dies, its handles go as any worker's do.

mod crew;
mod directory;
mod files;
mod footprint;
mod lineage;
mod load;
mod manifest;
mod marks;
mod npy;
mod progress;
mod pulse;
mod records;
mod salvage;
mod save;
mod scribe;
mod stream;

use std::{
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    path::{self, Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

pub use progress::time_in_sync;
pub use salvage::{LastCopies, Salvaged, salvage, salvage_checkpoint};
pub use scribe::work_as_scribe;

use moorings_client::{
    Error, ErrorKind, Result, Wait, Worker,
    layers::{self, refused},
    path_as_typed,
};

use self::{load::Readers, progress::Standstill};

/// An employer or a scribe has no deadline. Closing it ends whatever it waits for.
const UNTIL_CLOSED: Wait = Wait::FOREVER;

/// How often a caller that waits makes sure that it has not been closed itself.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// A checkpoint that has got nowhere for so long fails, so that another host can try.
const GIVE_UP_AFTER: Duration = Duration::from_secs(90);

/// For calls that only wait for other hosts.
const CALLS_AT_ONCE: usize = 16;

/// What a save has in it.
#[derive(Debug)]
pub struct Saved {
    pub path: PathBuf,
    pub names: Vec<String>,
    pub values: usize,
    pub nbytes: u64,
}

/// What came of a job's last save.
#[derive(Debug)]
pub enum Checkpoint {
    Saved(Saved),
    /// It is whole, but another cluster's stays the newest. This says where both are.
    SetAside(Error),
    /// The job has changed nothing.
    Needless,
    /// The job has changed nothing since it made this save.
    MadeAlready(PathBuf),
}

/// When a job saves.
#[derive(Clone)]
pub enum Occasion {
    /// Its command still runs, but the SIGKILL is near.
    Early(Snapshot),
    Last,
    /// Its command may have crashed, so the save is set aside.
    InDoubt,
}

/// Which names a save has, once it has read them.
#[derive(Clone, Default)]
pub struct Snapshot(Arc<OnceLock<lineage::Mark>>);

impl Snapshot {
    pub fn is_taken(&self) -> bool {
        self.0.get().is_some()
    }

    /// Whether the names are known to be just so now.
    pub fn is_current(&self, worker: &Worker, wait: Wait) -> bool {
        self.0.get().is_some_and(|then| {
            let now = worker.meanings("", Duration::ZERO, wait);
            now.is_ok_and(|now| lineage::Mark::saved("", &now) == *then)
        })
    }
}

/// Writes the published names that start with `prefix`, as they are at one index of the log and with
/// every value that they hold, to a directory that all hosts share. That replaces the
/// saves that it descends from.
///
/// After a timeout or an interruption, the directory may have the old save or the new.
pub fn save(worker: &Worker, directory: &Path, prefix: &str, wait: Wait) -> Result<Saved> {
    let (directory, prefix) = (for_every_host(directory)?, prefix.to_owned());
    let save = move |it: &Worker| save::save(it, &directory, &prefix, None);
    match employ(worker, "a save", Duration::MAX, wait, save)? {
        Checkpoint::Saved(saved) => Ok(saved),
        Checkpoint::SetAside(error) => Err(error),
        Checkpoint::Needless | Checkpoint::MadeAlready(_) => {
            unreachable!("only a checkpoint is left out")
        }
    }
}

/// A job's save, of every name. The one that the job began from stays.
pub fn save_checkpoint(
    worker: &Worker,
    directory: &Path,
    occasion: Occasion,
    wait: Wait,
) -> Result<Checkpoint> {
    let directory = for_every_host(directory)?;
    employ(worker, "a save", GIVE_UP_AFTER, wait, move |it| {
        let outcome = save::save(it, &directory, "", Some(&occasion))?;
        directory::retire_salvage(&directory, it.cluster());
        Ok(outcome)
    })
}

/// Checks every byte of the newest save of each name in the directory, and publishes them all or none.
pub fn load(worker: &Worker, directory: &Path, wait: Wait) -> Result<Saved> {
    let (directory, by) = (for_every_host(directory)?, worker.name().map(|_| worker.worker_id()));
    employ(worker, "a load", Duration::MAX, wait, move |it| {
        load::load(it, &directory, Readers::Any { by })
    })
}

/// A job's first load, if there is a save. It makes the directory, and fails if that could not take another.
pub fn load_checkpoint(worker: &Worker, directory: &Path, wait: Wait) -> Result<Option<Saved>> {
    let directory = for_every_host(directory)?;
    employ(worker, "a load", Duration::MAX, wait, move |it| {
        directory::check_is_for_saves(&directory)?;
        directory::await_any_save(&directory)?;
        let loaded = match load::load(it, &directory, Readers::NoneYet) {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            loaded => Some(loaded?),
        };
        marks::remember(it, &[(lineage::Mark::began_with_these_names(it)?, 0)])?;
        save::rehearse(it, &directory)?;
        Ok(loaded)
    })
}

/// With a thread of its own, no disk holds up an event loop, a timeout or Ctrl-C.
fn employ<T: Send + 'static>(
    worker: &Worker,
    what: &str,
    longest_standstill: Duration,
    wait: Wait,
    work: impl FnOnce(&Worker) -> Result<T> + Send + 'static,
) -> Result<T> {
    worker.admit(&[], wait)?;
    let employer = Worker::connect(Some(worker.address()), None, wait)?;
    let ((done, outcome), theirs) = (mpsc::channel(), employer.clone());
    let run = move || {
        let saved = work(&theirs);
        _ = theirs.close(Wait::at_most(Worker::CLOSE_PATIENCE));
        _ = done.send(saved);
    };
    thread::Builder::new().name("moorings-save".into()).spawn(run).map_err(|why| {
        let message = format!("can't start a thread for {what} ({why}); raise `ulimit -u`");
        Error::new(ErrorKind::Unavailable, message)
    })?;
    let mut timer = wait.start();
    let mut standstill = Standstill::new();
    let mut await_outcome = || loop {
        worker.check()?;
        if !progress::is_syncing() && standstill.length_at(progress::steps()) > longest_standstill {
            let message =
                format!("{what} has got nowhere for {longest_standstill:?}; check the disk");
            return Err(Error::new(ErrorKind::Unavailable, message));
        }
        let mut longest = timer.next_sleep(what)?.min(CHECK_EVERY);
        if layers::is_in_task() {
            layers::sleep(std::mem::take(&mut longest).min(layers::POLL_INTERVAL))?;
        }
        match outcome.recv_timeout(longest) {
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            saved => return saved.expect("the employer does not panic"),
        }
    };
    await_outcome().inspect_err(|_| employer.abandon())
}

/// For what the user should know of a call that succeeds, whatever language made it.
fn remark(text: &str) {
    _ = io::stderr().write_all(format!("moorings: {text}\n").as_bytes());
}

fn random_id() -> String {
    format!("{:016x}", RandomState::new().hash_one(std::process::id()))
}

fn for_every_host(directory: &Path) -> Result<PathBuf> {
    path::absolute(path_as_typed(directory)?).map_err(|why| {
        refused(format!("{directory:?} can't hold a save ({why}); name a directory"))
    })
}

/// The results in order. No item is begun after one has failed.
fn in_parallel<T: Sync, R: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let done = turns.map_while(|at| Some(work(items.get(at)?).map(|result| (at, result))));
        done.collect::<Result<Vec<_>>>().inspect_err(|_| next.store(items.len(), Relaxed))
    };
    thread::scope(|scope| {
        // A thread that can't be started just leaves more for the others.
        let start = |_| thread::Builder::new().spawn_scoped(scope, take_turns).ok();
        let others = Vec::from_iter((1..threads.min(items.len())).filter_map(start));
        let mut all = take_turns()?;
        for other in others {
            all.extend(other.join().expect("the work does not panic")?);
        }
        all.sort_unstable_by_key(|(at, _)| *at);
        Ok(all.into_iter().map(|(_, result)| result).collect())
    })
}
