//! Writing a save from what is left of a cluster, with no log, no worker and no change to any node.
//!
//! Invariant: a name is in the save with every byte that it holds, or is reported as incomplete.

pub(crate) mod by_id;
mod source;
mod writer;

use std::{
    fs,
    path::{Path, PathBuf},
};

use moorings_client::{
    Error, ErrorKind, Result,
    layers::{refused, socket_at},
};
use moorings_ipc::salvage::{Ending, Remains};
use moorings_types::{self as protocol, ClusterId, ValueId, meaning::Meaning};
use rustc_hash::{FxHashMap, FxHashSet};

use self::{source::Source, writer::Writer};
use super::{
    Saved,
    directory::{IfBusy, LOCK, Unfinished, is_partial},
    files::{self, Batch, cannot_write, sync_folder},
    for_every_host,
    lineage::{Lineage, Mark},
    marks::{self, fingerprint_of},
    random_id,
    records::now_us,
    save::write_manifest,
};

const LAST_COPIES: &str = "last-copies";

/// The names that are left out, each with why.
type Incomplete = Vec<(String, Error)>;

#[derive(Debug)]
pub struct Salvaged {
    /// Absent if no name is complete.
    pub saved: Option<Saved>,
    pub incomplete: Incomplete,
    /// A program may have been told of a later change, so the save loads only once somebody has chosen it.
    pub is_in_doubt: bool,
    /// A second save, of names as this node had them before the cluster went on without it.
    pub outdated: (Option<Saved>, Incomplete),
    /// Only from a frozen node.
    pub last_copies: Option<LastCopies>,
    /// The addresses of the nodes that did not answer.
    pub silent: Vec<String>,
}

/// Those that no name in either save holds.
#[derive(Debug, Default)]
pub struct LastCopies {
    /// It has them by id.
    pub folder: PathBuf,
    pub written: usize,
    pub nbytes: u64,
    pub unreadable: Vec<Error>,
    /// None was unreadable, and the node has come by no more meanwhile.
    pub is_salvaged: bool,
}

/// Saves every published name that the hosts which still answer can complete. Only this host needs
/// the directory, which must be empty or absent.
pub fn salvage(address: Option<&Path>, directory: &Path) -> Result<Salvaged> {
    let directory = for_every_host(directory)?;
    check_is_empty(&directory)?;
    let (source, Remains { cluster, latest, outdated, last_copies }) =
        Source::open(socket_at(address)?)?;
    let mut salvage = Salvage { directory, cluster, source, saved_ids: FxHashSet::default() };
    let (marks, is_in_doubt) = (marks::parse(latest.marks)?, latest.is_in_doubt);
    let commit =
        |it: &Unfinished| if is_in_doubt { it.leave_as_salvage(cluster) } else { it.commit() };
    let (saved, incomplete) = salvage.save(latest.meanings, &marks, IfBusy::Refuse, commit)?;
    // These are only some of the names, so they take the place of no save.
    let outdated =
        salvage.save(outdated, &FxHashMap::default(), IfBusy::Refuse, Unfinished::set_aside)?;
    let last_copies = last_copies.map(|it| salvage.write_last_copies(it)).transpose()?;
    let has_last_copies = last_copies.as_ref().is_some_and(|it| it.unreadable.is_empty());
    let Ending { silent, is_salvaged } = salvage.source.end(has_last_copies)?;
    let last_copies = last_copies.map(|it| LastCopies { is_salvaged, ..it });
    Ok(Salvaged { saved, incomplete, is_in_doubt, outdated, last_copies, silent })
}

/// In place of a job's last save. It goes beside the job's saves, and none loads until somebody has chosen.
pub fn salvage_checkpoint(address: Option<&Path>, directory: &Path) -> Result<Salvaged> {
    let directory = for_every_host(directory)?;
    let (source, Remains { cluster, latest, .. }) = Source::open(socket_at(address)?)?;
    let mut salvage = Salvage { directory, cluster, source, saved_ids: FxHashSet::default() };
    let (marks, is_in_doubt) = (marks::parse(latest.marks)?, latest.is_in_doubt);
    let (saved, incomplete) =
        salvage.save(latest.meanings, &marks, IfBusy::Wait, |it| it.leave_as_salvage(cluster))?;
    let Ending { silent, .. } = salvage.source.end(false)?;
    Ok(Salvaged {
        saved,
        incomplete,
        is_in_doubt,
        outdated: Default::default(),
        last_copies: None,
        silent,
    })
}

struct Salvage {
    directory: PathBuf,
    cluster: ClusterId,
    source: Source,
    /// The stored values that are in a save by now.
    saved_ids: FxHashSet<ValueId>,
}

impl Salvage {
    fn save(
        &mut self,
        names: Vec<(String, Meaning)>,
        marks: &FxHashMap<Mark, u64>,
        if_busy: IfBusy,
        commit: impl FnOnce(&Unfinished) -> Result<PathBuf>,
    ) -> Result<(Option<Saved>, Incomplete)> {
        let unfinished = Unfinished::begin(&self.directory, if_busy)?;
        let (mut writer, mut incomplete) = (Writer::new(&unfinished.path)?, Vec::new());
        for (name, meaning) in names {
            let added = unless_lost(writer.add_name(&name, meaning, &mut self.source))?;
            incomplete.extend(added.err().map(|why| (name, why)));
        }
        let (contents, ids) = writer.finish()?;
        if contents.names.is_empty() {
            return Ok((None, incomplete));
        }
        let names = contents.names.iter().map(|it| &*it.name);
        let lineage = Lineage::of_salvage(
            (random_id(), now_us()),
            fingerprint_of(&self.directory),
            names,
            marks,
        );
        let manifest = write_manifest(&unfinished.path, contents, lineage)?;
        let path = commit(&unfinished)?;
        self.saved_ids.extend(ids);
        Ok((Some(manifest.summary(&path)), incomplete))
    }

    /// Only a name says what a value is, so files by id are the last resort.
    fn write_last_copies(&mut self, mut rest: Vec<protocol::Handle>) -> Result<LastCopies> {
        let mut done =
            LastCopies { folder: self.directory.join(LAST_COPIES), ..Default::default() };
        rest.retain(|it| !self.saved_ids.contains(&it.value));
        if rest.is_empty() {
            return Ok(done);
        }
        let (partial, mut batch) = (done.folder.with_extension("partial"), Batch::default());
        files::folder_maker().create(&partial).map_err(|why| cannot_write(&partial, &why))?;
        for protocol::Handle { value, size, .. } in rest {
            let path = partial.join(format!("{}-{value}.bin", self.cluster));
            match unless_lost(batch.write(path, &[], self.source.runs(value, 0..size)))? {
                Ok(_) => (done.written, done.nbytes) = (done.written + 1, done.nbytes + size),
                Err(why) => done.unreadable.push(why),
            }
        }
        batch.sync().and_then(|()| sync_folder(&partial))?;
        fs::rename(&partial, &done.folder).map_err(|why| cannot_write(&done.folder, &why))?;
        sync_folder(&self.directory).map(|()| done)
    }
}

/// A salvage may lack names, so it must take the place of no save. One that was killed is no obstacle.
fn check_is_empty(directory: &Path) -> Result<()> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut names = entries.map(|it| it.file_name().to_string_lossy().into_owned());
    let is_left_over = |it: &str| it == LOCK || it.starts_with('.') || is_partial(it);
    names.find(|it| !is_left_over(it)).map_or(Ok(()), |name| {
        let directory = directory.display();
        Err(refused(format!("{directory} has {name:?} in it; salvage to a new or empty directory")))
    })
}

/// A loss is kept, since the rest may be there. Any other failure ends the salvage.
fn unless_lost<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Err(error) if error.kind != ErrorKind::ValueLost => Err(error),
        outcome => Ok(outcome),
    }
}
