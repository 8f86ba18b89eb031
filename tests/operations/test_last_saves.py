"""A job whose values have survived saves them, whatever has gone wrong around it."""

import contextlib
import fcntl
import os
import pty
import shutil
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import MOORINGS, command, eventually
from support.checkpointed_jobs import Job, at_terminal, saved_day
from support.network import isolated, shell


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "disk" / "saves"


@pytest.fixture
def job(folder, tmp_path):
    with contextlib.ExitStack() as stack:

        def start(*options, folder=folder, **more):
            output = tmp_path / f"said-{os.urandom(4).hex()}"
            started = stack.enter_context(Job(folder, output, *options, **more))
            stack.callback(started.kill)
            return started

        yield start


def test_a_job_that_ends_after_its_successors_does_not_take_the_run_back(job, folder):
    stale = job()
    for _ in range(2):
        job().end()
    stale.end(125)
    assert "aside-000001" in stale.said()
    assert (saved_day(folder), saved_day(folder / "aside-000001")) == (2, 1)


@isolated
def test_room_for_two_saves_is_enough_and_less_fails_at_the_start(job, folder, tmp_path):
    (disk := folder.parent).mkdir()
    shell(f"mount -t tmpfs -o size=4M none {disk}")
    for _ in range(3):
        job().end()
    (folder / "save-000002").rename(disk / "kept")
    (cramped := job()).end(125)
    assert cramped.day == 0 and "make room for two saves" in cramped.said()
    with pytest.raises(OSError, match="No space"):
        (disk / "filler").write_bytes(bytes(4 << 20))
    (first := job(folder=disk / "fresh")).end(125)
    assert first.day == 0 and saved_day(folder) == 3


@isolated
def test_a_reader_cannot_keep_the_last_save_from_its_room(job, folder, monkeypatch, tmp_path):
    monkeypatch.setenv("MOORINGS_SAVE_PATIENCE", "5")
    (disk := folder.parent).mkdir()
    shell(f"mount -t tmpfs -o size=4M none {disk}")
    for _ in range(2):
        job().end()
    with open(folder / "save-000001" / "manifest.json") as manifest:
        fcntl.flock(manifest, fcntl.LOCK_SH)
        job().end()
    assert saved_day(folder) == 3


@pytest.mark.parametrize("lets_go", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_the_last_save_waits_for_the_lock_unless_its_holder_stands_still(job, folder, lets_go):
    running = job()
    with open(folder / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        running.end_until_it_says("under way")
        if lets_go:
            lock.close()
        running.end()
    assert saved_day(folder) == 1


def test_a_job_that_starts_during_a_save_goes_on_from_it(job, folder, tmp_path):
    job().end()
    unfinished = (folder / "save-000001").rename(folder / f"partial-{0:016}")
    with ThreadPoolExecutor() as pool, open(folder / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        second = pool.submit(job)
        eventually(lambda: any("under way" in it.read_text() for it in tmp_path.glob("said-*")), 60)
        unfinished.rename(folder / "save-000001")
    assert second.result().day == 2


def test_whoever_can_only_read_the_directory_cannot_open_its_lock(job, folder):
    folder.mkdir(0o755, parents=True)
    (lock := folder / "moorings.lock").touch()
    lock.chmod(0o644)
    job().end()
    assert lock.stat().st_mode & 0o777 == 0o600


def test_only_its_owner_can_change_a_save_whatever_the_umask(job, folder):
    job(before=["sh", "-c", 'umask 0; exec "$@"', "-"]).end()
    assert [path for path in [folder, *folder.rglob("*")] if path.stat().st_mode & 0o022] == []


def test_the_last_save_goes_through_another_node_if_the_first_has_died(job, folder):
    (running := job("--hosts=3")).node(0).kill()
    running.end()
    assert saved_day(folder) == 1


@pytest.mark.parametrize("silent", [pytest.param(0, marks=pytest.mark.slow), 1])
def test_the_last_save_does_without_a_silent_host_that_none_can_replace(job, folder, silent):
    node = (running := job("--hosts=2", "--expel-after=5")).node(silent)
    with moorings.connect(next(it for it in node.cmdline() if it.endswith(".sock"))) as worker:
        worker.publish("ice", worker.put(bytes(1 << 20)))
    node.suspend()
    running.end()
    assert saved_day(folder) == 1


def test_stray_files_do_not_fail_the_last_save_nor_hidden_ones_the_next_job(job, folder):
    for stray in ".DS_Store", "output.nc":
        running = job()
        (folder / stray).touch()
        running.end()
    assert saved_day(folder) == 2 and (folder / "output.nc").exists()


def test_the_nodes_outlive_a_sigterm_to_every_process_until_they_are_saved(job, folder):
    running = job()
    for process in [running, *running.family()]:
        process.terminate()
    assert running.stdout.readline() == "SIGTERM\n"
    running.end()
    assert saved_day(folder) == 1


def test_the_last_save_needs_no_working_directory(job, folder, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    running = job(folder="../disk/saves", cwd=scratch)
    scratch.rmdir()
    running.end()
    assert saved_day(folder) == 1


def test_the_last_save_needs_no_command_but_the_one_that_the_job_began_with(job, folder, tmp_path):
    (tmp_path / "python3").symlink_to(sys.executable)
    program = shutil.copy(MOORINGS, tmp_path)
    running = job(before=["env", f"PYTHONPATH={os.pathsep.join(sys.path)}"], program=program)
    os.replace(shutil.copy("/bin/false", tmp_path), program)
    running.end()
    assert saved_day(folder) == 1


def test_many_small_values_are_saved_and_loaded_with_few_open_files(job, folder):
    for _ in range(2):
        job(tiles=(3000, 600), before=["prlimit", "--nofile=200"]).end()
    assert saved_day(folder) == 2


@pytest.mark.parametrize("remedy", ["mend", "save elsewhere"])
def test_the_nodes_stay_up_after_every_try_has_failed(job, folder, tmp_path, remedy):
    keyboard, terminal = pty.openpty()
    running = job(before=at_terminal(terminal))
    folder.rename(tmp_path / "moved")
    folder.touch()
    running.end_until_it_says("OTHER_DIR")
    if remedy == "mend":
        folder.unlink()
        running.end()
    else:
        node = running.said().partition("`moorings save ")[2].split()[0]
        command("save", node, folder := tmp_path / "elsewhere")
        os.write(keyboard, b"\x03")
        running.end(128 + signal.SIGINT)
    os.close(keyboard)
    os.close(terminal)
    assert saved_day(folder) == 1
