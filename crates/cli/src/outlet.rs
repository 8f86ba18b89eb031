//! A node's standard output or error, which nobody may be reading.
//!
//! Invariant: a write waits for a moment at most, and only while the reader is keeping up. Lines that
//! find the queue full are left out, and counted where they would have been.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

const MOST_QUEUED_BYTES: usize = 1 << 20;
/// So that a line is usually out before whatever it tells of has any effect.
const WAIT_FOR_A_LINE: Duration = Duration::from_millis(10);
const WAIT_AT_THE_END: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Outlet {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Each with how many were left out after it.
    lines: VecDeque<(Vec<u8>, u64)>,
    /// The line that is being written counts too.
    bytes: usize,
}

impl Outlet {
    pub fn start(name: &str, to: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let outlet = Arc::new(Self::default());
        let for_thread = outlet.clone();
        thread::Builder::new().name(name.into()).spawn(move || for_thread.pass_on(to))?;
        Ok(outlet)
    }

    pub fn send(&self, line: &[u8]) {
        let mut queue = self.queue();
        let waiting_bytes = queue.bytes;
        match queue.lines.back_mut() {
            Some((_, left_out)) if waiting_bytes >= MOST_QUEUED_BYTES => return *left_out += 1,
            _ => queue.lines.push_back((line.to_vec(), 0)),
        }
        queue.bytes += line.len();
        self.changed.notify_all();
        if waiting_bytes == 0 {
            drop(self.changed.wait_timeout_while(queue, WAIT_FOR_A_LINE, |queue| queue.bytes > 0));
        }
    }

    /// For a process that is about to end.
    pub fn drain(&self) {
        drop(self.changed.wait_timeout_while(self.queue(), WAIT_AT_THE_END, |q| q.bytes > 0));
    }

    fn pass_on(&self, mut to: impl Write) {
        loop {
            let queue = self.changed.wait_while(self.queue(), |queue| queue.lines.is_empty());
            let next = queue.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
            let (line, left_out) = next.expect("it has waited for one");
            _ = to.write_all(&line);
            if left_out > 0 {
                _ = writeln!(to, "{left_out} lines are left out here, since the log was not read");
            }
            self.queue().bytes -= line.len();
            self.changed.notify_all();
        }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The logger gives each line in one write.
impl Write for &Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.send(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_bounded_and_counted() {
        let (unread, to) = io::pipe().unwrap();
        let (outlet, line) = (Outlet::start("log", to).unwrap(), format!("{:999}\n", "tide"));
        (0..4000).for_each(|_| outlet.send(line.as_bytes()));
        assert!(outlet.queue().bytes < MOST_QUEUED_BYTES + line.len());
        let (mut lines, mut accounted) = (BufReader::new(unread).lines(), 0);
        while accounted < 4000 {
            let line = lines.next().unwrap().unwrap();
            accounted += line.split(' ').next().unwrap().parse().unwrap_or(1);
        }
        assert_eq!(accounted, 4000);
    }
}
