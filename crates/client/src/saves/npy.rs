//! The header of NumPy's `.npy` format, version 1.0.

const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";

/// So that the elements can be mapped.
const ALIGNMENT: usize = 64;

pub(super) fn header(dtype: &str, shape: &[u64], fortran_order: bool) -> Vec<u8> {
    let shape = String::from_iter(shape.iter().map(|length| format!("{length},")));
    let (dtype, order) = (dtype.escape_default(), if fortran_order { "True" } else { "False" });
    let text = format!("{{'descr': '{dtype}', 'fortran_order': {order}, 'shape': ({shape}), }}");
    let start = MAGIC.len() + size_of::<u16>();
    let len = (start + text.len() + 1).next_multiple_of(ALIGNMENT) - start;
    let padded = format!("{text:0$}\n", len - 1);
    [MAGIC, &(len as u16).to_le_bytes(), padded.as_bytes()].concat()
}
