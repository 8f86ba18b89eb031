//! The files of a salvage's save, a name at a time.

use std::{fs, path::Path};

use moorings_client::{
    Error, ErrorKind, Result,
    layers::unheld::{self, Bytes, Containers, Value},
};
use moorings_types::{self as protocol, ValueId, meaning::Meaning, streams::Object};
use rustc_hash::{FxHashMap, FxHashSet};

use super::source::Source;
use crate::{
    files::{self, Batch},
    manifest::{self, Name, Stored},
    npy,
    save::Contents,
};

/// No node has this id.
const FOLDER: &str = "n0";

pub(super) struct Writer<'a> {
    save: &'a Path,
    batch: Batch,
    contents: Contents,
    /// For each of the values: what users call it, and the id that it was pulled by, if it was.
    ids: Vec<(ValueId, Option<ValueId>)>,
    places: FxHashMap<ValueId, usize>,
    bodies: Vec<ValueId>,
}

impl<'a> Writer<'a> {
    pub fn new(save: &'a Path) -> Result<Self> {
        let folder = save.join(FOLDER);
        files::folder_maker().create(&folder).map_err(|why| files::cannot_write(&folder, &why))?;
        let (batch, contents, ids, places, bodies) = Default::default();
        Ok(Self { save, batch, contents, ids, places, bodies })
    }

    /// If it fails, the files that it has written are removed.
    pub fn add_name(&mut self, name: &str, meaning: Meaning, source: &mut Source) -> Result<()> {
        let before = (self.ids.len(), self.contents.payloads.len(), self.bodies.len());
        let objects = meaning.objects.iter().map(|(object, _)| self.add_object(object, source));
        let objects = objects.collect::<Result<_>>().inspect_err(|_| self.go_back_to(before))?;
        self.contents.names.push(Name::new(name.into(), meaning.stream, objects));
        Ok(())
    }

    fn add_object(&mut self, object: &Object, source: &mut Source) -> Result<manifest::Object> {
        let bytes = match object {
            Object::Inline(bytes) => bytes.to_vec(),
            Object::Value(body) => {
                self.bodies.push(body.value);
                source.read(body.value, 0..body.size)?
            }
        };
        let (payload, values, mut containers) = unheld::open(&bytes)
            .ok_or_else(|| Error::new(ErrorKind::ValueLost, "its object makes no sense"))?;
        let handles = self.add_values(values, &mut containers, source)?;
        self.contents.payloads.extend(payload);
        Ok(manifest::Object { nbytes: payload.len(), handles })
    }

    /// Also gives the ids of all the stored values that are in it.
    pub fn finish(mut self) -> Result<(Contents, FxHashSet<ValueId>)> {
        self.batch.sync().and_then(|()| files::sync_folder(&self.save.join(FOLDER)))?;
        Ok((self.contents, self.ids.iter().filter_map(|it| it.1).chain(self.bodies).collect()))
    }

    /// Writes each once, after all that it contains, and gives their places. A nest can be of any depth.
    fn add_values(
        &mut self,
        values: Vec<Value>,
        containers: &mut Containers,
        source: &mut Source,
    ) -> Result<Vec<usize>> {
        let ids = |values: &[Value]| Vec::from_iter(values.iter().map(|it| it.id));
        let unopened = |values: Vec<Value>| values.into_iter().rev().map(|it| (it, None));
        let outer = ids(&values);
        let mut steps: Vec<(Value, Option<Vec<ValueId>>)> = unopened(values).collect();
        while let Some((value, inner)) = steps.pop() {
            match inner {
                _ if self.places.contains_key(&value.id) => {}
                Some(inner) => self.write(&value, &inner, source)?,
                None => {
                    let inner =
                        containers.inside(&value, |value, part| source.read(value, part))?;
                    steps.push((value, Some(ids(&inner))));
                    steps.extend(unopened(inner));
                }
            }
        }
        Ok(self.places_of(&outer))
    }

    fn write(&mut self, value: &Value, inner: &[ValueId], source: &mut Source) -> Result<()> {
        let ((header, ending), nbytes) = (npy::header_and_ending(&value.meta)?, value.nbytes());
        let file = format!("{FOLDER}/{}.{ending}", self.ids.len());
        let path = self.save.join(&file);
        let (crc32, stored_as) = match &value.bytes {
            Bytes::Stored(protocol::Handle { value, .. }) => {
                (self.batch.write(path, &header, source.runs(*value, 0..nbytes))?, Some(*value))
            }
            Bytes::Carried(bytes) => {
                (self.batch.write(path, &header, [Ok(&bytes[..nbytes as usize])])?, None)
            }
        };
        let stored = Stored { file, offset: header.len() as u32, nbytes, crc32 };
        let written = manifest::Value::new(stored, &value.meta, self.places_of(inner))?;
        self.contents.values.push(written);
        self.places.insert(value.id, self.ids.len());
        self.ids.push((value.id, stored_as));
        Ok(())
    }

    fn places_of(&self, ids: &[ValueId]) -> Vec<usize> {
        ids.iter().map(|id| self.places[id]).collect()
    }

    fn go_back_to(&mut self, (count, payloads, bodies): (usize, usize, usize)) {
        self.contents.payloads.truncate(payloads);
        self.bodies.truncate(bodies);
        self.ids.drain(count..).for_each(|(id, _)| _ = self.places.remove(&id));
        for value in self.contents.values.drain(count..) {
            _ = fs::remove_file(self.save.join(value.stored.file));
        }
    }
}
