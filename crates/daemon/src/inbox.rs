//! How other threads reach the loop.

use std::{
    collections::BTreeSet,
    io,
    os::unix::net::UnixStream,
    sync::{Arc, mpsc},
    time::Duration,
};

use mio::{Poll, Waker};
use moorings_ipc::{Failure, Outcome};
use moorings_protocol::{CallId, Change, NodeId, SentMail, ValueId, View, table::FromLog};

use crate::{
    admin::{salvage::Kept, survey::Question},
    commander::Commander,
    control::News,
    poller::Source,
    report::Answer,
    store::spills::DiskEvent,
    workers::{Attached, names::Claim},
};

pub enum Input {
    Transport(moorings_transport::Event),
    Log(FromLog),
    /// `Log::standing` is not what it was.
    LogChanged,
    /// Gets its reply once this node has all that the log has now.
    Read(mpsc::Sender<()>),
    Claim(Claim),
    /// Gets no reply while the node is not a member.
    Unpublish(String, Commander, mpsc::Sender<Result<Outcome, Failure>>),
    RoomFreed,
    Disk(DiskEvent),
    Attach {
        socket: UnixStream,
        name: Option<String>,
        reply: mpsc::Sender<Attached>,
    },
    /// Gets no reply while the node is not a member.
    Membership(mpsc::Sender<(NodeId, Arc<View>)>),
    /// Gets no reply from a node that has no table.
    Streams(mpsc::Sender<crate::admin::streams::Listed>),
    /// Gets one reply for each node, as soon as it is known.
    Ask {
        nodes: Vec<NodeId>,
        question: Question,
        reply: mpsc::Sender<Answer>,
    },
    /// For each of these members, what `Host::sound_out` says.
    SoundOut(Vec<NodeId>, mpsc::Sender<Vec<Option<u64>>>),
    /// For a drain.
    UnreachableTargets(mpsc::Sender<Vec<String>>),
    StrandedValues(mpsc::Sender<usize>),
    SentPuts(mpsc::Sender<BTreeSet<(u32, CallId)>>),
    /// It leaves out what waits for those.
    SentMail(mpsc::Sender<SentMail>),
    /// Zero once that has arrived, and until then how much mail there is in all.
    Undelivered(SentMail, mpsc::Sender<usize>),
    /// Gets no reply unless the node is frozen.
    Frozen(mpsc::Sender<Kept>),
    /// These of its last copies are on a disk.
    Salvaged(BTreeSet<ValueId>),
    Order(Change),
    /// The command that gave this order has ended.
    Withdraw(Change),
    /// A drain that began in this view has been undone.
    TakePlacesBack(Arc<View>),
    /// See [`Stopper::stop`].
    Stop {
        patience: Duration,
        outlasts_company: bool,
    },
    /// Stop at once, for this reason.
    Fail(String),
}

impl From<News> for Input {
    fn from(news: News) -> Self {
        match news {
            News::ForHost(message) => Self::Log(message),
            News::Changed => Self::LogChanged,
            News::Fatal(why) => Self::Fail(why),
        }
    }
}

/// Makes the node leave the cluster, and its `run` return.
#[derive(Clone)]
pub struct Stopper(pub(crate) Inbox);

impl Stopper {
    /// The node first hands over what only it keeps, and `run` fails if that stands still for `patience`.
    /// With none, it does not try.
    pub fn stop(&self, patience: Duration) {
        self.0.send(Input::Stop { patience, outlasts_company: false });
    }

    /// The same, but it keeps its last copies for as long as a host answers that is not stopping.
    pub fn stop_without_loss(&self, patience: Duration) {
        self.0.send(Input::Stop { patience, outlasts_company: true });
    }
}

#[derive(Clone)]
pub struct Inbox {
    sender: mpsc::Sender<Input>,
    waker: Arc<Waker>,
}

impl Inbox {
    /// Each input wakes whoever sleeps on `poll`.
    pub fn new(poll: &Poll) -> io::Result<(Self, mpsc::Receiver<Input>)> {
        let (sender, inputs) = mpsc::channel();
        let waker = Arc::new(Waker::new(poll.registry(), Source::Bell.into())?);
        Ok((Self { sender, waker }, inputs))
    }

    pub fn send(&self, input: Input) {
        // These fail only once the loop has ended.
        _ = self.sender.send(input);
        self.wake();
    }

    pub fn wake(&self) {
        _ = self.waker.wake();
    }

    /// For a part that has its own type of message. It wakes the loop once for each batch.
    pub fn sender<T: Into<Input>>(&self) -> impl Fn(Vec<T>) + Send + use<T> {
        let inbox = self.clone();
        move |mut inputs| {
            if let Some(last) = inputs.pop() {
                inputs.into_iter().for_each(|input| _ = inbox.sender.send(input.into()));
                inbox.send(last.into());
            }
        }
    }

    /// Sends an input, and waits for its reply.
    pub fn ask<T>(&self, input: impl FnOnce(mpsc::Sender<T>) -> Input) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        self.send(input(reply));
        answer.recv().ok()
    }
}
