//! What the cluster keeps in the registry, and the thread that carries out the protocol's requests.
//!
//! Every record is sealed with the secret. Clusters may share a secret and ids repeat between them,
//! so leases and both kinds of name are also sealed to their cluster. The view says itself whose it is.
//!
//! The view's record starts with the wire version. A node reads the view before it writes anything,
//! so one of another version never becomes a member that the others can't talk to.

use std::{
    collections::BTreeMap,
    error::Error,
    io,
    sync::{Arc, OnceLock, mpsc},
    thread,
};

use moorings_protocol::{ClusterId, NodeId, RegistryReply, RegistryRequest, Stall, View};
use moorings_registry::{self as registry, Sealed};
use moorings_transport::VERSION;
use serde::{Serialize, de::DeserializeOwned};
use tracing::{info, warn};

use crate::{
    Config,
    inbox::{Inbox, Input},
};

pub const VIEW: &str = "view";
pub const LEASES: &str = "leases";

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
    /// Has the view.
    pub root: Sealed,
    /// A node belongs for good to the first cluster that it finds.
    own: Arc<OnceLock<Sealed>>,
}

impl Records {
    pub fn new(config: &Config) -> Self {
        Self { root: Sealed::new(config.registry.clone(), &config.secret), own: Arc::default() }
    }

    /// Has the leases and names of this node's cluster.
    pub fn own(&self) -> &Sealed {
        self.own.get().expect("only a member has a lease or workers, and it has read a view")
    }

    pub fn view(&self) -> Result<Option<View>> {
        self.root.get(VIEW)?.map(|bytes| decode_view(&bytes)).transpose()
    }

    pub fn swap_view(&self, from: Option<&View>, to: &View) -> Result<bool> {
        swap(&self.root, VIEW, from.map(|from| (VERSION, from)), Some((VERSION, to)))
    }

    fn of(&self, cluster: ClusterId) -> Sealed {
        self.root.within(&cluster.to_string())
    }
}

pub fn lease_key(node: NodeId) -> String {
    format!("{LEASES}/{node}")
}

pub fn get<T: DeserializeOwned>(sealed: &Sealed, key: &str) -> Result<Option<T>> {
    sealed.get(key)?.map(|bytes| decode(&bytes)).transpose()
}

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

pub fn start(records: Records, inbox: Inbox) -> io::Result<mpsc::Sender<RegistryRequest>> {
    let (requests, pending) = mpsc::channel();
    let (mut reader, mut health) = (Reader { records, last_view: None }, Health::default());
    thread::Builder::new().name("registry".into()).spawn(move || {
        for request in pending {
            let is_read = matches!(request, RegistryRequest::Read);
            let reply = reader.carry_out(request);
            // This node has nothing to lose yet, and is the likely cause.
            if reader.last_view.is_none()
                && let Some(why) = why_unfit_to_join(&reply)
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

fn why_unfit_to_join(reply: &Result<RegistryReply>) -> Option<String> {
    match reply {
        Err(error) if error.is::<WrongVersion>() => Some(error.to_string()),
        _ => is_forged(reply).then(|| WRONG_SECRET.into()),
    }
}

fn is_forged(reply: &Result<RegistryReply>) -> bool {
    let error = reply.as_ref().err().and_then(|error| error.downcast_ref());
    matches!(error, Some(registry::Error::Forged(_)))
}

#[derive(Default)]
struct Health {
    reads_fail: bool,
    /// A registry that is full can still be read, and has not recovered by that.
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

struct Reader {
    records: Records,
    /// The view is read every beat and seldom changes, so it is decoded only when it has.
    last_view: Option<(Vec<u8>, Arc<View>)>,
}

impl Reader {
    fn carry_out(&mut self, request: RegistryRequest) -> Result<RegistryReply> {
        match request {
            RegistryRequest::Read => self.read(),
            RegistryRequest::SwapLease { node, from, to } => {
                swap(self.records.own(), &lease_key(node), from, to).map(RegistryReply::Swapped)
            }
            RegistryRequest::SwapView { from, to } => {
                self.records.swap_view(from.as_deref(), &to).map(RegistryReply::Swapped)
            }
        }
    }

    fn read(&mut self) -> Result<RegistryReply> {
        let (view, mut leases) = (self.read_view()?, BTreeMap::new());
        if let Some(view) = &view {
            let cluster = self.records.of(view.cluster);
            for (node, lease) in cluster.list(LEASES)? {
                leases.insert(node.parse()?, decode(&lease)?);
            }
            self.records.own.get_or_init(|| cluster);
        }
        Ok(RegistryReply::Read { view, leases })
    }

    fn read_view(&mut self) -> Result<Option<Arc<View>>> {
        let Some(bytes) = self.records.root.get(VIEW)? else { return Ok(None) };
        if self.last_view.as_ref().is_none_or(|(last, _)| *last != bytes) {
            let view = Arc::new(decode_view(&bytes)?);
            self.last_view = Some((bytes, view));
        }
        Ok(self.last_view.as_ref().map(|(_, view)| view.clone()))
    }
}
