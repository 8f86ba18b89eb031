//! Writing past the caches, for more bytes than they hold.
//!
//! `memcpy` does that too, but only when one call is long enough, and a value is copied in pieces.

#[cfg(not(target_arch = "x86_64"))]
pub(crate) use portable::copy;
#[cfg(target_arch = "x86_64")]
pub(crate) use x86::copy;

#[cfg(not(target_arch = "x86_64"))]
mod portable {
    pub fn copy(to: &mut [u8], from: &[u8]) {
        to.copy_from_slice(from);
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

    /// Four pages, a line of each in turn, keep more of the memory busy than one.
    #[repr(C, align(64))]
    struct Block([[[__m128i; 4]; 64]; 4]);

    pub fn copy(to: &mut [u8], from: &[u8]) {
        assert_eq!(to.len(), from.len());
        // SAFETY: any bytes make a block.
        let (head, blocks, tail) = unsafe { to.align_to_mut::<Block>() };
        head.copy_from_slice(&from[..head.len()]);
        tail.copy_from_slice(&from[from.len() - tail.len()..]);
        let middle = from[head.len()..].as_ptr().cast::<__m128i>();
        // SAFETY: `from` has as many bytes from `middle` on as the blocks have.
        stream(blocks, |index| unsafe { _mm_loadu_si128(middle.add(index)) });
    }

    /// `word` is asked for each 16 bytes of the blocks, by index.
    fn stream(blocks: &mut [Block], word: impl Fn(usize) -> __m128i) {
        for (block, Block(pages)) in blocks.iter_mut().enumerate() {
            for line in 0..64 {
                for (page, lines) in pages.iter_mut().enumerate() {
                    let first = ((block * 4 + page) * 64 + line) * 4;
                    for (index, place) in lines[line].iter_mut().enumerate() {
                        // SAFETY: the place is ours, and nothing reads it before the fence.
                        unsafe { _mm_stream_si128(place, word(first + index)) };
                    }
                }
            }
        }
        // SAFETY: every x86-64 has SSE.
        unsafe { _mm_sfence() };
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn exactly_the_given_bytes_change(start in 0..200usize, skew in 0..70usize, len in 0..60_000usize) {
            let from: Vec<u8> = (0..skew + len).map(|index| (index % 251) as u8).collect();
            let (mut found, mut expected) = (vec![255; start + len + 99], vec![255; start + len + 99]);
            super::copy(&mut found[start..][..len], &from[skew..]);
            expected[start..][..len].copy_from_slice(&from[skew..]);
            prop_assert!(found == expected);
        }
    }
}
