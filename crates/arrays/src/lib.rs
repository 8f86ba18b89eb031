//! Arrays that span hosts. No node knows of them: a tile is an ordinary value.
//!
//! | module | has |
//! | --- | --- |
//! | `regions` | boxes, and which of them a selection overlaps |
//! | `elements` | the caller's own memory, and copying between any two layouts |
//! | `parts` | fetching many parts of values into that memory |
//! | `tiling` | where a global array's tiles lie, and its stored form |
//! | `wanted`, `routes` | what slices mean where axes wrap, and who gives what to whom |
//! | `team`, `plan` | the collective calls |
//! | `join` | making a team of the workers that wait under a name |
//! | `writer` | a team's steps, as the items of a stream |
//! | `calls`, `round` | when such a call is over, and its messages |
//!
//! Which call a message is of, and when a team ends, is in [`moorings_client::layers`], since the inbox sorts by those.

mod calls;
mod elements;
mod join;
mod parts;
mod plan;
mod regions;
mod round;
mod routes;
mod team;
mod tiling;
mod wanted;
mod writer;

pub use calls::{Ready, Turn};
pub use elements::{Elements, Source, Target};
pub use parts::{Part, fetch_parts};
pub use plan::{Field, Plan};
pub use regions::{Dims, Region, Span};
pub use routes::Wish;
pub use team::{Contribution, Gathered, Team, Tile};
pub use tiling::Tiling;
pub use wanted::Cut;
pub use writer::{
    FieldWriter, KnownLayouts, ReceivedStep, Step, StepField, StepParts, StepTile, TeamWriter,
    Whole,
};
