//! A link's connection, once its handshake is over: sealed records on a socket that never blocks.
//!
//! A record is its length, the complement of that, the encrypted bytes and their [seal](crate::seal).
//! The seal covers the length too. The complement only shows a damaged one sooner. TLS's own records
//! take two copies and three allocations more, in code that is seldom in the cache.

use std::{
    cell::RefCell,
    fmt,
    io::{self, Write},
    mem,
    net::TcpStream,
};

use rustix::net::{RecvFlags, SendFlags};

use crate::{
    seal::{Seals, TAG_BYTES},
    wire::garbled,
};

const HEADER_BYTES: usize = 4;
const MOST_RECORD_BYTES: usize = 16 << 10;
const MOST_WRITTEN_BYTES: usize = 4 * MOST_RECORD_BYTES;

thread_local! {
    /// Room to seal records in. All links share it, so it stays in the cache.
    static SEALED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// After any error but `WouldBlock` and `Interrupted`, it must be dropped.
pub struct LinkStream {
    socket: TcpStream,
    sending: Seals,
    receiving: Seals,
    /// What a full socket has left of the last write.
    unsent: Vec<u8>,
    /// The start of a record whose end has not arrived.
    partial: Vec<u8>,
}

/// How long the record that starts here is, as far as can be told yet.
fn record_len(bytes: &[u8]) -> io::Result<usize> {
    match *bytes {
        [low, high, not_low, not_high, ..] if [low, high] == [!not_low, !not_high] => {
            Ok(HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])) + TAG_BYTES)
        }
        [_, _, _, _, ..] => Err(garbled("a record's length is damaged")),
        _ => Ok(HEADER_BYTES),
    }
}

impl LinkStream {
    /// No byte past the handshake may have been read, or no poller would tell of it.
    pub(crate) fn new(socket: TcpStream, sending: Seals, receiving: Seals) -> Self {
        Self { socket, sending, receiving, unsent: Vec::new(), partial: Vec::new() }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Reads from the socket once, by way of `scratch`, and returns how much that brought. `take` gets
    /// all that has thereby been proved genuine. If anything is not, the error is `InvalidData`.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        let (len, _) = rustix::net::recv(&self.socket, &mut *scratch, RecvFlags::empty())?;
        if len == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut rest = &mut scratch[..len];
        while !rest.is_empty() {
            if self.partial.is_empty()
                && let len = record_len(rest)?
                && let Some(record) = rest.split_off_mut(..len)
            {
                take(self.open(record)?)?;
                continue;
            }
            let wanted = (record_len(&self.partial)? - self.partial.len()).min(rest.len());
            self.partial.extend_from_slice(&rest[..wanted]);
            rest = &mut rest[wanted..];
            if self.partial.len() == record_len(&self.partial)? {
                let mut record = mem::take(&mut self.partial);
                take(self.open(&mut record)?)?;
            }
        }
        Ok(len)
    }

    fn open<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (bytes, tag) =
            record[HEADER_BYTES..].split_last_chunk_mut().expect("a record ends in a tag");
        self.receiving.decrypt(bytes, tag)?;
        Ok(bytes)
    }

    fn seal(&mut self, bytes: &[u8], records: &mut Vec<u8>) {
        let [low, high] = (bytes.len() as u16).to_le_bytes();
        records.extend([low, high, !low, !high]);
        let start = records.len();
        records.resize(start + bytes.len(), 0);
        let tag = self.sending.encrypt(bytes, &mut records[start..]);
        records.extend(tag);
    }

    /// Returns how much the socket had room for.
    fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut sent = 0;
        while sent < bytes.len() {
            match rustix::net::send(&self.socket, &bytes[sent..], SendFlags::NOSIGNAL) {
                Ok(len) => sent += len,
                Err(rustix::io::Errno::INTR) => {}
                Err(rustix::io::Errno::AGAIN) => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(sent)
    }
}

impl Write for LinkStream {
    /// Some of what it takes may be left for the next `write` or `flush`, if the socket is full.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let taken = &bytes[..bytes.len().min(MOST_WRITTEN_BYTES)];
        SEALED.with_borrow_mut(|records| {
            records.clear();
            taken.chunks(MOST_RECORD_BYTES).for_each(|bytes| self.seal(bytes, records));
            self.unsent = records[self.send(records)?..].to_vec();
            Ok(taken.len())
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsent = self.unsent[self.send(&self.unsent)?..].to_vec();
        if self.unsent.is_empty() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }
}

impl fmt::Debug for LinkStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.socket.fmt(f)
    }
}
