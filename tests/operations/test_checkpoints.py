"""`moorings run --checkpoint`. `slurm_jobs.py` has it under a real Slurm."""

import os
import signal
import subprocess
import sys

import pytest

from support import MOORINGS, ROOT, command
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
