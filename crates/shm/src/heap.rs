//! Keeps a long-lived process's heap near the size of what it uses.
//!
//! Left alone, glibc keeps as much as the worst burst ever needed, so memory only ever creeps up.
//! With another C library these do nothing.

/// Makes the free end of each thread's heap go back to the system. It affects the whole process.
pub fn keep_little_spare() {
    // SAFETY: these only set numbers, under the allocator's own lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 64 << 10);
        libc::mallopt(libc::M_TOP_PAD, 16 << 10);
    }
}

/// Gives back the free pages in the middle too. Takes about 0.2 ms in a node at full load.
pub fn trim() {
    // SAFETY: it touches only memory that is free, under the allocator's own locks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
