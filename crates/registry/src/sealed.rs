//! Records that nobody can make without the cluster's secret.
//!
//! A record is its contents followed by a seal: an HMAC-SHA-256 of its key (folder and name) and those
//! contents. So it means nothing under any other key. The same contents always give the same record,
//! which lets the registry go on comparing them.
//!
//! A seal hides nothing, and does not show that a record is the latest. Callers must notice an old
//! one that has been put back, as nodes do by the numbers in views and leases.

use aws_lc_rs::hmac;

use crate::{Error, Key, Registry, check_word};

const SEAL_BYTES: usize = 32;

/// A [`Registry`] that seals what it writes. Reading a wrong seal gives [`Error::Forged`].
#[derive(Clone, Debug)]
pub struct Sealed {
    registry: Registry,
    sealer: hmac::Key,
}

impl Sealed {
    pub fn new(registry: Registry, secret: &[u8]) -> Self {
        // Clusters in one etcd differ in this prefix. Other registries have none, so a directory may move.
        let prefix = registry.0.prefix().to_owned();
        let sealer = hmac::Key::new(hmac::HMAC_SHA256, secret);
        Self { registry, sealer }.within("moorings registry").within(&prefix)
    }

    /// The same registry, with seals that are valid in this scope alone, such as one cluster's id.
    /// A record from any other scope looks forged, and `remove_forgery` would remove it.
    pub fn within(&self, scope: &str) -> Self {
        let derived = hmac::sign(&self.sealer, &signed_text("", scope.as_bytes()));
        let sealer = hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref());
        Self { registry: self.registry.clone(), sealer }
    }

    /// See [`Registry::in_turn`]. The token has no seal, since a forged one can only end a turn.
    pub fn in_turn(&self, key: &'static str) -> Result<Self, Error> {
        Ok(Self { registry: self.registry.in_turn(key)?, sealer: self.sealer.clone() })
    }

    /// This one's seals, in the other's turn.
    pub fn beside(&self, other: &Self) -> Self {
        Self { registry: other.registry.clone(), sealer: self.sealer.clone() }
    }

    pub fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        self.registry.get(key)?.map(|record| self.verify(key, &record)).transpose()
    }

    pub fn list(&self, folder: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let verify = |(name, record): (String, Vec<u8>)| {
            self.verify(&format!("{folder}/{name}"), &record).map(|contents| (name, contents))
        };
        self.registry.list(folder)?.into_iter().map(verify).collect()
    }

    /// For a folder of any size. Each page is verified before the next is read, so only records that
    /// were made with the secret can take up memory.
    pub fn list_in_pages(&self, folder: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let mut found = Vec::new();
        self.visit_in_pages(folder, |name, record| {
            let contents = self.verify(&format!("{folder}/{name}"), record)?;
            found.push((name.to_owned(), contents));
            Ok(())
        })?;
        Ok(found)
    }

    /// Like [`Self::remove_forgeries_in`], for a folder of any size.
    pub fn remove_forgeries_in_pages(&self, folder: &str) -> Result<usize, Error> {
        let mut removed = 0;
        self.visit_in_pages(folder, |name, record| {
            removed += self.remove_if_forged(Key { folder: Some(folder), name }, record)?;
            Ok(())
        })?;
        Ok(removed)
    }

    fn visit_in_pages(
        &self,
        folder: &str,
        mut visit: impl FnMut(&str, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        check_word(folder)?;
        let mut after = None;
        loop {
            let (mut page, has_more) = self.registry.0.page(folder, after.as_deref())?;
            page.iter().try_for_each(|(name, record)| visit(name, record))?;
            match page.pop().filter(|_| has_more) {
                Some((last, _)) => after = Some(last),
                None => return Ok(()),
            }
        }
    }

    /// A forgery equals no `expected`, so it stays until `moorings restore` removes it.
    pub fn swap(
        &self,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, Error> {
        let [expected, new] =
            [expected, new].map(|contents| contents.map(|contents| self.seal(key, contents)));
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
        let is_forged = self.verify(&key.to_string(), record).is_err();
        Ok(usize::from(is_forged && self.registry.0.swap(key, Some(record), None)?))
    }

    fn seal(&self, key: &str, contents: &[u8]) -> Vec<u8> {
        [contents, hmac::sign(&self.sealer, &signed_text(key, contents)).as_ref()].concat()
    }

    fn verify(&self, key: &str, record: &[u8]) -> Result<Vec<u8>, Error> {
        let (contents, seal) = record.split_at(record.len().saturating_sub(SEAL_BYTES));
        hmac::verify(&self.sealer, &signed_text(key, contents), seal)
            .map(|()| contents.to_vec())
            .map_err(|_| Error::Forged(key.to_owned()))
    }
}

/// The length keeps the end of the key apart from what follows. A scope's secret is the seal of its
/// name under the empty key, which [`Key::parse`] refuses, so no record gives that secret away.
fn signed_text(key: &str, contents: &[u8]) -> Vec<u8> {
    [&(key.len() as u64).to_le_bytes(), key.as_bytes(), contents].concat()
}
