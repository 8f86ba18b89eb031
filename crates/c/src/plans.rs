//! Moving a field from one decomposition to another.

use std::{
    ffi::{CStr, c_char, c_void},
    ptr,
};

use moorings_arrays::{Cut, Field, Wish};

use crate::{
    arguments::{c_string, items, wait},
    elements::moorings_section,
    global_arrays::{element, moorings_box, no_result, take_part},
    status::{Out, Result, answer, guard, moorings_status, refused},
    tables::{moorings_plan_t, moorings_team},
};

/// As a list of one item, or of none.
fn listed<T>(one: Option<&T>) -> (*const T, usize) {
    one.map_or((ptr::null(), 0), |it| (it, 1))
}

fn cuts_of(wanted: &moorings_box, periodic: u32) -> Result<Vec<Cut>> {
    if periodic >> wanted.axes()? != 0 {
        return Err(refused("a periodic axis is none of the wanted box's"));
    }
    let cut = |axis: usize| {
        let (start, count) = (wanted.offset[axis], wanted.shape[axis]);
        if count < 0 || start < 0 && periodic >> axis & 1 == 0 {
            return Err(refused("that is out of bounds, before the start of the array"));
        }
        Ok(Cut { start: Some(start), stop: Some(start.saturating_add(count)), step: None })
    };
    (0..wanted.axes()?).map(cut).collect()
}

/// Collective. Works out how to move a field from the box that each rank `has` to the one that it
/// `wants`. Either may be null. The field ends where its last tiles do, unless `whole` gives its shape,
/// and what is wanted beyond that is left out. A gap between tiles is refused, unless it `fills_gaps`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_plan(
    team: moorings_team,
    has: Option<&moorings_box>,
    wants: Option<&moorings_box>,
    whole: Option<&moorings_box>,
    fills_gaps: bool,
    timeout: f64,
    plan: *mut moorings_plan_t,
) -> moorings_status {
    let ((has, has_count), (wants, wants_count)) = (listed(has), listed(wants));
    // SAFETY: the caller's promise.
    unsafe {
        moorings_plan_blocks(
            team,
            has,
            has_count,
            wants,
            wants_count,
            whole,
            0,
            fills_gaps,
            timeout,
            plan,
        )
    }
}

/// The same for any number of boxes. Axis `n` wraps round if `periodic` has the bit `1 << n`. There, a
/// wanted box may pass either edge, and the offset -1 is the point before the first.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_plan_blocks(
    team: moorings_team,
    has: *const moorings_box,
    has_count: usize,
    wants: *const moorings_box,
    wants_count: usize,
    whole: Option<&moorings_box>,
    periodic: u32,
    fills_gaps: bool,
    timeout: f64,
    plan: *mut moorings_plan_t,
) -> moorings_status {
    let wish = || {
        // SAFETY: the caller's promise.
        let (has, wants) =
            unsafe { (items(has, has_count, "has")?, items(wants, wants_count, "wants")?) };
        Ok(Wish {
            wants: wants.iter().map(|it| cuts_of(it, periodic)).collect::<Result<_>>()?,
            has: has.iter().map(moorings_box::region).collect::<Result<_>>()?,
            shape: whole.map(moorings_box::region).transpose()?.map(|it| it.shape),
            periodic: (0..u32::BITS.into()).filter(|axis| periodic >> axis & 1 == 1).collect(),
            fills_gaps,
        })
    };
    if plan.is_null() {
        return guard(|| Ok(team.get()?.plan(no_result(), wait(timeout))?.take().map(drop)?));
    }
    // SAFETY: the caller's promise.
    answer(unsafe { Out::new(plan) }, || {
        let plan = team.get()?.plan(take_part(wish()), wait(timeout))?.take()?;
        Ok(moorings_plan_t::new(&team.worker()?, plan))
    })
}

/// Collective. Gives the parts of `tile` to the ranks that want them, and fills `into` with what this
/// one wants. Either is null if the plan has no such box. `fill` is null, or the element for the gaps.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_run(
    plan: moorings_plan_t,
    tile: Option<&moorings_section>,
    into: Option<&moorings_section>,
    fill: *const c_void,
    site: *const c_char,
    timeout: f64,
) -> moorings_status {
    let ((tiles, tile_count), (into, into_count)) = (listed(tile), listed(into));
    // SAFETY: the caller's promise.
    unsafe { moorings_run_blocks(plan, tiles, tile_count, into, into_count, fill, site, timeout) }
}

/// The same, with one array for each of the plan's boxes, in their order. All have one type. To fill a box in
/// reverse, as across the fold of a tripolar grid, give its last element as `data`, and a negative stride.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_run_blocks(
    plan: moorings_plan_t,
    tiles: *const moorings_section,
    tile_count: usize,
    into: *const moorings_section,
    into_count: usize,
    fill: *const c_void,
    site: *const c_char,
    timeout: f64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    guard(|| unsafe {
        let site = c_string(site).map(CStr::to_string_lossy).unwrap_or_default();
        let field = || {
            let (tiles, into) =
                (items(tiles, tile_count, "tiles")?, items(into, into_count, "into")?);
            let layout = into.first().or(tiles.first()).map(|it| it.layout).unwrap_or_default();
            if tiles.iter().chain(into).any(|it| it.layout.dtype != layout.dtype) {
                return Err(refused("the tile and the array to fill have different types"));
            }
            Ok(Field {
                dtype: layout.element()?.0.into(),
                tiles: tiles.iter().map(|it| it.elements()).collect::<Result<_>>()?,
                into: into.iter().map(|it| it.elements()).collect::<Result<_>>()?,
                fill: element(fill, &layout)?.map(Vec::from),
                significant: Vec::new(),
                site: site.into(),
                step: None,
            })
        };
        Ok(plan.get()?.run(take_part(field()), wait(timeout))?.take()?)
    })
}

/// Forgets a plan, as closing its worker does. It is not collective. If its run is unfinished, its team ends.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_free_plan(plan: moorings_plan_t) {
    plan.forget();
}
