"""A job that starts while a save stands still on a disk that has no locks."""

import contextlib
import subprocess

import psutil
import pytest

import moorings
from support import MOORINGS, eventually
from support.checkpointed_jobs import Job
from support.toolchain import need


@pytest.mark.slow
@pytest.mark.parametrize("fate, day", [("resume", 2), ("kill", 1)])
def test_with_no_locks_a_job_does_not_start_from_before_a_stalled_save(start, tmp_path, fate, day):
    need("strace")
    trace = ["strace", "-f", "-o/dev/null", "-etrace=flock,fsync", "-einject=flock:error=ENOSYS"]
    disk = [*trace, "--seccomp-bpf"]
    # The sync of its folder, which is all that comes before the rename.
    stalling = [*trace, "-einject=fsync:signal=STOP:when=4"]
    (folder := tmp_path / "saves").mkdir()
    # The save is not expelled while it is suspended, so it can only succeed when it resumes.
    with moorings.connect(node := start(2, expel_after=300).nodes[0].address) as worker:
        worker.publish("ocean", (1, []))
        with psutil.Popen([*stalling, MOORINGS, "save", f"--node={node}", folder]) as tracer:
            eventually(lambda: any(folder.glob("partial-*/manifest.json")), 60)
            (saver,) = tracer.children()
            try:
                with Job(folder, tmp_path / "second", before=disk) as second:
                    assert second.day == 0 and "is suspended" in second.said(), second.said()
                getattr(saver, fate)()
                with Job(folder, tmp_path / "third", before=disk) as third:
                    assert third.day == day, third.said()
            finally:
                with contextlib.suppress(psutil.NoSuchProcess):
                    saver.kill()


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
