"""Saves on disks that are slow, away, damaged, unshared or without locks."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import sys
import venv
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

import moorings
from moorings.run import checkpoints
from support import MOORINGS, WrongAnswer, demand, eventually, leave_out
from support.checkpointed_jobs import Job
from support.faults import paused
from support.network import isolated
from support.toolchain import need

PUBLISH = "import os, moorings; moorings.connect().publish('day', 10)\n"


def job_command(saves, program, python=sys.executable):
    run = [python, "-m", "moorings.run", "--memory=64MiB", f"--checkpoint={saves}"]
    return [*run, "--hosts=1", "--", sys.executable, "-c", program]


def test_a_link_that_leads_nowhere_does_not_pass_for_having_no_save(a, tmp_path):
    (saves := tmp_path / "saves").symlink_to(tmp_path / "unmounted" / "ocean")
    with pytest.raises((moorings.Refused, moorings.Unavailable)):
        a.load(saves)


@pytest.mark.slow
def test_with_no_locks_a_job_that_starts_spares_a_save_under_way(tmp_path):
    need("strace")
    saves, ended = tmp_path / "saves", tmp_path / "ended"
    disk = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=flock,fsync"]
    disk.append("-einject=flock:error=ENOSYS")
    slow = [*disk, "-einject=fsync:delay_enter=1s"]
    saves.mkdir()
    with subprocess.Popen(
        [*slow, *job_command(saves, f"{PUBLISH}open({str(ended)!r}, 'w')")]
    ) as first:
        eventually(lambda: ended.exists() and any(saves.glob("partial-*")), 30)
        # Its next sync waits for strace.
        with paused(first.pid):
            subprocess.run([*disk, *job_command(saves, "raise SystemExit(1)")], timeout=60)
    demand(any(saves.glob("save-*")), f"the first job exited with {first.returncode}, unsaved")


def test_a_job_is_saved_though_its_command_was_uninstalled(tmp_path):
    saves, commands = tmp_path / "saves", tmp_path / "env" / "bin"
    venv.create(commands.parent, symlinks=True)
    (commands / "moorings").symlink_to(MOORINGS)
    packages = os.pathsep.join(str(Path(it.__file__).parents[1]) for it in (moorings, np))
    words = job_command(
        saves, f"{PUBLISH}os.remove({str(commands / 'moorings')!r})", commands / "python"
    )
    environment = os.environ | {"PYTHONPATH": packages, "PATH": os.defpath}
    code = subprocess.run(words, env=environment, timeout=60).returncode
    assert not (commands / "moorings").exists()
    demand(any(saves.glob("save-*")), f"the job exited with {code}, unsaved")


# Damage at a reused path.


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_save_does_not_excuse_another_that_took_its_parents_path(job, tmp_path):
    ocean, air = job(), job()
    ocean.publish("ocean/day", 10)
    air.publish("air/day", 10)
    ocean.save(folder := tmp_path / "saves", "ocean/")
    shutil.rmtree(folder)
    air.save(folder, "air/")
    os.truncate(max(folder.glob("save-*")) / "manifest.json", 100)
    ocean.save(folder, "ocean/")
    with contextlib.suppress(moorings.Refused):
        demand("air/day" in (names := job().load(folder)), names)


# A directory that has a hidden file, and no save yet.
def test_a_hidden_file_does_not_fail_the_first_save(a, tmp_path):
    (folder := tmp_path / "saves").mkdir()
    (folder / ".DS_Store").touch()
    with pytest.raises(moorings.NotFound):
        a.load(folder)
    a.publish("day", 1)
    assert a.save(folder) == ["day"]


# A save in which a file browser has left something.
def test_a_save_with_a_hidden_file_is_removed_or_said_to_stay(a, tmp_path, capfd):
    a.publish("day", 1)
    a.save(folder := tmp_path / "saves")
    ((first := folder / "save-000001") / ".DS_Store").touch()
    a.save(folder)
    demand(not first.exists() or first.name in capfd.readouterr().err, "it stays, unsaid")


# What a killed save leaves on a disk that has no locks.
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


# A job that starts while a save stands still on a disk that has no locks.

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


def test_a_job_waits_for_a_save_whose_lock_holds_only_on_another_host(start, tmp_path):
    """As on Lustre with `localflock`. The job's own lock succeeds, and so does that of the save."""
    need("strace")
    folder, disk = tmp_path / "saves", ["strace", "-f", "--seccomp-bpf", "-o/dev/null"]
    with moorings.connect(node := start(2).nodes[0].address) as worker:
        worker.publish("ocean", (1, []))
    stall = [*disk, "-etrace=/^rename", "-einject=/^rename:delay_enter=600s:when=1"]
    with psutil.Popen([*stall, MOORINGS, "save", f"--node={node}", folder]) as tracer:
        try:
            eventually(lambda: any(folder.glob("partial-*/manifest.json")), 60)
            (said := tmp_path / "said").touch()
            with ThreadPoolExecutor() as pool:
                elsewhere = [*disk, "-etrace=flock", "-einject=flock:retval=0"]
                starting = pool.submit(Job, folder, said, before=elsewhere)
                eventually(lambda: starting.done() or "under way" in said.read_text(), 60)
                # This is the step that the save is about to take.
                next(folder.glob("partial-*")).rename(folder / "save-000001")
        finally:
            for process in [*tracer.children(), tracer]:
                process.kill()
    with starting.result() as job:
        demand(job.day == 2, job.said())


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


# A save through a host that has lost the shared disk, and can write to its mount point.

HOST = """
    moorings=$0 disk=$1 socket=$2; shift 2
    mount -t tmpfs none "$disk" || exit
    "$moorings" node --listen=127.0.0.1:0 --memory=64MiB --socket="$socket" "$@" &
    read _
    timeout 10 "$moorings" save --node="$socket" "$disk/saves" >&2
    echo $?
    kill $!; wait
"""


def test_a_host_that_has_lost_its_mount_confirms_no_save(start, connect, tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        leave_out("needs user namespaces")
    cluster = start(2, memory="64MiB")
    worker, disk = connect(cluster.nodes[0]), tmp_path / "scratch"
    tiles = [worker.put(bytes(100_000)) for _ in range(8)]
    worker.publish("ocean", (1, tiles))
    worker.save(disk / "saves")
    worker.publish("ocean", (2, tiles))
    words = [*unshare, "sh", "-c", HOST, MOORINGS, disk, cluster.directory / "added.sock"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as host:
        assert host.stdout.readline()
        code = int(host.communicate(b"\n")[0])
    worker.load(disk / "saves")
    demand(code or worker.lookup("ocean")[0] == 2, "the save was confirmed, but is not there")


# A save whose manifest can't be read while its successor is made.
def test_a_manifest_that_comes_back_revives_no_removed_name(job, tmp_path):
    (first := job()).publish("day-10", 10)
    first.save(folder := tmp_path / "saves")
    (second := job()).load(folder)
    second.publish("day-20", 20)
    second.unpublish("day-10")
    away = (manifest := folder / "save-000001/manifest.json").rename(tmp_path / "away")
    second.save(folder)
    if manifest.parent.exists():
        away.rename(manifest)
    demand((names := job().load(folder)) == ["day-20"], names)


# Saves damaged during a job.


def test_a_job_that_changes_nothing_saves_if_its_save_is_damaged(job, tmp_path):
    (worker := job()).publish("sst", worker.put(bytes(100_000)))
    worker.save(folder := tmp_path / "saves")
    (file,) = folder.glob("save-*/n*/*.bin")
    run = [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}", "--"]
    run += ["dd", "if=/dev/urandom", f"of={file}", "count=1", "conv=notrunc"]
    subprocess.run(run, check=True)
    try:
        job().load(folder)
    except moorings.Refused as error:
        demand(False, error)


def test_hosts_that_are_still_checking_do_not_disturb_the_new_save(job, tmp_path):
    (worker := job()).publish("sst", [worker.put(bytes(20_000)) for _ in range(2000)])
    worker.save(folder := tmp_path / "saves")
    (file,) = folder.glob("save-*/n*/0.bin")
    run = [MOORINGS, "run", "--hosts=3", "--memory=64MiB", f"--checkpoint={folder}", "rm", file]
    said = subprocess.run(run, check=True, capture_output=True, text=True).stderr
    assert "panicked" not in said and "saved 1 name and 2000 values" in said


# A save that loses a file while the job that loaded it runs.
def test_a_job_that_changes_nothing_saves_if_its_save_is_no_longer_whole(a, tmp_path):
    a.publish("sst", a.put(bytes(100_000)))
    a.save(folder := tmp_path / "saves")
    run = [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}", "--"]
    subprocess.run([*run, "rm", *folder.glob("save-*/n*/*.bin")], check=True)
    assert a.load(folder) == ["sst"]


# A disk that is slow, but works.
@pytest.mark.slow
def test_a_last_save_outlasts_a_slow_sync(a, tmp_path):
    """This is what each try of `run --checkpoint` does."""
    need("strace")
    a.publish("sst", a.put(np.ones(1000)))
    disk = [
        "strace",
        "-f",
        f"-o{os.devnull}",
        "-etrace=fsync",
        "-einject=fsync:delay_enter=95s:when=1",
    ]
    save = [MOORINGS, "save", "--as-checkpoint", f"--node={a.address}", tmp_path]
    done = subprocess.run([*disk, *save], capture_output=True, text=True, timeout=280)
    demand(any(tmp_path.glob("save-*")), done.stderr)


# A stale job that can't read its successor's save.
def test_a_stale_job_does_not_win_over_a_save_that_it_cannot_read(job, tmp_path):
    (stale := job()).publish("day", 10)
    stale.save(folder := tmp_path / "saves")
    (successor := job()).load(folder)
    successor.publish("day", 40)
    successor.save(folder)
    away = (manifest := folder / "save-000002/manifest.json").rename(tmp_path / "away")
    stale.publish("day", 20)
    with contextlib.suppress(moorings.Error):
        stale.save(folder)
    away.rename(manifest)
    (reader := job()).load(folder)
    demand((day := reader.lookup("day")) == 40, day)


# A save to a path at which each host has a disk of its own.
def test_a_save_to_an_unshared_disk_is_refused_or_can_be_loaded(start, connect, tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        leave_out("needs user namespaces")
    cluster = start(1, memory="64MiB")
    (disk := tmp_path / "scratch").mkdir()
    words = [*unshare, "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', disk, MOORINGS, "node"]
    words += ["--listen=127.0.0.1:0", f"--socket={cluster.directory}/added.sock", "--memory=64MiB"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as added:
        try:
            assert added.stdout.readline()
            worker = connect(cluster.nodes[0])
            worker.publish("tiles", [worker.put(bytes(100_000)) for _ in range(8)])
            try:
                worker.save(disk / "saves")
            except moorings.NotSaved:
                return
            assert worker.load(disk / "saves") == ["tiles"]
        finally:
            added.kill()


HUNG_DISK = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=fsync"]
HUNG_DISK.append("-einject=fsync:delay_enter=600s")


def test_a_first_try_gives_up_on_a_sync_that_hangs(a, tmp_path):
    """The launcher gives it 90 s, and then tries another host."""
    need("strace")
    a.publish("day", 1)
    (folder := tmp_path / "saves").mkdir()
    save = [MOORINGS, "save", "--as-checkpoint", f"--node={a.address}", folder]
    with subprocess.Popen([*HUNG_DISK, *save, "--longest-sync=1"], stderr=subprocess.PIPE) as first:
        try:
            assert b"a sync on this host has taken over 1s" in first.stderr.readline()
        finally:
            first.kill()
    subprocess.run(save, check=True)
    assert a.load(folder) == ["day"]


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6244")
def test_a_third_host_gets_its_turn_though_the_syncs_of_two_hang(
    start, connect, tmp_path, monkeypatch
):
    """The launcher's own turns, with its 90 s cut to one."""
    need("strace")
    monkeypatch.setattr(checkpoints, "IMPATIENT", "--longest-sync=1")
    cluster = start(3, memory="64MiB")
    worker = connect(cluster.nodes[0])
    worker.publish("day", 1)
    (folder := tmp_path / "saves").mkdir()

    def gives_up(node, verb, seconds):
        save = [*HUNG_DISK, MOORINGS, *verb.split(), "--as-checkpoint", f"--node={node}", folder]
        with subprocess.Popen(save, stderr=subprocess.PIPE, process_group=0) as process:
            try:
                if has_spoken := bool(select.select([process.stderr], [], [], seconds)[0]):
                    assert b"a sync on this host has taken over 1s" in process.stderr.readline()
                return has_spoken
            finally:
                os.killpg(process.pid, signal.SIGKILL)

    def on_the_first(verb, _):
        assert gives_up(first, verb, 60)
        return 1

    def on_the_second(verb, _):
        demand(gives_up(second, verb, 6), "the second host keeps its turn")
        return 1

    first, second, third = (node.address for node in cluster.nodes)
    savers = [(first, on_the_first), (second, on_the_second), checkpoints.saver_here(third)]
    checkpoints.Checkpoint(str(folder)).save(lambda: savers, cluster.arbiter)
    assert worker.load(folder) == ["day"]
