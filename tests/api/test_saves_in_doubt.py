"""Which histories leave a save in doubt, and stored directories of either kind."""

import json

import pytest

import moorings
from support.sample_save import IN_DOUBT, RUN, edit_manifest

from .test_lineage_of_saves import folder as folder
from .test_lineage_of_saves import job as job
from .test_lineage_of_saves import loaded, save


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
