//! Brings the rules of [`lineage`](crate::lineage) what the disk, the log and the clock have, and notes in the
//! log what they decide.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use moorings_client::{Result, Worker};

use super::{
    UNTIL_CLOSED, files,
    lineage::{
        Family, Found, Lineage, Mark, Memory, Selection, Unreadable, lineage_of,
        memory::{self, Marks},
    },
    manifest::{self, Manifest},
    marks::{self, fingerprint_of, folder_at},
};

/// The saves are in the order of their numbers.
pub(super) fn read_family(saves: &[(u64, PathBuf)]) -> Family {
    let mut family = Family::default();
    for (number, path) in saves {
        let read = |file| -> Result<_> {
            let bytes = files::read(path, file)?;
            let manifest = Manifest::from_bytes(&bytes, path)?;
            Ok((lineage_of(&manifest, &bytes), manifest))
        };
        let found = match read(manifest::FILE) {
            Ok(whole) => Ok((whole, None)),
            Err(why) => {
                read(manifest::OUTLINE_FILE).map(|it| (it, Some(why.clone()))).map_err(|_| why)
            }
        };
        let (number, folder, path) = (*number, folder_at(path), path.clone());
        match found {
            Ok(((lineage, manifest), damage)) => {
                family.add(Found { number, path, folder, manifest, damage, lineage })
            }
            Err(why) => family.unreadable.push(Unreadable { number, path, folder, why }),
        }
    }
    family
}

/// If the cluster has never been to the directory, it has now.
pub(super) fn recall(
    employer: &Worker,
    family: &Family,
    directory: &Path,
    prefix: &str,
) -> Result<Memory> {
    let directory = fingerprint_of(directory);
    let marks = marks::recall(employer, &Memory::questions(family, &directory, prefix))?;
    let id = (employer.cluster().to_string(), now_us());
    let (memory, visit) = Memory::new(family, id, (directory, prefix), marks);
    marks::remember(employer, &visit).map(|()| memory)
}

/// For a load by path. Comes before [`remember_load`].
pub(super) fn visit_for(
    employer: &Worker,
    picked: &Found,
    is_aside: bool,
    others: &Family,
    directory: &Path,
) -> Result<Marks> {
    let before = recall(employer, others, directory, "")?;
    let published = employer.meanings("", Duration::ZERO, UNTIL_CLOSED)?.into_iter().map(|it| it.0);
    Ok(memory::visit_for(picked, is_aside, others, before, published))
}

/// Comes before the save is written in this folder, so that no whole save is unknown to its cluster.
pub(super) fn remember_save(
    employer: &Worker,
    lineage: &Lineage,
    saved: Mark,
    folder: &Path,
) -> Result<()> {
    let own = memory::of_save(lineage, folder_at(folder), &lineage.directory);
    remember(
        employer,
        memory::of_history(&lineage.history).chain(own).chain([(saved, lineage.time_us)]),
    )
}

/// Comes once the names are published.
pub(super) fn remember_load(employer: &Worker, loaded: &Selection, directory: &Path) -> Result<()> {
    let own = memory::of_load(loaded, &fingerprint_of(directory));
    remember(employer, memory::of_history(&loaded.history).chain(own))
}

fn remember(employer: &Worker, news: impl Iterator<Item = (Mark, u64)>) -> Result<()> {
    let known = marks::recall(employer, &[Mark::Began])?;
    let mut marks = vec![(Mark::Began, known.get(&Mark::Began).copied().unwrap_or_else(now_us))];
    marks.extend(news);
    marks.retain(|(mark, number)| known.get(mark) < Some(number));
    marks::remember(employer, &marks)
}

pub(super) fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
