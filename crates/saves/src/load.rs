//! One load, as its employer sees it.

use std::path::{Path, PathBuf};

use moorings_client::{
    Handle, Result, Worker,
    layers::{refused, start_of_body},
};
use moorings_types::{self as protocol, WorkerId, meaning::Part};

use super::{
    Saved, UNTIL_CLOSED,
    crew::{Crew, Done, Item},
    directory::{Listing, Lock},
    files,
    lineage::{Family, Found, doubt, memory},
    manifest::{FAILS_CHECKSUM, MOST_NAMES, Name, OBJECTS_FILE, damaged},
    marks::{self, fingerprint_of},
    progress::note_step,
    records::{self, read_family},
    remark,
    scribe::{Object, Payload, Task},
};

/// Each lock takes an open file, so a load locks only so many of a directory's newest saves.
const MOST_LOCKS: usize = 64;

/// Who may be looking at the names.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Readers {
    /// The names are published in one step, and only while `by`, if given, has its own name.
    Any { by: Option<WorkerId> },
    /// A job's command starts only after the load, so that may take several steps.
    NoneYet,
}

pub(super) fn load(employer: &Worker, directory: &Path, readers: Readers) -> Result<Saved> {
    loop {
        let source = open(employer, directory)?;
        match load_from(employer, directory, &source, readers) {
            // A newer save has replaced one that was not locked.
            Err(_) if source.has_lost_an_unlocked_save() => {}
            outcome => return outcome,
        }
    }
}

fn load_from(
    employer: &Worker,
    directory: &Path,
    source: &Source,
    readers: Readers,
) -> Result<Saved> {
    let Source { family, home, beside, _locks } = source;
    let selection = family.select()?;
    let mut doubts = family.in_doubt(&selection);
    // A job goes on from the newest save, as the release that wrote version 1 did.
    doubts.retain(|(save, _)| readers != Readers::NoneYet || !save.is_of_version_1());
    if !doubts.is_empty() {
        return Err(doubt::refusal(directory, &doubts, &selection));
    }
    let parts = &selection.parts;
    let all = parts.iter().flat_map(|(save, taken)| save.manifest.names.iter().zip(taken));
    let weight: usize = all.filter(|(_, is_taken)| **is_taken).map(|(it, _)| it.weight()).sum();
    if weight > MOST_NAMES && readers != Readers::NoneYet {
        let by_path = if parts.len() > 1 { "load each save by its own path, or " } else { "" };
        return Err(refused(format!(
            "{} has over {MOST_NAMES} names in all; {by_path}use `moorings run --checkpoint`",
            directory.display()
        )));
    }
    let path = if let [(only, _)] = parts[..] { &only.path } else { directory };
    let mut loaded = Saved { path: path.into(), names: Vec::new(), values: 0, nbytes: 0 };
    let (mut all, mut bodies, mut held_values) = (Vec::new(), Vec::new(), Vec::new());
    let mut crew = Crew::hire(employer)?;
    for (save, taken) in parts {
        let names = with_payloads(save)?.into_iter().zip(taken);
        let names = Vec::from_iter(names.filter_map(|(name, is_taken)| is_taken.then_some(name)));
        let values = put_values(&mut crew, save, &names)?;
        bodies.extend(put_bodies(&mut crew, save, &names, &values)?);
        all.extend(names.iter().map(|(it, _)| *it));
        held_values.extend(values.into_iter().flatten());
    }
    let (_bodies, held): (Vec<_>, Vec<_>) = bodies.into_iter().unzip();
    let by = if let Readers::Any { by } = readers { by } else { None };
    for set in sets_of(&all, held) {
        employer.publish_together(set, by, UNTIL_CLOSED)?;
    }
    let visit = match (beside, &family.saves[..]) {
        (Some((others, is_aside)), [picked]) => {
            records::visit_for(employer, picked, *is_aside, others, home)?
        }
        _ => memory::visit(family, &fingerprint_of(home)),
    };
    records::remember_load(employer, &selection, home)?;
    marks::remember(employer, &visit)?;
    selection.remarks.iter().for_each(|it| remark(it));
    loaded.names.extend(all.iter().map(|it| it.name.clone()));
    loaded.names.sort();
    loaded.nbytes = all.iter().map(|it| it.nbytes()).sum();
    loaded.values = held_values.len();
    loaded.nbytes += held_values.iter().map(Handle::nbytes).sum::<u64>();
    Ok(loaded)
}

/// What is committed in each entry of the log. `held` is for each of the names' objects.
fn sets_of(
    names: &[&Name],
    held: Vec<Vec<protocol::Handle>>,
) -> Vec<Vec<(String, Part, Vec<protocol::Handle>)>> {
    let (mut sets, mut held) = (Vec::<Vec<_>>::new(), held.into_iter());
    for name in names {
        let mut parts = Vec::new();
        match &name.stream {
            Some(stream) => {
                parts.push((Part::Stream(stream.image().into()), Vec::new()));
                parts.extend((0..name.objects().count()).map(Part::OfStream).zip(&mut held));
            }
            None => parts.extend(held.next().map(|it| (Part::Whole, it))),
        }
        let parts = parts.into_iter().map(|(part, held)| (name.name.clone(), part, held));
        match sets.last_mut().filter(|set| set.len() + parts.len() <= MOST_NAMES) {
            Some(set) => set.extend(parts),
            None => sets.push(parts.collect()),
        }
    }
    sets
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

impl Source {
    fn has_lost_an_unlocked_save(&self) -> bool {
        self.family.saves.iter().rev().skip(MOST_LOCKS).any(|it| !it.path.exists())
    }
}

/// The directory's saves, or the directory itself if it is one.
fn open(employer: &Worker, directory: &Path) -> Result<Source> {
    loop {
        let listing = Listing::of(directory)?;
        listing.check_has_no_salvage(directory)?;
        if let Some(error) = listing.emptiness(directory) {
            marks::remember(
                employer,
                &memory::visit(&Family::default(), &fingerprint_of(directory)),
            )?;
            return Err(error);
        }
        if listing.saves.is_empty() {
            let _locks = Vec::from_iter(Lock::to_read(directory));
            let real = directory.canonicalize().unwrap_or_else(|_| directory.into());
            let parent = real.parent().unwrap_or(&real);
            let Listing { saves, aside, .. } = Listing::of(parent).unwrap_or_default();
            let beside = Some((read_family(&saves), aside.iter().any(|it| it.1 == real)));
            let family = read_family(&[(0, directory.into())]);
            return Ok(Source { family, home: parent.into(), beside, _locks });
        }
        let newest = listing.saves.iter().rev().take(MOST_LOCKS);
        let _locks = newest.filter_map(|(_, save)| Lock::to_read(save)).collect();
        let family = read_family(&listing.saves);
        if Listing::of(directory)?.saves == listing.saves {
            for (_, path) in &listing.aside {
                remark(&format!("{} is not loaded, since it was set aside", path.display()));
            }
            return Ok(Source { family, home: directory.into(), beside: None, _locks });
        }
    }
}

/// Each name, with a payload for each of its objects. It checks the file that has them all.
pub(super) fn with_payloads(save: &Found) -> Result<Vec<(&Name, Vec<Payload>)>> {
    let objects = files::read(&save.path, OBJECTS_FILE)?;
    let mut rest = &objects[..];
    let mut next = |nbytes| {
        let offset = (objects.len() - rest.len()) as u64;
        Some(Payload { offset, nbytes, crc32: crc32fast::hash(rest.split_off(..nbytes)?) })
    };
    let names =
        save.manifest.names.iter().map(|name| {
            Some((name, name.objects().map(|it| next(it.nbytes)).collect::<Option<_>>()?))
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
    names: &[(&Name, Vec<Payload>)],
) -> Result<Vec<Option<Handle>>> {
    let values = &save.manifest.values;
    let mut is_held = vec![false; values.len()];
    let objects = names.iter().flat_map(|(it, _)| it.objects());
    objects.flat_map(|it| &it.handles).for_each(|&at| is_held[at] = true);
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

/// Gives each object's body, and all that its ticket is to hold.
fn put_bodies(
    crew: &mut Crew,
    save: &Found,
    names: &[(&Name, Vec<Payload>)],
    values: &[Option<Handle>],
) -> Result<Vec<(Handle, Vec<protocol::Handle>)>> {
    let (mut objects, mut items, mut lists) = (Vec::new(), Vec::new(), Vec::new());
    for (name, payloads) in names {
        for (object, &payload) in name.objects().zip(payloads) {
            note_step();
            let (start, listed) = start_of_body(&handles_to(&object.handles, values)?)?;
            items.push(Item { nbytes: (start.len() + object.nbytes) as u64, group: None });
            objects.push(Object { name: name.name.clone(), start, payload });
            lists.push(listed);
        }
    }
    let done = crew.run_by_room(&items, |places| {
        let objects = places.iter().map(|&at| objects[at].clone()).collect();
        Ok((Task::ReadObjects { save: save.path.clone().into(), objects }, Vec::new()))
    })?;
    let with_list = |(body, listed): (Handle, Vec<_>)| {
        let held = body.listed()?.into_iter().chain(listed).collect();
        Ok((body, held))
    };
    in_order(done, objects.len()).zip(lists).map(with_list).collect()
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
