//! How sizes, ages and holders are written, in the tables and in `top` alike.

use bytesize::ByteSize;
use moorings_node::report::{HolderKind, SilentWorker, Ticket};

pub fn kind_of_holder(kind: HolderKind) -> &'static str {
    match kind {
        HolderKind::Worker => "worker",
        HolderKind::Handoff => "handoff from",
        HolderKind::Ticket => "ticket",
        HolderKind::OpenTicket => "open ticket",
        HolderKind::Value => "value",
        HolderKind::ExpelledHost => "expelled host",
    }
}

pub fn size(bytes: Option<u64>) -> String {
    bytes.map_or_else(|| "lost".into(), |bytes| ByteSize(bytes).to_string())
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

/// A key that sorts the host `n9` before `n10`.
pub fn host_order(id: &str) -> (usize, &str) {
    (id.len(), id)
}
