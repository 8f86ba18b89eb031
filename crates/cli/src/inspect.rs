//! The commands that ask a running cluster something, and print the answer.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use moorings_client::{Wait, operate};
use moorings_ipc::Operation;
use moorings_node::report::{self, Counts, HolderKind, Holding, Inventory, Status, Why};
use serde::de::DeserializeOwned;
use tabwriter::TabWriter;

const ANSWER_WITHIN: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Target {
    /// A node's socket [default: the usual socket]
    #[arg(long, value_name = "PATH", env = "MOORINGS_NODE")]
    node: Option<PathBuf>,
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
        let timeout = (!matches!(operation, Operation::Drain)).then_some(ANSWER_WITHIN);
        let answer = operate(self.node.as_deref(), operation, Wait::new(timeout))?;
        let mut out = TabWriter::new(Vec::new());
        match self.json {
            true => writeln!(out, "{answer}")?,
            false => show(&mut out, serde_json::from_str(&answer)?)?,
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
        let row = |c: &Counts| {
            let [stored, pinned, memory] =
                [c.stored_bytes, c.pinned_bytes, c.memory_bytes].map(ByteSize);
            format!("{}\t{}\t{}\t{stored}\t{pinned}\t{memory}", c.workers, c.values, c.handles)
        };
        writeln!(out, "cluster {}, view {}\n", status.cluster, status.view)?;
        writeln!(out, "HOST\tADDRESS\tSTATE\tWORKERS\tVALUES\tHANDLES\tSTORED\tPINNED\tMEMORY")?;
        let mut hosts: Vec<_> = status.hosts.iter().collect();
        hosts.sort_by_key(|(id, _)| (id.len(), *id));
        for (id, host) in &hosts {
            let state = match (host.reachable, host.draining) {
                (false, _) => "silent",
                (true, true) => "draining",
                (true, false) => "up",
            };
            writeln!(out, "{id}\t{}\t{state}\t{}", host.address, row(&host.counts))?;
        }
        let Counts { under_replicated, lost, expelled, .. } = status.counts;
        writeln!(out, "all\t\t\t{}\n", row(&status.counts))?;
        writeln!(
            out,
            "{under_replicated} values short of a backup, {lost} lost, {expelled} workers expelled"
        )?;
        for worker in hosts.iter().flat_map(|(_, host)| &host.silent_workers) {
            let called = worker.name.as_ref().unwrap_or(&worker.id);
            writeln!(out, "{called} has been silent for {}", age(worker.silent_s))?;
        }
        let silent: Vec<_> = hosts.iter().filter(|host| !host.1.reachable).map(|h| h.0).collect();
        if let Some(advice) = report::advice_when_outnumbered(&silent, hosts.len()) {
            writeln!(out, "{advice}")?;
        }
        Ok(())
    })
}

pub fn list(target: &Target, limit: usize) -> Result<()> {
    target.print(Operation::List { limit }, |out, inventory: Inventory| {
        writeln!(out, "VALUE\tSIZE\tOWNER\tBACKUP\tHOLDERS\tAGE\tPUT AT")?;
        for value in inventory.values {
            let backups =
                if value.under_replicated { "none yet".into() } else { value.backups.join(",") };
            let (size, age) = (size(value.nbytes), value.age_s.map(age).unwrap_or_default());
            let (owner, holders, site) =
                (value.owner, value.holder_count, value.site.unwrap_or_default());
            writeln!(out, "{}\t{size}\t{owner}\t{backups}\t{holders}\t{age}\t{site}", value.id)?;
        }
        if !inventory.tickets.is_empty() {
            writeln!(out, "\nTICKET\tSIZE\tFOR\tAGE")?;
        }
        for ticket in inventory.tickets {
            let worker = ticket.worker.unwrap_or_else(|| "anyone".into());
            writeln!(
                out,
                "{}\t{}\t{worker}\t{}",
                ticket.id,
                ByteSize(ticket.nbytes),
                age(ticket.age_s)
            )?;
        }
        Ok(())
    })
}

pub fn why(target: &Target, value: String) -> Result<()> {
    target.print(Operation::Why { value }, |out, why: Why| {
        let Some(value) = why.value else {
            return Ok(writeln!(out, "{} is not stored: its owner has freed it", why.id)?);
        };
        write!(out, "{}: {}, owned by {}", value.id, size(value.nbytes), value.owner)?;
        value.site.map(|site| write!(out, ", put at {site}")).transpose()?;
        writeln!(out, "\n\nHELD BY\tID\tNAME\tHOST\tFOR")?;
        for Holding { kind, id, name, host, address, age_s } in value.holders {
            let (name, address) = (name.unwrap_or_default(), address.unwrap_or_default());
            writeln!(
                out,
                "{}\t{id}\t{name}\t{host} {address}\t{}",
                kind_of_holder(kind),
                age(age_s)
            )?;
        }
        Ok(())
    })
}

pub fn cancel(target: &Target, ticket: String) -> Result<()> {
    target.print(Operation::Cancel { ticket: ticket.clone() }, |out, answer: serde_json::Value| {
        let silent = &answer["silent_hosts"];
        ensure!(silent[0].is_null(), "hosts {silent} did not answer, and may have it; try again");
        ensure!(
            answer["cancelled"] == true,
            "no host has ticket {ticket}; `moorings ls` lists them"
        );
        Ok(writeln!(out, "cancelled {ticket}")?)
    })
}

pub fn drain(target: &Target) -> Result<()> {
    target.print(Operation::Drain, |out, _: serde_json::Value| {
        Ok(writeln!(out, "drained: other hosts keep every value that this one did")?)
    })
}

pub fn expel(target: &Target, host: String) -> Result<()> {
    target.print(Operation::Expel { node: host.clone() }, |out, _: serde_json::Value| {
        Ok(writeln!(out, "expelled {host}")?)
    })
}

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
