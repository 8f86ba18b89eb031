"""One process of the load: FOLDER SOCKET ROLE STREAM SEED BIGGEST."""

import asyncio
import contextlib
import itertools
import os
import random
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

import moorings
from moorings import PeerGone, StoreFull, Timeout, Unavailable

from ..record import Recorder
from . import TERMS, place_of

folder, address, role, stream, seed, biggest = Path(sys.argv[1]), *sys.argv[2:]
recorder, chance, serials = Recorder(folder / "record"), random.Random(seed), itertools.count()
PASSING = Timeout, Unavailable, StoreFull, moorings.NotSaved


@contextlib.contextmanager
def call(op, **sent):
    with recorder.call(op, stream=stream, who=seed, role=role, **sent) as got:
        try:
            yield got
        except asyncio.CancelledError:  # The recorder would take it for a success.
            got["error"] = "CancelledError"
            raise


def some_timeout():
    return chance.choice([0, 0.002, 0.05, 0.5, 3, 20])


def is_over():
    return (folder / "over").exists()


def bytes_for(key, size):
    return zlib.crc32(key.encode()).to_bytes(4) * (size // 4)


def new_body(worker):
    """Short or long, with up to two handles."""
    key = f"{seed}/{next(serials)}"
    sizes = chance.choices([8, 2000, 100_000, int(biggest)], k=chance.randrange(3))
    handles = [(size, worker.put(bytes_for(key, size), timeout=20)) for size in sizes]
    return key, (key, bytes_for(key, chance.choice([0, 0, 400, 100_000])), handles)


def look_at(body):
    key, inline, handles = body
    parts = [(size, handle.fetch(timeout=20)) for size, handle in handles]
    is_whole = all(part == bytes_for(key, size) for size, part in [(len(inline), inline), *parts])
    return {"key": key, "is_whole": is_whole}


def persist(attempt):
    while True:
        with contextlib.suppress(*PASSING):
            return attempt()
        time.sleep(0.02)


def open_writer(worker, **more):
    with call("open_writer"):
        return worker.writer(stream, **TERMS[stream], end=False, timeout=20, **more)


def flush(out):
    with call("flush"):
        out.flush(timeout=some_timeout())


def append_until_over(worker, out, steps):
    for step in itertools.takewhile(lambda _: not is_over(), steps):
        try:
            key, body = new_body(worker)
            with call("append", key=key, step=step) as got:
                got["number"] = out.append(body, step=step, timeout=some_timeout())
        except PASSING:
            persist(lambda: flush(out))
        body = None
        time.sleep(chance.random() / 50)
    persist(lambda: flush(out))


def threads(worker):
    """Three that share one writer."""
    with persist(lambda: open_writer(worker)) as out:
        arguments = worker, out, itertools.repeat(None)
        every = [threading.Thread(target=append_until_over, args=arguments) for _ in range(3)]
        for step in threading.Thread.start, threading.Thread.join:
            list(map(step, every))


def model(worker):
    """It goes on from a little before its last step."""
    with persist(lambda: open_writer(worker, resume=True)) as out:
        append_until_over(worker, out, itertools.count((out.last_step or 0) - 2))


def tasks(worker):
    """Three that share one writer, and are often cancelled."""

    async def append(out):
        while not is_over():
            with contextlib.suppress(TimeoutError, *PASSING):
                key, body = await asyncio.to_thread(new_body, worker)
                with call("append", key=key) as got:
                    async with asyncio.timeout(some_timeout()):
                        got["number"] = await out.append(body)
                continue
            while True:
                with contextlib.suppress(TimeoutError, *PASSING), call("flush"):
                    async with asyncio.timeout(some_timeout() + 0.01):
                        await out.flush()
                    break
                await asyncio.sleep(0.02)

    async def open_writer():
        while True:
            with contextlib.suppress(*PASSING), call("open_writer"):
                return await moorings.aio.Worker(worker).writer(stream, **TERMS[stream], end=False)
            await asyncio.sleep(0.02)

    async def main():
        async with await open_writer() as out:
            await asyncio.gather(*[append(out) for _ in range(3)])

    asyncio.run(main())


def items(reader, cursor):
    """Each with the facts that name its loan."""
    for read in itertools.count():
        try:
            with call("read", cursor=cursor, read=read) as got:
                item = reader.read(timeout=some_timeout())
                got["is_end"] = item is None
                for fact in ["number", "step", "attempt", "missed"] if item else []:
                    got[fact] = getattr(item, fact)
        except PeerGone:
            (folder / f"told-{os.getpid()}").touch()
            continue
        except PASSING:
            time.sleep(0.01)
            continue
        if item is None:
            return
        loan = {"cursor": cursor, "read": read, "number": item.number}
        try:
            with call("look", **loan) as got:
                got.update(look_at(item.body))
        except (*PASSING, moorings.HandleExpired):
            item.give_back()
        else:
            yield item, loan
        del item


def do(item, loan, **state):
    def attempt():
        with call("done", **loan):
            item.done(timeout=some_timeout(), **state)

    persist(attempt)


def trainer(worker):
    """One of several readers of a cursor."""
    with persist(lambda: worker.reader(stream, cursor="work", timeout=20)) as reader:
        for item, loan in items(reader, "work"):
            time.sleep(chance.choice([0] * 60 + [0.01] * 10 + [0.6]))
            item.give_back() if chance.random() < 0.1 else do(item, loan)


def counter(worker):
    """A lone reader. Its state is short, long, or has a handle."""
    with persist(lambda: worker.reader(stream, cursor="sum", timeout=20)) as reader:
        count, total, missed, _ = reader.state or (0, 0, 0, None)
        for item, loan in items(reader, "sum"):
            time.sleep(chance.choice([0] * 30 + [0.3] * (TERMS[stream]["when_full"] == "drop")))
            if chance.random() < 0.05:
                item.give_back()
                continue
            count, total, missed = count + 1, total + place_of(item.number), missed + item.missed
            padding = chance.choice([None, bytes(5000), item.body])
            do(item, loan, state=(count, total, missed, padding))


def plot(worker):
    with persist(lambda: worker.reader(stream, timeout=20)) as reader:
        for _ in items(reader, None):
            time.sleep(chance.random() / 10)


def die(error):
    """Only a worker that is expelled or replaced, or has had its loans voided, may end so."""
    traceback.print_exception(error)
    recorder.note("exit", who=seed, error=type(error).__name__, why=str(error)[:300])
    os._exit(1)


threading.excepthook = lambda raised: die(raised.exc_value)
try:
    named = {"name": f"{stream}-sum", "replace": True} if role == "counter" else {}
    with persist(lambda: moorings.connect(address, **named)) as worker:
        globals()[role](worker)
except Exception as error:
    die(error)
