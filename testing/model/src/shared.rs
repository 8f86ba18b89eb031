//! Most of a state is the same as its parent's, so its parts are shared and hashed only once.

use std::{
    hash::{Hash, Hasher},
    ops::Deref,
    sync::Arc,
};

/// Among 100 million states, the chance that any two share a fingerprint is 1 in 3,700.
pub fn fingerprint(value: &impl Hash) -> u64 {
    // Any fixed seeds will do. These are the first digits of pi.
    const SEEDED: ahash::RandomState = ahash::RandomState::with_seeds(
        0x243f_6a88_85a3_08d3,
        0x1319_8a2e_0370_7344,
        0xa409_3822_299f_31d0,
        0x082e_fa98_ec4e_6c89,
    );
    SEEDED.hash_one(value)
}

#[derive(Clone, Debug)]
pub(crate) struct Shared<T> {
    value: Arc<T>,
    fingerprint: u64,
}

impl<T: Clone + Hash> Shared<T> {
    pub fn new(value: T) -> Self {
        Self { fingerprint: fingerprint(&value), value: Arc::new(value) }
    }

    pub fn edit<R>(&mut self, edit: impl FnOnce(&mut T) -> R) -> R {
        let result = edit(Arc::make_mut(&mut self.value));
        self.fingerprint = fingerprint(&*self.value);
        result
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.fingerprint);
    }
}
