//! Real files, in the directory that cargo gives tests.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Blob, Room, Store};
use moorings_spill::{Disk, ReadError, Spilled};
use moorings_types::{Axis, GroupId, Slab, ValueId};

const MIB: u64 = 1 << 20;
const BAD_BLOCK_AFTER: Duration = Duration::from_secs(30);

fn value() -> ValueId {
    ValueId::new(GroupId(1), 2)
}

fn directory() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn blob(len: u64) -> Arc<Blob> {
    let mut room = Store::new(16 * MIB).unwrap().allocate(len, Room::Saved).unwrap();
    let noise = |(i, byte): (usize, &mut u8)| *byte = ((i as u64 * 0x9e37_79b9) >> 13) as u8;
    room.as_mut_slice().iter_mut().enumerate().for_each(noise);
    Arc::new(room.freeze())
}

fn spill(disk: &Disk, blob: &Arc<Blob>) -> Arc<Spilled> {
    disk.write(value(), &Arc::downgrade(blob)).unwrap().unwrap()
}

fn read(spilled: &Arc<Spilled>, slab: &Slab, skipped: u64) -> Result<Vec<u8>, ReadError> {
    let chunks = spilled.clone().read(slab.clone(), skipped..slab.packed_bytes());
    Ok(chunks.collect::<Result<Vec<_>, _>>()?.concat())
}

fn open_files_in(directory: &Path) -> Vec<PathBuf> {
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    descriptors.filter(|fd| fs::read_link(fd).is_ok_and(|to| to.starts_with(directory))).collect()
}

fn await_disk_use_under(directory: &Path, limit: u64) {
    let size = |file: PathBuf| fs::metadata(file).map_or(0, |status| 1 + status.blocks() * 512);
    let began = Instant::now();
    while open_files_in(directory).into_iter().map(size).sum::<u64>() >= limit {
        assert!(began.elapsed() < Duration::from_secs(15), "the room did not come back");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn any_slab_reads_back_as_it_was_written() {
    let directory = directory();
    let disk =
        Disk::open(directory.path(), BAD_BLOCK_AFTER, |_| panic!("nothing is damaged")).unwrap();
    let blobs = [100, 3 * MIB + 1234].map(blob);
    let [small, large] = blobs.each_ref().map(|blob| spill(&disk, blob));
    assert_eq!(read(&small, &Slab::range(0..100), 0).unwrap(), blobs[0].as_slice());
    let strided = |run, count, stride_bytes| Slab::new(7, run, vec![Axis { count, stride_bytes }]);
    let (whole, across) = (Slab::range(0..blobs[1].len()), Slab::range(MIB - 3..MIB + 3));
    for slab in [whole, across, strided(5, 280_000, 11).unwrap(), strided(MIB, 2, MIB + 9).unwrap()]
    {
        let mut expected = vec![0; slab.packed_bytes() as usize - 2];
        slab.gather(&blobs[1].as_slice()[slab.span().start as usize..], 2, &mut expected);
        assert!(read(&large, &slab, 2).unwrap() == expected, "{slab:?}");
    }
}

#[test]
fn a_thin_slab_is_given_out_after_each_read_of_the_disk() {
    let directory = directory();
    let disk =
        Disk::open(directory.path(), BAD_BLOCK_AFTER, |_| panic!("nothing is damaged")).unwrap();
    let column = Slab::new(0, 8, vec![Axis { count: 64, stride_bytes: MIB / 16 }]).unwrap();
    let pieces = spill(&disk, &blob(4 * MIB)).read(column, 0..8 * 64);
    assert_eq!(pieces.map(|piece| piece.unwrap().len()).collect::<Vec<_>>(), [8 * 16; 4]);
}

#[test]
fn one_changed_bit_condemns_its_copy_and_no_other() {
    let (directory, (found, damage)) = (directory(), mpsc::channel());
    let disk =
        Disk::open(directory.path(), BAD_BLOCK_AFTER, move |value| found.send(value).unwrap())
            .unwrap();
    let (blob, whole) = (blob(2 * MIB), Slab::range(0..2 * MIB));
    let [first, second] = [(); 2].map(|()| spill(&disk, &blob));
    let file = File::options().write(true).open(&open_files_in(directory.path())[0]).unwrap();
    file.write_all_at(&[blob.as_slice()[MIB as usize] ^ 1], MIB).unwrap();
    assert_eq!(read(&first, &whole, 0), Err(ReadError::Damaged));
    assert_eq!(read(&first, &Slab::range(0..1), 0), Err(ReadError::Damaged));
    assert_eq!(damage.try_recv(), Ok(value()));
    assert!(read(&second, &whole, 0).unwrap() == blob.as_slice());
}

/// A copy is first due to be checked 4 s after it was written, so only a hurry finds it sooner.
#[test]
fn after_one_find_every_other_copy_is_checked_at_once() {
    let is_found_before_it_is_due = |_| {
        let (directory, (found, damage)) = (directory(), mpsc::channel());
        let on_change = move |value| _ = found.send(value);
        let disk = Disk::open(directory.path(), BAD_BLOCK_AFTER, on_change).unwrap();
        let (blob, began) = (blob(MIB), Instant::now());
        let [first, sound, last] = [(); 3].map(|()| spill(&disk, &blob));
        let file = File::options().write(true).open(&open_files_in(directory.path())[0]).unwrap();
        for start in [0, 2 * MIB] {
            file.write_all_at(&[blob.as_slice()[0] ^ 1], start).unwrap();
        }
        assert_eq!(read(&first, &Slab::range(0..1), 0), Err(ReadError::Damaged));
        while !last.is_damaged() {
            damage.recv_timeout(Duration::from_secs(60)).unwrap();
        }
        assert!(!sound.is_damaged());
        began.elapsed() < Duration::from_secs(4)
    };
    // A busy machine can make one try late, and nothing but a hurry can make one early.
    assert!((0..10).any(is_found_before_it_is_due));
}

#[test]
fn a_copy_has_no_name_and_its_room_comes_back_when_it_is_dropped() {
    let directory = directory();
    let disk = Disk::open(directory.path(), BAD_BLOCK_AFTER, |_| ()).unwrap();
    let [large, small] = [8 * MIB, 100].map(|len| spill(&disk, &blob(len)));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    assert_eq!(open_files_in(directory.path()).len(), 1);
    drop(large);
    await_disk_use_under(directory.path(), MIB);
    drop(small);
    await_disk_use_under(directory.path(), 1);
}
