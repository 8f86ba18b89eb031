//! The C library. The comments on its public items become those of `include/moorings.h`.

#![allow(unsafe_code, non_camel_case_types)]
// Every function has the same contract, C's usual one: see `arguments`.
#![allow(clippy::missing_safety_doc)]

mod arguments;
mod body;
mod elements;
mod global_arrays;
mod layout;
mod messages;
mod plans;
mod published;
mod requests;
mod saves;
mod status;
mod step_values;
mod steps;
mod streams;
mod tables;
mod values;
mod workers;

pub use arguments::MOORINGS_FOREVER;
