//! The registry in etcd, as blocking calls on top of a runtime of its own.

mod credentials;
mod grpc;
mod location;
mod members;
mod messages;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::runtime::{self, Runtime};

use self::credentials::Credentials;
pub(crate) use self::location::Location;
use self::members::Members;
use self::messages::{KeyValue, Range, RangeResponse};
use crate::{Backend, Condition, Error, Key, Page, Tls};

/// A page has this many keys, or a sixteenth as many whenever that is too much for one answer.
const MOST_PAGE_KEYS: i64 = 4096;

const FOR_EVER: Duration = Duration::from_secs(1 << 32);
const MOST_LOOKUPS: usize = 32;

#[derive(Debug)]
pub(crate) struct Etcd {
    members: Arc<Members>,
    /// Its one thread serves the connections. `None` only while being dropped.
    runtime: Option<Runtime>,
}

impl Etcd {
    pub(crate) fn new(location: Location, tls: Option<Tls>) -> Result<Etcd, Error> {
        let tls = tls.map(Credentials::read).transpose()?;
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("registry-etcd")
            .thread_keep_alive(FOR_EVER)
            .max_blocking_threads(MOST_LOOKUPS)
            .enable_all()
            .build()
            .map_err(|error| Error::Unavailable(format!("can't start a thread: {error}")))?;
        // Tokio panics if it has no thread to look up a name on, and can start none.
        runtime.spawn_blocking(|| ());
        let members = Arc::new(Members::new(location, tls));
        Ok(Etcd { members, runtime: Some(runtime) })
    }

    fn full_key(&self, key: Key) -> Vec<u8> {
        format!("{}{key}", self.members.location.prefix).into()
    }

    /// Unlike `block_on`, this also works for a caller that is inside another runtime.
    fn wait<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let runtime = self.runtime.as_ref().expect("present until dropped");
        runtime.spawn(async move { sender.send(work.await) });
        receiver.recv().expect("the etcd client panicked")
    }

    fn read(&self, range: Range) -> Result<RangeResponse, Error> {
        let members = self.members.clone();
        self.wait(async move { Ok(members.read(range).await?.response) })
    }

    fn range_of(&self, folder: &str) -> Range {
        let key = self.full_key(Key { folder: Some(folder), name: "" });
        // No UTF-8 name begins with this byte, or a higher one.
        Range { range_end: [&key[..], &[0xff]].concat(), key, limit: 0 }
    }
}

fn named(found: Vec<KeyValue>, folder: &Range) -> Vec<(String, Vec<u8>)> {
    let name = |key: &[u8]| String::from_utf8(key.strip_prefix(&folder.key[..])?.to_vec()).ok();
    found.into_iter().filter_map(|kv| Some((name(&kv.key)?, kv.value))).collect()
}

impl Drop for Etcd {
    fn drop(&mut self) {
        // A plain drop would wait for name look-ups, and panic inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Backend for Etcd {
    fn get(&self, key: Key) -> Result<Option<Vec<u8>>, Error> {
        let mut found = self.read(Range::one(self.full_key(key)))?;
        Ok(found.kvs.pop().map(|kv| kv.value))
    }

    fn list(&self, folder: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let folder = self.range_of(folder);
        Ok(named(self.read(folder.clone())?.kvs, &folder))
    }

    fn page(&self, folder: &str, after: Option<&str>) -> Result<Page, Error> {
        let folder = self.range_of(folder);
        let mut range = Range { limit: MOST_PAGE_KEYS, ..folder.clone() };
        range.key.extend(after.into_iter().flat_map(|name| name.bytes().chain([0])));
        loop {
            match self.read(range.clone()) {
                Err(Error::Unavailable(why)) if why.contains(grpc::TOO_MUCH) && range.limit > 1 => {
                    range.limit /= 16;
                }
                Err(error) => return Err(error),
                Ok(RangeResponse { kvs, more }) => {
                    let last = kvs.last().map(|kv| [&kv.key[..], &[0]].concat());
                    let page = named(kvs, &folder);
                    match last.filter(|_| more && page.is_empty()) {
                        // It had only keys that are not names.
                        Some(next) => range.key = next,
                        None => return Ok((page, more)),
                    }
                }
            }
        }
    }

    fn swap(&self, key: Key, expected: Option<&[u8]>, new: Option<&[u8]>) -> Result<bool, Error> {
        let (expected, new) = (expected.map(<[u8]>::to_vec), new.map(<[u8]>::to_vec));
        self.wait(self.members.clone().swap(None, self.full_key(key), expected, new))
    }

    fn swap_while(
        &self,
        condition: Condition,
        key: Key,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, Error> {
        let condition = Some((self.full_key(condition.key), condition.value.to_vec()));
        let (expected, new) = (expected.map(<[u8]>::to_vec), new.map(<[u8]>::to_vec));
        self.wait(self.members.clone().swap(condition, self.full_key(key), expected, new))
    }

    fn prefix(&self) -> &str {
        &self.members.location.prefix
    }
}
