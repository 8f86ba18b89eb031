"""The tests size themselves by a container's limits, and not by the machine around it."""

import os

import pytest

from support import MB, available_cores, available_memory

VERSIONS = {
    "0::/job/step": {
        "job/cpu.max": "150000 100000",
        "job/step/cpu.max": "max 100000",
        "job/step/memory.max": "max",
        "memory.max": 100 * MB,
    },
    "4:memory:/job\n2:cpu,cpuacct:/job\n0::/": {
        "cpu,cpuacct/cpu.cfs_quota_us": -1,
        "cpu,cpuacct/cpu.cfs_period_us": 100000,
        "cpu,cpuacct/job/cpu.cfs_quota_us": 150000,
        "cpu,cpuacct/job/cpu.cfs_period_us": 100000,
        "memory/job/memory.limit_in_bytes": 100 * MB,
    },
}


@pytest.mark.parametrize("membership, files", VERSIONS.items(), ids=["cgroup v2", "cgroup v1"])
def test_the_least_limit_counts(tmp_path, membership, files):
    where = {"membership": tmp_path / "membership", "root": tmp_path}
    where["membership"].write_text(membership)
    assert available_cores(**where) == len(os.sched_getaffinity(0))
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert (available_cores(**where), available_memory(**where)) == (1, 100 * MB)
