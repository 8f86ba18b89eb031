//! One membership of one host: its parts, and the routes between them.
//!
//! A part can't reach another. It leaves [`Event`]s for the driver and [`Signal`]s for other parts in
//! the [`Context`], and the node routes every signal before the input that caused it returns.

mod bodies;
mod calls;
mod description;
mod fused;
mod inspect;
mod openings;
mod progress;
mod published;
mod pushes;
mod relay;
mod room;
mod tickets;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub use description::Description;
pub use inspect::{Census, Listing, Missing};
pub use published::NODE_ITSELF;
pub use pushes::LEAST_PUSHED_BYTES;

use crate::{
    Change, Event, Flaw, Handle, Health, Holder, LastCopies, Load, Message, NodeId, Parcel, Reason,
    Settings, Shortage, Store, Time, Unrepaired, ValueId, View, WorkerId,
    calls::puts::Puts,
    context::{CallKey, Context, Signal},
    keeping::Keeper,
    leaving::handover::Handover,
    listing::holder::{HoldKind, Holdings},
    listing::tickets::{calls::TicketCalls, held::HeldTickets, withdrawals::Withdrawals},
    mail::grants::{self, Grants},
    mail::{Mail, deputy::Deputy, pledges::Pledges},
    placement::barrier::Gathering,
    placement::companions::Companions,
    placement::copies::Copies,
    placement::readiness::Readiness,
};

#[derive(Clone, Debug, Hash)]
pub struct Node {
    cx: Context,
    mail: Mail,
    deputy: Deputy,
    pledges: Pledges,
    /// The long bodies that their hosts have yet to pull.
    wraps: BTreeMap<CallKey, bodies::Wrap>,
    grants: Grants,
    holdings: Holdings,
    gathering: Gathering,
    copies: Copies,
    puts: Puts,
    keeper: Keeper,
    held_tickets: HeldTickets,
    ticket_calls: TicketCalls,
    withdrawals: Withdrawals,
    readiness: Readiness,
    handover: Handover,
    /// How often the driver has said that repairs advance.
    repair_progress: u64,
    /// See [`crate::Host::note_unused_room`].
    pub(crate) unused_bytes: u64,
    last_worker: u32,
    /// Workers that have gone, and whose handles have yet to be released.
    departed: BTreeSet<u32>,
}

impl Node {
    /// A node that is a member of `view`. [`Self::install`] that view before anything else.
    pub fn new(me: NodeId, view: &View, settings: Settings, mut store: Store) -> Self {
        // Counting from a random start keeps a ticket of a lost view from naming a new value or worker.
        let random = view.members.get(&me).map_or(0, |member| member.profile.token);
        let mut copies = Copies::new(std::mem::take(&mut store.called_lost));
        store.values().for_each(|handle| copies.adopt(handle));
        let mut cx = Context::new(me, Arc::new(View::empty(view.cluster, &settings)), settings);
        store.unrecorded.drain(..).for_each(|opening| _ = cx.add_to_view(opening));
        Self {
            cx,
            mail: Mail::default(),
            deputy: Deputy::default(),
            pledges: Pledges::default(),
            wraps: BTreeMap::new(),
            grants: Grants::default(),
            holdings: Holdings::default(),
            gathering: Gathering::default(),
            copies,
            puts: Puts::new(random >> 25),
            ticket_calls: TicketCalls::new(std::mem::take(&mut store.withdrawals)),
            withdrawals: Withdrawals::new(std::mem::take(&mut store.shares)),
            keeper: Keeper::from_store(store),
            held_tickets: HeldTickets::default(),
            readiness: Readiness::default(),
            handover: Handover::default(),
            repair_progress: 0,
            unused_bytes: u64::MAX,
            departed: BTreeSet::new(),
            last_worker: (random >> 44) as u32,
        }
    }

    /// What to take into the next membership, and the values to discard.
    pub fn into_store(self) -> (Store, Vec<ValueId>) {
        let is_wiped = self.cx.has(Flaw::WipeWhenExpelled);
        let mut store = if is_wiped { Store::default() } else { self.keeper.into_store() };
        if !self.cx.has(Flaw::NoWithdrawalOnReturn) {
            let unfinished = self.mail.unfinished_shares();
            store.shares = self.withdrawals.into_shares().chain(unfinished).collect();
            store.withdrawals = self.ticket_calls.into_withdrawals();
        }
        if !self.cx.has(Flaw::ForgetOpenings) {
            store.unrecorded = self.cx.unrecorded().openings().cloned().collect();
        }
        let kept: BTreeSet<ValueId> = store.values().map(|handle| handle.value).collect();
        let rest = self.copies.values().into_iter().filter(|value| !kept.contains(value)).collect();
        store.called_lost = self.copies.into_called_lost();
        (store, rest)
    }

    pub fn id(&self) -> NodeId {
        self.cx.me()
    }

    pub fn view(&self) -> &Arc<View> {
        self.cx.view()
    }

    /// Take every event before giving the next input.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.next_event()
    }

    /// Moves to a later view in which this node is still a member. Views in between can be skipped.
    pub fn install(&mut self, view: Arc<View>) {
        let old = self.cx.replace_view(view);
        self.install_in_parts(&old);
    }

    fn install_in_parts(&mut self, old: &View) {
        let cx = &mut self.cx;
        // First, so that the reports go ahead of all else that is said in this view.
        self.holdings.install(cx, old);
        self.gathering.install(cx, old);
        if cx.shut_off().contains(&cx.me()) {
            for joiner in cx.view().clone().members.keys().filter(|n| !old.knows_node(**n)) {
                cx.tell(*joiner, Message::ShutOff(true));
            }
        }
        self.install_relays(old);
        let cx = &mut self.cx;
        self.mail.install(cx);
        let view = cx.view().clone();
        self.close_mail_of_the_expelled();
        self.forget_receivers(|to| view.has_expelled(to.node));
        self.end_wraps(Err(Reason::PeerGone), |_, _, host| view.has_expelled(host));
        self.grants.withdraw(|offer| view.has_expelled(offer.from));
        let cx = &mut self.cx;
        self.keeper.install(cx);
        self.puts.install(cx);
        self.ticket_calls.install(cx);
        self.withdrawals.install(cx);
        self.copies.install(cx);
        self.route_signals();
    }

    /// The changes to the present view that this node knows to be safe, and believes to be useful.
    pub fn wanted_changes(&self, health: &Health) -> Vec<Change> {
        // One that is shut off is as unfit to keep anything. But it can still own, and hand over.
        let wary = &Health { unheard: &health.unheard | self.cx.shut_off(), ..health.clone() };
        let repairs = self.keeper.wanted_changes(&self.cx, health, wary);
        let records = self.cx.unrecorded().openings().cloned().map(Change::Record).collect();
        let mail = self.naming_as_deputy().into_iter().collect();
        [records, repairs, mail, self.puts.wanted_changes(&self.cx, wary)].concat()
    }

    /// Handles a message that was made in the view `view`, or gives it back if this node must first
    /// have a later view than its own. Nothing is accepted from an expelled node (listing rule 4).
    pub fn receive(&mut self, from: NodeId, view: u64, message: Message) -> Result<(), Message> {
        let is_member = self.cx.is_member(from);
        if view > self.view().number && !(is_member && self.cx.has(Flaw::NoCatchUp)) {
            return Err(message);
        }
        if is_member || (matches!(message, Message::Parcel(_)) && self.cx.has(Flaw::NoCutOff)) {
            self.mail.note_word_from(from);
            self.route_message(from, view, message);
            self.route_signals();
        }
        Ok(())
    }

    /// Sends this peer whatever bookkeeping there is for it. Call it for each peer once a window.
    pub fn flush(&mut self, to: NodeId) {
        self.holdings.flush(&mut self.cx, to);
        self.route_signals();
    }

    pub(crate) fn flush_where(&mut self, is_due: impl Fn(NodeId) -> bool) {
        self.holdings.flush_where(&mut self.cx, is_due);
        self.route_signals();
    }

    /// A peer that is worth flushing before its window ends.
    pub fn next_hurried_peer(&mut self) -> Option<NodeId> {
        self.holdings.next_hurried_peer()
    }

    /// A peer that has a whole message of bookkeeping waiting.
    pub fn next_full_peer(&mut self) -> Option<NodeId> {
        self.holdings.next_full_peer()
    }

    /// A hint that the next inputs concern these values. It makes a run of them quicker.
    pub fn expect(&self, values: impl IntoIterator<Item = ValueId>) {
        self.holdings.expect(values);
    }

    /// Sets the time. Returns whether any timer was due.
    pub fn advance(&mut self, now: Time) -> bool {
        self.cx.set_time(now);
        let is_due = self.next_timer().is_some_and(|at| at <= now);
        if is_due {
            self.puts.advance(&mut self.cx, |value| self.keeper.awaited_for(value));
            self.keeper.advance(&mut self.cx);
            self.held_tickets.advance(&mut self.cx);
            self.holdings.sweep(&mut self.cx);
            self.keeper.sweep(&mut self.cx);
            self.route_signals();
        }
        is_due
    }

    pub fn next_timer(&self) -> Option<Time> {
        if self.holdings.is_sweeping(&self.cx) || self.keeper.is_sweeping() {
            return Some(self.cx.now());
        }
        let timers =
            [self.puts.next_timer(), self.keeper.next_timer(), self.held_tickets.next_timer()];
        timers.into_iter().flatten().min()
    }

    /// The driver has the bytes that it was asked to pull.
    pub fn pulled(&mut self, value: ValueId) {
        self.copies.pulled(&mut self.cx, value);
        self.route_signals();
    }

    /// The driver has written its copy to a disk, where it can go bad unseen. Say so in each membership.
    pub fn spilled(&mut self, value: ValueId) {
        self.copies.spilled(value);
    }

    /// The driver has had to throw away its copy, which it could not read back. That must not be
    /// the bytes of an open put, or of a long body.
    pub fn unreadable(&mut self, value: ValueId) {
        self.keeper.on_unreadable(&mut self.cx, value);
        self.copies.unreadable(&mut self.cx, value);
        self.route_signals();
    }

    /// The driver's disk has failed to give this copy, or gives it again. One that is in doubt is still served
    /// and never called lost, but does not count, so another host takes this one's place if any can.
    pub fn doubt(&mut self, value: ValueId, is_in_doubt: bool) {
        self.keeper.doubt(&mut self.cx, value, is_in_doubt);
        self.route_signals();
    }

    /// A source has said that it lacks a value that the driver is pulling. Call it every time.
    pub fn lacking(&mut self, value: ValueId, source: NodeId) {
        self.keeper.on_lacking(&mut self.cx, value, source);
        self.copies.on_lacking(&mut self.cx, value);
        self.route_signals();
    }

    /// A pull has had no bytes for some seconds. The driver goes on trying.
    pub fn stalled(&mut self, value: ValueId) {
        self.keeper.on_stalled(&mut self.cx, value);
        self.route_signals();
    }

    /// A pull has lately had few bytes or none. Call it for as long as that lasts.
    pub fn crawls(&mut self, value: ValueId) {
        self.keeper.on_crawling(&mut self.cx, value);
        self.route_signals();
    }

    /// A repair that the driver is pulling has had more bytes.
    pub fn note_repair_progress(&mut self) {
        self.repair_progress += 1;
    }

    pub(crate) fn has_damage(&self) -> bool {
        self.keeper.has_damage(&self.cx)
    }

    pub(crate) fn await_backups(
        &mut self,
        health: &Health,
        companions: &Companions,
        liveness: &crate::table::Liveness,
    ) -> Option<Result<(), Unrepaired>> {
        let verdict = self.readiness.poll(&mut self.cx, &health.unheard, companions, liveness);
        self.route_signals();
        verdict
    }

    /// The puts that messages wait for, each by its worker's index and its call.
    pub fn sent_puts(&self) -> BTreeSet<(u32, crate::CallId)> {
        self.pledges.awaited().collect()
    }

    pub(crate) fn begin_to_stop(&mut self) {
        if !self.cx.is_stopping() {
            self.cx.begin_to_stop();
            self.keeper.review_load(&mut self.cx);
        }
    }

    /// A node that is stopping puts nothing more, so these stay empty for as long as it owns them.
    pub(crate) fn groups_to_retire(&self) -> Vec<(crate::GroupId, u64)> {
        if self.cx.is_stopping() { self.keeper.empty_groups(&self.cx) } else { Vec::new() }
    }

    pub(crate) fn hand_over(&mut self, health: &Health) -> Result<(), LastCopies> {
        self.begin_to_stop();
        self.keeper.press_newcomers(&mut self.cx, &health.unheard);
        let charges = self.keeper.charges(&self.cx);
        let verdict = self.handover.poll(&mut self.cx, &health.unheard, &charges);
        self.route_signals();
        verdict
    }

    /// The driver has no room yet for a value that this node is to keep.
    pub fn no_room(&mut self, value: ValueId) {
        self.keeper.on_no_room(&mut self.cx, value);
        self.route_signals();
    }

    /// The driver has begun to pull a put's value, after [`Self::no_room`].
    pub fn found_room(&mut self, value: ValueId) {
        if let Some(owner) = self.view().owner_of(value) {
            self.cx.tell(owner, Message::FoundRoom(value));
            self.route_signals();
        }
    }

    /// The driver is pulling a put's value, and that began or last heard from the owner `quiet_for`
    /// ago. Call it several times in each `hedge_after`: for a short value, only while bytes are coming.
    pub fn note_pull(&mut self, value: ValueId, quiet_for: Duration) {
        if let Some(owner) = self.view().owner_of(value) {
            self.puts.report_pull(&mut self.cx, owner, quiet_for);
            self.route_signals();
        }
    }

    /// Discards a copy if it is a spare.
    pub fn evict(&mut self, value: ValueId) {
        self.copies.evict(&mut self.cx, value);
        self.route_signals();
    }

    /// The driver can't reach this peer, so puts should go round it without waiting.
    pub fn suspect(&mut self, peer: NodeId) {
        self.puts.suspect(&mut self.cx, peer);
        self.route_signals();
    }

    /// The driver has compared this peer's speed with others'. Puts and repairs go round a slow one,
    /// even those that are under way.
    pub fn note_trial(&mut self, peer: NodeId, is_slow: bool) {
        if self.cx.set_slow(peer, is_slow) {
            self.cx.want_view();
        }
        self.puts.on_trial(&mut self.cx, peer, |value| self.keeper.awaited_for(value));
        self.route_signals();
    }

    /// The driver has found that this host can't dial others or be dialled, or that it can again. Owners
    /// hear that before anything that it confirms later.
    pub fn set_shut_off(&mut self, is_shut_off: bool) {
        let (me, view) = (self.id(), self.view().clone());
        for peer in view.members.keys().filter(|peer| **peer != me) {
            self.cx.tell(*peer, Message::ShutOff(is_shut_off));
        }
        self.note_shut_off(me, is_shut_off);
        self.route_signals();
    }

    pub fn is_shut_off(&self, member: NodeId) -> bool {
        self.cx.shut_off().contains(&member)
    }

    fn note_shut_off(&mut self, member: NodeId, is_shut_off: bool) {
        self.cx.set_shut_off(member, is_shut_off);
        self.cx.want_view();
        self.puts.install(&mut self.cx);
    }

    /// A transfer with this peer has stalled. For this long, new puts prefer others if all else is equal.
    pub fn shun(&mut self, peer: NodeId, time: Duration) {
        self.puts.shun(peer, self.cx.now() + time);
    }

    /// Whether what it keeps takes over half of a store that can't spill.
    pub(crate) fn is_half_full(&self) -> bool {
        self.copies.kept_bytes() > self.cx.settings().capacity / 2
    }

    pub(crate) fn set_link_full(&mut self, peer: NodeId, is_full: bool) {
        self.mail.set_link_full(&mut self.cx, peer, is_full);
    }

    pub(crate) fn take_wish_for_view(&mut self) -> bool {
        self.cx.take_wish_for_view()
    }

    pub(crate) fn shrink_queues(&mut self) {
        self.cx.shrink();
    }

    fn route_message(&mut self, from: NodeId, view: u64, message: Message) {
        let (cx, there) = (&mut self.cx, |index| WorkerId { node: from, index });
        match message {
            Message::Parcel(parcel) => self.route_parcel(from, from, parcel),
            Message::Relay(relay) => self.on_relay(from, *relay),
            Message::Receipt { sender, call } => self.mail.on_receipt(cx, (sender, call), from),
            Message::Withdrawn { receiver, ticket } => {
                self.withdrawals.on_withdrawn((there(receiver), ticket))
            }
            Message::Bounced { sender, receiver } => {
                self.mail.on_bounced(cx, sender, there(receiver));
                self.forget_receivers(|to| to == there(receiver));
            }
            Message::Congested { receiver, congested } => {
                self.mail.on_congested(cx, there(receiver), congested);
            }
            Message::Deferred { sender, receiver, deferred } => {
                self.mail.on_deferred(cx, sender, there(receiver), deferred);
            }
            Message::Gone { worker } => {
                self.mail.on_gone(cx, there(worker));
                self.forget_receivers(|to| to == there(worker));
            }
            Message::Inquire { worker } => self.mail.on_inquiry(cx, from, worker),
            Message::AwaitEntry(index) => cx.emit(Event::AwaitsEntry { peer: from, index }),
            Message::Applied(index) => cx.emit(Event::HasApplied { peer: from, index }),
            Message::ListUpdate(update) => {
                self.keeper.on_list_update(cx, from, view, &update);
                self.holdings.on_list_update(cx, from, update);
            }
            Message::Reported { barrier } => self.gathering.on_reported(cx, from, barrier),
            Message::AllReported { barrier } => self.keeper.on_all_reported(cx, barrier),
            Message::Kept(_) => {
                self.puts.on_kept(cx, from);
                self.keeper.receive(cx, from, view, message);
            }
            // A former owner may still have it, and a keeper must not bring back what is lost.
            Message::Expect(handle) if self.keeper.is_unreadable(handle.value) => {}
            Message::Expect(handle) => self.copies.expect(cx, handle, from),
            Message::Unexpect(value) => {
                self.grants.withdraw(|offer| offer.body.value == value);
                self.unexpect(value)
            }
            Message::OfferBody { body, receiver } => {
                self.on_body_offered(grants::Offer { body, from, receiver })
            }
            Message::BodyInLine(value, is_in_line) => self.on_body_in_line(value, is_in_line),
            Message::HasBody(value) => self.on_body_pulled(value),
            Message::Lost(value) => self.copies.on_lost(cx, value),
            Message::ShutOff(is_shut_off) => self.note_shut_off(from, is_shut_off),
            Message::AskShortage { round, silent } => {
                let progress = self.repair_progress;
                let shortage = Shortage { progress, ..self.keeper.shortage(cx, &silent) };
                cx.tell(from, Message::Shortage { round, shortage });
            }
            Message::Shortage { round, shortage } => {
                self.readiness.on_answer(cx, from, round, shortage)
            }
            Message::Load(load) => {
                cx.set_load(from, load);
                cx.want_view();
                if cx.is_laden(from) {
                    self.puts.on_laden(cx, from, |value| self.keeper.awaited_for(value));
                }
            }
            Message::AskRoom => self.tell_room(from),
            Message::Room(room) => self.on_room(from, room),
            Message::Offer(offer) => self.keeper.on_offer(cx, from, offer),
            Message::Shuffle(rooms) => self.keeper.on_shuffle(cx, rooms),
            Message::AskHeir => {
                cx.set_load(from, Load::Stopping);
                self.keeper.tell_if_stopping(cx, from);
                let groups = self.keeper.heir_to(cx);
                cx.tell(from, Message::Heir { groups, progress: self.repair_progress });
            }
            Message::Heir { groups, progress } => self.handover.on_answer(from, groups, progress),
            Message::Opened(opening) => self.on_opened(opening),
            Message::AskOpened(group) => {
                let opening = cx.unrecorded().get(group).cloned();
                opening.into_iter().for_each(|it| cx.tell(from, Message::Opened(it)));
            }
            Message::Hail => cx.tell(from, Message::Hailed),
            Message::Hailed => self.puts.on_hailed(cx, from),
            Message::Fetching { value, is_fed } => {
                self.puts.on_fetching(cx, (!is_fed).then_some(from), value)
            }
            Message::Pulling => self.puts.on_pulling(cx, from),
            Message::Progress(word) => cx.emit(Event::Progress { from, word }),
            Message::NoRoom(value) => self.on_refusal(from, value),
            Message::GiveWay(value) => self.puts.on_asked_to_give_way(value),
            Message::FoundRoom(value) => self.puts.on_found_room(&self.cx, from, value),
            Message::Answer { token, are_there, lost } => {
                self.copies.note_lost_on_disk(&lost);
                self.ticket_calls.on_answer(cx, token, are_there, &lost)
            }
            Message::NoRoomForTicket { token } => self.ticket_calls.on_no_room(cx, token),
            about_a_group => self.keeper.receive(cx, from, view, about_a_group),
        }
    }

    /// It comes `by` its sender's node, or a deputy.
    fn route_parcel(&mut self, from: NodeId, by: NodeId, parcel: Parcel) {
        let hold =
            self.mail.has_worker(parcel.receiver).then(|| (parcel.holder(), HoldKind::Handle));
        self.take_handoffs(by, &parcel, hold);
        if let Some((body, (holder, kind))) = parcel.long_body().zip(hold) {
            self.grants.note_message(body.value);
            self.acquire(body, holder, kind);
        }
        self.mail.on_parcel(&mut self.cx, from, parcel);
    }

    /// Listing rule 2. The parcel must be the next on that link to have handles.
    #[inline]
    fn hand_off(&mut self, to: NodeId, parcel: &Parcel) {
        for handle in parcel.listed() {
            self.acquire(handle, Holder::Worker(parcel.sender), HoldKind::Transit);
            self.holdings.hand_off(to, handle, Holder::Worker(parcel.sender));
        }
    }

    /// Listing rule 3, whether or not anybody here is to hold them for this parcel.
    #[inline]
    fn take_handoffs(&mut self, from: NodeId, parcel: &Parcel, hold: Option<(Holder, HoldKind)>) {
        for handle in parcel.listed() {
            let handoff = self.holdings.receive_handoff(from);
            if let Some((holder, kind)) = hold {
                self.acquire(handle, holder, kind);
            }
            match hold.is_some() || self.holdings.is_held(handle.value) {
                true => self.holdings.cover_once_listed(&self.cx, handle, handoff),
                false => self.holdings.cover(&self.cx, handoff, handle.size),
            }
        }
    }

    /// A node's update for itself waits until nothing else is left, so that it too has only net changes.
    fn route_signals(&mut self) {
        loop {
            while let Some(signal) = self.cx.next_signal() {
                self.route_signal(signal);
            }
            if !self.holdings.flush_own_update(&mut self.cx)
                && !self.gathering.report(&mut self.cx, || self.holdings.are_reports_acknowledged())
            {
                return;
            }
        }
    }

    fn route_signal(&mut self, signal: Signal) {
        if let Signal::Done((worker, _), _) = signal {
            self.resume_puts_of(worker);
        }
        let cx = &mut self.cx;
        match signal {
            Signal::Message(message) => self.route_message(self.id(), self.view().number, message),
            Signal::SendAfterBooks(to, message) => {
                self.holdings.flush_everything(cx, to);
                cx.tell(to, message);
            }
            Signal::Done(key, result) if self.pledges.is_open(key) => {
                self.on_pledged_put(key, result)
            }
            Signal::Done((index, call), result)
                if index == NODE_ITSELF || self.mail.has_worker(index) =>
            {
                cx.emit(Event::Done { worker: cx.worker(index), call, result });
            }
            Signal::Done(..) => {}
            Signal::Acquire(handles, holder, kind) => {
                handles.into_iter().for_each(|handle| self.acquire(handle, holder, kind));
            }
            Signal::Release(handles, holder, kind) => {
                handles.into_iter().for_each(|handle| self.release(handle, holder, kind));
            }
            Signal::Review(value) => self.review_copy(value),
            Signal::PullAgain(value) => self.copies.pull_again(cx, value),
            Signal::StartOver(value) => self.copies.start_over(cx, value),
            Signal::Unheld(value) => self.unexpect(value),
            Signal::CallLost(value) => self.copies.call_lost(cx, value),
            Signal::Keep(handle, purpose) => {
                if purpose == crate::Purpose::Backup {
                    self.puts.guesses.take_in(cx, handle);
                }
                self.copies.keep(cx, handle, purpose)
            }
            Signal::Unkeep(value) => {
                self.puts.on_unkept(cx, value);
                self.copies.unkeep(cx, value);
            }
            Signal::Arrived(value) => self.keeper.on_arrived(cx, value),
            Signal::BeginPut(handle) => {
                self.copies.adopt(handle);
                self.keeper.begin_put(cx, handle);
            }
            Signal::Freed(handle) => self.puts.on_freed(handle),
            Signal::Saved(value) => self.puts.on_saved(cx, value),
            Signal::EndPut(value, holder) => self.keeper.end_put(cx, value, holder),
            Signal::HoldTicket { worker, ticket, handles, ttl } => {
                self.held_tickets.hold(cx, worker, ticket, handles, ttl);
            }
            Signal::EndHeldTicket(worker, ticket) => self.held_tickets.end(cx, worker, ticket),
        }
    }

    fn unexpect(&mut self, value: ValueId) {
        self.copies.unexpect(value);
        self.review_copy(value);
    }

    fn review_copy(&mut self, value: ValueId) {
        self.copies.review(&mut self.cx, value, || self.holdings.is_held(value));
        self.review_grant(value);
    }

    /// A listed handle is a hold on the value, and a long body one on this host's copy.
    fn acquire(&mut self, handle: Handle, holder: Holder, kind: HoldKind) {
        match handle.is_body {
            true => self.copies.acquire(handle, holder, kind),
            false if !handle.has_value() => {}
            false => self.holdings.acquire(&self.cx, handle, holder, kind),
        }
    }

    fn release(&mut self, handle: Handle, holder: Holder, kind: HoldKind) {
        match handle.is_body {
            true => self.copies.release(&mut self.cx, handle, holder, kind),
            false => self.holdings.release(&mut self.cx, handle, holder, kind),
        }
    }
}
