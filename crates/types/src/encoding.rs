//! Postcard, written straight into a buffer that is reused.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// Appends anything in postcard's form.
pub fn append(data: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(data, Appender(out)).expect("a vector takes every write");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Nearly all that comes is a number of a few bytes, which is not worth a call to `memcpy`.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=8 => bytes.iter().for_each(|byte| self.0.push(*byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
