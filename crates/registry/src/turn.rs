//! A run of swaps that ends for good once another such run has begun to write.
//!
//! A swap from an absent key can't tell "never written" from "written and removed again", so a writer
//! that was paused would undo what happened meanwhile. A turn therefore puts a random token under a key
//! before its first swap, and makes each swap only while the token is there.

use std::sync::{Arc, Mutex, PoisonError};

use crate::{Backend, Condition, Error, Key, Page, Registry};

#[derive(Debug)]
struct Turn {
    inner: Arc<dyn Backend>,
    key: &'static str,
    token: [u8; 16],
    /// What the key had when the turn began, and the token once that has been written.
    found: Mutex<Option<Vec<u8>>>,
}

impl Registry {
    /// The same registry, whose swaps fail once another turn with this key has written after this call.
    /// A turn that swaps nothing writes nothing.
    pub fn in_turn(&self, key: &'static str) -> Result<Registry, Error> {
        let mut token = [0; 16];
        getrandom::fill(&mut token).map_err(|error| Error::Unavailable(error.to_string()))?;
        let found = Mutex::new(self.get(key)?);
        Ok(Registry(Arc::new(Turn { inner: self.0.clone(), key, token, found })))
    }
}

impl Backend for Turn {
    fn get(&self, key: Key) -> Result<Option<Vec<u8>>, Error> {
        self.inner.get(key)
    }

    fn list(&self, folder: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        self.inner.list(folder)
    }

    fn page(&self, folder: &str, after: Option<&str>) -> Result<Page, Error> {
        self.inner.page(folder, after)
    }

    fn prefix(&self) -> &str {
        self.inner.prefix()
    }

    fn swap(&self, key: Key, expected: Option<&[u8]>, new: Option<&[u8]>) -> Result<bool, Error> {
        let own = Condition { key: Key::parse(self.key)?, value: &self.token };
        let mut found = self.found.lock().unwrap_or_else(PoisonError::into_inner);
        if found.as_deref() != Some(own.value) {
            if !self.inner.swap(own.key, found.as_deref(), Some(own.value))? {
                return Err(Error::Overtaken);
            }
            *found = Some(own.value.to_vec());
        }
        let is_done = self.inner.swap_while(own, key, expected, new)?;
        if is_done || own.holds_in(&*self.inner)? { Ok(is_done) } else { Err(Error::Overtaken) }
    }
}
