//! How much room a node has for values when it is not told.

use std::{fs, num::NonZeroU64, path::Path};

use bytesize::MIB;

const LEAST_MIB: u64 = 64;

/// Half of what this process may use, shared among the nodes on this machine.
pub fn default_bytes(nodes: NonZeroU64) -> u64 {
    let system = rustix::system::sysinfo();
    let physical = system.totalram * u64::from(system.mem_unit);
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = cgroup_limit(&membership, Path::new("/sys/fs/cgroup")).unwrap_or(u64::MAX);
    (physical.min(limit) / 2 / nodes / MIB).max(LEAST_MIB) * MIB
}

/// A container's limit is at the root, and a batch job's further in.
fn cgroup_limit(membership: &str, root: &Path) -> Option<u64> {
    let group = membership.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or("");
    let limit_at = |level: &Path| {
        fs::read_to_string(root.join(level).join("memory.max")).ok()?.trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(limit_at).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_a_batch_job_and_its_container_counts() {
        let root = tempfile::tempdir().unwrap();
        let limit = |membership| cgroup_limit(membership, root.path());
        let set = |level, bytes| fs::write(root.path().join(level).join("memory.max"), bytes);
        let step = "1:cpu:/other\n0::/slurm/job/step\n";
        fs::create_dir_all(root.path().join("slurm/job/step")).unwrap();
        assert_eq!(limit(step), None);

        for (level, bytes) in [("", "900\n"), ("slurm", "max\n"), ("slurm/job", "500\n")] {
            set(level, bytes).unwrap();
        }
        assert_eq!((limit(step), limit("")), (Some(500), Some(900)));
        set("", "400\n").unwrap();
        assert_eq!(limit(step), Some(400));
    }
}
