//! What travels on a connection.
//!
//! Every message is a *frame* of 64 bytes that ends in a CRC. With one fixed size there is no length
//! to trust before it is checked, and no way to read past the handshake.

use std::io;

use crc_fast::CrcAlgorithm;
pub use moorings_shm::sums::CHUNK_BYTES;
use moorings_types::{NodeId, ValueId};
use rustix::net::RecvFlags;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::TcpStream,
};

use crate::PullId;

pub const FRAME_BYTES: usize = 64;
pub const CRC_BYTES: usize = 8;
const CRC: CrcAlgorithm = CrcAlgorithm::Crc64Nvme;

/// From the puller, on a bulk connection.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Request {
    pub value: ValueId,
    pub offset: u64,
    pub len: u64,
    pub route: Route,
}

impl Request {
    /// Whether a value that was sent ahead answers this. Both ends must judge alike.
    pub fn is_for_all_of(&self, value: ValueId, len: u64) -> bool {
        (self.value, self.offset, self.len) == (value, 0, len)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Route {
    /// Only from the source's own copy.
    Direct,
    /// The puller will pass on what this pull of its gets, and may be sent to another that does.
    InLine(PullId),
    /// From this pull of the source's, or from its copy if that pull has ended.
    Behind(PullId),
}

/// The byte before each chunk that is passed on.
pub const CHUNK_FOLLOWS: u8 = b'+';
/// Sent in its place now and then, so that only the host right behind a silent one gives up.
pub const STILL_WAITING: u8 = b'.';

/// From the source.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// At least one chunk follows, even if it is empty.
    Sending,
    Lacking {
        view: u64,
    },
    /// Ask this node for what this pull of its is getting.
    Follow(NodeId, PullId),
    /// The chunks follow as the source gets them, each after [`CHUNK_FOLLOWS`].
    PassingOn,
    /// A whole value of this length follows unasked. If the next request is for all of it, this is
    /// its reply. Otherwise the reply comes after it.
    Ahead(ValueId, u64),
}

pub fn crc(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CRC, bytes)
}

/// What follows a chunk. It covers the chunk's place too, so the right bytes in the wrong place fail.
pub fn seal(sum: u64, value: ValueId, offset: u64) -> [u8; CRC_BYTES] {
    let place = [value.group().0.into(), value.serial(), offset];
    (sum ^ crc(place.map(u64::to_le_bytes).as_flattened())).to_le_bytes()
}

pub fn garbled(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

pub fn frame(message: &impl Serialize) -> [u8; FRAME_BYTES] {
    let mut frame = [0; FRAME_BYTES];
    let (body, check) = frame.split_at_mut(FRAME_BYTES - CRC_BYTES);
    postcard::to_slice(message, body).expect("every message fits a frame");
    check.copy_from_slice(&crc(body).to_le_bytes());
    frame
}

pub async fn send(stream: &mut TcpStream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all(&frame(message)).await
}

pub async fn receive<T: DeserializeOwned>(stream: &mut TcpStream) -> io::Result<T> {
    finish_receiving(stream, [0; FRAME_BYTES], 0).await
}

/// For a frame of which `len` bytes have been read.
pub async fn finish_receiving<T: DeserializeOwned>(
    stream: &mut TcpStream,
    mut frame: [u8; FRAME_BYTES],
    len: usize,
) -> io::Result<T> {
    stream.read_exact(&mut frame[len..]).await?;
    let (body, check) = frame.split_at(FRAME_BYTES - CRC_BYTES);
    if check != crc(body).to_le_bytes() {
        return Err(garbled("a message failed its checksum"));
    }
    postcard::from_bytes(body).map_err(|_| garbled("a message made no sense"))
}

/// Throws away the chunks of a value that came ahead and is not wanted.
pub async fn skip_chunks(stream: &TcpStream, len: u64) -> io::Result<()> {
    let seals = len.div_ceil(CHUNK_BYTES as u64) * CRC_BYTES as u64;
    let (mut rest, mut scratch) = (len.saturating_add(seals), vec![0; 64 << 10]);
    while rest > 0 {
        let part = rest.min(scratch.len() as u64) as usize;
        // With this flag TCP copies nothing.
        let skip = || Ok(rustix::net::recv(stream, &mut scratch[..part], RecvFlags::TRUNC)?.1);
        match stream.async_io(Interest::READABLE, skip).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => rest -= count as u64,
        }
    }
    Ok(())
}
