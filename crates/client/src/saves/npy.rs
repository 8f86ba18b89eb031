//! The header of NumPy's `.npy` format, version 1.0.

use crate::{Description, Order, Result};

const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";

/// So that the elements can be mapped.
const ALIGNMENT: usize = 64;

/// What goes before a value's bytes in its file, and how that file's name ends.
pub(super) fn header_and_ending(meta: &[u8]) -> Result<(Vec<u8>, &'static str)> {
    // Where a description can't express an array, Python ends the `meta` with a line for the purpose.
    let line = meta.rsplit(|byte| *byte == b'\n').next();
    let given =
        line.filter(|it| it.starts_with(b"{'descr': ") && it.ends_with(b"}")).and_then(framed);
    let (header, ending) = match Description::from_meta(meta)? {
        Description::Array { dtype, shape, order } => {
            let shape = String::from_iter(shape.iter().map(|length| format!("{length},")));
            let (dtype, order) =
                (dtype.escape_default(), if order == Order::Fortran { "True" } else { "False" });
            let text =
                format!("{{'descr': '{dtype}', 'fortran_order': {order}, 'shape': ({shape})}}");
            (given.or_else(|| framed(text.as_bytes())), "npy")
        }
        Description::Bytes | Description::Pickle => (given, "masked.npy"),
    };
    Ok(header.map_or((Vec::new(), "bin"), |header| (header, ending)))
}

fn framed(text: &[u8]) -> Option<Vec<u8>> {
    let start = MAGIC.len() + size_of::<u16>();
    let len = u16::try_from((start + text.len() + 1).next_multiple_of(ALIGNMENT)).ok()?;
    let mut header = [MAGIC, &(len - start as u16).to_le_bytes(), text].concat();
    header.resize(usize::from(len) - 1, b' ');
    header.push(b'\n');
    Some(header)
}
