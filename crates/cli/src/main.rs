//! The `moorings` command.

mod inspect;
mod node;
mod outlet;
mod salvage;
mod saves;
mod secret;
mod spelling;
mod streams;
mod watch;
mod words;

use std::{env, ffi::OsString, os::unix::process::CommandExt, process, process::ExitCode};

use anyhow::{Context, Result, anyhow};
use clap::{Args, Parser};
use inspect::{NodeToAsk, Target};

/// It fills its oldest pages first, so those that a burst took empty again. With glibc's, a node
/// only ever grew. Its settings are in `.cargo/config.toml`.
#[global_allocator]
static HEAP: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Share large values between worker processes by handle, and free each when all have let go.
#[derive(Parser)]
#[command(name = "moorings", version)]
enum Command {
    /// Start a whole cluster on this machine, until Ctrl-C.
    Up(InPython),
    /// Run this host's node.
    Node(Box<node::Options>),
    /// Found a cluster of the nodes that wait at the --join addresses. Run it once, on the first of them.
    Init {
        /// How many nodes keep the cluster's log. With three arbiters, give 3.
        #[arg(long, value_name = "N", default_value_t = node::VOTERS, value_parser = node::voters())]
        voters: u8,
        #[command(flatten)]
        target: Target,
    },
    /// Free a node's memory after its end. Each node starts its own.
    #[command(hide = true)]
    Janitor,
    /// Run a command with a cluster around it, on this machine or across a job's hosts.
    Run(InPython),
    /// Run a small ocean model on a local cluster, and check it against the same model run serially.
    Demo(InPython),
    /// Show each host's memory, values and workers.
    Status(Target),
    /// List the live workers, with their names, hosts and processes.
    Workers(Target),
    /// Watch memory, the largest values and their holders, live.
    Top(NodeToAsk),
    /// List the largest values, and the oldest tickets and published names.
    Ls {
        #[arg(long, default_value_t = 50)]
        limit: usize,
        #[command(flatten)]
        target: Target,
    },
    /// Show who keeps a value alive.
    Why {
        /// A handle's id, or one from `moorings ls`.
        value: String,
        #[command(flatten)]
        target: Target,
    },
    /// Withdraw a ticket that nobody will load.
    Cancel {
        /// An id from `moorings ls` or `moorings why`.
        ticket: String,
        #[command(flatten)]
        target: Target,
    },
    /// Remove a published name, so that it keeps nothing alive.
    Unpublish {
        /// A name from `moorings ls` or `moorings why`.
        name: String,
        #[command(flatten)]
        target: Target,
    },
    /// Write the published names, with every value that they hold, to a directory that all hosts share.
    ///
    /// Workers go on meanwhile. The directory's earlier save is removed only once the new one is whole.
    Save(saves::Save),
    /// Publish a save's names again, all or none, in a cluster of any size.
    Load(saves::Load),
    /// Write a save from a cluster that has lost its log's leader, or from a frozen node.
    ///
    /// It changes nothing, and takes each value from any host that still has it. It lists the names that it
    /// can't complete, and then exits with 3. On a frozen node it also writes the other last copies, by id.
    Salvage(salvage::Salvage),
    /// Write or read this host's share of a save. Each node starts its own.
    #[command(hide = true)]
    Scribe(saves::Scribe),
    /// Move this host's copies to others, and wait until it can be stopped without risk.
    Drain(Target),
    /// Expel a host that does not answer, without waiting for the others to agree.
    ///
    /// Its workers are expelled. Its copies still count, and are used again if it returns.
    Expel {
        /// An id or an address from `moorings status`.
        host: String,
        // Gains an end to every wait for that host; the time saved was not measured. Off, since it
        // gives up the host's copies for good. Turn it on only when its node is known to have
        // ended. See journal/bugs/007-cut-off-host-calls-others-dead.md.
        /// Say that its node has ended, so that nobody waits for it. This can't be undone: values
        /// that no other host keeps are lost to the cluster. If the host turns out to be alive, it
        /// freezes with them, for `moorings salvage`.
        #[arg(long)]
        dead: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Start the cluster's log again after the loss of most of its voters.
    ///
    /// It goes on only if that is safe. Otherwise it changes nothing, and says which nodes it needs.
    /// A node that is started again at its address proves that the last one there has ended.
    Recover {
        /// The ids or addresses of nodes and arbiters that are gone. It is refused if one answers.
        #[arg(long, value_name = "NODES", value_delimiter = ',')]
        without: Vec<String>,
        // Gains a recovery when nothing can prove a death; there is nothing to measure. Off, since
        // nodes that still run would go on as a second cluster. Use it for machines that were
        // destroyed or rebooted. See journal/decisions/freezing.md.
        /// Take your word that those have ended. If they still run, they are a second cluster until
        /// they hear of this one, and then freeze.
        #[arg(long)]
        force: bool,
        // Gains published names that can be used again; there is nothing to measure. Off, since
        // only an operator can know whether a program depends on a change that was lost.
        /// Accept that an earlier recovery may have lost the latest changes to published names, or
        /// that hosts have died with values which nobody can count.
        #[arg(long, conflicts_with_all = ["without", "force"])]
        accept: bool,
        #[command(flatten)]
        target: Target,
    },
    #[command(hide = true)]
    Restore {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
    /// Print the flags that build a C or Fortran program against this installation.
    Flags(InPython),
    /// Run a benchmark.
    Bench(InPython),
    /// Check every promise while workers, nodes and the network fail.
    Check(InPython),
}

/// A command that the Python package implements, with its own options and help.
#[derive(Args)]
#[command(disable_help_flag = true)]
struct InPython {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(options) => node::run(*options),
        Command::Janitor => node::run_janitor(),
        Command::Status(target) => inspect::status(&target),
        Command::Workers(target) => inspect::workers(&target),
        Command::Top(node) => watch::top::run(node.socket()),
        Command::Ls { limit, target } => inspect::list(&target, limit),
        Command::Why { value, target } => inspect::why(&target, value),
        Command::Cancel { ticket, target } => inspect::cancel(&target, ticket),
        Command::Unpublish { name, target } => inspect::unpublish(&target, name),
        Command::Save(save) => save.run(),
        Command::Load(load) => load.run(),
        Command::Salvage(salvage) => salvage.run(),
        Command::Scribe(scribe) => scribe.run(),
        Command::Drain(target) => inspect::drain(&target),
        Command::Expel { host, dead, target } => inspect::expel(&target, host, dead),
        Command::Init { voters, target } => inspect::init(&target, voters.into()),
        Command::Recover { accept: true, target, .. } => inspect::accept(&target),
        Command::Recover { without, force, target, .. } => {
            inspect::recover(&target, without, force)
        }
        Command::Restore { .. } => Err(anyhow!("`restore` is gone: {}", node::NO_REGISTRY)),
        Command::Up(_) => run_in_python("up"),
        Command::Run(_) => run_in_python("run"),
        Command::Demo(_) => run_in_python("demo"),
        Command::Flags(_) => run_in_python("flags"),
        Command::Bench(_) => run_in_python("bench"),
        Command::Check(_) => run_in_python("check"),
    };
    outcome.map_or_else(
        |error| {
            eprintln!("moorings: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

/// Becomes the Python that this command was installed beside. The arguments pass untouched.
fn run_in_python(module: &str) -> Result<()> {
    let beside = env::current_exe()?.with_file_name("python3");
    let python = if beside.exists() { beside } else { "python3".into() };
    let mut command = process::Command::new(&python);
    // Without -P, a user's own moorings.py or random.py in this directory would be imported.
    command.args(["-P", "-m", &format!("moorings.{module}")]).args(env::args_os().skip(2));
    Err(command.exec()).with_context(|| format!("could not run {}", python.display()))
}
