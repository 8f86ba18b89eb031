"""Which of a directory's saves a cluster may pass over or remove, and which are its rivals."""

import shutil

import pytest

import moorings
from support.sample_save import edit_manifest

from .test_lineage_of_saves import folder as folder
from .test_lineage_of_saves import job as job
from .test_lineage_of_saves import loaded, save


def assert_is_set_aside(stale, folder, prefix=""):
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        save(stale, folder, {"ocean/day": 20}, prefix)


def test_a_save_that_was_seen_is_no_rival_once_its_files_have_gone(job, folder):
    for day in 40, 10:
        save(job(), folder, {"day": day})
    (third := job()).load(folder)
    for file in folder.glob("save-000001/*"):
        file.unlink()
    save(third, folder, {"day": 20})
    assert loaded(job(), folder) == {"day": 20}


def test_an_unreadable_save_is_a_rival_of_a_job_that_loaded_a_copy(job, folder, tmp_path):
    save(successor := job(), folder, {"ocean/day": 10})
    (stale := job()).load(shutil.copytree(folder, tmp_path / "staged"))
    save(successor, folder, {"ocean/day": 40})
    for file in folder.glob("*/*.json"):
        file.unlink()
    assert_is_set_aside(stale, folder)


def test_a_repeated_save_is_as_new_as_its_making(job, folder, tmp_path):
    save(successor := job(), tmp_path / "start", {"ocean/day": 10})
    save(successor, tmp_path / "scratch", {"ocean/day": 40})
    (stale := job()).load(tmp_path / "start")
    successor.save(folder)
    assert_is_set_aside(stale, folder)


def test_a_first_save_of_one_prefix_does_not_see_anothers_rival(job, folder, tmp_path):
    save(successor := job(), tmp_path / "scratch", {"ocean/day": 10}, "ocean/")
    (stale := job()).load(tmp_path / "scratch")
    save(successor, folder, {"ocean/day": 40}, "ocean/")
    save(stale, folder, {"log/day": 20}, "log/")
    assert_is_set_aside(stale, folder, "ocean/")


def test_a_load_of_one_prefix_by_its_path_does_not_see_anothers_rival(job, folder):
    save(successor := job(), folder, {"mesh/cells": 1}, "mesh/")
    save(successor, folder, {"ocean/day": 10}, "ocean/")
    (stale := job()).load(folder)
    save(successor, folder, {"ocean/day": 40}, "ocean/")
    stale.load(folder / "save-000001")
    assert_is_set_aside(stale, folder, "ocean/")


@pytest.mark.parametrize("has_loaded", ["the directory", "a copy"])
@pytest.mark.parametrize("mesh, ocean", [("", ""), ("", "ocean/"), ("mesh/", "")])
def test_a_load_by_path_does_not_see_the_rival_of_other_names(
    job, folder, tmp_path, mesh, ocean, has_loaded
):
    save(job(), folder, {"mesh/cells": 1}, mesh)
    save(successor := job(), folder, {"ocean/day": 10}, ocean)
    start = shutil.copytree(folder, tmp_path / "copy") if has_loaded == "a copy" else folder
    (stale := job()).load(start)
    save(successor, folder, {"ocean/day": 40}, ocean)
    stale.load(folder / "save-000001")
    assert_is_set_aside(stale, folder, ocean)


def test_going_on_from_one_prefix_that_was_set_aside_takes_no_other_back(job, folder):
    save(successor := job(), folder, {"air/day": 10, "ocean/day": 10})
    (stale := job()).load(folder)
    save(successor, folder, {"air/day": 40, "ocean/day": 40})
    with pytest.raises(moorings.Refused):
        save(stale, folder, {"air/day": 20}, "air/")
    stale.load(folder / "aside-000001")
    stale.save(folder, "air/")
    assert_is_set_aside(stale, folder, "ocean/")
    assert loaded(job(), folder) == {"air/day": 20, "ocean/day": 40}


@pytest.mark.parametrize("prefix", ["", "ocean/"])
def test_a_job_that_was_overtaken_can_go_back_to_an_earlier_save(job, folder, tmp_path, prefix):
    save(first := job(), folder, {"ocean/day-10": 10}, prefix)
    kept = shutil.copytree(folder / "save-000001", tmp_path / "kept")
    (second := job()).load(folder)
    save(second, folder, {"ocean/day-40": 40}, prefix)
    first.load(kept.rename(folder / "save-000001"))
    save(first, folder, {"ocean/day-20": 20})
    assert loaded(job(), folder) == {"ocean/day-10": 10, "ocean/day-20": 20}


def test_an_archive_that_missed_a_save_does_not_bring_back_a_removed_name(job, folder, tmp_path):
    """These are the calls of `results`, with other names."""
    save(first := job(), folder, {"day-10": 1})
    first.unpublish("day-10")
    save(first, tmp_path / "scratch", {"day-20": 2})
    (second := job()).load(tmp_path / "scratch")
    save(second, folder, {"day-30": 3})
    with pytest.raises(moorings.Refused, match="save-000001.*day-10"):
        job().load(folder)
    shutil.rmtree(folder / "save-000001")
    assert job().load(folder) == ["day-20", "day-30"]


@pytest.fixture
def results(job, folder, tmp_path):
    """It has a dataset, and then a save by a job that loaded only its maker's other one."""
    save(maker := job(), folder, {"observations": 1})
    maker.unpublish("observations")
    save(maker, tmp_path / "mesh", {"mesh": 2})
    (model := job()).load(tmp_path / "mesh")
    save(model, folder, {"forecast": 3})
    return folder


def test_loading_one_dataset_gives_no_right_to_remove_its_makers_other(job, results, capfd):
    (later := job()).load(results / "save-000002")
    later.save(results)
    assert "save-000001" in capfd.readouterr().err
    assert loaded(job(), results / "save-000001") == {"observations": 1}


@pytest.mark.parametrize("lists_its_doubts", [True, False])
def test_loading_one_dataset_does_not_hide_its_makers_other(job, results, lists_its_doubts):
    if not lists_its_doubts:
        manifest = results / "save-000002" / "manifest.json"
        assert edit_manifest(manifest, rb'"doubted":\[\[.*?\]\],', b"") == 1
    with pytest.raises(moorings.Refused, match="save-000001.*observations.*save-000002"):
        (later := job()).load(results)
    assert later.published() == []
    for path in sorted(results.glob("save-*")):
        later.load(path)
    later.save(results)
    assert job().load(results) == ["forecast", "mesh", "observations"]


def test_a_run_that_starts_afresh_ends_no_doubt(job, results):
    save(job(), results, {"forecast": 4})
    shutil.rmtree(results / "save-000002")
    with pytest.raises(moorings.Refused, match="save-000001.*observations"):
        job().load(results)
