"""A prefix whose earlier save is damaged."""

import os

import pytest


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_prefix_that_was_saved_again_is_loaded_despite_its_damaged_parent(job, tmp_path):
    (worker := job()).publish("ocean/day", 10)
    worker.save(folder := tmp_path / "saves", "ocean/")
    os.truncate(folder / "save-000001" / "manifest.json", 100)
    worker.save(folder, "ocean/")
    assert (second := job()).load(folder) == ["ocean/day"]
    second.save(folder, "ocean/")
    assert job().load(folder) == ["ocean/day"]
