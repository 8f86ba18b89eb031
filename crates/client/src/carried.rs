//! The bytes of one worker's carried handles. Nodes know nothing of those handles.

use std::{collections::hash_map::Entry, sync::Arc};

use moorings_ipc::MAX_CARRIED_BYTES;
use moorings_types::ValueId;
use rustc_hash::FxHashMap;

/// By the id that users see. Handles to one value share its bytes, which go with the last.
#[derive(Default)]
pub(crate) struct Carried {
    values: FxHashMap<ValueId, Value>,
    total_bytes: u64,
}

struct Value {
    handles: usize,
    bytes: Arc<[u8]>,
}

impl Carried {
    /// Whether a fetch of this value should go on to carry it. What is received is taken regardless.
    pub fn has_room_for(&self, id: ValueId, len: u64) -> bool {
        self.total_bytes + len <= MAX_CARRIED_BYTES || self.values.contains_key(&id)
    }

    /// Counts one more handle. `bytes` are ignored if the value is carried already.
    pub fn insert(&mut self, id: ValueId, bytes: &[u8]) {
        let value = self.values.entry(id).or_insert_with(|| {
            self.total_bytes += bytes.len() as u64;
            Value { handles: 0, bytes: bytes.into() }
        });
        value.handles += 1;
    }

    /// The same for a value that is carried already.
    pub fn share(&mut self, id: ValueId) {
        self.values.get_mut(&id).expect("the bytes outlast their handles").handles += 1;
    }

    pub fn bytes(&self, id: ValueId) -> &Arc<[u8]> {
        &self.values[&id].bytes
    }

    pub fn release(&mut self, id: ValueId) {
        let Entry::Occupied(mut value) = self.values.entry(id) else {
            unreachable!("the bytes outlast their handles");
        };
        value.get_mut().handles -= 1;
        if value.get().handles == 0 {
            self.total_bytes -= value.remove().bytes.len() as u64;
            crate::nest::shrink(&mut self.values);
        }
    }
}
