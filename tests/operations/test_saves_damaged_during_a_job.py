"""Saves damaged during a job."""

import subprocess

import pytest

import moorings
from support import MOORINGS, demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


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
