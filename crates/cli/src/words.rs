//! How sizes, ages and holders are written, in the tables and in `top` alike.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use moorings_daemon::report::{BrokenPair, HolderKind, Log, SilentWorker, Status, Ticket, Value};

pub const IN_DOUBT: &str = "the latest changes to published names may be lost, so calls about those \
    fail until you run `moorings recover --accept`";

pub fn voters(log: &Log) -> String {
    let leader = log.leader.as_ref().map_or("no leader".into(), |id| format!("leader {id}"));
    format!("voters {}, {leader}", log.voters.join(" "))
}

pub fn log_warnings(log: &Log) -> Vec<String> {
    let in_doubt = log.in_doubt.then(|| format!("in doubt after a recovery: {IN_DOUBT}"));
    let weak = log.log_stops_without.as_ref().map(|spot| {
        format!(
            "the loss of {spot} would stop the log; spread the voters with more hosts or an arbiter"
        )
    });
    let frozen = log.frozen.iter().map(|address| {
        format!(
            "the node at {address} is frozen with the last copies of some values; run `moorings \
             salvage DIR` on its host before you stop it"
        )
    });
    [log.log_trouble.clone(), in_doubt, weak].into_iter().flatten().chain(frozen).collect()
}

pub fn kind_of_holder(kind: HolderKind) -> &'static str {
    match kind {
        HolderKind::Worker => "worker",
        HolderKind::Handoff => "handoff from",
        HolderKind::Ticket => "ticket",
        HolderKind::OpenTicket => "open ticket",
        HolderKind::Published => "published name",
        HolderKind::Stream => "stream",
        HolderKind::ExpelledHost => "expelled host",
    }
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

/// A keeper's id, marked if it is silent or absent.
pub fn keeper(value: &Value, id: &String) -> String {
    if value.silent_keepers.contains(id) { format!("({id})") } else { id.clone() }
}

pub fn backups(value: &Value) -> String {
    match value.backups.is_empty() && value.under_replicated {
        true => "none yet".into(),
        false => Vec::from_iter(value.backups.iter().map(|id| keeper(value, id))).join(","),
    }
}

pub fn holder_count(value: &Value) -> String {
    value.holder_count.map_or("?".into(), |count| count.to_string())
}

/// Each pair of hosts between which groups are being copied.
pub fn repairs(status: &Status) -> Vec<String> {
    let pairs = status.repairs.iter().map(|repair| format!("{} to {}", repair.from, repair.to));
    pairs.collect::<BTreeSet<_>>().into_iter().collect()
}

pub fn broken_pair(BrokenPair { hosts: [one, other], through }: &BrokenPair) -> String {
    match Vec::from_iter(through.iter().map(String::as_str)).join(" and ") {
        thirds if thirds.is_empty() => format!("{one} and {other}, with no way round"),
        thirds => format!("{one} and {other}, going through {thirds}"),
    }
}

/// Each slow host, and who has found it so.
pub fn slow_hosts(status: &Status) -> Vec<String> {
    let slow = status.hosts.iter().filter(|(_, host)| host.slow);
    slow.map(|(id, host)| {
        let mut finders = Vec::from_iter(status.finders_of(id).map(String::as_str));
        finders.sort_by_key(|id| host_order(id));
        format!("{id} ({}), as seen from {}", host.address, finders.join(", "))
    })
    .collect()
}

pub fn age(seconds: f64) -> String {
    match seconds {
        ..120.0 => format!("{seconds:.0} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.0} h", seconds / 3600.0),
    }
}

pub fn loader_of(ticket: &Ticket) -> &str {
    ticket.worker.as_deref().unwrap_or("anyone")
}

pub fn name_or_id(worker: &SilentWorker) -> &str {
    worker.name.as_ref().unwrap_or(&worker.id)
}

/// Escapes the control characters in every text of an answer, since users chose many of those.
pub fn printable(answer: serde_json::Value) -> serde_json::Value {
    use serde_json::Value;
    let escape = |it: char| if it.is_control() { it.escape_debug().to_string() } else { it.into() };
    match answer {
        Value::String(text) => Value::String(text.chars().map(escape).collect()),
        Value::Array(items) => items.into_iter().map(printable).collect(),
        Value::Object(fields) => fields.into_iter().map(|(key, it)| (key, printable(it))).collect(),
        other => other,
    }
}

/// A key that sorts the host `n9` before `n10`.
pub fn host_order(id: &str) -> (usize, &str) {
    (id.len(), id)
}
