//! Bytes and handles as a plain body, so that Python needs no second format.

use std::iter::repeat_n;

use moorings_client::{
    arrays::Tiling,
    plain::{MARK, Token},
};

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

/// The bytes, if the object is just handles and at most one string, in tuples and lists.
pub fn decode(encoded: &[u8]) -> Option<&[u8]> {
    let (mut rest, mut found) = (encoded.strip_prefix(&[MARK])?, None);
    while !rest.is_empty() {
        let is_first = rest.len() + 1 == encoded.len();
        match Token::read(&mut rest)? {
            // Anywhere but as the whole body, it would move the later handles up.
            Token::None if is_first => {}
            Token::Handle | Token::Tuple(_) | Token::List(_) => {}
            Token::Str(bytes) | Token::Bytes(bytes) | Token::Global(bytes) if found.is_none() => {
                found = Some(bytes)
            }
            _ => return None,
        }
    }
    Some(found.unwrap_or(&encoded[..0]))
}
