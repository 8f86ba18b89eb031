//! A value's type and shape, to and from the description that all languages share.

use std::ffi::c_int;

use moorings_client::{Axis, Description, Handle, Order, Slab};

use crate::status::{Result, refused};

/// As many dimensions as Fortran allows.
pub const MOORINGS_MAX_RANK: usize = 15;

/// The type of an array's elements, in this machine's byte order.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum moorings_type {
    /// Not an array but Python's `bytes`. The rank is 1.
    MOORINGS_BYTES = 0,
    MOORINGS_BOOL = 1,
    MOORINGS_INT8 = 2,
    MOORINGS_INT16 = 3,
    MOORINGS_INT32 = 4,
    MOORINGS_INT64 = 5,
    MOORINGS_UINT8 = 6,
    MOORINGS_UINT16 = 7,
    MOORINGS_UINT32 = 8,
    MOORINGS_UINT64 = 9,
    MOORINGS_FLOAT32 = 10,
    MOORINGS_FLOAT64 = 11,
    /// Two floats.
    MOORINGS_COMPLEX64 = 12,
    /// Two doubles.
    MOORINGS_COMPLEX128 = 13,
}

#[repr(C)]
pub enum moorings_order {
    /// The last index varies fastest.
    MOORINGS_C_ORDER = 0,
    /// The first index varies fastest.
    MOORINGS_FORTRAN_ORDER = 1,
}

use moorings_order::*;
use moorings_type::*;

/// Each type with NumPy's code for it, and its size.
const TYPES: [(moorings_type, &str, u64); 14] = [
    (MOORINGS_BYTES, "", 1),
    (MOORINGS_BOOL, "|b1", 1),
    (MOORINGS_INT8, "|i1", 1),
    (MOORINGS_INT16, "<i2", 2),
    (MOORINGS_INT32, "<i4", 4),
    (MOORINGS_INT64, "<i8", 8),
    (MOORINGS_UINT8, "|u1", 1),
    (MOORINGS_UINT16, "<u2", 2),
    (MOORINGS_UINT32, "<u4", 4),
    (MOORINGS_UINT64, "<u8", 8),
    (MOORINGS_FLOAT32, "<f4", 4),
    (MOORINGS_FLOAT64, "<f8", 8),
    (MOORINGS_COMPLEX64, "<c8", 8),
    (MOORINGS_COMPLEX128, "<c16", 16),
];
const _: () = assert!(cfg!(target_endian = "little"));

/// What a value's bytes mean.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_layout {
    /// A moorings_type.
    pub dtype: c_int,
    /// A moorings_order.
    pub order: c_int,
    /// How many of `shape` count. A scalar has 0.
    pub rank: c_int,
    pub shape: [u64; MOORINGS_MAX_RANK],
}

impl moorings_layout {
    /// Fails with what the array is instead.
    pub fn new(code: &str, shape: &[u64], order: Order) -> std::result::Result<Self, String> {
        let known = TYPES.iter().find(|known| known.1 == code);
        let Some(&(dtype, ..)) = known.filter(|_| shape.len() <= MOORINGS_MAX_RANK) else {
            return Err(format!(
                "an array of {code} with shape {shape:?}, which only Python can read; \
                convert it to plain numbers in native byte order"
            ));
        };
        let order = if order == Order::C { MOORINGS_C_ORDER } else { MOORINGS_FORTRAN_ORDER };
        let (dtype, order, rank) = (dtype as c_int, order as c_int, shape.len() as c_int);
        let mut layout = Self { dtype, order, rank, ..Self::default() };
        layout.shape[..shape.len()].copy_from_slice(shape);
        Ok(layout)
    }

    pub fn of(handle: &Handle) -> Result<Self> {
        let unreadable = |what: String| refused(format!("value {} is {what}", handle.id()));
        let (code, shape, order) = match handle.description()? {
            Description::Bytes => ("", vec![handle.nbytes()], Order::C),
            Description::Array { dtype, shape, order } => (dtype, shape, order),
            Description::Pickle => {
                return Err(unreadable("a Python object; put a plain array or bytes".into()));
            }
        };
        let layout = Self::new(code, &shape, order).map_err(unreadable)?;
        // Or a program would read past the end of the value.
        if layout.nbytes()? != handle.nbytes() {
            return Err(unreadable(format!("not the size that its shape {shape:?} needs")));
        }
        Ok(layout)
    }

    pub fn description(&self) -> Result<Description<'static>> {
        let (dtype, shape) = (self.element()?.0, self.lengths()?.to_vec());
        match dtype {
            "" if shape.len() == 1 => Ok(Description::Bytes),
            "" => Err(refused("bytes have rank 1; for an array, set the layout's dtype")),
            _ => Ok(Description::Array { dtype, shape, order: self.order()? }),
        }
    }

    pub fn nbytes(&self) -> Result<u64> {
        let lengths = self.lengths()?;
        let nbytes = lengths.iter().try_fold(self.element()?.1, |n, &length| n.checked_mul(length));
        nbytes.ok_or_else(|| refused(format!("no array has shape {lengths:?}")))
    }

    /// The same with another length along the axis that varies slowest, and the length it had.
    pub fn resized(mut self, length: u64) -> Result<(Self, u64)> {
        let last = self.lengths()?.len().checked_sub(1);
        let last = last.ok_or_else(|| refused("a scalar has no slices; fetch it whole"))?;
        let axis = if self.order()? == Order::C { 0 } else { last };
        let before = std::mem::replace(&mut self.shape[axis], length);
        Ok((self, before))
    }

    /// The layout of these elements by themselves, and where they lie in a value of this layout.
    pub fn slab(mut self, start: &[u64], stop: &[u64], step: &[u64]) -> Result<(Self, Slab)> {
        let element_bytes = self.element()?.1;
        let (mut first_byte, mut stride, mut axes) = (0u64, element_bytes, Vec::new());
        for axis in self.fastest_first()? {
            let (start, stop, step, length) =
                (start[axis], stop[axis], step[axis], self.shape[axis]);
            if start > stop || stop > length || step == 0 {
                return Err(refused(format!(
                    "from {start} up to {stop} in steps of {step} is not within axis {axis}, \
                    whose length is {length}"
                )));
            }
            let count = (stop - start).div_ceil(step);
            // These can overflow only where they don't count: with one element, or none.
            first_byte = first_byte.saturating_add(start.saturating_mul(stride));
            axes.push(Axis { count, stride_bytes: stride.saturating_mul(step) });
            (stride, self.shape[axis]) = (stride.saturating_mul(length), count);
        }
        let first_byte = if axes.iter().any(|axis| axis.count == 0) { 0 } else { first_byte };
        let slab = Slab::new(first_byte, element_bytes, axes).expect("it is within the value");
        Ok((self, slab))
    }

    pub fn fastest_first(&self) -> Result<Vec<usize>> {
        let mut fastest_first: Vec<usize> = (0..self.lengths()?.len()).collect();
        if self.order()? == Order::C {
            fastest_first.reverse();
        }
        Ok(fastest_first)
    }

    /// The type, and the lengths with the fastest first. Bytes are 8-bit integers, as to Fortran.
    pub fn in_memory(&self) -> Result<(&'static str, Vec<u64>)> {
        let dtype = Some(self.element()?.0).filter(|code| !code.is_empty()).unwrap_or("|i1");
        Ok((dtype, self.fastest_first()?.into_iter().map(|axis| self.shape[axis]).collect()))
    }

    pub fn element(&self) -> Result<(&'static str, u64)> {
        let known = TYPES.iter().find(|known| known.0 as c_int == self.dtype);
        let known = known.ok_or_else(|| refused(format!("{} is no moorings_type", self.dtype)))?;
        Ok((known.1, known.2))
    }

    pub fn lengths(&self) -> Result<&[u64]> {
        let lengths = usize::try_from(self.rank).ok().and_then(|rank| self.shape.get(..rank));
        // The Fortran module's mark.
        if lengths.is_some_and(|lengths| lengths.contains(&(-2_i64).cast_unsigned())) {
            return Err(refused(
                "the compiler does not say where the elements of a component's transpose are; \
                 put it in parentheses, as in (transpose(cells%salt)), or assign it to a variable",
            ));
        }
        lengths.ok_or_else(|| {
            refused(format!("a rank is from 0 to {MOORINGS_MAX_RANK}, not {}", self.rank))
        })
    }

    pub fn order(&self) -> Result<Order> {
        match self.order {
            order if order == MOORINGS_C_ORDER as c_int => Ok(Order::C),
            order if order == MOORINGS_FORTRAN_ORDER as c_int => Ok(Order::Fortran),
            order => Err(refused(format!("{order} is no moorings_order"))),
        }
    }
}
