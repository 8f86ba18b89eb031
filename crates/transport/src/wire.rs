//! What travels on a connection.
//!
//! Every message is a *frame* of 64 bytes that ends in a CRC. With one fixed size there is no length
//! to trust before it is checked, and no way to read past the handshake.

use std::io;

use crc_fast::CrcAlgorithm;
use moorings_protocol::{NodeId, ValueId};
pub use moorings_shm::sums::CHUNK_BYTES;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::PullId;

const FRAME_BYTES: usize = 64;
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
    let mut frame = [0; FRAME_BYTES];
    stream.read_exact(&mut frame).await?;
    let (body, check) = frame.split_at(FRAME_BYTES - CRC_BYTES);
    if check != crc(body).to_le_bytes() {
        return Err(garbled("a message failed its checksum"));
    }
    postcard::from_bytes(body).map_err(|_| garbled("a message made no sense"))
}
