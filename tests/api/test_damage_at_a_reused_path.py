"""Damage at a reused path."""

import contextlib
import os
import shutil

import pytest

import moorings
from support import demand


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
