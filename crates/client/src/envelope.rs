//! What starts every body on the wire, and is all that a receiver needs in order to choose.
//!
//! That is one byte of flags, then any tag, and then any name. It stays inline however long the body is.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Result, error::refused, packing::Layout};

const WRAPPED: u8 = 1;
const NESTS: u8 = 2;
const TAGGED: u8 = 4;
const NAMED: u8 = 8;
const CARRIED: u8 = 16;

/// Marks a message, so that its receiver can pick it out. A number never equals a text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Tag {
    Number(i64),
    Text(Arc<str>),
    /// Of a team's own message, which only a receive with this very tag matches.
    Team(u64),
}

impl Tag {
    pub const MAX_TEXT_BYTES: usize = 1024;

    pub fn text(text: &str) -> Result<Self> {
        let (len, most) = (text.len(), Self::MAX_TEXT_BYTES);
        if len > most {
            return Err(refused(format!(
                "a tag of {len} bytes is too long; use at most {most}, and put the rest in the body"
            )));
        }
        Ok(Self::Text(text.into()))
    }
}

pub(crate) struct Envelope<'a, T> {
    /// All that would follow is a value, whose handle comes last.
    pub is_wrapped: bool,
    pub layout: Layout,
    pub tag: Option<T>,
    /// The sender's, with its claim's number, in its first message to each receiver. It may be gone
    /// when that is read.
    pub name: Option<(&'a str, u64)>,
}

impl Envelope<'_, &Tag> {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        out.push(
            flag(WRAPPED, self.is_wrapped)
                | flag(NESTS, self.layout.has_nests)
                | flag(CARRIED, self.layout.has_carried)
                | flag(TAGGED, self.tag.is_some())
                | flag(NAMED, self.name.is_some()),
        );
        self.tag.inspect(|tag| moorings_types::append(tag, out));
        self.name.inspect(|name| moorings_types::append(name, out));
    }
}

impl<'a> Envelope<'a, Tag> {
    /// Also gives what follows.
    #[inline]
    pub fn read(body: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&flags, mut rest) = body.split_first().filter(|(flags, _)| **flags < 2 * CARRIED)?;
        let layout = Layout { has_carried: flags & CARRIED != 0, has_nests: flags & NESTS != 0 };
        let tag = if flags & TAGGED != 0 { Some(take(&mut rest)?) } else { None };
        let name = if flags & NAMED != 0 { Some(take(&mut rest)?) } else { None };
        Some((Self { is_wrapped: flags & WRAPPED != 0, layout, tag, name }, rest))
    }
}

#[inline(never)]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let taken;
    (taken, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(taken)
}
