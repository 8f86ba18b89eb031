"""A call either delivers what it was given, or says that it has not."""

import asyncio
import collections
import contextlib
import itertools
import json
import signal
import types

import numpy as np
import pytest
import xarray

import moorings
import moorings.aio
from arrays.test_teams import SECONDS, on_each
from moorings import Refused, Tile
from streams.test_streams import drain
from streams.test_team_writers import close, open_writers, row, steps_in, write_rows
from support import (
    RECLAIM_SECONDS,
    WrongAnswer,
    await_empty,
    await_stats,
    command,
    eventually,
    noise,
)
from support.faults import paused
from support.open_bugs import begin, demand_empty, demand_soon
from support.toolchain import PROGRAMS


@pytest.fixture
def teams(cluster, connect):
    workers = [connect(cluster.nodes[rank % 3]) for rank in range(4)]
    return [moorings.Team(worker, [it.id for it in workers]) for worker in workers]


def await_a_waiting_writer(worker):
    eventually(lambda: worker.stats()["streams"]["s"]["waiting_writers"], SECONDS)


@pytest.mark.parametrize("resume", [False, True])
def test_another_item_with_the_last_step_is_refused_and_the_writer_goes_on(a, resume):
    temp, salt = a.put("temp"), a.put("salt")
    with a.writer("s", cursors=["x"], resume=resume) as out:
        assert [out.append(("day", temp), step=0) for _ in range(2)] == [0, 0]
        for other in [("day", salt), ("night", temp)] * 2:
            with pytest.raises(Refused, match="another item as step 0"):
                out.append(other, step=0)
        assert out.append(("day", salt), step=1) == 1
    assert [it.fetch() for _, it in drain(a.reader("s", cursor="x"))] == ["temp", "salt"]


def test_an_unchanged_object_that_pickles_otherwise_is_a_repeat(a):
    out, gauges = a.writer("s", cursors=["x"]), np.ma.array([1.0, 2.0], mask=[False, True])
    out.append(gauges, step=0)
    repr(gauges)  # That gives it a fill value.
    assert out.append(gauges, step=0) == 0


class Unloadable:
    def __init__(self, text):
        self.text = text

    def __reduce__(self):
        return int, (self.text,)


class Snapshot:
    """Its pickle has the latest reading, and a copy's pickle does not have the copy's."""

    latest = 0

    def __getstate__(self):
        return [Snapshot.latest]

    def __setstate__(self, state):
        self.reading = state


@pytest.fixture(params=["append", "write", "done"])
def give(request, a):
    """Makes one call again and again, each time with the object that it is given."""
    if request.param == "write":
        team_writer = moorings.Team(a, [a.id]).writer("s", cursors=["x"])
        return lambda it: team_writer.write({"it": it}, step=0, timeout=SECONDS)
    out = a.writer("s", cursors=["x"])
    if request.param == "append":
        return lambda it: out.append(it, step=0, timeout=SECONDS)
    out.append(0)
    item = a.reader("s", cursor="x").read(timeout=SECONDS)
    return lambda it: item.done(state=it, timeout=SECONDS)


def test_a_dataset_is_a_repeat_until_it_is_changed_in_place(a, give):
    means = xarray.Dataset({"sst": ("x", np.ones(3))}, {"x": [1, 2, 3]})
    body = {"means": means, "table": means.copy(deep=True).to_dataframe(), "grid": a.put("grid")}
    for _ in range(3):
        give(body)
        repr(means)
    with pytest.raises(Refused):
        give(body | {"grid": a.put("grid")})
    means["sst"][1] = 2
    with pytest.raises(Refused):
        give(body)
    means["sst"][1] = 1
    give(body)
    means.attrs["units"] = "K"
    with pytest.raises(Refused):
        give(body)


def test_records_are_a_repeat_whatever_their_padding(give):
    give(padded(0, 7, stride=1))
    give(padded(0, 9, stride=1))
    with pytest.raises(Refused):
        give(padded(1, 7, stride=1))


@pytest.mark.parametrize(
    "first, second",
    [(1, 1.0), (0.0, -0.0), ({1: 1, 2: 2}, {2: 2, 1: 1}), (Unloadable("a"), Unloadable("b"))],
)
def test_objects_that_a_reader_could_tell_apart_are_no_repeat(give, first, second):
    give(first)
    with pytest.raises(Refused):
        give(second)


def test_nor_are_those_whose_copies_would_pickle_alike(give, monkeypatch):
    give(snapshot := Snapshot())
    monkeypatch.setattr(Snapshot, "latest", 1)
    with pytest.raises(Refused):
        give(snapshot)


def test_two_tasks_that_append_one_step_at_once_add_one_item_and_hear_of_the_other(a):
    async def main():
        out = await moorings.aio.Worker(a).writer("s", cursors=["x"])
        both = [out.append(it, step=0) for it in ("temp", "salt")]
        return await asyncio.gather(*both, return_exceptions=True)

    number, error = asyncio.run(main())
    assert number == 0 and isinstance(error, Refused)


def test_a_cancelled_append_whose_step_is_taken_is_refused_once(a):
    async def main():
        out = await moorings.aio.Worker(a).writer("s", keep=1, cursors=["x"])
        await out.append("start", step=0)
        temp, salt = (asyncio.create_task(out.append(it, step=1)) for it in ("temp", "salt"))
        await asyncio.sleep(0)
        salt.cancel()
        await asyncio.wait([salt])
        reading = begin(drain, a.reader("s", cursor="x"))
        assert await temp == 1
        with pytest.raises(Refused, match=r"given up.*another item as step 1"):
            await out.flush()
        assert await out.append("next", step=2) == 2
        await out.close()
        return reading

    assert asyncio.run(main()).result(SECONDS) == ["start", "temp", "next"]


def test_an_append_that_was_interrupted_is_carried_on_by_one_with_its_step(a, interrupt):
    with a.writer("s", keep=1, cursors=["x"]) as out:
        out.append(a.put(0), step=0)
        with pytest.raises(KeyboardInterrupt):
            begin(lambda: (await_a_waiting_writer(a), interrupt()))
            out.append(a.put(1), step=1, timeout=SECONDS)
        reading = begin(drain, a.reader("s", cursor="x"))
        assert out.append(a.put(1), step=1) == 1
    assert [it.fetch() for it in reading.result(SECONDS)] == [0, 1]


def test_calls_that_succeed_and_then_meet_a_signal_are_carried_on(a):
    """The signal comes a moment before the room, so as a rule the append has ended by then."""
    reader = a.reader("s", cursor="x")
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)

    def signal_and_make_room(item):
        await_a_waiting_writer(a)
        signal.raise_signal(signal.SIGUSR1)
        item.done()

    try:
        with a.writer("s", keep=1) as out:
            out.append(a.put(0), step=0)
            for step in range(1, 4):
                with pytest.raises(KeyboardInterrupt):
                    making = begin(signal_and_make_room, reader.read(timeout=SECONDS))
                    out.append(a.put(step), step=step, timeout=SECONDS)
                making.result(SECONDS)
                assert out.append(a.put(step), step=step, timeout=SECONDS) == step
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_a_state_that_comes_after_its_item_was_done_is_refused(a):
    with a.writer("s", cursors=["x"]) as out:
        for n in range(2):
            out.append(n)
    reader = a.reader("s", cursor="x")
    with reader.read(timeout=SECONDS) as item:
        pass
    with pytest.raises(Refused, match="state was not stored"):
        item.done(state=1)
    item = reader.read(timeout=SECONDS)
    for _ in range(2):
        item.done(state=2)
        item.done()
        with pytest.raises(Refused, match="state was not stored"):
            item.done(state=3)
    assert a.reader("s", cursor="x").state == 2


@pytest.mark.parametrize("width", [3, 30_000])
def test_other_fields_with_a_teams_last_step_are_refused_and_the_writer_goes_on(teams, a, width):
    writers = open_writers(teams)
    for rank, writer in enumerate(writers):
        day = {"day": 0} if rank == 0 else {}
        changed = row(rank, 0, width)
        changed["sst"].array[0, -1] = 1
        others = [changed | day, {"salt": row(rank, 0, width)["sst"]} | day]
        others += [row(rank, 0, width) | {"day": 1}] * (rank == 0)
        for _ in range(2):
            writer.write(row(rank, 0, width) | day, step=0, timeout=SECONDS)
            for other in others:
                with pytest.raises(Refused, match="other fields as step 0"):
                    writer.write(other, step=0, timeout=SECONDS)
    write_rows(writers, 1)
    close(writers)
    assert steps_in(a.reader("ocean", cursor="out")) == [0, 1]
    a.unpublish("ocean")
    await_empty(a)


def demand_only_the_layout(worker, node):
    """An open writer has that for its next step."""

    def sites():
        listed = json.loads(command("ls", "--json", node=node).stdout)
        return [it["site"] for it in listed["values"]]

    demand_soon(lambda: worker.stats()["values"] == 1, RECLAIM_SECONDS, "a step is still stored")
    eventually(lambda: sites() == ["the layout of the stream s"], SECONDS)


@pytest.mark.slow
def test_an_unpublished_step_is_freed_while_its_teams_writer_is_open(cluster, a):
    out = moorings.Team(a, [a.id]).writer("s", cursors=["x"])
    out.write(row(0, 0), step=0)
    out.flush(timeout=SECONDS)
    a.unpublish("s")
    demand_only_the_layout(a, cluster.nodes[0])
    del out
    demand_empty(a)


def padded(value, padding, stride=2):
    """An array of 20 records, whose padding has these bytes."""
    dtype = np.dtype([("flag", "u1"), ("depth", "f8")], align=True)
    records = np.full(20 * stride * dtype.itemsize, padding, "u1").view(dtype)[::stride]
    records["flag"], records["depth"] = 1, value
    return records


@pytest.mark.slow
def test_a_step_that_its_writer_no_longer_holds_is_still_told_from_another(cluster, a):
    def fields(sst, depth, padding):
        return row(0, sst, 30_000) | {"floats": Tile(padded(depth, padding), 0, 20)}

    out = moorings.Team(a, [a.id]).writer("s", cursors=["x"])
    out.write(fields(0, 0, 7), step=0)
    out.flush(timeout=SECONDS)
    a.unpublish("s")
    demand_only_the_layout(a, cluster.nodes[0])
    out.write(fields(0, 0, 9), step=0, timeout=SECONDS)
    for other in fields(1, 0, 7), fields(0, 1, 7):
        with pytest.raises(Refused, match="other fields as step 0"):
            out.write(other, step=0, timeout=SECONDS)


def test_a_write_that_timed_out_is_carried_on_although_its_values_pickle_otherwise(teams, a):
    writers, gauges = open_writers(teams), np.ma.array([1.0, 2.0], mask=[False, True])
    for step in 0, 1:
        writers[0].write(row(0, step), step=step, timeout=SECONDS)
    with pytest.raises(moorings.Timeout):
        writers[0].write(row(0, 2) | {"gauges": gauges}, step=2, timeout=0)
    repr(gauges)  # That gives it a fill value.
    for rank, step in np.ndindex(3, 2):
        writers[rank + 1].write(row(rank + 1, step), step=step, timeout=SECONDS)
    for rank, writer in enumerate(writers):
        writer.write(row(rank, 2) | {"gauges": gauges}, step=2, timeout=SECONDS)
    close(writers)
    assert steps_in(a.reader("ocean", cursor="out")) == [0, 1, 2]


def test_so_is_one_with_no_step_unless_its_values_have_changed(teams, a):
    writers, gauges = open_writers(teams), np.ma.array([1.0, 2.0], mask=[False, True])
    for _ in range(2):
        writers[0].write({}, timeout=SECONDS)
    with pytest.raises(moorings.Timeout):
        writers[0].write({"gauges": gauges}, timeout=0)
    repr(gauges)  # That gives it a fill value.
    with pytest.raises(Refused, match="unfinished"):
        writers[0].write({"gauges": gauges + 1}, timeout=SECONDS)
    for _, writer in itertools.product(range(2), writers[1:]):
        writer.write({}, timeout=SECONDS)
    for writer in writers:
        writer.write({"gauges": gauges}, timeout=SECONDS)
    close(writers)
    assert drain(a.reader("ocean", cursor="out"))[2]["gauges"].tolist() == [1, None]


def test_c_refuses_the_same_and_its_threads_add_to_one_step(tools, cluster, a, tmp_path):
    tools.run(tools.compile_c(PROGRAMS / "repeats.c", tmp_path), node=cluster.nodes[2])
    assert a.reader("items", cursor="x").state == (b"one", [])
    with a.reader("steps", cursor="x") as reader:
        for step, item in zip((1, 2, 3), reader, strict=True):
            assert (item.body["ice"][...] == step).all()
            item.done()


ICE = Tile(np.ones(1), 0, 1)


@pytest.mark.parametrize(
    "of_rank_0, of_rank_3, cause",
    [
        ({}, {"gauge": 1.5}, "rank 0 gives none"),
        ({}, {"ice": {"thickness": ICE}}, "Tile inside"),
        ({"ice": {}}, {"ice": {"thickness": ICE}}, "Tile inside"),
        ({"ice": []}, {"ice": collections.deque([ICE])}, "Tile inside"),
        ({"ice": []}, {"ice": {1: ICE}.values()}, "Tile inside"),
        ({"ice": []}, {"ice": (it for it in [ICE])}, "an iterator"),
    ],
)
def test_a_key_that_no_reader_would_get_is_refused(teams, of_rank_0, of_rank_3, cause):
    writers, more = open_writers(teams), [of_rank_0, {}, {}, of_rank_3]

    def write(rank):
        writers[rank].write(row(rank, 0) | more[rank], timeout=SECONDS)
        writers[rank].flush(timeout=SECONDS)

    for error in on_each(range(4), write):
        assert isinstance(error, Refused) and cause in str(error)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6371")
def test_so_is_another_ranks_tile_inside_an_object(teams):
    writers = open_writers(teams)

    def write(rank):
        ice = types.SimpleNamespace(thickness=ICE if rank == 3 else None)
        writers[rank].write(row(rank, 0) | {"ice": ice}, timeout=SECONDS)
        writers[rank].flush(timeout=SECONDS)

    errors = on_each(range(4), write)
    if errors == [None] * 4:
        raise WrongAnswer("rank 3's tile was dropped in silence")
    assert all(isinstance(it, Refused) and "Tile inside" in str(it) for it in errors)


def test_rank_0s_empty_list_stands_for_the_other_ranks_values(teams, a):
    loop = [1]
    loop.append(loop)
    for rank, writer in enumerate(writers := open_writers(teams)):
        writer.write({"events": loop if rank else [], "none": []} if rank < 3 else {"more": []})
    close(writers)
    assert drain(a.reader("ocean", cursor="out")) == [{"events": [], "none": []}]


def test_a_writer_that_resumes_skips_only_what_the_stream_had_when_it_opened(a):
    with a.writer("s", cursors=["x"]) as out:
        out.append("old", step=1)
    fast, slow = (a.writer("s", resume=True) for _ in range(2))
    assert fast.append("fast", step=4) == 1
    assert slow.append("old", step=1) is None
    for writer in slow, fast:
        with pytest.raises(Refused, match="must rise"):
            writer.append("new", step=3)


def test_a_team_that_resumes_skips_only_what_the_stream_had_when_it_opened(a):
    out = moorings.Team(a, [a.id]).writer("s", cursors=["x"], resume=True)
    out.write({}, step=4)
    with pytest.raises(Refused, match="must rise"):
        out.write({}, step=3)


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_a_stream_that_has_lost_its_cursor_keeps_its_last_items_for_the_next(
    a, tmp_path, is_reloaded
):
    with a.writer("s", keep=3, cursors=["x"]) as out:
        out.append(a.put(0))
        assert a.remove_cursor("s", "x")
        for n in range(1, 5):
            out.append(a.put(n), timeout=SECONDS)
    await_stats(a, values=3)
    if is_reloaded:
        a.save(tmp_path / "saves")
        a.load(tmp_path / "saves")
    reader = a.reader("s", cursor="x", hold=3)
    items = [reader.read(timeout=SECONDS) for _ in range(3)]
    assert [(it.body.fetch(), it.missed) for it in items] == [(2, 2), (3, 0), (4, 0)]


def test_a_lone_ranks_failed_step_ends_its_writer(a):
    team = moorings.Team(a, [a.id])
    out = team.writer("ocean", cursors=["out"])
    out.write({"sst": Tile(np.ones(4), 0, 4)}, step=1)
    out.flush(timeout=SECONDS)
    for step, length in (2, 9), (3, 4):
        with pytest.raises(Refused, match="out of bounds"):
            out.write({"sst": Tile(np.full(length, step), 0, 4)}, step=step)
    assert steps_in(a.reader("ocean", cursor="out")) == [1, None]
    team.writer("ocean").close(timeout=SECONDS)


def test_ranks_may_name_their_cursors_in_any_order(teams):
    names = ["zarr", "means", "plot", "out"]
    close(on_each(teams, lambda it: it.writer("ocean", cursors=np.roll(names, it.rank).tolist())))


def test_a_plot_whose_read_is_interrupted_at_its_last_moment_gets_the_item_again(a, monkeypatch):
    def interrupted(*_):
        raise KeyboardInterrupt

    out, plot = a.writer("s", when_full="drop"), a.reader("s")
    out.append("newest")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as kept:
        # A handler runs as this function begins.
        patch.setattr(moorings.Item, "__init__", interrupted)
        plot.read(timeout=SECONDS)
    assert plot.read(timeout=10).body == "newest"
    del kept


def test_an_item_that_is_awaited_while_its_host_is_paused_has_its_body(start, connect):
    nodes = start(3).nodes
    data = noise(100_000).tobytes()
    with connect(nodes[0]).writer("s", cursors=["x"]) as out:
        out.append(data)

    async def read(reader):
        while True:
            with contextlib.suppress(moorings.Timeout):
                return await reader.read(timeout=0)

    async def main():
        reader = await moorings.aio.Worker(connect(nodes[2])).reader("s", cursor="x")
        with paused(nodes[0].pid):
            reading = asyncio.create_task(read(reader))
            await asyncio.wait([reading], timeout=1.5)
        item = await asyncio.wait_for(reading, SECONDS)
        assert (item.body, item.attempt) == (data, 1)

    asyncio.run(main())


def test_an_awaited_item_that_can_never_be_loaded_can_be_done(start, connect):
    cluster = start(2, memory="128MiB")
    with connect(cluster.nodes[0]).writer("s", cursors=["x"]) as out:
        out.append(bytes(20 << 20))
    worker = connect(cluster.add_node(memory="16MiB"))

    async def main():
        reader = await moorings.aio.Worker(worker).reader("s", cursor="x")
        item = await reader.read(timeout=SECONDS)
        with pytest.raises(moorings.StoreFull):
            _ = item.body
        await item.done()
        assert await reader.read(timeout=SECONDS) is None

    asyncio.run(main())


@pytest.mark.parametrize("is_teams", [False, True])
def test_closing_a_writer_whose_stream_has_gone_is_refused(a, is_teams):
    opener = moorings.Team(a, [a.id]) if is_teams else a
    closed, out = (opener.writer(name, cursors=["x"]) for name in "st")
    closed.close(timeout=SECONDS)
    for name in "st":
        a.unpublish(name)
    for _ in range(2):
        closed.close(timeout=SECONDS)
        with pytest.raises(Refused, match="unpublished"):
            out.close(timeout=SECONDS)
