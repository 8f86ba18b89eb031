//! How a list of handles travels in a message, a ticket or a published object.
//!
//! Nodes see the listed handles, and then those in their nests. The body has those that
//! are carried, each [`WithBytes`], then the graph of any nests, and then the listed handles' labels.

use moorings_types::{self as protocol, ValueId};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    Handle, Result, Worker,
    carried::Carried,
    error::nonsense,
    label::{Label, Tail},
    nest::{Graph, Packed, SavedAgain},
};

/// Which of the optional parts a body has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub has_carried: bool,
    pub has_nests: bool,
}

/// A carried handle, with its bytes.
#[derive(Serialize, Deserialize)]
pub(crate) struct WithBytes<'a> {
    /// Among all the handles, in rising order.
    pub place: usize,
    pub id: ValueId,
    pub tail: Tail,
    #[serde(with = "serde_bytes")]
    pub meta: &'a [u8],
    /// Empty if an earlier one has the same id.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// It is good for as long as its handles stay as they are.
#[derive(Default)]
pub(crate) struct Packing {
    pub held: Vec<protocol::Handle>,
    /// How many of those are the caller's, and not in a nest.
    pub outer: usize,
    pub layout: Layout,
    pub bytes: Vec<u8>,
}

/// No other thread may be able to reach `handles`.
pub(crate) fn pack(handles: &[Handle]) -> Result<Packing> {
    pack_mended(handles, &SavedAgain::default())
}

/// The same, with other handles in the place of some in the nests.
pub(crate) fn pack_mended(handles: &[Handle], saved_again: &SavedAgain) -> Result<Packing> {
    let Some(first) = handles.first() else { return Ok(Packing::default()) };
    let (handles, mut bytes) = (Vec::from_iter(handles), Vec::new());
    let nests = pack_mended_nests(&handles, saved_again)?;
    first.session().request(|outbox| {
        let carried = write_handles(&handles, &nests, &outbox.carried, &mut bytes)?;
        let listed = handles.iter().filter_map(|handle| handle.listed().transpose());
        let held = listed.chain(nests.held.iter().copied().map(Ok)).collect::<Result<_>>()?;
        let layout = Layout { has_carried: carried > 0, has_nests: !nests.held.is_empty() };
        Ok(Packing { held, outer: handles.len() - carried, layout, bytes })
    })
}

/// The nests of those of `handles` that are containers. The result is good until one is dropped.
pub(crate) fn pack_nests(handles: &[&Handle]) -> Result<Packed> {
    pack_mended_nests(handles, &SavedAgain::default())
}

fn pack_mended_nests(handles: &[&Handle], saved_again: &SavedAgain) -> Result<Packed> {
    let containers: Vec<_> = handles.iter().filter(|handle| handle.is_container()).collect();
    let Some(first) = containers.first() else { return Ok(Packed::default()) };
    first.session().request(|outbox| {
        containers.iter().try_for_each(|container| container.listed().map(drop))?;
        Ok(outbox.nests.pack(containers.iter().map(|container| container.first_id()), saved_again))
    })
}

/// Writes the body's part, and says how many are carried.
pub(crate) fn write_handles(
    handles: &[&Handle],
    nests: &Packed,
    carried: &Carried,
    out: &mut Vec<u8>,
) -> Result<usize> {
    let count = write_carried(handles, carried, out)?;
    out.extend_from_slice(&nests.graph);
    handles.iter().filter(|handle| !handle.is_carried()).for_each(|it| it.write_label(out));
    Ok(count)
}

/// How many bytes of values [`write_carried`] would write.
pub(crate) fn carried_bytes(handles: &[&Handle]) -> u64 {
    let mut seen = FxHashSet::default();
    let firsts = handles.iter().filter(|it| it.is_carried() && seen.insert(it.first_id()));
    firsts.map(|handle| handle.carried_bytes()).sum()
}

/// Writes nothing unless some are carried, and says how many are.
pub(crate) fn write_carried(
    handles: &[&Handle],
    carried: &Carried,
    out: &mut Vec<u8>,
) -> Result<usize> {
    let (mut with_bytes, mut seen) = (Vec::new(), FxHashSet::default());
    for (place, handle) in handles.iter().enumerate().filter(|(_, handle)| handle.is_carried()) {
        handle.listed()?;
        let (id, Label { tail, meta, .. }) = (handle.first_id(), handle.label());
        let bytes: &[u8] = if seen.insert(id) { carried.bytes(id) } else { &[] };
        with_bytes.push(WithBytes { place, id, tail, meta, bytes });
    }
    if !with_bytes.is_empty() {
        moorings_types::append(&with_bytes, out);
    }
    Ok(with_bytes.len())
}

/// A body's parts, as far as its labels.
pub(crate) struct Parts<'a, 'b> {
    pub with_bytes: Vec<WithBytes<'b>>,
    pub graph: Option<Graph<'a>>,
    pub outer: &'a [protocol::Handle],
    pub labels: &'b [u8],
}

impl<'a, 'b: 'a> Parts<'a, 'b> {
    pub fn read(held: &'a [protocol::Handle], bytes: &'b [u8], layout: Layout) -> Option<Self> {
        let (with_bytes, bytes) = match layout.has_carried {
            true => postcard::take_from_bytes(bytes).ok()?,
            false => (Vec::new(), bytes),
        };
        if !layout.has_nests {
            return Some(Self { with_bytes, graph: None, outer: held, labels: bytes });
        }
        let (graph, outer, labels) = Graph::read(held, bytes)?;
        Some(Self { with_bytes, graph: Some(graph), outer, labels })
    }
}

/// Takes charge of `held`, and gives the handles that were packed, and the bytes that follow them.
#[inline]
pub(crate) fn unpack<'a>(
    worker: &Worker,
    held: &[protocol::Handle],
    bytes: &'a [u8],
    layout: Layout,
) -> Result<(Vec<Handle>, &'a [u8])> {
    match layout == Layout::default() {
        true => Handle::adopt_all(worker, held, bytes),
        false => unpack_parts(worker, held, bytes, layout),
    }
}

fn unpack_parts<'a>(
    worker: &Worker,
    held: &[protocol::Handle],
    bytes: &'a [u8],
    layout: Layout,
) -> Result<(Vec<Handle>, &'a [u8])> {
    let session = worker.session();
    let Some(Parts { with_bytes, graph, outer, labels }) = Parts::read(held, bytes, layout) else {
        session.drop_all(held);
        return Err(nonsense("what a container holds, or a handle carries"));
    };
    let (mut listed, rest) = Handle::adopt_all(worker, outer, labels)
        .inspect_err(|_| session.drop_all(&held[outer.len()..]))?;
    let redeemed = listed.iter_mut().filter_map(Handle::redeem).collect();
    let mut handles = mingle(worker, listed, &with_bytes)?;
    if let Some(mut graph) = graph {
        graph.rename(&redeemed);
        session.request(|outbox| {
            outbox.change_nests(|nests, spare| {
                nests.unpack(graph, spare, |nests| {
                    handles.iter_mut().for_each(|handle| handle.share_nest(nests));
                });
            })
        })?;
    }
    Ok((handles, rest))
}

/// Makes the carried handles, and puts each in its place among the listed ones.
pub(crate) fn mingle(
    worker: &Worker,
    listed: Vec<Handle>,
    with_bytes: &[WithBytes],
) -> Result<Vec<Handle>> {
    if with_bytes.is_empty() {
        return Ok(listed);
    }
    // Out here, because no handle may be dropped under the outbox's lock.
    let (mut listed, mut all) = (listed.into_iter(), Vec::new());
    worker.session().request(|outbox| {
        for next in with_bytes {
            all.extend(listed.by_ref().take(next.place.saturating_sub(all.len())));
            all.push(Handle::adopt_carried(worker, next, &mut outbox.carried));
        }
        Ok(())
    })?;
    all.extend(listed);
    Ok(all)
}

/// The id and the `meta` of the first handle that [`unpack`] would give.
pub(crate) fn first_handle<'a>(
    held: &[protocol::Handle],
    bytes: &'a [u8],
    layout: Layout,
) -> Option<(ValueId, &'a [u8])> {
    let Parts { with_bytes, outer, labels, .. } = Parts::read(held, bytes, layout)?;
    if let Some(first) = with_bytes.first().filter(|first| first.place == 0) {
        return Some((first.id, first.meta));
    }
    let label: Label = postcard::from_bytes(labels).ok()?;
    Some((label.first_id(outer.first()?.value), label.meta))
}
