"""`moorings run --checkpoint`: jobs that follow one another in one directory."""

import contextlib
import fcntl
import os
import pty
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psutil
import pytest

import moorings
from support import MOORINGS, ROOT, command, demand, eventually
from support.checkpointed_jobs import Job, at_terminal, saved_day
from support.network import isolated, shell
from support.toolchain import MPI_SETTINGS, PROGRAMS, need

COUNT = [sys.executable, PROGRAMS / "count_runs.py"]


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "checkpoint"


def run(folder, *words, hosts=2):
    return command("run", f"--hosts={hosts}", f"--checkpoint={folder}", *words, check=False)


def saves(folder):
    return sorted(set(os.listdir(folder)) - {"moorings.lock"})


def test_each_run_goes_on_from_the_last_that_succeeded(folder):
    runs = [
        run(folder, *COUNT, code, hosts=hosts)
        for code, hosts in zip("0300", (2, 2, 1, 3), strict=True)
    ]
    said = [(done.stdout, done.returncode) for done in runs]
    assert said == [("run 1\n", 0), ("run 2\n", 3), ("run 2\n", 0), ("run 3\n", 0)]
    assert saves(folder) == ["save-000002", "save-000003"]


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM])
@pytest.mark.parametrize("send", [os.kill, os.killpg])
def test_a_command_that_a_signal_ends_is_saved(folder, number, send):
    words = [MOORINGS, "run", "--hosts=2", f"--checkpoint={folder}", *COUNT, "wait"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, process_group=0) as process:
        assert process.stdout.readline() == b"run 1\n"
        send(process.pid, number)
        assert process.wait(60) == 128 + number
    assert run(folder, *COUNT, "0").stdout == "run 2\n"


def test_removed_names_stay_removed_and_the_last_save_that_had_any_is_kept(folder, a):
    run(folder, *COUNT, "0")
    assert run(folder, MOORINGS, "unpublish", "runs").returncode == 0
    assert a.load(folder) == []
    done = run(folder, "true")
    assert done.returncode == 0 and "nothing is published" in done.stderr
    assert saves(folder) == ["save-000001", "save-000002"]
    assert a.load(folder / "save-000001") == ["runs"]


@pytest.mark.parametrize(
    "file, cause", [("save-000001/names.bin", "checksum"), ("output.nc", "something else")]
)
def test_a_checkpoint_that_cannot_be_used_keeps_the_command_from_running(folder, file, cause):
    run(folder, *COUNT, "0")
    (folder / file).write_text("tide")
    done = run(folder, *COUNT, "0")
    assert (done.returncode, done.stdout) == (125, "") and cause in done.stderr


def test_a_run_whose_save_fails_does_not_succeed(folder, monkeypatch):
    monkeypatch.setenv("MOORINGS_SAVE_PATIENCE", "1")
    done = run(folder, "sh", "-c", '"$1" "$2" 0 && rm -r "$0" && touch "$0"', folder, *COUNT)
    assert (done.returncode, done.stdout) == (125, "run 1\n") and "not saved" in done.stderr


def test_coupled_models_that_are_stopped_go_on_with_other_hosts_and_match_bit_for_bit(a, tmp_path):
    need("mpirun")

    def started(folder, hosts, ranks, until):
        words = [MOORINGS, "run", f"--hosts={hosts}", f"--checkpoint={tmp_path / folder}"]
        words += ["mpirun", "-n", str(ranks), sys.executable, "-m", "mpi4py"]
        words += [ROOT / "examples/coupled/coupled.py", f"--until={until}"]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE}
        return subprocess.Popen(words, env=os.environ | MPI_SETTINGS, text=True, **pipes)

    with started("broken", hosts=3, ranks=5, until=10**9) as job:
        assert "day 5\n" in job.stdout
        job.send_signal(signal.SIGUSR1)
        job.communicate(timeout=120)
    a.load(tmp_path / "broken")
    last = a.lookup("state")["day"]
    said = {}
    for folder, hosts, ranks in ("broken", 2, 3), ("unbroken", 1, 2):
        with started(folder, hosts, ranks, until=last + 10) as job:
            said[folder] = job.stdout.read().splitlines()
        assert job.returncode == 0
    assert last >= 5 and said["broken"][0] == f"day {last + 1}"
    assert said["unbroken"][0] == "day 1"
    assert said["broken"][-1] == said["unbroken"][-1] and "SHA-256" in said["broken"][-1]


# A job whose values have survived saves them, whatever has gone wrong around it.


@pytest.fixture
def folder_on_a_disk(tmp_path):
    return tmp_path / "disk" / "saves"


@pytest.fixture
def job(folder_on_a_disk, tmp_path):
    with contextlib.ExitStack() as stack:

        def start(*options, folder=folder_on_a_disk, **more):
            output = tmp_path / f"said-{os.urandom(4).hex()}"
            started = stack.enter_context(Job(folder, output, *options, **more))
            stack.callback(started.kill)
            return started

        yield start


def test_a_job_that_ends_after_its_successors_does_not_take_the_run_back(job, folder_on_a_disk):
    stale = job()
    for _ in range(2):
        job().end()
    stale.end(125)
    assert "aside-000001" in stale.said()
    assert (saved_day(folder_on_a_disk), saved_day(folder_on_a_disk / "aside-000001")) == (2, 1)


@isolated
def test_room_for_two_saves_is_enough_and_less_fails_at_the_start(job, folder_on_a_disk, tmp_path):
    (disk := folder_on_a_disk.parent).mkdir()
    shell(f"mount -t tmpfs -o size=4M none {disk}")
    for _ in range(3):
        job().end()
    (folder_on_a_disk / "save-000002").rename(disk / "kept")
    (cramped := job()).end(125)
    assert cramped.day == 0 and "make room for two saves" in cramped.said()
    with pytest.raises(OSError, match="No space"):
        (disk / "filler").write_bytes(bytes(4 << 20))
    (first := job(folder=disk / "fresh")).end(125)
    assert first.day == 0 and saved_day(folder_on_a_disk) == 3


@pytest.mark.parametrize("limit, lack", [("size=3M", "bytes"), ("nr_inodes=800", "files")])
@isolated
def test_the_room_for_small_values_is_counted_in_blocks_and_files(
    job, folder_on_a_disk, tmp_path, limit, lack
):
    (disk := folder_on_a_disk.parent).mkdir()
    shell(f"mount -t tmpfs -o {limit} none {disk}")
    job(tiles=(500, 100)).end()
    (cramped := job(tiles=(500, 100))).end(125)
    assert cramped.day == 0 and f"more {lack}, and its last save took" in cramped.said()


@isolated
def test_a_reader_cannot_keep_the_last_save_from_its_room(
    job, folder_on_a_disk, monkeypatch, tmp_path
):
    monkeypatch.setenv("MOORINGS_SAVE_PATIENCE", "5")
    (disk := folder_on_a_disk.parent).mkdir()
    shell(f"mount -t tmpfs -o size=4M none {disk}")
    for _ in range(2):
        job().end()
    with open(folder_on_a_disk / "save-000001" / "manifest.json") as manifest:
        fcntl.flock(manifest, fcntl.LOCK_SH)
        job().end()
    assert saved_day(folder_on_a_disk) == 3


@pytest.mark.parametrize("lets_go", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_the_last_save_waits_for_the_lock_unless_its_holder_stands_still(
    job, folder_on_a_disk, lets_go
):
    running = job()
    with open(folder_on_a_disk / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        running.end_until_it_says("under way")
        if lets_go:
            lock.close()
        running.end()
    assert saved_day(folder_on_a_disk) == 1


def test_a_job_that_starts_during_a_save_goes_on_from_it(job, folder_on_a_disk, tmp_path):
    job().end()
    unfinished = (folder_on_a_disk / "save-000001").rename(folder_on_a_disk / f"partial-{0:016}")
    with ThreadPoolExecutor() as pool, open(folder_on_a_disk / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        second = pool.submit(job)
        eventually(lambda: any("under way" in it.read_text() for it in tmp_path.glob("said-*")), 60)
        unfinished.rename(folder_on_a_disk / "save-000001")
    assert second.result().day == 2


def test_whoever_can_only_read_the_directory_cannot_open_its_lock(job, folder_on_a_disk):
    folder_on_a_disk.mkdir(0o755, parents=True)
    (lock := folder_on_a_disk / "moorings.lock").touch()
    lock.chmod(0o644)
    job().end()
    assert lock.stat().st_mode & 0o777 == 0o600


def test_only_its_owner_can_change_a_save_whatever_the_umask(job, folder_on_a_disk):
    job(before=["sh", "-c", 'umask 0; exec "$@"', "-"]).end()
    assert [
        path
        for path in [folder_on_a_disk, *folder_on_a_disk.rglob("*")]
        if path.stat().st_mode & 0o022
    ] == []


def test_the_last_save_goes_through_another_node_if_the_first_has_died(job, folder_on_a_disk):
    (running := job("--hosts=3")).node(0).kill()
    running.end()
    assert saved_day(folder_on_a_disk) == 1


@pytest.mark.parametrize("silent", [pytest.param(0, marks=pytest.mark.slow), 1])
def test_the_last_save_does_without_a_silent_host_that_none_can_replace(
    job, folder_on_a_disk, silent
):
    node = (running := job("--hosts=2", "--expel-after=5")).node(silent)
    with moorings.connect(next(it for it in node.cmdline() if it.endswith(".sock"))) as worker:
        worker.publish("ice", worker.put(bytes(1 << 20)))
    node.suspend()
    running.end()
    assert saved_day(folder_on_a_disk) == 1


def test_stray_files_do_not_fail_the_last_save_nor_hidden_ones_the_next_job(job, folder_on_a_disk):
    for stray in ".DS_Store", "output.nc":
        running = job()
        (folder_on_a_disk / stray).touch()
        running.end()
    assert saved_day(folder_on_a_disk) == 2 and (folder_on_a_disk / "output.nc").exists()


def test_the_nodes_outlive_a_sigterm_to_every_process_until_they_are_saved(job, folder_on_a_disk):
    running = job()
    for process in [running, *running.family()]:
        process.terminate()
    assert running.stdout.readline() == "SIGTERM\n"
    running.end()
    assert saved_day(folder_on_a_disk) == 1


def test_the_last_save_needs_no_working_directory(job, folder_on_a_disk, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    running = job(folder="../disk/saves", cwd=scratch)
    scratch.rmdir()
    running.end()
    assert saved_day(folder_on_a_disk) == 1


def test_the_last_save_needs_no_command_but_the_one_that_the_job_began_with(
    job, folder_on_a_disk, tmp_path
):
    (tmp_path / "python3").symlink_to(sys.executable)
    program = shutil.copy(MOORINGS, tmp_path)
    running = job(before=["env", f"PYTHONPATH={os.pathsep.join(sys.path)}"], program=program)
    os.replace(shutil.copy("/bin/false", tmp_path), program)
    running.end()
    assert saved_day(folder_on_a_disk) == 1


def test_many_small_values_are_saved_and_loaded_with_few_open_files(job, folder_on_a_disk):
    for _ in range(2):
        job(tiles=(3000, 600), before=["prlimit", "--nofile=200"]).end()
    assert saved_day(folder_on_a_disk) == 2


@pytest.mark.parametrize("remedy", ["mend", "save elsewhere"])
def test_the_nodes_stay_up_after_every_try_has_failed(job, folder_on_a_disk, tmp_path, remedy):
    keyboard, terminal = pty.openpty()
    running = job(before=at_terminal(terminal))
    folder_on_a_disk.rename(tmp_path / "moved")
    folder_on_a_disk.touch()
    running.end_until_it_says("OTHER_DIR")
    if remedy == "mend":
        folder_on_a_disk.unlink()
        running.end()
    else:
        node = running.said().partition("`moorings save ")[2].split()[0]
        command("save", node, folder_on_a_disk := tmp_path / "elsewhere")
        os.write(keyboard, b"\x03")
        running.end(128 + signal.SIGINT)
    os.close(keyboard)
    os.close(terminal)
    assert saved_day(folder_on_a_disk) == 1


# A job that only looks at the checkpoint of a running model.


def job_command(folder):
    return [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}", "--"]


def test_a_job_that_changes_nothing_is_no_rival(a, tmp_path):
    folder = tmp_path / "saves"
    model = [*job_command(folder), sys.executable, PROGRAMS / "one_more_day.py", "1", "1"]
    subprocess.run(model, input=b"", check=True)
    with subprocess.Popen(model, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as running:
        assert int(running.stdout.readline()) == 2
        subprocess.run([*job_command(folder), "true"], check=True)
    a.load(folder)
    demand(a.lookup("ocean")[0] == 2, f"day 1, and the model's job gave {running.returncode}")


# A job that starts while its predecessor saves.

READ = "import moorings; print(moorings.connect().lookup('day'))"


def test_a_job_that_waits_for_a_save_goes_on_from_it(a, tmp_path):
    folder, pipe = tmp_path / "saves", subprocess.PIPE
    for day in 10, 20:
        a.publish("day", day)
        subprocess.run(
            [MOORINGS, "save", "--as-checkpoint", f"--node={a.address}", folder], check=True
        )
    # The second save is put back to just before its last rename.
    unfinished = (folder / "save-000002").rename(tmp_path / "unfinished")
    with open(folder / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        words = [*job_command(folder), sys.executable, "-c", READ]
        with subprocess.Popen(words, stdout=pipe, stderr=pipe, text=True) as successor:
            assert any("under way" in line for line in successor.stderr)
            unfinished.rename(folder / "save-000002")
            lock.close()
            day, _ = successor.communicate(timeout=60)
    demand(day != "10\n", "it began at day 10, once day 20 was saved")


# A job that starts while its predecessor's last save waits for a sync.
@pytest.mark.slow
def test_a_job_does_not_start_from_the_save_before_one_that_stalls(tmp_path):
    with Job(folder := tmp_path / "saves", tmp_path / "first") as first:
        first.end()
    unfinished = (folder / "save-000001").rename(folder / f"partial-{0:016}")
    with ThreadPoolExecutor() as pool, open(folder / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        wait([starting := pool.submit(Job, folder, tmp_path / "second")], 45)
        unfinished.rename(folder / "save-000001")
    with starting.result() as second:
        demand(second.day != 1, second.said())


# Jobs follow one another in one directory, and each meets a fault at about the time of its save.
#
# After each, the directory must load, the run must not have gone back, and a job whose values
# survived must have saved them. The disk has room for only two saves and one that is set aside.

TILES = (64, 1 << 15)
SAVE_MIB = 16


def tell(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Chain:
    def __init__(self, seed, tmp_path):
        self.random, self.tmp_path, self.day = random.Random(seed), tmp_path, 0
        self.disk = tmp_path / "disk"
        self.disk.mkdir()
        shell(f"mount -t tmpfs -o size={SAVE_MIB * 7 // 2}M none {self.disk}")
        self.folder = self.disk / "saves"

    def start(self):
        output = self.tmp_path / f"said-{self.random.random()}"
        job = Job(self.folder, output, "--hosts=3", tiles=TILES)
        assert job.day == self.day + 1, job.said()
        return job

    def add_job(self, fault):
        self.job = job = self.start()
        self.node = job.node(self.random.randrange(3))
        self.socket = next(it for it in self.node.cmdline() if it.endswith(".sock"))
        self.everyone = [psutil.Process(job.pid), *job.family()]
        fault(self)
        if fault is Chain.kill_the_job:
            job.wait()
            assert (day := saved_day(self.folder)) in (self.day, job.day)
            assert job.returncode or day == job.day
            self.day = day
        elif fault is Chain.be_overtaken:
            job.end(125)
            (aside,) = self.folder.glob("aside-*")
            assert (saved_day(aside), saved_day(self.folder)) == (job.day, self.day)
            shutil.rmtree(aside)
        else:
            assert job.wait(200) in (0, 128 + signal.SIGUSR1), job.said()
            self.day += 1
            assert saved_day(self.folder) == self.day, job.said()
        job.stdout.close()

    def approach_the_save(self):
        self.job.stdin.close()
        time.sleep(self.random.uniform(0, 0.08))

    def warn(self):
        self.approach_the_save()
        tell(self.everyone, signal.SIGUSR1)

    def terminate_all(self):
        tell(self.everyone, signal.SIGTERM)
        assert self.job.stdout.readline() == "SIGTERM\n"
        self.approach_the_save()

    def kill_a_node(self):
        self.approach_the_save()
        tell([self.node], signal.SIGKILL)

    def kill_the_job(self):
        self.approach_the_save()
        self.job.kill()
        # Its save can outlive it, but not its nodes.
        eventually(lambda: not os.path.exists(self.socket), 60)
        with open(self.folder / "moorings.lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)

    def kill_the_writers(self):
        self.job.stdin.close()
        until = time.monotonic() + self.random.uniform(0.1, 1)
        while time.monotonic() < until:
            with contextlib.suppress(psutil.NoSuchProcess):
                tell(set(self.job.family()) - set(self.everyone), signal.SIGKILL)

    def pause(self):
        self.approach_the_save()
        tell(some := self.random.choice([[self.node], self.everyone]), signal.SIGSTOP)
        time.sleep(self.random.uniform(0, 2))
        tell(some, signal.SIGCONT)

    def fill_the_disk(self):
        self.approach_the_save()
        until = time.monotonic() + self.random.uniform(0.1, 1)
        with open(self.disk / "filler", "wb", buffering=0) as filler:
            while time.monotonic() < until:
                with contextlib.suppress(OSError):
                    filler.write(bytes(1 << 20))
            filler.truncate(0)

    def save_meanwhile(self):
        with subprocess.Popen([MOORINGS, "save", f"--node={self.socket}", self.folder]):
            self.approach_the_save()

    def be_overtaken(self):
        tell(self.everyone, signal.SIGSTOP)
        for _ in range(2):
            with self.start() as successor:
                successor.end()
            self.day += 1
        tell(self.everyone, signal.SIGCONT)


FAULTS = [
    Chain.warn,
    Chain.terminate_all,
    Chain.kill_a_node,
    Chain.kill_the_job,
    Chain.kill_the_writers,
    Chain.pause,
    Chain.fill_the_disk,
    Chain.save_meanwhile,
    Chain.be_overtaken,
]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
@isolated
def test_a_run_never_goes_back_and_every_job_that_survives_is_saved(seed, tmp_path):
    chain = Chain(seed, tmp_path)
    chain.add_job(Chain.approach_the_save)
    for fault in chain.random.sample(2 * FAULTS, 2 * len(FAULTS)):
        print("day", chain.day, fault.__name__, flush=True)
        chain.add_job(fault)
