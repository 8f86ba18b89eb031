//! Arrays that span hosts, and the collective calls.

use std::{
    cell::RefCell,
    ffi::{CStr, c_char, c_int, c_void},
    rc::Rc,
    slice,
};

use moorings_arrays::{Contribution, Dims, Region, Span, Team, Tile, Tiling};
use moorings_client::{self as client, ErrorKind, Handle};

use crate::{
    arguments::{c_string, items, required, text, wait, workers},
    body,
    elements::moorings_section,
    layout::{MOORINGS_MAX_RANK, moorings_layout},
    messages::{moorings_body, moorings_message, unpack_tagged},
    status::{Out, Result, answer, guard, moorings_status, refused},
    tables::{moorings_team, moorings_worker},
};

/// A part of an array: where it starts, counting from 0, and its length on each axis.
#[repr(C)]
pub struct moorings_box {
    pub rank: c_int,
    pub offset: [i64; MOORINGS_MAX_RANK],
    pub shape: [i64; MOORINGS_MAX_RANK],
}

impl moorings_box {
    pub(crate) fn axes(&self) -> Result<usize> {
        let rank = usize::try_from(self.rank).ok().filter(|&rank| rank <= MOORINGS_MAX_RANK);
        rank.ok_or_else(|| refused("give each bound one number for each index"))
    }

    pub(crate) fn region(&self) -> Result<Region> {
        let rank = self.axes()?;
        let unsigned = |numbers: &[i64]| {
            let numbers: Option<_> = numbers.iter().map(|&n| u64::try_from(n).ok()).collect();
            numbers.ok_or_else(|| refused("that is out of bounds, before the start of the array"))
        };
        Ok(Region {
            offset: unsigned(&self.offset[..rank])?,
            shape: unsigned(&self.shape[..rank])?,
        })
    }
}

/// A rank whose arguments are wrong still takes part, so that no other waits for it.
pub(crate) fn take_part<A>(own: Result<A>) -> client::Result<A> {
    own.map_err(|why| client::Error::new(ErrorKind::Refused, why.message))
}

pub(crate) fn no_result<A>() -> client::Result<A> {
    take_part(Err(refused("the pointer for the result is null")))
}

/// Makes a team of the workers with these ids, by rank, of which `worker` is one. Each of them must
/// do the same, and then make the same collective calls in the same order. One that fails with
/// MOORINGS_TIMEOUT or MOORINGS_UNAVAILABLE is not over: repeat it. Any other failure of a run ends
/// the team on every rank, and so does MOORINGS_PEER_GONE: make a new one. It is freed with its worker.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_team_up(
    worker: moorings_worker,
    ids: *const *const c_char,
    count: usize,
    team: *mut moorings_team,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { moorings_team_up_named(worker, ids, count, std::ptr::null(), team) }
}

/// The same with a `name`, which may be null. Teams of the same workers and name are matched in the
/// order in which each rank makes them, and if a rank leaves one unused, the later ones are refused.
/// A team with a new name always works, so name any that is made again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_team_up_named(
    worker: moorings_worker,
    ids: *const *const c_char,
    count: usize,
    name: *const c_char,
    team: *mut moorings_team,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe {
        answer(Out::new(team), || {
            let (worker, name) = (worker.get()?, text(name, "name")?.unwrap_or_default());
            Ok(moorings_team::new(&worker, Team::new(&worker, &workers(ids, count)?, name)?))
        })
    }
}

/// Makes a team of the workers that are waiting under `name`, once one has joined as each of `size`
/// ranks, which count from 0. A later join as the same rank displaces this one, which is then refused.
/// One that fails has left nothing behind. After a death, all join again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_team_join(
    worker: moorings_worker,
    name: *const c_char,
    rank: c_int,
    size: c_int,
    timeout: f64,
    team: *mut moorings_team,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe {
        answer(Out::new(team), || {
            let (worker, name) = (worker.get()?, required(text(name, "name")?, "name")?);
            let team = Team::join(&worker, name, rank.into(), size.into(), wait(timeout))?;
            Ok(moorings_team::new(&worker, team))
        })
    }
}

/// Collective. Puts each rank's tile, or none if that is null. `place` has the tile's offset, and the
/// shape of the whole array. `fill` is null, or the element that a gap between tiles reads as.
///
/// On `root`, the body of `global` is the array: send or publish it as it is, and Python gets a
/// GlobalArray. Drop its handles and unpin it, as for any message. On other ranks it is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_put_global(
    team: moorings_team,
    tile: Option<&moorings_section>,
    place: Option<&moorings_box>,
    fill: *const c_void,
    root: c_int,
    site: *const c_char,
    timeout: f64,
    global: *mut moorings_message,
) -> moorings_status {
    let own = || {
        let Region { offset, shape } = required(place, "place")?.region()?;
        let (root, dtype) = (root.into(), Default::default());
        let mut own = Contribution { root, shape, offset, dtype, fill: None, step: None };
        let Some(tile @ moorings_section { layout, .. }) = tile else { return Ok((own, None)) };
        let ((code, item_bytes), meta) = (layout.element()?, layout.description()?.to_meta());
        own.dtype = (code.into(), item_bytes as usize);
        // SAFETY: the caller's promise.
        let (elements, site) = unsafe {
            own.fill = element(fill, layout)?.map(Vec::from);
            (tile.elements()?, c_string(site).map(CStr::to_string_lossy).unwrap_or_default())
        };
        Ok((
            own,
            Some(Tile {
                elements,
                significant: Vec::new(),
                order: layout.order()?,
                meta,
                site: site.into(),
            }),
        ))
    };
    if global.is_null() {
        return guard(|| {
            Ok(team.get()?.put_global(no_result(), wait(timeout))?.take().map(drop)?)
        });
    }
    // SAFETY: the caller's promise.
    answer(unsafe { Out::new(global) }, || {
        let gathered = team.get()?.put_global(take_part(own()), wait(timeout))?.take()?;
        gathered.map_or(Ok(Default::default()), |(tiling, handles)| {
            unpack_tagged(body::encode(Some(tiling.text()), handles.len()), handles, "", None)
        })
    })
}

pub(crate) unsafe fn element<'a>(
    fill: *const c_void,
    layout: &moorings_layout,
) -> Result<Option<&'a [u8]>> {
    let len = layout.element()?.1 as usize;
    // SAFETY: the caller's promise.
    Ok((!fill.is_null()).then(|| unsafe { slice::from_raw_parts(fill.cast(), len) }))
}

/// A program reads many parts of one array in turn, so the last is not parsed again.
unsafe fn tiling_of(global: &moorings_body) -> Result<Rc<Tiling>> {
    thread_local!(static LAST: RefCell<Option<Rc<Tiling>>> = const { RefCell::new(None) });
    // SAFETY: the caller's promise.
    let text = unsafe { items(global.data.cast::<u8>(), global.nbytes, "data")? };
    let last = LAST.try_with(|last| last.borrow().clone()).ok().flatten();
    let last = last.filter(|tiling| tiling.text() == text);
    let tiling = last.map_or_else(|| Tiling::from_text(text).map(Rc::new), Ok)?;
    _ = LAST.try_with(|last| last.replace(Some(tiling.clone())));
    match (tiling.tiles().len(), global.handle_count) {
        (tiles, handles) if tiles == handles => Ok(tiling),
        (tiles, handles) => Err(refused(format!(
            "a global array of {tiles} tiles came with {handles} handles; have it sent by itself"
        ))),
    }
}

/// The type and shape of the global array that this body is.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_describe_global(
    global: Option<&moorings_body>,
    layout: *mut moorings_layout,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { answer(Out::new(layout), || describe(&*tiling_of(required(global, "global")?)?)) }
}

pub(crate) fn describe(tiling: &Tiling) -> Result<moorings_layout> {
    moorings_layout::new(tiling.dtype(), tiling.shape(), tiling.order())
        .map_err(|what| refused(format!("the global array is {what}")))
}

/// Fills `into`, which must have its type and rank, with a part of a global array. Only those elements
/// move. `start` and `step` have a number for each axis. A null `step` is all ones, and with a null
/// `start`, `into` must have the whole array's shape.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_read(
    global: Option<&moorings_body>,
    start: *const u64,
    step: *const u64,
    into: Option<&moorings_section>,
    timeout: f64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    guard(|| unsafe {
        let (global, into) = (required(global, "global")?, required(into, "into")?);
        let tiling = tiling_of(global)?;
        let spans = spans_to_read(&tiling, start, step, into)?;
        let all = items(global.handles, global.handle_count, "handles")?;
        let held = tiling.tiles_of(&spans)?.into_iter().map(|tile| all[tile].get());
        let held = held.collect::<Result<Vec<_>>>()?;
        let handles = Vec::<&Handle>::from_iter(held.iter().map(|handle| &**handle));
        let parts = tiling.parts(&spans, &handles, &into.elements()?)?;
        let Some(first) = handles.first() else { return Ok(()) };
        Ok(moorings_arrays::fetch_parts(first.worker(), &handles, &parts, wait(timeout))?)
    })
}

/// The arguments are those of [`moorings_read`].
pub(crate) unsafe fn spans_to_read(
    tiling: &Tiling,
    start: *const u64,
    step: *const u64,
    into: &moorings_section,
) -> Result<Dims<Span>> {
    let counts = into.layout.lengths()?;
    let (own, given) =
        ((tiling.dtype(), tiling.shape().len()), (into.layout.element()?.0, counts.len()));
    if own != given {
        return Err(refused(format!(
            "the global array is {} of rank {}, but the array to fill is {} of rank {}",
            own.0, own.1, given.0, given.1
        )));
    }
    let along = |axis: usize| match start.is_null() {
        true => Span::run(0, tiling.shape()[axis]),
        // SAFETY: the caller's promise.
        false => unsafe {
            let step = if step.is_null() { 1 } else { *step.add(axis) };
            Span { start: *start.add(axis), count: counts[axis], step }
        },
    };
    Ok((0..counts.len()).map(along).collect())
}
