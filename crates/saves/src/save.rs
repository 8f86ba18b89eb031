//! One save, as its employer sees it.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use moorings_client::{
    Error, ErrorKind, Handle, Result, Worker, awake_time,
    layers::{HeldObject, is_about_the_edition, refused, unreadable},
};
use moorings_types::{
    TicketId, ValueId,
    meaning::{Meaning, StreamImage},
    streams,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    CALLS_AT_ONCE, Checkpoint, Occasion, UNTIL_CLOSED,
    crew::{Crew, IfStuck, Item},
    directory::{
        IfBusy, Listing, Unfinished, check_is_for_saves, is_removable, retire,
        retire_despite_readers, set_aside, with_scratch,
    },
    files,
    footprint::Footprint,
    in_parallel,
    lineage::{Family, Found, Lineage, Mark, Succession},
    load,
    manifest::{self, AnyLineage, MOST_NAMES, Manifest, Name},
    marks::{self, folder_at},
    progress::note_step,
    records::{self, read_family},
    remark,
    salvage::by_id,
    scribe::{NOT_SHARED, Task},
};

/// For how long names that keep being replaced may outrun a save.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(120);

const PROBE_BYTES: usize = 8 << 10;

/// A name, with the payload and the handles of each of its objects.
struct Held {
    name: String,
    stream: Option<StreamImage>,
    objects: Vec<(Vec<u8>, Vec<Handle>)>,
}

/// The names as they are at one index of the log.
enum Names {
    Held(Vec<Held>),
    /// A silent host keeps them from being held, so they are to be read [`by_id`].
    Unheld(Vec<(String, Meaning)>),
}

impl Names {
    fn list(&self) -> Vec<&str> {
        match self {
            Self::Held(all) => all.iter().map(|it| &*it.name).collect(),
            Self::Unheld(all) => all.iter().map(|it| &*it.0).collect(),
        }
    }
}

/// Who must see the directory. It may be on one host's own disk, as under a mount that has gone.
#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    ByEveryHost,
    ByWriters,
    /// A job's last save, to a directory that is known to be the shared one.
    NotNeeded,
}

impl Sharing {
    fn of(
        employer: &Worker,
        directory: &Path,
        has_saves: bool,
        is_checkpoint: bool,
    ) -> Result<Self> {
        if !is_checkpoint {
            return Ok(if has_saves { Self::ByWriters } else { Self::ByEveryHost });
        }
        let rehearsed = folder_at(directory).map(|it| it.had(""));
        let marks = marks::recall(employer, rehearsed.as_slice())?;
        let is_known = has_saves || rehearsed.is_some_and(|it| marks.contains_key(&it));
        Ok(if is_known { Self::NotNeeded } else { Self::ByEveryHost })
    }
}

/// A checkpoint can't be repeated later, so it passes over stray files and waits for the lock. It keeps its parents.
pub(super) fn save(
    employer: &Worker,
    directory: &Path,
    prefix: &str,
    occasion: Option<&Occasion>,
) -> Result<Checkpoint> {
    let is_checkpoint = occasion.is_some();
    let is_early = matches!(occasion, Some(Occasion::Early(_)));
    if !is_checkpoint {
        check_is_for_saves(directory)?;
    }
    // Before the names are read, so that a later save never has earlier names.
    let cluster = employer.cluster();
    let if_busy = match occasion {
        None => IfBusy::RefuseOthers { cluster, has_all_names: prefix.is_empty() },
        Some(Occasion::Early(_)) => IfBusy::WaitAsEarly(cluster),
        Some(_) => IfBusy::Wait,
    };
    let unfinished = Unfinished::begin(directory, if_busy)?;
    let family = read_family(&unfinished.earlier.saves);
    // Likewise, or the names from before a load could pass for its descendants.
    let mut memory = records::recall(employer, &family, directory, prefix)?;
    let has_saves = !unfinished.earlier.saves.is_empty();
    let sharing = Sharing::of(employer, directory, has_saves, is_checkpoint)?;
    let (saved, objects) = hold_names(employer, prefix, is_checkpoint, sharing)?;
    if let Some(Occasion::Early(snapshot)) = occasion {
        _ = snapshot.0.set(saved.clone());
    }
    memory.date(marks::recall(employer, std::slice::from_ref(&saved))?.get(&saved).copied());
    let names = objects.list();
    let Succession {
        lineage,
        rival,
        parents,
        grandparents,
        mut doubted,
        hidden,
        covers_names,
        remarks,
    } = family.succession(&memory, &names);
    // An early save leaves this to the last one, since it reads every byte.
    let is_sound = |names| is_early || would_load(employer, &family, names);
    // A copy of what it loaded would be the rival of a job that has done some work.
    let is_unchanged = || -> Result<bool> {
        let now = Mark::began_with_these_names(employer)?;
        Ok(family.own_ancestors_of(&lineage).is_empty()
            && marks::recall(employer, std::slice::from_ref(&now))?.contains_key(&now)
            && is_sound(if rival.is_some() { &[] } else { &names }))
    };
    if sharing == Sharing::NotNeeded
        && (names.is_empty() && !covers_names && rival.is_none() || is_unchanged()?)
    {
        return Ok(Checkpoint::Needless);
    }
    if let Some(newest) = family.saves.last()
        && is_checkpoint
        && newest.id() == (lineage.cluster.clone(), lineage.time_us)
        && newest.damage.is_none()
        && is_sound(&names)
    {
        return Ok(Checkpoint::MadeAlready(newest.path.clone()));
    }
    if names.is_empty() && !is_checkpoint && family.may_have_names() {
        let which = if prefix.is_empty() { String::new() } else { format!(" under {prefix:?}") };
        return Err(refused(format!(
            "nothing is published{which}, and that would replace the save in {}; remove it yourself if you mean to",
            directory.display()
        )));
    }
    records::remember_save(employer, &lineage, saved, &unfinished.path)?;
    if let Some(rival) = rival {
        let replaced = read_family(&unfinished.earlier.aside).own_ancestors_of(&lineage);
        write(employer, &unfinished.path, objects, lineage, sharing)?;
        let path = unfinished.set_aside()?;
        retire(&replaced);
        return Ok(Checkpoint::SetAside(refused(format!(
            "another cluster has saved these names meanwhile, as {}, and that is what will be loaded. \
             This cluster's are kept in {}; to go on from them, load that path and save again",
            rival.display(),
            path.display()
        ))));
    }
    let early = if is_checkpoint { early_saves(&family, &lineage) } else { Vec::new() };
    // An early save may have fallen between two publishes, so the loaded one is the better to go back to.
    let (loaded, spare): (Vec<_>, Vec<_>) =
        grandparents.iter().cloned().partition(|it| !early.is_empty() && !early.contains(it));
    retire(&spare);
    let keeps_loaded = !loaded.is_empty()
        && early
            .last()
            .is_some_and(|it| Footprint::of(it).lack(directory, Footprint::NONE).is_none());
    if !keeps_loaded {
        retire(&loaded);
    }
    let manifest =
        write(employer, &unfinished.path, objects, lineage, sharing).inspect_err(|error| {
            // The next try may need their room.
            if is_checkpoint && error.kind == ErrorKind::NotSaved {
                retire_despite_readers(&grandparents);
            }
        })?;
    if matches!(occasion, Some(Occasion::InDoubt)) {
        return Ok(Checkpoint::SetAside(refused(format!(
            "the next job will not have these names. They are kept in {}; to go on from them, \
             rename that to {}, and otherwise remove it",
            unfinished.set_aside()?.display(),
            unfinished.path_if_committed().display()
        ))));
    }
    let path = unfinished.commit()?;
    if keeps_loaded {
        retire(&early);
    }
    if is_checkpoint {
        set_aside(&hidden);
        doubted.retain(|it| it.exists());
    } else {
        retire(&parents);
    }
    drop(unfinished);
    for save in doubted {
        remark(&format!(
            "nothing says whether the names that only {} has are outdated, so a load of {} will be refused; \
             load that save by its path and save again, or remove it if none of its names is needed",
            save.display(),
            directory.display()
        ));
    }
    remarks.iter().for_each(|it| remark(it));
    Ok(Checkpoint::Saved(manifest.summary(&path)))
}

/// The job's own saves of every name, which this one replaces. The newest is last.
fn early_saves(family: &Family, new: &Lineage) -> Vec<PathBuf> {
    let own = family.own_ancestors_of(new);
    let whole = family.saves.iter().filter(|it| it.lineage.prefix.is_empty());
    whole.map(|it| it.path.clone()).filter(|it| own.contains(it)).collect()
}

/// Whether a load would give at least these names. The hosts check every byte of the saves that it needs.
fn would_load(employer: &Worker, family: &Family, names: &[&str]) -> bool {
    let Ok(selection) = family.select() else { return false };
    let check = || {
        let mut crew = Crew::hire(employer)?;
        selection.parts.iter().try_for_each(|(save, _)| {
            load::with_payloads(save)?;
            let values = &save.manifest.values;
            let items = values.iter().map(|it| Item { nbytes: it.stored.nbytes, group: None });
            let task = |places: &[usize]| {
                let files = places.iter().map(|&at| values[at].stored.clone()).collect();
                Ok((Task::Check { save: save.path.clone().into(), files }, Vec::new()))
            };
            crew.run(IfStuck::MoveShare(&[]), &Vec::from_iter(items), task).map(drop)
        })
    };
    let saved = FxHashSet::from_iter(selection.names().map(|(_, name)| name));
    names.iter().all(|it| saved.contains(it)) && check().is_ok()
}

fn write(
    employer: &Worker,
    path: &Path,
    names: Names,
    lineage: Lineage,
    sharing: Sharing,
) -> Result<Manifest> {
    let contents = match names {
        Names::Held(held) => write_held(employer, path, held, sharing)?,
        Names::Unheld(names) => by_id::write(employer, path, names)?,
    };
    let manifest = write_manifest(path, contents, lineage)?;
    employer.check().map(|()| manifest)
}

fn write_held(
    employer: &Worker,
    path: &Path,
    held: Vec<Held>,
    sharing: Sharing,
) -> Result<Contents> {
    let (mut values, mut names, mut payloads) = (Values::default(), Vec::new(), Vec::new());
    for Held { name, stream, objects } in held {
        let add = |(payload, handles): (Vec<u8>, _)| {
            let handles = values.add(handles).map_err(|error| unreadable(&name, error))?;
            payloads.extend(&payload);
            Ok(manifest::Object { nbytes: payload.len(), handles })
        };
        let objects = objects.into_iter().map(add).collect::<Result<_>>()?;
        names.push(Name::new(name, stream, objects));
    }
    let values = values.write(employer, path, sharing).map_err(for_the_caller)?;
    Ok(Contents { names, payloads, values })
}

/// What is left to write once the values' files are synced.
#[derive(Default)]
pub(super) struct Contents {
    pub names: Vec<Name>,
    /// The names' objects, end to end.
    pub payloads: Vec<u8>,
    pub values: Vec<manifest::Value>,
}

pub(super) fn write_manifest(
    save: &Path,
    contents: Contents,
    lineage: Lineage,
) -> Result<Manifest> {
    let Contents { names, payloads, values } = contents;
    let names_crc32 = files::write_synced(&save.join(manifest::OBJECTS_FILE), &payloads)?;
    let manifest =
        Manifest { lineage: Some(AnyLineage::Version3(lineage)), names_crc32, names, values };
    files::write_synced(&save.join(manifest::OUTLINE_FILE), &manifest.outline().to_bytes())?;
    files::write_synced(&save.join(manifest::FILE), &manifest.to_bytes()).map(|_| manifest)
}

/// Fails as a checkpoint would that is like what the job has loaded.
pub(super) fn rehearse(employer: &Worker, directory: &Path) -> Result<()> {
    let listing = Listing::of(directory)?;
    let family = read_family(&listing.saves);
    let next = family.succession(&records::recall(employer, &family, directory, "")?, &[]);
    let spare = next.grandparents.iter().filter(|it| is_removable(it)).chain(&listing.partial);
    let spare: Footprint = spare.map(|it| Footprint::of(it)).sum();
    let share = |(save, taken): &(&Found, Vec<bool>)| Footprint::of_part(save, taken);
    let last: Footprint = family.select()?.parts.iter().map(share).sum();
    if let Some(lack) = last.lack(directory, spare) {
        let message = format!("{} {lack}; make room for two saves", directory.display());
        return Err(Error::new(ErrorKind::NotSaved, message));
    }
    with_scratch(directory, |save| {
        if spare.nbytes == 0 {
            // Only a write shows a quota that is used up.
            files::write_synced(&save.join(manifest::OBJECTS_FILE), &[1; PROBE_BYTES])?;
        }
        Crew::hire(employer)?
            .run_on_each(IfStuck::Fail, || Task::Write { save: save.into(), values: Vec::new() })
    })
    .map_err(for_the_caller)?;
    marks::remember(employer, folder_at(directory).map(|it| (it.had(""), 0)).as_slice())
}

fn for_the_caller(mut error: Error) -> Error {
    if error.kind == NOT_SHARED {
        error.kind = ErrorKind::NotSaved;
    }
    error
}

/// The names as they are at one index of the log. If an object is freed before it is held, they are
/// listed again, and only the new objects are read. Meanwhile old ones are made to linger.
/// No long object is fetched until all are held.
fn hold_names(
    employer: &Worker,
    prefix: &str,
    is_checkpoint: bool,
    sharing: Sharing,
) -> Result<(Mark, Names)> {
    type Listed = (streams::Object, Option<TicketId>);
    let (began, mut outrun_for) = (awake_time(), Duration::ZERO);
    let is_held_up = || sharing == Sharing::NotNeeded && by_id::is_due(employer, began);
    let mut known = FxHashMap::<TicketId, Result<HeldObject>>::default();
    loop {
        let meanings = employer.meanings(prefix, outrun_for, UNTIL_CLOSED)?;
        let weights =
            meanings.iter().map(|(_, it)| it.objects.len() + usize::from(it.stream.is_some()));
        if let weight = weights.sum::<usize>()
            && weight > MOST_NAMES
            && !is_checkpoint
        {
            let counting = if weight > meanings.len() {
                ", counting the items and states of streams"
            } else {
                ""
            };
            return Err(refused(format!(
                "a save can have {MOST_NAMES} names, and not {weight}{counting}; save a prefix at a time, or publish more under each name"
            )));
        }
        // An object with no ticket has no values, and its bytes are in the list.
        let all =
            meanings.iter().flat_map(|(name, it)| it.objects.iter().map(move |it| (name, it)));
        let ticketed = Vec::from_iter(all.filter_map(|(name, it)| Some((it.1?, name, it))));
        let (mut current, mut unread) = (FxHashMap::default(), Vec::new());
        for listed @ (ticket, name, _) in &ticketed {
            match known.remove(ticket) {
                // A failure counts only if the name still has that object.
                Some(Err(error)) => return Err(unreadable(name, error)),
                Some(object) => _ = current.insert(*ticket, object),
                None => unread.push(listed),
            }
        }
        known = current;
        let held = in_parallel(CALLS_AT_ONCE, &unread, |(ticket, name, object)| {
            note_step();
            let held = employer.hold_object(name, object, UNTIL_CLOSED.unless(&is_held_up));
            Ok((*ticket, if_about_the_edition(held)?))
        });
        if held.as_ref().is_err_and(|it| it.kind == ErrorKind::Interrupted) {
            return Ok((Mark::saved(prefix, &meanings), Names::Unheld(meanings)));
        }
        known.extend(held?);
        if known.values().all(Result::is_ok) {
            let rests = in_parallel(CALLS_AT_ONCE, &ticketed, |(ticket, ..)| {
                note_step();
                let held = known[ticket].as_ref().map_err(Error::clone)?;
                if_about_the_edition(held.fetch_rest(UNTIL_CLOSED))
            })?;
            if rests.iter().all(Result::is_ok) {
                let mut rests = rests.into_iter();
                let mut open = |name: &str, listed: &Listed| match listed.1 {
                    Some(ticket) => {
                        let (held, rest) =
                            known.remove(&ticket).zip(rests.next()).expect("all are held");
                        held?.open(rest?)
                    }
                    None => {
                        let held = employer.hold_object(name, listed, UNTIL_CLOSED)?;
                        held.fetch_rest(UNTIL_CLOSED).and_then(|rest| held.open(rest))
                    }
                };
                let saved = Mark::saved(prefix, &meanings);
                let held = meanings.into_iter().map(|(name, meaning)| {
                    let objects = meaning.objects.iter().map(|it| open(&name, it));
                    Ok(Held {
                        objects: objects.collect::<Result<_>>()?,
                        stream: meaning.stream,
                        name,
                    })
                });
                return Ok((saved, Names::Held(held.collect::<Result<_>>()?)));
            }
            for ((ticket, ..), rest) in ticketed.iter().zip(rests) {
                known.extend(rest.err().map(|error| (*ticket, Err(error))));
            }
        }
        outrun_for = awake_time() - began;
        if outrun_for > CATCH_UP_WITHIN {
            let error = known.into_values().find_map(Result::err).expect("not all are held");
            let message =
                format!("could not hold all the names at one moment ({error}); try again");
            return Err(Error::new(ErrorKind::Unavailable, message));
        }
    }
}

/// Such a failure is kept, since the name may have moved on. Any other ends the save.
fn if_about_the_edition<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Err(error) if !is_about_the_edition(&error) => Err(error),
        outcome => Ok(outcome),
    }
}

/// Every value that the names hold: each once, and after all that it contains.
#[derive(Default)]
struct Values {
    /// Each with the places of the handles inside it.
    all: Vec<(Handle, Vec<usize>)>,
    places: FxHashMap<ValueId, usize>,
}

impl Values {
    /// Gives these handles' places. It does not recurse, because a nest can be of any depth.
    fn add(&mut self, handles: Vec<Handle>) -> Result<Vec<usize>> {
        let ids = |handles: &[Handle]| Vec::from_iter(handles.iter().map(Handle::first_id));
        let unopened = |handles: Vec<Handle>| handles.into_iter().rev().map(|it| (it, None));
        let outer = ids(&handles);
        let mut steps: Vec<(Handle, Option<Vec<ValueId>>)> = unopened(handles).collect();
        while let Some((handle, inner)) = steps.pop() {
            match inner {
                _ if self.places.contains_key(&handle.first_id()) => {}
                Some(inner) => {
                    self.places.insert(handle.first_id(), self.all.len());
                    self.all.push((handle, self.places_of(&inner)));
                }
                None => {
                    let inner = handle.inner(UNTIL_CLOSED)?;
                    steps.push((handle, Some(ids(&inner))));
                    steps.extend(unopened(inner));
                }
            }
        }
        Ok(self.places_of(&outer))
    }

    fn places_of(&self, ids: &[ValueId]) -> Vec<usize> {
        ids.iter().map(|id| self.places[id]).collect()
    }

    fn write(
        self,
        employer: &Worker,
        save: &Path,
        sharing: Sharing,
    ) -> Result<Vec<manifest::Value>> {
        let item = |(it, _): &(Handle, _)| Item {
            nbytes: it.nbytes(),
            group: Some(it.stored_as().group()),
        };
        let mut crew = Crew::hire(employer)?;
        let if_stuck = IfStuck::MoveShare(match sharing {
            Sharing::NotNeeded => &[ErrorKind::NotSaved, ErrorKind::StoreFull, NOT_SHARED],
            _ => &[ErrorKind::NotSaved, ErrorKind::StoreFull],
        });
        if sharing == Sharing::ByEveryHost {
            crew.run_on_each(if_stuck, || Task::Find { save: save.into() })?;
        }
        let done = crew.run(if_stuck, &Vec::from_iter(self.all.iter().map(item)), |places| {
            let values = places.iter().map(|&at| (at, self.all[at].0.nbytes())).collect();
            let handles = places.iter().map(|&at| self.all[at].0.bare()).collect::<Result<_>>()?;
            Ok((Task::Write { save: save.into(), values }, handles))
        })?;
        let mut files =
            Vec::from_iter(done.into_iter().flat_map(|it| it.places.into_iter().zip(it.files)));
        files.sort_unstable_by_key(|(place, _)| *place);
        assert_eq!(files.len(), self.all.len(), "each value is written once");
        let values = files.into_iter().zip(self.all);
        values
            .map(|((_, file), (it, inner))| manifest::Value::new(file, it.meta(), inner))
            .collect()
    }
}
