//! Which views a view came from. A registry that goes back can give one number to two views, so a
//! higher number does not show that a view follows from another.

use std::hash::{Hash, Hasher};

use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::{Deserialize, Serialize};

use crate::View;

/// Every node reads them every beat, so they are bounded.
const ANCESTORS_KEPT: usize = 256;

/// It covers the view's own lineage, and so all of its history.
type Digest = [u8; 8];

/// The digests of the latest views before one, from its parent backwards.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<Digest>);

impl Lineage {
    /// The lineage of the view that follows `parent`, whose own this is.
    pub fn continued_by(&self, parent: &View) -> Self {
        let older = self.0.iter().copied().take(ANCESTORS_KEPT - 1);
        Self([digest(parent)].into_iter().chain(older).collect())
    }

    /// Whether `view` is the ancestor so many views before the parent. Absent if that is forgotten.
    pub fn has(&self, view: &View, before_parent: u64) -> Option<bool> {
        Some(*self.0.get(usize::try_from(before_parent).ok()?)? == digest(view))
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
