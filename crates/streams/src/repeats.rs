//! Telling a repeat of a call that has returned from another object, which must not be dropped in silence.

use moorings_client::Handle;

/// Of an object's bytes and values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Fingerprint(usize, u32);

impl Fingerprint {
    pub fn of(payload: &[u8], handles: &[&Handle]) -> Self {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(payload);
        handles.iter().for_each(|it| std::hash::Hash::hash(&it.first_id(), &mut hasher));
        Self(payload.len(), hasher.finalize())
    }
}
