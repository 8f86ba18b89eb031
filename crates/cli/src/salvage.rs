//! `moorings salvage`.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process, thread,
};

use anyhow::{Result, ensure};
use moorings_client::{Operation, Wait, operate};
use moorings_daemon::report::{Log, Status};
use moorings_saves::{LastCopies, Salvaged, salvage, salvage_checkpoint};

use crate::{
    inspect::{ANSWER_WITHIN, NodeToAsk},
    saves::{contents, count},
    words::size,
};

/// The exit code if all that could be found has been written, but something is or may be missing.
const INCOMPLETE: i32 = 3;

#[derive(clap::Args)]
pub struct Salvage {
    /// It must be new or empty. Only this host writes there.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// For `moorings run`: DIR has the job's saves, and it is a failure to write none.
    #[arg(long, hide = true)]
    as_checkpoint: bool,
    #[command(flatten)]
    node: NodeToAsk,
}

impl Salvage {
    pub fn run(self) -> Result<()> {
        let socket = self.node.socket();
        // Side by side, since both wait for any host that is silent.
        let asking = thread::spawn(move || state_of_log(&socket));
        let salvage = if self.as_checkpoint { salvage_checkpoint } else { salvage };
        let salvaged = salvage(Some(&self.node.socket()), &self.directory)?;
        let mut lines = report(&salvaged);
        lines.extend(asking.join().ok().flatten().iter().flat_map(warnings));
        // It has been done, even if nobody reads this.
        _ = writeln!(io::stdout(), "{}", lines.join("\n"));
        ensure!(!self.as_checkpoint || salvaged.saved.is_some(), "this host could salvage nothing");
        // A job's salvage always waits for somebody's choice, so a doubt is no news to its launcher.
        let is_in_doubt = salvaged.is_in_doubt && !self.as_checkpoint;
        if is_in_doubt
            || !salvaged.incomplete.is_empty()
            || salvaged.last_copies.is_some_and(|it| !it.is_salvaged)
        {
            process::exit(INCOMPLETE);
        }
        Ok(())
    }
}

/// A frozen node gives none.
fn state_of_log(socket: &Path) -> Option<Log> {
    let answer = operate(Some(socket), Operation::Status, Wait::at_most(ANSWER_WITHIN)).ok()?;
    serde_json::from_str::<Status>(&answer).ok().map(|it| it.log)
}

fn warnings(log: &Log) -> impl Iterator<Item = String> {
    log.frozen.iter().map(|address| {
        format!(
            "the node at {address} is frozen, and may have other values or names; salvage on its host too"
        )
    })
}

fn report(salvaged: &Salvaged) -> Vec<String> {
    let Salvaged { saved, incomplete, is_in_doubt, outdated, last_copies, silent } = salvaged;
    let mut lines = vec![match saved {
        Some(it) => format!("salvaged {} to {}", contents(it), it.path.display()),
        None if incomplete.is_empty() => "nothing is published, so no save was written".into(),
        None => "no name is complete, so no save was written".into(),
    }];
    lines.extend(
        incomplete.iter().map(|(name, why)| format!("NOT salvaged: {name:?}, since {why}")),
    );
    if *is_in_doubt {
        lines.push(
            "the names are in doubt: only hosts that are gone or silent may know of their latest changes"
                .into(),
        );
        lines.extend(saved.iter().map(|it| {
            format!("so its directory does not load; load {} itself to check it", it.path.display())
        }));
    }
    lines.extend(outdated.0.iter().map(|it| {
        format!(
            "salvaged {} that the cluster has gone on without to {}; load that path itself",
            contents(it),
            it.path.display()
        )
    }));
    lines.extend(outdated.1.iter().map(|(name, why)| {
        format!("not set aside: what this node last had as {name:?}, since {why}")
    }));
    if let Some(LastCopies { folder, written, nbytes, unreadable, is_salvaged }) = last_copies {
        if *written > 0 {
            let (values, size) = (count(*written, "other value"), size(*nbytes));
            lines.push(format!("wrote {values} ({size}) by id to {}", folder.display()));
        }
        lines
            .extend(unreadable.iter().map(|why| format!("NOT salvaged: a last copy, since {why}")));
        lines.push(match is_salvaged {
            true => "this frozen node now counts as salvaged, and may be stopped".into(),
            false => {
                "this frozen node does not count as salvaged; salvage again, to another directory"
                    .into()
            }
        });
    }
    if !silent.is_empty() {
        lines.push(format!(
            "no answer came from {}, which may have other values, or later changes to the names",
            silent.join(", ")
        ));
    }
    lines
}
