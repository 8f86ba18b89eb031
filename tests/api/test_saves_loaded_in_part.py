"""A save of which another run's hides a part."""

import pytest

from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_save_stays_if_another_run_hid_some_of_its_names(job, tmp_path):
    folder = tmp_path / "saves"
    first, fresh, third = job(), job(), job()
    for name in "air/day", "ocean/day":
        first.publish(name, 400)
    first.save(folder)
    fresh.publish("ocean/day", 1)
    fresh.save(folder, "ocean/")
    third.load(folder)
    third.save(folder)
    demand((folder / "save-000001").exists(), "the only save of the ocean's day 400 is gone")
