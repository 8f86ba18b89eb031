//! The bodies of messages and tickets that every language can read.
//!
//! A plain body is [`MARK`] and then a tree of [`Token`]s, each container before its items.
//!
//! Saves have such bodies in them, so no token's bytes may ever change.

use serde::{Deserialize, Serialize};

pub const MARK: u8 = 0xf5;

/// Named for the Python type that it stands for. Its place in this list is its tag on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Token<'a> {
    None,
    False,
    True,
    Int(i64),
    Float(f64),
    /// In UTF-8.
    Str(#[serde(with = "serde_bytes")] &'a [u8]),
    Bytes(#[serde(with = "serde_bytes")] &'a [u8]),
    /// This many items follow.
    Tuple(usize),
    List(usize),
    /// This many keys follow, each with its value.
    Dict(usize),
    /// The next of the handles that travel beside the bytes.
    Handle,
    /// A NumPy scalar of this dtype, whose `Bytes` follow. From here on, tokens are Python's alone.
    Scalar(#[serde(with = "serde_bytes")] &'a [u8]),
    /// An instance of the class that this pickle names. This many arguments follow, then its state.
    Instance(#[serde(with = "serde_bytes")] &'a [u8], usize),
    /// An instance's usual state: a value follows for each field that was named with its class.
    Fields,
    /// What the class that this pickle names returns. This many arguments follow.
    Call(#[serde(with = "serde_bytes")] &'a [u8], usize),
    /// A global array with this tiling, as `moorings-arrays` writes it, for every language. A `List` of its tiles'
    /// handles follows.
    Global(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A tuple or list that has come before, for every language. They are numbered from 0 as they end.
    Again(usize),
}

impl<'a> Token<'a> {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        postcard::to_io(&self, out).expect("a token is plain data, and a Vec has room");
    }

    /// Takes the first token off `bytes`. `None` if they are empty or malformed.
    #[inline]
    pub fn read(bytes: &mut &'a [u8]) -> Option<Self> {
        let (token, rest) = postcard::take_from_bytes(bytes).ok()?;
        *bytes = rest;
        Some(token)
    }
}

#[cfg(test)]
mod tests {
    use super::{Token::*, *};

    #[test]
    fn tokens_keep_the_bytes_that_other_programs_were_built_with() {
        let cases: [(Token, &[u8]); 17] = [
            (None, &[0]),
            (False, &[1]),
            (True, &[2]),
            (Int(-65), &[3, 0x81, 1]),
            (Float(2.0), &[4, 0, 0, 0, 0, 0, 0, 0, 0x40]),
            (Str(b"a"), &[5, 1, b'a']),
            (Bytes(b""), &[6, 0]),
            (Tuple(2), &[7, 2]),
            (List(300), &[8, 0xac, 2]),
            (Dict(1), &[9, 1]),
            (Handle, &[10]),
            (Scalar(b"a"), &[11, 1, b'a']),
            (Instance(b"a", 2), &[12, 1, b'a', 2]),
            (Fields, &[13]),
            (Call(b"a", 2), &[14, 1, b'a', 2]),
            (Global(b"a"), &[15, 1, b'a']),
            (Again(2), &[16, 2]),
        ];
        for (token, mut bytes) in cases {
            let mut written = Vec::new();
            token.write(&mut written);
            assert_eq!(written, bytes);
            assert!(Token::read(&mut &bytes[..bytes.len() - 1]).is_none());
            assert_eq!((Token::read(&mut bytes), bytes.len()), (Some(token), 0));
        }
    }
}
