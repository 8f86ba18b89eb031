"""A save whose manifest can't be read while its successor is made."""

import pytest

from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_manifest_that_comes_back_revives_no_removed_name(job, tmp_path):
    (first := job()).publish("day-10", 10)
    first.save(folder := tmp_path / "saves")
    (second := job()).load(folder)
    second.publish("day-20", 20)
    second.unpublish("day-10")
    away = (manifest := folder / "save-000001/manifest.json").rename(tmp_path / "away")
    second.save(folder)
    if manifest.parent.exists():
        away.rename(manifest)
    demand((names := job().load(folder)) == ["day-20"], names)
