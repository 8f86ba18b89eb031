//! `moorings init` and `moorings recover`, which need no membership.

use std::{sync::mpsc, thread, time::Duration};

use moorings_control::{Command, Refusal};
use moorings_ipc::{Failure, FailureKind};
use moorings_protocol::table::Table;
use moorings_shm::awake_time;

use super::{POLL_INTERVAL, READ_WITHIN, Result};
use crate::{
    control::Log,
    failures::{not_a_member, refused},
    inbox::{Inbox, Input},
    report::{Founded, Recovered},
};

const AWAIT_LEADER_FOR: Duration = Duration::from_secs(10);
const AWAIT_VOTERS_FOR: Duration = Duration::from_secs(2);

pub fn init(log: &Log, voters: usize) -> Result<Founded> {
    carry_out(log, Command::Init { voters })?;
    let cluster = log.look(|table| table.view.cluster).ok_or_else(not_a_member)?;
    Ok(Founded { cluster: cluster.to_string() })
}

/// For a recovery, or for the acceptance of one.
pub fn recover(log: &Log, command: Command) -> Result<Recovered> {
    let gone =
        if let Command::Recover { without, .. } = &command { Some(without.len()) } else { None };
    carry_out(log, command)?;
    gone.inspect(|gone| await_voters(log, *gone));
    Ok(Recovered { in_doubt: log.standing().is_in_doubt })
}

/// A recovery leaves this node as the only voter, so until others vote, one more death stops the log again.
fn await_voters(log: &Log, gone: usize) {
    let lacks_some = move |Table { roster, view, .. }: &Table| {
        let possible = (view.members.len() + roster.arbiters.len()).saturating_sub(gone);
        roster.is_swapping() || roster.voting().count() < roster.wanted.min(possible)
    };
    let deadline = awake_time() + AWAIT_VOTERS_FOR;
    while log.look(lacks_some) == Some(true) && awake_time() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
}

/// It reads the log first, since this node may not have heard of the doubt.
pub fn accept(inbox: &Inbox, log: &Log) -> Result<Recovered> {
    let (reply, answer) = mpsc::channel();
    let has_read = |_| {
        inbox.send(Input::Read(reply.clone()));
        answer.recv_timeout(READ_WITHIN).is_ok()
    };
    let standing = log.standing();
    let follows_a_log = standing.status.has_cluster && !standing.has_halted();
    if follows_a_log && !(0..AWAIT_LEADER_FOR.as_secs() / READ_WITHIN.as_secs()).any(has_read) {
        return Err(Failure::new(FailureKind::Unavailable, Refusal::NoLeader.to_string()));
    }
    recover(log, Command::Accept)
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
