//! `moorings save` and `moorings load`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use moorings_client::{self as client, ErrorKind, Saved, Wait, Worker, WorkerId};
use signal_hook::{
    consts::{SIGUSR1, SIGUSR2},
    iterator::Signals,
};

use crate::{inspect::NodeToAsk, words::size};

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
    #[command(flatten)]
    node: NodeToAsk,
}

#[derive(clap::Args)]
pub struct Load {
    /// What `save` was given, for its newest save, or one of the saves in that.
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
        let Self { directory, prefix, as_checkpoint, node } = self;
        as_worker(&node, |worker| {
            if as_checkpoint && worker.published(&prefix, Wait::FOREVER)?.is_empty() {
                return Ok(format!(
                    "nothing is published, so {} is as it was",
                    directory.display()
                ));
            }
            let saved =
                worker.save_keeping(as_checkpoint.into(), &directory, &prefix, Wait::FOREVER)?;
            Ok(format!("saved {} to {}", contents(&saved), saved.path.display()))
        })
    }
}

impl Load {
    pub fn run(self) -> Result<()> {
        let Self { directory, as_checkpoint, node } = self;
        let load = |worker: &Worker| {
            if as_checkpoint {
                worker.rehearse_save(&directory, Wait::FOREVER)?;
            }
            worker.load(&directory, Wait::FOREVER)
        };
        as_worker(&node, |worker| match load(worker) {
            Err(error) if as_checkpoint && error.kind == ErrorKind::NotFound => {
                Ok(format!("there is no save in {} yet", directory.display()))
            }
            loaded => {
                loaded.map(|it| format!("loaded {} from {}", contents(&it), it.path.display()))
            }
        })
    }
}

impl Scribe {
    pub fn run(self) -> Result<()> {
        // A batch system sends these to all of a job, to warn it.
        let _unheeded = Signals::new([SIGUSR1, SIGUSR2])?;
        Ok(client::work_as_scribe(&self.socket, self.employer)?)
    }
}

fn as_worker(node: &NodeToAsk, work: impl FnOnce(&Worker) -> client::Result<String>) -> Result<()> {
    let worker = Worker::connect(Some(&node.socket()), None, Wait::FOREVER)?;
    let outcome = work(&worker);
    _ = worker.close(Wait::at_most(Worker::CLOSE_PATIENCE));
    // It has been done, even if nobody reads this.
    _ = writeln!(io::stdout(), "{}", outcome?);
    Ok(())
}

fn contents(Saved { names, values, nbytes, .. }: &Saved) -> String {
    let count = |n, what| format!("{n} {what}{}", if n == 1 { "" } else { "s" });
    format!("{} and {} ({})", count(names.len(), "name"), count(*values, "value"), size(*nbytes))
}
