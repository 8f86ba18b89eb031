//! What a value's bytes mean, in a form that every language can read.
//!
//! A description travels as a handle's `meta`, so it is known without a fetch.

use serde::{Deserialize, Serialize};

use crate::{Result, error::nonsense};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Description<'a> {
    Bytes,
    /// The value is the elements and nothing else.
    Array {
        /// As NumPy's `dtype.str`: byte order, kind and size, such as `<f8`.
        dtype: &'a str,
        shape: Vec<u64>,
        order: Order,
    },
    /// Only Python can read it.
    Pickle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The last index varies fastest.
    C,
    /// The first index varies fastest.
    Fortran,
}

impl<'a> Description<'a> {
    /// Plain bytes have an empty `meta`.
    pub fn to_meta(&self) -> Vec<u8> {
        match self {
            Self::Bytes => Vec::new(),
            _ => postcard::to_stdvec(self).expect("a description is plain data"),
        }
    }

    pub fn from_meta(meta: &'a [u8]) -> Result<Self> {
        match meta {
            [] => Ok(Self::Bytes),
            _ => postcard::from_bytes(meta).map_err(|_| nonsense("a value's description")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::label::INLINE_META_BYTES;

    #[test]
    fn a_typical_array_is_described_without_an_allocation_in_its_handle() {
        let field =
            Description::Array { dtype: "<f8", shape: vec![75, 3000, 4000], order: Order::C };
        assert!(field.to_meta().len() <= INLINE_META_BYTES);
        for description in [Description::Bytes, field, Description::Pickle] {
            assert_eq!(Description::from_meta(&description.to_meta()).unwrap(), description);
        }
    }
}
