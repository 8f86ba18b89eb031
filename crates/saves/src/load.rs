//! One load, as its employer sees it.

use std::path::{Path, PathBuf};

use moorings_client::{
    Handle, Result, Worker,
    layers::{refused, start_of_body},
};
use moorings_types::{self as protocol, WorkerId};

use super::{
    Saved, UNTIL_CLOSED,
    crew::{Crew, Done, Item},
    directory::{Listing, Lock},
    doubt,
    family::Family,
    files,
    lineage::Found,
    manifest::{FAILS_CHECKSUM, MOST_NAMES, Name, OBJECTS_FILE, damaged},
    marks, memory,
    progress::note_step,
    remark,
    scribe::{Object, Payload, Task},
};

/// Who may be looking at the names.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Readers {
    /// The names are published in one step, and only while `by`, if given, has its own name.
    Any { by: Option<WorkerId> },
    /// A job's command starts only after the load, so that may take several steps.
    NoneYet,
}

pub(super) fn load(employer: &Worker, directory: &Path, readers: Readers) -> Result<Saved> {
    let Source { family, home, beside, _locks } = open(employer, directory)?;
    let selection = family.select()?;
    let mut doubts = family.in_doubt(&selection);
    // A job goes on from the newest save, as the release that wrote version 1 did.
    doubts.retain(|(save, _)| readers != Readers::NoneYet || !save.is_of_version_1());
    if !doubts.is_empty() {
        return Err(doubt::refusal(directory, &doubts, &selection));
    }
    let parts = &selection.parts;
    if parts.iter().flat_map(|(_, taken)| taken).filter(|it| **it).count() > MOST_NAMES
        && readers != Readers::NoneYet
    {
        let by_path = if parts.len() > 1 { "load each save by its own path, or " } else { "" };
        return Err(refused(format!(
            "{} has over {MOST_NAMES} names in all; {by_path}use `moorings run --checkpoint`",
            directory.display()
        )));
    }
    let path = if let [(only, _)] = parts[..] { &only.path } else { directory };
    let mut loaded = Saved { path: path.into(), names: Vec::new(), values: 0, nbytes: 0 };
    let (mut bodies, mut held_values) = (Vec::new(), Vec::new());
    let mut crew = Crew::hire(employer)?;
    for (save, taken) in parts {
        let names = with_payloads(save)?.into_iter().zip(taken);
        let names = Vec::from_iter(names.filter_map(|(name, is_taken)| is_taken.then_some(name)));
        let values = put_values(&mut crew, save, &names)?;
        bodies.extend(put_bodies(&mut crew, save, &names, &values)?);
        loaded.names.extend(names.iter().map(|(it, _)| it.name.clone()));
        loaded.nbytes += names.iter().map(|(it, _)| it.nbytes as u64).sum::<u64>();
        held_values.extend(values.into_iter().flatten());
    }
    let (_bodies, held): (Vec<_>, Vec<_>) = bodies.into_iter().unzip();
    let names = Vec::from_iter(loaded.names.iter().cloned().zip(held));
    let by = if let Readers::Any { by } = readers { by } else { None };
    for set in names.chunks(MOST_NAMES) {
        employer.publish_together(set.into(), by, UNTIL_CLOSED)?;
    }
    let visit = match (&beside, &family.saves[..]) {
        (Some((others, is_aside)), [picked]) => {
            memory::visit_for(employer, picked, *is_aside, others, &home)?
        }
        _ => memory::visit(&family, &home),
    };
    memory::remember_load(employer, &selection, &home)?;
    marks::remember(employer, &visit)?;
    selection.remarks.iter().for_each(|it| remark(it));
    loaded.names.sort();
    loaded.values = held_values.len();
    loaded.nbytes += held_values.iter().map(Handle::nbytes).sum::<u64>();
    Ok(loaded)
}

struct Source {
    family: Family,
    /// The directory that they are in.
    home: PathBuf,
    /// For a load by path: the saves of that directory, and whether this one was set aside.
    beside: Option<(Family, bool)>,
    /// No save is removed while its lock is kept.
    _locks: Vec<Lock>,
}

/// The directory's saves, or the directory itself if it is one.
fn open(employer: &Worker, directory: &Path) -> Result<Source> {
    loop {
        let listing = Listing::of(directory)?;
        listing.check_has_no_salvage(directory)?;
        if let Some(error) = listing.emptiness(directory) {
            marks::remember(employer, &memory::visit(&Family::default(), directory))?;
            return Err(error);
        }
        if listing.saves.is_empty() {
            let _locks = Vec::from_iter(Lock::to_read(directory));
            let real = directory.canonicalize().unwrap_or_else(|_| directory.into());
            let parent = real.parent().unwrap_or(&real);
            let Listing { saves, aside, .. } = Listing::of(parent).unwrap_or_default();
            let beside = Some((Family::read(&saves), aside.iter().any(|it| it.1 == real)));
            let family = Family::read(&[(0, directory.into())]);
            return Ok(Source { family, home: parent.into(), beside, _locks });
        }
        let _locks = listing.saves.iter().filter_map(|(_, save)| Lock::to_read(save)).collect();
        let family = Family::read(&listing.saves);
        if Listing::of(directory)?.saves == listing.saves {
            for (_, path) in &listing.aside {
                remark(&format!("{} is not loaded, since it was set aside", path.display()));
            }
            return Ok(Source { family, home: directory.into(), beside: None, _locks });
        }
    }
}

/// Checks the file that has them all.
pub(super) fn with_payloads(save: &Found) -> Result<Vec<(&Name, Payload)>> {
    let objects = files::read(&save.path, OBJECTS_FILE)?;
    let mut rest = &objects[..];
    let names = save.manifest.names.iter().map(|it| {
        let offset = (objects.len() - rest.len()) as u64;
        let crc32 = crc32fast::hash(rest.split_off(..it.nbytes)?);
        Some((it, Payload { offset, nbytes: it.nbytes, crc32 }))
    });
    (names.collect::<Option<Vec<_>>>())
        .filter(|_| rest.is_empty() && crc32fast::hash(&objects) == save.manifest.names_crc32)
        .ok_or_else(|| damaged(&save.path, OBJECTS_FILE, FAILS_CHECKSUM))
}

/// Gives a handle in the place of each value that these names hold.
///
/// No node knows of nesting, so the scribes put every value alone, and containers are made here.
fn put_values(
    crew: &mut Crew,
    save: &Found,
    names: &[(&Name, Payload)],
) -> Result<Vec<Option<Handle>>> {
    let values = &save.manifest.values;
    let mut is_held = vec![false; values.len()];
    names.iter().flat_map(|(it, _)| &it.handles).for_each(|&at| is_held[at] = true);
    for (at, value) in values.iter().enumerate().rev() {
        value.handles.iter().for_each(|&inner| is_held[inner] |= is_held[at]);
    }
    let wanted = Vec::from_iter(values.iter().enumerate().filter(|(at, _)| is_held[*at]));
    let items =
        Vec::from_iter(wanted.iter().map(|(_, it)| Item { nbytes: it.stored.nbytes, group: None }));
    let done = crew.run_by_room(&items, |places| {
        let values = places.iter().map(|&at| (wanted[at].1.stored.clone(), wanted[at].1.meta()));
        Ok((Task::Read { save: save.path.clone().into(), values: values.collect() }, Vec::new()))
    })?;
    let mut handles = Vec::from_iter(values.iter().map(|_| None));
    for (handle, (at, value)) in in_order(done, wanted.len()).zip(wanted) {
        handles[at] = Some(handle.containing(handles_to(&value.handles, &handles)?)?);
    }
    Ok(handles)
}

/// Gives each name's body, and all that its ticket is to hold.
fn put_bodies(
    crew: &mut Crew,
    save: &Found,
    names: &[(&Name, Payload)],
    values: &[Option<Handle>],
) -> Result<Vec<(Handle, Vec<protocol::Handle>)>> {
    let (mut objects, mut items, mut lists) = (Vec::new(), Vec::new(), Vec::new());
    for &(Name { name, handles, nbytes }, payload) in names {
        note_step();
        let (start, listed) = start_of_body(&handles_to(handles, values)?)?;
        items.push(Item { nbytes: (start.len() + nbytes) as u64, group: None });
        objects.push(Object { name: name.clone(), start, payload });
        lists.push(listed);
    }
    let done = crew.run_by_room(&items, |places| {
        let objects = places.iter().map(|&at| objects[at].clone()).collect();
        Ok((Task::ReadObjects { save: save.path.clone().into(), objects }, Vec::new()))
    })?;
    let with_list = |(body, listed): (Handle, Vec<_>)| {
        let held = body.listed()?.into_iter().chain(listed).collect();
        Ok((body, held))
    };
    in_order(done, names.len()).zip(lists).map(with_list).collect()
}

fn in_order(done: Vec<Done>, count: usize) -> impl Iterator<Item = Handle> {
    let mut all =
        Vec::from_iter(done.into_iter().flat_map(|it| it.places.into_iter().zip(it.handles)));
    all.sort_unstable_by_key(|(place, _)| *place);
    assert_eq!(all.len(), count, "each is put once");
    all.into_iter().map(|(_, handle)| handle)
}

fn handles_to(places: &[usize], values: &[Option<Handle>]) -> Result<Vec<Handle>> {
    places.iter().map(|&at| values[at].as_ref().expect("it is held").duplicate()).collect()
}
