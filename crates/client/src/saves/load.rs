//! One load, as its employer sees it.

use std::path::Path;

use moorings_types::WorkerId;

use super::{
    CALLS_AT_ONCE, Saved, UNTIL_CLOSED,
    crew::{Crew, Item},
    directory::{Lock, newest},
    files, in_parallel,
    manifest::{self, FAILS_CHECKSUM, Manifest, OBJECTS_FILE, damaged},
    scribe::Task,
};
use crate::{Handle, Result, Worker};

/// The names are published only while `by`, if given, has its own name.
pub(super) fn load(employer: &Worker, directory: &Path, by: Option<WorkerId>) -> Result<Saved> {
    let (ref save, _lock) = loop {
        let save = newest(directory)?;
        let lock = Lock::to_read(&save);
        if newest(directory)? == save {
            break (save, lock);
        }
    };
    let manifest = Manifest::from_bytes(&files::read(save, manifest::FILE)?, save)?;
    let objects = files::read(save, OBJECTS_FILE)?;
    let mut rest = &objects[..];
    let names = manifest.names.iter().map(|it| Some((it, rest.split_off(..it.nbytes)?)));
    let names = (names.collect::<Option<Vec<_>>>())
        .filter(|_| rest.is_empty() && crc32fast::hash(&objects) == manifest.names_crc32)
        .ok_or_else(|| damaged(save, OBJECTS_FILE, FAILS_CHECKSUM))?;
    let values = put_values(employer, save, &manifest.values)?;
    let bodies = in_parallel(CALLS_AT_ONCE, &names, |(it, payload)| {
        let handles = handles_to(&it.handles, &values)?;
        let (body, held, _) = employer.put_body(&it.name, payload, &handles, UNTIL_CLOSED)?;
        Ok((body, (it.name.clone(), held)))
    })?;
    let (_bodies, names): (Vec<_>, _) = bodies.into_iter().unzip();
    employer.publish_together(names, by, UNTIL_CLOSED)?;
    Ok(manifest.summary(save))
}

/// No node knows of nesting, so the scribes put every value alone, and containers are made here.
fn put_values(employer: &Worker, save: &Path, values: &[manifest::Value]) -> Result<Vec<Handle>> {
    let items =
        Vec::from_iter(values.iter().map(|it| Item { nbytes: it.stored.nbytes, group: None }));
    let done = Crew::hire(employer)?.run(&items, |places| {
        let values = places.iter().map(|&at| (values[at].stored.clone(), values[at].meta()));
        Ok((Task::Read { save: save.into(), values: values.collect() }, Vec::new()))
    })?;
    let mut bare =
        Vec::from_iter(done.into_iter().flat_map(|it| it.places.into_iter().zip(it.handles)));
    bare.sort_unstable_by_key(|(place, _)| *place);
    assert_eq!(bare.len(), values.len(), "each value is put once");
    let mut handles = Vec::with_capacity(values.len());
    for ((_, handle), value) in bare.into_iter().zip(values) {
        handles.push(handle.containing(handles_to(&value.handles, &handles)?)?);
    }
    Ok(handles)
}

fn handles_to(places: &[usize], values: &[Handle]) -> Result<Vec<Handle>> {
    places.iter().map(|&at| values[at].duplicate()).collect()
}
