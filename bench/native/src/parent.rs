//! The socket to the benchmark's own process. Each message is a big-endian length and then JSON.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::AsFd,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Serialize, de::DeserializeOwned};

pub struct Parent(File);

impl Parent {
    pub fn on_stdin() -> io::Result<Self> {
        Ok(Self(io::stdin().as_fd().try_clone_to_owned()?.into()))
    }

    pub fn send(&mut self, data: impl Serialize) -> io::Result<()> {
        let json = serde_json::to_vec(&data)?;
        let len = i32::try_from(json.len()).map_err(io::Error::other)?;
        self.0.write_all(&len.to_be_bytes())?;
        self.0.write_all(&json)
    }

    pub fn recv<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut len = [0; 4];
        self.0.read_exact(&mut len)?;
        let mut json = vec![0; u32::from_be_bytes(len) as usize];
        self.0.read_exact(&mut json)?;
        Ok(serde_json::from_slice(&json)?)
    }

    pub fn has_spoken(&self) -> io::Result<bool> {
        Ok(poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default()))? > 0)
    }
}
