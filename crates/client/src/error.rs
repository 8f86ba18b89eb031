//! Errors are the node's own type, so that those made here and there look alike.

pub use moorings_ipc::{Failure as Error, FailureKind as ErrorKind};

pub type Result<T, E = Error> = std::result::Result<T, E>;

pub fn refused(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::Refused, message)
}

/// The node said something that this library can't follow.
pub fn nonsense(what: &str) -> Error {
    refused(format!(
        "could not make sense of {what}; check that all nodes and workers run the same version"
    ))
}
