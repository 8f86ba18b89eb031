"""Several clusters and prefixes in one directory: what a save removes, and what a load takes."""

import shutil

import numpy as np
import pytest

import moorings
from support import await_stats, sample_save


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
