//! Bytes and handles as a plain body, so that Python needs no second format.

use std::{iter::repeat_n, ops::Range};

use moorings_arrays::Tiling;
use moorings_client::{
    Handle, Result,
    plain::{MARK, Token},
};

/// Lists that repeat each other can stand for more handles than any memory holds.
const MOST_REPEATED_HANDLES: usize = 1 << 22;

/// A lone handle with no bytes is that handle to Python, and a tiling with its handles is a `GlobalArray`.
/// All else is `(bytes, [handles])`.
pub fn encode(bytes: Option<&[u8]>, handle_count: usize) -> Vec<u8> {
    let is_lone_handle = bytes.is_none() && handle_count == 1;
    let bytes = bytes.unwrap_or_default();
    let mut out = Vec::with_capacity(bytes.len() + handle_count + 32);
    out.push(MARK);
    if Tiling::is_text(bytes) {
        [Token::Global(bytes), Token::List(handle_count)].iter().for_each(|it| it.write(&mut out));
    } else if !is_lone_handle {
        for token in [Token::Tuple(2), Token::Bytes(bytes), Token::List(handle_count)] {
            token.write(&mut out);
        }
    }
    repeat_n(Token::Handle, handle_count).for_each(|token| token.write(&mut out));
    out
}

/// A body as C sees it.
pub struct Decoded<'a> {
    pub bytes: &'a [u8],
    /// For each of its handles, which of those that came with it.
    pub handles: Vec<usize>,
}

/// `None` unless the object is just handles and at most one string, in tuples and lists.
pub fn decode(encoded: &[u8]) -> Option<Decoded<'_>> {
    let (mut rest, mut found) = (encoded.strip_prefix(&[MARK])?, None);
    let (mut handles, mut given) = (Vec::new(), 0);
    // For each sequence: how many items are to come, its first handle, and whether the string came before.
    let mut open: Vec<(usize, usize, bool)> = Vec::new();
    // Each one's handles, unless it has the string.
    let mut ended: Vec<Option<Range<usize>>> = Vec::new();
    while !rest.is_empty() {
        let is_first = rest.len() + 1 == encoded.len();
        let token = Token::read(&mut rest)?;
        // A global array and its list are one item.
        if let Some((left, ..)) = open.last_mut().filter(|_| !matches!(token, Token::Global(_))) {
            *left -= 1;
        }
        match token {
            // Anywhere but as the whole body, it would move the later handles up.
            Token::None if is_first => {}
            Token::Handle => {
                handles.push(given);
                given += 1;
            }
            Token::Tuple(len) | Token::List(len) => {
                open.push((len, handles.len(), found.is_some()))
            }
            Token::Again(number) => {
                let earlier = ended.get(number)?.clone()?;
                (handles.len() - given + earlier.len() <= MOST_REPEATED_HANDLES).then_some(())?;
                handles.extend_from_within(earlier);
            }
            Token::Str(bytes) | Token::Bytes(bytes) | Token::Global(bytes) if found.is_none() => {
                found = Some(bytes)
            }
            _ => return None,
        }
        while let Some((_, first, had_string)) = open.pop_if(|(left, ..)| *left == 0) {
            ended.push((had_string == found.is_some()).then_some(first..handles.len()));
        }
    }
    Some(Decoded { bytes: found.unwrap_or(&encoded[..0]), handles })
}

/// The handles that came with a body, in the order of [`Decoded::handles`]. A repeat is a handle of its own.
pub fn repeat_handles(given: Vec<Handle>, order: &[usize]) -> Result<Vec<Handle>> {
    if order.len() <= given.len() {
        return Ok(given);
    }
    order.iter().filter_map(|&index| given.get(index)).map(Handle::duplicate).collect()
}
