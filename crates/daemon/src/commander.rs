//! Whoever gave an operator's command. Once they have gone they take it to have failed, so it must not begin.

use std::{os::unix::net::UnixStream, sync::Arc};

use moorings_ipc::Failure;
use rustix::net::RecvFlags;

use crate::failures::refused;

#[derive(Clone)]
pub struct Commander(pub Arc<UnixStream>);

impl Commander {
    pub fn waits(&self) -> bool {
        let peeked = rustix::net::recv(&self.0, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        !matches!(peeked, Ok((0, _)))
    }

    pub fn check_waits(&self) -> Result<(), Failure> {
        self.waits().then_some(()).ok_or_else(|| refused("the command has ended"))
    }
}
