//! Operators' commands and questions. This may read the other folders, and none of them uses it.

pub mod asking;
pub mod operations;
pub mod out_of_reach;
pub mod questions;
pub mod salvage;
pub mod scribes;
pub mod streams;
pub mod survey;
