//! Unary gRPC calls on one HTTP/2 connection. Nothing here retries, so a call is sent at most once.

use std::path::Path;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use http::uri::{Authority, Scheme};
use http::{HeaderMap, Request, Uri};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::messages::Call;
use crate::{Error, Tls};

pub(super) type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Before each message: a byte that says "not compressed", and the length.
const FRAME_HEADER_BYTES: usize = 5;
/// Room for 100,000 names. Without a bound, whoever can write to etcd could use up a node's memory.
const MOST_ANSWER_BYTES: usize = 16 << 20;
pub const TOO_MUCH: &str = "it holds far more than the nodes have written; delete everything under the \
    cluster's prefix, and run `moorings restore`";

/// Clones share the connection, which closes when the last one goes.
#[derive(Clone, Debug)]
pub(super) struct Connection {
    sender: h2::client::SendRequest<Bytes>,
    scheme: Scheme,
    address: Authority,
}

impl Connection {
    pub(super) async fn open(
        address: Authority,
        tls: Option<Arc<ClientConfig>>,
    ) -> Result<Connection, Failure> {
        let tcp = TcpStream::connect(address.as_str()).await?;
        tcp.set_nodelay(true)?;
        let Some(config) = tls else { return Self::start(tcp, Scheme::HTTP, address).await };
        let host = ServerName::try_from(address.host().trim_matches(['[', ']']).to_owned())?;
        let stream = TlsConnector::from(config).connect(host, tcp).await?;
        Self::start(stream, Scheme::HTTPS, address).await
    }

    async fn start(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        scheme: Scheme,
        address: Authority,
    ) -> Result<Connection, Failure> {
        let (sender, driver) = h2::client::handshake(stream).await?;
        tokio::spawn(driver);
        Ok(Connection { sender, scheme, address })
    }

    pub(super) async fn call<C: Call>(&self, request: &C) -> Result<C::Response, Failure> {
        let uri = Uri::builder()
            .scheme(self.scheme.clone())
            .authority(self.address.clone())
            .path_and_query(C::PATH)
            .build()?;
        let head = Request::post(uri)
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            // A member that has no leader then says so at once, instead of waiting for one.
            .header("hasleader", "true")
            .body(())?;
        let mut frame = vec![0];
        frame.put_u32(request.encoded_len().try_into()?);
        request.encode(&mut frame)?;

        let (response, mut outgoing) =
            self.sender.clone().ready().await?.send_request(head, false)?;
        outgoing.send_data(frame.into(), true)?;

        let (head, mut incoming) = response.await?.into_parts();
        let mut frame = Vec::new();
        while let Some(chunk) = incoming.data().await.transpose()? {
            incoming.flow_control().release_capacity(chunk.len())?;
            frame.extend_from_slice(&chunk);
            let header = frame.first_chunk::<FRAME_HEADER_BYTES>();
            let announced = header.map_or(0, |&[_, length @ ..]| u32::from_be_bytes(length));
            if frame.len().max(announced as usize) > MOST_ANSWER_BYTES {
                return Err(TOO_MUCH.into());
            }
        }
        // A refusal has its status among the headers, and no trailers.
        check_status(&incoming.trailers().await?.unwrap_or(head.headers))?;
        match frame.split_first_chunk::<FRAME_HEADER_BYTES>() {
            Some((&[0, ref length @ ..], message))
                if u32::from_be_bytes(*length) as usize == message.len() =>
            {
                Ok(C::Response::decode(message)?)
            }
            _ => Err("the answer is malformed".into()),
        }
    }
}

fn check_status(headers: &HeaderMap) -> Result<(), Failure> {
    match (headers.get("grpc-status"), headers.get("grpc-message")) {
        (Some(status), _) if status == "0" => Ok(()),
        (_, Some(message)) => Err(String::from_utf8_lossy(message.as_bytes()).into()),
        _ => Err("the answer is not from etcd's v3 API".into()),
    }
}

pub(super) fn tls_config(tls: &Tls) -> Result<Arc<ClientConfig>, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(&tls.ca)? {
        roots.add(certificate).map_err(|error| unusable(&tls.ca, "an authority", error))?;
    }
    let key = PrivateKeyDer::from_pem_file(&tls.key)
        .map_err(|error| unusable(&tls.key, "an unencrypted private key", error))?;
    let provider = crypto::aws_lc_rs::default_provider();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("aws-lc supports the default versions")
        .with_root_certificates(roots)
        .with_client_auth_cert(read_certificates(&tls.cert)?, key)
        .map_err(|error| unusable(&tls.cert, "an X.509 v3 certificate for the given key", error))?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .and_then(|found| if found.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(found) })
        .map_err(|error| unusable(path, "a certificate", error))
}

fn unusable(path: &Path, wanted: &str, error: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("can't use {}: {error}; give a PEM file with {wanted}", path.display()))
}
