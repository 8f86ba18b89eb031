//! Asking the scheduler for short turns.
//!
//! A thread with short turns gets no more CPU, but when it wakes it need not wait for others to finish
//! turns of 3 ms. It needs no privilege, and does nothing before Linux 6.12, or under a filter of system calls.

use std::marker::PhantomData;

use crate::are_system_calls_filtered;

/// About what a node takes to move a megabyte.
const SHORT_TURN_NS: u64 = 500_000;

/// For this thread and those that it starts.
pub fn ask_for_short_turns() {
    shorten_turns();
}

/// Gives the length that the thread's turns had before, if that was longer and has been changed.
fn shorten_turns() -> Option<u64> {
    if are_system_calls_filtered() {
        return None;
    }
    let before = wishes()?;
    let is_longer =
        before.sched_policy == libc::SCHED_OTHER as u32 && before.sched_runtime > SHORT_TURN_NS;
    (is_longer && ask_for(SHORT_TURN_NS, before)).then_some(before.sched_runtime)
}

fn wishes() -> Option<libc::sched_attr> {
    // SAFETY: the structure is plain integers, and the call is given its true size.
    unsafe {
        let mut wishes: libc::sched_attr = std::mem::zeroed();
        let size = size_of::<libc::sched_attr>();
        (libc::syscall(libc::SYS_sched_getattr, 0, &raw mut wishes, size, 0) == 0).then_some(wishes)
    }
}

/// The call also sets the thread's policy and nice value, so `rest` must have just been read.
fn ask_for(sched_runtime: u64, rest: libc::sched_attr) -> bool {
    let wishes = libc::sched_attr { sched_runtime, ..rest };
    // SAFETY: the structure has its own size in it, and is only read.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wishes, 0) == 0 }
}

/// While there is one, its thread has short turns. It is for a call that is blocked on a node: on a
/// crowded core its thread then passes those that are merely computing.
pub struct Haste {
    before: u64,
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
        if let Some(now) = wishes().filter(|it| it.sched_runtime == SHORT_TURN_NS) {
            ask_for(self.before, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_has_its_own_turns_again_after_each_haste() {
        let turn_in = |haste: Option<Haste>| haste.map(|it| it.before);
        let (outer, inner) = (Haste::begin(), Haste::begin());
        assert!(inner.is_none());
        assert_eq!(turn_in(outer), turn_in(Haste::begin()));
    }

    #[test]
    fn a_renice_during_a_haste_stays() {
        let check = || {
            let (turn, haste) = (wishes().unwrap().sched_runtime, Haste::begin());
            // SAFETY: it changes only this thread's nice value.
            assert_eq!(unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) }, 0);
            drop(haste);
            assert_eq!(wishes().map(|it| (it.sched_nice, it.sched_runtime)), Some((19, turn)));
        };
        std::thread::spawn(check).join().unwrap();
    }
}
