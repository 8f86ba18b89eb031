//! The header of NumPy's `.npy` format. It is of version 1.0, or of 2.0 if it is too long for that.

use moorings_client::{Description, Order, Result};

const MAGIC: &[u8] = b"\x93NUMPY";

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
        // Python ends the line so if no mask follows the elements.
        _ if meta.ends_with(b", }") => (given, "npy"),
        Description::Bytes | Description::Pickle => (given, "masked.npy"),
    };
    Ok(header.map_or((Vec::new(), "bin"), |header| (header, ending)))
}

fn framed(text: &[u8]) -> Option<Vec<u8>> {
    let len_after = |start: usize| (start + text.len() + 1).next_multiple_of(ALIGNMENT) - start;
    let mut header = match u16::try_from(len_after(MAGIC.len() + 4)) {
        Ok(len) => [MAGIC, &[1, 0], &len.to_le_bytes(), text].concat(),
        Err(_) => {
            let len = u32::try_from(len_after(MAGIC.len() + 6)).ok()?;
            [MAGIC, &[2, 0], &len.to_le_bytes(), text].concat()
        }
    };
    header.resize((header.len() + 1).next_multiple_of(ALIGNMENT) - 1, b' ');
    header.push(b'\n');
    Some(header)
}
