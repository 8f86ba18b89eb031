//! A message on its way straight from one worker to another.
//!
//! In the clear are the sender's id and a count of its datagrams. The rest is under ChaCha20-Poly1305,
//! with the key of the sender's node, and the sender's index and that count for a nonce. That cipher has
//! no tables to make for a key, or to miss in the cache.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use moorings_shm::DATAGRAM_BYTES;
use moorings_types::{Handles, NodeId, WorkerId};
use serde::{Deserialize, Serialize};

const CLEAR_BYTES: usize = 16;
const MOST_BYTES_OF_A_HANDLE: usize = 24;
/// With the tag, and all else but the handles and the body.
const MOST_OTHER_BYTES: usize = 72;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Datagram<'a> {
    /// It may be taken only in the view in which it was sent.
    pub view: u64,
    pub to: WorkerId,
    pub number: u64,
    pub handles: Handles,
    #[serde(with = "serde_bytes")]
    pub body: &'a [u8],
}

pub(super) fn fits(handles: usize, body: &[u8]) -> bool {
    MOST_OTHER_BYTES + handles * MOST_BYTES_OF_A_HANDLE + body.len() <= DATAGRAM_BYTES
}

fn cipher(key: &[u8; 32], clear: &[u8]) -> Option<(LessSafeKey, Nonce)> {
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).ok()?);
    Some((key, Nonce::try_assume_unique_for_key(&clear[4..]).ok()?))
}

impl<'a> Datagram<'a> {
    /// A sender must use no `count` twice.
    pub fn seal(
        &self,
        from: WorkerId,
        count: u64,
        key: &[u8; 32],
        out: &mut Vec<u8>,
    ) -> Option<()> {
        out.clear();
        out.extend_from_slice([from.node.0, from.index].map(u32::to_le_bytes).as_flattened());
        out.extend_from_slice(&count.to_le_bytes());
        moorings_types::append(self, out);
        let (clear, hidden) = out.split_at_mut(CLEAR_BYTES);
        let (key, nonce) = cipher(key, clear)?;
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), hidden).ok()?;
        out.extend_from_slice(tag.as_ref());
        Some(())
    }

    /// Also gives its sender.
    pub fn open(
        bytes: &'a mut [u8],
        key_of: impl FnOnce(NodeId) -> Option<[u8; 32]>,
    ) -> Option<(WorkerId, Self)> {
        let (clear, hidden) = bytes.split_at_mut_checked(CLEAR_BYTES)?;
        let word = |index: usize| u32::from_le_bytes(clear.as_chunks().0[index]);
        let sender = WorkerId { node: NodeId(word(0)), index: word(1) };
        let (key, nonce) = cipher(&key_of(sender.node)?, clear)?;
        let opened = key.open_in_place(nonce, Aad::empty(), hidden).ok()?;
        Some((sender, postcard::from_bytes(opened).ok()?))
    }
}

#[cfg(test)]
mod tests {
    use moorings_types::{GroupId, Handle, ValueId};

    use super::*;

    const FROM: WorkerId = WorkerId { node: NodeId(3), index: 9 };

    fn longest(handles: usize, body: &[u8]) -> Datagram<'_> {
        let value = ValueId::new(GroupId(u32::MAX), u64::MAX);
        let handles = vec![Handle { value, size: u64::MAX, is_body: false }; handles].into();
        let to = WorkerId { node: NodeId(u32::MAX), index: u32::MAX };
        Datagram { view: u64::MAX, to, number: u64::MAX, handles, body }
    }

    fn sealed(datagram: &Datagram) -> Vec<u8> {
        let mut bytes = Vec::new();
        datagram.seal(FROM, 1, &[3; 32], &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn a_datagram_is_hidden_and_opens_only_unaltered() {
        let datagram = longest(1, b"high water at noon");
        let (bytes, key_of) =
            (sealed(&datagram), |node: NodeId| Some([u8::try_from(node.0).ok()?; 32]));
        assert!(!bytes.windows(5).any(|word| word == b"water"));
        for at in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[at] ^= 1;
            assert_eq!(Datagram::open(&mut altered, key_of), None);
            assert_eq!(Datagram::open(&mut bytes.clone()[..at], key_of), None);
        }
        assert_eq!(Datagram::open(&mut bytes.clone(), key_of), Some((FROM, datagram)));
    }

    #[test]
    fn whatever_is_said_to_fit_does() {
        for handles in 0..50 {
            let bodies = (0..DATAGRAM_BYTES).rev().map(|len| vec![0; len]);
            for body in bodies.filter(|body| fits(handles, body)).take(1) {
                assert!(sealed(&longest(handles, &body)).len() <= DATAGRAM_BYTES);
            }
        }
    }
}
