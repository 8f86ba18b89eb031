//! What a name's body says, read with no worker to hold its handles.

use std::ops::Range;

use moorings_types::{self as protocol, ValueId};
use rustc_hash::FxHashMap;

use crate::{
    Result,
    error::nonsense,
    label::{Label, Tail},
    nest::Nests,
    packing::{Parts, WithBytes},
    published::Contents,
};

/// Stands for a handle.
pub struct Value {
    /// What users call it.
    pub id: ValueId,
    pub meta: Vec<u8>,
    pub bytes: Bytes,
    tail: Tail,
}

pub enum Bytes {
    Stored(protocol::Handle),
    Carried(Vec<u8>),
}

impl Value {
    fn listed((held, label): (protocol::Handle, Label)) -> Self {
        let (id, meta) = (label.first_id(held.value), label.meta.into());
        Self { id, meta, bytes: Bytes::Stored(held), tail: label.tail }
    }

    /// Without its tail.
    pub fn nbytes(&self) -> u64 {
        let stored = match &self.bytes {
            Bytes::Stored(held) => held.size,
            Bytes::Carried(bytes) => bytes.len() as u64,
        };
        stored.saturating_sub(self.tail.len())
    }
}

/// What one name's containers hold.
pub struct Containers(Nests);

impl Containers {
    /// The handles that it was put with, in their order.
    pub fn inside(
        &mut self,
        value: &Value,
        read: impl FnOnce(ValueId, Range<u64>) -> Result<Vec<u8>>,
    ) -> Result<Vec<Value>> {
        let listed = match self.0.share(value.id) {
            true => self.0.contents(value.id).map(Value::listed).collect(),
            false => Vec::new(),
        };
        let tail = match &value.bytes {
            _ if !value.tail.has_handles() => return Ok(listed),
            Bytes::Stored(held) => read(held.value, value.nbytes()..held.size)?,
            Bytes::Carried(bytes) => bytes[value.nbytes() as usize..].into(),
        };
        let carried =
            postcard::from_bytes(&tail).map_err(|_| nonsense("what a container carries"))?;
        Ok(mingle(listed, carried))
    }
}

/// The payload and the handles.
pub fn open(body: &[u8]) -> Option<(&[u8], Vec<Value>, Containers)> {
    let (Contents { handles: held, layout }, rest) = postcard::take_from_bytes(body).ok()?;
    let Parts { with_bytes, graph, outer, labels: mut rest } = Parts::read(&held, rest, layout)?;
    let mut listed = Vec::new();
    for &next in outer {
        let label;
        (label, rest) = postcard::take_from_bytes(rest).ok()?;
        listed.push(Value::listed((next, label)));
    }
    let (values, mut nests) = (mingle(listed, with_bytes), Nests::default());
    if let Some(graph) = graph {
        nests.unpack(graph, &mut Vec::new(), |nests| {
            values.iter().for_each(|it| _ = nests.share(it.id));
        });
    }
    Some((rest, values, Containers(nests)))
}

fn mingle(listed: Vec<Value>, carried: Vec<WithBytes>) -> Vec<Value> {
    let (mut listed, mut all) = (listed.into_iter(), Vec::new());
    let mut first_bytes = FxHashMap::default();
    for WithBytes { place, id, tail, meta, bytes } in carried {
        all.extend(listed.by_ref().take(place.saturating_sub(all.len())));
        let bytes = Bytes::Carried(first_bytes.entry(id).or_insert(bytes).to_vec());
        all.push(Value { id, meta: meta.into(), bytes, tail });
    }
    all.extend(listed);
    all
}
