//! Records that only a holder of the secret can make.
//!
//! Each is its value followed by an HMAC-SHA-256 of the whole key and the value, so it means nothing
//! under any other key. The same value always gives the same record, which lets the registry go on
//! comparing them. A seal hides nothing, and does not show that a record is the latest: callers
//! must know an old value when they see one.

use aws_lc_rs::hmac;

use crate::{Error, Key, Registry};

const SEAL_BYTES: usize = 32;

/// The calls of a [`Registry`], which fail with [`Error::Forged`] on a record with a wrong seal.
#[derive(Clone, Debug)]
pub struct Sealed {
    registry: Registry,
    sealer: hmac::Key,
}

impl Sealed {
    pub fn new(registry: Registry, secret: &[u8]) -> Self {
        let prefix = registry.0.prefix().to_owned();
        let sealer = hmac::Key::new(hmac::HMAC_SHA256, secret);
        Self { registry, sealer }.within("moorings registry").within(&prefix)
    }

    /// The same keys, with seals that hold in this scope alone.
    pub fn within(&self, scope: &str) -> Self {
        let derived = hmac::sign(&self.sealer, &signed_text("", scope.as_bytes()));
        let sealer = hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref());
        Self { registry: self.registry.clone(), sealer }
    }

    pub fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        self.registry.get(key)?.map(|record| self.open(key, &record)).transpose()
    }

    pub fn list(&self, folder: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let open = |(name, record): (String, Vec<u8>)| {
            self.open(&format!("{folder}/{name}"), &record).map(|value| (name, value))
        };
        self.registry.list(folder)?.into_iter().map(open).collect()
    }

    /// A forgery equals no `expected`, so it stays until it is removed.
    pub fn swap(
        &self,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, Error> {
        let [expected, new] = [expected, new].map(|value| value.map(|value| self.seal(key, value)));
        self.registry.swap(key, expected.as_deref(), new.as_deref())
    }

    /// Says how many it removed: one or none.
    pub fn remove_forgery(&self, key: &str) -> Result<usize, Error> {
        let record = self.registry.get(key)?;
        record.map_or(Ok(0), |record| self.remove_if_forged(Key::parse(key)?, &record))
    }

    /// Says how many it removed.
    pub fn remove_forgeries_in(&self, folder: &str) -> Result<usize, Error> {
        // A forger's name need not be one that `Key::parse` allows.
        let remove = |(name, record): &(String, Vec<u8>)| {
            self.remove_if_forged(Key { folder: Some(folder), name }, record)
        };
        self.registry.list(folder)?.iter().map(remove).sum()
    }

    fn remove_if_forged(&self, key: Key, record: &[u8]) -> Result<usize, Error> {
        let is_forged = self.open(&key.to_string(), record).is_err();
        Ok(usize::from(is_forged && self.registry.0.swap(key, Some(record), None)?))
    }

    fn seal(&self, key: &str, value: &[u8]) -> Vec<u8> {
        [value, hmac::sign(&self.sealer, &signed_text(key, value)).as_ref()].concat()
    }

    fn open(&self, key: &str, record: &[u8]) -> Result<Vec<u8>, Error> {
        let (value, seal) = record.split_at(record.len().saturating_sub(SEAL_BYTES));
        hmac::verify(&self.sealer, &signed_text(key, value), seal)
            .map(|()| value.to_vec())
            .map_err(|_| Error::Forged(key.to_owned()))
    }
}

/// The length keeps the end of the key apart from the start of the value. No key is empty, so no
/// record's seal gives away the key of a scope.
fn signed_text(key: &str, value: &[u8]) -> Vec<u8> {
    [&(key.len() as u64).to_le_bytes(), key.as_bytes(), value].concat()
}
