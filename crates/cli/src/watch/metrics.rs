//! The cluster's status in Prometheus's text format.

use std::fmt::Write;

use moorings_daemon::report::{BrokenPair, CursorStatus, HostStatus, Status, StreamStatus};

/// A name, what it means, and how to read it. Counters are those whose names end in `_total`.
type Metric<Of = HostStatus> = (&'static str, &'static str, fn(&Of) -> u64);

const FOR_THE_CLUSTER: &[Metric<Status>] = &[
    ("unavailable_values", "Values that are held, and have no keeper that answers.", |s| {
        s.unavailable
    }),
    ("lost_values", "Values that are held, and whose keepers have all died.", |s| s.lost_at_least),
    ("lost_is_unknown", "Whether more may be lost, until `recover --accept`.", |s| {
        s.lost.is_none().into()
    }),
    ("streams_not_shown", "Streams that have no metrics, since there are too many.", |s| {
        s.streams_not_shown
    }),
    ("frozen_nodes", "Nodes that wait for `moorings salvage`.", |s| s.log.frozen.len() as u64),
    ("absent_keepers", "Expelled hosts whose copies still count.", |s| s.absent.len() as u64),
    ("repairs", "Groups that are being copied to a new keeper.", |s| s.repairs.len() as u64),
    ("broken_pairs", "Pairs of hosts with no direct path.", |s| s.broken_pairs.len() as u64),
    ("walled_off_pairs", "Pairs of hosts that pass messages, but no values.", |s| {
        s.walled_off_pairs.len() as u64
    }),
    ("voters", "Nodes that keep the log.", |s| s.log.voters.len() as u64),
    ("missing_voters", "Voters that don't answer.", |s| s.log.missing_voters.len() as u64),
    ("has_leader", "0 while the log stands still.", |s| s.log.leader.is_some().into()),
    ("in_doubt", "Whether a recovery awaits `recover --accept`.", |s| s.log.in_doubt.into()),
    ("log_has_weak_spot", "Whether the loss of one rack or machine would stop the log.", |s| {
        s.log.log_stops_without.is_some().into()
    }),
];

const FOR_EVERY_HOST: &[Metric] =
    &[("host_up", "0 if the host is silent.", |h| h.reachable.into())];

const FOR_HOSTS_THAT_ARE_UP: &[Metric] = &[
    ("host_late", "Whether its answer did not come in time.", |h| h.late.into()),
    ("host_draining", "Whether the host is being drained.", |h| h.draining.into()),
    ("host_slow", "Whether others find the host slow, and go round it.", |h| h.slow.into()),
];

const FOR_HOSTS_THAT_ANSWERED: &[Metric] = &[
    ("memory_bytes", "What the node was given.", |h| h.counts.memory_bytes),
    ("used_bytes", "Copies, and whatever else programs have pinned.", |h| h.counts.used_bytes),
    ("stored_bytes", "Copies of values.", |h| h.counts.stored_bytes),
    ("pinned_bytes", "Behind arrays that programs have now.", |h| h.counts.pinned_bytes),
    ("warm_bytes", "Free, and kept for reuse for a few seconds, or for good if reserved.", |h| {
        h.counts.warm_bytes
    }),
    ("spilled_bytes", "Copies that are on the host's disk.", |h| h.counts.spilled_bytes),
    ("damaged_copies_total", "Spilled, and then unreadable.", |h| h.counts.damaged_copies),
    ("values", "Values that it owns, or backs up for a silent owner.", |h| h.counts.values),
    ("under_replicated_values", "Values short of a backup.", |h| h.counts.under_replicated),
    ("handles", "Handles that the host's workers hold.", |h| h.counts.handles),
    ("workers", "Live workers.", |h| h.counts.workers),
    ("silent_workers", "Workers that are missing heartbeats.", |h| h.silent_workers.len() as u64),
    ("expelled_workers_total", "Workers that the node has expelled.", |h| h.counts.expelled),
    ("handoffs_total", "Handles that the host's workers have sent.", |h| h.counts.handoffs),
    ("bookkeeping_messages_total", "Sent to keep holder lists.", |h| h.counts.bookkeeping_messages),
    ("bookkeeping_bytes_total", "Sent to keep holder lists.", |h| h.counts.bookkeeping_bytes),
];

const FOR_EVERY_STREAM: &[Metric<StreamStatus>] = &[
    ("stream_items", "Items that some cursor has yet to do.", |s| s.items),
    ("stream_appended_total", "Items that the stream has had.", |s| s.appended),
    ("stream_writers", "Open writers.", |s| s.writers),
    ("stream_waiting_writers", "Writers that wait for room.", |s| s.waiting_writers),
    ("stream_readers", "Open readers.", |s| s.readers),
];

const FOR_EVERY_CURSOR: &[Metric<CursorStatus>] = &[
    ("cursor_lag", "Items that the cursor has yet to do.", |c| c.lag),
    ("cursor_lent", "Items that the cursor's readers have.", |c| c.lent),
];

pub fn render(status: &Status) -> String {
    let mut text = String::new();
    for &(name, help, read) in FOR_THE_CLUSTER {
        introduce(&mut text, name, help);
        _ = writeln!(text, r#"moorings_{name}{{cluster="{}"}} {}"#, status.cluster, read(status));
    }
    for_hosts(&mut text, status, FOR_EVERY_HOST, |_| true);
    for_hosts(&mut text, status, FOR_HOSTS_THAT_ARE_UP, |host| host.reachable);
    // A zero for any other host would look like a counter that had been reset.
    for_hosts(&mut text, status, FOR_HOSTS_THAT_ANSWERED, HostStatus::has_answered);
    for_streams(&mut text, status);
    let (name, cluster) = ("broken_pair", &status.cluster);
    if !status.broken_pairs.is_empty() {
        introduce(&mut text, name, "Two hosts that can't reach each other directly.");
    }
    for BrokenPair { hosts: [host, peer], through } in &status.broken_pairs {
        let through = Vec::from_iter(through.iter().map(String::as_str)).join(",");
        let labels =
            format!(r#"cluster="{cluster}",host="{host}",peer="{peer}",through="{through}""#);
        _ = writeln!(text, "moorings_{name}{{{labels}}} 1");
    }
    text
}

fn for_hosts(text: &mut String, status: &Status, metrics: &[Metric], has: fn(&HostStatus) -> bool) {
    for &(name, help, read) in metrics {
        introduce(text, name, help);
        for (id, host) in status.hosts.iter().filter(|(_, host)| has(host)) {
            let address = escaped(&host.address);
            let labels = format!(r#"cluster="{}",host="{id}",address="{address}""#, status.cluster);
            _ = writeln!(text, "moorings_{name}{{{labels}}} {}", read(host));
        }
    }
}

fn for_streams(text: &mut String, Status { cluster, streams, .. }: &Status) {
    let labels = |stream| format!(r#"cluster="{cluster}",stream="{}""#, escaped(stream));
    for &(name, help, read) in FOR_EVERY_STREAM.iter().filter(|_| !streams.is_empty()) {
        introduce(text, name, help);
        for (stream, status) in streams {
            _ = writeln!(text, "moorings_{name}{{{}}} {}", labels(stream), read(status));
        }
    }
    for &(name, help, read) in FOR_EVERY_CURSOR.iter().filter(|_| !streams.is_empty()) {
        introduce(text, name, help);
        for (stream, StreamStatus { cursors, .. }) in streams {
            for (cursor, status) in cursors {
                let labels = format!(r#"{},cursor="{}""#, labels(stream), escaped(cursor));
                _ = writeln!(text, "moorings_{name}{{{labels}}} {}", read(status));
            }
        }
    }
}

fn escaped(label: &str) -> String {
    label.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

fn introduce(text: &mut String, name: &str, help: &str) {
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    _ = writeln!(text, "# HELP moorings_{name} {help}\n# TYPE moorings_{name} {kind}");
}
