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
from pathlib import Path

import numpy as np

import moorings
from moorings import PeerGone, StoreFull, Timeout, Unavailable

from ..record import Recorder
from . import RANKS, TERMS, place_of
from .bodies import bytes_for, fields_for, look_at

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


def new_body(worker):
    """Short or long, with up to two handles."""
    key = f"{seed}/{next(serials)}"
    sizes = chance.choices([8, 2000, 100_000, int(biggest)], k=chance.randrange(3))
    handles = [(size, worker.put(bytes_for(key, size), timeout=20)) for size in sizes]
    return key, (key, bytes_for(key, chance.choice([0, 0, 400, 100_000])), handles)


def persist(attempt):
    while True:
        with contextlib.suppress(*PASSING):
            return attempt()
        time.sleep(0.02)


def open_writer(worker, **more):
    with call("open_writer") as got:
        out = worker.writer(stream, **TERMS[stream], end=False, timeout=20, **more)
        got["last_step"] = out.last_step
        return out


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


def rank(worker, number):
    """It joins a new team after every error."""
    while True:
        with contextlib.suppress(PeerGone, *PASSING):
            return write_until_over(moorings.Team.join(worker, stream, number, RANKS, timeout=20))


def carry_on(op, attempt, **sent):
    while True:
        with contextlib.suppress(Timeout, Unavailable), call(op, **sent) as got:
            return attempt(got)


def write_until_over(team):
    """Rank 0 names the team. It goes on from a little before the stream's last step."""
    plan = carry_on("plan", lambda _: team.plan((team.rank,), (1,), np.s_[:1,], timeout=20))
    offer = np.array([chance.getrandbits(40)])
    (name,) = carry_on("name", lambda _: plan.run(offer, timeout=20).tolist())
    facts = {"team": name, "rank": team.rank}

    def open_writer(got):
        out = team.writer(stream, **TERMS[stream], end=False, resume=True, timeout=20)
        facts["resumed"] = got["resumed"] = -1 if out.last_step is None else out.last_step
        return out

    def attempt(op, method, *arguments, **options):
        carry_on(op, lambda _: method(*arguments, **options, timeout=some_timeout()), **facts)

    with carry_on("open_writer", open_writer, **facts) as out:
        for step in steps_until_over(name, max(0, facts["resumed"] - 1)):
            facts["step"], width = step, [10, 5000, 10, int(biggest) // 32, 10][step % 5]
            attempt("write", out.write, fields_for(f"{name}/{step}", team.rank, width), step=step)
            if chance.random() < 0.1:
                attempt("team_flush", out.flush)
            time.sleep(chance.random() / 25)
        attempt("team_close", out.close)


def steps_until_over(team, first):
    """The first rank to see that it is over picks the last step, beyond where any can be."""
    card = folder / f"last-step-{team}"
    for step in itertools.count(first):
        if is_over():
            with contextlib.suppress(FileExistsError):
                card.symlink_to(str(step + 8))
            if step > int(os.readlink(card)):
                return
        yield step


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
        job, *numbers = role.split("-")
        globals()[job](worker, *map(int, numbers))
except Exception as error:
    die(error)
