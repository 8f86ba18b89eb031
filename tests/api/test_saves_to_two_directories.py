"""A run that keeps a second copy of its checkpoint."""

import pytest


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_runs_earlier_save_in_another_directory_is_no_rival(job, tmp_path):
    for day in 10, 20:
        worker = job()
        if day > 10:
            worker.load(tmp_path / "scratch")
        worker.publish("day", day)
        worker.save(tmp_path / "scratch")
        worker.save(tmp_path / "archive")
    (last := job()).load(tmp_path / "archive")
    assert last.lookup("day") == 20
