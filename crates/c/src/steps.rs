//! A team's writer, and the fields and values of its steps.

use std::ffi::{CStr, c_char, c_void};

use moorings_arrays::{FieldWriter, Region, StepField, StepTile, Whole};
use moorings_client::plain::Token;

use crate::{
    arguments::{c_string, items, required, text, wait},
    body,
    elements::moorings_section,
    global_arrays::{describe, element, moorings_box, no_result, spans_to_read, take_part},
    layout::moorings_layout,
    messages::{moorings_message, unpack},
    published::moorings_names,
    status::{Error, Out, Result, answer, guard, moorings_status, refused},
    step_values::find_value,
    streams::{AnyWriter, moorings_item, moorings_stream_terms, moorings_writer, read_terms},
    tables::moorings_team,
};

/// Collective. Opens a stream for the team's steps, which closes any other team's writer of it. Every rank
/// gives the same name and `terms`, which may be null. Flush, close or abort it as any writer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_open_team_writer(
    team: moorings_team,
    name: *const c_char,
    terms: Option<&moorings_stream_terms>,
    timeout: f64,
    writer: *mut moorings_writer,
) -> moorings_status {
    if writer.is_null() {
        return guard(|| Ok(team.get()?.writer(no_result(), wait(timeout))?.take().map(drop)?));
    }
    // SAFETY: the caller's promise.
    unsafe {
        let own = || Ok((required(text(name, "name")?, "name")?.into(), read_terms(terms)?));
        answer(Out::new(writer), || {
            let (writer, last_step) =
                team.get()?.writer(take_part(own()), wait(timeout))?.take()?;
            let writer = AnyWriter::Teams(FieldWriter::new(writer).into());
            Ok(moorings_writer::new(team.worker()?, writer, last_step))
        })
    }
}

/// Begins one item of a team's writer. Every rank begins and ends every step, and `step` may be null.
/// It waits while two steps are on their way, and after MOORINGS_TIMEOUT or MOORINGS_UNAVAILABLE has done
/// nothing. Any other failure, here or before the step has ended, ends the writer on every rank.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_begin_step(
    writer: moorings_writer,
    step: Option<&i64>,
    timeout: f64,
) -> moorings_status {
    guard(|| Ok(writer.of_team()?.begin(step.copied(), wait(timeout))?))
}

/// Copies one tile of a field into the step, so its array is free at once. `place` has the tile's offset,
/// and the shape of the whole field. `fill` is null, or the element that a gap between tiles reads as.
/// A rank may give a field any number of tiles, or none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_write_field(
    writer: moorings_writer,
    name: *const c_char,
    tile: Option<&moorings_section>,
    place: Option<&moorings_box>,
    fill: *const c_void,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let own = || unsafe {
        let (name, tile) = (required(text(name, "name")?, "name")?, required(tile, "tile")?);
        let Region { offset, shape } = required(place, "place")?.region()?;
        let ((code, item_bytes), order) = (tile.layout.element()?, tile.layout.order()?);
        if code.is_empty() {
            return Err(refused("a field is an array, and not bytes; set the layout's dtype"));
        }
        let (dtype, fill) = ((code.into(), item_bytes as usize), element(fill, &tile.layout)?);
        let whole = Whole { name: name.into(), dtype, shape, fill: fill.map(Vec::from) };
        Ok(StepTile { whole, offset, elements: tile.elements()?, significant: Vec::new(), order })
    };
    guard(|| Ok(writer.of_team()?.add_tile(take_part(own()))?))
}

unsafe fn write_value(
    writer: moorings_writer,
    name: *const c_char,
    value: Result<Token>,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let entry = || Ok((required(unsafe { text(name, "name")? }, "name")?, value?));
    guard(|| Ok(writer.of_team()?.add_value(take_part(entry()))?))
}

/// Gives the step a value beside its fields. Only rank 0's counts.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_write_integer(
    writer: moorings_writer,
    name: *const c_char,
    value: i64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { write_value(writer, name, Ok(Token::Int(value))) }
}

/// The same for a real number.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_write_real(
    writer: moorings_writer,
    name: *const c_char,
    value: f64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { write_value(writer, name, Ok(Token::Float(value))) }
}

/// The same for a text, in UTF-8.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_write_text(
    writer: moorings_writer,
    name: *const c_char,
    value: *const c_char,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe {
        let value = text(value, "value").and_then(|it| required(it, "value"));
        write_value(writer, name, value.map(|it| Token::Str(it.as_bytes())))
    }
}

/// For Fortran, whose texts may have zeros in them.
/// cbindgen:ignore
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_write_characters(
    writer: moorings_writer,
    name: *const c_char,
    value: *const u8,
    length: usize,
) -> moorings_status {
    let checked = |bytes| match str::from_utf8(bytes) {
        Ok(_) => Ok(Token::Str(bytes)),
        Err(_) => Err(refused("`value` is not UTF-8; write other bytes as a field")),
    };
    // SAFETY: the caller's promise.
    unsafe { write_value(writer, name, items(value, length, "value").and_then(checked)) }
}

/// Sends the step on its way, without waiting for the other ranks. `site` is as in a put. After
/// MOORINGS_TIMEOUT or MOORINGS_UNAVAILABLE, repeat only this call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_end_step(
    writer: moorings_writer,
    site: *const c_char,
    timeout: f64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let site = unsafe { c_string(site) }.map(CStr::to_string_lossy).unwrap_or_default();
    guard(|| Ok(writer.of_team()?.end(&site, wait(timeout))?))
}

/// The names of the fields of an item that is a team's step, in the order in which they were written.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_item_fields(
    item: Option<&moorings_item>,
    timeout: f64,
    names: *mut moorings_names,
) -> moorings_status {
    // SAFETY: the caller's promise.
    answer(unsafe { Out::new(names) }, || {
        let step = moorings_item::step(item, wait(timeout))?;
        Ok(moorings_names::new(step.fields().iter().map(|it| &*it.name)))
    })
}

unsafe fn find_field(fields: &[StepField], name: *const c_char) -> Result<&StepField> {
    // SAFETY: the caller's promise.
    let name = required(unsafe { text(name, "name")? }, "name")?;
    fields.iter().find(|it| it.name == name).ok_or_else(|| Error {
        status: moorings_status::MOORINGS_NOT_FOUND,
        message: format!("this step has no field {name:?}; moorings_item_fields lists them"),
    })
}

/// The type and shape of one field. It gives MOORINGS_NOT_FOUND if the step has none of that name.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_describe_field(
    item: Option<&moorings_item>,
    name: *const c_char,
    timeout: f64,
    layout: *mut moorings_layout,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe {
        answer(Out::new(layout), || {
            describe(&find_field(moorings_item::step(item, wait(timeout))?.fields(), name)?.tiling)
        })
    }
}

/// Fills `into` with a part of one field, as moorings_read does. Call it before the item is done.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_read_field(
    item: Option<&moorings_item>,
    name: *const c_char,
    start: *const u64,
    step: *const u64,
    into: Option<&moorings_section>,
    timeout: f64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    guard(|| unsafe {
        let (into, wait) = (required(into, "into")?, wait(timeout));
        let received = moorings_item::step(item, wait)?;
        let field = find_field(received.fields(), name)?;
        let spans = spans_to_read(&field.tiling, start, step, into)?;
        Ok(received.fetch(&field.parts(&spans, &into.elements()?)?, wait)?)
    })
}

unsafe fn read_value<T: Default>(
    (item, name, timeout): (Option<&moorings_item>, *const c_char, f64),
    kind: &str,
    convert: impl FnOnce(Token) -> Option<Result<T>>,
    value: *mut T,
) -> moorings_status {
    // SAFETY: the caller's promise.
    answer(unsafe { Out::new(value) }, || {
        // SAFETY: the same.
        let name = required(unsafe { text(name, "name")? }, "name")?;
        let step = moorings_item::step(item, wait(timeout))?;
        let other = || Err(refused(format!("this step's value for {name:?} is not {kind}")));
        convert(find_value(step.plain(), name)?).unwrap_or_else(other)
    })
}

/// One of a step's values beside its fields. It gives MOORINGS_NOT_FOUND if there is none of that name.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_read_integer(
    item: Option<&moorings_item>,
    name: *const c_char,
    timeout: f64,
    value: *mut i64,
) -> moorings_status {
    let convert = |token: Token| if let Token::Int(it) = token { Some(Ok(it)) } else { None };
    // SAFETY: the caller's promise.
    unsafe { read_value((item, name, timeout), "an integer", convert, value) }
}

/// The same for a real number, or an integer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_read_real(
    item: Option<&moorings_item>,
    name: *const c_char,
    timeout: f64,
    value: *mut f64,
) -> moorings_status {
    let convert = |token: Token| match token {
        Token::Float(it) => Some(Ok(it)),
        Token::Int(it) => Some(Ok(it as f64)),
        _ => None,
    };
    // SAFETY: the caller's promise.
    unsafe { read_value((item, name, timeout), "a number", convert, value) }
}

/// The same for a text, or Python's `bytes`, as the body of a message to unpin. It has no terminating zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_read_text(
    item: Option<&moorings_item>,
    name: *const c_char,
    timeout: f64,
    value: *mut moorings_message,
) -> moorings_status {
    let convert = |token: Token| match token {
        Token::Str(it) | Token::Bytes(it) => Some(unpack(body::encode(Some(it), 0), vec![], "")),
        _ => None,
    };
    // SAFETY: the caller's promise.
    unsafe { read_value((item, name, timeout), "a text", convert, value) }
}
