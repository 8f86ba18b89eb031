//! `moorings save` and `moorings load`.

use std::{
    io::{self, Read, Write},
    path::PathBuf,
    process, thread,
    time::Duration,
};

use anyhow::Result;
use moorings_client::{self as client, Error, ErrorKind, Wait, Worker, WorkerId};
use moorings_saves::{self as saves, Checkpoint, Occasion, Saved, Snapshot};
use signal_hook::{
    consts::{SIGUSR1, SIGUSR2},
    iterator::Signals,
};

use crate::{inspect::NodeToAsk, words::size};

/// The exit code that tells `moorings run` not to try again.
const SET_ASIDE: i32 = 3;

/// After this, `moorings run` tries another node.
const CONNECT_WITHIN: Duration = Duration::from_secs(10);

/// An early save that can't compare its names with the present ones by then gives way to the last.
const COMPARE_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Save {
    /// It is made if need be, and must have nothing in it but saves.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Save only the names that start so.
    #[arg(long, value_name = "P", default_value = "", hide_default_value = true)]
    prefix: String,
    /// For `moorings run`: the previous save stays, and having no names is no error.
    #[arg(long, hide = true)]
    as_checkpoint: bool,
    /// The job's command runs until this one's input ends. If the names have then changed, this gives up.
    #[arg(long, hide = true, requires = "as_checkpoint")]
    early: bool,
    /// The job's command may have crashed, so the save is set aside.
    #[arg(long, hide = true, requires = "as_checkpoint", conflicts_with = "early")]
    in_doubt: bool,
    /// Another host could try, so this fails if one of its own syncs takes so many seconds.
    #[arg(long, hide = true, requires = "as_checkpoint")]
    longest_sync: Option<u64>,
    #[command(flatten)]
    node: NodeToAsk,
}

#[derive(clap::Args)]
pub struct Load {
    /// What `save` was given, for the newest save of each name, or one of the saves in that.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// For `moorings run`: having no save is no error, and being unable to take one is.
    #[arg(long, hide = true)]
    as_checkpoint: bool,
    #[command(flatten)]
    node: NodeToAsk,
}

#[derive(clap::Args)]
pub struct Scribe {
    employer: WorkerId,
    socket: PathBuf,
}

impl Save {
    pub fn run(self) -> Result<()> {
        let Self { directory, prefix, as_checkpoint, early, in_doubt, longest_sync, node } = self;
        let mut is_set_aside = false;
        let patience = if as_checkpoint { Wait::at_most(CONNECT_WITHIN) } else { Wait::FOREVER };
        let occasion = match (early, in_doubt) {
            (true, _) => Occasion::Early(give_way_if_outdated(&node)?),
            (_, true) => Occasion::InDoubt,
            _ => Occasion::Last,
        };
        as_worker(&node, patience, |worker| {
            let outcome = if as_checkpoint {
                let longest = longest_sync.map_or(Duration::MAX, Duration::from_secs);
                let hangs = || saves::time_in_sync().is_some_and(|it| it > longest);
                saves::save_checkpoint(worker, &directory, occasion, Wait::FOREVER.unless(&hangs))
                    .map_err(|error| match error.kind {
                    ErrorKind::Interrupted => Error::new(
                        ErrorKind::NotSaved,
                        format!("a sync on this host has taken over {longest:?}; check its disk"),
                    ),
                    _ => error,
                })?
            } else {
                Checkpoint::Saved(saves::save(worker, &directory, &prefix, Wait::FOREVER)?)
            };
            Ok(match outcome {
                Checkpoint::Saved(it) => {
                    format!("saved {} to {}", contents(&it), it.path.display())
                }
                Checkpoint::SetAside(why) => {
                    is_set_aside = true;
                    format!("moorings: {why}")
                }
                Checkpoint::Needless | Checkpoint::MadeAlready(_) if early => String::new(),
                Checkpoint::MadeAlready(path) => {
                    format!("no name has changed since {} was made", path.display())
                }
                Checkpoint::Needless => {
                    format!(
                        "nothing is published that needs saving, so {} is as it was",
                        directory.display()
                    )
                }
            })
        })?;
        if is_set_aside {
            process::exit(SET_ASIDE);
        }
        Ok(())
    }
}

/// Ends the process at each byte of its input, and at the end of that, unless the save has the names
/// as they then are. That leaves the directory as any kill does.
fn give_way_if_outdated(node: &NodeToAsk) -> io::Result<Snapshot> {
    let (snapshot, socket) = (Snapshot::default(), node.socket());
    let theirs = snapshot.clone();
    thread::Builder::new().spawn(move || {
        let compare = || {
            let wait = Wait::at_most(COMPARE_WITHIN);
            let worker = Worker::connect(Some(&socket), None, wait);
            if !worker.is_ok_and(|it| theirs.is_current(&it, wait)) {
                process::exit(1);
            }
        };
        while io::stdin().read(&mut [0; 64]).is_ok_and(|len| len > 0) {
            if theirs.is_taken() {
                compare();
            }
        }
        compare();
    })?;
    Ok(snapshot)
}

impl Load {
    pub fn run(self) -> Result<()> {
        let Self { directory, as_checkpoint, node } = self;
        as_worker(&node, Wait::FOREVER, |worker| {
            let loaded = if as_checkpoint {
                saves::load_checkpoint(worker, &directory, Wait::FOREVER)?
            } else {
                Some(saves::load(worker, &directory, Wait::FOREVER)?)
            };
            Ok(match loaded {
                Some(it) => format!("loaded {} from {}", contents(&it), it.path.display()),
                None => format!("there is no save in {} yet", directory.display()),
            })
        })
    }
}

impl Scribe {
    pub fn run(self) -> Result<()> {
        // A batch system sends these to all of a job, to warn it.
        let _unheeded = Signals::new([SIGUSR1, SIGUSR2])?;
        Ok(saves::work_as_scribe(&self.socket, self.employer)?)
    }
}

fn as_worker(
    node: &NodeToAsk,
    patience: Wait,
    work: impl FnOnce(&Worker) -> client::Result<String>,
) -> Result<()> {
    let worker = Worker::connect(Some(&node.socket()), None, patience)?;
    let outcome = work(&worker);
    _ = worker.close(Wait::at_most(Worker::CLOSE_PATIENCE));
    let said = outcome?;
    if !said.is_empty() {
        // It has been done, even if nobody reads this.
        _ = writeln!(io::stdout(), "{said}");
    }
    Ok(())
}

pub fn count(n: usize, what: &str) -> String {
    format!("{n} {what}{}", if n == 1 { "" } else { "s" })
}

pub fn contents(Saved { names, values, nbytes, .. }: &Saved) -> String {
    format!("{} and {} ({})", count(names.len(), "name"), count(*values, "value"), size(*nbytes))
}
