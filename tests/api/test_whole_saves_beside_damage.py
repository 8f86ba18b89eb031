"""A save with no prefix, beside another run's damaged one."""

import contextlib
import os

import pytest

import moorings
from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_whole_save_does_not_excuse_damage_to_another_runs_prefix(job, tmp_path):
    air, ocean = job(), job()
    air.publish("air/day", 10)
    air.save(folder := tmp_path / "saves")
    ocean.publish("ocean/day", 10)
    ocean.save(folder, "ocean/")
    os.truncate(folder / "save-000002" / "manifest.json", 100)
    air.save(folder)
    with contextlib.suppress(moorings.Refused):
        demand("ocean/day" in (names := job().load(folder)), names)
