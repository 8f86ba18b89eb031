//! The commands that ask a running cluster something, and print the answer.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use moorings_client::{Operation, Wait, operate};
use moorings_node::report::{
    self, Counts, Holding, HostStatus, Inventory, Restored, Status, Value, Why,
};
use serde::de::DeserializeOwned;
use tabwriter::TabWriter;

use crate::words::{age, host_order, kind_of_holder, loader_of, name_or_id, size};

const ANSWER_WITHIN: Duration = Duration::from_secs(15);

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
        let may_be_long = matches!(operation, Operation::Drain | Operation::Restore { .. });
        let timeout = (!may_be_long).then_some(ANSWER_WITHIN);
        let answer = operate(Some(&self.node.socket()), operation, Wait::new(timeout))?;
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
        let mut hosts: Vec<_> = status.hosts.iter().collect();
        hosts.sort_by_key(|(id, _)| host_order(id));
        writeln!(out, "cluster {}, view {}\n", status.cluster, status.view)?;
        writeln!(out, "HOST\tADDRESS\tSTATE\tWORKERS\tVALUES\tHANDLES\tSTORED\tPINNED\tMEMORY")?;
        for (id, host) in &hosts {
            writeln!(out, "{id}\t{}\t{}\t{}", host.address, state(host), columns(&host.counts))?;
        }
        writeln!(out, "all\t\t\t{}\n", columns(&status.counts))?;

        let Counts { under_replicated, lost, expelled, .. } = status.counts;
        writeln!(
            out,
            "{under_replicated} values short of a backup, {lost} lost, {expelled} workers expelled"
        )?;
        for worker in hosts.iter().flat_map(|(_, host)| &host.silent_workers) {
            writeln!(out, "{} has been silent for {}", name_or_id(worker), age(worker.silent_s))?;
        }
        let silent: Vec<_> =
            hosts.iter().filter(|(_, host)| !host.reachable).map(|(id, _)| id).collect();
        if let Some(advice) = report::advice_when_outnumbered(&silent, hosts.len()) {
            writeln!(out, "{advice}")?;
        }
        Ok(())
    })
}

fn state(host: &HostStatus) -> &'static str {
    match (host.reachable, host.draining) {
        (false, _) => "silent",
        (true, true) => "draining",
        (true, false) => "up",
    }
}

fn columns(counts: &Counts) -> String {
    let Counts { workers, values, handles, .. } = counts;
    let [stored, pinned, memory] =
        [counts.stored_bytes, counts.pinned_bytes, counts.memory_bytes].map(ByteSize);
    format!("{workers}\t{values}\t{handles}\t{stored}\t{pinned}\t{memory}")
}

pub fn list(target: &Target, limit: usize) -> Result<()> {
    target.print(Operation::List { limit }, |out, inventory: Inventory| {
        writeln!(out, "VALUE\tSIZE\tOWNER\tBACKUP\tHOLDERS\tAGE\tPUT AT")?;
        for value in inventory.values {
            let Value { id, owner, holder_count, .. } = &value;
            let backups =
                if value.under_replicated { "none yet".into() } else { value.backups.join(",") };
            let (size, age) = (size(value.nbytes), value.age_s.map(age).unwrap_or_default());
            let site = value.site.as_deref().unwrap_or_default();
            writeln!(out, "{id}\t{size}\t{owner}\t{backups}\t{holder_count}\t{age}\t{site}")?;
        }
        if !inventory.tickets.is_empty() {
            writeln!(out, "\nTICKET\tSIZE\tFOR\tAGE")?;
        }
        for ticket in inventory.tickets {
            let (size, age) = (size(ticket.nbytes), age(ticket.age_s));
            writeln!(out, "{}\t{size}\t{}\t{age}", ticket.id, loader_of(&ticket))?;
        }
        Ok(())
    })
}

pub fn why(target: &Target, value: String) -> Result<()> {
    target.print(Operation::Why { value }, |out, why: Why| {
        let Some(value) = why.value else {
            // Nothing is remembered of a freed value, so the two can't be told apart.
            let either = "either it has been freed, or there never was one";
            writeln!(out, "no stored value has the id {}: {either}", why.id)?;
            return Ok(writeln!(out, "`moorings ls` lists the stored values")?);
        };
        let site = value.site.map(|site| format!(", put at {site}")).unwrap_or_default();
        writeln!(out, "{}: {}, owned by {}{site}\n", value.id, size(value.nbytes), value.owner)?;
        writeln!(out, "HELD BY\tID\tNAME\tHOST\tFOR")?;
        for Holding { kind, id, name, host, address, age_s } in value.holders {
            let (name, address) = (name.unwrap_or_default(), address.unwrap_or_default());
            let (kind, age) = (kind_of_holder(kind), age(age_s));
            writeln!(out, "{kind}\t{id}\t{name}\t{host} {address}\t{age}")?;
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

pub fn restore(target: &Target, without: Vec<String>) -> Result<()> {
    target.print(Operation::Restore { without }, |out, Restored { view, written, removed }| {
        Ok(writeln!(
            out,
            "restored view {view}: wrote {written} records, removed {removed} forged"
        )?)
    })
}
