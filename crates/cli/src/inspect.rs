//! The commands that ask a running cluster something, and print the answer.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use moorings_client::{Operation, Wait, operate};
use moorings_daemon::report::{
    self, AbsentKeeper, Counts, Expulsion, Founded, Holding, HostStatus, Inventory, Member,
    OutOfReach, PAGE, Recovered, Roll, Status, Ticket, Why,
};
use serde::de::DeserializeOwned;
use tabwriter::TabWriter;

use crate::words::{
    IN_DOUBT, age, backups, broken_pair, holder_count, host_order, keeper, kind_of_holder,
    loader_of, log_warnings, name_or_id, printable, repairs, size, slow_hosts, voters,
};

pub const ANSWER_WITHIN: Duration = Duration::from_secs(15);
const LOSS_UNCOUNTED: &str = "more may be lost: only the hosts that died knew what open tickets held there; \
    `moorings recover --accept` ends this warning";
const NAMES_UNREAD: &str = "the log has no leader or is in doubt, so published names may hold more that is unavailable or lost";
const IS_LATE: &str = "is alive, but did not answer in time";

#[derive(clap::Args)]
pub struct NodeToAsk {
    /// A node's socket [default: the usual socket]
    #[arg(long, value_name = "PATH", env = "MOORINGS_NODE")]
    node: Option<PathBuf>,
}

impl NodeToAsk {
    pub fn socket(&self) -> PathBuf {
        self.node.clone().unwrap_or_else(moorings_client::default_address)
    }
}

#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    node: NodeToAsk,
    // Gains output that a script can parse; there is nothing to measure. Off, since people read the
    // default. Turn it on in scripts. No journal entry is about it.
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

impl Target {
    /// Prints the answer as it comes, or as `show` writes it, with tabs between columns.
    fn print<T: DeserializeOwned>(
        &self,
        operation: Operation,
        show: impl FnOnce(&mut dyn Write, T) -> Result<()>,
    ) -> Result<()> {
        self.show(&self.ask(operation)?, show)
    }

    fn ask(&self, operation: Operation) -> Result<String> {
        let timeout = match operation {
            Operation::Drain | Operation::Recover { .. } => None,
            // It may have to recover the log first.
            Operation::Expel { .. } => Some(ANSWER_WITHIN * 3),
            _ => Some(ANSWER_WITHIN),
        };
        Ok(operate(Some(&self.node.socket()), operation, Wait::new(timeout))?)
    }

    fn show<T: DeserializeOwned>(
        &self,
        answer: &str,
        show: impl FnOnce(&mut dyn Write, T) -> Result<()>,
    ) -> Result<()> {
        let mut out = TabWriter::new(Vec::new());
        match self.json {
            true => writeln!(out, "{answer}")?,
            false => show(&mut out, serde_json::from_value(printable(answer.parse()?))?)?,
        }
        match io::stdout().write_all(&out.into_inner()?) {
            // A reader such as `head` has seen enough.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        }
    }
}

pub fn status(target: &Target) -> Result<()> {
    target.print(Operation::Status, |out, status: Status| {
        let mut hosts: Vec<_> = status.hosts.iter().collect();
        hosts.sort_by_key(|(id, _)| host_order(id));
        writeln!(out, "cluster {}, view {}", status.cluster, status.view)?;
        writeln!(out, "{}; --join {}\n", voters(&status.log), status.log.join.join(","))?;
        writeln!(
            out,
            "HOST\tADDRESS\tSTATE\tWORKERS\tVALUES\tHANDLES\tSTORED\tSPILLED\tPINNED\tMEMORY"
        )?;
        for (id, host) in &hosts {
            writeln!(out, "{id}\t{}\t{}\t{}", host.address, state(host), columns(&host.counts))?;
        }
        for (id, keeper) in &status.absent {
            writeln!(out, "{id}\t{}\tabsent\t\t\t\t\t\t\t", keeper.address)?;
        }
        for (id, address) in &status.log.arbiters {
            writeln!(out, "{id}\t{address}\tarbiter\t\t\t\t\t\t\t")?;
        }
        writeln!(out, "all\t\t\t{}\n", columns(&status.counts))?;

        let Counts { under_replicated, expelled, .. } = status.counts;
        let Status { unavailable, lost_at_least, .. } = status;
        let lost = status.lost.map_or(format!("unknown (at least {lost_at_least})"), |it| it.to_string());
        let at_least = if status.unavailable_is_at_least { "at least " } else { "" };
        writeln!(
            out,
            "{under_replicated} values short of a backup, {at_least}{unavailable} unavailable, \
             {lost} lost, {expelled} workers expelled"
        )?;
        for warning in log_warnings(&status.log) {
            writeln!(out, "{warning}")?;
        }
        if status.lost.is_none() {
            writeln!(out, "{LOSS_UNCOUNTED}")?;
        }
        if status.unavailable_groups > 0 {
            writeln!(
                out,
                "more may be unavailable: {} groups have no keeper that answers, and nobody else knows \
                 what open tickets hold in them",
                status.unavailable_groups
            )?;
        }
        if status.unavailable_names + status.lost_names > 0 {
            writeln!(
                out,
                "{} published names hold unavailable values, and {} lost ones; `moorings ls` lists them",
                status.unavailable_names, status.lost_names
            )?;
        }
        if status.names_unread {
            writeln!(out, "{NAMES_UNREAD}")?;
        }
        for (id, _) in hosts.iter().filter(|(_, host)| host.late) {
            writeln!(out, "{id} {IS_LATE}, so its workers and its memory are left out")?;
        }
        if status.undescribed > 0 {
            writeln!(
                out,
                "so are {} values that only such hosts could describe",
                status.undescribed
            )?;
        }
        for host in slow_hosts(&status) {
            writeln!(out, "slow host: {host}; check its link and its load, or drain it")?;
        }
        if !status.repairs.is_empty() {
            writeln!(out, "repairs under way: {}", repairs(&status).join(", "))?;
        }
        if !status.irreplaceable.is_empty() && hosts.iter().any(|(_, host)| host.late) {
            let named = status.irreplaceable.join(" or ");
            writeln!(out, "the hosts that answered could not repair the loss of {named}; ask again")?;
        } else if !status.irreplaceable.is_empty() {
            writeln!(
                out,
                "no room to repair the loss of {} within --memory; keep less, add a host, or give \
                 the nodes more --memory or a --spill-directory",
                status.irreplaceable.join(" or ")
            )?;
        }
        if status.bytes_in_one_rack > 0 {
            writeln!(
                out,
                "{} of values have all their copies in one rack; if that lasts, the hosts of other \
                 racks are slow, full or away",
                size(status.bytes_in_one_rack)
            )?;
        }
        for pair in &status.broken_pairs {
            writeln!(out, "broken pair: {}; check the network between them", broken_pair(pair))?;
        }
        for [one, other] in &status.walled_off_pairs {
            writeln!(
                out,
                "walled off: {one} and {other} pass messages, but no values; check the firewalls \
                 and the MTU between them"
            )?;
        }
        let silent = hosts.iter().filter(|(_, host)| !host.reachable).count();
        let advice = report::advice_when_outnumbered(silent, hosts.len());
        // A host that may be cut off can't tell who is gone.
        let absent = status.absent.iter().filter(|_| advice.is_none());
        for (id, AbsentKeeper { groups, down_groups, .. }) in absent {
            let trouble = if *down_groups > 0 {
                format!("{id} keeps {down_groups} groups that are down")
            } else if status.repairs.is_empty() || status.irreplaceable.contains(id) {
                format!("ticket calls wait for {id}, which keeps {groups} groups")
            } else {
                continue;
            };
            writeln!(
                out,
                "{trouble}; if it is gone for good, restart its node or run: moorings expel {id} --dead"
            )?;
        }
        for worker in hosts.iter().flat_map(|(_, host)| &host.silent_workers) {
            writeln!(out, "{} has been silent for {}", name_or_id(worker), age(worker.silent_s))?;
        }
        if let Some(advice) = advice {
            writeln!(out, "{advice}")?;
        }
        Ok(crate::streams::table(out, &status.streams, status.streams_not_shown)?)
    })
}

fn state(host: &HostStatus) -> &'static str {
    match (host.reachable, host.draining) {
        (false, _) => "silent",
        (true, _) if host.late => "late",
        (true, true) => "draining",
        (true, false) if host.slow => "slow",
        (true, false) => "up",
    }
}

fn columns(counts: &Counts) -> String {
    let Counts { workers, values, handles, .. } = counts;
    let [stored, spilled, pinned, memory] =
        [counts.stored_bytes, counts.spilled_bytes, counts.pinned_bytes, counts.memory_bytes]
            .map(ByteSize);
    format!("{workers}\t{values}\t{handles}\t{stored}\t{spilled}\t{pinned}\t{memory}")
}

pub fn workers(target: &Target) -> Result<()> {
    target.print(Operation::Workers, |out, roll: Roll| {
        writeln!(out, "WORKER\tNAME\tHOST\tADDRESS\tPID\tSTATE")?;
        for Member { id, name, host, address, pid, silent_s } in roll.workers {
            let name = name.unwrap_or_default();
            let state =
                silent_s.map_or("up".into(), |seconds| format!("silent for {}", age(seconds)));
            writeln!(out, "{id}\t{name}\t{host}\t{address}\t{pid}\t{state}")?;
        }
        if !roll.silent_hosts.is_empty() {
            let hosts = roll.silent_hosts.join(", ");
            writeln!(out, "\nno answer from {hosts}, whose workers are left out")?;
        }
        for host in roll.late_hosts {
            writeln!(out, "\n{host} {IS_LATE}, so its workers are left out")?;
        }
        Ok(())
    })
}

/// A node gives a page at a time, so that a long list neither fills it nor holds it up.
fn inventory(target: &Target, limit: usize) -> Result<Inventory> {
    let mut late_hosts = BTreeSet::new();
    let mut ask = |operation| -> Result<Inventory> {
        let mut page: Inventory = serde_json::from_str(&target.ask(operation)?)?;
        late_hosts.extend(page.late_hosts.drain(..));
        Ok(page)
    };
    let mut whole = ask(Operation::List { limit })?;
    let mut has_more = whole.values.len() == PAGE;
    while let Some(last) = whole.values.last().filter(|_| has_more && whole.values.len() < limit) {
        let page = ask(Operation::ValuesAfter { nbytes: last.nbytes, value: last.id.clone() })?;
        has_more = page.values.len() == PAGE;
        whole.values.extend(page.values);
    }
    whole.values.truncate(limit);
    if limit > PAGE && whole.tickets.len().max(whole.published.len()) == PAGE {
        // Ages move on between pages, so these come by id, and all must be seen to find the oldest.
        let mut parts: Vec<Ticket> = Vec::new();
        while let page =
            ask(Operation::TicketsAfter { ticket: parts.last().map(|t| t.id.clone()) })?
            && !page.tickets.is_empty()
        {
            parts.extend(page.tickets);
        }
        let (published, tickets) = parts.into_iter().partition(|ticket| ticket.name.is_some());
        [whole.tickets, whole.published] =
            [tickets, published].map(|all| Ticket::oldest(all, limit));
    }
    Ok(Inventory { late_hosts: late_hosts.into_iter().collect(), ..whole })
}

pub fn list(target: &Target, limit: usize) -> Result<()> {
    target.show(&serde_json::to_string(&inventory(target, limit)?)?, |out, inventory: Inventory| {
        writeln!(out, "VALUE\tSIZE\tOWNER\tBACKUP\tHOLDERS\tAGE\tPUT AT")?;
        for value in &inventory.values {
            let (id, owner) = (&value.id, keeper(value, &value.owner));
            let (backups, holder_count) = (backups(value), holder_count(value));
            let (size, age) = (size(value.nbytes), value.age_s.map(age).unwrap_or_default());
            let site = value.site.as_deref().unwrap_or_default();
            writeln!(out, "{id}\t{size}\t{owner}\t{backups}\t{holder_count}\t{age}\t{site}")?;
        }
        for (ids, state) in [
            (inventory.undescribed, "undescribed"),
            (inventory.unavailable, "unavailable"),
            (inventory.lost, "lost"),
        ] {
            ids.iter().try_for_each(|id| writeln!(out, "{id}\t{state}\t\t\t\t\t"))?;
        }
        for (names, state) in
            [(inventory.unavailable_names, "unavailable"), (inventory.lost_names, "lost")]
        {
            for name in names {
                writeln!(out, "\nThe published name {name:?} holds a value that is {state}.")?;
            }
        }
        if inventory.names_unread {
            writeln!(out, "\n{NAMES_UNREAD}")?;
        }
        if inventory.values.iter().any(|value| !value.silent_keepers.is_empty()) {
            writeln!(out, "\nA host in brackets is silent or absent.")?;
        }
        for host in inventory.late_hosts {
            writeln!(
                out,
                "\n{host} {IS_LATE}, so its values' holders and its tickets are left out."
            )?;
        }
        if !inventory.tickets.is_empty() {
            writeln!(out, "\nTICKET\tSIZE\tFOR\tAGE")?;
        }
        for ticket in inventory.tickets {
            let (size, age) = (size(ticket.nbytes), age(ticket.age_s));
            writeln!(out, "{}\t{size}\t{}\t{age}", ticket.id, loader_of(&ticket))?;
        }
        if !inventory.published.is_empty() {
            writeln!(out, "\nPUBLISHED AS\tSIZE\tAGE")?;
        }
        for ticket in inventory.published {
            let (size, age) = (size(ticket.nbytes), age(ticket.age_s));
            writeln!(out, "{}\t{size}\t{age}", ticket.name.unwrap_or_default())?;
        }
        crate::streams::table(out, &inventory.streams, inventory.streams_not_shown)?;
        Ok(crate::streams::sizes(out, &inventory.stream_bytes)?)
    })
}

pub fn why(target: &Target, value: String) -> Result<()> {
    target.print(Operation::Why { value }, |out, why: Why| {
        let may_have_more_holders =
            why.value.iter().any(|value| value.holder_count.is_none())
                || why.out_of_reach.as_ref().is_some_and(|it| it.may_have_more_holders);
        let holders = match (why.value, why.out_of_reach) {
            (Some(value), out_of_reach) => {
                let site = value.site.map(|site| format!(", put at {site}")).unwrap_or_default();
                writeln!(out, "{}: {}, owned by {}{site}", why.id, size(value.nbytes), value.owner)?;
                if out_of_reach.is_some_and(|it| it.lost) {
                    writeln!(out, "it is lost: no host that keeps it has a good copy")?;
                }
                if !value.silent_keepers.is_empty() {
                    let keepers = value.silent_keepers.join(", ");
                    writeln!(out, "short of a backup: no answer from {keepers}")?;
                }
                value.holders
            }
            (None, Some(OutOfReach { lost: true, holders, .. })) => {
                writeln!(out, "{} is lost: every host that kept it has died", why.id)?;
                holders
            }
            (None, Some(OutOfReach { keepers, holders, .. })) => {
                writeln!(
                    out,
                    "{} is unavailable: no answer from {}, where it is kept\n\
                     it is back when one returns; if they are gone for good, see `moorings expel --help`",
                    why.id,
                    keepers.join(" or ")
                )?;
                holders
            }
            (None, None) => {
                // Nothing is remembered of a freed value, so the two can't be told apart.
                let either = "either it has been freed, or there never was one";
                writeln!(out, "no stored value has the id {}: {either}", why.id)?;
                return Ok(writeln!(out, "handles may still carry its bytes; `moorings ls` lists the stored values, and names it \
                     beside any that was put again from it")?);
            }
        };
        if may_have_more_holders {
            writeln!(out, "it may have more holders, on hosts that are silent or late")?;
        }
        writeln!(out, "\nHELD BY\tID\tNAME\tHOST\tFOR")?;
        for Holding { kind, id, name, host, address, age_s } in holders {
            let (name, address) = (name.unwrap_or_default(), address.unwrap_or_default());
            let (kind, age) = (kind_of_holder(kind), age(age_s));
            writeln!(out, "{kind}\t{id}\t{name}\t{host} {address}\t{age}")?;
        }
        Ok(())
    })
}

pub fn cancel(target: &Target, ticket: String) -> Result<()> {
    target.print(Operation::Cancel { ticket: ticket.clone() }, |out, answer: serde_json::Value| {
        ensure!(
            answer["cancelled"] == true,
            "no host has ticket {ticket}; `moorings ls` lists them"
        );
        Ok(writeln!(out, "cancelled {ticket}")?)
    })
}

pub fn unpublish(target: &Target, name: String) -> Result<()> {
    target.print(Operation::Unpublish { name: name.clone() }, |out, answer: serde_json::Value| {
        let was_published = answer["unpublished"] == true;
        ensure!(was_published, "nothing is published as {name:?}; `moorings ls` lists the names");
        Ok(writeln!(out, "unpublished {name}")?)
    })
}

pub fn drain(target: &Target) -> Result<()> {
    target.print(Operation::Drain, |out, _: serde_json::Value| {
        Ok(writeln!(out, "drained: other hosts keep every value that this one did")?)
    })
}

pub fn expel(target: &Target, node: String, is_dead: bool) -> Result<()> {
    target.print(Operation::Expel { node, is_dead }, |out, Expulsion { expelled, lost_groups }| {
        let outcome = match (is_dead, lost_groups) {
            (false, _) => "its copies count again if it returns".into(),
            (true, 0) => "it is dead, and was no group's last keeper".into(),
            (true, _) => format!(
                "it is dead, and {lost_groups} groups are lost with it; `moorings ls` lists their \
                 values that are still held"
            ),
        };
        Ok(writeln!(out, "expelled {expelled}: {outcome}")?)
    })
}

pub fn init(target: &Target, voters: usize) -> Result<()> {
    target.print(Operation::Init { voters }, |out, Founded { cluster }| {
        Ok(writeln!(out, "founded cluster {cluster}")?)
    })
}

pub fn recover(target: &Target, without: Vec<String>, is_forced: bool) -> Result<()> {
    target.print(Operation::Recover { without, is_forced }, |out, Recovered { in_doubt }| {
        let outcome =
            if in_doubt { IN_DOUBT } else { "nothing that a program was told has been lost" };
        Ok(writeln!(out, "recovered: {outcome}")?)
    })
}

pub fn accept(target: &Target) -> Result<()> {
    target.print(Operation::Accept, |out, _: Recovered| {
        Ok(writeln!(out, "accepted: the published names and the values count as they are now")?)
    })
}
