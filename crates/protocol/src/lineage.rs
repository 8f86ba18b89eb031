//! Which views a view came from. A registry that goes back can give one number to two views, so a
//! higher number does not show that a view follows from another.
//!
//! A view knows only its latest ancestors. The rest are in the registry's **annals**: before anyone builds
//! on one of every 128 views, it files that view's lineage under that view's digest.

use std::hash::{Hash, Hasher};

use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::{Deserialize, Serialize};

use crate::View;

/// Every node reads them every beat, so they are bounded.
const ANCESTORS_KEPT: usize = 256;

/// Half of that, so that annals which are begun afresh reach back some way before their beginning.
const FILED_EVERY: u64 = ANCESTORS_KEPT as u64 / 2;

/// It covers the view's own lineage, and so all of its history.
pub type Digest = [u8; 8];

/// The digests of the latest views before one, from its parent backwards.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Vec<Digest>);

impl Lineage {
    /// The lineage of the view that follows `parent`, whose own this is.
    pub(crate) fn continued_by(&self, parent: &View) -> Self {
        let older = self.0.iter().copied().take(ANCESTORS_KEPT - 1);
        Self([digest(parent)].into_iter().chain(older).collect())
    }

    /// Whether `view` is the ancestor so many views before the parent. Absent if that is forgotten.
    pub(crate) fn has(&self, view: &View, before_parent: u64) -> Option<bool> {
        Some(self.ancestor(before_parent)? == digest(view))
    }

    /// For the lineage of the view with this number: its ancestors that have entries in the annals.
    pub fn filed_before(&self, number: u64) -> impl Iterator<Item = (u64, Digest)> {
        let ancestors = (1..number).rev().zip(self.0.iter().copied());
        ancestors.filter(|(number, _)| number.is_multiple_of(FILED_EVERY))
    }

    fn ancestor(&self, before_parent: u64) -> Option<Digest> {
        self.0.get(usize::try_from(before_parent).ok()?).copied()
    }
}

impl View {
    /// What must be in the annals before a view that follows this one is written.
    pub fn entry_for_annals(&self) -> Option<(Digest, Lineage)> {
        self.number.is_multiple_of(FILED_EVERY).then(|| (digest(self), self.lineage.clone()))
    }

    /// See [`Lineage::filed_before`].
    pub fn filed_ancestors(&self) -> impl Iterator<Item = (u64, Digest)> {
        self.lineage.filed_before(self.number)
    }

    /// Like [`Self::descends_from`], however far back. False too if the annals lack an entry.
    pub fn traces_back_to<E>(
        &self,
        earlier: &View,
        mut annals: impl FnMut(Digest) -> Result<Option<Lineage>, E>,
    ) -> Result<bool, E> {
        if let Some(verdict) = self.descends_from(earlier) {
            return Ok(verdict);
        }
        let reach = ANCESTORS_KEPT as u64;
        let last_to_know = (earlier.number + reach) / FILED_EVERY * FILED_EVERY;
        let (mut number, mut lineage) = (self.number, self.lineage.clone());
        while number > earlier.number + reach {
            let filed = (number - reach).next_multiple_of(FILED_EVERY).max(last_to_know);
            let Some(key) = lineage.ancestor(number - 1 - filed) else { return Ok(false) };
            let Some(entry) = annals(key)? else { return Ok(false) };
            (number, lineage) = (filed, entry);
        }
        Ok(lineage.has(earlier, number - 1 - earlier.number) == Some(true))
    }
}

/// Nothing, so that the model checks meet a view once, however many ways lead to it.
impl Hash for Lineage {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl std::fmt::Debug for Lineage {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:02x?}", self.0.first())
    }
}

/// Only nodes can seal a view, so this need tell apart only views that honest nodes have made.
fn digest(view: &View) -> Digest {
    let bytes = postcard::to_stdvec(view).expect("a view is plain data");
    crc_fast::checksum(Crc64Nvme, &bytes).to_le_bytes()
}
