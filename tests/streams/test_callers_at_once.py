"""Threads, tasks, handlers and forked children that meet in one writer or reader."""

import asyncio
import contextlib
import signal
import threading

import pytest

import moorings
import moorings.aio
from arrays.test_teams import SECONDS
from moorings import Refused
from streams.test_streams import drain
from support import eventually
from support.open_bugs import begin, run_apart


@contextlib.contextmanager
def handling(handler):
    before = signal.signal(signal.SIGUSR1, lambda *_: handler())
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, before)


def signal_soon():
    threading.Timer(0.05, signal.raise_signal, [signal.SIGUSR1]).start()


def test_a_handler_that_lands_in_append_can_publish_but_not_use_that_writer(a):
    out, readings = a.writer("s", keep=1, cursors=["x"]), []

    def handler():
        for call in out.close, out.flush, lambda timeout: out.append("lost", timeout=timeout):
            with pytest.raises(Refused, match="handler"):
                call(timeout=10)
        a.publish("checkpoint", 1, timeout=SECONDS)
        readings.append(begin(drain, a.reader("s", cursor="x")))

    def signal_once_it_waits():
        eventually(lambda: a.stats()["streams"]["s"]["waiting_writers"], SECONDS)
        signal.raise_signal(signal.SIGUSR1)

    with handling(handler), out:
        out.append(0)
        begin(signal_once_it_waits)
        assert out.append(1, timeout=SECONDS) == 1
    assert readings[0].result(SECONDS) == [0, 1]


def test_a_handler_that_lands_in_a_teams_write_is_refused_and_ends_nothing(a):
    out, readings = moorings.Team(a, [a.id]).writer("s", keep=1, cursors=["x"]), []
    for day in range(3):
        out.write({"day": day}, step=day, timeout=SECONDS)

    def handler():
        try:
            out.flush(timeout=SECONDS)
        except Refused as error:
            assert "handler" in str(error)
            for call in out.close, lambda timeout: out.write({}, step=4, timeout=timeout):
                with pytest.raises(Refused, match="handler"):
                    call(timeout=SECONDS)
            readings.append(begin(drain, a.reader("s", cursor="x")))
        else:  # The write had yet to begin.
            signal_soon()

    with handling(handler), out:
        signal_soon()
        out.write({"day": 3}, step=3, timeout=SECONDS)
    assert [it["day"] for it in readings[0].result(SECONDS)] == [0, 1, 2, 3]


def test_tasks_that_wait_for_their_turn_are_woken_once_and_in_order(a, monkeypatch):
    count, pauses, pause = 300, [], moorings._core._driver.Driver._pause

    def counted(*arguments):
        pauses.append(None)
        return pause(*arguments)

    async def main():
        worker = moorings.aio.Worker(a)
        out = await worker.writer("s", keep=count, cursors=["x"])
        reader = await worker.reader("s", cursor="x", hold=count)
        monkeypatch.setattr(moorings._core._driver.Driver, "_pause", counted)
        reads = [asyncio.create_task(reader.read()) for _ in range(count)]
        appends = [out.append(n, timeout=SECONDS) for n in range(count)]
        assert await asyncio.gather(*appends) == list(range(count))
        assert [it.body for it in await asyncio.gather(*reads)] == list(range(count))

    asyncio.run(main())
    # Each call pauses for its turn, and a few times for its node.
    assert len(pauses) < 2 * count * 8


def test_a_task_that_gives_up_its_place_holds_up_no_other(a):
    async def main():
        worker = moorings.aio.Worker(a)
        reader = await worker.reader("s", cursor="x", hold=9)
        reads = [asyncio.create_task(reader.read(timeout=it)) for it in (None, None, 0.05, None)]
        with pytest.raises(moorings.Timeout):
            await reads[2]
        for read in reads[:2]:
            read.cancel()
        await (await worker.writer("s")).append("job")
        assert (await asyncio.wait_for(reads[3], SECONDS)).attempt == 1

    asyncio.run(main())


def test_a_forked_child_takes_no_lock_of_its_parents_writer_reader_or_item(cluster):
    program = """
        import os, signal, sys, threading, warnings, moorings
        warnings.simplefilter("ignore", DeprecationWarning)
        worker = moorings.connect(sys.argv[1])
        out, reader = worker.writer("s", cursors=["x"]), worker.reader("s", cursor="x")
        out.append(0)
        item = reader.read()

        def flush():
            while True:
                out.flush()

        for _ in range(3):
            threading.Thread(target=flush, daemon=True).start()
        for _ in range(100):
            if not (child := os.fork()):
                signal.alarm(60)
                out.__exit__(SystemExit)
                item.__exit__(SystemExit)
                try:
                    reader.state
                except moorings.Refused:
                    os._exit(0)
                os._exit(1)
            assert os.waitpid(child, 0)[1] == 0
        os._exit(0)
    """
    assert run_apart(program, cluster.nodes[0].address) == (0, "")
