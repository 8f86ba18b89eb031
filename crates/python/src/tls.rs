//! TLS for the connection between `moorings run` and its supervisors. The socket is the caller's.

use std::io::{self, Read, Write};

use moorings_tls::{Connection, Endpoint};
use pyo3::{exceptions::PyConnectionError, prelude::*};

/// Of what `python/moorings/run` says on it.
const VERSION: u16 = 3;

#[pyclass(module = "moorings._native")]
pub struct Tls {
    endpoint: Endpoint,
    connection: Connection,
}

#[pymethods]
impl Tls {
    #[new]
    fn new(secret: &[u8], accepted: bool) -> PyResult<Self> {
        let endpoint = Endpoint::new(secret, "run", VERSION);
        let connection = if accepted { endpoint.accept() } else { endpoint.dial() };
        let mut connection = connection.map_err(refusal)?;
        connection.set_buffer_limit(None);
        Ok(Self { endpoint, connection })
    }

    #[getter]
    fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Whether the caller has asked for the job's name, which no mere stranger knows.
    #[getter]
    fn was_named(&self) -> bool {
        self.endpoint.was_named_by(&self.connection)
    }

    /// What to send for these bytes, and for all that TLS itself has to say.
    fn encrypt(&mut self, bytes: &[u8]) -> io::Result<Vec<u8>> {
        self.connection.writer().write_all(bytes)?;
        let mut records = Vec::new();
        while self.connection.wants_write() {
            self.connection.write_tls(&mut records)?;
        }
        Ok(records)
    }

    /// Takes what was received, and gives all that has thereby been proved genuine.
    fn decrypt(&mut self, mut records: &[u8]) -> PyResult<Vec<u8>> {
        let mut bytes = Vec::new();
        while !records.is_empty() && self.connection.read_tls(&mut records).map_err(refusal)? > 0 {
            let state = self.connection.process_new_packets().map_err(refusal)?;
            let waiting = state.plaintext_bytes_to_read() as u64;
            self.connection.reader().take(waiting).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }
}

fn refusal(error: impl std::fmt::Display) -> PyErr {
    PyConnectionError::new_err(format!("bytes were altered, or sent without the secret ({error})"))
}
