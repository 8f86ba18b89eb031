//! The page and the metrics, over as little HTTP as will do: one `GET` a connection.
//!
//! This runs inside a node and faces strangers, so threads, bytes and time all have a bound.

use std::{
    io::{self, Read, Write},
    net::{IpAddr, TcpListener, TcpStream},
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use moorings_client::Operation;

use super::{Snapshot, ask, metrics, visitor};
use crate::secret::hex;

const MAX_CONNECTIONS: usize = 32;
/// Generous, because a browser sends the cookies of every other service on localhost.
const MAX_REQUEST_BYTES: usize = 32 << 10;
const TRANSFER_WITHIN: Duration = Duration::from_secs(5);

/// However many people look, the cluster is asked no more often than this.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// The page can reach only this server, and no string can become markup in it.
const POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; \
    img-src data:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

struct Server {
    node: PathBuf,
    /// What a request may call this host, besides an IP address.
    names: [String; 3],
    /// What a request must show, unless the page is on loopback and the node's own user makes it.
    token: String,
    is_on_loopback: bool,
    snapshot: Cache,
    metrics: Cache,
}

#[derive(Clone)]
struct Response {
    status: &'static str,
    content_type: &'static str,
    body: Arc<str>,
}

impl Response {
    fn ok(content_type: &'static str, body: &str) -> Self {
        Self { status: "200 OK", content_type, body: body.into() }
    }

    fn refusal(status: &'static str, why: &str) -> Self {
        Self { status, content_type: "text/plain", body: why.into() }
    }
}

#[derive(Default)]
struct Cache(Mutex<Option<(Instant, Response)>>);

impl Cache {
    fn get(&self, content_type: &'static str, make: impl FnOnce() -> Result<String>) -> Response {
        let mut kept = self.0.lock().expect("a panic ends the node");
        kept.take_if(|(made, _)| made.elapsed() > FRESH_FOR);
        let (_, response) = kept.get_or_insert_with(|| {
            let response = match make() {
                Ok(body) => Response::ok(content_type, &body),
                Err(error) => Response::refusal("503 Service Unavailable", &error.to_string()),
            };
            (Instant::now(), response)
        });
        response.clone()
    }
}

/// Starts to serve what the node at the socket `node` knows, and gives the page's URL.
pub fn serve(address: &str, node: PathBuf, secret: &[u8]) -> Result<String> {
    let (host, port) = address.rsplit_once(':').unwrap_or(("", address));
    let host = if host.is_empty() { "127.0.0.1" } else { host };
    let listener = TcpListener::bind(format!("{host}:{port}"))
        .with_context(|| format!("--http {address}: give a free PORT, or HOST:PORT"))?;
    let hostname = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let bound = listener.local_addr()?;
    // From the secret, so that it survives a restart and is the same on every node.
    let token = hex(&moorings_tls::derive(secret, &[b"token of the page"])[..16]);
    let is_on_loopback = bound.ip().to_canonical().is_loopback();
    let query = if is_on_loopback { String::new() } else { format!("?token={token}") };
    let url = match bound.ip().is_unspecified() {
        true => format!("http://{hostname}:{}/{query}", bound.port()),
        false => format!("http://{bound}/{query}"),
    };
    let names = ["localhost".into(), host.into(), hostname];
    let server = Arc::new(Server {
        node,
        names,
        token,
        is_on_loopback,
        snapshot: Cache::default(),
        metrics: Cache::default(),
    });
    thread::Builder::new().name("http".into()).spawn(move || {
        for stream in listener.incoming() {
            match stream {
                Ok(stream) if Arc::strong_count(&server) <= MAX_CONNECTIONS => {
                    let server = server.clone();
                    _ = thread::Builder::new().spawn(move || server.answer(stream));
                }
                Ok(_one_too_many) => {}
                Err(_) => thread::sleep(Duration::from_millis(200)),
            }
        }
    })?;
    Ok(url)
}

impl Server {
    fn answer(&self, mut stream: TcpStream) -> io::Result<()> {
        let Response { status, content_type, body } = self.read_and_route(&mut stream)?;
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}; charset=utf-8\r\n\
             Content-Length: {}\r\nContent-Security-Policy: {POLICY}\r\n\
             X-Content-Type-Options: nosniff\r\nCross-Origin-Resource-Policy: same-origin\r\n\
             Allow: GET\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n{body}",
            body.len()
        );
        stream.set_write_timeout(Some(TRANSFER_WITHIN))?;
        stream.write_all(response.as_bytes())
    }

    fn read_and_route(&self, stream: &mut TcpStream) -> io::Result<Response> {
        let (mut bytes, mut len, began) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
        loop {
            // A timeout of zero is an error, which ends the connection too.
            stream.set_read_timeout(Some(TRANSFER_WITHIN.saturating_sub(began.elapsed())))?;
            match stream.read(&mut bytes[len..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                more => len += more,
            }
            let mut headers = [httparse::EMPTY_HEADER; 100];
            let mut request = httparse::Request::new(&mut headers);
            if request.parse(&bytes[..len]).map_err(io::Error::other)?.is_complete() {
                return Ok(self.route(&request, stream));
            }
        }
    }

    fn route(&self, request: &httparse::Request, stream: &TcpStream) -> Response {
        let host = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("host"));
        if !host.is_some_and(|host| self.is_own_name(&String::from_utf8_lossy(host.value))) {
            let advice = "use this host's IP address, localhost, or the name given to --http";
            return Response::refusal("403 Forbidden", advice);
        }
        if !(shows(request, &self.token) || self.is_on_loopback && visitor::is_own_user(stream)) {
            let advice = match self.is_on_loopback {
                true => "another user needs ?token=..., which the node's user can read at /token",
                false => "use the URL that was printed at the start, which ends in ?token=...",
            };
            return Response::refusal("403 Forbidden", advice);
        }
        if request.method != Some("GET") {
            return Response::refusal("405 Method Not Allowed", "nothing can be changed from here");
        }
        match request.path.and_then(|path| path.split('?').next()) {
            Some("/") => Response::ok("text/html", include_str!("page.html")),
            Some("/token") => Response::ok("text/plain", &self.token),
            Some("/snapshot") => self.snapshot.get("application/json", || {
                Ok(serde_json::to_string(&Snapshot::take(&self.node)?)?)
            }),
            Some("/metrics") => self.metrics.get("text/plain; version=0.0.4", || {
                Ok(metrics::render(&ask(&self.node, Operation::Status)?))
            }),
            _ => Response::refusal(
                "404 Not Found",
                "there is only /, /snapshot, /metrics and /token",
            ),
        }
    }

    /// Another site can point its own name at this address, and then read the answers as its own
    /// (DNS rebinding). But the browser still sends that name.
    fn is_own_name(&self, host: &str) -> bool {
        let name = match host.strip_prefix('[') {
            Some(bracketed) => bracketed.split(']').next(),
            None => host.split(':').next(),
        };
        name.is_some_and(|name| {
            name.parse::<IpAddr>().is_ok()
                || self.names.iter().any(|own| own.eq_ignore_ascii_case(name))
        })
    }
}

/// In the query, as a browser sends it, or as a bearer token, as Prometheus does.
fn shows(request: &httparse::Request, token: &str) -> bool {
    let query = request.path.and_then(|path| path.split_once('?')).unwrap_or_default().1;
    let in_query = query.split('&').filter_map(|pair| pair.as_bytes().strip_prefix(b"token="));
    let in_headers = (request.headers.iter())
        .filter(|header| header.name.eq_ignore_ascii_case("authorization"))
        .filter_map(|header| header.value.strip_prefix(b"Bearer "));
    in_query.chain(in_headers).any(|shown| moorings_tls::is_same(shown, token.as_bytes()))
}
