//! Real [`Control`](moorings_control::Control)s and hosts, joined in memory under virtual time.

mod feed;
mod founding;
mod judge;
mod process;
mod random;
mod rash;
mod recovery;
mod values;
mod voters;
mod world;
