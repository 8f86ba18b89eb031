"""A stream in each state that a save can hold. Every release must load the committed one.

`moorings run --hosts 2 python -m support.sample_streams DIR` wrote it. Never write it again.
"""

import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings

from . import sample_save

VERSION_4 = sample_save.VERSION_1.with_name("version-4")
NAMES = ["streams/dropping", "streams/queue", "streams/steps", "streams/unwritten"]
LONG = 60
FLOATS = np.array([(1, [2.5, 3.5]), (4, [5.5, 6.5])], [("id", "i4"), ("uv", ">f8", 2)])


def write_steps(team, notes):
    with team.writer("streams/steps", keep=3, cursors=["out"]) as out:
        for day in 5, 6:
            own = np.arange(12.0).reshape(4, 3)[2 * team.rank :][:2] + day
            ice = np.array([team.rank + 1], ">i2")
            fields = {
                "ice": moorings.Tile(ice, 2 * team.rank, 3, fill_value=-1),
                "sst": moorings.Tile(
                    np.asarray(own, order="CF"[team.rank]), (2 * team.rank, 0), (4, 3)
                ),
                "floats": moorings.Tile(FLOATS[team.rank :][:1], team.rank, 2),
                "day": day,
                "notes": notes,
            }
            out.write(fields, step=day)


def publish(worker, other):
    """Gives what must stay open until the save, so that an item is lent in it."""
    teams = [moorings.Team(it, [worker.id, other.id]) for it in (worker, other)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(write_steps, teams, [worker.put("calm"), None]))

    with worker.writer("streams/queue", keep=5, cursors=["long", "short"]) as out:
        for body in "done", worker.put(np.arange(3)), "done too", b"long" * 100, None:
            out.append(body)
    with worker.reader("streams/queue", cursor="short") as reader:
        reader.read().done(state=7)
    reader = worker.reader("streams/queue", cursor="long", hold=2)
    reader.read().done()
    lent = reader.read()
    reader.read().done(state={"sum": worker.put(np.ones(2)), "notes": "n" * 300})

    with worker.writer("streams/dropping", keep=2, when_full="drop", cursors=["late"]) as out:
        for number in range(5):
            out.append(number)
    worker.reader("streams/unwritten", cursor="early").close()
    return reader, lent


def rest_of(worker, name, cursor):
    """The cursor's state, and each item that it has yet to do. A writer's close ends the loop."""
    rest = []
    with worker.reader(name, cursor=cursor) as reader:
        state = reader.state
        while item := reader.read(timeout=LONG):
            with item:
                body = (
                    item.body.fetch().tolist()
                    if isinstance(item.body, moorings.Handle)
                    else item.body
                )
                rest.append((item.number, item.attempt, item.missed, body))
    return state, rest


def check(worker):
    with worker.writer("streams/steps", keep=3, resume=True) as out:
        assert out.last_step == 6
        assert out.append("skipped", step=6) is None
    with worker.reader("streams/steps", cursor="out") as reader:
        for day in 5, 6:
            with reader.read(timeout=LONG) as item:
                assert (item.step, item.body["day"]) == (day, day)
                sample_save.assert_same(item.body["ice"][:], np.array([1, -1, 2], ">i2"))
                sample_save.assert_same(item.body["floats"][:], FLOATS)
                assert item.body["notes"].fetch() == "calm"
                assert np.array_equal(item.body["sst"][:], np.arange(12.0).reshape(4, 3) + day)
        assert reader.read(timeout=LONG) is None

    with worker.writer("streams/queue", keep=5) as out:
        assert out.append("new", timeout=LONG) == 5
    tail = [(3, 1, 0, b"long" * 100), (4, 1, 0, None), (5, 1, 0, "new")]
    state, rest = rest_of(worker, "streams/queue", "long")
    assert (state["sum"].fetch().tolist(), state["notes"]) == ([1, 1], "n" * 300)
    assert rest == [(1, 2, 0, [0, 1, 2]), *tail]
    rest = [(1, 1, 0, [0, 1, 2]), (2, 1, 0, "done too"), *tail]
    assert rest_of(worker, "streams/queue", "short") == (7, rest)

    with pytest.raises(moorings.Refused, match='keep=2 and when_full="drop"'):
        worker.writer("streams/dropping")
    worker.writer("streams/dropping", keep=2, when_full="drop").close()
    assert rest_of(worker, "streams/dropping", "late") == (None, [(3, 1, 3, 3), (4, 1, 0, 4)])

    with worker.writer("streams/unwritten") as out:
        out.append("first")
    assert rest_of(worker, "streams/unwritten", "early") == (None, [(0, 1, 0, "first")])


if __name__ == "__main__":
    with (
        moorings.connect() as worker,
        moorings.connect() as other,
        tempfile.TemporaryDirectory() as folder,
    ):
        worker.load(sample_save.VERSION_3)
        loan = publish(worker, other)
        worker.save(folder)
        worker.save(folder)  # So that it has an ancestor.
        shutil.copytree(f"{folder}/save-000002", sys.argv[1])
