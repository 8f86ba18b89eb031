"""A job that starts while a save stands still on a disk that has no locks."""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support import MOORINGS, WrongAnswer, demand, eventually
from support.checkpointed_jobs import Job
from support.toolchain import need


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3406")
def test_with_no_locks_a_job_does_not_start_from_before_a_stalled_save(tmp_path):
    need("strace")
    disk = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=flock"]
    disk.append("-einject=flock:error=ENOSYS")
    with Job(folder := tmp_path / "saves", tmp_path / "first") as first:
        first.end()
    unfinished = (folder / "save-000001").rename(folder / f"partial-{0:016}")
    with ThreadPoolExecutor() as pool:
        wait([starting := pool.submit(Job, folder, tmp_path / "second", before=disk)], 80)
        unfinished.rename(folder / "save-000001")
    with starting.result() as second:
        demand(second.day != 1, second.said())


@pytest.mark.slow
def test_with_no_locks_a_job_waits_for_a_save_that_stalls_but_lives(tmp_path):
    need("strace")
    disk = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=flock,/^rename"]
    disk.append("-einject=flock:error=ENOSYS")
    slow = [*disk, "-einject=/^rename:delay_enter=30s:when=1"]
    folder = tmp_path / "saves"
    with Job(tmp_path / "other", tmp_path / "first") as first:
        node = next(it for it in first.node(0).cmdline() if it.endswith(".sock"))
        with subprocess.Popen([*slow, MOORINGS, "save", f"--node={node}", folder]):
            eventually(lambda: any(folder.glob("*/manifest.json")), 60)
            with Job(folder, tmp_path / "second", before=disk) as second:
                assert second.day == 2, second.said()
