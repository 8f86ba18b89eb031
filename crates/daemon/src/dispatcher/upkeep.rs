//! Which turns look after the rest of the node, and which only carry mail.
//!
//! Most turns of a busy node pass on a message or two. Asking every part whether it has something to
//! do, and when it next will, costs as much again, since none of that is in the cache.
//!
//! Invariant: upkeep is put off only by turns in which nothing but plain mail has happened, never
//! past a timer that it has set, and never by more than [`LONGEST_PUT_OFF`].

use std::time::Duration;

use moorings_ipc::Request;
use moorings_protocol::{Content, Event, Handle, HostEvent, Message, Parcel, Settings, Time};

use super::steps::Step;

/// A turn that comes this long after the last upkeep has it anyway.
const INTERVAL: Duration = Duration::from_millis(10);
/// Longer, so that a busy loop never has to wake for it.
const LONGEST_PUT_OFF: Duration = Duration::from_millis(20);

pub(super) struct Upkeep {
    /// Bookkeeping about so many bytes does not wait.
    large_size: u64,
    done_at: Time,
    due_at: Time,
    /// The view at the last upkeep. A message from a later one makes this node catch up.
    view: u64,
}

impl Upkeep {
    pub fn new(settings: &Settings) -> Self {
        Self { large_size: settings.large_size, done_at: Time::ZERO, due_at: Time::ZERO, view: 0 }
    }

    #[inline]
    pub fn note_step(&mut self, step: &Step) {
        if !self.is_plain(step) {
            self.hurry();
        }
    }

    #[inline]
    pub fn note_event(&mut self, event: &HostEvent) {
        if !matches!(event, HostEvent::Node(Event::Deliver { .. })) {
            self.hurry();
        }
    }

    fn hurry(&mut self) {
        self.due_at = Time::ZERO;
    }

    pub fn due_at(&self) -> Time {
        self.due_at
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due_at.min(self.done_at + INTERVAL) <= now
    }

    pub fn put_off(&mut self) {
        self.due_at = self.due_at.min(self.done_at + LONGEST_PUT_OFF);
    }

    pub fn note_done(&mut self, now: Time, next_timer: Time, view: u64) {
        (self.done_at, self.due_at, self.view) = (now, next_timer, view);
    }

    #[inline]
    fn is_plain(&self, step: &Step) -> bool {
        let is_small = |handle: &Handle| !handle.is_body && handle.size < self.large_size;
        match step {
            Step::WriteUrgentLinks => true,
            Step::Tick | Step::WriteLinks | Step::EndReading { outcome: Ok(()), .. } => true,
            Step::Frame(_, frame) if frame.view <= self.view => match &frame.message {
                Some(Message::Parcel(Parcel { handles, content: Content::Body(_), .. })) => {
                    handles.iter().all(is_small)
                }
                _ => false,
            },
            Step::Request { request: Request::Send { handles, .. }, .. } => {
                handles.iter().all(is_small)
            }
            Step::Request { request: Request::Drop(handle), .. } => is_small(handle),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn done_at_100_ms(next_timer_ms: u64) -> Upkeep {
        let mut upkeep = Upkeep::new(&Settings::default());
        upkeep.note_done(Time::from_millis(100), Time::from_millis(next_timer_ms), 1);
        upkeep
    }

    #[test]
    fn upkeep_that_is_put_off_comes_soon_and_misses_no_timer() {
        for (timer_ms, due_ms) in [(900, 120), (105, 105)] {
            let mut upkeep = done_at_100_ms(timer_ms);
            upkeep.note_step(&Step::WriteLinks);
            assert!(!upkeep.is_due(Time::from_millis(101)));
            upkeep.put_off();
            assert_eq!(upkeep.due_at(), Time::from_millis(due_ms));
            assert!(upkeep.is_due(Time::from_millis(110)));
        }
    }

    #[test]
    fn anything_but_plain_mail_has_upkeep_in_its_own_turn() {
        let (mut stepped, mut told) = (done_at_100_ms(900), done_at_100_ms(900));
        stepped.note_step(&Step::Leave);
        told.note_event(&HostEvent::Expelled);
        assert!([stepped, told].iter().all(|upkeep| upkeep.is_due(Time::from_millis(100))));
    }
}
