//! `moorings top`

use std::{
    cmp::Reverse,
    collections::HashMap,
    io::{self, IsTerminal},
    path::PathBuf,
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use moorings_daemon::report::{HolderKind, Holding, HostStatus, Status, Value};
use ratatui::{
    DefaultTerminal, Frame,
    crossterm::event::{self, Event, KeyCode, KeyModifiers},
    layout::{
        Constraint::{self, Fill, Length, Max, Min},
        Layout, Rect,
    },
    style::{Style, Stylize},
    text::{Line, Span, Text},
    widgets::{Block, Borders, Row, Table, TableState},
};

use super::Snapshot;
use crate::words::{
    age, backups, broken_pair, holder_count, host_order, keeper, kind_of_holder, loader_of,
    log_warnings, name_or_id, repairs, size, slow_hosts, voters,
};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const HISTORY_SAMPLES: usize = 20;
const HISTORY_HEADING: &str = "LAST 40 s";
const MOST_WARNINGS: usize = 8;

enum Input {
    Snapshot(Result<Box<Snapshot>>),
    Terminal(io::Result<Event>),
}

struct Screen {
    snapshot: Snapshot,
    /// Why the snapshot is out of date.
    failure: Option<String>,
    /// Each host's use of its memory, as a bar for each snapshot.
    history: HashMap<String, Vec<char>>,
    /// The value whose holders are shown.
    chosen: usize,
}

pub fn run(node: PathBuf) -> Result<()> {
    ensure!(io::stdout().is_terminal(), "top needs a terminal; try `moorings status` or `ls`");
    let snapshot = Snapshot::take(&node)?;
    let mut screen = Screen { snapshot, failure: None, history: HashMap::new(), chosen: 0 };
    screen.extend_history();

    let mut terminal = ratatui::try_init()?;
    let (keys, inputs) = mpsc::channel();
    let snapshots = keys.clone();
    thread::spawn(move || while keys.send(Input::Terminal(event::read())).is_ok() {});
    thread::spawn(move || {
        loop {
            thread::sleep(REFRESH_INTERVAL);
            _ = snapshots.send(Input::Snapshot(Snapshot::take(&node).map(Box::new)));
        }
    });
    let outcome = screen.follow(&mut terminal, &inputs);
    ratatui::restore();
    outcome
}

impl Screen {
    fn follow(&mut self, out: &mut DefaultTerminal, inputs: &mpsc::Receiver<Input>) -> Result<()> {
        loop {
            self.chosen = self.chosen.min(self.snapshot.values.len().saturating_sub(1));
            out.draw(|frame| self.draw(frame))?;
            match inputs.recv()? {
                Input::Snapshot(Ok(snapshot)) => {
                    (self.snapshot, self.failure) = (*snapshot, None);
                    self.extend_history();
                }
                Input::Snapshot(Err(error)) => self.failure = Some(error.to_string()),
                Input::Terminal(event) => {
                    let Event::Key(key) = event? else { continue };
                    match key.code {
                        KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                        KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => {
                            return Ok(());
                        }
                        KeyCode::Up | KeyCode::Char('k') => {
                            self.chosen = self.chosen.saturating_sub(1)
                        }
                        KeyCode::Down | KeyCode::Char('j') => self.chosen += 1,
                        _ => {}
                    }
                }
            }
        }
    }

    fn extend_history(&mut self) {
        const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
        let hosts = &self.snapshot.status.hosts;
        self.history.retain(|id, _| hosts.contains_key(id));
        for (id, host) in hosts {
            let bars = self.history.entry(id.clone()).or_insert(vec![' '; HISTORY_SAMPLES]);
            let bar = BARS[(percent_used(host) as usize * BARS.len() / 100).min(BARS.len() - 1)];
            bars.remove(0);
            bars.push(if host.has_answered() { bar } else { ' ' });
        }
    }

    fn draw(&self, frame: &mut Frame) {
        let Snapshot { status, values, tickets, .. } = &self.snapshot;
        let heading = self.heading();
        let height = |rows: usize| rows.min(usize::from(frame.area().height) / 3) as u16 + 2;
        let [top, hosts, streams, largest, holders, oldest, keys] =
            frame.area().layout(&Layout::vertical([
                Length(heading.height() as u16),
                Max(height(status.hosts.len())),
                Max(if status.streams.is_empty() { 0 } else { height(status.streams.len()) }),
                Max(height(values.len())),
                Min(3),
                Max(if tickets.is_empty() { 0 } else { height(tickets.len().min(3)) }),
                Length(1),
            ]));
        frame.render_widget(heading, top);
        frame.render_widget(self.hosts(hosts), hosts);
        frame.render_widget(self.streams(streams), streams);
        self.draw_values(frame, largest);
        if let Some(value) = values.get(self.chosen) {
            frame.render_widget(holders_of(value, holders), holders);
        }
        frame.render_widget(self.tickets(oldest), oldest);
        frame.render_widget("↑↓ choose a value   q quit".dim(), keys);
    }

    fn heading(&self) -> Text<'static> {
        let Status { cluster, counts, hosts, log, .. } = &self.snapshot.status;
        let (used, memory) = (ByteSize(counts.used_bytes), ByteSize(counts.memory_bytes));
        let (hosts, workers, values) = (hosts.len(), counts.workers, counts.values);
        let mut totals =
            format!("{hosts} hosts, {workers} workers, {values} values, {used} of {memory}");
        if counts.spilled_bytes > 0 {
            totals += &format!(", {} spilled", ByteSize(counts.spilled_bytes));
        }
        let title = Line::from(vec![totals.bold(), format!("  {cluster}  {}", voters(log)).dim()]);
        let failure = self.failure.iter().map(|why| format!("Out of date: {why}").red().into());
        let warnings = warnings(&self.snapshot.status).into_iter().map(|text| text.yellow().into());
        [title].into_iter().chain(failure.chain(warnings).take(MOST_WARNINGS)).collect()
    }

    fn hosts(&self, area: Rect) -> Table<'static> {
        let mut hosts: Vec<_> = self.snapshot.status.hosts.iter().collect();
        // Not all may fit, so the ones that matter come first.
        hosts.sort_by_key(|(id, host)| {
            (host.has_answered(), Reverse(percent_used(host)), host_order(id))
        });
        let rows = hosts.into_iter().map(|(id, host)| {
            let (counts, mut cells) = (&host.counts, vec![id.clone(), host.address.clone()]);
            if !host.has_answered() {
                cells.push(if host.late { "late" } else { "silent" }.into());
                return cells.into_iter().map(Stylize::red).collect();
            }
            cells.push(format!("{} {}%", ByteSize(counts.used_bytes), percent_used(host)));
            cells.extend([counts.workers, counts.values].map(|count| count.to_string()));
            cells.push(self.history[id].iter().collect());
            cells.into_iter().map(Span::from).collect::<Vec<_>>()
        });
        let columns = [
            ("HOST", Length(4)),
            ("ADDRESS", Max(21)),
            ("USED", Length(15)),
            ("WORKERS", Length(7)),
            ("VALUES", Length(7)),
            (HISTORY_HEADING, Length(HISTORY_SAMPLES as u16)),
        ];
        table("Hosts, fullest first".into(), columns, rows, area)
    }

    fn streams(&self, area: Rect) -> Table<'static> {
        let mut streams = Vec::from_iter(&self.snapshot.status.streams);
        streams.sort_by_key(|(_, stream)| Reverse((stream.waiting_writers, stream.items)));
        let rows = streams.into_iter().map(|(name, stream)| {
            let keep = stream.keep.map(|keep| format!(" of {keep}")).unwrap_or_default();
            let [writers, waiting, readers] =
                [stream.writers, stream.waiting_writers, stream.readers].map(|it| it.to_string());
            [
                name.clone(),
                format!("{}{keep}", stream.items),
                writers,
                waiting,
                readers,
                crate::streams::lags(stream),
            ]
        });
        let columns = [
            ("STREAM", Fill(1)),
            ("ITEMS", Length(8)),
            ("WRITERS", Length(7)),
            ("WAITING", Length(7)),
            ("READERS", Length(7)),
            ("CURSORS (LAG)", Fill(2)),
        ];
        let title = match self.snapshot.status.streams_not_shown {
            0 => "Streams".into(),
            more => format!("Streams ({more} more are not shown)"),
        };
        table(title, columns, rows, area)
    }

    fn draw_values(&self, frame: &mut Frame, area: Rect) {
        let rows = self.snapshot.values.iter().map(|value| {
            let site = value.site.as_deref().unwrap_or_default();
            [
                short(&value.id).into(),
                size(value.nbytes),
                format!("{} {}", keeper(value, &value.owner), backups(value)),
                value.age_s.map(age).unwrap_or_default(),
                site.rsplit('/').next().unwrap_or(site).into(),
                value.holders.iter().map(called).collect::<Vec<_>>().join(", "),
            ]
        });
        let columns = [
            ("VALUE", Length(12)),
            ("SIZE", Length(10)),
            ("KEPT ON", Length(8)),
            ("AGE", Length(7)),
            ("PUT AT", Fill(1)),
            ("HELD BY", Fill(1)),
        ];
        let table = table("Largest values".into(), columns, rows, area);
        let mut state = TableState::new().with_selected(self.chosen);
        let table = table.row_highlight_style(Style::new().reversed());
        frame.render_stateful_widget(table, area, &mut state);
    }

    fn tickets(&self, area: Rect) -> Table<'static> {
        let rows = self.snapshot.tickets.iter().map(|ticket| {
            let loader = loader_of(ticket).into();
            [ticket.id.clone(), size(ticket.nbytes), age(ticket.age_s), loader]
        });
        let columns =
            [("TICKET", Length(18)), ("SIZE", Length(10)), ("AGE", Length(7)), ("FOR", Fill(1))];
        table("Oldest tickets (moorings cancel TICKET)".into(), columns, rows, area)
    }
}

fn holders_of(value: &Value, area: Rect) -> Table<'static> {
    let rows = value.holders.iter().map(|holder| {
        let (kind, host) = (kind_of_holder(holder.kind).into(), holder.host.clone());
        let name = holder.name.clone().unwrap_or_default();
        [kind, short(&holder.id).into(), host, age(holder.age_s), name]
    });
    let columns = [
        ("KIND", Length(13)),
        ("ID", Length(14)),
        ("HOST", Length(4)),
        ("FOR", Length(7)),
        ("NAME", Fill(1)),
    ];
    let site = value.site.as_ref().map(|site| format!(", put at {site}")).unwrap_or_default();
    table(
        format!("Holders of {} ({}){site}", short(&value.id), holder_count(value)),
        columns,
        rows,
        area,
    )
}

fn warnings(status: &Status) -> Vec<String> {
    let hosts = || status.hosts.values();
    let counted = |count: u64, what: &str| (count > 0).then(|| format!("{what}: {count}"));
    let listed = |names: Vec<String>, what: &str| {
        (!names.is_empty()).then(|| format!("{what}: {}", names.join(", ")))
    };
    let silent = hosts()
        .flat_map(|host| &host.silent_workers)
        .map(|worker| format!("{} ({})", name_or_id(worker), age(worker.silent_s)));
    let expelled = hosts().flat_map(|host| host.expelled_workers.clone());
    let draining = status.hosts.iter().filter(|(_, host)| host.draining).map(|(id, _)| id.clone());
    let warnings = [
        match status.lost {
            Some(lost) => counted(lost, "Lost values"),
            None => Some(format!("Lost values: unknown, at least {}", status.lost_at_least)),
        },
        counted(status.unavailable, "Unavailable values"),
        counted(status.counts.under_replicated, "Values short of a backup"),
        listed(slow_hosts(status), "Slow hosts"),
        listed(status.absent.keys().cloned().collect(), "Absent keepers"),
        listed(repairs(status), "Repairs under way"),
        listed(silent.collect(), "Silent workers"),
        listed(expelled.collect(), "Expelled workers"),
        listed(draining.collect(), "Draining"),
    ];
    let broken =
        status.broken_pairs.iter().map(|pair| format!("Broken pair: {}", broken_pair(pair)));
    let walled =
        status.walled_off_pairs.iter().map(|pair| format!("Walled off: {}", pair.join(" and ")));
    let of_hosts = warnings.into_iter().flatten().chain(broken).chain(walled);
    // A log that stands still comes first, and one that only could last.
    let of_log = log_warnings(&status.log).into_iter();
    match status.log.log_trouble.is_some() || status.log.in_doubt {
        true => of_log.chain(of_hosts).collect(),
        false => of_hosts.chain(of_log).collect(),
    }
}

/// Part of an id or a number would pass for another. So a column of some `Length` grows to fit its
/// cells, and is left out, with those after it, if the area is too narrow for that.
fn table<const N: usize>(
    title: String,
    mut columns: [(&'static str, Constraint); N],
    rows: impl Iterator<Item: IntoIterator<Item: Into<Span<'static>>>>,
    area: Rect,
) -> Table<'static> {
    let rows: Vec<Vec<Span>> = rows.map(|row| row.into_iter().map(Into::into).collect()).collect();
    let (mut shown, mut used) = (0, 0);
    for (index, (_, constraint)) in columns.iter_mut().enumerate() {
        if let Length(width) = constraint {
            let cells = rows.iter().filter_map(|row| row.get(index));
            *width = cells.map(|cell| cell.width() as u16).fold(*width, u16::max);
            used += *width;
        }
        if used > area.width {
            break;
        }
        (shown, used) = (shown + 1, used + 1);
    }
    let (names, widths): (Vec<_>, Vec<_>) = columns.into_iter().take(shown).unzip();
    let block = Block::new().borders(Borders::TOP).title(format!("{title} ").cyan().bold());
    let rows = rows.into_iter().map(|row| row.into_iter().take(shown).collect::<Row>());
    Table::new(rows, widths).header(Row::new(names).dim()).block(block)
}

fn called(holder: &Holding) -> String {
    let name = holder.name.as_deref().unwrap_or(short(&holder.id));
    match holder.kind {
        HolderKind::Worker => name.into(),
        HolderKind::Ticket => format!("ticket {}", holder.id),
        kind => format!("{} {name}", kind_of_holder(kind)),
    }
}

/// An id without its cluster.
fn short(id: &str) -> &str {
    id.split_once('-').map_or(id, |(_, rest)| rest)
}

fn percent_used(host: &HostStatus) -> u64 {
    host.counts.used_bytes * 100 / host.counts.memory_bytes.max(1)
}
