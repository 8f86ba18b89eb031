//! How other threads reach the loop.

use std::{
    io,
    os::unix::net::UnixStream,
    sync::{Arc, mpsc},
    time::Duration,
};

use mio::{Poll, Waker};
use moorings_ipc::{Failure, Outcome};
use moorings_protocol::{
    Change, NodeId, SentMail, View, WorkerId, published::News, table::FromLog,
};

use crate::{
    commander::Commander,
    hearings::{Asker, Subject},
    names::Abandoned,
    names::Verdict,
    poller::Source,
    publications::Finding,
    spills::DiskEvent,
    survey::Question,
    workers::Attached,
};

pub enum Input {
    Transport(moorings_transport::Event),
    Log(FromLog),
    /// `Log::standing` is not what it was.
    LogChanged,
    /// Gets its reply once this node has all that the log has now.
    Read(mpsc::Sender<()>),
    /// What the registry says that a name means.
    Name(String, Result<Option<moorings_ipc::Holder>, moorings_registry::Error>),
    /// The registry no longer names the holder that was last reported.
    NameChanged(Option<WorkerId>, String),
    /// The registry no longer gives this worker, which is of this host, its name.
    NameLost(WorkerId),
    /// Whom the registry gives the name that this worker has claimed.
    NameRechecked {
        worker: WorkerId,
        holder: Option<WorkerId>,
    },
    /// A change to a published name has found that the registry does not give this worker its own.
    WeighName {
        worker: WorkerId,
        holder: Option<WorkerId>,
        reply: mpsc::Sender<Verdict>,
    },
    /// So many more of the doubts about this worker's name are settled.
    DoubtsSettled(WorkerId, usize),
    /// Every change of a holder up to this time, by the host's clock, has been reported.
    NamesChecked(Duration),
    /// What the registry has said to a job of `Publications`.
    Published(u64, Result<Finding, String>),
    /// What the registry has of all the published names.
    Reviewed(Vec<News>),
    /// What older members remember of published names.
    Inherited(Vec<News>),
    /// Gets no reply while the node is not a member.
    Unpublish(String, Commander, mpsc::Sender<Result<Outcome, Failure>>),
    /// Gets no reply while the node is not a member.
    Hear(Subject, Asker),
    RoomFreed,
    Disk(DiskEvent),
    Attach {
        socket: UnixStream,
        name: Option<String>,
        reply: mpsc::Sender<Attached>,
    },
    /// Its client has not been told of this worker, and will have another.
    Detach(WorkerId),
    /// The registry has given the name to this worker, and taken it from that one. The reply comes once
    /// that is on every link, ahead of whatever this node acknowledges from then on.
    Claimed(String, WorkerId, Option<WorkerId>, mpsc::Sender<()>),
    CallOff(Abandoned),
    /// Whether this worker of this host is known to have lost its name.
    IsReplaced(WorkerId, mpsc::Sender<bool>),
    /// Gets no reply while the node is not a member.
    Membership(mpsc::Sender<(NodeId, Arc<View>)>),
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
    SentMail(mpsc::Sender<SentMail>),
    HasDelivered(SentMail, mpsc::Sender<bool>),
    Order(Change),
    /// The command that gave this order has ended.
    Withdraw(Change),
    /// Leave the cluster, and then stop.
    Stop,
    /// Stop at once, for this reason.
    Fail(String),
}

/// A node's JSON, if it came in time.
pub type Answer = (NodeId, Option<Vec<u8>>);

/// Makes the node leave the cluster, and its `run` return.
#[derive(Clone)]
pub struct Stopper(pub(crate) Inbox);

impl Stopper {
    pub fn stop(&self) {
        self.0.send(Input::Stop);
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
        _ = self.waker.wake();
    }

    /// With one wake-up for them all.
    pub fn send_all(&self, mut inputs: Vec<Input>) {
        if let Some(last) = inputs.pop() {
            inputs.into_iter().for_each(|input| _ = self.sender.send(input));
            self.send(last);
        }
    }

    /// Sends an input, and waits for its reply.
    pub fn ask<T>(&self, input: impl FnOnce(mpsc::Sender<T>) -> Input) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        self.send(input(reply));
        answer.recv().ok()
    }
}
