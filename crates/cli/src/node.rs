//! `moorings node`

use std::{
    backtrace::Backtrace,
    io::{self, IsTerminal},
    net::SocketAddr,
    num::NonZeroU64,
    os::fd::AsFd,
    panic,
    path::{Path, PathBuf},
    process,
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::builder::RangedI64ValueParser;
use moorings_control::{DEFAULT_VOTERS, MOST_VOTERS};
use moorings_daemon::{Arbiter, Config, Daemon, Stage, Start, Stopper, memory::Limits};
use moorings_protocol::Settings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2},
    iterator::Signals,
};
use tracing::warn;
use tracing_subscriber::EnvFilter;

use crate::{
    outlet::Outlet,
    secret,
    spelling::{self, address, path, seconds, store_size},
    watch::http,
};

const NO_THREAD: &str = "can't start a thread; raise `ulimit -u`, or the job's limit on processes";

/// How long a stop waits for a handover that stands still. It outlasts a silent host's expulsion, and is
/// within the 90 s that systemd allows.
const STOP_PATIENCE: Duration = Duration::from_secs(60);
/// The same for a node whose launcher has gone, and most likely the whole cluster with it.
const ORPHANS_PATIENCE: Duration = Duration::from_secs(2);

pub const NO_REGISTRY: &str = "there is no registry any more, since the nodes keep the cluster's log \
    themselves. Start each with `moorings node --join HOST:PORT,...`, and run `moorings init` once. \
    After the loss of most voters, run `moorings recover`";

pub const VOTERS: u8 = DEFAULT_VOTERS as u8;

pub fn voters() -> RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(1..=MOST_VOTERS as i64)
}

#[derive(clap::Args)]
pub struct Options {
    /// Where other nodes connect. Port 0 picks a port. Anywhere but loopback needs --secret-file.
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Where some of the cluster's nodes or arbiters listen. Give every node the same, and run
    /// `moorings init` once on the first.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address)]
    join: Vec<String>,
    // Gains a log that outlives any loss of hosts; there is nothing to measure. Off, since it needs
    // a machine that is no host. Turn it on for one or three such machines, where there are any.
    /// Only help to keep the cluster's log. An arbiter has no store and no workers.
    #[arg(long, conflicts_with_all = ["memory", "reserve", "spill_directory", "poll"])]
    arbiter: bool,
    /// Found a new cluster at once. For launchers, and never for a restart.
    #[arg(long, hide = true)]
    found: bool,
    #[arg(long, hide = true, requires = "found", value_parser = voters())]
    voters: Option<u8>,
    #[arg(long, hide = true, aliases = ["etcd-ca", "etcd-cert", "etcd-key"])]
    registry: Vec<String>,
    /// Where this host's workers connect.
    #[arg(long, value_name = "PATH", default_value_os_t = moorings_ipc::default_socket(), value_parser = path())]
    socket: PathBuf,
    /// Where other nodes reach this one, if that is not where it listens.
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    advertise: Option<String>,
    /// Room for values, such as 16GiB [default: half of this host's memory]
    #[arg(long, value_name = "SIZE", value_parser = store_size)]
    memory: Option<ByteSize>,
    // Gains pages that are ready: a new cluster's first exchange of 1 GB took 822 ms with it and
    // 1,033 without, in one run each. Off, since that memory never goes back to the host, and freed
    // pages stay warm for 9 s anyway. Turn it on where the node has the memory to itself, and large
    // values come further apart than that. See journal/decisions/warm-memory.md.
    /// Keep this much of that room ready from the start, and never give it back. Large values are
    /// then as quick after a long rest as back to back.
    #[arg(long, value_name = "SIZE", value_parser = store_size)]
    reserve: Option<ByteSize>,
    // Gains room: three times the memory stayed alive with no error, at 300 MB/s in values of up to
    // 16 MB. While memory suffices, no cost showed. Off, since only the operator knows of a local
    // disk to use, and a node that spills is slower: at 463 MB/s it did not keep up. Turn it on if
    // live data can outgrow --memory. See journal/decisions/spilling.md.
    /// When that room is full, move copies that no program is using to this directory, which
    /// should be on a local disk. Nothing stays there once the node has ended.
    #[arg(long, value_name = "DIR", value_parser = path())]
    spill_directory: Option<PathBuf>,
    /// Where this node remembers its cluster through a reboot, in a few small files. Nodes can
    /// share it [default: ~/.local/state/moorings, if --listen has a port]
    #[arg(long, value_name = "DIR", value_parser = path())]
    state_directory: Option<PathBuf>,
    /// How many nodes on this machine share that default, and the memory that is free.
    #[arg(long, default_value = "1", hide = true)]
    nodes_here: NonZeroU64,
    /// The bytes that a batch system has given the job on this host.
    #[arg(long, hide = true)]
    job_memory: Option<u64>,
    /// A file with the same secret on every host, which only you can read [default, on loopback:
    /// ~/.config/moorings/secret, which is made if need be]
    #[arg(long, value_name = "FILE", value_parser = path())]
    secret_file: Option<PathBuf>,
    // Gains secrecy for the elements of arrays. Off, since an exchange of 1 MB to 2 GB took 1.10 to
    // 1.41 times as long, and the rule for a default was under a tenth more. Full load was not
    // measured. Turn it on if someone who must not read the arrays can listen on the network. See
    // journal/decisions/tls.md.
    /// Encrypt the elements of arrays between hosts too, as all else is. Without this they can be
    /// read on the way, but not altered. The same on every host.
    #[arg(long)]
    encrypt_values: bool,
    // Gains the time that threads take to wake: an aimed exchange of 4 KB took 0.20 ms and not
    // 0.81, and one of 1 MB 0.94 and not 1.72. At 16 MB it gains little. Off, since the cores belong
    // to the simulation, and spinners that share one slow each other. Turn it on if each host has
    // two cores to spare, and one for each worker. See journal/decisions/polling.md.
    /// Spin instead of sleeping, in this node and in its waiting workers. That takes one core for
    /// good, and one for each worker during the first second of a wait.
    #[arg(long)]
    poll: bool,
    /// How long a worker or a host may be silent. The same on every host.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    expel_after: Duration,
    /// After a fetch, a value up to this size travels with its handle, up to 1 MiB for each worker.
    #[arg(long, value_name = "SIZE", default_value = "16KiB")]
    carry_limit: ByteSize,
    // Gains an end for tickets whose bytes were lost; there is nothing to measure. Off, since lost
    // bytes look like bytes in flight, so it also ends a ticket that is merely late. Turn it on when
    // you know how long a ticket can wait. See journal/decisions/a-load-is-a-check.md.
    /// The deadline of a ticket or a pickled handle that is made on this host with no ttl of its
    /// own. Reusable tickets get none.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    ticket_ttl: Option<Duration>,
    /// How long changes to holder lists are gathered before they are sent.
    #[arg(long, value_name = "SECONDS", default_value = "0.25", value_parser = seconds)]
    window: Duration,
    /// How many hosts keep each value. The same on every host.
    #[arg(long, value_name = "N", default_value = "2", value_parser = clap::value_parser!(u8).range(1..=8))]
    copies: u8,
    // Gains the backup's memory and the wait for it: 1 GB put and read on one host took 248 ms,
    // against about 635. Off, since a value is then lost with its one host. Turn it on for a
    // cluster of one host, or for values that can be made again. See
    // journal/decisions/warm-memory.md.
    /// The same as --copies 1.
    #[arg(long, conflicts_with = "copies")]
    no_backups: bool,
    // Gains values that outlive a whole rack. Neither that nor its cost was measured as a figure.
    // Off, since a node can't tell its rack. Turn it on where hosts fail together, and the racks
    // are alike in size: a small one fills with a large one's backups. See
    // journal/bugs/013-one-rack-for-good.md.
    /// Backups go to another rack where there is one.
    #[arg(long)]
    rack: Option<String>,
    // Gains a view of the cluster from a browser or Prometheus, which was not measured. Off, since
    // it opens a port, and each refresh holds the loop of a node with 100,000 values for 18 to 33
    // ms. Turn it on when someone is watching. See journal/decisions/watching.md.
    /// Serve a read-only page, and /metrics. A port alone means loopback. Elsewhere, a visitor
    /// needs the token in the URL that the node prints.
    #[arg(long, value_name = "HOST:PORT", num_args = 0..=1, default_missing_value = "7480")]
    http: Option<String>,
    // Gains a node that ends with its launcher; there is nothing to measure. Off, since a service's
    // input is closed from the start, and it would stop at once. Turn it on in a launcher that
    // holds a pipe to the node. See journal/decisions/local-cluster.md.
    /// Stop when standard input closes, so that a launcher that is killed leaves nothing behind.
    #[arg(long)]
    exit_with_stdin: bool,
    // Gains a launcher a time limit on the join alone, since a repair can take long. Off, since a script
    // would take the first line for the ready line. Turn it on in a launcher that reads both. See
    // journal/decisions/rolling-restarts.md.
    /// Also print a line on joining, before the ready line, which waits for repairs.
    #[arg(long)]
    print_joined: bool,
    // Gains proof that a check can fail; there is nothing to measure. Off, since it breaks a safety
    // rule. Turn it on only to test a check. See journal/decisions/checking.md.
    /// Leave out one rule, to show that the checks notice.
    #[cfg(debug_assertions)]
    #[arg(long, value_parser = |name: &str| serde_json::from_value::<moorings_protocol::Flaw>(name.into()))]
    flaw: Option<moorings_protocol::Flaw>,
}

pub fn run(options: Options) -> Result<()> {
    ensure!(options.registry.is_empty(), "--registry and --etcd-* are gone: {NO_REGISTRY}");
    ensure!(
        options.found || !options.join.is_empty(),
        "give --join with the addresses of some of the cluster's nodes, which may include this one"
    );
    let filter = spelling::log_filter()?;
    let log = Outlet::start("log", io::stderr()).context(NO_THREAD)?;
    log_to(log.clone(), filter);
    abort_on_panic(log.clone());
    let outcome = serve(options);
    log.drain();
    outcome
}

fn serve(options: Options) -> Result<()> {
    let stdout = Outlet::start("stdout", io::stdout()).context(NO_THREAD)?;
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;

    let (socket, exit_with_stdin) = (options.socket.clone(), options.exit_with_stdin);
    let print_joined = options.print_joined;
    let (http, secret_file) = (options.http.clone(), options.secret_file()?);
    let config = options.into_config(&secret_file)?;
    let page = http.map(|at| http::serve(&at, socket.clone(), &config.secret)).transpose()?;
    let announce = move |node: String, listen: SocketAddr, stage: Stage| {
        let warning = match stage {
            Stage::Joined if !print_joined => return,
            Stage::Joined => Some("it has not yet waited for repairs".to_owned()),
            Stage::Ready(verdict) => verdict.err().map(|why| why.to_string()),
        };
        let ready = serde_json::json!({
            "node": node, "listen": listen, "socket": socket, "pid": process::id(), "page": page,
            "secret_file": secret_file.to_string_lossy(), "release": env!("CARGO_PKG_VERSION"),
            "warning": warning,
        });
        stdout.send(format!("{ready}\n").as_bytes());
    };
    if config.is_arbiter {
        let arbiter = Arbiter::start(config)?;
        stop_when_asked(arbiter.stopper(), exit_with_stdin)?;
        return Ok(arbiter.run(|id, listen| {
            [Stage::Joined, Stage::Ready(Ok(()))]
                .into_iter()
                .for_each(|stage| announce(id.clone(), listen, stage));
        })?);
    }
    let mut daemon = Daemon::start(config)?;
    // It only sleeps, so its allocator needs no thread that gives memory back.
    daemon.start_janitor(&["janitor"], ("_RJEM_MALLOC_CONF", "background_thread:false"));
    stop_when_asked(daemon.stopper(), exit_with_stdin)?;
    Ok(daemon.run(announce)?)
}

/// The signals that warn a job or stop its node leave this process to end by itself.
pub fn run_janitor() -> Result<()> {
    let _unheeded = Signals::new([SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2])?;
    Ok(moorings_daemon::run_janitor(io::stdin().as_fd().try_clone_to_owned()?.into())?)
}

fn log_to(log: Arc<Outlet>, filter: EnvFilter) {
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .with_writer(log)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false)
        .init();
}

/// A node with a dead thread would be worse than a dead node, which the cluster can survive.
fn abort_on_panic(log: Arc<Outlet>) {
    panic::set_hook(Box::new(move |panic| {
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or("unnamed");
        log.send(format!("thread '{name}' {panic}\n{backtrace}\n").as_bytes());
        if !moorings_daemon::survives_panic() {
            log.drain();
            process::abort();
        }
    }));
}

fn stop_when_asked(stopper: Stopper, exit_with_stdin: bool) -> Result<()> {
    /// For `moorings run --checkpoint`, which blocks the usual ones.
    const SIGPWR: i32 = rustix::process::Signal::POWER.as_raw();
    /// A real-time signal, from the supervisor of a `LocalCluster` that is closing. Nobody is left to make room.
    const STOP_WITH_LIMIT: i32 = 40;
    if exit_with_stdin {
        let stopper = stopper.clone();
        let watch = move || {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            stopper.stop(ORPHANS_PATIENCE);
        };
        thread::Builder::new().spawn(watch).context(NO_THREAD)?;
    }
    // A batch system sends the last two to all of a job, to warn it. They must end nothing.
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGPWR, SIGQUIT, SIGUSR1, SIGUSR2])?;
    signals.add_signal(STOP_WITH_LIMIT)?;
    if !ignores_hang_ups() {
        signals.add_signal(SIGHUP)?;
    }
    let watch = move || {
        signals.forever().for_each(|signal| match signal {
            SIGHUP | SIGINT | SIGTERM | SIGPWR => stopper.stop_without_loss(STOP_PATIENCE),
            STOP_WITH_LIMIT => stopper.stop(STOP_PATIENCE),
            SIGQUIT => stopper.stop(Duration::ZERO),
            _ => {}
        })
    };
    thread::Builder::new().spawn(watch).context(NO_THREAD)?;
    Ok(())
}

/// As under `nohup`.
fn ignores_hang_ups() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (SIGHUP - 1) & 1 == 1)
}

impl Options {
    fn memory_bytes(&self) -> Result<u64> {
        let (limits, job) = (Limits::of_this_process(), self.job_memory.unwrap_or(u64::MAX));
        let Some(size) = self.memory else { return Ok(limits.default_bytes(job, self.nodes_here)) };
        let limit = ByteSize(limits.of_control_groups());
        ensure!(
            size <= limit,
            "--memory {size} is above the limit of {limit} on this container or job (its cgroup), \
             so the kernel would kill a process before the store was full; give less, or leave it \
             out for half of the limit"
        );
        if size.0 > job {
            // With no cgroup, the site may well not enforce it.
            warn!("--memory {size} is above the {} that this job has on this host", ByteSize(job));
        }
        Ok(size.0)
    }

    fn secret_file(&self) -> Result<PathBuf> {
        if let Some(path) = &self.secret_file {
            return Ok(path.clone());
        }
        // Each host would make up a secret of its own.
        ensure!(
            spelling::listen(&self.listen)?.ip().to_canonical().is_loopback(),
            "refusing to listen on {} without a secret: give every node the same --secret-file, \
             or listen on 127.0.0.1",
            self.listen
        );
        secret::users_own()
    }

    fn into_config(self, secret_file: &Path) -> Result<Config> {
        ensure!(self.expel_after.as_secs_f64() >= 0.5, "--expel-after must be at least 0.5 s");
        ensure!(self.window.as_secs() < 2, "--window must be under 2 s, or memory comes back late");
        ensure!(
            self.ticket_ttl != Some(Duration::ZERO),
            "--ticket-ttl must be over 0 s; leave it out for no deadline"
        );
        let (listen, memory_bytes) = (spelling::listen(&self.listen)?, self.memory_bytes()?);
        // Nothing takes the place of a launcher's node after a reboot, or of one whose port is chance.
        let has_successors = listen.port() != 0 && !self.exit_with_stdin;
        let usual =
            || spelling::users_folder("XDG_STATE_HOME", ".local/state").filter(|_| has_successors);
        Ok(Config {
            listen,
            state_directory: self.state_directory.or_else(usual),
            advertise: self.advertise,
            secret: secret::read(secret_file)?,
            join: self.join,
            is_arbiter: self.arbiter,
            start: match self.found {
                true => Start::Found { voters: self.voters.unwrap_or(VOTERS).into() },
                false => Start::Join,
            },
            socket: self.socket,
            memory_bytes,
            most_resident_bytes: match self.memory {
                Some(_) => u64::MAX,
                None => Limits::most_resident(memory_bytes),
            },
            job_bytes: self.job_memory.map_or(u64::MAX, |bytes| bytes / self.nodes_here),
            nodes_here: self.nodes_here,
            reserve_bytes: self.reserve.map_or(0, |size| size.0),
            spill_directory: self.spill_directory,
            carry_limit: self.carry_limit.0,
            polls: self.poll,
            rack: self.rack,
            settings: Settings {
                expel_after: self.expel_after,
                copies: if self.no_backups { 1 } else { self.copies.into() },
                encrypts_values: self.encrypt_values,
                ticket_ttl: self.ticket_ttl,
                window: self.window,
                #[cfg(debug_assertions)]
                flaw: self.flaw,
                ..Settings::default()
            },
        })
    }
}
