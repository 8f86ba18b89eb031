//! As a backup or a newcomer: getting the bytes that the owner has named.

use super::{Bytes, Follower, Keeper, Role, Stored, Wait};
use crate::{
    GroupId, Handle, Purpose, ValueId,
    context::{Context, Signal},
};

impl Keeper {
    pub fn on_arrived(&mut self, cx: &mut Context, value: ValueId) {
        let replica = self.replicas.get_mut(&value.group());
        if replica.is_some_and(|replica| replica.values.set_bytes(value, Bytes::Here)) {
            self.owner(value.group()).into_iter().for_each(|owner| owner.inquiries.close(value));
            self.resume_saves(cx, value.group(), Wait::Copy(value));
            self.follower(value.group()).into_iter().for_each(|f| f.on_arrived(cx, value));
        }
    }

    /// A value that no source will give must not keep the rest of its group from counting.
    pub fn on_stalled(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(follower) = self.follower(value.group()).filter(|f| f.is_missing(value)) {
            follower.on_lacking(cx, value);
            self.replica(value.group()).values.set_bytes(value, Bytes::Unreadable);
        }
    }

    pub fn on_crawling(&mut self, cx: &mut Context, value: ValueId) {
        self.follower(value.group()).into_iter().for_each(|f| f.on_crawling(cx, value));
    }

    pub fn on_no_room(&mut self, cx: &mut Context, value: ValueId) {
        if self.does_without(cx, value) {
            return;
        }
        if self.makes_room_for(cx, value.group()) || self.makes_way_for(cx, value.group()) {
            return;
        }
        self.owner(value.group()).into_iter().for_each(|owner| owner.inquiries.on_no_room(value));
        self.follower(value.group())
            .into_iter()
            .for_each(|follower| follower.on_no_room(cx, value));
    }

    /// In a group that fits nowhere, a value that is larger than this store must not keep the rest from counting. The
    /// owner hears that this host is full only once it has those, or it would try another.
    fn does_without(&mut self, cx: &mut Context, value: ValueId) -> bool {
        let store_bytes = cx.settings().store_bytes;
        let Some(replica) = self.replicas.get(&value.group()) else { return false };
        let has_smaller = || replica.values.sizes().any(|(size, _)| size <= store_bytes);
        let is_too_large = replica.values.get(&value).is_some_and(|it| it.size > store_bytes);
        if !(replica.may_overdraw && is_too_large && has_smaller()) {
            return false;
        }
        self.on_stalled(cx, value);
        self.follower(value.group()).is_some_and(|follower| follower.is_filling())
    }

    pub(super) fn on_keep(&mut self, cx: &mut Context, handle: Handle) {
        let is_here = self.keep(cx, handle, Purpose::Backup);
        self.follower(handle.value.group())
            .into_iter()
            .for_each(|f| f.on_put(cx, handle.value, is_here));
    }

    /// Returns whether the bytes are here already.
    pub(super) fn keep(&mut self, cx: &mut Context, handle: Handle, purpose: Purpose) -> bool {
        let (Handle { value, size, .. }, values) =
            (handle, &mut self.replica(handle.value.group()).values);
        let bytes = values.get(&value).map(|stored| stored.bytes);
        match bytes {
            None => _ = values.insert(value, Stored { size, bytes: Bytes::Awaited }),
            // This owner never heard so, and therefore no fetch has been told.
            Some(Bytes::Lost) => _ = values.set_bytes(value, Bytes::Unreadable),
            Some(_) => {}
        }
        if bytes.is_none() {
            self.note_turnover(cx, size);
        }
        let is_here = bytes == Some(Bytes::Here);
        if !is_here {
            cx.signal(Signal::Keep(handle, purpose));
        }
        is_here
    }

    pub(super) fn follower(&mut self, group: GroupId) -> Option<&mut Follower> {
        match &mut self.replicas.get_mut(&group)?.role {
            Role::Follower(follower) => Some(follower),
            _ => None,
        }
    }
}
