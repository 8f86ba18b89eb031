"""After a SIGTERM the SIGKILL is near, so a job's save waits for neither its command nor a host."""

import contextlib
import subprocess

import psutil
import pytest

from support import MOORINGS, command, eventually, is_gone
from support.checkpointed_jobs import Job, SteeredJob, saved_day
from support.network import isolated, shell
from support.toolchain import need


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "disk").mkdir()
    return tmp_path / "disk" / "saves"


def days_in(folder):
    return [saved_day(it) for it in sorted(folder.glob("*-*"))]


def run_a_day(folder):
    with Job(folder, folder.parent.with_name("said")) as job:
        job.end()


def test_a_command_that_never_ends_is_saved_and_so_is_what_it_publishes_later(folder):
    with SteeredJob(folder) as job:
        job.publish(1)
        job.warn()
        job.await_saying("saved 1 name")
        job.publish(2)
        job.await_saying("saved 1 name", 2)
    assert saved_day(folder) == 2


def test_an_early_save_of_the_last_names_is_the_last_save(folder):
    run_a_day(folder)
    with SteeredJob(folder) as job:
        job.publish(2)
        job.warn()
        job.await_saying("saved 1 name")
        job.end()
    assert days_in(folder) == [1, 2] and job.said().count("saved 1 name") == 1


def test_the_save_that_stays_beside_the_last_is_the_one_that_the_job_loaded(folder):
    run_a_day(folder)
    with SteeredJob(folder) as job:
        job.publish(2)
        job.warn()
        job.await_saying("saved 1 name")
        job.publish(3)
        job.end()
    assert days_in(folder) == [1, 3]


@isolated
def test_room_for_two_saves_is_enough_for_an_early_one_too(folder, tmp_path):
    shell(f"mount -t tmpfs -o size=4M none {folder.parent}")
    run_a_day(folder)
    with SteeredJob(folder) as job:
        job.publish(2)
        job.warn()
        job.await_saying("saved 1 name")
        job.publish(3)
        job.end()
    assert days_in(folder) == [2, 3] and "No space" not in job.said()


@contextlib.contextmanager
def early_save_of_day_1(worker, folder, stall_seconds):
    """It has written all its files, and the disk then takes so long to give them their name."""
    need("strace")
    worker.publish("ocean", (1, []))
    words = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=/^rename"]
    words += [f"-einject=/^rename:delay_enter={stall_seconds}s:when=1"]
    words += [MOORINGS, "save", "--as-checkpoint", "--early", f"--node={worker.address}", folder]
    with subprocess.Popen(words, stdin=subprocess.PIPE) as early:
        try:
            eventually(lambda: any(folder.glob("*/manifest.json")), 60)
            yield early
        finally:
            early.kill()


def test_an_early_save_goes_on_if_the_command_ends_with_the_same_names(a, folder):
    with early_save_of_day_1(a, folder, 2) as early:
        early.stdin.close()
        assert early.wait(60) == 0
    assert days_in(folder) == [1]


def test_it_gives_way_to_the_last_if_they_have_changed(a, folder):
    with early_save_of_day_1(a, folder, 600) as early:
        a.publish("ocean", (2, []))
        (saver,) = psutil.Process(early.pid).children()
        early.stdin.close()
        eventually(lambda: is_gone(saver.pid), 60)
    said = command("save", "--as-checkpoint", f"--node={a.address}", folder).stderr
    assert days_in(folder) == [2] and not said
