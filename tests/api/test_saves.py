"""What a save keeps, and what a load refuses. `test_saves_under_faults.py` disturbs them."""

import asyncio
import json
import os
import pickle
import shutil
import zlib

import numpy as np
import pytest

import moorings
import moorings.aio
from support import MB, await_empty, await_stats, command, eventually, noise, sample_save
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
