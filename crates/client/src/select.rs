//! Waiting for a message, from anyone or from one sender.
//!
//! A name stands for its present holder. While nobody has it, it stands for the last holder that this
//! worker knows of, whose messages may still be here, until a `recv` has been told that none are.
//!
//! Invariant: nothing says when a name is taken, so a call acts on a vacancy only if it has just seen it.

use moorings_ipc::{Address, Call};
use moorings_types::WorkerId;

use crate::{
    Error, ErrorKind, Message, Result, Tag, To, Wait, Worker,
    address::holder_in,
    recv::Look,
    session::{Filter, Pending, Rank, Step},
};

const WHAT: &str = "a message";

/// Which messages to receive. `None` matches any.
#[derive(Clone, Copy, Debug, Default)]
pub struct Select<'a> {
    pub sender: Option<To<'a>>,
    pub tag: Option<&'a Tag>,
}

/// How a wait for one filter ended.
enum Waited {
    Found(Message),
    Exhausted(WorkerId),
    /// The sender's name may now mean another.
    InDoubt,
}

impl Worker {
    /// The oldest message that matches. The rest stay, in order. With a sender, it fails with
    /// [`ErrorKind::PeerGone`] once that has gone and nothing of its matches.
    pub fn recv_selected(&self, select: Select, wait: Wait) -> Result<Message> {
        if select.sender.is_some()
            && let Some(message) = self.try_recv(select)?
        {
            return Ok(message);
        }
        loop {
            let doubts = select.sender.map(|_| self.session().notices().peers.doubts());
            let (sender, successor) = match select.sender.map(|to| self.find_sender(to, wait)) {
                Some(Ok(None)) => continue,
                Some(Err(it)) if it.kind == ErrorKind::Unavailable && !wait.has_run_out() => {
                    crate::task::sleep(crate::watch::ASK_AGAIN_AFTER)?;
                    continue;
                }
                found => found.transpose()?.flatten().unzip(),
            };
            let is_in_doubt = || {
                doubts.is_some_and(|n| n != self.session().notices().peers.doubts())
                    || successor.iter().flatten().any(Pending::is_answered)
            };
            sender.map(|sender| self.keep_track_of(sender, wait)).transpose()?;
            match self.await_match(
                &Filter { sender, tag: select.tag.cloned() },
                select.sender.is_some_and(|to| !to.is_id()),
                &is_in_doubt,
                wait,
            )? {
                Waited::Found(message) => return Ok(message),
                Waited::Exhausted(sender) => return Err(self.report_gone(sender, select)),
                Waited::InDoubt => {}
            }
        }
    }

    /// The same, if that needs no waiting. `None` does not prove that there is no such message: for
    /// that, use [`Self::recv_selected`] with no time to wait.
    #[inline]
    pub fn try_recv(&self, select: Select) -> Result<Option<Message>> {
        let Some(filter) = self.filter_at_hand(select)? else { return Ok(None) };
        match self.look(&mut self.session().inbox(), Some(&filter))? {
            Look::Found(message) => Ok(Some(message)),
            _ => Ok(None),
        }
    }

    /// The same for a caller who has messages to return. Any failure is left for a later call.
    pub fn try_recv_more(&self, select: Select) -> Option<Message> {
        let filter = self.filter_at_hand(select).ok()??;
        self.look_further(&mut self.session().inbox(), &filter)
    }

    #[inline]
    fn filter_at_hand(&self, select: Select) -> Result<Option<Filter>> {
        let session = self.session();
        session.check()?;
        let sender = select.sender.map(|to| self.known_sender(to)).transpose()?;
        if !session.has_lease() || sender == Some(None) {
            return Ok(None);
        }
        Ok(Some(Filter { sender: sender.flatten(), tag: select.tag.cloned() }))
    }

    fn await_match(
        &self,
        filter: &Filter,
        is_by_name: bool,
        is_in_doubt: &impl Fn() -> bool,
        wait: Wait,
    ) -> Result<Waited> {
        let session = self.session();
        let is_due = || *filter == Filter::default() || is_in_doubt() || self.may_match(filter);
        self.wait_for_mail(wait, is_due, |is_imminent| {
            if is_in_doubt() {
                return Ok(Step::Ready(Waited::InDoubt));
            }
            let mut inbox = session.inbox();
            match self.look(&mut inbox, Some(filter))? {
                Look::Found(message) => return Ok(Step::Ready(Waited::Found(message))),
                Look::Fetching => {
                    *is_imminent = true;
                    // Later bodies may have taken the room that this one needs.
                    if inbox.aside.oldest(filter).is_some_and(|it| inbox.aside.was_put(it)) {
                        session.clear_bodies_from_store(&mut inbox);
                    }
                }
                Look::Nothing => {
                    *is_imminent = inbox.inlet.has_more();
                    if let Some(sender) = filter.sender {
                        // What is still unread may be from a later holder of the name.
                        if inbox.await_sender(sender, session) && !(is_by_name && *is_imminent) {
                            // That look may have read a later holder's claim.
                            return Ok(Step::Ready(match is_in_doubt() {
                                true => Waited::InDoubt,
                                false => Waited::Exhausted(sender),
                            }));
                        }
                        *is_imminent |= !session.notices().peers.live.contains(&sender);
                    } else if inbox.to_copy_out.is_empty() {
                        return Ok(Step::Await(session.shared.delivery_signal()));
                    }
                }
            }
            Ok(Step::Await(session.shared.news_signal()))
        })
    }

    /// Takes nothing, but sets aside all that has come.
    fn may_match(&self, filter: &Filter) -> bool {
        let (session, mut inbox) = (self.session(), self.session().inbox());
        if let Err(error) = self.look(&mut inbox, None) {
            inbox.failure = Some(error);
            return true;
        }
        inbox.aside.oldest(filter).is_some()
            || filter.sender.is_some_and(|sender| inbox.await_sender(sender, session))
    }

    /// `look` says whether its answer may be on this host already. Even a mere poll waits for that.
    fn wait_for_mail<'a, T>(
        &'a self,
        wait: Wait,
        is_due: impl FnMut() -> bool,
        mut look: impl FnMut(&mut bool) -> Result<Step<'a, T>>,
    ) -> Result<T> {
        let (session, mut is_imminent) = (self.session(), false);
        let mut look = |is_imminent: &mut bool| {
            session.await_lease(wait)?;
            look(is_imminent)
        };
        let timeout = match session.wait_until_due(WHAT, wait, is_due, || look(&mut is_imminent)) {
            Err(error) if error.kind == ErrorKind::Timeout && is_imminent => error,
            result => return result,
        };
        session.wait_for(WHAT, wait.with_grace(), || match look(&mut is_imminent)? {
            Step::Await(_) if !is_imminent => Err(timeout.clone()),
            step => Ok(step),
        })
    }

    /// Whom `to` stands for, if that is known without asking.
    fn known_sender(&self, to: To) -> Result<Option<WorkerId>> {
        let may_be_stale = self.may_be_stale(to);
        if let Some(id) = self.session().notices().peers.find(to) {
            return Ok((!may_be_stale).then_some(id));
        }
        Ok(match self.address_of(to)? {
            Address::Id(id) => Some(id),
            Address::Name(_) => None,
        })
    }

    /// With the last holder of a vacant name comes a call that is answered when somebody takes it.
    /// `None` if the node has stopped waiting for that, and the caller has not.
    fn find_sender(&self, to: To, wait: Wait) -> Result<Option<(WorkerId, Option<Pending<'_>>)>> {
        let session = self.session();
        let name = match (self.present_holder(to, wait), self.address_of(to)?) {
            (Err(error), Address::Name(name)) if error.kind == ErrorKind::PeerGone => name,
            (result, _) => return Ok(Some((result?, None))),
        };
        let last_holder = || session.notices().peers.last_holder(&name).map(|last| last.id);
        // A worker may take the name, send and go before this one's node has seen its claim.
        let resolving = session.start(|| Ok(Call::Resolve(Address::Name(name.clone()))))?;
        let heard = self.wait_for_mail(
            wait,
            || true,
            |is_imminent| {
                let mut inbox = session.inbox();
                self.look(&mut inbox, None)?;
                *is_imminent = inbox.inlet.has_more();
                let heard = last_holder();
                Ok(match heard.is_some() || resolving.is_answered() {
                    true => Step::Ready(heard),
                    false => Step::Await(session.shared.news_signal()),
                })
            },
        );
        let look_again = || Ok(Some((self.present_holder(to, wait)?, None)));
        let heard = match heard {
            Err(error) if error.kind == ErrorKind::Timeout => return look_again(),
            heard => heard?,
        };
        let Some(heard) = heard else {
            let holder = match resolving.finish(WHAT, wait) {
                Err(error) if error.kind == ErrorKind::PeerGone => {
                    return if wait.has_time_left() { Ok(None) } else { look_again() };
                }
                answer => holder_in(answer?)?,
            };
            session.forget_old_holders();
            let peers = &mut session.notices().peers;
            peers.note_holder(&name, holder.worker, Rank::AsOf(holder.as_of));
            return Ok(Some((holder.worker, None)));
        };
        // It may have taken the name just now.
        match self.present_holder(to, wait) {
            Err(error) if error.kind == ErrorKind::PeerGone => {
                let peers = &mut session.notices().peers;
                let last = peers.last_holder(&name).map(|last| {
                    last.is_vacant = true;
                    last.id
                });
                Ok(Some((last.unwrap_or(heard), Some(resolving))))
            }
            result => Ok(Some((result?, None))),
        }
    }

    #[cold]
    fn report_gone(&self, sender: WorkerId, select: Select) -> Error {
        let session = self.session();
        let mut called = session.qualify(sender);
        if let Some(To::Text(name)) = select.sender
            && name != called
        {
            called = format!("{name:?} ({called})");
            let inbox = session.inbox();
            // A team's letters don't count, since no `recv` can take them.
            if inbox.aside.oldest(&Filter { sender: Some(sender), tag: None }).is_none() {
                session.notices().peers.forget_holder(name, sender);
            }
        }
        let message = format!(
            "worker {called} has left or was expelled, and no message of its matches; restart it, \
             or receive from another"
        );
        Error::new(ErrorKind::PeerGone, message)
    }
}
