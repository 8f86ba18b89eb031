//! Keeps a long-lived process's heap near the size of what it uses.
//!
//! Left alone, glibc keeps as much as the worst burst ever needed, so memory only ever creeps up.
//! With another C library the three functions do nothing.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr,
};

/// What `malloc` gives without being asked.
const PLAIN_ALIGNMENT: usize = 16;

/// The system's allocator, except that it aligns blocks by padding them.
///
/// glibc cuts an aligned block out of a larger one, and does not use it again for the next of the
/// same size. Every task and socket of tokio's is aligned, so the offcuts slowly fill the heap.
pub struct Padding;

fn is_plain(layout: Layout) -> bool {
    layout.align() <= PLAIN_ALIGNMENT
}

/// `None` if that would be too large.
fn padded(layout: Layout) -> Option<Layout> {
    Layout::from_size_align(layout.size() + layout.align(), PLAIN_ALIGNMENT).ok()
}

// SAFETY: a plain block is the system's own. Any other lies aligned inside one that is `align` bytes
// longer, after a word that says how far inside. The caller must repeat the layout, which tells which.
unsafe impl GlobalAlloc for Padding {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: no size is 0. `skipped` is between 16 and `align`, so both the block and the word
        // before it are inside the outer one.
        unsafe {
            if is_plain(layout) {
                return System.alloc(layout);
            }
            let start = padded(layout).map_or(ptr::null_mut(), |outer| System.alloc(outer));
            if start.is_null() {
                return start;
            }
            let skipped = layout.align() - start.addr() % layout.align();
            start.add(skipped).cast::<usize>().sub(1).write(skipped);
            start.add(skipped)
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: this undoes what `alloc` did for the same layout.
        unsafe {
            if is_plain(layout) {
                System.dealloc(block, layout);
            } else if let Some(outer) = padded(layout) {
                System.dealloc(block.sub(block.cast::<usize>().sub(1).read()), outer);
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not 0, and a new block has room for that many bytes.
        unsafe {
            if is_plain(layout) {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the old block and the new size, and the blocks are distinct.
        unsafe {
            if is_plain(layout) {
                return System.realloc(block, layout, size);
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

/// Starts this program again in the same process, so that glibc's threads cache only small blocks.
/// Call it before anything else. It returns once the limit is set, by anyone, or if it can't be.
///
/// Each thread would keep seven free blocks of each of 64 sizes, wherever they happen to lie. The
/// rare sizes take hours to fill up, and only the environment can limit them.
pub fn restart_with_small_caches() {
    #[cfg(target_env = "gnu")]
    {
        use std::{env, os::unix::process::CommandExt, process::Command};

        const LARGEST_CACHED: &str = "glibc.malloc.tcache_max=";
        let mut tunables = env::var("GLIBC_TUNABLES").unwrap_or_default();
        // SAFETY: this only reads what the kernel told the process at its start.
        let [is_privileged, has_loader] =
            [libc::AT_SECURE, libc::AT_BASE].map(|fact| unsafe { libc::getauxval(fact) } != 0);
        // A privileged program loses the variable, and would restart for ever. One that was started
        // as `ld.so PROGRAM` would run only the loader.
        if tunables.contains(LARGEST_CACHED) || is_privileged || !has_loader {
            return;
        }
        let separator = if tunables.is_empty() { "" } else { ":" };
        tunables += &format!("{separator}{LARGEST_CACHED}128");
        let mut arguments = env::args_os();
        if let (Ok(program), Some(name)) = (env::current_exe(), arguments.next()) {
            let mut again = Command::new(program);
            _ = again.arg0(name).args(arguments).env("GLIBC_TUNABLES", tunables).exec();
        }
    }
}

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
