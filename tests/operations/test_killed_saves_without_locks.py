"""What a killed save leaves on a disk that has no locks."""

import os

import pytest

from support import demand, eventually
from support.checkpointed_jobs import Job
from support.toolchain import need


@pytest.mark.slow
def test_with_no_locks_a_last_save_does_not_wait_again_for_a_killed_one(tmp_path):
    """Slurm leaves it 30 s."""
    need("strace")
    disk = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=flock"]
    disk.append("-einject=flock:error=ENOSYS")
    (left := tmp_path / "saves" / f"partial-{0:016}").mkdir(parents=True)
    os.utime(left, (0, 0))
    with Job(left.parent, tmp_path / "said", before=disk) as job:
        assert job.day == 1
        at_start = job.said().count("under way")
        job.stdin.close()
        eventually(lambda: job.poll() is not None or job.said().count("under way") > at_start, 30)
        if waits := job.poll() is None:
            left.rmdir()
    demand(not waits, job.said())
