//! A scribe: the worker that writes or reads one host's share of a save, as its employer asks.

use std::{ffi::OsString, fs, io, path::Path, thread, time::Duration};

use moorings_client::{Error, ErrorKind, Handle, Result, Tag, Wait, Worker, layers::nonsense};
use moorings_types::WorkerId;
use serde::{Deserialize, Serialize};

use super::{
    UNTIL_CLOSED,
    crew::MOST_TASK_VALUES,
    files::{self, Batch, Opened, files_at_once},
    manifest::{OBJECTS_FILE, Stored},
    npy, progress,
};

/// How many tasks it does at once.
pub(super) const THREADS: usize = 8;

/// What a scribe reports if it can't see the save's folder. The caller gets `NotSaved`.
pub(super) const NOT_SHARED: ErrorKind = ErrorKind::NotFound;

const TELL_OF_PROGRESS_EVERY: Duration = Duration::from_secs(2);

/// Sent with a number, which comes back with the [`Report`].
#[derive(Serialize, Deserialize)]
pub(super) enum Task {
    /// Each value's place in the manifest, and its length. Their handles come with it.
    Write { save: OsString, values: Vec<(usize, u64)> },
    /// Each value's file and `meta`. Their handles come with the report.
    Read { save: OsString, values: Vec<(Stored, Vec<u8>)> },
    /// The handles of their bodies come with the report.
    ReadObjects { save: OsString, objects: Vec<Object> },
    /// Only to see that the folder is there.
    Find { save: OsString },
    /// Files to read only for their checksums.
    Check { save: OsString, files: Vec<Stored> },
}

/// What a name is to mean.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Object {
    pub name: String,
    /// What its body has before the payload.
    #[serde(with = "serde_bytes")]
    pub start: Vec<u8>,
    pub payload: Payload,
}

/// One name's part of the file of objects.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Payload {
    pub offset: u64,
    pub nbytes: usize,
    pub crc32: u32,
}

/// The files that were written and synced. An empty message is no report, but a sign of progress.
pub(super) type Report = Result<Vec<Stored>>;

/// A message that shows no progress, but that some may come.
pub(super) const STILL_SYNCING: &[u8] = &[0];

/// Its first message. One that the same employer hired earlier may still be sending others.
pub(super) const GREETING: &[u8] = &[1];

/// What all its messages have.
pub(super) fn tag() -> Tag {
    Tag::Text("moorings scribe".into())
}

/// Returns once the employer has gone. The process should then exit, since threads may be stuck on a disk.
pub fn work_as_scribe(address: &Path, employer: WorkerId) -> Result<()> {
    // Once there are threads, each doubling of the table of open files stops them all for some
    // milliseconds. So it is grown first.
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), (THREADS * MOST_TASK_VALUES) as i32);
    let scribe = Worker::connect(Some(address), None, UNTIL_CLOSED)?;
    let start = |_: &usize| {
        let scribe = scribe.clone();
        let work = move || {
            while take_a_task(&scribe, employer).is_ok() {}
            // So that the employer waits for no report.
            scribe.close(Wait::at_most(Worker::CLOSE_PATIENCE))
        };
        thread::Builder::new().spawn(work).is_ok()
    };
    let call = |body| scribe.send_tagged(employer.into(), Some(&tag()), body, &[], UNTIL_CLOSED);
    if (0..THREADS).filter(start).count() > 0 && call(GREETING).is_ok() {
        let mut told = 0;
        while (scribe.await_gone(employer, Wait::at_most(TELL_OF_PROGRESS_EVERY)))
            .is_err_and(|error| error.kind == ErrorKind::Timeout)
        {
            if std::mem::replace(&mut told, progress::steps()) != told {
                _ = call(&[]);
            } else if progress::is_syncing() {
                _ = call(STILL_SYNCING);
            }
        }
    }
    scribe.close(Wait::at_most(Worker::CLOSE_PATIENCE))
}

fn take_a_task(scribe: &Worker, employer: WorkerId) -> Result<()> {
    let message = scribe.recv(UNTIL_CLOSED)?;
    // A program may well greet all that `workers` lists.
    if message.sender != employer {
        return Ok(());
    }
    let (number, task): (usize, Task) =
        postcard::from_bytes(&message.body).map_err(|_| nonsense("a scribe's task"))?;
    let mut handles = Vec::new();
    let report: Report = match task {
        Task::Write { save, values } => write(scribe, save.as_ref(), &values, &message.handles),
        Task::Read { save, values } => (values.chunks(files_at_once()))
            .try_for_each(|some| read(scribe, save.as_ref(), some).map(|it| handles.extend(it)))
            .map(|()| Vec::new()),
        Task::ReadObjects { save, objects } => read_objects(scribe, save.as_ref(), &objects)
            .map(|it| handles = it)
            .map(|()| Vec::new()),
        Task::Find { save } => match fs::metadata(&save) {
            Ok(_) => Ok(Vec::new()),
            Err(why) => Err(cannot_enter(save.as_ref(), &why)),
        },
        Task::Check { save, files } => (files.iter())
            .try_for_each(|it| Opened::new(save.as_ref(), it)?.check_every_byte())
            .map(|()| Vec::new()),
    };
    let body = postcard::to_stdvec(&(number, report)).expect("a report is plain data");
    scribe.send_tagged(
        employer.into(),
        Some(&tag()),
        &body,
        &Vec::from_iter(&handles),
        UNTIL_CLOSED,
    )
}

fn write(scribe: &Worker, save: &Path, values: &[(usize, u64)], handles: &[Handle]) -> Report {
    // No other scribe writes there, so one that was given up on can spoil nothing.
    let folder = scribe.worker_id().node.to_string();
    if let Err(why) = files::folder_maker().create(save.join(&folder))
        && why.kind() != io::ErrorKind::AlreadyExists
    {
        return Err(cannot_enter(save, &why));
    }
    let fetched =
        progress::awaiting_node(|| scribe.fetch_many(&Vec::from_iter(handles), UNTIL_CLOSED))?;
    let (mut batch, mut stored) = (Batch::default(), Vec::new());
    for ((&(place, nbytes), handle), fetched) in values.iter().zip(handles).zip(fetched) {
        let (header, ending) = npy::header_and_ending(handle.meta())?;
        let (file, offset) = (format!("{folder}/{place}.{ending}"), header.len() as u32);
        let bytes = fetched.buffer.truncate(nbytes)?;
        let crc32 = batch.write(save.join(&file), &header, [Ok(&bytes[..])])?;
        stored.push(Stored { file, offset, nbytes, crc32 });
    }
    batch.sync()?;
    files::sync_folder(&save.join(folder)).map(|()| stored)
}

fn cannot_enter(save: &Path, why: &io::Error) -> Error {
    let mut error = files::cannot_write(save, why);
    if why.kind() == io::ErrorKind::NotFound {
        error.kind = NOT_SHARED;
    }
    error
}

fn read_objects(scribe: &Worker, save: &Path, objects: &[Object]) -> Result<Vec<Handle>> {
    let file = files::open(save, OBJECTS_FILE)?;
    let put = |Object { name, start, payload }: &Object| {
        let payload = files::read_payload(save, &file, payload)?;
        progress::awaiting_node(|| scribe.put_body(name, start, &payload, UNTIL_CLOSED))
    };
    objects.iter().map(put).collect()
}

fn read(scribe: &Worker, save: &Path, values: &[(Stored, Vec<u8>)]) -> Result<Vec<Handle>> {
    let site = &format!("loaded from {}", save.display());
    // First, so that the disk has them all to work on at once.
    let files = values.iter().map(|(it, _)| Opened::new(save, it)).collect::<Result<Vec<_>>>()?;
    let metas = || values.iter().map(|(_, meta)| &meta[..]);
    let puts = files.iter().zip(metas()).map(|(file, meta)| file.start_put(scribe, meta, site));
    let puts = puts.collect::<Result<Vec<_>>>()?.into_iter().zip(metas());
    puts.map(|(put, meta)| progress::awaiting_node(|| put.finish(meta, UNTIL_CLOSED))).collect()
}
