//! Whether a device may be able to write to this process's pages, whatever is mapped in their place.
//!
//! The kernel does not say which pages are registered, and counts them only for some drivers and users.
//! So it is enough that the process has the means.

use std::{fs, io, os::unix::ffi::OsStrExt};

const HARMLESS_DEVICES: [&str; 10] =
    ["null", "zero", "full", "random", "urandom", "tty", "console", "ptmx", "pts/", "shm/"];

/// Says yes if it can't tell.
pub(crate) fn may_have_registered_pages() -> bool {
    are_any_counted().unwrap_or(true) || has_a_device_open().unwrap_or(true)
}

fn are_any_counted() -> io::Result<bool> {
    let status = fs::read("/proc/thread-self/status")?;
    let status = String::from_utf8_lossy(&status);
    let count = |line| ["VmPin:", "VmLck:"].iter().find_map(|field| str::strip_prefix(line, field));
    Ok(status.lines().filter_map(count).any(|count| count.trim() != "0 kB"))
}

fn has_a_device_open() -> io::Result<bool> {
    for entry in fs::read_dir("/proc/thread-self/fd")? {
        // It may have been closed since.
        let Ok(file) = fs::read_link(entry?.path()) else { continue };
        let file = file.as_os_str().as_bytes();
        let is_harmless =
            |device: &[u8]| HARMLESS_DEVICES.iter().any(|name| device.starts_with(name.as_bytes()));
        if file == b"anon_inode:[io_uring]"
            || file.strip_prefix(b"/dev/").is_some_and(|device| !is_harmless(device))
        {
            return Ok(true);
        }
    }
    Ok(false)
}
