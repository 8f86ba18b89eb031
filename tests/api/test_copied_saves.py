"""A cluster that loads a copy of the directory to which it saves."""

import contextlib
import shutil

import pytest

import moorings
from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_cluster_that_loaded_a_copy_does_not_take_the_run_back(job, tmp_path):
    overtake(job, tmp_path, days=[40])


def test_a_cluster_that_loaded_a_copy_does_not_take_back_two_saves(job, tmp_path):
    overtake(job, tmp_path, days=[30, 40])


def overtake(job, tmp_path, days):
    folder, stale, successor, reader = tmp_path / "saves", job(), job(), job()
    successor.publish("day", 10)
    successor.save(folder)
    stale.load(shutil.copytree(folder, tmp_path / "staged"))
    for day in days:
        successor.publish("day", day)
        successor.save(folder)
    stale.publish("day", 20)
    with contextlib.suppress(moorings.Refused):
        stale.save(folder)
    reader.load(folder)
    demand((day := reader.lookup("day")) == 40, day)
