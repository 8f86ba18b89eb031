"""Removing a name of a save that another run has hidden in part."""

import pytest

from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_name_stays_removed_though_its_save_was_loaded_in_part(job, tmp_path):
    whole, ocean, air = job(), job(), job()
    whole.publish("ocean/state", 10)
    whole.publish("air/day-10", 10)
    whole.save(folder := tmp_path / "saves")
    ocean.publish("ocean/state", 1)
    ocean.save(folder, "ocean/")
    air.load(folder)
    air.unpublish("air/day-10")
    air.publish("air/day-20", 20)
    air.save(folder, "air/")
    demand("air/day-10" not in (names := job().load(folder)), names)
