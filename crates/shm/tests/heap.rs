#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use moorings_shm::heap::Padding;

#[test]
fn blocks_of_every_alignment_are_aligned_and_keep_their_bytes_as_they_grow() {
    let sizes = (0..14).flat_map(|power| [1, 24, 1000].map(|size| (size, 1 << power)));
    // SAFETY: each block is used within its size, and given back once with its latest layout.
    unsafe {
        let fill = |(size, align)| {
            let layout = Layout::from_size_align(size, align).unwrap();
            let block = Padding.alloc_zeroed(layout);
            assert!(block.addr().is_multiple_of(align) && (0..size).all(|at| *block.add(at) == 0));
            block.write_bytes(size as u8, size);
            (block, layout)
        };
        for _ in 0..2 {
            for (block, layout) in sizes.clone().map(fill).collect::<Vec<_>>() {
                let (size, align) = (layout.size(), layout.align());
                let block = Padding.realloc(block, layout, 3 * size);
                assert!(block.addr().is_multiple_of(align));
                assert!((0..size).all(|at| *block.add(at) == size as u8));
                block.write_bytes(0xff, 3 * size);
                Padding.dealloc(block, Layout::from_size_align(3 * size, align).unwrap());
            }
        }
    }
}
