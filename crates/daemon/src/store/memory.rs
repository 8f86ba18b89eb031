//! How much memory this process may use, and whether that is running out.
//!
//! The host has a limit, and so may each control group that the process is in: a container's is at
//! the root, and a batch job's further in. A cpuset may allow only some of the host's memory, and a host
//! that forbids overcommit refuses pages while it still has some.

use std::{
    fs,
    num::NonZeroU64,
    path::{Path, PathBuf},
};

const MIB: u64 = 1 << 20;
const LEAST_MIB: u64 = 64;

/// Memory is short once less than one of this many parts of any limit is left.
const PARTS: u64 = 10;
/// One of this many parts of each limit never counts as free, since programs grow too.
const PARTS_WITH_ONE_LEFT: u64 = 16;

/// Where one version of control groups says what.
struct Version {
    controller: &'static str,
    limits: &'static [&'static str],
    usage: &'static str,
    /// Cached files count as used, but the kernel drops them when it needs the room.
    caches: [&'static str; 2],
}

const VERSIONS: [Version; 2] = [
    Version {
        controller: "memory",
        limits: &["memory.limit_in_bytes"],
        usage: "memory.usage_in_bytes",
        caches: ["total_active_file", "total_inactive_file"],
    },
    Version {
        controller: "",
        limits: &["memory.max", "memory.high"],
        usage: "memory.current",
        caches: ["active_file", "inactive_file"],
    },
];

/// As they were when the node started.
pub struct Limits {
    meminfo: PathBuf,
    /// Without its pool of huge pages, which no store can use.
    host_bytes: u64,
    /// Of the NUMA domains that the process may use, if that is not all of them.
    domain_bytes: u64,
    /// What all programs together may be promised, if the host forbids overcommit.
    commit_bytes: Option<u64>,
    groups: Vec<Group>,
}

struct Group {
    folder: PathBuf,
    version: &'static Version,
    limit: u64,
}

impl Limits {
    pub fn of_this_process() -> Self {
        Self::under(Path::new("/"))
    }

    fn under(root: &Path) -> Self {
        let meminfo = root.join("proc/meminfo");
        let figures = read(&meminfo);
        let bytes = |name| field(&figures, name).map(|kib| kib << 10);
        let pool_bytes = bytes("Hugetlb:").unwrap_or(0);
        // A container may be shown its own total beside the whole host's pool.
        let host_bytes = bytes("MemTotal:")
            .map_or(u64::MAX, |all| if pool_bytes < all { all - pool_bytes } else { all });
        let domain_bytes = bytes_of_allowed_domains(root).unwrap_or(u64::MAX);
        let is_strict = number(&root.join("proc/sys/vm/overcommit_memory")) == Some(2);
        let commit_bytes = bytes("CommitLimit:").filter(|_| is_strict);
        let mut groups = groups_of(root, "self");
        groups.retain(|group| group.limit < host_bytes);
        Self { meminfo, host_bytes, domain_bytes, commit_bytes, groups }
    }

    /// The least of their limits, or `u64::MAX`.
    pub fn of_control_groups(&self) -> u64 {
        self.groups.iter().map(|group| group.limit).fold(u64::MAX, u64::min)
    }

    /// A node's room for values when it is not told: half, shared among the nodes on this machine.
    /// A batch system may give a job less than any cgroup says.
    pub fn default_bytes(&self, job_bytes: u64, nodes: NonZeroU64) -> u64 {
        let least = self.of_control_groups().min(self.host_bytes).min(job_bytes);
        let least = least.min(self.domain_bytes).min(self.commit_bytes.unwrap_or(u64::MAX));
        (least / 2 / nodes / MIB).max(LEAST_MIB) * MIB
    }

    /// The most that a store of the default size may take: three quarters of its limit. The rest is
    /// for the node's books, and for the programs.
    pub fn most_resident(default_bytes: u64) -> u64 {
        default_bytes + default_bytes / 2
    }

    pub fn is_memory_short(&self) -> bool {
        self.free_but_for(PARTS) == 0
    }

    /// How much more the node could take, without bringing the host or a control group near its limit.
    /// One death sets all the nodes of a machine repairing at once, before any has touched its room.
    pub fn free_bytes(&self, nodes: NonZeroU64) -> u64 {
        self.free_but_for(PARTS_WITH_ONE_LEFT) / nodes
    }

    fn free_but_for(&self, parts: u64) -> u64 {
        let figures = read(&self.meminfo);
        let bytes = |name| field(&figures, name).map(|kib| kib << 10);
        let available = bytes("MemAvailable:")
            .map_or(u64::MAX, |bytes| bytes.saturating_sub(self.host_bytes / parts));
        let unpromised = self.commit_bytes.map_or(u64::MAX, |limit| {
            (limit - limit / parts).saturating_sub(bytes("Committed_AS:").unwrap_or(0))
        });
        let of_host = available.min(unpromised);
        let of_group = |it: &Group| (it.limit - it.limit / parts).saturating_sub(it.used_bytes());
        self.groups.iter().map(of_group).fold(of_host, u64::min)
    }
}

impl Group {
    fn used_bytes(&self) -> u64 {
        let statistics = read(&self.folder.join("memory.stat"));
        let cached = self.version.caches.iter().filter_map(|name| field(&statistics, name)).sum();
        number(&self.folder.join(self.version.usage)).unwrap_or(0).saturating_sub(cached)
    }
}

/// Those with a limit that a process is in, at any depth.
fn groups_of(root: &Path, process: &str) -> Vec<Group> {
    let membership = read(&root.join(format!("proc/{process}/cgroup")));
    let mut groups = Vec::new();
    for version in &VERSIONS {
        let marker = format!(":{}:/", version.controller);
        let own = membership.lines().find_map(|line| Some(line.split_once(&marker)?.1));
        for level in Path::new(own.unwrap_or("")).ancestors() {
            let folder = root.join("sys/fs/cgroup").join(version.controller).join(level);
            let limit = version.limits.iter().filter_map(|name| number(&folder.join(name)));
            let own = limit.min();
            // Version 1 says here what the groups above allow, even those that are out of sight.
            let statistics = (level == Path::new("")).then(|| read(&folder.join("memory.stat")));
            let inherited = statistics.and_then(|it| field(&it, "hierarchical_memory_limit"));
            let limit = own.into_iter().chain(inherited).min();
            groups.extend(limit.map(|limit| Group { folder, version, limit }));
        }
    }
    groups
}

/// Whether that process may be under a limit that this one is not. So may any in another container.
pub fn is_limited_apart(pid: u32) -> bool {
    is_limited_apart_under(Path::new("/"), pid)
}

fn is_limited_apart_under(root: &Path, pid: u32) -> bool {
    let (own, theirs) = (Limits::under(root), groups_of(root, &pid.to_string()));
    let is_shared = |group: &Group| own.groups.iter().any(|it| it.folder == group.folder);
    pid == 0
        || read(&root.join(format!("proc/{pid}/cgroup"))).contains(":/..")
        || theirs.iter().any(|group| group.limit < own.host_bytes && !is_shared(group))
}

/// `None` if the process may use every domain, or the kernel knows of none.
fn bytes_of_allowed_domains(root: &Path) -> Option<u64> {
    let (status, folder) =
        (read(&root.join("proc/self/status")), root.join("sys/devices/system/node"));
    let allowed = status.lines().find_map(|line| line.strip_prefix("Mems_allowed_list:"))?.trim();
    if allowed == read(&folder.join("has_memory")).trim() {
        return None;
    }
    let bytes_of = |domain: u32| {
        let folder = folder.join(format!("node{domain}"));
        let all = field(&read(&folder.join("meminfo")), &format!("Node {domain} MemTotal:"))?;
        let pools = fs::read_dir(folder.join("hugepages")).into_iter().flatten().flatten();
        let pools = pools.filter_map(|pool| {
            let name = pool.file_name().into_string().ok()?;
            let kib: u64 = name.strip_prefix("hugepages-")?.strip_suffix("kB")?.parse().ok()?;
            Some(kib * number(&pool.path().join("nr_hugepages"))?)
        });
        Some(all.saturating_sub(pools.sum()) << 10)
    };
    let bytes_of_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        (first.parse().ok()?..=last.parse().ok()?).map(bytes_of).sum::<Option<u64>>()
    };
    allowed.split(',').map(bytes_of_range).sum()
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn number(path: &Path) -> Option<u64> {
    read(path).trim().parse().ok()
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    struct Machine(tempfile::TempDir);

    impl Machine {
        fn of_100_gib(membership: &str) -> Self {
            let machine = Self(tempfile::tempdir().unwrap());
            machine.write("proc/self/cgroup", membership);
            machine.leave_available(50);
            machine
        }

        fn write(&self, path: &str, text: impl std::fmt::Display) {
            let path = self.0.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }

        fn leave_available(&self, gib: u64) {
            let text = format!("MemTotal:  {} kB\nMemAvailable:  {} kB", 100 << 20, gib << 20);
            self.write("proc/meminfo", text);
        }

        fn limits(&self) -> Limits {
            Limits::under(self.0.path())
        }
    }

    #[test]
    fn the_least_limit_of_a_batch_job_and_its_container_counts() {
        let machine = Machine::of_100_gib("1:cpu:/other\n0::/slurm/job/step");
        let default_gib = || machine.limits().default_bytes(u64::MAX, NonZeroU64::MIN) / GIB;
        assert_eq!(default_gib(), 50);
        machine.write("sys/fs/cgroup/memory.max", 18 * GIB);
        machine.write("sys/fs/cgroup/slurm/memory.max", "max");
        machine.write("sys/fs/cgroup/slurm/job/memory.max", 10 * GIB);
        assert_eq!(default_gib(), 5);
        machine.write("sys/fs/cgroup/memory.max", 8 * GIB);
        assert_eq!(default_gib(), 4);
    }

    #[test]
    fn a_limit_that_a_container_inherits_counts() {
        let machine = Machine::of_100_gib("4:memory:/job/container");
        machine.write("sys/fs/cgroup/memory/memory.limit_in_bytes", i64::MAX);
        let text = format!("cache 0\nhierarchical_memory_limit {}", 8 * GIB);
        machine.write("sys/fs/cgroup/memory/memory.stat", text);
        assert_eq!(machine.limits().default_bytes(u64::MAX, NonZeroU64::MIN), 4 * GIB);
    }

    #[test]
    fn the_default_leaves_out_reserved_huge_pages_and_the_domains_that_a_cpuset_forbids() {
        let machine = Machine::of_100_gib("");
        let default_gib = || machine.limits().default_bytes(u64::MAX, NonZeroU64::MIN) / GIB;
        let text = format!("MemTotal:  {} kB\nHugetlb:  {} kB", 100 << 20, 20 << 20);
        machine.write("proc/meminfo", text);
        machine.write("sys/devices/system/node/has_memory", "0-4");
        for domain in 0..5 {
            let folder = format!("sys/devices/system/node/node{domain}");
            let text = format!("Node {domain} MemTotal:  {} kB", 20 << 20);
            machine.write(&format!("{folder}/meminfo"), text);
            machine.write(&format!("{folder}/hugepages/hugepages-1048576kB/nr_hugepages"), 4);
        }
        for (allowed, gib) in [("0-4", 40), ("1", 8), ("0,2-3", 24)] {
            machine.write("proc/self/status", format!("Mems_allowed_list:\t{allowed}"));
            assert_eq!(default_gib(), gib);
        }
    }

    #[test]
    fn a_worker_is_apart_if_it_has_a_limit_of_its_own_or_its_group_is_out_of_sight() {
        let machine = Machine::of_100_gib("0::/job/node");
        machine.write("sys/fs/cgroup/job/memory.max", 8 * GIB);
        machine.write("sys/fs/cgroup/job/free/memory.max", "max");
        machine.write("sys/fs/cgroup/job/step/memory.max", 8 * GIB);
        for (group, is_apart) in
            [("job/node", false), ("job/free", false), ("job/step/task", true), ("../pod", true)]
        {
            machine.write("proc/7/cgroup", format!("0::/{group}"));
            assert_eq!(is_limited_apart_under(machine.0.path(), 7), is_apart, "{group}");
        }
    }

    /// Bug 5612.
    #[test]
    fn a_pool_that_is_larger_than_the_total_is_no_part_of_it() {
        let machine = Machine::of_100_gib("");
        machine
            .write("proc/meminfo", format!("MemTotal: {} kB\nHugetlb: {} kB", 8 << 20, 20 << 20));
        assert_eq!(machine.limits().default_bytes(u64::MAX, NonZeroU64::MIN), 4 * GIB);
    }

    #[test]
    fn a_commit_limit_counts_only_where_overcommit_is_forbidden() {
        let machine = Machine::of_100_gib("");
        let names = ["MemTotal", "MemAvailable", "CommitLimit", "Committed_AS"];
        let lines = names.iter().zip([100, 90, 50, 46]);
        let text =
            String::from_iter(lines.map(|(name, gib)| format!("{name}: {} kB\n", gib << 20)));
        machine.write("proc/meminfo", text);
        for (mode, gib, is_short) in [(0, 50, false), (2, 25, true)] {
            machine.write("proc/sys/vm/overcommit_memory", mode);
            let limits = machine.limits();
            assert_eq!(limits.default_bytes(u64::MAX, NonZeroU64::MIN), gib * GIB);
            assert_eq!(limits.is_memory_short(), is_short);
        }
    }

    #[test]
    fn memory_is_short_when_under_a_tenth_of_the_hosts_is_left() {
        let machine = Machine::of_100_gib("");
        let limits = machine.limits();
        for (gib, is_short) in [(11, false), (9, true)] {
            machine.leave_available(gib);
            assert_eq!(limits.is_memory_short(), is_short);
        }
    }

    #[test]
    fn a_jobs_memory_is_short_in_either_version_of_cgroups_not_counting_cached_files() {
        for (membership, folder, limit, usage, cache) in [
            ("0::/job/step", "job", "max", "current", "inactive_file"),
            (
                "4:memory:/job",
                "memory/job",
                "limit_in_bytes",
                "usage_in_bytes",
                "total_active_file",
            ),
        ] {
            let machine = Machine::of_100_gib(membership);
            let path = |name| format!("sys/fs/cgroup/{folder}/memory.{name}");
            machine.write(&path(limit), 20 * GIB);
            let limits = machine.limits();
            for (used, cached, is_short) in [(17, 0, false), (19, 0, true), (20, 3, false)] {
                machine.write(&path(usage), used * GIB);
                machine.write(&path("stat"), format!("shmem 7\n{cache} {}", cached * GIB));
                assert_eq!(limits.is_memory_short(), is_short);
            }
        }
    }

    #[test]
    fn what_is_free_is_the_least_that_any_limit_leaves_before_its_last_sixteenth() {
        let machine = Machine::of_100_gib("0::/job");
        machine.write("sys/fs/cgroup/job/memory.max", 16 * GIB);
        let limits = machine.limits();
        for (used, available, free) in [(10, 50, 5 * GIB), (16, 50, 0), (1, 7, 3 * GIB / 4)] {
            machine.write("sys/fs/cgroup/job/memory.current", used * GIB);
            machine.leave_available(available);
            assert_eq!(limits.free_bytes(NonZeroU64::MIN), free);
            assert_eq!(limits.free_bytes(NonZeroU64::new(4).unwrap()), free / 4);
        }
    }
}
