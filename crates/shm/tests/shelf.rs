//! The room that workers take without asking.

use std::{
    fs::File,
    os::{fd::AsFd, unix::fs::FileExt},
    sync::Barrier,
    thread,
};

use moorings_shm::Shelf;

#[test]
fn each_room_goes_to_exactly_one_worker() {
    let (node, file) = Shelf::create().unwrap();
    let workers = [1, 2, 3, 4].map(|index| (index, Shelf::open(file.as_fd()).unwrap()));
    let together = &Barrier::new(workers.len());
    for number in 1..500 {
        node.stock(number, u64::from(number) << 21);
        let takers: Vec<_> = thread::scope(|scope| {
            let tries = workers.each_ref().map(|(index, shelf)| {
                scope.spawn(move || {
                    together.wait();
                    Some((*index, shelf.take(*index)?))
                })
            });
            tries.into_iter().filter_map(|attempt| attempt.join().unwrap()).collect()
        });
        assert_eq!(takers, [(node.taker_of(number).unwrap(), (number, u64::from(number) << 21))]);
    }
}

#[test]
fn no_flipped_bit_sends_a_worker_to_another_place() {
    let (shelf, file) = Shelf::create().unwrap();
    let file = File::from(file);
    for bit in 0..file.metadata().unwrap().len() * 8 {
        shelf.stock(7, 1 << 21);
        let mut byte = [0];
        file.read_exact_at(&mut byte, bit / 8).unwrap();
        file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], bit / 8).unwrap();
        assert_eq!(shelf.take(1), None, "bit {bit}");
    }
}
