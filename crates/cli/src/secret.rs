//! The file with the cluster's secret. Whoever can read it can run code in every worker.

use std::{
    fs::{DirBuilder, File},
    io::{ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

const SHORTEST_BYTES: usize = 16;

pub fn read(path: &Path) -> Result<Vec<u8>> {
    let name = path.display();
    let mut file = File::open(path).with_context(|| format!("--secret-file {name}"))?;
    let metadata = file.metadata()?;
    ensure!(
        metadata.mode() & 0o077 == 0,
        "the secret in {name} is open to other users (mode {:o}); run `chmod 600 {name}`, or make \
         a new secret if they may have read it",
        metadata.mode() & 0o777
    );
    ensure!(
        [0, rustix::process::geteuid().as_raw()].contains(&metadata.uid()),
        "the secret in {name} belongs to another user; give --secret-file a file of your own"
    );
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).with_context(|| format!("--secret-file {name}"))?;
    ensure!(
        bytes.trim_ascii().len() >= SHORTEST_BYTES,
        "the secret is too short; make one with `(umask 077; head -c 32 /dev/urandom | base64 > \
         FILE)`"
    );
    Ok(bytes.trim_ascii().to_vec())
}

/// The file that this user's nodes share when they are given none. The first of them makes it.
pub fn users_own() -> Result<PathBuf> {
    let folder = crate::spelling::users_folder("XDG_CONFIG_HOME", ".config")
        .context("there is no home directory to keep a secret in; give --secret-file")?;
    let path = folder.join("secret");
    if !path.exists() {
        make(&folder, &path).with_context(|| {
            format!("can't make a secret in {}; give --secret-file", path.display())
        })?;
    }
    Ok(path)
}

/// Of several nodes that start together, one wins, and none sees a file that is half written.
fn make(folder: &Path, path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{}", random_hex()?)?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Err(lost) if lost.error.kind() != ErrorKind::AlreadyExists => Err(lost.error.into()),
        _ => Ok(()),
    }
}

fn random_hex() -> Result<String> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(anyhow::Error::msg)?;
    Ok(hex(&bytes))
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
