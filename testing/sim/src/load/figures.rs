//! What a steady load measured.

use std::{fmt, time::Duration};

/// Values above this size are meant to be freed faster.
const LARGE: u64 = 64 << 20;

#[derive(Clone, Debug, Default)]
pub struct Figures {
    pub hosts: usize,
    pub seconds: f64,
    pub real_time: Duration,
    pub handoffs: u64,
    pub puts: u64,
    pub fetches: u64,
    pub live_handles: u64,
    /// Every frame but the workers' own, with its framing.
    pub bookkeeping: Cost,
    pub busiest_host: Cost,
    pub log_bytes: u64,
    /// For each value, its size and the time from its last drop until its last copy was freed.
    pub frees: Vec<(u64, Duration)>,
    /// Over all copies, their size times the seconds that they outlived the last drop.
    pub late_byte_seconds: f64,
    /// The size of all the values that were alive at the crash, and of all copies left at the end.
    pub bytes_at_crash: u64,
    pub bytes_left: u64,
    /// How many workers crashed, how many hosts were lost, and how many were paused.
    pub struck: Option<[usize; 3]>,
    /// From then until the last lost host was expelled.
    pub expelled_after: Duration,
    /// The time to each free from then on: after its last drop, or after a silent host's return or
    /// expulsion, for those that could wait for that.
    pub frees_after_faults: [Vec<Duration>; 2],
    /// Each with the size of the values that it would never free, if it can say.
    pub rivals: Vec<(&'static str, Cost, Option<u64>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost {
    pub messages: u64,
    pub bytes: u64,
}

impl Figures {
    /// Messages, and bytes.
    pub fn per_handoff(&self, cost: Cost) -> (f64, f64) {
        (cost.messages as f64 / self.handoffs as f64, cost.bytes as f64 / self.handoffs as f64)
    }

    /// A quantile of the time from last drop to free, among values above a size.
    pub fn time_to_free(&self, quantile: f64, above_size: u64) -> Duration {
        quantile_of(self.frees.iter().filter(|f| f.0 > above_size).map(|f| f.1).collect(), quantile)
    }

    fn write_faults(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some([workers, lost, paused]) = self.struck else { return Ok(()) };
        write!(f, "then {workers} workers crashed, {paused} hosts paused, and {lost} were lost")?;
        writeln!(f, " and expelled after {:.1?}", self.expelled_after)?;
        let starts = ["last drop", "return or expulsion"];
        for (start, times) in starts.iter().zip(&self.frees_after_faults) {
            let [p50, p99, max] =
                [0.5, 0.99, 1.0].map(|q| quantile_of(times.clone(), q).as_millis());
            writeln!(
                f,
                "{start} to free, {} values: p50 {p50}, p99 {p99}, max {max} ms",
                times.len()
            )?;
        }
        Ok(())
    }
}

fn quantile_of(mut times: Vec<Duration>, quantile: f64) -> Duration {
    times.sort_unstable();
    let rank = (times.len() as f64 * quantile).ceil() as usize;
    times.get(rank.saturating_sub(1)).copied().unwrap_or(Duration::MAX)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rate = |count: u64| count as f64 / self.seconds;
        let per_host = |count: u64| rate(count) / self.hosts as f64;
        let (handoffs, puts, fetches) = (rate(self.handoffs), rate(self.puts), rate(self.fetches));
        write!(f, "{handoffs:.0} handoffs, {puts:.0} puts and {fetches:.0} fetches a second")?;
        writeln!(f, " for {:.0} s; {} live handles", self.seconds, self.live_handles)?;
        let (messages, bytes) = self.per_handoff(self.bookkeeping);
        writeln!(f, "bookkeeping: {messages:.4} messages and {bytes:.1} bytes a handoff")?;
        for (name, above) in [("all", 0), ("over 64 MB", LARGE)] {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| self.time_to_free(q, above).as_millis());
            writeln!(f, "last drop to free, {name}: p50 {p50}, p99 {p99}, max {max} ms")?;
        }
        writeln!(f, "held late: {:.1} GB on average", self.late_byte_seconds / self.seconds / 1e9)?;
        writeln!(
            f,
            "a host, each second: {:.0} messages (busiest {:.0}), {:.0} kB (busiest {:.0}), {:.1} \
             kB for the log, {:.1} ms of the simulator's time",
            per_host(self.bookkeeping.messages),
            rate(self.busiest_host.messages),
            per_host(self.bookkeeping.bytes) / 1e3,
            rate(self.busiest_host.bytes) / 1e3,
            per_host(self.log_bytes) / 1e3,
            per_host(self.real_time.as_millis() as u64),
        )?;
        self.write_faults(f)?;
        let gb = |bytes: u64| bytes as f64 / 1e9;
        if self.bytes_at_crash > 0 {
            let (left, all) = (gb(self.bytes_left), gb(self.bytes_at_crash));
            writeln!(f, "pinned after the crash: {left:.0} of {all:.0} GB")?;
        }
        for (name, cost, pinned) in &self.rivals {
            let (messages, bytes) = self.per_handoff(*cost);
            write!(f, "{name}: {messages:.4} messages, {bytes:.1} bytes")?;
            pinned.map_or(Ok(()), |bytes| write!(f, ", {:.0} GB pinned", gb(bytes)))?;
            writeln!(f)?;
        }
        Ok(())
    }
}
