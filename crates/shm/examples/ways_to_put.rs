//! Compares four ways for workers, each a process, to copy 1 MB into one arena.
//!
//! Run with `cargo run --release -p moorings-shm --example ways_to_put`.

#![allow(unsafe_code)]

use std::{
    env,
    fs::File,
    io,
    os::{fd::AsFd, unix::fs::FileExt},
    process::{Child, Command, Stdio},
    ptr,
    time::Instant,
};

use rustix::{
    fs::{MemfdFlags, memfd_create},
    mm::{self, Advice, MapFlags, MprotectFlags, ProtFlags},
};

const VALUE_BYTES: usize = 1 << 20;
const VALUES: usize = 128;

#[derive(Clone, Copy, Debug)]
enum Way {
    Pwrite,
    MapForEachPut,
    KeepMapped,
    OpenForEachPut,
}

const WAYS: [Way; 4] = [Way::Pwrite, Way::MapForEachPut, Way::KeepMapped, Way::OpenForEachPut];

fn map(file: &File, offset: usize, len: usize) -> *mut u8 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel picks an unused address.
    let start =
        unsafe { mm::mmap(ptr::null_mut(), len, access, MapFlags::SHARED, file, offset as _) };
    start.unwrap().cast()
}

/// Microseconds for each put, first into fresh pages and then into the same ones again.
fn write_twice(file: &File, writer: usize, way: Way) -> [Vec<u128>; 2] {
    let (value, base) = (vec![7; VALUE_BYTES], writer * VALUES * VALUE_BYTES);
    let kept = map(file, base, VALUES * VALUE_BYTES);
    let put = |at: usize| match way {
        Way::Pwrite => file.write_all_at(&value, (base + at) as u64).unwrap(),
        // SAFETY: the mapping is as long as the value, and is used nowhere else.
        Way::MapForEachPut => unsafe {
            let window = map(file, base + at, VALUE_BYTES);
            let _ = mm::madvise(window.cast(), VALUE_BYTES, Advice::LinuxPopulateWrite);
            ptr::copy_nonoverlapping(value.as_ptr(), window, VALUE_BYTES);
            mm::munmap(window.cast(), VALUE_BYTES).unwrap();
        },
        // SAFETY: `at` is the start of one of this writer's own places in the mapping.
        Way::KeepMapped => unsafe {
            ptr::copy_nonoverlapping(value.as_ptr(), kept.add(at), VALUE_BYTES)
        },
        // SAFETY: as above.
        Way::OpenForEachPut => unsafe {
            let place = kept.add(at).cast();
            mm::mprotect(place, VALUE_BYTES, MprotectFlags::READ | MprotectFlags::WRITE).unwrap();
            let _ = mm::madvise(place, VALUE_BYTES, Advice::LinuxPopulateRead);
            ptr::copy_nonoverlapping(value.as_ptr(), place.cast(), VALUE_BYTES);
            mm::mprotect(place, VALUE_BYTES, MprotectFlags::READ).unwrap();
        },
    };
    let timed = |index: usize| {
        let start = Instant::now();
        put(index * VALUE_BYTES);
        start.elapsed().as_micros()
    };
    let times = [(); 2].map(|()| (0..VALUES).map(timed).collect());
    // SAFETY: nothing refers to the mapping any more.
    unsafe { mm::munmap(kept.cast(), VALUES * VALUE_BYTES) }.unwrap();
    times
}

fn main() {
    if let [_, way, writer] = &env::args().collect::<Vec<_>>()[..] {
        let file = File::from(io::stdin().as_fd().try_clone_to_owned().unwrap());
        let way = WAYS[way.parse::<usize>().unwrap()];
        for times in write_twice(&file, writer.parse().unwrap(), way) {
            println!("{}", times.iter().map(u128::to_string).collect::<Vec<_>>().join(" "));
        }
        return;
    }
    for writers in [1, 4] {
        (0..WAYS.len()).for_each(|way| compare(way, writers));
    }
}

fn compare(way: usize, writers: usize) {
    let file = File::from(memfd_create("arena", MemfdFlags::CLOEXEC).unwrap());
    file.set_len((writers * VALUES * VALUE_BYTES) as u64).unwrap();
    let spawn = |writer: usize| {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args([way, writer].map(|n| n.to_string())).stdin(file.try_clone().unwrap());
        command.stdout(Stdio::piped()).spawn().unwrap()
    };
    let children: Vec<_> = (0..writers).map(spawn).collect();
    let read = |child: Child| String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let reports: Vec<_> = children.into_iter().map(read).collect();
    print!("{writers} writing, {:14}", format!("{:?}", WAYS[way]));
    for (pass, pages) in ["fresh", "warm"].into_iter().enumerate() {
        let words = reports.iter().flat_map(|report| report.lines().nth(pass).unwrap().split(' '));
        let mut all: Vec<u64> = words.map(|word| word.parse().unwrap()).collect();
        all.sort();
        print!("  {pages}: p50 {:5} p99 {:5} us", all[all.len() / 2], all[all.len() * 99 / 100]);
    }
    println!();
}
