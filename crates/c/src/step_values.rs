//! Finding one of the values that a step has beside its fields. They are a plain body that is a dict.

use moorings_client::plain::{MARK, Token};

use crate::status::{Error, Result, moorings_status::*};

/// Its first token. A truth value is an integer, and NumPy's usual numbers are Python's.
pub fn find_value<'a>(body: &'a [u8], name: &str) -> Result<Token<'a>> {
    match if body.is_empty() { Some(None) } else { search(body, name) } {
        Some(Some(token)) => Ok(token),
        Some(None) => Err(Error {
            status: MOORINGS_NOT_FOUND,
            message: format!("this step has no value for {name:?}"),
        }),
        None => Err(Error {
            status: MOORINGS_BAD_MESSAGE,
            message: "this step's values include one that only Python can read; \
                write only numbers and texts beside the fields"
                .into(),
        }),
    }
}

/// It is `None` if the body can't be read so far.
fn search<'a>(body: &'a [u8], name: &str) -> Option<Option<Token<'a>>> {
    let rest = &mut body.strip_prefix(&[MARK])?;
    let Token::Dict(count) = Token::read(rest)? else { return None };
    for _ in 0..count {
        let (key, value) = (take(rest)?, take(rest)?);
        if key == Token::Str(name.as_bytes()) {
            return Some(Some(value));
        }
    }
    Some(None)
}

/// Takes a whole object.
fn take<'a>(rest: &mut &'a [u8]) -> Option<Token<'a>> {
    let first = Token::read(rest)?;
    let (mut left, mut last) = (items_after(first)?, first);
    while left > 0 {
        last = Token::read(rest)?;
        left = (left - 1).checked_add(items_after(last)?)?;
    }
    Some(match (first, last) {
        (Token::False | Token::True, _) => Token::Int((first == Token::True).into()),
        (Token::Scalar(dtype), Token::Bytes(bytes)) => number(dtype, bytes).unwrap_or(first),
        _ => first,
    })
}

/// Only Python knows how many fields an instance has.
fn items_after(token: Token) -> Option<usize> {
    match token {
        Token::Tuple(count) | Token::List(count) | Token::Call(_, count) => Some(count),
        Token::Dict(count) => count.checked_mul(2),
        Token::Scalar(_) | Token::Global(_) => Some(1),
        Token::Instance(..) | Token::Fields => None,
        _ => Some(0),
    }
}

fn number(dtype: &[u8], bytes: &[u8]) -> Option<Token<'static>> {
    Some(match dtype {
        b"<f8" => Token::Float(f64::from_le_bytes(bytes.try_into().ok()?)),
        b"<f4" => Token::Float(f32::from_le_bytes(bytes.try_into().ok()?).into()),
        b"<i8" => Token::Int(i64::from_le_bytes(bytes.try_into().ok()?)),
        b"<i4" => Token::Int(i32::from_le_bytes(bytes.try_into().ok()?).into()),
        _ => return None,
    })
}
