"""Streams, with no faults."""

import asyncio
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy
import numpy as np
import pytest

import moorings
from moorings import PeerGone, Refused, Timeout
from support import await_empty, await_stats, eventually, noise
from support.toolchain import PROGRAMS

LONG = 60


def drain(reader):
    """Each item's body, once it is done."""
    bodies = []
    while item := reader.read(timeout=LONG):
        with item:
            bodies.append(item.body)
    return bodies


def test_every_cursor_gets_every_item_in_one_order_after_the_writers_have_left(
    cluster, connect, b, c
):
    def write(node):
        with connect(node) as worker, worker.writer("s", keep=60, cursors=["x", "y"]) as out:
            return {out.append((node.id, n, worker.put(n))): (node.id, n) for n in range(20)}

    with ThreadPoolExecutor() as pool:
        numbered = {k: v for part in pool.map(write, cluster.nodes) for k, v in part.items()}
    assert sorted(numbered) == list(range(60))
    for worker, cursor in (b, "x"), (c, "y"):
        got = [(host, it.fetch()) for host, _, it in drain(worker.reader("s", cursor=cursor))]
        assert got == [numbered[n] for n in range(60)]
    await_stats(b, values=1)
    assert b.unpublish("s")
    await_empty(b)


@pytest.mark.parametrize("size", [0, 100, 100_000])
def test_an_item_and_a_state_can_be_any_object_of_any_size(a, b, size):
    data = noise(size).tobytes()
    inner = a.put(numpy.arange(3))
    thing = {"data": data, "twice": [inner, inner], "nest": a.put({"inner": inner})}
    with a.writer("s", cursors=["x"]) as out:
        out.append(thing, step=-3)
        out.append(data)
    a.close()
    with b.reader("s", cursor="x") as reader:
        assert reader.state is None
        item = reader.read(timeout=LONG)
        assert (item.number, item.step, item.attempt, item.missed) == (0, -3, 1, 0)
        item.done(state=item.body)
        with pytest.raises(Refused, match="state was not stored"):
            item.done(state="another")
        assert reader.state["data"] == data
        assert drain(reader) == [data]
    del item, reader
    state = b.reader("s", cursor="x").state
    assert state["data"] == data
    assert state["twice"][1].fetch().tolist() == [0, 1, 2]
    assert state["nest"].fetch()["inner"].fetch().tolist() == [0, 1, 2]
    del state
    b.unpublish("s")
    await_empty(b)


def test_a_full_stream_names_its_slow_cursor_and_adds_nothing(a, b):
    out = a.writer("s", keep=2, cursors=["fast", "slow"])
    fast, slow = b.reader("s", cursor="fast"), b.reader("s", cursor="slow")
    for n in range(2):
        assert out.append(n) == n
        fast.read(timeout=LONG).done()
    with pytest.raises(Timeout, match=r"nothing was added.*cursor \"slow\"") as raised:
        out.append("lost", timeout=3)
    assert not isinstance(raised.value, moorings.Unconfirmed)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(out.append, 2)
        slow.read(timeout=LONG).done()
        assert waiting.result(LONG) == 2
        waiting = pool.submit(out.append, 3)
        assert a.remove_cursor("s", "slow")
        assert waiting.result(LONG) == 3
    assert not a.remove_cursor("s", "slow")
    with pytest.raises(Refused, match="cursor was removed"):
        slow.read(timeout=LONG)
    out.close()
    assert drain(fast) == [2, 3]


def test_dropping_spares_what_is_lent_and_tells_each_cursor_what_it_missed(a, b):
    with a.writer("s", keep=2, when_full="drop", cursors=["x", "y"]) as out:
        x = b.reader("s", cursor="x")
        out.append(0)
        lent = x.read(timeout=LONG)
        for n in range(1, 6):
            out.append(n)
    lent.done()
    assert [(it.body, it.missed, it.done())[:2] for it in x] == [(5, 4)]
    y = b.reader("s", cursor="y")
    assert [(it.body, it.missed, it.done())[:2] for it in y] == [(0, 0), (5, 4)]


def test_a_plot_gets_the_newest_and_holds_nobody_back(a, b):
    plot = b.reader("s")
    with pytest.raises(Timeout):
        plot.read(timeout=0)
    with a.writer("s", keep=1, when_full="drop") as out:
        out.append(a.put("first"))
        first = plot.read(timeout=LONG)
        for n in range(4):
            out.append(a.put(n))
    last = plot.read(timeout=LONG)
    assert (first.body.fetch(), last.body.fetch(), last.number, last.missed) == ("first", 3, 4, 3)
    assert plot.read(timeout=LONG) is None
    with pytest.raises(Refused, match="no cursor"):
        last.done(state=1)
    del first, last
    await_stats(b, values=1)


def test_an_item_comes_back_until_it_is_done_and_a_timeout_is_no_attempt(a, b, c):
    out = a.writer("q", cursors=["x"])
    one, two = b.reader("q", cursor="x"), c.reader("q", cursor="x")
    with pytest.raises(Timeout):
        one.read(timeout=0.05)
    out.append("job")
    with pytest.raises(ZeroDivisionError), one.read(timeout=LONG) as item:
        assert item.attempt == 1
        with pytest.raises(Refused, match="`hold`"):
            one.read(timeout=LONG)
        with pytest.raises(Timeout):
            two.read(timeout=0)
        _ = 1 / 0
    with pytest.raises(Refused, match="no longer lent"):
        item.done()
    item = two.read(timeout=LONG)
    two.close()
    with pytest.raises(Refused, match="closed"):
        item.done()
    out.close()
    assert [(it.body, it.attempt, it.done())[:2] for it in one] == [("job", 3)]


def test_a_loop_ends_only_when_no_other_readers_loan_can_come_back(a, b):
    with a.writer("q", cursors=["x"]) as out:
        out.append(0)
    holder, idle = (b.reader("q", cursor="x", hold=2) for _ in range(2))
    item = holder.read(timeout=LONG)
    assert holder.read(timeout=LONG) is None
    with pytest.raises(Timeout):
        idle.read(timeout=0.1)
    item.done()
    assert idle.read(timeout=LONG) is None


def test_a_state_that_its_reader_has_not_seen_is_not_replaced(a, b):
    with a.writer("q", cursors=["x"]) as out:
        out.append(0)
        out.append(1)
    one, two = (b.reader("q", cursor="x") for _ in range(2))
    first, second = one.read(timeout=LONG), two.read(timeout=LONG)
    first.done(state="one")
    with pytest.raises(Refused, match="another reader has stored"):
        second.done(state=numpy.zeros(1000))
    second.done()
    assert b.reader("q", cursor="x").state == "one"
    await_stats(b, values=1)


def test_a_reader_hears_once_of_a_writer_that_raised_and_waits_after_one_that_may_return(a, b):
    reader = b.reader("s", cursor="x")
    with pytest.raises(ZeroDivisionError), a.writer("s") as out:
        out.append(0)
        _ = 1 / 0
    reader.read(timeout=LONG).done()
    with pytest.raises(PeerGone, match="has died"):
        reader.read(timeout=LONG)
    with pytest.raises(Timeout):
        reader.read(timeout=0.1)
    a.writer("s", end=False).close()
    with pytest.raises(Timeout):
        reader.read(timeout=0.1)
    a.writer("s").close()
    assert reader.read(timeout=LONG) is None


def test_steps_rise_and_a_model_that_resumes_adds_none_twice(a):
    with a.writer("s", cursors=["x"]) as out:
        assert out.last_step is None
        assert [out.append(step, step=step) for step in (10, 20, 20)] == [0, 1, 1]
        with pytest.raises(Refused, match="has had step 20"):
            out.append(15, step=15)
    with a.writer("s") as out, pytest.raises(Refused, match="resume=True"):
        out.append(20, step=20)
    with a.writer("s", resume=True) as out:
        assert out.last_step == 20
        assert [out.append(step, step=step) for step in (10, 20, 30)] == [None, None, 2]
    assert drain(a.reader("s", cursor="x")) == [10, 20, 30]
    await_stats(a, values=1)


def test_a_body_that_cannot_be_loaded_raises_only_when_it_is_used(a, b):
    class Unloadable:
        def __reduce__(self):
            return int, ("no number",)

    with a.writer("s", cursors=["x"]) as out:
        out.append(Unloadable())
    item = b.reader("s", cursor="x").read(timeout=LONG)
    with pytest.raises(moorings.BadMessage):
        _ = item.body
    item.done()


def test_calls_of_the_wrong_kind_and_bad_arguments_are_refused(a):
    a.publish("object", 1)
    out, reader = a.writer("s", cursors=["x"]), a.reader("s")
    assert a.published() == ["object", "s"]
    for call, words in [
        (lambda: a.writer("object", cursors=["x"]), "not a stream"),
        (lambda: a.reader("object"), "not a stream"),
        (lambda: a.publish("s", 1), "is a stream"),
        (lambda: a.lookup("s"), "is a stream"),
        (lambda: a.writer("s", keep=9), "has keep=8"),
        (lambda: a.writer("s", when_full="drop"), 'when_full="wait"'),
        (lambda: a.writer("s", when_full="block"), "when_full must be"),
        (lambda: a.writer("s", keep=0), "keep must be"),
        (lambda: a.writer("s", keep=100_001), "keep must be at most"),
        (lambda: a.writer("new"), "no cursor"),
        (lambda: a.reader("s", hold=-1), "hold must be"),
        (lambda: a.reader("s", cursor=""), "can't name a cursor"),
        (lambda: a.reader(""), "empty name"),
    ]:
        with pytest.raises(Refused, match=words):
            call()
    with pytest.raises(TypeError, match="list of names"):
        a.writer("s", cursors="x")
    with pytest.raises(TypeError, match="can't leave its process"):
        pickle.dumps(reader)
    assert a.unpublish("s")
    for call in lambda: out.append(1), reader.read:
        with pytest.raises(Refused, match="unpublished"):
            call()
    assert a.published() == ["object"]


def test_threads_that_time_out_at_a_full_stream_add_nothing(a):
    def append(n):
        with pytest.raises(Timeout, match="nothing was added"):
            out.append(n, timeout=0)

    with a.writer("s", keep=1, cursors=["x"]) as out, ThreadPoolExecutor(3) as pool:
        out.append("first")
        longest = pool.submit(out.append, "second", timeout=LONG)
        eventually(lambda: a.stats()["streams"]["s"]["waiting_writers"], LONG)
        list(pool.map(append, range(2)))
        reading = pool.submit(drain, a.reader("s", cursor="x"))
        longest.result()
        out.close()
        assert reading.result() == ["first", "second"]


def test_an_item_that_never_reached_its_program_was_never_read(a):
    """As when a signal comes just as `read` returns."""
    with a.writer("s", cursors=["x"]) as out:
        out.append(0)
    reader = a.reader("s", cursor="x")
    reader.read(timeout=LONG)
    assert reader.read(timeout=LONG).attempt == 1


def test_threads_share_a_writer(a):
    with a.writer("s", keep=80, cursors=["x"]) as out, ThreadPoolExecutor(4) as pool:
        numbers = list(pool.map(out.append, range(80)))
    assert drain(a.reader("s", cursor="x")) == sorted(range(80), key=numbers.__getitem__)


def test_an_interrupted_read_takes_nothing(a, interrupt):
    reader = a.reader("s", cursor="x")
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, interrupt).start()
        reader.read(timeout=LONG)
    with a.writer("s") as out:
        out.append(0)
    assert a.reader("s", cursor="x").read(timeout=LONG).attempt == 1


def test_asyncio_has_the_same_and_a_cancelled_call_loses_nothing(a, b):
    async def main():
        writing, reading = moorings.aio.Worker(a), moorings.aio.Worker(b)
        reader = await reading.reader("s", cursor="x")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(reader.read(), 0.1)

        async def read():
            async with reader:
                async for item in reader:
                    assert item.attempt == 1
                    value = await reading.fetch(item.body)
                    await item.done(state=[*(reader.state or []), value])

        async with await writing.writer("s", keep=1) as out:
            await out.append(await writing.put(0))
            cancelled = asyncio.create_task(out.append(await writing.put(1)))
            await asyncio.sleep(0)
            cancelled.cancel()
            task = asyncio.create_task(read())
            await asyncio.gather(*[out.append(await writing.put(n)) for n in (2, 3)])
        await task
        assert await reading.remove_cursor("s", "other") is False
        return (await reading.reader("s", cursor="x")).state

    assert asyncio.run(main()) == [0, 1, 2, 3]


# Streams cross between the languages.
@pytest.mark.parametrize("source", ["doubler.c", "doubler.f90"])
def test_a_program_reads_one_stream_and_resumes_another(tools, cluster, a, tmp_path, source):
    build = tools.compile_c if source.endswith(".c") else tools.compile_fortran
    with a.writer("in", cursors=["x"]) as out:
        for step in 10, 20, 30:
            out.append(a.put(np.full(3, float(step))), step=step)
    with a.writer("out", keep=5, cursors=["y"]) as out:
        out.append(a.put(np.zeros(3)), step=10)

    printed = tools.run(build(PROGRAMS / source, tmp_path), node=cluster.nodes[2])

    assert printed.splitlines() == ["T 10 T", "1 -1", "2 1", "1 2"]
    reader = a.reader("out", cursor="y", hold=5)
    *arrays, last = reader
    assert [(it.step, it.body.fetch()[0]) for it in arrays] == [(10, 0), (20, 40), (30, 60)]
    assert (last.step, last.body) == (None, (b"30", []))
    assert a.reader("in", cursor="x").state == (b"30", [])
    assert not a.remove_cursor("out", "zz")
