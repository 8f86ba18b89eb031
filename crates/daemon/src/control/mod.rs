//! This node's part in the cluster's log: a thread that runs [`Control`], and the way to reach it.
//!
//! It shares a thread only with the log's connections, so that a busy loop delays no vote. All its decisions are `Control`'s.

mod last_cluster;
mod latest_members;
mod notes;
mod outlived;
mod standing;
pub mod stops;
mod thread;

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::{Duration, UNIX_EPOCH},
};

use moorings_control::{Command, Control, Outcome, Refusal};
use moorings_protocol::{
    Profile,
    table::{FromLog, Table, ToLog},
};
use moorings_shm::boottime;
use moorings_transport::{ControlEvent, Transport};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use self::latest_members::LatestMembersFile;
pub use self::{
    standing::{IS_FROZEN, Standing, with_trouble},
    thread::survives_panic,
};
use crate::{Config, Start};

/// How long a node that is stopping waits for another to take its vote, even if nobody seems to need that.
pub const RESIGN_WITHIN: Duration = Duration::from_secs(2);

type Verdict = Result<Outcome, Refusal>;

enum Order {
    Wire(ControlEvent),
    Host(ToLog),
    Command(Command, mpsc::Sender<Verdict>),
    Resign,
    BeginToStop,
    Look(Box<dyn FnOnce(&Table) + Send>),
}

/// What the thread tells the loop.
pub enum News {
    ForHost(FromLog),
    /// [`Log::standing`] is not what it was.
    Changed,
    /// The node must stop at once, for this reason.
    Fatal(String),
}

/// The way to reach the thread.
#[derive(Clone)]
pub struct Log {
    orders: UnboundedSender<Order>,
    standing: Arc<Mutex<Standing>>,
    is_frozen: Arc<AtomicBool>,
}

/// A [`Log`] whose thread has yet to start. The transport needs the one, and the thread the transport.
pub struct Unstarted {
    pub log: Log,
    orders: UnboundedReceiver<Order>,
}

impl Unstarted {
    pub fn new() -> Self {
        let (sender, orders) = unbounded_channel();
        Self {
            log: Log { orders: sender, standing: Arc::default(), is_frozen: Arc::default() },
            orders,
        }
    }

    pub fn start(
        self,
        config: &Config,
        profile: Profile,
        transport: Arc<Transport>,
        tell: impl Fn(Vec<News>) + Send + 'static,
    ) -> io::Result<Log> {
        let notes = notes::Notes::new(config, &profile.address);
        let outlived = outlived::Outlived::new(notes.open(".recovered")?);
        let last_cluster = last_cluster::LastCluster::new(notes.open(".cluster")?);
        let members_file = LatestMembersFile::new(notes.open(".members")?);
        let own = moorings_control::Config {
            profile,
            is_arbiter: config.is_arbiter,
            join: config.join.clone(),
            settings: config.settings.clone(),
            seed: crate::startup::random()?,
            started_at: UNIX_EPOCH.elapsed().unwrap_or_default(),
            outlived: outlived.generations.clone(),
            last_founded_at: last_cluster.founded_at,
            latest_members: members_file.kept.clone(),
        };
        let seeds = thread::Seeds::new(&own);
        let control = match config.start {
            Start::Join => Control::new(boottime(), own),
            Start::Found { voters } => Control::found(boottime(), own, voters),
        };
        let driver = thread::Driver::new(
            control,
            seeds,
            outlived,
            (last_cluster, members_file),
            transport.clone(),
            Box::new(tell),
            &self.log,
        );
        let folder_lock = notes.lock_folder();
        transport.run_beside_control(async move {
            let _kept = folder_lock;
            driver.run(self.orders).await;
        });
        Ok(self.log)
    }
}

impl Log {
    pub fn on_wire(&self, event: ControlEvent) {
        self.order(Order::Wire(event));
    }

    pub fn send(&self, message: ToLog) {
        self.order(Order::Host(message));
    }

    /// Gives up this node's vote for good. [`Standing::may_stop`] says when that is done.
    pub fn resign(&self) {
        self.order(Order::Resign);
    }

    /// The same, for a process that is about to end.
    pub fn begin_to_stop(&self) {
        self.order(Order::BeginToStop);
    }

    /// Waits for the outcome. There is none if the thread has failed.
    pub fn command(&self, command: Command) -> Option<Verdict> {
        let (reply, verdict) = mpsc::channel();
        self.order(Order::Command(command, reply));
        verdict.recv().ok()
    }

    /// Waits for a look at the thread's table, which is never behind the loop's. It must be a short one.
    pub fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Table) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, seen) = mpsc::channel();
        self.look_later(move |table| _ = reply.send(look(table)));
        seen.recv().ok()
    }

    /// The same without waiting. With no table, `look` is dropped.
    pub fn look_later(&self, look: impl FnOnce(&Table) + Send + 'static) {
        self.order(Order::Look(Box::new(look)));
    }

    pub fn standing(&self) -> Standing {
        let standing = self.standing.lock().expect("nothing panics under this lock").clone();
        Standing { is_frozen: self.is_frozen.load(Ordering::Relaxed), ..standing }
    }

    /// Says whether that is news.
    pub fn set_frozen(&self, is_frozen: bool) -> bool {
        self.is_frozen.swap(is_frozen, Ordering::Relaxed) != is_frozen
    }

    fn order(&self, order: Order) {
        _ = self.orders.send(order);
    }
}
