//! Where values live: the view and its groups, choosing keepers, and having the bytes here.

pub(crate) mod barrier;
pub mod choosing;
pub(crate) mod companions;
pub mod copies;
pub mod group_set;
pub mod openings;
pub(crate) mod racks;
pub mod readiness;
pub mod reopening;
pub mod view;
pub mod wishes;
