//! The TLS files, which an operator may renew while a node runs.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio_rustls::rustls::ClientConfig;

use super::grpc::tls_config;
use crate::{Error, Tls};

/// The files may be on a file system that hangs.
const READ_WITHIN: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct Credentials {
    files: Tls,
    /// From the last time that the files made sense together.
    config: Mutex<Arc<ClientConfig>>,
    is_reading: AtomicBool,
}

impl Credentials {
    pub fn read(files: Tls) -> Result<Arc<Self>, Error> {
        let config = Mutex::new(tls_config(&files)?);
        Ok(Arc::new(Self { files, config, is_reading: AtomicBool::new(false) }))
    }

    /// For a new connection.
    pub async fn renewed(self: &Arc<Self>) -> Arc<ClientConfig> {
        if !self.is_reading.swap(true, SeqCst) {
            let this = self.clone();
            let reading = tokio::task::spawn_blocking(move || {
                if let Ok(config) = tls_config(&this.files) {
                    *this.config() = config;
                }
                this.is_reading.store(false, SeqCst);
            });
            _ = tokio::time::timeout(READ_WITHIN, reading).await;
        }
        self.config().clone()
    }

    fn config(&self) -> MutexGuard<'_, Arc<ClientConfig>> {
        self.config.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
