"""What a save keeps, and what a load refuses."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import json
import os
import pickle
import shutil
import subprocess
import sys
import zlib

import numpy as np
import psutil
import pytest

import moorings
import moorings.aio
from support import (
    MB,
    MOORINGS,
    WrongAnswer,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    noise,
    sample_save,
)
from support.faults import paused
from support.network import isolated, members
from support.open_bugs import must_not_raise, narrow_the_link_to, start_in_turn
from support.sample_save import turn_into_version_1
from support.toolchain import PROGRAMS


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "a folder" / "of saves"


def entries(folder):
    return sorted(path.name for path in folder.iterdir() if path.name != "moorings.lock")


@pytest.mark.parametrize("hosts", [1, 2, 5])
def test_a_save_loads_in_a_cluster_of_any_size(start, connect, folder, hosts):
    first = connect(start(3).nodes[0])
    sample_save.publish(first)
    names = first.save(folder)
    assert names == first.published()
    later = start(hosts, copies=min(hosts, 2))
    assert connect(later.nodes[0]).load(folder) == names
    reader = connect(later.nodes[-1])
    sample_save.check(reader)
    for name in names:
        reader.unpublish(name)
    await_empty(reader)


def test_the_committed_save_of_version_1_opens(a, b):
    a.load(sample_save.VERSION_1)
    sample_save.check(b)
    sample_save.check_without_other_libraries(b)


def test_the_committed_save_of_version_1_is_as_specified():
    line, rest = (sample_save.VERSION_1 / "manifest.json").read_bytes().split(b"\n", 1)
    assert line == b'{"format": "moorings-save", "version": 1, "crc32": %d,' % zlib.crc32(rest)
    for value in json.loads(line + rest)["values"]:
        data = (sample_save.VERSION_1 / value["file"]).read_bytes()
        assert (len(data), zlib.crc32(data)) == (value["offset"] + value["nbytes"], value["crc32"])


def test_the_committed_save_of_version_2_opens(a, b):
    a.load(sample_save.VERSION_2)
    sample_save.check(b)
    sample_save.check_without_other_libraries(b)


def test_the_committed_save_of_version_2_is_as_specified():
    line, rest = (sample_save.VERSION_2 / "manifest.json").read_bytes().split(b"\n", 1)
    assert line == b'{"format": "moorings-save", "version": 2, "crc32": %d,' % zlib.crc32(rest)
    lineage = json.loads(line + rest)["lineage"]
    assert list(lineage) == ["id", "cluster", "run", "prefix", "supersedes"]
    assert [list(it) for it in lineage["supersedes"]] == [["number", "id", "prefix", "is_ancestor"]]


def test_the_committed_save_of_version_3_opens(a, b):
    a.load(sample_save.VERSION_3)
    sample_save.check(b)
    sample_save.check_without_other_libraries(b)


@pytest.mark.parametrize("file", ["manifest.json", "outline.json"])
def test_the_committed_save_of_version_3_is_as_specified(file):
    line, rest = (sample_save.VERSION_3 / file).read_bytes().split(b"\n", 1)
    assert line == b'{"format": "moorings-save", "version": 3, "crc32": %d,' % zlib.crc32(rest)
    lineage = json.loads(line + rest)["lineage"]
    keys = "cluster time_us prefix directory unneeded ancestors passed_over names"
    assert " ".join(lineage) == keys
    assert lineage["ancestors"][lineage["cluster"]] == {"": lineage["time_us"]}
    assert lineage["unneeded"] == [1]


def test_the_committed_salvage_of_a_frozen_node_opens(a, b):
    assert a.load(sample_save.SALVAGED) == ["mesh", "state"] and b.lookup("state") == "afresh"
    grid, text = b.fetch_many(b.lookup("mesh").fetch())
    assert (grid.tolist(), text) == ([0, 1, 2, 3], b"tide")
    assert a.load(sample_save.SALVAGED / "aside-000001") == ["state"]
    assert b.lookup("state").fetch().tolist() == [0, 1, 2, 3, 4]


def test_the_committed_save_of_texts_opens(a, b):
    a.load(sample_save.TEXTS_SAVE)
    handles = b.lookup("texts")
    assert b.fetch_many(handles) == list(map(str, handles)) == sample_save.TEXTS


def test_the_committed_save_of_a_step_opens_as_a_new_one_does(a, b, c, folder):
    sample_save.publish_step(a, c)
    a.save(folder)
    for save in folder, sample_save.STEP_SAVE:
        for name in a.published():
            a.unpublish(name)
        a.load(save)
        sample_save.check_step(b)


def test_the_committed_save_of_a_step_is_as_specified():
    names = (sample_save.STEP_SAVE / "names.bin").read_bytes().decode("latin-1")
    manifest = json.loads((sample_save.STEP_SAVE / "manifest.json").read_bytes())
    start = names.index('{"moorings.GlobalArray":2,"dtype":"<f8"')
    form, _ = json.JSONDecoder().raw_decode(names, start)
    whole, values = np.zeros(form["shape"]), manifest["names"][0]["handles"][2:]
    for tile, packed, value in zip(form["tiles"], form["packed"], values, strict=True):
        data = np.load(sample_save.STEP_SAVE / manifest["values"][value]["file"])
        part = np.ndarray(
            tile["shape"], form["dtype"], data, packed["start"], order=packed["order"][0]
        )
        whole[tuple(map(slice, tile["offset"], np.add(tile["offset"], tile["shape"])))] = part
    assert whole.ravel().tolist() == list(range(12))


def test_a_texts_mark_is_an_empty_layout_to_the_first_readers_of_version_3(a, folder):
    a.publish("text", a.put("sea"))
    a.save(folder)
    for save in folder / "save-000001", sample_save.TEXTS_SAVE:
        values = json.loads((save / "manifest.json").read_bytes())["values"]
        assert {pickle.loads(bytes.fromhex(value["python"])) for value in values} == {()}


def test_numpy_alone_reads_the_arrays_and_each_host_has_written_a_share(a, b, c, folder):
    arrays = sample_save.arrays() + [noise(n) for n in (300_000, 4 * MB, 9 * MB + 1, 21 * MB)]
    arrays += [noise(6 * MB) for _ in range(6)]
    for at, array in enumerate(arrays):
        worker = (a, b, c)[at % 3]
        worker.publish(f"{at:02}", worker.put(array))
    a.save(folder)
    save = folder / "save-000001"
    manifest = json.loads((save / "manifest.json").read_text())
    files = [save / manifest["values"][name["handles"][0]]["file"] for name in manifest["names"]]
    assert {file.parent.name for file in files} == set(a.stats()["hosts"])
    for name, file, array in zip(b.load(folder), files, arrays, strict=True):
        sample_save.assert_same(np.load(file), array)
        sample_save.assert_same(c.lookup(name).fetch(), array)


@pytest.mark.parametrize(
    "dtype",
    [
        np.dtype([("sjø\n", "u1"), (("a title", "uv"), ">f8", 2)], align=True),
        np.dtype([("at", [("i", np.dtype("i2", metadata={"unit": "m"}))])]),
    ],
)
def test_numpy_alone_reads_a_structured_arrays_fields(a, folder, dtype):
    table = np.asfortranarray(np.arange(6).reshape(2, 3).astype(dtype))
    a.publish("table", a.put(table))
    a.save(folder)
    sample_save.assert_same(np.load(*folder.glob("*/*/0.npy")), table)


def test_numpy_alone_reads_a_masked_array_and_its_mask(a, folder):
    a.publish("sst", a.put(sample_save.masked().T))
    a.save(folder)
    with open(*folder.glob("*/*/0.masked.npy"), "rb") as file:
        data = np.load(file)
        mask = np.fromfile(file, bool).reshape(data.shape, order="F")
    assert np.ma.masked_array(data, mask).tolist() == [[1, 3], [None, 4]]


def test_a_deep_nest_of_shared_values_has_each_saved_once(a, b, folder):
    older, newer = a.put(0), a.put(1)
    for _ in range(1500):
        older, newer = newer, a.put([older, newer])
    a.publish("ladder", newer)
    a.save(folder)
    assert len(list(folder.glob("*/*/*.bin"))) == 1502
    b.load(folder)
    step = b.lookup("ladder")
    assert step != newer
    for _ in range(1500):
        step = step.fetch()[1]
    assert step.fetch() == 1


def test_more_carried_bytes_than_a_message_takes_are_saved(start, connect, folder):
    node = start(2).nodes[0]
    for seed in range(150):
        with moorings.connect(node.address) as worker:
            (handle := worker.put(noise(16_000, seed))).fetch()
            assert handle.carried
            worker.publish(str(seed), handle)
    worker = connect(node)
    for name in worker.save(folder):
        worker.unpublish(name)
    assert len(worker.load(folder)) == 150
    for seed in range(150):
        assert np.array_equal(worker.lookup(str(seed)).fetch(), noise(16_000, seed))


def test_the_commands_save_a_prefix_and_load_it_over_what_is_there(cluster, a, folder):
    for name in "ocean/a", "ocean/b", "ice":
        a.publish(name, a.put(b"old"))
    said = command("save", folder, "--prefix", "ocean/", node=cluster.nodes[1]).stdout
    assert "saved 2 names and 2 values" in said
    for name in "ocean/a", "ocean/c", "ice":
        a.publish(name, a.put(b"new"))
    assert "loaded 2 names and 2 values" in command("load", folder, node=cluster.nodes[2]).stdout
    found = {name: bytes(a.lookup(name).fetch()) for name in a.published()}
    assert found == {"ice": b"new", "ocean/a": b"old", "ocean/b": b"old", "ocean/c": b"new"}
    await_stats(a, values=8, workers=1, expelled=0)


def test_a_save_replaces_the_last_but_never_with_nothing(a, folder):
    assert a.save(folder) == a.save(folder) == a.load(folder) == []
    for day in 1, 2:
        a.publish("day", day)
        a.save(folder)
    with pytest.raises(moorings.Refused, match='nothing is published under "dya"'):
        a.save(folder, "dya")
    assert entries(folder) == ["save-000004"]
    a.unpublish("day")
    assert a.load(folder / "save-000004") == ["day"] and a.lookup("day") == 2


def test_a_save_of_one_prefix_removes_no_save_of_other_names(a, folder):
    for day in 1, 2:
        for model in "ocean/", "air/":
            a.publish(f"{model}state", day)
            a.save(folder, model)
    assert entries(folder) == ["save-000003", "save-000004"]
    assert a.load(folder / "save-000003") == ["ocean/state"]
    a.save(folder)
    assert entries(folder) == ["save-000005"]


@pytest.mark.parametrize("own", ["notes.txt", "plots/0.npy", "n1/mean.npy", "manifest.json"])
def test_a_save_removes_no_file_that_a_save_did_not_write(a, folder, own):
    a.publish("state", a.put(np.ones(9)))
    a.save(folder)
    (file := folder / "save-000001" / own).parent.mkdir(exist_ok=True)
    file.write_text("tide")
    a.save(folder)
    assert file.read_text() == "tide"


def test_no_name_leads_outside_the_directory(a, b, tmp_path, monkeypatch):
    names = sorted(["..", "../../out", f"{tmp_path}/home/out", 'a"b\\', "ü/.", "x" * 240])
    for name in names:
        a.publish(name, a.put(name))
    (home := tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(home))
    a.save("~/saves")
    assert entries(home) == ["saves"] and entries(home / "saves") == ["save-000001"]
    monkeypatch.chdir(home)
    assert b.load("saves/") == names == [b.lookup(name).fetch() for name in names]


def test_a_directory_with_something_else_in_it_is_left_alone(a, tmp_path):
    (folder := tmp_path / "thesis").mkdir()
    (folder / "notes.txt").write_text("mine")
    with pytest.raises(moorings.Refused, match="something else in it.*notes.txt"):
        a.save(folder)
    with pytest.raises(moorings.Refused, match="manifest.json is missing"):
        a.load(folder)
    for call in a.save, a.load:
        for wrong in folder / "notes.txt", "", "s3://bucket/saves":
            with pytest.raises(moorings.Refused):
                call(wrong)
    with pytest.raises(moorings.NotFound, match="no save in"):
        a.load(folder / "none")
    assert os.listdir(folder) == ["notes.txt"]


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 4
    path.write_bytes(data)


def link_out(path):
    outside = path.rename(path.parents[3] / "outside")
    path.symlink_to(outside)


def replace(path, old, new):
    path.write_bytes(path.read_bytes().replace(old, new))


def lead_out(save):
    """With a checksum that is right."""
    line, rest = (save / "manifest.json").read_bytes().split(b"\n", 1)
    rest = rest.replace(b'"file":"', b'"file":"../save-000001/')
    line = line.rpartition(b" ")[0] + b" %d,\n" % zlib.crc32(rest)
    (save / "manifest.json").write_bytes(line + rest)


DAMAGE = {
    "a long array's header": (lambda _, long, short: flip(long, 20), "checksum"),
    "a long array's middle": (lambda _, long, short: flip(long, 5 * MB), "checksum"),
    "a long array's end": (lambda _, long, short: flip(long, -1), "checksum"),
    "a short value": (lambda _, long, short: flip(short, 1), "checksum"),
    "the objects": (lambda save, *_: flip(save / "names.bin", 1), "names.bin.*checksum"),
    "the manifest": (lambda save, *_: flip(save / "manifest.json", -20), "json.*checksum"),
    "a file cut short": (lambda _, long, short: os.truncate(long, MB), f"has {MB} bytes"),
    "a file grown": (lambda _, long, short: os.truncate(short, 9), "has 9 bytes, and not 4"),
    "a file gone": (lambda _, long, short: short.unlink(), "bin is missing"),
    "no manifest": (lambda save, *_: (save / "manifest.json").unlink(), "json is missing"),
    "a linked file": (lambda _, long, short: link_out(short), "not a plain file"),
    "a linked folder": (lambda _, long, short: link_out(long.parent), "not a plain file"),
    "a path outside": (lambda save, *_: lead_out(save), "outside the save"),
    "a newer format": (
        lambda save, *_: replace(save / "manifest.json", b'"version": 4', b'"version": 5'),
        "version 5 of the format, which is newer",
    ),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_damaged_save_is_refused_with_the_cause_and_nothing_is_published(a, b, folder, damage):
    a.publish("long", a.put(noise(9 * MB)))
    a.publish("short", a.put(b"tide"))
    for name in a.save(folder):
        a.unpublish(name)
    save, (spoil, cause) = folder / "save-000001", DAMAGE[damage]
    spoil(save, next(save.glob("*/*.npy")), next(save.glob("*/*.bin")))
    with pytest.raises(moorings.Refused, match=cause):
        b.load(folder)
    assert a.published() == []
    await_empty(a)


def test_a_worker_that_has_lost_its_name_cannot_load(cluster, a, folder):
    a.publish("day", 1)
    a.save(folder)
    with moorings.connect(cluster.nodes[1].address, name="a", replace=True) as successor:
        successor.publish("day", 2)
        with pytest.raises(moorings.Refused, match="has taken this one's name"):
            a.load(folder)
        assert successor.lookup("day") == 2
        await_stats(successor, values=1)


def test_asyncio_saves_and_loads(a, folder):
    async def main():
        async with await moorings.aio.connect(a.address) as worker:
            await worker.publish("tide", await worker.put(b"ebb"))
            assert await worker.save(folder, "t", timeout=60) == ["tide"]
            await worker.unpublish("tide")
            assert await worker.load(folder, timeout=60) == ["tide"]

    asyncio.run(main())
    assert a.lookup("tide").fetch() == b"ebb"
    eventually(lambda: len(a.workers()) == 1)


def test_fortran_loads_and_saves(tools, tmp_path, cluster, a):
    program = tools.compile_fortran(PROGRAMS / "saves.f90", tmp_path)
    shutil.copytree(sample_save.VERSION_1, tmp_path / "old")
    tools.run(program, node=cluster.nodes[1], cwd=tmp_path)
    sample_save.check(a)
    (file,) = tmp_path.glob("new/*/*/*.npy")
    assert np.load(file).tolist() == [[1, 3, 5], [2, 4, 6]]


# Each array that was put is saved as a file that NumPy reads without Moorings.

WIDE = np.ones(3, [(f"tracer_{number}", "f4") for number in range(4000)])


class Field(np.ndarray):
    pass


UNUSUAL = {
    "chararray": np.char.array(["ebb", "flood"]),
    "a program's own subclass": np.arange(24).reshape(4, 6).view(Field).T[::2],
    "recarray": np.rec.fromarrays([[1, 2], [3.0, 4.0]], names="buoy,sst"),
    "matrix": np.ones((1, 2)).view(np.matrix),
    "names from an array": np.ones(2, [(name, "f4") for name in np.array(["u", "v"])]),
}


def demand_that_numpy_reads(array, worker, folder):
    worker.publish("array", worker.put(array))
    worker.save(folder)
    (save,) = folder.glob("save-*")
    manifest = json.loads((save / "manifest.json").read_text())
    file = manifest["values"][manifest["names"][0]["handles"][0]]["file"]
    with must_not_raise(ValueError):
        read = np.load(save / file, max_header_size=1 << 24)
    demand(read.dtype.names == array.dtype.names, f"it has the dtype {read.dtype}")
    assert read.tolist() == array.tolist()
    assert file.partition(".")[2] == ("masked.npy" if np.ma.isMaskedArray(array) else "npy")
    worker.load(folder)
    loaded = worker.lookup("array").fetch()
    assert type(loaded) is type(array) and loaded.tolist() == array.tolist()


@pytest.mark.parametrize("kind", UNUSUAL)
def test_numpy_reads_a_saved_array_of_an_unusual_kind(a, tmp_path, kind):
    demand_that_numpy_reads(UNUSUAL[kind], a, tmp_path / "saves")


@pytest.mark.parametrize("form", [np.asarray, np.ma.asarray], ids=["plain", "masked"])
def test_numpy_reads_the_4000_fields_of_a_saved_array(a, tmp_path, form):
    demand_that_numpy_reads(form(WIDE), a, tmp_path / "saves")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3866")
def test_a_saved_array_of_objects_is_an_npy_file(a, tmp_path):
    a.publish("tides", a.put(np.array(["ebb", None], object)))
    a.save(folder := tmp_path / "saves")
    (file,) = folder.glob("save-*/n*/*")
    demand(file.suffix == ".npy", file.name)
    assert np.load(file, allow_pickle=True).tolist() == ["ebb", None]


# Several saves of versions 1 and 2 in one directory.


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


# A checkpoint's directory as the earlier release left it, with two saves of version 1.

MODEL = """
import moorings
with moorings.connect() as worker:
    day = max(map(int, worker.published()), default=0)
    worker.publish(str(day + 1), b"sst")
    worker.unpublish(str(day))
"""


def test_an_upgraded_run_keeps_only_two_saves(tmp_path, a):
    folder = tmp_path / "saves"

    def run_two_jobs():
        words = [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}"]
        for _ in range(2):
            subprocess.run([*words, sys.executable, "-c", MODEL], check=True)

    run_two_jobs()
    for save in folder.glob("save-*"):
        turn_into_version_1(save)
    run_two_jobs()
    assert len(list(folder.glob("save-*"))) == 2
    assert a.load(folder) == ["4"] and a.load(folder / "aside-000001") == ["1"]


# A cluster can load whatever one like it has saved, and can save while its job runs.

NO_ROOM = moorings.StoreFull, moorings.NotSaved


@pytest.fixture
def plain_folder(tmp_path):
    return tmp_path / "saves"


@pytest.mark.slow
def test_a_save_of_stores_that_are_84_percent_full_is_loaded(start, connect, plain_folder):
    ranks = list(map(connect, start_in_turn(start, [{}] * 8, memory="32MiB")))
    first, count = ranks[0], 0
    while count < 216:
        rank = ranks[count % len(ranks)]
        try:
            rank.publish(f"member/{count}", rank.put(bytes(MB // 2), timeout=1), timeout=2)
            count += 1
        except moorings.StoreFull:
            ranks.remove(rank)
        except moorings.Timeout:
            pass
    names = first.save(plain_folder)
    for _ in range(5):
        node, *_ = start_in_turn(start, [{}] * 8, memory="32MiB")
        with must_not_raise(*NO_ROOM):
            assert connect(node).load(plain_folder) == names


@pytest.mark.slow
def test_names_whose_objects_outgrow_one_host_are_loaded(start, connect, plain_folder):
    ranks = list(map(connect, start(8, memory="16MiB").nodes))
    for number, rank in enumerate(ranks * 10):
        rank.publish(f"member/{number}", {"sst": np.ones(MB // 4, "u1")})
    names = ranks[0].save(plain_folder)
    with must_not_raise(*NO_ROOM):
        assert connect(start(8, memory="16MiB").nodes[0]).load(plain_folder) == names


@pytest.mark.slow
def test_a_load_gives_no_value_to_a_host_that_is_too_small_for_it(start, connect, plain_folder):
    def worker_of_a_new_cluster():
        cluster = start(3, memory="512MiB")
        cluster.add_node(memory="16MiB")
        worker = connect(cluster.nodes[0])
        eventually(lambda: len(members(worker)) == 4)
        return worker

    first = worker_of_a_new_cluster()
    first.publish("ocean", [first.put(bytes(20 * MB)) for _ in range(4)])
    first.save(plain_folder)
    with must_not_raise(*NO_ROOM):
        assert worker_of_a_new_cluster().load(plain_folder) == ["ocean"]


def reading_scribe(node, folder):
    for child in psutil.Process(node.pid).children():
        with contextlib.suppress(psutil.Error):
            if any(file.path.startswith(str(folder)) for file in child.open_files()):
                return child


@pytest.mark.slow
def test_a_load_survives_the_drain_of_another_host(start, connect, plain_folder):
    writer = connect(start(1, copies=1, memory="128MiB").nodes[0])
    writer.publish("state", [writer.put(bytes(4000)) for _ in range(3000)])
    writer.save(plain_folder)
    # The scribe must be caught before it has done its share, so there are several tries.
    for _ in range(10):
        with start(3, memory="128MiB") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
            worker, other = connect(cluster.nodes[0]), cluster.nodes[2]
            load = pool.submit(worker.load, plain_folder)
            while not (scribe := reading_scribe(other, plain_folder)) and not load.done():
                pass
            if scribe:
                with contextlib.suppress(ProcessLookupError), paused(scribe.pid):
                    pool.submit(command, "drain", node=other, check=False)
                    await_draining(worker, other)
            with must_not_raise(moorings.NotSaved):
                assert load.result() == ["state"]


def await_draining(worker, node):
    eventually(lambda: worker.stats()["hosts"][node.id]["draining"], 60)


@pytest.mark.slow
@isolated
def test_a_save_ends_though_the_names_change_faster_than_it_reads_them(
    start, connect, plain_folder, tmp_path
):
    def step():
        for number, rank in enumerate(ranks * 40):
            rank.publish(f"state/{number}", {"sst": np.ones(MB // 2, "u1")})

    here, *others = start(3, memory="512MiB").nodes
    # So that none of the job's own backups share the link, which takes 10 s for all the names.
    command("drain", node=here)
    narrow_the_link_to(here, 32)
    ranks = list(map(connect, others))
    step()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        save = pool.submit(connect(here).save, plain_folder, timeout=20)
        while concurrent.futures.wait([save], 1.5).not_done:
            step()
    with must_not_raise(moorings.Timeout, moorings.Unavailable):
        assert len(save.result()) == 80


# A load for which no host has room.

# A wait for room ends after 20 s.
SOON_ENOUGH = 32


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 4001", raises=WrongAnswer, strict=True)
def test_a_load_waits_for_room_once_and_not_on_each_host(start, connect, tmp_path):
    workers = list(map(connect, start(4, memory="32MiB").nodes))
    first, held = workers[0], []
    first.publish("state", first.put(bytes(4 * MB)))
    first.save(tmp_path / "saves")
    turns = itertools.cycle(workers)

    def is_full():
        with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
            held.append(next(turns).put(bytes(MB), timeout=2))
        return len(held) == 57  # With their backups, these leave 6 MiB in all. The load needs 8.

    eventually(is_full, 60)
    with must_not_raise(moorings.Timeout), pytest.raises(moorings.StoreFull):
        first.load(tmp_path / "saves", timeout=SOON_ENOUGH)
