"""Saves of some of the names, and loads that take from several saves."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import moorings
from support import WrongAnswer, demand, eventually
from support.faults import paused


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


def test_two_branches_of_a_save_loaded_in_part_are_not_mixed(job, tmp_path):
    whole, ocean, successor, stale = job(), job(), job(), job()
    whole.publish("ocean/state", 10)
    whole.publish("air/day-10", 10)
    whole.save(folder := tmp_path / "saves")
    ocean.publish("ocean/state", 1)
    ocean.save(folder, "ocean/")
    for worker, day in (successor, 40), (stale, 20):
        worker.load(folder)
        worker.unpublish("air/day-10")
        worker.publish(f"air/day-{day}", day)
    successor.save(folder, "air/")
    with contextlib.suppress(moorings.Refused):
        stale.save(folder, "air/")
    demand((names := job().load(folder)).count("air/day-20") == 0, names)


# A job that loads one of a run's two prefixes by its path.
def test_a_save_does_not_hide_its_runs_other_prefix(job, tmp_path):
    first, second, folder = job(), job(), tmp_path / "saves"
    for prefix in "ocean/", "air/":
        first.publish(f"{prefix}day", 10)
        first.save(folder, prefix)
    second.load(folder / "save-000001")
    second.save(folder)
    demand("air/day" in (names := job().load(folder)), names)


# Removing a name of a save that another run has hidden in part.
def test_a_name_stays_removed_though_its_save_was_loaded_in_part(job, tmp_path):
    whole, ocean, air = job(), job(), job()
    whole.publish("ocean/state", 10)
    whole.publish("air/day-10", 10)
    whole.save(folder := tmp_path / "saves")
    ocean.publish("ocean/state", 1)
    ocean.save(folder, "ocean/")
    air.load(folder)
    air.unpublish("air/day-10")
    air.publish("air/day-20", 20)
    air.save(folder, "air/")
    demand("air/day-10" not in (names := job().load(folder)), names)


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


# A save of which another run's hides a part.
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


def test_a_stale_save_does_not_refill_an_emptied_prefix(job, tmp_path):
    successor, stale = job(), job()
    successor.publish("day", 10)
    successor.publish("todo/day-11", 11)
    successor.save(folder := tmp_path / "saves")
    stale.load(folder)
    successor.unpublish("todo/day-11")
    successor.publish("day", 40)
    successor.save(folder)
    with contextlib.suppress(moorings.Refused):
        stale.save(folder, "todo/")
    demand("todo/day-11" not in (names := job().load(folder)), names)


# Damage to one prefix's save, while another prefix goes on being saved.
def test_a_save_of_another_prefix_does_not_excuse_damage(a, tmp_path):
    folder = tmp_path / "saves"
    for prefix in "ocean/", "air/":
        a.publish(f"{prefix}day", 400)
        a.save(folder, prefix)
    (folder / "save-000001" / "manifest.json").write_text("")
    with contextlib.suppress(moorings.Refused):
        a.save(folder, "air/")
        raise WrongAnswer(a.load(folder))


# A prefix whose earlier save is damaged.
def test_a_prefix_that_was_saved_again_is_loaded_despite_its_damaged_parent(job, tmp_path):
    (worker := job()).publish("ocean/day", 10)
    worker.save(folder := tmp_path / "saves", "ocean/")
    os.truncate(folder / "save-000001" / "manifest.json", 100)
    worker.save(folder, "ocean/")
    assert (second := job()).load(folder) == ["ocean/day"]
    second.save(folder, "ocean/")
    assert job().load(folder) == ["ocean/day"]


# A save with no prefix, beside another run's damaged one.
def test_a_whole_save_does_not_excuse_damage_to_another_runs_prefix(job, tmp_path):
    air, ocean = job(), job()
    air.publish("air/day", 10)
    air.save(folder := tmp_path / "saves")
    ocean.publish("ocean/day", 10)
    ocean.save(folder, "ocean/")
    os.truncate(folder / "save-000002" / "manifest.json", 100)
    air.save(folder)
    with contextlib.suppress(moorings.Refused):
        demand("ocean/day" in (names := job().load(folder)), names)


LOAD_WITH_FEW_FILES = """
import resource, sys, moorings
with moorings.connect(sys.argv[1]) as worker:
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
    print(len(worker.load(sys.argv[2])))
"""


@pytest.mark.slow
def test_a_load_may_take_from_more_saves_than_it_may_open_files(job, start, tmp_path):
    members, folder = job(), tmp_path / "saves"
    for index in range(105):
        members.publish(f"member-{index}/state", index)
        members.save(folder, f"member-{index}/")
    address = start(1, copies=1, memory="64MiB").nodes[0].address
    words = [sys.executable, "-c", LOAD_WITH_FEW_FILES, address, folder]
    assert subprocess.check_output(words, text=True) == "105\n"


@pytest.mark.slow
def test_a_load_starts_again_if_a_save_that_it_could_not_lock_is_replaced(
    job, start, connect, tmp_path
):
    def save(index, state):
        members.publish(f"member-{index}/state", state)
        members.save(folder, f"member-{index}/")

    def locks():
        return [it for it in psutil.Process().open_files() if it.path.startswith(str(folder))]

    members, folder = job(), tmp_path / "saves"
    for index in range(66):
        save(index, "old")
    here, backup = start(2, memory="64MiB", expel_after=120).nodes
    loader = connect(here)
    with ThreadPoolExecutor(1) as pool:
        with paused(backup.pid):
            load = pool.submit(loader.load, folder)
            eventually(lambda: len(locks()) >= 64, 60)
            save(0, "new")
        assert len(load.result()) == 66
    assert loader.lookup("member-0/state") == "new" and not (folder / "save-000001").exists()
