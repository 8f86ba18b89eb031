//! Finding a worker by its name or id.

use moorings_ipc::{Address, Call, Outcome};
use moorings_types::WorkerId;

use crate::{Error, ErrorKind, Result, Wait, Worker, error::nonsense, session::Peers};

/// A worker to address.
#[derive(Clone, Copy, Debug)]
pub enum To<'a> {
    Id(WorkerId),
    /// A name, or an id as [`Worker::id`] writes it.
    Text(&'a str),
}

impl From<WorkerId> for To<'_> {
    fn from(id: WorkerId) -> Self {
        Self::Id(id)
    }
}

impl<'a> From<&'a str> for To<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text)
    }
}

impl<'a> From<&'a String> for To<'a> {
    fn from(text: &'a String) -> Self {
        Self::Text(text)
    }
}

impl Peers {
    pub(crate) fn find(&self, to: To) -> Option<WorkerId> {
        match to {
            To::Id(id) => self.live.contains(&id).then_some(id),
            To::Text(text) => self.by_text.get(text).copied(),
        }
    }
}

/// The cluster and the worker, if `text` is an id rather than a name.
pub(crate) fn parse_id(text: &str) -> Option<(u64, WorkerId)> {
    let (cluster, worker) = text.split_once('-').filter(|(cluster, _)| cluster.len() == 16)?;
    Some((u64::from_str_radix(cluster, 16).ok()?, worker.parse().ok()?))
}

impl Worker {
    /// The live worker that `to` means. The answer is remembered until that worker goes.
    pub fn resolve<'a>(&self, to: impl Into<To<'a>>, wait: Wait) -> Result<WorkerId> {
        let (to, session) = (to.into(), self.session());
        session.check()?;
        if let Some(id) = session.notices().peers.find(to) {
            return Ok(id);
        }
        let call = Call::Resolve(self.address_of(to)?);
        let Outcome::Worker(id) = session.call(call, "the receiver to be found", wait)? else {
            return Err(nonsense("the node's answer about a worker"));
        };
        let peers = &mut session.notices().peers;
        if let To::Text(text) = to
            && peers.live.contains(&id)
        {
            peers.by_text.insert(text.into(), id);
        }
        Ok(id)
    }

    fn address_of(&self, to: To) -> Result<Address> {
        match to {
            To::Id(id) => Ok(Address::Id(id)),
            To::Text(text) => match parse_id(text) {
                None => Ok(Address::Name(text.into())),
                Some((cluster, id)) if cluster == self.cluster().0 => Ok(Address::Id(id)),
                Some(_) => Err(Error::new(
                    ErrorKind::PeerGone,
                    format!("worker {text} is in another cluster; connect both to the same one"),
                )),
            },
        }
    }
}
