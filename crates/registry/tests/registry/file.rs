use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use moorings_registry::{Error, Registry};

use crate::{conformance, racing};

pub fn url(dir: &Path) -> String {
    // Under some umasks a temporary directory is open to its group, and would be refused.
    _ = fs::set_permissions(dir, fs::Permissions::from_mode(0o700));
    format!("file://{}", dir.display())
}

fn all_below(dir: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    children.flat_map(|child| all_below(&child).into_iter().chain([child])).collect()
}

#[test]
fn history_and_killed_writers_leave_nothing_behind() {
    // tmpfs renames differently from the disk that the other tests use.
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    racing::paused_and_killed_writers_neither_block_nor_corrupt(&url(dir.path()));

    let registry = Registry::open(&url(dir.path()), None).unwrap();
    let slot = registry.get("names/slot").unwrap();
    assert!(registry.swap("names/slot", slot.as_deref(), None).unwrap());
    let mut left = all_below(dir.path());
    left.sort();
    assert_eq!(left, ["names", "view.key", "view.key/value"].map(|name| dir.path().join(name)));
}

#[test]
fn list_misses_no_key_on_tmpfs() {
    // There, a scan does miss files that are being renamed over.
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    conformance::list_misses_no_key_that_is_being_rewritten(&url(dir.path()));
}

#[test]
fn only_the_owner_has_access() {
    let dir = tempfile::tempdir().unwrap();
    let registry = Registry::open(&url(&dir.path().join("new/registry")), None).unwrap();
    assert!(registry.swap("leases/1", None, Some(b"a")).unwrap());
    for path in all_below(dir.path()) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn a_removed_directory_stays_removed() {
    let dir = tempfile::tempdir().unwrap();
    let registry = Registry::open(&url(dir.path()), None).unwrap();
    assert!(registry.swap("leases/1", None, Some(b"a")).unwrap());
    fs::remove_dir_all(dir.path()).unwrap();

    assert_eq!(registry.get("leases/1").unwrap(), None);
    assert_eq!(registry.list("leases").unwrap(), []);
    assert!(!registry.swap("leases/1", Some(b"a"), Some(b"b")).unwrap());
    for key in ["view", "leases/1"] {
        assert!(matches!(registry.swap(key, None, Some(b"a")), Err(Error::Unavailable(_))));
    }
    assert!(!dir.path().exists());
}
