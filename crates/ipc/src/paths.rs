//! Paths as people give them, to the node and to its workers alike.

use std::{
    env,
    path::{Path, PathBuf},
};

/// Where a node listens, and a worker looks, when neither is told otherwise.
///
/// It depends on no environment variable, because batch jobs and login shells seldom agree on any.
pub fn default_socket() -> PathBuf {
    format!("/tmp/moorings-{}/node.sock", rustix::process::geteuid().as_raw()).into()
}

/// Expands a leading `~`, which neither Python does nor a shell after `--flag=`.
///
/// It refuses what would otherwise become a folder such as `~ann` or `s3:`, and says why.
pub fn path_as_typed(path: &Path) -> Result<PathBuf, String> {
    let text = path.to_string_lossy();
    if let Ok(rest) = path.strip_prefix("~") {
        let home = env::home_dir().filter(|home| home.is_absolute());
        Ok(home
            .ok_or_else(|| format!("there is no home directory for {text}; set HOME"))?
            .join(rest))
    } else if text.starts_with('~') {
        Err(format!("{text}: only your own home directory is expanded, so write this one out"))
    } else if text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/')) {
        Err(format!("{text} is a URL; give a path on this host"))
    } else {
        Ok(path.into())
    }
}
