"""A run that goes back to an earlier save."""

import shutil

import pytest

from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_save_that_was_passed_over_is_not_mixed_in(job, tmp_path):
    def go_on(worker, day):
        for name in worker.published():
            worker.unpublish(name)
        worker.publish(f"sst/day-{day}", day)
        worker.save(folder)

    folder = tmp_path / "saves"
    go_on(first := job(), 10)
    kept = shutil.copytree(folder / "save-000001", tmp_path / "kept")
    go_on(first, 40)
    # As `run --checkpoint` would have left it.
    (second := job()).load(kept.rename(folder / "save-000001"))
    go_on(second, 20)
    demand((names := job().load(folder)) == ["sst/day-20"], names)
