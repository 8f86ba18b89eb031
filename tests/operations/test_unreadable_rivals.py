"""A stale job that can't read its successor's save."""

import contextlib

import pytest

import moorings
from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_stale_job_does_not_win_over_a_save_that_it_cannot_read(job, tmp_path):
    (stale := job()).publish("day", 10)
    stale.save(folder := tmp_path / "saves")
    (successor := job()).load(folder)
    successor.publish("day", 40)
    successor.save(folder)
    away = (manifest := folder / "save-000002/manifest.json").rename(tmp_path / "away")
    stale.publish("day", 20)
    with contextlib.suppress(moorings.Error):
        stale.save(folder)
    away.rename(manifest)
    (reader := job()).load(folder)
    demand((day := reader.lookup("day")) == 40, day)
