"""A team's writer, with a thread or a process for each rank."""

import asyncio
import contextlib
import copy
import itertools
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from arrays.test_teams import SECONDS, on_each
from moorings import Tile
from support import WrongAnswer, await_empty, eventually
from support.faults import paused
from support.open_bugs import must_not_raise, raising_once
from support.tilings import offset_of, random_boxes, random_field, random_slice, random_view
from support.toolchain import PROGRAMS


@pytest.fixture
def teams(cluster, connect):
    workers = [connect(cluster.nodes[rank % 3]) for rank in range(4)]
    return [moorings.Team(worker, [it.id for it in workers]) for worker in workers]


def open_writers(teams, **terms):
    terms = {"cursors": ["out"], "timeout": SECONDS} | terms
    return on_each(teams, lambda team: team.writer("ocean", **terms))


def row(rank, value, width=3000):
    return {"sst": Tile(np.full((1, width), float(value)), (rank, 0), (4, width))}


def write_rows(writers, step, first=0):
    for rank, writer in enumerate(writers[first:], first):
        writer.write(row(rank, step), step=step, timeout=SECONDS)


def close(writers):
    assert on_each(writers, lambda it: it.close(timeout=SECONDS)) == [None] * len(writers)


def steps_in(reader):
    """Up to the end, or to a death, which counts as None."""
    steps = []
    try:
        while item := reader.read(timeout=SECONDS):
            with item:
                assert (item.body["sst"][...] == item.step).all()
                steps.append(item.step)
    except moorings.PeerGone:
        steps.append(None)
    return steps


def random_step(step):
    """Each field's name, elements, and boxes with their ranks. The layout changes now and then."""
    rng = random.Random(step // 3)
    for name in rng.sample("abcdefgh", rng.randint(1, 6)):
        shape = rng.choice([(50,), (9, 14), (200, 300), (7, 40, 60), (3, 4, 5, 6)])
        boxes = random_boxes(rng, shape, rng.randint(1, 9))
        # The fifth rank is land.
        boxes = [(rng.randrange(5 if n else 4), box) for n, box in enumerate(boxes)]
        dtype = rng.choice(["u1", "f4", ">f8", "c16"])
        yield name, random_field(random.Random(f"{step} {name}"), shape, dtype), boxes


def test_random_steps_are_read_as_numpy_has_them(teams, a):
    def model(team):
        rng = random.Random(team.rank)
        with team.writer("ocean", keep=3, cursors=["out"], timeout=SECONDS) as out:
            for step in range(45):
                fields = {"day": (step, team.rank)}
                for name, field, boxes in random_step(step):
                    fields[name] = []
                    for box in (box for rank, box in boxes if rank == team.rank):
                        view = random_view(rng, field[box].shape, field.dtype)[0]
                        view[...] = field[box]
                        fields[name] += [Tile(view, offset_of(box), field.shape, fill_value=7)]
                out.write(fields, step=step, timeout=SECONDS)
                for name, *_ in random_step(step):
                    for tile in fields[name]:
                        tile.array[...] = 0

    def read():
        rng, steps = random.Random(0), []
        with a.reader("ocean", cursor="out") as reader:
            while item := reader.read(timeout=SECONDS):
                body = dict(item.body)
                for name, field, boxes in random_step(item.step):
                    whole = np.full(field.shape, 7, field.dtype)
                    for box in (box for rank, box in boxes if rank < 4):
                        whole[box] = field[box]
                    part, array = tuple(random_slice(rng, n) for n in field.shape), body.pop(name)
                    np.testing.assert_array_equal(array[part], whole[part], strict=True)
                    np.testing.assert_array_equal(array[...], whole, strict=True)
                assert body == {"day": (item.step, 0)}
                steps.append((item.number, item.step))
                item.done()
        return steps

    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read)
        assert on_each(teams, model) == [None] * 4
        assert reading.result() == [(n, n) for n in range(45)]
    a.unpublish("ocean")
    await_empty(a)


def test_a_field_is_sent_saved_and_loaded_whole_after_its_item_has_gone(teams, a, tmp_path):
    times = np.arange(8).astype("M8[D]")
    writers = open_writers(teams)
    for rank, writer in enumerate(writers):
        own = np.s_[2 * rank : 2 * rank + 2]
        fields = {"times": Tile(times[own], own.start, 8), **row(rank, rank)}
        writer.write(fields | {"mask": teams[rank].worker.put(np.ones(9000))})
    close(writers)
    with a.reader("ocean", cursor="out") as reader, reader.read(timeout=SECONDS) as item:
        a.publish("kept/step", item.body)
        with pytest.raises(moorings.Refused, match="no handles of their own"):
            _ = item.body["sst"].tiles
        twin = copy.copy(item.body["sst"])
        item.body["sst"].drop()
        assert twin[:, 0].tolist() == [0, 1, 2, 3]
    a.unpublish("ocean")
    a.save(tmp_path / "saves", "kept/")
    a.unpublish("kept/step")
    a.load(tmp_path / "saves")
    body = teams[1].worker.lookup("kept/step")
    np.testing.assert_array_equal(body["times"][...], times, strict=True)
    assert body["sst"][:, -1].tolist() == [0, 1, 2, 3]
    assert body["sst"].to_dask().sum().compute(scheduler="sync") == 6 * 3000
    assert body["mask"].fetch().sum() == 9000


def test_a_plot_reads_the_newest_step_and_a_dropped_field_is_refused(teams, a):
    writers = open_writers(teams, cursors=(), when_full="drop", keep=1)
    for step in range(5):
        write_rows(writers, step)
    close(writers)
    [item] = a.reader("ocean")
    assert item.body["sst"][::2, ::1000].tolist() == [[4] * 3] * 2
    item.body["sst"].drop()
    with pytest.raises(moorings.Refused, match="dropped"):
        item.body["sst"][0]


def test_a_full_stream_holds_the_model_up_and_a_repeat_adds_its_step_once(teams, a):
    writers = open_writers(teams, keep=2)
    for step in range(4):
        write_rows(writers, step)
    for rank, writer in enumerate(writers):
        for tries in itertools.count():
            with pytest.raises(moorings.Timeout) as raised:
                writer.write(row(rank, 4), step=4, timeout=0.1)
            if "out" in str(raised.value).split('"') or tries > 600:
                break
        assert 'cursor "out"' in str(raised.value)
        for fields, step in (row(rank, 5), 4), (row(rank, 4), 5):
            with pytest.raises(moorings.Refused, match="repeat it"):
                writer.write(fields, step=step)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(steps_in, a.reader("ocean", cursor="out"))
        write_rows(writers, 4)
        write_rows(writers[:2], 4)
        write_rows(writers, 5)
        close(writers)
        assert reading.result() == list(range(6))


def test_a_rank_with_no_tile_can_not_give_its_next_values_as_a_repeat(teams):
    writer, *_others = open_writers(teams)
    for day in 0, 1:
        writer.write({"day": day}, timeout=SECONDS)
    for _ in range(2):
        with pytest.raises(moorings.Timeout):
            writer.write({"day": 2}, timeout=0)
        with pytest.raises(moorings.Refused, match="repeat it"):
            writer.write({"day": 3}, timeout=0)


def test_a_signal_while_rank_0s_values_are_pickled_only_interrupts_the_write(teams, a):
    class Signals:
        def __reduce__(self):
            signal.raise_signal(signal.SIGUSR1)
            return int, ()

    writers, fields = open_writers(teams), row(0, 0) | {"day": Signals()}
    with raising_once(ZeroDivisionError()):
        with pytest.raises(ZeroDivisionError):
            writers[0].write(fields, step=0)
        writers[0].write(fields, step=0, timeout=SECONDS)
    write_rows(writers, 0, first=1)
    close(writers)
    assert steps_in(a.reader("ocean", cursor="out")) == [0]


def test_a_write_that_timed_out_while_it_took_another_workers_handle_is_repeated(cluster, teams, b):
    writers, fields = open_writers(teams), row(0, 0) | {"mask": b.put(np.ones(9000))}
    with paused(cluster.nodes[1].pid), pytest.raises((moorings.Timeout, moorings.Unavailable)):
        writers[0].write(fields, step=0, timeout=0.1)
    writers[0].write(fields, step=0, timeout=SECONDS)
    write_rows(writers, 0, first=1)
    close(writers)
    assert steps_in(b.reader("ocean", cursor="out")) == [0]


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 5941")
def test_a_step_is_read_from_its_backups_while_a_ranks_host_is_silent(start, connect):
    nodes = start(2, memory="64MiB").nodes
    workers = [connect(nodes[rank % 2]) for rank in range(4)]
    writers = open_writers([moorings.Team(it, [it.id for it in workers]) for it in workers])
    write_rows(writers, 7)
    close(writers)
    field = connect(nodes[0]).reader("ocean", cursor="out").read(timeout=SECONDS).body["sst"]
    with paused(nodes[1].pid), must_not_raise(moorings.Timeout, moorings.Unavailable):
        assert (field.read(timeout=1) == 7).all()


def test_an_offset_that_changes_in_place_moves_its_tile(a):
    class Counter:  # Like a tensor of one element, it is hashed by its identity.
        def __index__(self):
            return self.value

    offset = Counter()
    with moorings.Team(a, [a.id]).writer("ocean", cursors=["out"]) as out:
        for offset.value in 0, 1:
            out.write({"x": Tile(np.ones(1), (offset,), (2,), fill_value=0)})
    items = a.reader("ocean", cursor="out", hold=2)
    assert [items.read().body["x"][...].tolist() for _ in range(2)] == [[1, 0], [0, 1]]


def test_a_rank_that_is_skipping_old_steps_hears_of_a_death(teams):
    write_rows(writers := open_writers(teams), 100)
    close(writers)
    writers = open_writers(teams, resume=True)
    teams[2].worker.close()
    with pytest.raises(moorings.PeerGone, match="rank 2"):
        eventually(lambda: writers[1].write(row(1, 0), step=0), SECONDS)


def test_a_model_that_resumes_skips_its_old_steps_and_fences_the_last_team(teams, a):
    old = open_writers(teams)
    for step in 1, 2:
        write_rows(old, step)
    assert on_each(old, lambda it: it.flush(timeout=SECONDS)) == [None] * 4
    strict = open_writers(teams)
    with pytest.raises(moorings.Refused, match="steps must rise"):
        write_rows(strict, 2)
    new = open_writers(teams, resume=True)
    assert [it.last_step for it in new] == [2] * 4
    write_rows(old, 7)
    assert all(isinstance(it, moorings.Refused) for it in on_each(old, lambda it: it.flush()))
    for step in range(5):
        write_rows(new, step)
    close(new)
    reader = a.reader("ocean", cursor="out")
    assert steps_in(reader)[:4] == [1, 2, 3, 4]


@pytest.mark.parametrize("victim", [0, 2])
@pytest.mark.parametrize("fault", ["exception", "drop", "leave", "bad tile"])
def test_one_ranks_failure_is_the_writers_death(teams, a, victim, fault):
    writers = open_writers(teams)
    write_rows(writers, 0)
    assert on_each(writers, lambda it: it.flush(timeout=SECONDS)) == [None] * 4
    if fault == "exception":
        with pytest.raises(ZeroDivisionError), writers[victim]:
            _ = 1 / 0
    elif fault == "leave":
        teams[victim].worker.close()
    elif fault == "bad tile":
        with pytest.raises(moorings.Refused, match="out of bounds"):
            writers[victim].write(row(9, 1), step=1)
    failed, writers[victim] = writers[victim] if fault != "drop" else None, None

    # The readers hear of it even if no other rank makes another call.
    assert steps_in(a.reader("ocean", cursor="out")) == [0, None]

    def go_on(rank):
        for step in 1, 2, 3:
            writers[rank].write(row(rank, step), step=step, timeout=SECONDS)

    expected = moorings.Refused if fault == "bad tile" else moorings.PeerGone
    for error in on_each([n for n in range(4) if n != victim], go_on):
        assert isinstance(error, expected)
        assert f"rank {victim}" in str(error)
    del failed


@pytest.mark.parametrize(
    "odd, step, cause",
    [
        (row(3, 1), 2, "rank 3 writes step 2"),
        (row(3, 1), None, "rank 3 writes with no step"),
        (None, 1, "rank 3 closes the writer"),
        (row(2, 1), 1, "overlap"),
        (row(3, 1, 5), 1, "the shapes"),
        ({"sst": Tile(np.ones((1, 3000), "f4"), (3, 0), (4, 3000))}, 1, "the dtypes"),
        ({"sst": np.ones((1, 3000))}, 1, "rank 3 something else"),
        ({"sst": [*row(3, 1).values(), 1]}, 1, "tiles and other things"),
        ({"x": Tile(np.ones(1, np.dtype("f4", metadata={1: 2})), 0, 1)}, 1, "can't describe"),
        ({"x": Tile(np.ma.ones(1), 0, 1)}, 1, "not a plain array"),
        ({"x": Tile(np.ones(1, "f4, O"), 0, 1)}, 1, "can't describe"),
        ({1: 2}, 1, "name is text"),
    ],
)
def test_ranks_that_disagree_add_nothing_and_all_hear_why(teams, a, odd, step, cause):
    writers = open_writers(teams)
    write_rows(writers, 0)
    assert on_each(writers, lambda it: it.flush(timeout=SECONDS)) == [None] * 4

    def write(rank):
        if rank < 3:
            writers[rank].write(row(rank, 1), step=1)
        elif odd is not None:
            writers[rank].write(odd, step=step)
        writers[rank].close(timeout=SECONDS)

    for error in on_each(range(4), write):
        assert isinstance(error, moorings.Refused)
        assert cause in str(error)
    assert steps_in(a.reader("ocean", cursor="out")) == [0, None]
    close(open_writers(teams))  # The team itself goes on.


def test_a_field_of_records_keeps_its_dtype_wherever_it_goes(teams, a, b):
    place = np.dtype([("é", ">f4", (2,)), (("a title", "when"), "M8[s]")], align=True)
    floats = np.dtype([("id", "u1"), ("at", place), ("name", "U3")], align=True)
    whole = np.zeros(5, floats)
    whole["id"], whole["at"]["é"], whole["name"] = [0, 1, 2, 3, 0], 1.5, "argo"
    whole[4] = np.zeros((), floats)
    fields = {"floats": whole, "some": whole[["name", "id"]]}
    writers = open_writers(teams)
    for rank, writer in enumerate(writers):
        tiles = {k: Tile(v[rank : rank + 1], rank, 5, fill_value=v[4]) for k, v in fields.items()}
        writer.write(tiles)
    close(writers)
    with a.reader("ocean", cursor="out").read(timeout=SECONDS) as item:
        a.send(b.id, item.body)
        for body in item.body, b.recv(timeout=SECONDS).body:
            for name, expected in fields.items():
                assert body[name].dtype == expected.dtype
                assert (body[name][...] == expected).all()


def test_a_reader_that_changes_its_habit_gets_what_it_asks_for(teams, a):
    """A rank's value is fetched whole once a reader has taken nearly all of it, field by field."""
    boxes = [np.s_[:, :], np.s_[:, :], np.s_[1:, 1::2], np.s_[:2], np.s_[::-1], np.s_[3, 5]]
    whole, writers = np.arange(4 * 20_000.0).reshape(4, -1), open_writers(teams)
    for step in range(len(boxes)):
        for rank, writer in enumerate(writers):
            own = whole[rank : rank + 1] + step
            writer.write(
                {name: Tile(own * len(name), (rank, 0), whole.shape) for name in ("u", "uv")}
            )
    close(writers)
    for step, item in enumerate(a.reader("ocean", cursor="out")):
        with item:
            for name in "u", "uv", "u":
                assert (
                    item.body[name][boxes[step]] == (whole[boxes[step]] + step) * len(name)
                ).all()
    assert step == 5


def test_an_opening_that_is_refused_is_refused_on_every_rank(teams):
    assert all(isinstance(it, moorings.Refused) for it in open_writers(teams, cursors=()))
    errors = on_each(teams, lambda team: team.writer("ocean", keep=1 + team.rank, cursors=["a"]))
    assert all("other arguments" in str(it) for it in errors)
    close(writers := open_writers(teams))
    with pytest.raises(moorings.Refused, match="closed"):
        writers[1].write({})


def test_a_tile_inside_another_object_is_refused(a):
    out = moorings.Team(a, [a.id]).writer("ocean", cursors=["out"])
    for call in lambda: out.write({"nested": row(0, 0)}), out.close:
        with pytest.raises(moorings.Refused, match="only a team's writer takes a Tile"):
            call()


def test_asyncio_has_the_same(cluster):
    async def rank(number):
        async with await moorings.aio.connect(cluster.nodes[number % 3].address) as worker:
            team = await moorings.aio.Team.join(worker, "model", number, 4, timeout=SECONDS)
            async with await team.writer("ocean", keep=1, cursors=["out"]) as out:
                for step in range(6):
                    await out.write(row(number, step), step=step)
                await out.flush()

    async def read():
        async with await moorings.aio.connect(cluster.nodes[0].address) as worker:
            sums = []
            async for item in await worker.reader("ocean", cursor="out"):
                sums.append((await worker.read(item.body["sst"], np.s_[:, 0])).sum())
                await item.done()
            return sums

    async def everyone():
        return await asyncio.wait_for(asyncio.gather(read(), *map(rank, range(4))), SECONDS)

    assert asyncio.run(everyone())[0] == [0, 4, 8, 12, 16, 20]


# Rank processes write steps through pauses, until one of them or its host is killed.
#
# Each item must have one step's tiles, the steps must follow each other, every step that a flush
# has confirmed must be there, and every other rank and the reader must hear of the death.

PROCESS_SECONDS, SIZE = 90, 4


def read_until_the_death(reader):
    steps = []
    with pytest.raises(moorings.PeerGone):
        while True:
            with reader.read(timeout=PROCESS_SECONDS) as item:
                steps.append(step := item.body["step"])
                assert (item.body["a"].read(timeout=PROCESS_SECONDS) == step).all()
                assert (item.body["b"].read(timeout=PROCESS_SECONDS) == -step).all()
    return steps


def run_until_a_death(cluster, reader, rng, first, kill):
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        ranks = []
        for rank in range(SIZE):
            words = [sys.executable, PROGRAMS / "writing.py", *map(str, [rank, SIZE, first])]
            env = os.environ | {"MOORINGS_NODE": cluster.nodes[rank % 3].address}
            child = subprocess.Popen(words, env=env, text=True, stdout=subprocess.PIPE)
            ranks.append(stack.enter_context(child))
            stack.callback(child.kill)
        reading = pool.submit(read_until_the_death, reader)
        assert [it.stdout.readline() for it in ranks] == [f"{first}\n"] * SIZE
        for _ in range(3):
            time.sleep(rng.uniform(0, 0.1))
            with paused(rng.choice([*ranks, *cluster.nodes]).pid):
                time.sleep(rng.uniform(0, 0.3))
        time.sleep(rng.uniform(0, 0.1))
        expected = kill(ranks)
        steps = reading.result()
        assert steps == list(range(first, first + max(len(steps), 1)))
        for rank, child in enumerate(ranks):
            child.wait(PROCESS_SECONDS)
            lines = child.stdout.read().splitlines()
            assert {int(it) for it in lines if it.isdigit()} <= set(steps)
            if expected[rank]:
                assert lines[-1].split()[0] in expected[rank], lines[-1]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "1"))))
def test_steps_are_whole_and_in_order_and_none_that_was_confirmed_is_lost(start, connect, seed):
    cluster, rng = start(4, memory="64MiB"), random.Random(seed)
    worker = connect(cluster.nodes[3])

    def kill_rank(ranks, victim):
        ranks[victim].kill()
        return [() if rank == victim else ("PeerGone",) for rank in range(SIZE)]

    def kill_host(_, host):
        cluster.nodes[host].restart(repaired=False)
        return [("Expelled" if rank % 3 == host else "PeerGone",) for rank in range(SIZE)]

    faults = [(kill_rank, 0), (kill_rank, rng.randrange(1, SIZE)), (kill_host, seed % 3)]
    with worker.reader("ocean", cursor="out") as reader:
        for turn, (kill, victim) in enumerate(faults):
            fault = lambda ranks, kill=kill, victim=victim: kill(ranks, victim)  # noqa: E731
            run_until_a_death(cluster, reader, rng, turn * 1_000_000, fault)
    worker.unpublish("ocean")
    await_empty(worker)
