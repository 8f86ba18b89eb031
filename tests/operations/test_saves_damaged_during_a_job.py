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
