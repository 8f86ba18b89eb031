"""After a SIGTERM the SIGKILL is near, so a job's save waits for neither its command nor a host."""

import contextlib
import os
import signal
import subprocess

import numpy as np
import psutil
import pytest

import moorings
from launching.test_run import descendants, launched, python
from support import MOORINGS, WrongAnswer, arbiter_of, command, eventually, is_gone, leave_out
from support.checkpointed_jobs import Job, SteeredJob, saved_day
from support.faults import paused
from support.network import isolated, shell
from support.open_bugs import demand_soon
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


def test_so_it_does_when_a_model_ends_and_leaves_a_plot(a, folder):
    """The launcher then says so, and does not end the early save's input."""
    with early_save_of_day_1(a, folder, 600) as early:
        a.publish("ocean", (2, []))
        (saver,) = psutil.Process(early.pid).children()
        os.write(early.stdin.fileno(), b"?")
        eventually(lambda: is_gone(saver.pid), 60)


@pytest.mark.parametrize("prefix, stall_seconds", [("", 600), ("ocean", 3)])
def test_an_early_save_does_not_fail_the_programs_own(a, folder, prefix, stall_seconds):
    with early_save_of_day_1(a, folder, stall_seconds):
        a.publish("ocean", (2, []))
        a.save(folder, prefix)
    assert saved_day(folder) == 2


def test_a_killed_save_on_the_same_host_holds_no_other_up(a, folder):
    """It would be watched for 20 s, and the launcher kills early saves itself."""
    with early_save_of_day_1(a, folder, 600) as early:
        (saver,) = psutil.Process(early.pid).children()
        saver.kill()
        eventually(lambda: is_gone(saver.pid), 60)
    trace = ["strace", "-f", "--seccomp-bpf", "-etrace=flock"]
    words = [*trace, MOORINGS, "load", "--as-checkpoint", f"--node={a.address}", folder]
    said = subprocess.run(words, capture_output=True, text=True, check=True).stderr
    assert said.count("LOCK_EX") == 1, said


TILES = """
import os, sys, numpy as np, moorings
for number, node in enumerate(os.environ["MOORINGS_NODES"].split(":")):
    worker = moorings.connect(node)
    worker.publish(f"tiles-{number}", [worker.put(np.full(1 << 13, number)) for _ in range(20)])
print("ready", flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def job_with_tiles(folder, hosts):
    """Gives the launcher and its last node. No host is expelled, so a wait for that never ends."""
    words = f"--hosts={hosts}", "--memory=64MiB", "--expel-after=3000", f"--checkpoint={folder}"
    with launched(*words, *python(TILES)) as launcher:
        assert launcher.stdout.readline(), launcher.stderr.read()
        name = f"node-{hosts - 1}.sock"
        yield launcher, next(it for it in descendants(launcher) if name in " ".join(it.cmdline()))


def assert_has_every_tile(worker, folder, hosts):
    assert [it.name for it in folder.glob("*-*")] == ["save-000001"]
    for number, name in zip(range(hosts), worker.load(folder), strict=True):
        assert [int(it.fetch().sum()) for it in worker.lookup(name)] == [number << 13] * 20


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_share_moves_as_soon_as_its_host_is_silent(a, folder, hosts):
    need("strace")
    with job_with_tiles(folder, hosts) as (launcher, node):
        # Its scribe stops as it is about to write, and so has a share when the host falls silent.
        words = ["strace", "-f", "-o/dev/null", "-etrace=/^mkdir", "-einject=/^mkdir:signal=STOP"]
        with subprocess.Popen([*words, f"-p{node.pid}"], stderr=subprocess.PIPE) as tracer:
            try:
                if b"not permitted" in tracer.stderr.readline():
                    leave_out("needs the right to trace a process")
                launcher.stdin.close()
                eventually(lambda: len(list(folder.glob("partial-*/n*"))) == hosts, 60)
                for process in (scribes := node.children()):
                    process.suspend()
            finally:
                tracer.kill()
        node.suspend()
        try:
            assert launcher.wait(90) == 0
        finally:
            for process in scribes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
        assert "is silent, so other hosts take its share" in launcher.stderr.read()
    assert_has_every_tile(a, folder, hosts)


def test_a_job_on_two_hosts_is_saved_though_one_is_silent(a, folder):
    """No host can take its place, so nothing that it owns can be held."""
    with job_with_tiles(folder, 2) as (launcher, node):
        node.suspend()
        launcher.terminate()
        assert launcher.wait(90) == 128 + signal.SIGTERM
    assert_has_every_tile(a, folder, 2)


def test_so_it_is_while_its_command_hangs(folder):
    with SteeredJob(folder) as job:
        job.publish(1)
        node = job.node(1)
        with moorings.connect(next(it for it in node.cmdline() if it.endswith(".sock"))) as worker:
            worker.publish("ocean", (2, [worker.put(np.full(1 << 15, 2))]))
        with paused(node.pid):
            job.warn()
            job.await_saying("saved 1 name")
        assert "writes them all" in job.said()
        # It has not been declared dead, so the job can go on.
        job.publish(3)
        job.end()
    assert days_in(folder) == [2, 3]


@pytest.mark.slow
def test_a_job_with_no_log_is_salvaged_without_waiting_for_its_scripts_model(folder):
    with SteeredJob(folder, '"$@"; echo never', hosts=3) as job:
        job.publish(1)
        with paused(job.node(2).pid):
            arbiter_of(job).kill()
            job.warn(send=os.killpg)
            eventually(lambda: any(folder.glob("salvaged-*")), 120, job.said)
    assert saved_day(next(folder.glob("salvaged-*"))) == 1


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6303")
def test_nor_does_its_salvage_wait_for_a_command_that_is_stuck(folder):
    with SteeredJob(folder, hosts=3) as job:
        job.publish(1)
        with paused(job.node(2).pid):
            arbiter_of(job).kill()
            job.warn(send=os.killpg)
            demand_soon(lambda: any(folder.glob("sa*-*")), 30, "nothing has been written")
