//! Small clusters of the real protocol code, which move only when they are told to.
//!
//! A test can move a [`Cluster`] by hand, to replay one race. Or it can give the cluster a
//! [`Budget`] and let [`search`] try every order of every step. Either way an oracle, which knows
//! only what workers were told and which hosts have which bytes, checks the promises at each step.

mod choices;
mod cluster;
mod leases;
mod links;
mod machine;
mod nests;
mod oracle;
mod published;
mod script;
mod search;
mod shared;
mod station;
mod streams;
mod views;
mod walk;

pub use choices::{Budget, Exploration, Kind};
pub use cluster::{Cluster, Step};
pub use leases::{LeaseFaults, Leases};
pub use links::Links;
pub use machine::Op;
pub use nests::NestFlaw;
pub use published::{NameFaults, Published, Wish};
pub use search::{Model, Report, Violation, search, threads};
pub use shared::fingerprint;
pub use station::{Log, Station};
pub use streams::{Role, StreamBudget, Streams};
pub use walk::wander;

use moorings_protocol::{Flaw, Profile, Settings};

/// The default settings, with a rule left out if one is given.
pub fn settings(flaw: Option<Flaw>) -> Settings {
    #[cfg(not(debug_assertions))]
    assert!(flaw.is_none(), "a release build has no flaws");
    Settings {
        #[cfg(debug_assertions)]
        flaw,
        ..Settings::default()
    }
}

/// A host that has no rack, and shares its address, token and store with no other number's.
pub fn profile(number: usize) -> Profile {
    let (token, store) = ((number as u64) << 32, number as u64);
    Profile {
        address: format!("host{number}"),
        rack: None,
        token,
        store,
        seat: 0,
        store_bytes: u64::MAX,
    }
}
