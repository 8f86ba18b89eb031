"""A run that keeps a second copy of its checkpoint."""

import pytest

import moorings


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


def go_on(worker, day, *folders):
    for name in worker.published():
        worker.unpublish(name)
    worker.publish(f"sst/day-{day}", day)
    for folder in folders:
        worker.save(folder)


def test_an_archive_that_most_jobs_skip_has_only_the_last_save_to_it(job, tmp_path):
    scratch, archive = tmp_path / "scratch", tmp_path / "archive"
    go_on(job(), 10, scratch, archive)
    for day in 20, 30, 40:
        (worker := job()).load(scratch)
        go_on(worker, day, scratch)
    worker.save(archive)
    assert job().load(archive) == ["sst/day-40"] and len(list(archive.glob("save-*"))) == 1


def test_a_job_that_was_overtaken_does_not_take_the_archive_back(job, tmp_path):
    scratch, archive = tmp_path / "scratch", tmp_path / "archive"
    go_on(successor := job(), 10, scratch)
    (stale := job()).load(scratch)
    go_on(successor, 40, scratch, archive)
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        go_on(stale, 20, archive)
    assert job().load(archive) == ["sst/day-40"]


def test_hiding_a_run_in_one_directory_gives_no_right_to_in_another(job, tmp_path):
    scratch, archive = tmp_path / "scratch", tmp_path / "archive"
    with pytest.raises(moorings.NotFound):
        (stale := job()).load(scratch)
    go_on(job(), 10, scratch, archive)
    go_on(stale, 10, archive)
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        stale.save(scratch)


def test_an_experiment_can_be_run_again_from_its_spin_up(job, tmp_path):
    go_on(job(), 10, tmp_path / "spin-up")
    for day in 40, 20:
        (worker := job()).load(tmp_path / "spin-up")
        go_on(worker, day, tmp_path / "experiment")
    assert job().load(tmp_path / "experiment") == ["sst/day-20"]
