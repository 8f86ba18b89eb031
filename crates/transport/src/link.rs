//! A link's connection, once its handshake is over: TLS on a socket that never blocks.

use std::{
    fmt,
    io::{self, BufRead, Read, Write},
    net::TcpStream,
};

use moorings_tls::Connection;

/// After any error but `WouldBlock` and `Interrupted`, it must be dropped.
pub struct LinkStream {
    socket: TcpStream,
    tls: Box<Connection>,
}

impl LinkStream {
    /// No byte past the handshake may have been read, or no poller would tell of it.
    pub(crate) fn new(socket: TcpStream, tls: Box<Connection>) -> Self {
        Self { socket, tls }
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
        let len = self.socket.read(scratch)?;
        let mut rest = &scratch[..len];
        loop {
            if self.tls.read_tls(&mut rest)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let state = self.tls.process_new_packets();
            let state = state.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            let (mut waiting, mut reader) = (state.plaintext_bytes_to_read(), self.tls.reader());
            while waiting > 0 {
                let record = reader.fill_buf()?;
                let record_len = record.len();
                take(record)?;
                reader.consume(record_len);
                waiting -= record_len;
            }
            if rest.is_empty() {
                return Ok(len);
            }
        }
    }
}

impl Write for LinkStream {
    /// Some of what it takes may be left for the next `write` or `flush`, if the socket is full.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let taken = self.tls.writer().write(bytes)?;
        match self.flush() {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ if taken == 0 && !bytes.is_empty() => Err(io::ErrorKind::WriteZero.into()),
            _ => Ok(taken),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

impl fmt::Debug for LinkStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.socket.fmt(f)
    }
}
