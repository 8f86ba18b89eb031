//! Asking the scheduler for short turns.
//!
//! A thread with short turns gets no more CPU, but when it wakes it need not wait for others to finish
//! turns of 3 ms. It needs no privilege, and does nothing before Linux 6.12.

use std::{marker::PhantomData, time::Duration};

/// About what a node takes to move a megabyte.
const SHORT_TURN: Duration = Duration::from_micros(500);

/// For this thread and those that it starts.
pub fn ask_for_short_turns() {
    shorten_turns();
}

/// Gives what the thread had before, if that was longer and has been changed.
fn shorten_turns() -> Option<libc::sched_attr> {
    // SAFETY: the structure is plain integers, and the call is given its true size.
    let before = unsafe {
        let mut wishes: libc::sched_attr = std::mem::zeroed();
        let size = size_of::<libc::sched_attr>();
        (libc::syscall(libc::SYS_sched_getattr, 0, &raw mut wishes, size, 0) == 0).then_some(wishes)
    }?;
    let sched_runtime = SHORT_TURN.as_nanos() as u64;
    let is_longer =
        before.sched_policy == libc::SCHED_OTHER as u32 && before.sched_runtime > sched_runtime;
    (is_longer && ask_for(&libc::sched_attr { sched_runtime, ..before })).then_some(before)
}

fn ask_for(wishes: &libc::sched_attr) -> bool {
    // SAFETY: the structure has its own size in it, and is only read.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, std::ptr::from_ref(wishes), 0) == 0 }
}

/// While there is one, its thread has short turns. It is for a call that is blocked on a node: on a
/// crowded core its thread then passes those that are merely computing.
pub struct Haste {
    before: libc::sched_attr,
    _on_this_thread: PhantomData<*const ()>,
}

impl Haste {
    /// `None` if the turns are short already, or can't be made so.
    pub fn begin() -> Option<Self> {
        shorten_turns().map(|before| Self { before, _on_this_thread: PhantomData })
    }
}

impl Drop for Haste {
    fn drop(&mut self) {
        ask_for(&self.before);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_has_its_own_turns_again_after_each_haste() {
        let turn_in = |haste: Option<Haste>| haste.map(|it| it.before.sched_runtime);
        let (outer, inner) = (Haste::begin(), Haste::begin());
        assert!(inner.is_none());
        assert_eq!(turn_in(outer), turn_in(Haste::begin()));
    }
}
