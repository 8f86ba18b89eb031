//! The host's new values whose handles a peer has yet to acknowledge. None can be freed until it does, so
//! those who put and send to a silent host would fill their store.
//!
//! A value counts only if it is newer than the last that did, so one that is sent again and again counts once.

use std::collections::VecDeque;

use crate::{Handle, ValueId};

/// Senders are throttled once such values, but for the latest, take this share of the store.
const SHARE_OF_STORE: u64 = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Pinned {
    /// The number of each message that has some, and their bytes.
    messages: VecDeque<(u64, u64)>,
    bytes: u64,
    newest_serial: u64,
    limit_bytes: u64,
}

impl Pinned {
    /// Returns whether this message makes it too much.
    pub fn note(
        &mut self,
        number: u64,
        handles: &[Handle],
        capacity: u64,
        is_own: impl Fn(ValueId) -> bool,
    ) -> bool {
        let (was_too_much, known, mut bytes) = (self.is_too_much(), self.newest_serial, 0u64);
        for handle in handles.iter().filter(|it| !it.is_body && it.has_value()) {
            if handle.value.serial() > known && is_own(handle.value) {
                self.newest_serial = self.newest_serial.max(handle.value.serial());
                bytes = bytes.saturating_add(handle.size).min(capacity);
            }
        }
        if bytes > 0 {
            self.messages.push_back((number, bytes));
            (self.bytes, self.limit_bytes) =
                (self.bytes.saturating_add(bytes), capacity / SHARE_OF_STORE);
        }
        self.is_too_much() && !was_too_much
    }

    pub fn on_acknowledged(&mut self, count: u64) {
        while let Some(&(_, bytes)) = self.messages.front().filter(|(number, _)| *number <= count) {
            self.bytes = self.bytes.saturating_sub(bytes);
            self.messages.pop_front();
        }
    }

    pub fn is_too_much(&self) -> bool {
        self.messages
            .back()
            .is_some_and(|(_, latest)| self.bytes.saturating_sub(*latest) > self.limit_bytes)
    }
}
