//! Finding a worker by its name or id.

use std::time::{Duration, Instant};

use moorings_ipc::{Address, Call, Holder, MAX_NAME_BYTES, Outcome};
use moorings_shm::boottime;
use moorings_types::{NodeId, WorkerId};

use crate::{
    Error, ErrorKind, Result, Wait, Worker,
    error::{nonsense, refused},
    task,
    watch::ASK_AGAIN_AFTER,
};

/// So that a large team's questions don't fill the ring.
const MOST_ASKED_AT_ONCE: usize = 1024;

/// How long a put waits to learn where a consumer is. That takes one read of the log, and a put
/// waits again, up to this many times, while that has not been answered.
const LOOK_FOR_A_CONSUMER: Duration = Duration::from_millis(25);
const MOST_LOOKS: usize = 10;

/// How long puts then do without looking, if that was in vain.
const REST_AFTER_A_VAIN_LOOK: Duration = Duration::from_secs(2);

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

pub(crate) fn holder_in(outcome: Outcome) -> Result<Holder> {
    match outcome {
        Outcome::Worker(holder) => Ok(holder),
        _ => Err(nonsense("the node's answer about a worker")),
    }
}

/// Refuses what no worker can be called.
pub(crate) fn check_name(name: &str) -> Result<()> {
    match name.len() {
        1..=MAX_NAME_BYTES => Ok(()),
        len => Err(refused(format!(
            "no worker can have a name of {len} bytes; use a name of 1 to {MAX_NAME_BYTES}"
        ))),
    }
}

impl To<'_> {
    /// As against a name.
    pub fn is_id(self) -> bool {
        !matches!(self, To::Text(text) if parse_id(text).is_none())
    }
}

/// The cluster and the worker, if `text` is an id rather than a name.
pub(crate) fn parse_id(text: &str) -> Option<(u64, WorkerId)> {
    let (cluster, worker) = text.split_once('-').filter(|(cluster, _)| cluster.len() == 16)?;
    Some((u64::from_str_radix(cluster, 16).ok()?, worker.parse().ok()?))
}

impl Worker {
    /// The live worker that `to` means. The answer is remembered until that worker goes, or loses the name.
    pub fn resolve<'a>(&self, to: impl Into<To<'a>>, wait: Wait) -> Result<WorkerId> {
        let to = to.into();
        // Even a call that may not wait gives the node a moment to confirm a name, as after a suspension.
        let is_to_confirm =
            self.may_be_stale(to) && self.session().notices().peers.find(to).is_some();
        let patience = if is_to_confirm { wait.with_grace() } else { wait };
        loop {
            match self.resolve_by(to, Call::Resolve, patience) {
                // The node's limit on a wait for a name is for callers who give none.
                Err(it)
                    if it.kind == ErrorKind::PeerGone && !to.is_id() && wait.has_time_left() => {}
                result => return result,
            }
        }
    }

    /// The same, but does not wait for a name that nobody has. An id means itself, even if it has gone.
    pub fn present_holder(&self, to: To, wait: Wait) -> Result<WorkerId> {
        match self.address_of(to)? {
            Address::Id(id) => Ok(id),
            Address::Name(_) => self.resolve_by(to, Call::Holder, wait.with_grace()),
        }
    }

    /// After this, the peer is live until it is known to be gone. A node that is behind may not have
    /// heard of the peer's host, which is no news of a death, so it is asked until it has.
    pub fn keep_track_of(&self, peer: WorkerId, wait: Wait) -> Result<()> {
        loop {
            match self.resolve_by(To::Id(peer), Call::Holder, wait.with_grace()) {
                Err(error) if error.kind == ErrorKind::Unavailable => {
                    if wait.has_run_out() {
                        return Err(Error { kind: ErrorKind::Timeout, ..error });
                    }
                }
                Err(error) if error.kind != ErrorKind::PeerGone => return Err(error),
                _ => return Ok(()),
            }
        }
    }

    /// The same for many. The node is asked about them together, since a round trip to a busy node is long.
    pub fn keep_track_of_all(&self, peers: &[WorkerId], wait: Wait) -> Result<()> {
        let session = self.session();
        for peers in peers.chunks(MOST_ASKED_AT_ONCE) {
            let is_new = |peer: &&WorkerId| !session.notices().peers.live.contains(peer);
            let ask = |&peer| session.start(|| Ok(Call::Holder(Address::Id(peer))));
            let asked = peers.iter().filter(is_new).map(ask).collect::<Result<Vec<_>>>()?;
            // The node answers in order, so this waits behind them all, and the rest are then known.
            peers.iter().rev().try_for_each(|&peer| self.keep_track_of(peer, wait))?;
            drop(asked);
        }
        Ok(())
    }

    /// Whether `to` is a name that may have been taken over a second ago, unknown to the node.
    /// Ask before looking at the notices, since the node's word covers only those that it had written.
    #[inline]
    pub(crate) fn may_be_stale(&self, to: To) -> bool {
        matches!(to, To::Text(text) if self.have_names_lapsed() && parse_id(text).is_none())
    }

    /// The same for all names. They stay so while nobody on this host uses one.
    #[inline]
    pub(crate) fn have_names_lapsed(&self) -> bool {
        self.session().shared.name_lease() <= boottime()
    }

    fn resolve_by(&self, to: To, call: fn(Address) -> Call, wait: Wait) -> Result<WorkerId> {
        let session = self.session();
        session.check()?;
        let may_be_stale = self.may_be_stale(to);
        let doubts = {
            let peers = &session.notices().peers;
            if let Some(id) = peers.find(to).filter(|_| !may_be_stale) {
                return Ok(id);
            }
            peers.doubts()
        };
        let holder = loop {
            match session.call(call(self.address_of(to)?), "a worker to be found", wait) {
                // The node's limit on a wait for the log is for callers who give none.
                Err(it) if it.kind == ErrorKind::Unavailable && wait.has_time_left() => {
                    task::sleep(ASK_AGAIN_AFTER)?
                }
                answer => break holder_in(answer?)?,
            }
        };
        if let To::Text(text) = to {
            session.forget_old_holders();
            session.notices().peers.learn(text, holder, doubts);
        }
        Ok(holder.worker)
    }

    /// The hosts of those of these workers that can be found at once.
    pub(crate) fn hosts_of(&self, workers: &[To]) -> Vec<NodeId> {
        let mut hosts: Vec<NodeId> = workers.iter().filter_map(|to| self.host_of(*to)).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    fn host_of(&self, to: To) -> Option<NodeId> {
        let peers = || self.session().notices();
        if let Some(id) = peers().peers.find(to) {
            return Some(id.node);
        }
        if let Address::Id(id) = self.address_of(to).ok()? {
            return Some(id.node);
        }
        if peers().peers.next_look.is_some_and(|at| Instant::now() < at) {
            return None;
        }
        let is_unanswered =
            |error: &Error| matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Timeout);
        let mut looks =
            (0..MOST_LOOKS).map(|_| self.resolve(to, Wait::at_most(LOOK_FOR_A_CONSUMER)));
        let found =
            looks.find(|look| !look.as_ref().is_err_and(is_unanswered)).and_then(Result::ok);
        peers().peers.next_look = found.is_none().then(|| Instant::now() + REST_AFTER_A_VAIN_LOOK);
        found.map(|id| id.node)
    }

    pub(crate) fn address_of(&self, to: To) -> Result<Address> {
        match to {
            To::Id(id) => Ok(Address::Id(id)),
            To::Text(text) => match parse_id(text) {
                None => check_name(text).map(|()| Address::Name(text.into())),
                Some((cluster, id)) if cluster == self.cluster().0 => Ok(Address::Id(id)),
                Some(_) => Err(Error::new(
                    ErrorKind::PeerGone,
                    format!("worker {text} is in another cluster; connect both to the same one"),
                )),
            },
        }
    }
}
