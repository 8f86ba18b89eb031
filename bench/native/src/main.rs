//! The native workers of `moorings bench --native`, which starts one process for each.
//!
//! [`Play`] takes the place of a Python worker in `counts`, `bytes` and `steps`. [`Relay`] runs the
//! chains of `relay`, beside one.
//!
//! One copy of the Python benchmark drives both this build and the baseline's, which has only
//! [`Relay`]. That is why it keeps its own flags and lines.

mod counts;
mod parent;
mod part;
mod player;
mod relay;
mod script;

use std::{error::Error, time::Duration};

use clap::Parser;
use moorings_client::Wait;
use player::Play;
use relay::Relay;

const BATCH: usize = 256;

/// Outlasts an expulsion. An exchange that needs longer has failed.
const PATIENCE: Duration = Duration::from_secs(40);

fn patience() -> Wait<'static> {
    Wait::at_most(PATIENCE)
}

/// A native worker. `moorings bench --native` starts these.
#[derive(Parser)]
enum Command {
    Play(Play),
    Relay(Relay),
}

fn main() -> Result<(), Box<dyn Error>> {
    match Command::parse() {
        Command::Play(play) => play.run(),
        Command::Relay(relay) => relay.run(),
    }
}
