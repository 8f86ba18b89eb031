//! Carries out the protocol's registry requests, on a thread of their own.

use std::{
    collections::BTreeMap,
    error::Error,
    io,
    sync::{Arc, mpsc},
    thread,
};

use moorings_protocol::{RegistryReply, RegistryRequest, Stall, View};
use moorings_registry::Registry;
use serde::Serialize;
use tracing::{info, warn};

use crate::{
    Config,
    inbox::{Inbox, Input},
};

const VIEW: &str = "view";
const LEASES: &str = "leases";
const FINGERPRINT: &str = "fingerprint";

const WRONG_SECRET: &str = "the cluster was founded with another secret; give every node the same \
    --secret-file, or use an empty registry";

type Result<T> = std::result::Result<T, Box<dyn Error>>;

pub fn start(config: &Config, inbox: Inbox) -> io::Result<mpsc::Sender<RegistryRequest>> {
    let (requests, pending) = mpsc::channel();
    let fingerprint = moorings_transport::fingerprint(&config.secret);
    let mut reader =
        Reader { registry: config.registry.clone(), unchecked: Some(fingerprint), last_view: None };
    thread::Builder::new().name("registry".into()).spawn(move || {
        let (mut reads_fail, mut writes_fail) = (false, false);
        for request in pending {
            let is_read = matches!(request, RegistryRequest::Read);
            let reply = match reader.has_the_right_secret() {
                Ok(true) => reader.carry_out(request),
                Ok(false) => return inbox.send(Input::Fail(WRONG_SECRET)),
                Err(error) => Err(error),
            };
            // A registry that is full can still be read, and has not recovered by that.
            let was_failing = reads_fail || writes_fail;
            *(if is_read { &mut reads_fail } else { &mut writes_fail }) = reply.is_err();
            match (&reply, was_failing, reads_fail || writes_fail) {
                (Err(error), false, _) => warn!("{error}; trying again"),
                (_, true, false) => info!("the registry answers again"),
                _ => {}
            }
            inbox.send(Input::Registry(reply.unwrap_or(RegistryReply::Failed)));
        }
    })?;
    Ok(requests)
}

pub fn log_stall(before: Option<Stall>, now: Option<Stall>) {
    match now {
        _ if now == before => {}
        Some(why) => warn!("stalled: {why}; nothing is lost, and `moorings restore` mends it"),
        None => info!("the registry has caught up with this node"),
    }
}

struct Reader {
    registry: Registry,
    /// The fingerprint of this node's secret, until it is known to be the cluster's.
    unchecked: Option<Vec<u8>>,
    /// The view is read every beat and seldom changes, so it is decoded only when it has.
    last_view: Option<(Vec<u8>, Arc<View>)>,
}

impl Reader {
    /// A node with the wrong secret must not join. It would renew its lease, and so never be
    /// expelled, while the others waited for its backups and its reports.
    fn has_the_right_secret(&mut self) -> Result<bool> {
        if let Some(ours) = &self.unchecked
            && !self.registry.swap(FINGERPRINT, None, Some(ours))?
            && self.registry.get(FINGERPRINT)?.as_ref() != Some(ours)
        {
            return Ok(false);
        }
        self.unchecked = None;
        Ok(true)
    }

    fn carry_out(&mut self, request: RegistryRequest) -> Result<RegistryReply> {
        match request {
            RegistryRequest::Read => {
                let view = self.read_view()?;
                let mut leases = BTreeMap::new();
                for (node, lease) in self.registry.list(LEASES)? {
                    leases.insert(node.parse()?, postcard::from_bytes(&lease)?);
                }
                Ok(RegistryReply::Read { view, leases })
            }
            RegistryRequest::SwapLease { node, from, to } => {
                self.swap(&format!("{LEASES}/{node}"), from, to)
            }
            RegistryRequest::SwapView { from, to } => self.swap(VIEW, from, Some(to)),
        }
    }

    fn read_view(&mut self) -> Result<Option<Arc<View>>> {
        let Some(bytes) = self.registry.get(VIEW)? else { return Ok(None) };
        if self.last_view.as_ref().is_none_or(|(last, _)| *last != bytes) {
            let view = postcard::from_bytes(&bytes)
                .map_err(|_| "the registry holds a view that this version can't read")?;
            self.last_view = Some((bytes, view));
        }
        Ok(self.last_view.as_ref().map(|(_, view)| view.clone()))
    }

    fn swap<T: Serialize>(
        &self,
        key: &str,
        from: Option<T>,
        to: Option<T>,
    ) -> Result<RegistryReply> {
        let encode = |value: Option<T>| value.map(|value| postcard::to_stdvec(&value)).transpose();
        let swapped = self.registry.swap(key, encode(from)?.as_deref(), encode(to)?.as_deref())?;
        Ok(RegistryReply::Swapped(swapped))
    }
}
