//! Listening for the end of a worker's copy, on the thread that is waiting to send it.
//!
//! The loop passes the same news on, but on a crowded host that is one more wait for a core. See
//! journal/decisions/trips-of-a-put.md.

use std::{io, os::fd::OwnedFd, sync::Arc};

use tokio::net::unix::pipe;

/// Whoever is still writing a value that is sent ahead.
pub struct Writer {
    /// It is written to, and never read, whenever there may be news.
    pub bell: Arc<OwnedFd>,
    /// Passes any news on to those who follow the value, and says whether there will be no more.
    pub look: Box<dyn Fn() -> bool + Send>,
}

impl Writer {
    pub(crate) async fn follow(self) -> io::Result<()> {
        let Self { bell, look } = self;
        if look() {
            return Ok(());
        }
        // A thread can watch each descriptor only once, and may be following others too.
        let bell = pipe::Receiver::from_owned_fd_unchecked(bell.try_clone()?)?;
        while !look() {
            bell.readable().await?;
            // That is how to wait for the next edge.
            _ = bell.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
        }
        Ok(())
    }
}
