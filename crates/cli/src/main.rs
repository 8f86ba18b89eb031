//! The `moorings` command.

mod inspect;
mod node;
mod outlet;
mod secret;
mod watch;
mod words;

use std::{env, ffi::OsString, os::unix::process::CommandExt, process, process::ExitCode};

use anyhow::{Context, Result};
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
        // ended. See journal/bug-007-cut-off-host-calls-others-dead.md.
        /// Say that its node has ended, so that nobody waits for it. This can't be undone: values
        /// that no other host keeps are lost for good, even if the host turns out to be alive.
        #[arg(long)]
        dead: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Mend a registry that was emptied, rolled back or tampered with, from what the nodes remember.
    Restore {
        // Gains a restore that does not wait for those hosts; the time saved was not measured. Off,
        // since they may know what the others don't. Use it only for hosts that won't answer. See
        // journal/bug-021-view-of-another-history.md.
        /// Hosts that are known to be gone. They are expelled.
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        without: Vec<String>,
        #[command(flatten)]
        target: Target,
    },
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
        Command::Drain(target) => inspect::drain(&target),
        Command::Expel { host, dead, target } => inspect::expel(&target, host, dead),
        Command::Restore { without, target } => inspect::restore(&target, without),
        Command::Up(_) => run_in_python("up"),
        Command::Run(_) => run_in_python("run"),
        Command::Demo(_) => run_in_python("demo"),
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
