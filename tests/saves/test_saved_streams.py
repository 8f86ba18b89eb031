"""Streams in saves, loads, salvages and checkpoints."""

import json
import shutil
import sys
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from moorings import Refused, Timeout
from support import await_empty, command, eventually, sample_save, sample_streams
from support.faults import paused
from support.sample_streams import LONG, NAMES, VERSION_4, rest_of


@pytest.mark.parametrize("verb", ["save", "salvage"])
def test_streams_go_on_in_another_cluster(cluster, a, b, start, connect, tmp_path, verb):
    _loan = sample_streams.publish(a, b)
    _plot = a.reader("only a plot has this open")
    command(verb, tmp_path / "saves", node=cluster.nodes[0])
    later = connect(start(2).nodes[0])
    assert later.load(tmp_path / "saves") == NAMES
    sample_streams.check(later)
    for name in NAMES:
        later.unpublish(name)
    await_empty(later)


def test_the_committed_save_of_version_4_opens(a, b):
    a.load(VERSION_4)
    sample_save.check(b)
    sample_save.check_without_other_libraries(b)
    sample_streams.check(b)


def test_the_committed_save_of_version_4_is_as_specified():
    line, rest = (VERSION_4 / "manifest.json").read_bytes().split(b"\n", 1)
    assert line == b'{"format": "moorings-save", "version": 4, "crc32": %d,' % zlib.crc32(rest)
    names, payloads = json.loads(line + rest)["names"], {}
    rest = (VERSION_4 / "names.bin").read_bytes()
    for name in names:
        objects = [name]
        if stream := name.get("stream"):
            objects = stream["items"] + [it["state"] for it in stream["cursors"] if it["state"]]
        for it in objects:
            payloads.setdefault(name["name"], []).append(rest[: it["nbytes"]])
            rest = rest[it["nbytes"] :]
    assert not rest
    assert [it[:2] for it in payloads["streams/steps"]] == [b"\xf0\x01"] * 2
    (queue,) = (it["stream"] for it in names if it["name"] == "streams/queue")
    assert " ".join(queue) == "keep when_full appended leap last_step items cursors"
    assert queue["cursors"][0]["again"] == [{"place": 1, "attempts": 1, "missed": 0}]


def test_a_load_replaces_a_stream_and_closes_its_parties(a, b, tmp_path):
    with a.writer("s", cursors=["x"]) as out:
        out.append(a.put("saved"))
    a.save(tmp_path / "saves")
    out, reader = a.writer("s"), b.reader("s", cursor="x")
    out.append("later")
    reader.read().done(state="later")
    a.load(tmp_path / "saves")
    for call in lambda: out.append(1), reader.read:
        with pytest.raises(Refused, match="loaded"):
            call()
    with b.reader("s", cursor="x") as reader:
        with reader.read() as item:
            assert (reader.state, item.body.fetch()) == (None, "saved")
        with pytest.raises(Timeout):  # The first writer's end is forgotten.
            reader.read(timeout=0)
    del item
    a.unpublish("s")
    await_empty(a)


def test_a_load_that_meets_a_name_of_the_other_kind_changes_nothing(a, tmp_path):
    a.publish("kept", 1)
    a.publish("s", 2)
    a.save(tmp_path / "object")
    a.unpublish("s")
    with a.writer("s", cursors=["x"]) as out:
        out.append("item")
    a.save(tmp_path / "stream")
    a.publish("kept", 3)
    with pytest.raises(Refused, match="is a stream"):
        a.load(tmp_path / "object")
    assert rest_of(a, "s", "x") == (None, [(0, 1, 0, "item")])
    a.unpublish("s")
    a.publish("s", 4)
    with pytest.raises(Refused, match="is a published object"):
        a.load(tmp_path / "stream")
    assert (a.lookup("kept"), a.lookup("s")) == (3, 4)


@pytest.mark.parametrize(
    "old, new", [(b'"place":1,"attempts"', b'"place":0,"attempts"'), (b'"next":3', b'"next":9')]
)
def test_a_stream_that_makes_no_sense_is_not_loaded(a, tmp_path, old, new):
    save = shutil.copytree(VERSION_4, tmp_path / "save")
    assert sample_save.edit_manifest(save / "manifest.json", old, new)
    with pytest.raises(Refused, match="damaged"):
        a.load(save)
    assert a.published() == []


def test_a_save_of_a_busy_stream_has_its_items_and_state_at_one_moment(a, b, c, tmp_path):
    stop, totals = threading.Event(), []

    def write():
        with a.writer("s", keep=20, cursors=["x"]) as out:
            while not stop.is_set():
                out.append(a.put(np.ones(3)), timeout=LONG)

    def count():
        with b.reader("s", cursor="x") as reader:
            while item := reader.read(timeout=LONG):
                item.done(state=b.put(item.number + 1))
                totals.append(item.number)

    with ThreadPoolExecutor() as pool:
        both = pool.submit(write), pool.submit(count)
        try:
            eventually(lambda: totals, LONG)
            for number in range(3):
                c.save(tmp_path / f"saves-{number}")
        finally:
            stop.set()
        for it in both:
            it.result()
    for number in range(3):
        c.load(tmp_path / f"saves-{number}")
        with c.writer("s", keep=20):
            appended = c.stats()["streams"]["s"]["appended"]
        state, rest = rest_of(c, "s", "x")
        assert [it[::3] for it in rest] == [(n, [1, 1, 1]) for n in range(state.fetch(), appended)]


JOB = """
import moorings
worker = moorings.connect()
with worker.writer("s", cursors=["x"], resume=True) as out:
    for step in range(3):
        out.append(worker.put(step + 1), step=step)
reader = worker.reader("s", cursor="x")
item = reader.read()
item.done(state=(reader.state or 0) + item.body.fetch())
print("total", reader.state)
"""


def test_jobs_that_only_do_items_each_go_on_from_the_last(tmp_path):
    for total in 1, 3, 6:
        done = command("run", "--checkpoint", tmp_path, "--", sys.executable, "-c", JOB)
        assert f"total {total}" in done.stdout


def long_names(count: int) -> list[str]:
    return [f"{index:0240}" for index in range(count)]


def test_streams_whose_cursors_are_too_long_for_one_packet_are_loaded(start, connect, tmp_path):
    saver, cursors = connect(start(1, copies=1).nodes[0]), long_names(4096)
    for index in range(18):
        with saver.writer(f"out/{index}", cursors=cursors) as out:
            out.append(index)
    saver.save(tmp_path / "saves")
    loader, other = map(connect, start(2).nodes)
    assert len(loader.load(tmp_path / "saves")) == 18
    assert other.reader("out/7", cursor=cursors[-1]).read(timeout=60).body == 7


def test_writers_with_many_cursors_may_all_open_at_once(start, connect):
    cluster, cursors = start(2), long_names(4096)
    workers = [connect(cluster.nodes[0]) for _ in range(20)]
    with ThreadPoolExecutor(len(workers)) as pool:
        # So that they pile up behind the first.
        with paused(cluster.arbiter.pid):
            openings = [pool.submit(it.writer, "samples", cursors=cursors) for it in workers]
            time.sleep(1)
        writers = [it.result() for it in openings]
    assert workers[0].stats()["streams"]["samples"]["writers"] == len(writers)
