//! `moorings init` and `moorings recover`, which need no membership.

use moorings_control::{Command, Refusal};
use moorings_ipc::{Failure, FailureKind};

use super::Result;
use crate::{
    control::Log,
    failures::{not_a_member, refused},
    report::{Founded, Recovered},
};

pub fn init(log: &Log, voters: usize) -> Result<Founded> {
    carry_out(log, Command::Init { voters })?;
    let cluster = log.look(|table| table.view.cluster).ok_or_else(not_a_member)?;
    Ok(Founded { cluster: cluster.to_string() })
}

/// For a recovery, or for the acceptance of one.
pub fn recover(log: &Log, command: Command) -> Result<Recovered> {
    carry_out(log, command)?;
    Ok(Recovered { in_doubt: log.standing().is_in_doubt })
}

fn carry_out(log: &Log, command: Command) -> Result<()> {
    let verdict = log.command(command).ok_or_else(not_a_member)?;
    verdict.map(drop).map_err(|refusal| match refusal {
        Refusal::NoLeader | Refusal::Unfinished(_) => {
            Failure::new(FailureKind::Unavailable, refusal.to_string())
        }
        _ => refused(refusal.to_string()),
    })
}
