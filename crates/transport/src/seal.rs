//! AES-GCM for one direction of one connection, under a key that its TLS session has exported.
//!
//! Both ends number all that is sealed, and the number is the nonce. So whatever is altered, made up,
//! repeated, left out, or taken from another connection or direction, fails to open.

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::wire::garbled;

pub const TAG_BYTES: usize = 16;
/// At most 16 GiB of pieces, which is well within what RFC 8446 allows one key.
const SEALS_FOR_A_KEY: u64 = 1 << 16;

pub type Tag = [u8; TAG_BYTES];

pub struct Seals {
    secret: [u8; 32],
    key: LessSafeKey,
    /// The key is for the numbers from this many times [`SEALS_FOR_A_KEY`].
    generation: u64,
    next: u64,
}

impl Seals {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, key: key(&secret, 0), generation: 0, next: 0 }
    }

    pub fn encrypt(&mut self, bytes: &[u8], into: &mut [u8]) -> Tag {
        self.seal(&[], bytes, into)
    }

    /// For bytes that travel as they are (GMAC).
    pub fn sign(&mut self, bytes: &[u8]) -> Tag {
        self.seal(bytes, &[], &mut [])
    }

    /// If this fails, `bytes` hold rubbish.
    pub fn decrypt(&mut self, bytes: &mut [u8], tag: &Tag) -> io::Result<()> {
        self.open(&[], bytes, tag)
    }

    pub fn verify(&mut self, bytes: &[u8], tag: &Tag) -> io::Result<()> {
        self.open(bytes, &mut [], tag)
    }

    /// For something that is thrown away unopened.
    pub fn skip(&mut self) {
        self.next += 1;
    }

    fn seal(&mut self, shown: &[u8], hidden: &[u8], into: &mut [u8]) -> Tag {
        let (nonce, mut tag) = (self.take_nonce(), Tag::default());
        (self.key.seal_out_of_place_scatter(nonce, Aad::from(shown), hidden, into, &[], &mut tag))
            .expect("there is room for exactly what is hidden");
        tag
    }

    fn open(&mut self, shown: &[u8], hidden: &mut [u8], tag: &Tag) -> io::Result<()> {
        let nonce = self.take_nonce();
        match self.key.open_in_place_separate_tag(nonce, Aad::from(shown), tag, hidden) {
            Ok(_) => Ok(()),
            Err(_) => Err(garbled("bytes were altered on the way")),
        }
    }

    fn take_nonce(&mut self) -> Nonce {
        if self.generation != self.next / SEALS_FOR_A_KEY {
            self.generation = self.next / SEALS_FOR_A_KEY;
            self.key = key(&self.secret, self.generation);
        }
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.next.to_be_bytes());
        self.next += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

fn key(secret: &[u8], generation: u64) -> LessSafeKey {
    let bytes = moorings_tls::derive(secret, &[b"seal ", &generation.to_be_bytes()]);
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &bytes[..16]).expect("the key has 128 bits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_opens_only_in_its_own_place_and_the_ends_change_keys_together() {
        let (mut sending, mut receiving) = (Seals::new([1; 32]), Seals::new([1; 32]));
        let first = sending.sign(b"tide");
        assert!(Seals::new([2; 32]).verify(b"tide", &first).is_err());
        assert!(Seals::new([1; 32]).verify(b"time", &first).is_err());
        assert!(Seals::new([1; 32]).decrypt(&mut { *b"tide" }, &first).is_err());
        receiving.verify(b"tide", &first).unwrap();
        for number in 1..3 * SEALS_FOR_A_KEY {
            let mut bytes = [0; 4];
            let tag = sending.encrypt(b"tide", &mut bytes);
            match number % 4 {
                0 if number < 2 * SEALS_FOR_A_KEY => receiving.skip(),
                1 => assert!(receiving.verify(b"tide", &first).is_err()),
                _ => assert!(receiving.decrypt(&mut bytes, &tag).is_ok() && bytes == *b"tide"),
            }
        }
        assert_eq!((sending.generation, receiving.generation), (2, 2));
    }
}
