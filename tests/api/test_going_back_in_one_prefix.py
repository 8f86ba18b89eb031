"""A job that loads one of a run's two prefixes by its path."""

import pytest

from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_save_does_not_hide_its_runs_other_prefix(job, tmp_path):
    first, second, folder = job(), job(), tmp_path / "saves"
    for prefix in "ocean/", "air/":
        first.publish(f"{prefix}day", 10)
        first.save(folder, prefix)
    second.load(folder / "save-000001")
    second.save(folder)
    demand("air/day" in (names := job().load(folder)), names)
