//! Starting a scribe: the worker that writes or reads this host's share of a save.
//!
//! It is a process of its own, so a shared disk that hangs can't harm the node. It ends with its
//! employer, or with this node.

use std::{
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, Stdio},
    thread,
};

use moorings_protocol::WorkerId;
use tracing::warn;

use crate::Config;

pub struct Scribes {
    socket: PathBuf,
    memory_bytes: u64,
}

impl Scribes {
    pub fn new(config: &Config) -> Self {
        Self { socket: config.socket.clone(), memory_bytes: config.memory_bytes }
    }

    /// Gives the size of this node's store, by which a load is shared out.
    pub fn start(&self, employer: WorkerId) -> Option<u64> {
        // That is this very release, even if another has been installed over it.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("moorings").args(["scribe", "--", &employer.to_string()]).arg(&self.socket);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        let run = move || command.status().inspect_err(|why| warn!("can't start a scribe: {why}"));
        thread::Builder::new().name("scribe".into()).spawn(run).ok().map(|_| self.memory_bytes)
    }
}
