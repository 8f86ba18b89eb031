//! What the cluster keeps in the registry, and the thread that reads and writes it for the protocol,
//! so that the dispatcher never waits.
//!
//! Every record is sealed with the secret. Clusters may share a secret, and node ids repeat between
//! them. So the seals of leases, workers' names and published names also cover the cluster's id. The
//! view's seal can't, since the view is where a node learns that id.
//!
//! The view's record starts with the wire version. A node reads the view before it writes anything,
//! so one of another version never becomes a member that the others can't talk to.

use std::{
    collections::BTreeMap,
    error::Error,
    io,
    sync::{Arc, Mutex, mpsc},
    thread,
};

use moorings_protocol::{
    ClusterId, Host, Lease, NodeId, RegistryReply, RegistryRequest, Stall, View,
};
use moorings_registry::{self as registry, Sealed};
use moorings_transport::VERSION;
use serde::{Serialize, de::DeserializeOwned};
use tracing::{info, warn};

use crate::{
    Config,
    annals::{self, Annals},
    inbox::{Inbox, Input},
};

pub const VIEW: &str = "view";
pub const LEASES: &str = "leases";
/// The key of the token of the latest restore that wrote anything.
const RESTORE: &str = "restore";

const WRONG_SECRET: &str = "the registry's view was made with another secret or by Moorings 0.1, \
    or is forged; give every node the same --secret-file, or use an empty registry";

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster in this registry speaks wire version {0}, and this node {VERSION}; run the same \
     release of Moorings on every host, and give a new release an empty registry"
)]
struct WrongVersion(u16);

pub type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Clone)]
pub struct Records {
    /// For the view, whose seal covers no cluster's id.
    pub root: Sealed,
    /// Follows the views that this process reads, until it has written. The protocol then stalls on a
    /// view of any other.
    this_cluster: Arc<Mutex<Option<Arc<Sealed>>>>,
    standing: Arc<Mutex<Option<Standing>>>,
    pub annals: annals::Entries,
}

/// A member that is not stalled, and its lease as it last saw it.
type Standing = (NodeId, Option<Lease>);

impl Records {
    pub fn new(config: &Config) -> Self {
        Self {
            root: Sealed::new(config.registry.clone(), &config.secret),
            this_cluster: Arc::default(),
            standing: Arc::default(),
            annals: annals::Entries::default(),
        }
    }

    /// For leases and names. Panics unless a view has been read.
    pub fn of_this_cluster(&self) -> Arc<Sealed> {
        let found = self.this_cluster.lock().expect("a panic ends the node").clone();
        found.expect("only a member has a lease or workers, and it has read a view")
    }

    /// For a restore, before it asks anybody anything. It writes no more once a later one has written.
    pub fn for_a_restore(&self) -> std::result::Result<Self, registry::Error> {
        let root = self.root.in_turn(RESTORE)?;
        let this_cluster =
            Arc::new(Mutex::new(Some(Arc::new(self.of_this_cluster().beside(&root)))));
        Ok(Self { root, this_cluster, ..self.clone() })
    }

    pub fn note_standing(&self, host: &Host) {
        let me = host.node().map(|node| node.id()).filter(|_| host.stall().is_none());
        *self.standing.lock().expect("a panic ends the node") =
            me.map(|me| (me, host.seen().leases.get(&me).copied()));
    }

    /// Fails if what has just been read may be from a registry that has gone back.
    pub fn check_is_current(&self) -> std::result::Result<(), registry::Error> {
        let behind = || {
            registry::Error::Unavailable("it has lost what it held; run `moorings restore`".into())
        };
        let (me, seen) =
            (*self.standing.lock().expect("a panic ends the node")).ok_or_else(behind)?;
        let found = self.of_this_cluster().get(&lease_key(me))?;
        let is_current = found.and_then(|bytes| decode::<Lease>(&bytes).ok()) >= seen;
        is_current.then_some(()).ok_or_else(behind)
    }

    /// The names of an expelled node's workers are released, which must not pass for a take-over.
    pub fn check_is_member(&self, node: NodeId) -> Result<View> {
        let view = self.view()?.filter(|view| view.members.contains_key(&node));
        view.ok_or_else(|| "this host is no member in the registry's view".into())
    }

    pub fn view(&self) -> Result<Option<View>> {
        self.root.get(VIEW)?.map(|bytes| decode_view(&bytes)).transpose()
    }

    pub fn swap_view(&self, from: Option<&View>, to: &View) -> Result<bool> {
        swap(&self.root, VIEW, from.map(|from| (VERSION, from)), Some((VERSION, to)))
    }

    pub fn traces_back(&self, view: &View, to: &View) -> Result<bool> {
        view.traces_back_to(to, |digest| annals::read(&self.of(view.cluster), digest))
    }

    fn of(&self, cluster: ClusterId) -> Sealed {
        self.root.within(&cluster.to_string())
    }
}

pub fn lease_key(node: NodeId) -> String {
    format!("{LEASES}/{node}")
}

pub fn read_leases(sealed: &Sealed) -> Result<BTreeMap<NodeId, Lease>> {
    let found = sealed.list(LEASES)?.into_iter();
    found.map(|(node, lease)| Ok((node.parse()?, decode(&lease)?))).collect()
}

pub fn get<T: DeserializeOwned>(sealed: &Sealed, key: &str) -> Result<Option<T>> {
    sealed.get(key)?.map(|bytes| decode(&bytes)).transpose()
}

/// `from` is compared as bytes, so a `T` must always encode in the same way.
pub fn swap<T: Serialize>(
    sealed: &Sealed,
    key: &str,
    from: Option<T>,
    to: Option<T>,
) -> Result<bool> {
    let encode = |value: Option<T>| value.map(|value| postcard::to_stdvec(&value)).transpose();
    Ok(sealed.swap(key, encode(from)?.as_deref(), encode(to)?.as_deref())?)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let unreadable = "the registry holds a record that this version can't read";
    Ok(postcard::from_bytes(bytes).map_err(|_| unreadable)?)
}

fn decode_view(bytes: &[u8]) -> Result<View> {
    match postcard::take_from_bytes(bytes)? {
        (VERSION, view) => decode(view),
        (other, _) => Err(WrongVersion(other).into()),
    }
}

/// Each request gets one reply in the inbox, in order, unless this node turns out unable to join.
pub fn start(records: Records, inbox: Inbox) -> io::Result<mpsc::Sender<RegistryRequest>> {
    let (requests, pending) = mpsc::channel();
    let annals = Annals::new(records.annals.clone());
    let mut executor =
        Executor { records, last_view: None, annals, cluster: None, has_written: false };
    let mut health = Health::default();
    thread::Builder::new().name("registry".into()).spawn(move || {
        for request in pending {
            let is_read = matches!(request, RegistryRequest::Read | RegistryRequest::Trace { .. });
            let reply = executor.carry_out(request);
            // Before any view has been read, a wrong secret or version is most likely this node's
            // own, and it loses nothing by exiting.
            if executor.last_view.is_none()
                && let Some(why) = why_it_cannot_join(&reply)
            {
                return inbox.send(Input::Fail(why));
            }
            health.log_change(is_read, &reply);
            inbox.send(Input::Registry(reply.unwrap_or(RegistryReply::Failed)));
        }
    })?;
    Ok(requests)
}

pub fn log_stall(before: Option<Stall>, now: Option<Stall>) {
    match now {
        _ if now == before => {}
        Some(why) => warn!("stalled: {why}; this node keeps its values; run `moorings restore`"),
        None => info!("the registry has caught up with this node"),
    }
}

fn why_it_cannot_join(reply: &Result<RegistryReply>) -> Option<String> {
    match reply {
        Err(error) if error.is::<WrongVersion>() => Some(error.to_string()),
        _ => is_forged(reply).then(|| WRONG_SECRET.into()),
    }
}

fn is_forged(reply: &Result<RegistryReply>) -> bool {
    let error = reply.as_ref().err().and_then(|error| error.downcast_ref());
    matches!(error, Some(registry::Error::Forged(_)))
}

/// Logs when the registry begins to fail, and when it recovers.
#[derive(Default)]
struct Health {
    reads_fail: bool,
    /// Kept apart, since a full registry answers reads and refuses writes.
    writes_fail: bool,
    has_forgery: bool,
}

impl Health {
    fn log_change(&mut self, is_read: bool, reply: &Result<RegistryReply>) {
        let was_failing = self.reads_fail || self.writes_fail;
        *(if is_read { &mut self.reads_fail } else { &mut self.writes_fail }) = reply.is_err();
        let had_forgery = std::mem::replace(&mut self.has_forgery, is_forged(reply));
        match reply {
            Err(error) if self.has_forgery && !had_forgery => warn!("stalled: {error}"),
            Err(error) if !was_failing => warn!("{error}; trying again"),
            Ok(_) if was_failing && !self.reads_fail && !self.writes_fail => {
                info!("the registry answers again")
            }
            _ => {}
        }
    }
}

struct Executor {
    records: Records,
    /// The view is read every beat and seldom changes, so it is decoded only when it has.
    /// It is never cleared, so it also shows whether a view has ever been read.
    last_view: Option<(Vec<u8>, Arc<View>)>,
    annals: Annals,
    cluster: Option<ClusterId>,
    has_written: bool,
}

impl Executor {
    fn carry_out(&mut self, request: RegistryRequest) -> Result<RegistryReply> {
        self.has_written |=
            matches!(request, RegistryRequest::SwapView { .. } | RegistryRequest::SwapLease { .. });
        match request {
            RegistryRequest::Read => self.read(),
            RegistryRequest::SwapLease { node, from, to } => {
                swap(&self.records.of_this_cluster(), &lease_key(node), from, to)
                    .map(RegistryReply::Swapped)
            }
            RegistryRequest::SwapView { from, to } => {
                // A founder is of whichever cluster it reads next.
                self.cluster = self.cluster.filter(|_| from.is_some());
                if let Some((digest, lineage)) = from.as_ref().and_then(|v| v.entry_for_annals()) {
                    annals::file(&self.records.of_this_cluster(), digest, &lineage)?;
                }
                self.records.swap_view(from.as_deref(), &to).map(RegistryReply::Swapped)
            }
            RegistryRequest::Trace { view, back_to } => {
                self.records.traces_back(&view, &back_to).map(RegistryReply::Traced)
            }
        }
    }

    fn read(&mut self) -> Result<RegistryReply> {
        let (view, mut leases) = (self.read_view()?, BTreeMap::new());
        if let Some(view) = &view {
            leases = read_leases(&self.records.of(view.cluster))?;
            let ours = &self.records.of_this_cluster();
            let has_a_lease =
                self.records.standing.lock().expect("a panic ends the node").is_some();
            // The lease does not depend on it, and the next beat tries again.
            _ = self.annals.keep_up(ours, has_a_lease);
        }
        Ok(RegistryReply::Read { view, leases })
    }

    fn read_view(&mut self) -> Result<Option<Arc<View>>> {
        let Some(bytes) = self.records.root.get(VIEW)? else { return Ok(None) };
        if self.last_view.as_ref().is_none_or(|(last, _)| *last != bytes) {
            let view = Arc::new(decode_view(&bytes)?);
            if self.cluster.is_none_or(|known| known != view.cluster && !self.has_written) {
                self.cluster = Some(view.cluster);
                self.annals.clear();
                *self.records.this_cluster.lock().expect("a panic ends the node") =
                    Some(Arc::new(self.records.of(view.cluster)));
            }
            self.annals.note_view(&view);
            self.last_view = Some((bytes, view));
        }
        Ok(self.last_view.as_ref().map(|(_, view)| view.clone()))
    }
}
