//! How other threads reach the loop.

use std::{
    os::unix::net::UnixStream,
    sync::{Arc, mpsc},
};

use moorings_protocol::{Change, NodeId, RegistryReply, View, WorkerId};
use tokio::sync::Notify;

use crate::{survey::Question, workers::Attached};

pub enum Input {
    Transport(moorings_transport::Event),
    Registry(RegistryReply),
    /// What the registry says that a name means.
    Name(String, Result<Option<WorkerId>, moorings_registry::Error>),
    RoomFreed,
    Attach {
        socket: UnixStream,
        name: Option<String>,
        reply: mpsc::Sender<Attached>,
    },
    /// Gets no reply while the node is not a member.
    Membership(mpsc::Sender<(NodeId, Arc<View>)>),
    Ask {
        nodes: Vec<NodeId>,
        question: Question,
        reply: mpsc::Sender<Answers>,
    },
    Order(Change),
    /// Leave the cluster, and then stop.
    Stop,
    /// Stop at once, for this reason.
    Fail(&'static str),
}

/// Each node's JSON, if it came in time.
pub type Answers = Vec<(NodeId, Option<Vec<u8>>)>;

#[derive(Clone)]
pub struct Inbox {
    sender: mpsc::Sender<Input>,
    /// Costs no system call when the sender is a pull on the loop's own thread.
    arrival: Arc<Notify>,
}

impl Inbox {
    pub fn new() -> (Self, mpsc::Receiver<Input>) {
        let (sender, inputs) = mpsc::channel();
        (Self { sender, arrival: Arc::default() }, inputs)
    }

    pub fn send(&self, input: Input) {
        // It fails only once the loop has ended.
        _ = self.sender.send(input);
        self.arrival.notify_one();
    }

    /// Ends once something has been sent since it last did.
    pub async fn arrival(&self) {
        self.arrival.notified().await;
    }

    /// Sends an input, and waits for its reply.
    pub fn ask<T>(&self, input: impl FnOnce(mpsc::Sender<T>) -> Input) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        self.send(input(reply));
        answer.recv().ok()
    }
}
