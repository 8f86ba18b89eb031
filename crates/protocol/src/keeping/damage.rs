//! When a copy can't be read.

use super::{Bytes, Keeper, Role, Stored, Wait};
use crate::{
    Handle, Message, NodeId, Purpose, ValueId,
    context::{Context, Signal},
};

impl Keeper {
    pub fn on_unreadable(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(stored) = self.stored(value).filter(|stored| stored.bytes == Bytes::Here) {
            self.replica(value.group()).values.set_bytes(value, Bytes::Unreadable);
            let handle = Handle { value, size: stored.size, is_body: false };
            self.follower(value.group()).into_iter().for_each(|f| f.on_lacking(cx, value));
            self.mend(cx, handle);
        }
    }

    /// A follower tells its owner what it would of a value that it lacks, and has no room for.
    pub fn doubt(&mut self, cx: &mut Context, value: ValueId, is_in_doubt: bool) {
        let Some(replica) = self.replicas.get_mut(&value.group()) else { return };
        if !replica.values.set_doubt(value, is_in_doubt) {
            return;
        }
        match &mut replica.role {
            Role::Follower(follower) if is_in_doubt => follower.on_doubt(cx, value),
            Role::Follower(follower) => follower.on_arrived(cx, value),
            _ => cx.want_view(),
        }
        self.resume_saves(cx, value.group(), Wait::Copy(value));
    }

    /// A pull has found that this host lacks the value.
    pub fn on_lacking(&mut self, cx: &mut Context, value: ValueId, source: NodeId) {
        self.owner(value.group()).into_iter().for_each(|o| o.inquiries.ask(cx, value, source));
    }

    pub(super) fn mend(&mut self, cx: &mut Context, handle: Handle) {
        let owner = self.owner(handle.value.group());
        match owner.is_some_and(|owner| owner.inquiries.open(cx, handle.value)) {
            true => self.lose(cx, handle),
            false => cx.signal(Signal::Keep(handle, Purpose::Repair)),
        }
    }

    pub(super) fn on_missing(
        &mut self,
        cx: &mut Context,
        owner: NodeId,
        value: ValueId,
        round: u64,
    ) {
        // Its page would have this node pull from any keeper again. The owner asks until it is answered.
        if self.follower(value.group()).is_some_and(|follower| follower.awaits_page_of(value)) {
            return;
        }
        if let Some(Stored { size, bytes: Bytes::Awaited | Bytes::Unreadable }) = self.stored(value)
        {
            // A backup is pulled only from the owner, and nothing from before may still arrive.
            if !self.follower(value.group()).is_some_and(|follower| follower.forgoes(value)) {
                cx.signal(Signal::Keep(Handle { value, size, is_body: false }, Purpose::Backup));
            }
            cx.signal(Signal::StartOver(value));
            cx.tell(owner, Message::MissingToo { value, round });
        }
    }

    /// A newcomer may have fetched the value earlier. It must not bring it back for other hosts.
    pub(super) fn lose(&mut self, cx: &mut Context, handle @ Handle { value, size, .. }: Handle) {
        let replica = self.replicas.get_mut(&value.group()).expect("the group names this node");
        let was = replica.values.insert(value, Stored { size, bytes: Bytes::Lost });
        match &mut replica.role {
            Role::Owner(owner) => owner.lose(cx, handle),
            Role::Follower(follower) => follower.stop_awaiting(cx, value),
            Role::None => {}
        }
        self.resume_saves(cx, value.group(), Wait::Copy(value));
        if was.is_none_or(|stored| stored.bytes != Bytes::Lost) {
            cx.signal(Signal::Unkeep(value));
            cx.signal(Signal::StartOver(value));
        }
    }

    pub(super) fn stored(&self, value: ValueId) -> Option<Stored> {
        self.replicas.get(&value.group())?.values.get(&value).copied()
    }
}
