"""An analysis that saves its own prefix to a model's directory."""

import pytest


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_save_with_no_name_in_common_is_no_rival(job, tmp_path):
    model, analysis = job(), job()
    model.publish("ocean/day", 10)
    model.save(folder := tmp_path / "saves")
    analysis.load(folder)
    model.save(folder)
    analysis.publish("diag/mean", 3.5)
    analysis.save(folder, "diag/")
    assert job().load(folder) == ["diag/mean", "ocean/day"]
    model.save(folder)
    assert job().load(folder) == ["diag/mean", "ocean/day"]
