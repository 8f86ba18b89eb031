"""Names removed before archiving."""

import pytest

from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_an_archive_does_not_bring_back_a_removed_name(job, tmp_path):
    first, second, archive = job(), job(), tmp_path / "archive"
    first.publish("sst/day-10", 10)
    first.save(folder := tmp_path / "saves")
    first.save(archive)
    second.load(folder)
    second.unpublish("sst/day-10")
    second.publish("sst/day-20", 20)
    second.save(folder)
    second.save(archive)
    demand((names := job().load(archive)) == ["sst/day-20"], names)
