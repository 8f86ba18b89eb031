"""Branches after a mixed load."""

import contextlib

import pytest

import moorings
from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_two_branches_of_a_save_loaded_in_part_are_not_mixed(job, tmp_path):
    whole, ocean, successor, stale = job(), job(), job(), job()
    whole.publish("ocean/state", 10)
    whole.publish("air/day-10", 10)
    whole.save(folder := tmp_path / "saves")
    ocean.publish("ocean/state", 1)
    ocean.save(folder, "ocean/")
    for worker, day in (successor, 40), (stale, 20):
        worker.load(folder)
        worker.unpublish("air/day-10")
        worker.publish(f"air/day-{day}", day)
    successor.save(folder, "air/")
    with contextlib.suppress(moorings.Refused):
        stale.save(folder, "air/")
    demand((names := job().load(folder)).count("air/day-20") == 0, names)
