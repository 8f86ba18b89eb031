//! The words of each failure: what happened, and what to do.

use std::fmt::Write;

use bytesize::ByteSize;
use moorings_ipc::{Call, Failure, FailureKind as Kind, Outcome};
use moorings_protocol::{
    Host, Profile, Reason, TicketKind, Unsaved, WorkerId, naming::NotClaimed, published,
};

use crate::{
    report::holder_id,
    store::copies::Copies,
    workers::{Workers, calls::Waiting},
};

/// How many holders of each value a `StoreFull` names.
const NAMED: usize = 3;

pub fn explain(reason: Reason, waiting: &Waiting) -> Failure {
    let (kind, message) = match (reason, waiting) {
        (Reason::NoBackup | Reason::BackupGone, _) | (_, Waiting::Backup { .. }) => {
            return Unsaved::NoBackup.into();
        }
        (Reason::BackupFull, _) => return Unsaved::BackupFull.into(),
        (Reason::Draining, _) => return Unsaved::Draining.into(),
        (Reason::Down, _) => (
            Kind::Unavailable,
            "every host that keeps this value has been expelled, or has a damaged copy; try again \
             when one has returned, or if they are gone for good, say so with \
             `moorings expel --dead`",
        ),
        (Reason::ValueLost, _) => (
            Kind::ValueLost,
            "every host that kept this value has died, or its spilled copy is damaged; compute it \
             again",
        ),
        (Reason::Expired, Waiting::Peers(Some(Call::Load { ticket, .. })))
            if ticket.kind == TicketKind::Reusable =>
        {
            (
                Kind::HandleExpired,
                "this reusable ticket ended when its maker left, cancelled it or let it time out, and \
                 its value is gone; ask for a new one, and keep its maker connected",
            )
        }
        (Reason::Expired, _) => (
            Kind::HandleExpired,
            "this ticket was spent, cancelled or timed out, and its value is gone; ask for a new \
             one, or make it with reusable=True",
        ),
        (Reason::PeerGone, _) => (
            Kind::PeerGone,
            "a receiver's host was expelled, so messages to it may not have arrived; send them to \
             another worker",
        ),
        (_, Waiting::Name { read: Some(_), .. }) => (
            Kind::Unavailable,
            "the cluster's log did not say in time who has that name; try again, or send to the id",
        ),
        (
            _,
            Waiting::Edition { .. }
            | Waiting::List { .. }
            | Waiting::Marks { .. }
            | Waiting::Appearance { .. },
        ) => (
            Kind::Unavailable,
            "the published names could not be read in time; try again, and look for silent hosts \
             with `moorings status`",
        ),
        (_, Waiting::Name { name, .. }) => {
            let message = format!(
                "no live worker is called {name:?}; check the name, and that it has connected"
            );
            return Failure::new(Kind::PeerGone, message);
        }
        (_, Waiting::Joiner { call: Call::Resolve(_), read: None, .. }) => {
            (Kind::PeerGone, "no node of this cluster has had that worker; check the id")
        }
        (_, Waiting::Joiner { .. }) => (
            Kind::Unavailable,
            "this host's node has not heard of that worker's host; check the id, and that the \
             node reaches the other hosts",
        ),
        (_, Waiting::Body { .. }) => (
            Kind::StoreFull,
            "the receiver's host did not take this long message in time, so it was not sent; see \
             what holds that host's memory with `moorings ls`, and try again",
        ),
        (_, Waiting::Mail) => (
            Kind::Unavailable,
            "this worker's earlier messages did not reach another host in time; try again, and \
             look for silent hosts with `moorings status`",
        ),
        (_, Waiting::Fetch(..)) => (
            Kind::Unavailable,
            "the value did not arrive in time; try again, and look for silent or full hosts with \
             `moorings status`, and for a failing disk in its keepers' logs",
        ),
        (Reason::Abandoned, Waiting::Peers(Some(Call::MakeTicket { .. }))) => (
            Kind::Timeout,
            "timed out waiting for a ticket to be saved; try again, and look for silent hosts \
             with `moorings status`",
        ),
        _ => (
            Kind::Unavailable,
            "another host did not answer in time; try again, and look for silent hosts with \
             `moorings status`",
        ),
    };
    Failure::new(kind, message)
}

pub fn unsaved(reason: Reason) -> Failure {
    match reason {
        Reason::NoBackup | Reason::BackupFull | Reason::Draining => {
            explain(reason, &Waiting::Peers(None))
        }
        _ => Unsaved::Overdue.into(),
    }
}

pub fn not_claimed(name: &str, why: NotClaimed) -> Failure {
    let message = match why {
        NotClaimed::KeptBy(holder) => {
            return refused(format!(
                "the name {name:?} belongs to worker {holder}; choose another, or take it over by \
                 connecting with replace=True (moorings_take_over in C)"
            ));
        }
        NotClaimed::Overdue => format!("could not claim the name {name:?} in time; try again"),
        NotClaimed::Unknown => format!(
            "the outcome of the claim of {name:?} is unknown, so any holder may yet lose that name; \
             connect again"
        ),
    };
    Failure::new(Kind::Unavailable, message)
}

pub fn answer_to_change(name: &str, verdict: published::Verdict) -> Result<Outcome, Failure> {
    verdict.map(Outcome::WasPublished).map_err(|failure| not_changed(name, failure))
}

pub fn not_changed(name: &str, failure: published::Failure) -> Failure {
    let outcome = match failure {
        published::Failure::Fenced => {
            return refused(format!(
                "another worker has taken this one's name, so {name:?} was left as it was; leave \
                 the work to that one"
            ));
        }
        published::Failure::IsStream => return is_stream(name),
        published::Failure::IsObject => {
            return refused(format!(
                "{name:?} is a published object, and not a stream; unpublish it first"
            ));
        }
        published::Failure::InDoubt => return in_doubt(),
        published::Failure::NotSaved(reason) => return explain(reason, &Waiting::Peers(None)),
        published::Failure::Abandoned => "was left as it was",
        published::Failure::Unknown => "may or may not have been changed",
    };
    let message = format!(
        "{name:?} {outcome}, since a host or the cluster's log was too slow; try again, and look \
         for silent hosts with `moorings status`"
    );
    Failure::new(Kind::Unavailable, message)
}

pub fn is_stream(name: &str) -> Failure {
    refused(format!(
        "{name:?} is a stream, and not a published object; open a reader or a writer, unpublish it \
         first, or use another name"
    ))
}

pub fn peer_gone(peer: WorkerId) -> Failure {
    Failure::new(Kind::PeerGone, format!("worker {peer} has left or was expelled; send to another"))
}

pub fn in_doubt() -> Failure {
    Failure::new(
        Kind::Unavailable,
        "the cluster's table is in doubt, since a recovery may have lost its latest changes; to go \
         on with what is left, run `moorings recover --accept`",
    )
}

pub fn dropped_meanwhile() -> Failure {
    let message = "a handle was dropped while a call was using it; keep it until the call returns";
    Failure::new(Kind::HandleDropped, message)
}

pub fn too_long_for(receiver: &Profile, len: u64) -> Failure {
    let message = format!(
        "a message of {} was not sent, since the whole store of its receiver's host, {}, is {}; \
         send it in parts, or give that node more --memory",
        ByteSize(len),
        receiver.address,
        ByteSize(receiver.store_bytes)
    );
    Failure::new(Kind::StoreFull, message)
}

pub fn behind_a_sent_put() -> Failure {
    let message = "this put waits for an earlier one that was sent, whose backup has no room; \
         let its receiver catch up, or give the nodes more memory";
    Failure::new(Kind::StoreFull, message)
}

pub fn last_copy_spilled() -> Failure {
    let message = "this value is lost but for a copy on this host's disk; fetch it and try again";
    Failure::new(Kind::Unavailable, message)
}

pub fn not_a_member() -> Failure {
    let message = "the node is not in a cluster now; check its log, and that it reaches the voters \
         and the other hosts";
    Failure::new(Kind::Unavailable, message)
}

pub fn refused(message: impl Into<String>) -> Failure {
    Failure::new(Kind::Refused, message)
}

pub fn store_full(len: u64, host: &Host, copies: &Copies, workers: &Workers) -> Failure {
    let usage = copies.usage();
    if len > usage.capacity {
        let (len, capacity) = (ByteSize(len), ByteSize(usage.capacity));
        let message = format!(
            "no room for {len} on this host, whose whole store is {capacity}; use smaller \
                 values, or give the node more --memory"
        );
        return Failure::new(Kind::StoreFull, message);
    }
    let (disk, remedy) = match copies.spills() {
        Some(spills) => (format!(", and {}", spills.why_no_room()), ""),
        None => (String::new(), " or a --spill-directory"),
    };
    let mut message = format!(
        "no room for {} on this host, which is using {} of {}{disk}; drop handles and fetched \
             arrays that are finished with, or give the node more --memory{remedy}",
        ByteSize(len),
        ByteSize(usage.used),
        ByteSize(usage.capacity)
    );
    let unheard: Vec<String> = host.health().unheard.iter().map(ToString::to_string).collect();
    if !unheard.is_empty() {
        _ = write!(
            message,
            ". Nothing that was sent to {} can be freed until it answers or is expelled",
            unheard.join(" or ")
        );
    }
    for (rank, &(value, size)) in copies.largest().iter().enumerate() {
        let lead = if rank == 0 { ". The largest values here:" } else { ";" };
        _ = write!(message, "{lead} {value} ({})", ByteSize(size));
        if let Some(site) = copies.origin(value).map(|o| &o.site).filter(|site| !site.is_empty()) {
            _ = write!(message, " put at {site}");
        }
        let Some(listing) = host.node().and_then(|node| node.listing(value, &[])) else {
            _ = write!(message, ", see `moorings why {value}`");
            continue;
        };
        let listed = listing.holders.iter().map(|&(node, holder, _)| {
            let id = holder_id(node, holder);
            id.parse().ok().and_then(|id| workers.name_of(id)).unwrap_or(id)
        });
        let tickets = listing.open_tickets.iter().map(|(ticket, _)| {
            match host.node().and_then(|node| node.published_name(value, *ticket)) {
                Some(name) => format!("the published name {name:?}"),
                None => format!("ticket {ticket}"),
            }
        });
        let holders: Vec<String> = listed.chain(tickets).take(NAMED).collect();
        _ = write!(message, ", held by {}", holders.join(", "));
    }
    Failure::new(Kind::StoreFull, message)
}
