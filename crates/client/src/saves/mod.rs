//! Saving published names to a shared disk, and loading them again. `docs/internals/save-format.md` has the format.
//!
//! Each save or load has a worker of its own, the **employer**, on a thread of the caller's process. It
//! holds every value, and hands them to a **scribe** on each host, which is a worker too. So nodes need
//! no rule for any of it: whoever dies, its handles go as any worker's do.

mod crew;
mod directory;
mod files;
mod load;
mod manifest;
mod npy;
mod save;
mod scribe;

use std::{
    path::{self, Path, PathBuf},
    sync::{
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

pub use scribe::work_as_scribe;

use crate::{Error, ErrorKind, Result, Wait, Worker, error::refused, path_as_typed, task};

/// An employer or a scribe has no deadline. Closing it ends whatever it waits for.
const UNTIL_CLOSED: Wait = Wait::FOREVER;

/// How often a caller that waits makes sure that it has not been closed itself.
const CHECK_EVERY: Duration = Duration::from_millis(20);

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

impl Worker {
    /// Writes the published names that start with `prefix`, as they are at one index of the log and with
    /// every value that they hold, to a directory that all hosts share. That replaces its earlier saves.
    ///
    /// After a timeout or an interruption, the directory may have the old save or the new.
    pub fn save(&self, directory: &Path, prefix: &str, wait: Wait) -> Result<Saved> {
        self.save_keeping(0, directory, prefix, wait)
    }

    /// The same, but so many of the earlier saves stay.
    pub fn save_keeping(
        &self,
        earlier: usize,
        directory: &Path,
        prefix: &str,
        wait: Wait,
    ) -> Result<Saved> {
        let (directory, prefix) = (for_every_host(directory)?, prefix.to_owned());
        self.employ("a save", wait, move |it| save::save(it, &directory, &prefix, earlier))
    }

    /// Checks every byte of the directory's newest save, and publishes all of its names or none.
    pub fn load(&self, directory: &Path, wait: Wait) -> Result<Saved> {
        let (directory, by) = (for_every_host(directory)?, self.name().map(|_| self.worker_id()));
        self.employ("a load", wait, move |it| load::load(it, &directory, by))
    }

    /// Makes the directory, and fails as a save would if some host can't write to it.
    pub fn rehearse_save(&self, directory: &Path, wait: Wait) -> Result<()> {
        let directory = for_every_host(directory)?;
        self.employ("a save", wait, move |it| save::rehearse(it, &directory))
    }

    /// With a thread of its own, no disk holds up an event loop, a timeout or Ctrl-C.
    fn employ<T: Send + 'static>(
        &self,
        what: &str,
        wait: Wait,
        work: impl FnOnce(&Worker) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.admit(&[], wait)?;
        let employer = Worker::connect(Some(self.address()), None, wait)?;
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
        let mut await_outcome = || loop {
            self.check()?;
            let mut longest = timer.next_sleep(what)?.min(CHECK_EVERY);
            if task::is_running() {
                task::sleep(std::mem::take(&mut longest).min(task::POLL_INTERVAL))?;
            }
            match outcome.recv_timeout(longest) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                saved => return saved.expect("the employer does not panic"),
            }
        };
        await_outcome().inspect_err(|_| _ = employer.session().leave(false))
    }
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
