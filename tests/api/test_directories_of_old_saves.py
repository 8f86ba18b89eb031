"""Several saves of versions 1 and 2 in one directory."""

import json
import zlib

import pytest

import moorings


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


@pytest.fixture
def add_save(job, tmp_path):
    """With no lineage, it is of version 1."""
    worker = job()
    (folder := tmp_path / "saves").mkdir()

    def add(names, **lineage):
        number = len(list(folder.iterdir())) + 1
        for name in worker.published():
            worker.unpublish(name)
        for name in names:
            worker.publish(name, number)
        worker.save(tmp_path / "new")
        save = (tmp_path / "new" / "save-000001").rename(folder / f"save-{number:06}")
        (save / "outline.json").unlink()
        rest = (save / "manifest.json").read_bytes().split(b"\n", 2)[2]
        if lineage:
            lineage = {"id": str(number), "cluster": "c", "supersedes": []} | lineage
            rest = b'"lineage": %s,\n%s' % (json.dumps(lineage).encode(), rest)
        line = b'{"format": "moorings-save", "version": %d, "crc32": %d,\n'
        (save / "manifest.json").write_bytes(line % (1 + bool(lineage), zlib.crc32(rest)) + rest)
        return save

    return add


def test_a_directory_of_version_2_gives_and_keeps_what_it_did(job, add_save):
    hidden = add_save(["air/1", "ice"], run="abandoned", prefix="")
    add_save(["air/1", "ocean/1"], run="current", prefix="")
    ocean = {"number": 2, "id": "2", "prefix": "ocean/", "is_ancestor": True}
    add_save(["ocean/2"], run="current", prefix="ocean/", supersedes=[ocean])
    folder = add_save(["diag/mean"], run="analysis", prefix="diag/").parent
    for number in 5, 6:
        assert (worker := job()).load(folder) == ["air/1", "diag/mean", "ocean/2"]
        assert worker.lookup("air/1") == 2
        worker.save(folder)
        assert sorted(folder.glob("save-*")) == [hidden, folder / f"save-{number:06}"]


def test_two_prefixes_of_version_1_are_joined_as_the_changelog_says(job, add_save):
    worker = job()
    for save in add_save(["ocean/day"]), add_save(["air/day"]):
        worker.load(save)
    worker.save(folder := save.parent)
    assert job().load(folder) == ["air/day", "ocean/day"]
    assert len(list(folder.glob("save-*"))) == 1


def test_an_archive_of_version_1_is_not_mixed_into_a_later_save(job, add_save):
    old = add_save(["sst/day-10"])
    (worker := job()).publish("sst/day-30", 30)
    worker.save(old.parent)
    with pytest.raises(moorings.Refused, match="save-000001.*sst/day-10"):
        job().load(old.parent)
    assert job().load(old.rename(old.parent.with_name("kept"))) == ["sst/day-10"]
    assert job().load(old.parent) == ["sst/day-30"]


def test_a_name_under_the_prefix_that_version_1_must_have_had_is_not_in_doubt(job, add_save):
    add_save(["member/3"])
    folder = add_save(["member/1", "member/2"]).parent
    assert (worker := job()).load(folder) == ["member/1", "member/2"]
    worker.unpublish("member/2")
    worker.save(folder)
    assert job().load(folder) == ["member/1"]
