//! Published names.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Published {}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OpResult {}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {}

impl Published {
    /// `from` is the member that proposed it.
    pub(super) fn apply(
        &mut self,
        _from: NodeId,
        op: &Op,
        _names: &super::names::Names,
        _effects: &mut Vec<super::Effect>,
    ) -> OpResult {
        match *op {}
    }

    pub(super) fn on_expelled(&mut self, _node: NodeId, _effects: &mut Vec<super::Effect>) {}
}
