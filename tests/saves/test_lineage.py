"""Several clusters in one directory: which saves each may load, pass over or remove."""

import contextlib
import json
import shutil

import numpy as np
import pytest

import moorings
from support import await_stats, demand, sample_save
from support.sample_save import IN_DOUBT, RUN, edit_manifest


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "saves"


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def entries(folder):
    return sorted(path.name for path in folder.iterdir() if path.name != "moorings.lock")


def save(worker, folder, names, prefix=""):
    for name, meaning in names.items():
        worker.publish(name, meaning)
    worker.save(folder, prefix)


def loaded(worker, folder):
    return {name: worker.lookup(name) for name in worker.load(folder)}


@pytest.mark.parametrize("prefixes", [("member-10", "member-1"), ("", "")])
def test_a_save_removes_none_that_its_cluster_never_loaded(job, folder, prefixes, capfd):
    save(job(), folder, {"member-10/sst": 10}, prefixes[0])
    save(second := job(), folder, {"member-1/sst": 0}, prefixes[1])
    save(second, folder, {"member-1/sst": 1}, prefixes[1])
    assert entries(folder) == ["save-000001", "save-000003"]
    assert "did not load or make stay" in capfd.readouterr().err
    assert loaded(third := job(), folder) == {"member-10/sst": 10, "member-1/sst": 1}
    third.save(folder)
    assert entries(folder) == ["save-000004"]


def test_a_load_takes_every_prefix_that_was_saved(job, folder):
    save(first := job(), folder, {"ocean/day": 100}, "ocean/")
    save(first, folder, {"air/day": 101}, "air/")
    assert loaded(job(), folder) == {"ocean/day": 100, "air/day": 101}


def test_a_load_takes_only_the_rest_of_a_save_that_is_replaced_in_part(job, folder):
    first, second, third = job(), job(), job()
    names = {name: first.put([first.put(name)]) for name in ("air", "ocean/old", "wave")}
    save(first, folder, names)
    first.unpublish("ocean/old")
    save(first, folder, {"ocean/new": 1}, "ocean/")
    second.load(folder / "save-000002")
    second.save(folder, "ocean/")
    assert entries(folder) == ["save-000001", "save-000003"]
    assert third.load(folder) == ["air", "ocean/new", "wave"]
    assert third.lookup("wave").fetch()[0].fetch() == "wave"
    await_stats(third, values=3 + 4)


def test_a_run_that_starts_afresh_is_not_mixed_with_the_last_and_keeps_it(job, folder, capfd):
    save(job(), folder, {"day": 100, "ice": 100})
    save(job(), folder, {"day": 1})
    assert loaded(third := job(), folder) == {"day": 1}
    assert 'NOT loaded, such as "ice"' in capfd.readouterr().err
    third.save(folder)
    assert loaded(third, folder / "save-000001") == {"day": 100, "ice": 100}


@pytest.mark.parametrize("began", ["by loading", "by saving", "with none"])
def test_a_cluster_that_was_overtaken_saves_beside_its_successor(job, folder, began):
    stale, successor, reader = job(), job(), job()
    if began == "with none":
        with pytest.raises(moorings.NotFound):
            stale.load(folder)
    else:
        saver, loader = (stale, successor) if began == "by saving" else (successor, stale)
        save(saver, folder, {"day": 10})
        loader.load(folder)
    for day in 30, 40:
        save(successor, folder, {"day": day})
    for day in 19, 20:
        with pytest.raises(moorings.Refused, match="another cluster has saved.*aside-"):
            save(stale, folder, {"day": day})
    assert loaded(reader, folder) == {"day": 40}
    assert entries(folder)[:-1] == ["aside-000002"]
    assert loaded(stale, folder / "aside-000002") == {"day": 20}
    stale.save(folder)
    assert loaded(reader, folder) == {"day": 20}


def test_a_successor_is_a_rival_though_it_has_other_names_by_now(job, folder):
    save(stale := job(), folder, {"day/10": 10})
    (successor := job()).load(folder)
    successor.unpublish("day/10")
    save(successor, folder, {"day/40": 40})
    successor.save(folder)
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        stale.save(folder)
    assert loaded(job(), folder) == {"day/40": 40}


def test_clusters_that_save_a_prefix_each_are_no_rivals(job, folder):
    save(ocean := job(), folder, {"ocean/day": 0, "air/day": 0})
    (air := job()).load(folder)
    for day in 1, 2:
        save(ocean, folder, {"ocean/day": day}, "ocean/")
        save(air, folder, {"air/day": day}, "air/")
    assert loaded(job(), folder) == {"ocean/day": 2, "air/day": 2}


def test_a_load_that_failed_gives_no_right_to_remove(job, folder):
    save(first := job(), folder, {"sst": first.put(np.ones(9))})
    (file,) = folder.glob("*/*/*.npy")
    file.write_bytes(file.read_bytes()[:-1])
    with pytest.raises(moorings.Refused, match="damaged"):
        (second := job()).load(folder)
    save(second, folder, {"sst": 0})
    assert file.exists() and loaded(second, folder) == {"sst": 0}


def test_damage_to_an_earlier_prefixes_manifest_fails_the_load(job, folder):
    save(worker := job(), folder, {"ocean/day": 1}, "ocean/")
    save(worker, folder, {"air/day": 1}, "air/")
    (folder / "save-000001" / "manifest.json").write_text("")
    with pytest.raises(moorings.Refused, match="save-000001 is damaged"):
        worker.load(folder)


@pytest.mark.parametrize("sample", [sample_save.VERSION_1, sample_save.VERSION_2], ids="12")
def test_a_directory_of_an_old_version_carries_on(job, folder, sample):
    for name in "save-000006", "save-000007":
        shutil.copytree(sample, folder / name)
    (first := job()).load(folder)
    first.save(folder)
    assert entries(folder) == ["save-000008"]
    (second := job()).load(folder)
    sample_save.check(second)


def test_a_load_leaves_out_no_prefix_that_was_saved_in_version_1(job, folder):
    save(first := job(), folder, {"ocean/day": 100}, "ocean/")
    save(first, folder, {"air/day": 100}, "air/")
    for path in (paths := sorted(folder.glob("save-*"))):
        sample_save.turn_into_version_1(path)
    with pytest.raises(moorings.Refused, match="save-000001.*ocean/day.*save-000002"):
        (second := job()).load(folder)
    assert second.published() == []
    second.load(paths[1])
    second.save(folder)
    with pytest.raises(moorings.Refused, match="save-000001.*ocean/day.*save-000003"):
        job().load(folder)
    second.load(paths[0])
    second.save(folder)
    assert loaded(job(), folder) == {"ocean/day": 100, "air/day": 100}


def test_a_link_to_nothing_does_not_pass_for_having_no_save(a, folder):
    folder.symlink_to("unmounted")
    for path in folder, f"{folder}/", folder / "ocean":
        with pytest.raises(moorings.Refused, match="link to nothing"):
            a.load(path)


def test_a_new_save_of_which_nothing_can_be_read_is_a_rival(job, folder, tmp_path):
    save(stale := job(), folder, {"day": 10})
    (successor := job()).load(folder)
    save(successor, folder, {"day": 40})
    away = (newest := folder / "save-000002").rename(tmp_path / "away")
    newest.mkdir()
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        save(stale, folder, {"day": 20})
    away.replace(newest)
    assert loaded(job(), folder) == {"day": 40}


@pytest.mark.parametrize("prefix", ["", "ocean/"])
def test_a_job_replaces_the_save_that_it_loaded_though_every_file_has_gone(job, folder, prefix):
    save(job(), folder, {"ocean/day": 10}, prefix)
    (second := job()).load(folder)
    for file in folder.glob("save-*/*"):
        file.unlink()
    save(second, folder, {"ocean/day": 20}, prefix)
    assert loaded(third := job(), folder) == {"ocean/day": 20}
    third.save(folder, prefix)
    assert loaded(job(), folder) == {"ocean/day": 20}


# Which of a directory's saves a cluster may pass over or remove, and which are its rivals.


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


# Which histories leave a save in doubt, and stored directories of either kind.


def two_prefixes(maker, folder):
    save(maker, folder, {"ocean/day-1": 1}, "ocean/")
    save(maker, folder, {"mesh": 1}, "mesh")


def all_and_then_a_prefix(maker, folder):
    save(maker, folder, {"mesh": 1, "ocean/day-0": 0})
    maker.unpublish("ocean/day-0")
    save(maker, folder, {"ocean/day-1": 1}, "ocean/")


beginnings = pytest.mark.parametrize("begin", [two_prefixes, all_and_then_a_prefix])


def go_on(worker, source):
    worker.load(source)
    worker.unpublish("ocean/day-1")
    worker.publish("ocean/day-2", 2)
    return worker


@beginnings
def test_a_run_whose_manifests_list_no_doubts_goes_on(job, folder, begin):
    begin(job(), folder)
    for path in folder.glob("save-*"):
        # So they stay, as those that a job has loaded do after its last save.
        (path / "notes").touch()
    go_on(job(), folder).save(folder)
    for manifest in folder.glob("*/manifest.json"):
        assert edit_manifest(manifest, rb'"doubted":\[\],', b"") == 1
    assert len(list(folder.glob("save-*"))) == 3
    assert loaded(job(), folder) == {"mesh": 1, "ocean/day-2": 2}


@beginnings
def test_an_archive_that_an_ancestor_loaded_is_not_in_doubt(job, folder, tmp_path, begin):
    begin(job(), folder)
    go_on(job(), folder).save(tmp_path / "scratch")
    (third := job()).load(tmp_path / "scratch")
    third.save(folder)
    assert loaded(job(), folder) == {"mesh": 1, "ocean/day-2": 2}


def test_a_prefix_that_was_saved_again_elsewhere_is_still_in_doubt(job, folder, tmp_path):
    save(maker := job(), folder, {"mesh": 1, "ocean/observed": 0})
    maker.unpublish("ocean/observed")
    save(maker, tmp_path / "scratch", {"ocean/day-1": 1}, "ocean/")
    go_on(job(), tmp_path / "scratch").save(folder, "ocean/")
    with pytest.raises(moorings.Refused, match="ocean/observed.*Remove none yet"):
        job().load(folder)


def test_the_committed_directory_with_a_doubt_is_refused_and_each_save_opens(job):
    first, second = sorted(IN_DOUBT.iterdir())
    lineages = [json.loads((it / "manifest.json").read_text())["lineage"] for it in (first, second)]
    assert [it["doubted"] for it in lineages] == [
        [],
        [[lineages[0]["cluster"], lineages[0]["time_us"]]],
    ]
    with pytest.raises(moorings.Refused, match="save-000001.*observations.*save-000002"):
        (worker := job()).load(IN_DOUBT)
    assert loaded(worker, first)["observations"].fetch().tolist() == [0, 1, 2]
    assert loaded(worker, second) == {"forecast": 3, "mesh": 2}


def test_the_committed_run_that_began_with_two_prefixes_opens(job):
    assert loaded(job(), RUN) == {"air/day-2": 2, "ocean/day-2": 2}


# A load of what another job had set aside says nothing of the names that it lacks.


def test_a_load_of_a_mesh_that_was_set_aside_does_not_take_the_ocean_back(job, folder):
    save(mesher := job(), folder, {"mesh/cells": 1})
    (stale := job()).load(folder)
    save(stale, folder, {"ocean/day": 10})
    (successor := job()).load(folder)
    save(successor, folder, {"ocean/day": 40})
    with pytest.raises(moorings.Refused):
        save(mesher, folder, {"mesh/cells": 2})
    assert stale.load(folder / "aside-000001") == ["mesh/cells"]
    with contextlib.suppress(moorings.Refused):
        save(stale, folder, {"ocean/day": 20})
    day = loaded(job(), folder)["ocean/day"]
    demand(day == 40, f"the run has gone back from day 40 to {day}")


def set_aside(worker, folder, names):
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        save(worker, folder, names)
    return max(folder.glob("aside-*"))


@pytest.mark.parametrize("rival", ["whole", "unreadable"])
def test_nor_does_a_jobs_own_from_before_it_had_the_ocean(job, folder, rival):
    save(stale := job(), folder, {"mesh/cells": 1})
    (successor := job()).load(folder)
    save(successor, folder, {"ocean/day": 10})
    mesh = set_aside(stale, folder, {"mesh/cells": 2})
    stale.load(folder)
    save(successor, folder, {"ocean/day": 40})
    if rival == "unreadable":
        for file in folder.glob("save-*/*.json"):
            file.unlink()
    stale.load(mesh)
    stale.load(set_aside(stale, folder, {"ocean/day": 20}))
    stale.save(folder)
    assert loaded(job(), max(folder.glob("save-*"))) == {"mesh/cells": 2, "ocean/day": 20}


@pytest.mark.parametrize("who", ["its maker", "a new job"])
@pytest.mark.parametrize("tiles", [1, 300])
def test_a_job_can_go_on_from_an_aside_though_its_maker_has_published_more(job, folder, who, tiles):
    save(stale := job(), folder, {"ocean/day-10": 10})
    (successor := job()).load(folder)
    save(successor, folder, {"ocean/day-20": -20, "ocean/day-40": -40})
    names = {f"tile/{it}": it for it in range(tiles)}
    aside = set_aside(stale, folder, names)
    stale.publish("ocean/day-20", 20)
    (heir := stale if who == "its maker" else job()).load(aside)
    save(heir, folder, {"ocean/day-20": 20})
    assert loaded(job(), folder) == names | {"ocean/day-10": 10, "ocean/day-20": 20}


# A cluster that loads a copy of the directory to which it saves.


def test_a_cluster_that_loaded_a_copy_does_not_take_the_run_back(job, tmp_path):
    overtake(job, tmp_path, days=[40])


def test_a_cluster_that_loaded_a_copy_does_not_take_back_two_saves(job, tmp_path):
    overtake(job, tmp_path, days=[30, 40])


def overtake(job, tmp_path, days):
    folder, stale, successor, reader = tmp_path / "saves", job(), job(), job()
    successor.publish("day", 10)
    successor.save(folder)
    stale.load(shutil.copytree(folder, tmp_path / "staged"))
    for day in days:
        successor.publish("day", day)
        successor.save(folder)
    stale.publish("day", 20)
    with contextlib.suppress(moorings.Refused):
        stale.save(folder)
    reader.load(folder)
    demand((day := reader.lookup("day")) == 40, day)


# A run that goes back to an earlier save.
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


# A run that keeps a second copy of its checkpoint.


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


def save_day(worker, day, *folders):
    for name in worker.published():
        worker.unpublish(name)
    worker.publish(f"sst/day-{day}", day)
    for folder in folders:
        worker.save(folder)


def test_an_archive_that_most_jobs_skip_has_only_the_last_save_to_it(job, tmp_path):
    scratch, archive = tmp_path / "scratch", tmp_path / "archive"
    save_day(job(), 10, scratch, archive)
    for day in 20, 30, 40:
        (worker := job()).load(scratch)
        save_day(worker, day, scratch)
    worker.save(archive)
    assert job().load(archive) == ["sst/day-40"] and len(list(archive.glob("save-*"))) == 1


def test_a_job_that_was_overtaken_does_not_take_the_archive_back(job, tmp_path):
    scratch, archive = tmp_path / "scratch", tmp_path / "archive"
    save_day(successor := job(), 10, scratch)
    (stale := job()).load(scratch)
    save_day(successor, 40, scratch, archive)
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        save_day(stale, 20, archive)
    assert job().load(archive) == ["sst/day-40"]


def test_hiding_a_run_in_one_directory_gives_no_right_to_in_another(job, tmp_path):
    scratch, archive = tmp_path / "scratch", tmp_path / "archive"
    with pytest.raises(moorings.NotFound):
        (stale := job()).load(scratch)
    save_day(job(), 10, scratch, archive)
    save_day(stale, 10, archive)
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        stale.save(scratch)


def test_an_experiment_can_be_run_again_from_its_spin_up(job, tmp_path):
    save_day(job(), 10, tmp_path / "spin-up")
    for day in 40, 20:
        (worker := job()).load(tmp_path / "spin-up")
        save_day(worker, day, tmp_path / "experiment")
    assert job().load(tmp_path / "experiment") == ["sst/day-20"]
