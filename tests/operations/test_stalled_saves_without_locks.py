"""A job that starts while a save stands still on a disk that has no locks."""

import contextlib
import subprocess

import psutil
import pytest

import moorings
from support import MOORINGS, WrongAnswer, demand, eventually
from support.checkpointed_jobs import Job
from support.network import isolated
from support.toolchain import need

TRACE = ["strace", "-f", "-o/dev/null", "-etrace=flock,fsync", "-einject=flock:error=ENOSYS"]
NO_LOCKS = [*TRACE, "--seccomp-bpf"]


@contextlib.contextmanager
def suspended_save(start, folder, before=()):
    """Gives the process that is saving the first day."""
    need("strace")
    # The sync of its folder, which is all that comes before the rename.
    stalling = [*before, *TRACE, "-einject=fsync:signal=STOP:when=4"]
    folder.mkdir()
    # The save is not expelled while it is suspended, so it can only succeed when it resumes.
    with moorings.connect(node := start(2, expel_after=300).nodes[0].address) as worker:
        worker.publish("ocean", (1, []))
        with psutil.Popen([*stalling, MOORINGS, "save", f"--node={node}", folder]) as tracer:
            eventually(lambda: any(folder.glob("partial-*/manifest.json")), 60)
            (saver,) = tracer.children()
            try:
                yield saver
            finally:
                with contextlib.suppress(psutil.NoSuchProcess):
                    saver.kill()


@pytest.mark.slow
@pytest.mark.parametrize("fate, day", [("resume", 2), ("kill", 1)])
def test_with_no_locks_a_job_does_not_start_from_before_a_stalled_save(start, tmp_path, fate, day):
    with suspended_save(start, folder := tmp_path / "saves") as saver:
        with Job(folder, tmp_path / "second", before=NO_LOCKS) as second:
            assert second.day == 0 and "is suspended" in second.said(), second.said()
        getattr(saver, fate)()
        with Job(folder, tmp_path / "third", before=NO_LOCKS) as third:
            assert third.day == day, third.said()


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3406")
@isolated
def test_nor_does_it_if_the_saving_host_is_out_of_reach(start, tmp_path):
    # No route leads to this address, so no name server is needed to make the name useless.
    elsewhere = ["unshare", "--uts", "sh", "-c", 'hostname 192.0.2.1 && exec "$@"', "sh"]
    with suspended_save(start, folder := tmp_path / "saves", elsewhere):
        assert (folder / "moorings.lock").read_text().startswith("192.0.2.1 ")
        with Job(folder, tmp_path / "second", before=NO_LOCKS) as second:
            demand(second.day == 0, second.said())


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
