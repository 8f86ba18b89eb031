//! The descriptors that the loop sleeps on, and how it tells them apart.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    sync::Arc,
};

use mio::{Interest, Poll, Token, unix::SourceFd};
use moorings_protocol::{NodeId, WorkerId};

/// Adds descriptors to the loop's set. Each leaves it when it is closed.
#[derive(Clone)]
pub struct Poller(Arc<mio::Registry>);

impl Poller {
    pub fn of(poll: &Poll) -> io::Result<Self> {
        Ok(Self(Arc::new(poll.registry().try_clone()?)))
    }

    pub fn watch(&self, file: &impl AsFd, source: Source) -> io::Result<()> {
        let interest = match source {
            Source::Link(_) => Interest::READABLE | Interest::WRITABLE,
            _ => Interest::READABLE,
        };
        self.0.register(&mut SourceFd(&file.as_fd().as_raw_fd()), source.into(), interest)
    }
}

/// What a descriptor in the poller is.
#[derive(Clone, Copy)]
pub enum Source {
    /// The doorbell or the inbox. The rings and the inputs are looked at on every turn anyway.
    Bell,
    Worker(WorkerId),
    Link(u32),
    /// A socket of a transfer that the loop makes itself.
    Transfers,
}

impl From<Source> for Token {
    fn from(source: Source) -> Token {
        let (kind, high, low) = match source {
            Source::Bell => (0, 0, 0),
            Source::Worker(WorkerId { node, index }) => (1, node.0, index),
            Source::Link(id) => (2, 0, id),
            Source::Transfers => (3, 0, 0),
        };
        Token(kind << 62 | (high as usize) << 32 | low as usize)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Source {
        let (high, low) = ((token << 2 >> 34) as u32, token as u32);
        match token >> 62 {
            0 => Source::Bell,
            1 => Source::Worker(WorkerId { node: NodeId(high), index: low }),
            2 => Source::Link(low),
            _ => Source::Transfers,
        }
    }
}
