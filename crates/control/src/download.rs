//! A snapshot on its way here, a page at a time.

use std::time::Duration;

use moorings_protocol::Time;

use crate::{
    Halt, Route,
    context::Context,
    packet::{Body, Page},
};

/// After this long with no page, another node's snapshot may take its place.
const STALLED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Download(Option<Partial>);

struct Partial {
    from: u64,
    index: u64,
    bytes: Vec<u8>,
    heard: Time,
    /// It takes the place of entries that a recovery has lost, whatever their numbers. The host then freezes.
    departs: bool,
}

impl Download {
    pub fn on_page(
        &mut self,
        cx: &mut Context,
        from: u64,
        route: Route,
        departs: bool,
        page: Page,
    ) {
        if Some(page.index) <= cx.applied() && !departs {
            return cx.send(route, Body::Follow(cx.applied()));
        }
        let is_same = |partial: &Partial| (partial.from, partial.index) == (from, page.index);
        let may_begin = self.0.as_ref().is_none_or(|partial| {
            cx.now >= partial.heard + STALLED_AFTER || (partial.from == from && !is_same(partial))
        });
        if page.offset == 0 && may_begin {
            self.0 = Some(Partial {
                from,
                index: page.index,
                bytes: Vec::new(),
                heard: cx.now,
                departs,
            });
        }
        let is_next =
            |partial: &&mut Partial| is_same(partial) && partial.bytes.len() == page.offset;
        let Some(partial) = self.0.as_mut().filter(is_next) else { return };
        partial.bytes.extend_from_slice(&page.bytes);
        partial.heard = cx.now;
        if page.is_last {
            match postcard::from_bytes(&partial.bytes) {
                Ok(table) => cx.install(table, page.term),
                Err(_) => cx.halt = Some(Halt::BadEntry(page.index)),
            }
            self.0 = None;
        }
        self.ask(cx, from, route);
    }

    /// Asks that node for whatever comes next: a page, or entries.
    pub fn ask(&mut self, cx: &mut Context, store: u64, route: Route) {
        self.0.take_if(|partial| Some(partial.index) <= cx.applied() && !partial.departs);
        let body = match self.0.as_ref().filter(|partial| partial.from == store) {
            Some(partial) => Body::Pull { index: partial.index, offset: partial.bytes.len() },
            None => Body::Follow(cx.applied()),
        };
        cx.send(route, body);
    }
}
