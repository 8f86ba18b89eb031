//! The bytes of values, as a salvage's node finds them.

use std::{ops::Range, path::PathBuf, sync::Arc};

use moorings_client::{
    Error, ErrorKind, Result, Wait,
    layers::{Greeted, exchange, greet},
};
use moorings_ipc::{
    Purpose,
    salvage::{Ending, MOST_READ_BYTES, Remains, Request},
};
use moorings_shm::Connection;
use moorings_types::{Body, NodeId, ValueId};
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;

pub(super) struct Source {
    address: PathBuf,
    connection: Arc<Connection>,
    /// Nobody is asked for these again.
    lost: FxHashSet<ValueId>,
}

impl Source {
    pub fn open(address: PathBuf) -> Result<(Self, Remains)> {
        let Greeted { connection, answer, .. } = greet(&address, Purpose::Salvage, Wait::FOREVER)?;
        Ok((Self { address, connection, lost: FxHashSet::default() }, answer))
    }

    /// Unlike [`Self::open`], it asks no host for its names, and so waits for none.
    pub fn without(address: PathBuf, without: Vec<NodeId>) -> Result<Self> {
        let Greeted { connection, answer: (), .. } =
            greet(&address, Purpose::ReadValues { without }, Wait::FOREVER)?;
        Ok(Self { address, connection, lost: FxHashSet::default() })
    }

    /// A run at a time, so a value may be larger than any free memory. No bytes are one run too.
    pub fn runs(&mut self, value: ValueId, part: Range<u64>) -> impl Iterator<Item = Result<Body>> {
        let starts = (part.start..part.end.max(part.start + 1)).step_by(MOST_READ_BYTES as usize);
        starts.map(move |offset| {
            let read = Request::Read { value, offset, len: MOST_READ_BYTES.min(part.end - offset) };
            let bytes = if self.lost.contains(&value) { None } else { self.ask(&read)? };
            bytes.ok_or_else(|| {
                self.lost.insert(value);
                Error::new(ErrorKind::ValueLost, format!("no host that answers can give {value}"))
            })
        })
    }

    pub fn read(&mut self, value: ValueId, part: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.runs(value, part).try_for_each(|run| run.map(|it| bytes.extend(&*it)))?;
        Ok(bytes)
    }

    pub fn end(self, has_last_copies: bool) -> Result<Ending> {
        self.ask(&Request::End { has_last_copies })
    }

    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        exchange(&self.connection, &self.address, request, &mut Vec::new(), Wait::FOREVER)
    }
}
