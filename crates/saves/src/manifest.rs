//! `manifest.json`, as `docs/internals/save-format.md` specifies it.
//!
//! Every later release must read what this one writes. So these types are the format's alone, and
//! none of them is shared with the wire.

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    path::{Component, Path},
};

use moorings_client::{Description, Error, Order, Result, layers::refused};
use moorings_ipc::check_published_name;
use moorings_types::meaning::StreamImage;
use serde::{Deserialize, Serialize};

use super::{Saved, lineage::Lineage, stream::Stream};

pub(super) const FILE: &str = "manifest.json";
/// A manifest with no values. It says what the save held, should the manifest be damaged.
pub(super) const OUTLINE_FILE: &str = "outline.json";
/// The names' objects, end to end.
pub(super) const OBJECTS_FILE: &str = "names.bin";

const VERSION: u64 = 4;
/// How the manifest of every version begins.
const START: &str = r#"{"format": "moorings-save", "version": "#;

/// So many are committed in one entry of the log, which every node applies in one turn. Each of a
/// stream's items and states counts as one.
pub(super) const MOST_NAMES: usize = 50_000;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Version 1 has none.
    pub lineage: Option<AnyLineage>,
    pub names_crc32: u32,
    /// Sorted.
    pub names: Vec<Name>,
    /// Each comes after all that it contains. A handle is a place in this list.
    pub values: Vec<Value>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Name {
    pub name: String,
    /// A stream's is empty.
    #[serde(flatten)]
    pub object: Object,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<Stream>,
}

/// Its bytes are the next so many of the file of objects.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Object {
    pub nbytes: usize,
    pub handles: Vec<usize>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Value {
    #[serde(flatten)]
    pub stored: Stored,
    #[serde(flatten)]
    pub kind: Kind,
    /// What Python needs to know beyond the kind.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub python: Vec<u8>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handles: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum AnyLineage {
    Version3(Lineage),
    Version2(LineageOfVersion2),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LineageOfVersion2 {
    pub id: String,
    /// The one that made it.
    pub cluster: String,
    /// The same in all that descend from one first save.
    pub run: String,
    pub prefix: String,
    pub supersedes: BTreeSet<Superseded>,
}

/// An earlier save of the directory, whose names under `prefix` are no longer to be loaded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Superseded {
    pub number: u64,
    /// Absent if its manifest could not be read.
    pub id: Option<String>,
    pub prefix: String,
    pub is_ancestor: bool,
}

/// A file, of which the value's bytes are all but the first `offset`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stored {
    pub file: String,
    pub offset: u32,
    pub nbytes: u64,
    /// Of the whole file.
    pub crc32: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub(super) enum Kind {
    Bytes,
    Array { dtype: String, shape: Vec<u64>, fortran_order: bool },
    Python,
}

impl Name {
    /// With no stream, it has one object.
    pub fn new(name: String, stream: Option<StreamImage>, mut objects: Vec<Object>) -> Self {
        match stream {
            Some(image) => {
                Self { name, object: Object::default(), stream: Some(Stream::new(image, objects)) }
            }
            None => Self { name, object: objects.pop().unwrap_or_default(), stream: None },
        }
    }

    /// In the order of the file of objects.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let own = self.stream.is_none().then_some(&self.object);
        own.into_iter().chain(self.stream.iter().flat_map(Stream::objects))
    }

    /// How much it counts towards [`MOST_NAMES`].
    pub fn weight(&self) -> usize {
        self.objects().count() + usize::from(self.stream.is_some())
    }

    pub fn nbytes(&self) -> u64 {
        self.objects().map(|it| it.nbytes as u64).sum()
    }
}

impl Value {
    pub fn new(stored: Stored, meta: &[u8], handles: Vec<usize>) -> Result<Self> {
        let description = Description::from_meta(meta)?;
        let python = meta.get(description.to_meta().len()..).unwrap_or_default().to_vec();
        let kind = match description {
            Description::Bytes => Kind::Bytes,
            Description::Array { dtype, shape, order } => {
                Kind::Array { dtype: dtype.into(), shape, fortran_order: order == Order::Fortran }
            }
            Description::Pickle => Kind::Python,
        };
        Ok(Self { stored, kind, python, handles })
    }

    pub fn meta(&self) -> Vec<u8> {
        let description = match &self.kind {
            Kind::Bytes => Description::Bytes,
            Kind::Array { dtype, shape, fortran_order } => {
                let order = if *fortran_order { Order::Fortran } else { Order::C };
                Description::Array { dtype, shape: shape.clone(), order }
            }
            Kind::Python => Description::Pickle,
        };
        [&description.to_meta()[..], &self.python].concat()
    }
}

impl Manifest {
    /// JSON with a line for each name and value, after one that has the checksum of them all.
    pub fn to_bytes(&self) -> Vec<u8> {
        fn lines(items: &[impl Serialize]) -> String {
            let line = |item| serde_json::to_string(item).expect("a manifest is plain data");
            Vec::from_iter(items.iter().map(line)).join(",\n")
        }
        let (sum, names, values) = (self.names_crc32, lines(&self.names), lines(&self.values));
        let lineage = lines(&[&self.lineage]);
        let rest = format!(
            "\"lineage\": {lineage},\n\"names_crc32\": {sum},\n\"names\": [\n{names}\n],\n\"values\": [\n{values}\n]}}\n"
        );
        (first_line(VERSION, rest.as_bytes()) + &rest).into_bytes()
    }

    pub fn from_bytes(bytes: &[u8], save: &Path) -> Result<Self> {
        let line_len = bytes.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1);
        let (line, rest) = bytes.split_at(line_len);
        let version = version_in(line).unwrap_or(VERSION);
        if version > VERSION {
            return Err(refused(format!(
                "{} is in version {version} of the format, which is newer than this release's \
                 {VERSION}; install a newer Moorings",
                save.display()
            )));
        }
        if line != first_line(version, rest).as_bytes() {
            return Err(damaged(save, FILE, FAILS_CHECKSUM));
        }
        let manifest: Self = serde_json::from_slice(bytes)
            .map_err(|why| damaged(save, FILE, &format!("is malformed ({why})")))?;
        if !manifest.versions_and_prefix().0.contains(&version) {
            return Err(damaged(save, FILE, "is not of the version that it gives"));
        }
        manifest.flaw().map_or(Ok(manifest), |flaw| Err(damaged(save, FILE, flaw)))
    }

    pub fn outline(&self) -> Self {
        let name = |it: &Name| {
            let object = Object { nbytes: it.object.nbytes, handles: Vec::new() };
            Name { name: it.name.clone(), object, stream: None }
        };
        let (lineage, names) = (self.lineage.clone(), self.names.iter().map(name).collect());
        Self { lineage, names, values: Vec::new(), ..*self }
    }

    fn versions_and_prefix(&self) -> (RangeInclusive<u64>, &str) {
        match &self.lineage {
            None => (1..=1, ""),
            Some(AnyLineage::Version2(it)) => (2..=2, &it.prefix),
            Some(AnyLineage::Version3(it)) => (3..=VERSION, &it.prefix),
        }
    }

    fn flaw(&self) -> Option<&'static str> {
        let (Self { names, values, .. }, (_, prefix)) = (self, self.versions_and_prefix());
        let are_before = |handles: &[usize], end| handles.iter().all(|place| *place < end);
        let is_inside = |file: &str| {
            Path::new(file).components().all(|part| matches!(part, Component::Normal(_)))
        };
        if !values.iter().all(|value| is_inside(&value.stored.file)) {
            Some("names a file outside the save")
        } else if !values.iter().enumerate().all(|(at, value)| are_before(&value.handles, at))
            || !names.iter().flat_map(Name::objects).all(|it| are_before(&it.handles, values.len()))
        {
            Some("has a handle to no earlier value")
        } else if !names.iter().flat_map(|it| &it.stream).all(Stream::is_sound) {
            Some("has a stream whose items and cursors don't fit together")
        } else if !names.iter().all(|it| it.name.starts_with(prefix)) {
            Some("has a name outside its prefix")
        } else if !names.is_sorted_by(|a, b| a.name < b.name)
            || names.iter().any(|it| check_published_name(&it.name).is_err())
        {
            Some("has names that can't be published together")
        } else {
            None
        }
    }

    pub fn summary(self, path: &Path) -> Saved {
        let objects: u64 = self.names.iter().map(Name::nbytes).sum();
        Saved {
            path: path.into(),
            values: self.values.len(),
            nbytes: self.values.iter().map(|it| it.stored.nbytes).sum::<u64>() + objects,
            names: self.names.into_iter().map(|it| it.name).collect(),
        }
    }
}

fn first_line(version: u64, rest: &[u8]) -> String {
    format!("{START}{version}, \"crc32\": {},\n", crc32fast::hash(rest))
}

fn version_in(line: &[u8]) -> Option<u64> {
    let rest = str::from_utf8(line).ok()?.strip_prefix(START)?;
    rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}

pub(super) const FAILS_CHECKSUM: &str = "does not match its checksum";

pub(super) fn damaged(save: &Path, file: &str, flaw: &str) -> Error {
    refused(format!(
        "the save {} is damaged: {file} {flaw}; put that file back, or load an earlier save",
        save.display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn manifest() -> Manifest {
        let stored = Stored { file: "0/0.npy".into(), offset: 128, nbytes: 48, crc32: 7 };
        let array = Description::Array { dtype: "<f8", shape: vec![2, 3], order: Order::Fortran };
        let meta = [&array.to_meta()[..], b"@torch"].concat();
        let value = Value::new(stored, &meta, Vec::new()).unwrap();
        assert_eq!(value.meta(), meta);
        let name =
            Name::new("../\"sst\"".into(), None, vec![Object { nbytes: 2, handles: vec![0, 0] }]);
        Manifest {
            lineage: Some(AnyLineage::Version3(Lineage::default())),
            names_crc32: 1,
            names: vec![name],
            values: vec![value],
        }
    }

    fn read(bytes: &[u8]) -> Result<Manifest> {
        Manifest::from_bytes(bytes, Path::new("save"))
    }

    #[test]
    fn any_flipped_bit_or_lost_end_of_a_manifest_is_refused() {
        let bytes = manifest().to_bytes();
        assert_eq!(read(&bytes).unwrap(), manifest());
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(read(&flipped).is_err() && read(&bytes[..bit / 8]).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_manifest_that_makes_no_sense_is_refused_though_its_checksum_is_right() {
        let changes: [fn(&mut Manifest); 6] = [
            |it| it.values[0].stored.file = "0/../../secret".into(),
            |it| it.values[0].stored.file = "/secret".into(),
            |it| it.values[0].handles.push(0),
            |it| it.names[0].object.handles.push(1),
            |it| it.names[0].name.push('\n'),
            |it| it.names.extend(manifest().names),
        ];
        for change in changes {
            let mut wrong = manifest();
            change(&mut wrong);
            assert!(read(&wrong.to_bytes()).unwrap_err().message.contains("damaged"), "{wrong:?}");
        }
    }
}
