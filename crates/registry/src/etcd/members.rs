//! Finding a member of etcd that works. Reads are harmless to repeat, so they race across members.
//! A swap reads first, and then goes once to the member that answered.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::Location;
use super::credentials::Credentials;
use super::grpc::{Connection, Failure, TOO_MUCH};
use super::messages::{Compact, Range, RangeResponse, Txn};
use crate::Error;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a read waits before it also asks the next member.
const PATIENCE: Duration = Duration::from_millis(250);
/// A read of too much makes etcd copy all of it, and then nobody gets an answer, not even whoever
/// comes to delete it. So that range is left alone for this many times as long as the read took.
const REST_FACTOR: u32 = 3;
/// What a write gets even after a slow read, since giving up on it leaves its outcome unknown.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(super) struct Members {
    pub location: Location,
    tls: Option<Arc<Credentials>>,
    /// The member that last won a read, and the connection that it won on.
    preferred: Mutex<(usize, Option<Connection>)>,
    /// The first key of each range that held too much when it was last read, and when to try again.
    overfull: Mutex<BTreeMap<Vec<u8>, Instant>>,
}

pub(super) struct Answer {
    member: usize,
    connection: Connection,
    pub response: RangeResponse,
}

impl Members {
    pub fn new(location: Location, tls: Option<Arc<Credentials>>) -> Members {
        let (preferred, overfull) = Default::default();
        Members { location, tls, preferred, overfull }
    }

    fn overfull(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Instant>> {
        self.overfull.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn preferred(&self) -> MutexGuard<'_, (usize, Option<Connection>)> {
        self.preferred.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Asks the preferred member, and then the others in turn on new connections, without giving
    /// up on the slow ones. The turn comes round again, in case only a connection was at fault.
    pub async fn read(self: &Arc<Self>, range: Range) -> Result<Answer, Error> {
        let began = Instant::now();
        let deadline = began + CALL_TIMEOUT;
        let rest_until = || Instant::now() + began.elapsed().min(CALL_TIMEOUT) * REST_FACTOR;
        if self.overfull().get(&range.key).is_some_and(|until| began < *until) {
            return Err(Error::Unavailable(format!("etcd's last answer showed that {TOO_MUCH}")));
        }
        let members = &self.location.members;
        let (first, mut kept) = self.preferred().clone();
        let mut attempts = JoinSet::new();
        let mut failures = BTreeMap::new();
        // Then it is probably only slow, and each try makes it copy all of that again.
        let was_overfull = self.overfull().contains_key(&range.key);
        let patience = if was_overfull { CALL_TIMEOUT / 2 } else { PATIENCE };
        for turn in (0..).take_while(|_| Instant::now() < deadline) {
            let member = (first + turn) % members.len();
            failures.entry(member).or_insert_with(|| "no answer".into());
            let attempt = self.clone().read_from(member, kept.take(), range.clone());
            attempts.spawn(async move { attempt.await.map_err(|failure| (member, failure)) });

            // A member that is only busy gets no quicker for being asked again.
            let rounds = (turn / members.len()) as u32;
            let next_turn = deadline.min(Instant::now() + patience * (rounds + 1));
            loop {
                match timeout_at(next_turn, attempts.join_next()).await {
                    Ok(Some(joined)) => match joined.expect("a read panicked") {
                        Ok(answer) => {
                            *self.preferred() = (answer.member, Some(answer.connection.clone()));
                            self.overfull().remove(&range.key);
                            return Ok(answer);
                        }
                        // Every member would say the same.
                        Err((member, failure)) if failure.to_string() == TOO_MUCH => {
                            // A page is asked for again with fewer keys.
                            if range.limit == 0 {
                                self.overfull().insert(range.key, rest_until());
                            }
                            return Err(Error::Unavailable(self.explain(member, &failure)));
                        }
                        Err((member, failure)) => {
                            failures.insert(member, failure);
                        }
                    },
                    // All have failed. Go on at once, but only the first time round.
                    Ok(None) if turn < members.len() => break,
                    Ok(None) => break tokio::time::sleep_until(next_turn).await,
                    Err(_) => break,
                }
            }
        }
        let mut reasons: Vec<_> =
            failures.iter().map(|(&member, why)| self.explain(member, why)).collect();
        if was_overfull {
            self.overfull().insert(range.key, rest_until());
        }
        if !self.overfull().is_empty() {
            reasons.push(format!("an earlier answer showed that {TOO_MUCH}"));
        }
        Err(Error::Unavailable(reasons.join("; ")))
    }

    fn explain(&self, member: usize, failure: &Failure) -> String {
        // An etcd that wants TLS just hangs up on a plain client.
        let may_need_tls = self.tls.is_none() && failure.is::<h2::Error>();
        let hint = if may_need_tls { " (if it uses TLS, give the TLS files)" } else { "" };
        format!("etcd at {}: {failure}{hint}", self.location.members[member])
    }

    async fn read_from(
        self: Arc<Self>,
        member: usize,
        kept: Option<Connection>,
        range: Range,
    ) -> Result<Answer, Failure> {
        let connection = match kept {
            Some(connection) => connection,
            None => {
                let tls = match &self.tls {
                    Some(credentials) => Some(credentials.renewed().await),
                    None => None,
                };
                Connection::open(self.location.members[member].clone(), tls).await?
            }
        };
        let response = connection.call(&range).await?;
        Ok(Answer { member, connection, response })
    }

    /// `condition` is another key, and the value that it must have.
    pub async fn swap(
        self: Arc<Self>,
        condition: Option<(Vec<u8>, Vec<u8>)>,
        key: Vec<u8>,
        expected: Option<Vec<u8>>,
        new: Option<Vec<u8>>,
    ) -> Result<bool, Error> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut answer = self.read(Range::one(key.clone())).await?;
        let current = answer.response.kvs.pop().map(|kv| kv.value);
        if current != expected || expected == new {
            return Ok(current == expected);
        }
        // Never sent twice: a second try could find the first one's value, and report a loss.
        let txn = Txn::swap(condition, key, expected.as_deref(), new.as_deref());
        let deadline = deadline.max(Instant::now() + MIN_WRITE_TIMEOUT);
        let response = timeout_at(deadline, answer.connection.call(&txn))
            .await
            .unwrap_or_else(|_| Err("no answer".into()))
            .map_err(|why| {
                let address = &self.location.members[answer.member];
                Error::Unavailable(format!("etcd at {address}, during a swap: {why}"))
            })?;
        if response.succeeded {
            self.compact_if_due(response.header.revision, answer.connection);
        }
        Ok(response.succeeded)
    }

    /// Each revision has one writer, so this takes no coordination. The next compaction makes up
    /// for one that fails or is missed.
    fn compact_if_due(&self, revision: u64, connection: Connection) {
        let Some(history) = self.location.history_revisions.map(NonZeroU64::get) else { return };
        if revision > history && revision.is_multiple_of(history) {
            let compact = Compact { revision: revision - history };
            tokio::spawn(async move { timeout(CALL_TIMEOUT, connection.call(&compact)).await });
        }
    }
}
