"""One worker's process. It puts, hands on, nests, reads and drops at random, and judges nothing.

An item is a handle with its label. Whoever hands one on drops it at once, so nearly every value
has one holder. Tickets go through folders, a channel that no fault touches.
"""

import asyncio
import contextlib
import copy
import heapq
import itertools
import os
import pickle
import random
import signal
import sys
import threading
import time
import traceback
import uuid
from concurrent.futures import Future
from pathlib import Path

import numpy as np

import moorings
import moorings.aio

from . import fields
from .archive import Archivist
from .record import Recorder, now
from .values import (
    KB,
    MB,
    TIMEOUT,
    Cancelled,
    contents,
    digest,
    ids,
    log_uniform,
    new_label,
    random_index,
)

PUT_ERRORS = moorings.NotSaved, moorings.StoreFull
LONG_BODY = 40 * KB
TAGS = [None, 1, "1"]
NAMES = [f"checkpoint/{number}" for number in range(12)]
# Each worker's puts: how many a second, and the least and most bytes.
PUTS = [(4, 1, 16 * KB), (4, 16 * KB, MB), (0.25, MB, 16 * MB), (0.012, 65 * MB, 140 * MB)]
FUSED_PUTS = [(2, 1, MB), (0.1, MB, 16 * MB)]
FIELDS_PER_SECOND = 0.2
# In a run that has them, the workers take turns to put one of each size.
GIANTS, SECONDS_PER_GIANT = [2048 * MB, 300 * MB, 1024 * MB, 200 * MB, 600 * MB], 12


class Agenda:
    """Things that fall due, each taken by one thread."""

    def __init__(self):
        self.heap, self.lock, self.numbers = [], threading.Lock(), itertools.count()

    def add(self, delay, thing):
        with self.lock:
            heapq.heappush(self.heap, (now() + delay, next(self.numbers), thing))

    def take(self, early_by=0.0):
        with self.lock:
            if self.heap and self.heap[0][0] <= now() + early_by:
                return heapq.heappop(self.heap)[2]


def loaded(handle):
    """After a fault, a plain pickle gives a stand-in, which loads or raises as it is used."""
    return handle if isinstance(handle, moorings.Handle) else copy.copy(handle)


class Life:
    """All that one worker does, from its `connect` to its end."""

    def __init__(self, process, worker):
        self.process, self.folder, self.worker = process, process.folder, worker
        self.awaited = moorings.aio.Worker(worker)
        self.items, self.retries, self.lost = Agenda(), Agenda(), {}
        # Tickets can wait for a silent host, and must not take every thread with them.
        self.ticket_makers = threading.Semaphore(3)
        self.sending, self.numbers = threading.RLock(), itertools.count()
        self.is_over, self.opened, self.watched = threading.Event(), set(), set()
        self.last_team = None

    def call(self, op, **sent):
        return self.process.recorder.call(op, worker=self.worker.id, **sent)

    def note(self, op, **facts):
        self.process.recorder.note(op, worker=self.worker.id, **facts)

    def either_way(self, op, *arguments, **options):
        """A quarter of the calls are awaited, and a quarter of those are cancelled very soon."""
        if random.random() < 0.75:
            return getattr(self.worker, op)(*arguments, **options)
        return self.awaiting(op, *arguments, **options)

    def awaiting(self, op, *arguments, **options):
        async def call():
            patience = random.random() ** 3 / 100 if random.random() < 0.25 else None
            try:
                async with asyncio.timeout(patience) as limit:
                    return await getattr(self.awaited, op)(*arguments, **options)
            except TimeoutError:
                if not limit.expired():
                    raise
            raise Cancelled

        return asyncio.run_coroutine_threadsafe(call(), self.process.loop).result()

    def chores(self):
        puts = [lambda row=row: self.produce(*row) for row in PUTS]
        return [
            *puts,
            *([] if (self.folder / "basic").exists() else self.further_chores()),
            self.receive,
            self.flush,
            self.look_up,
            self.watch,
            *[self.act] * 6,
            *[self.open_post] * 4,
        ]

    def further_chores(self):
        shared = self.folder / "shared"  # Separate machines have none.
        archivist = Archivist(self, shared)
        return [
            *[lambda row=row: self.produce_fused(*row) for row in FUSED_PUTS],
            self.produce_field,
            *[self.produce_giant] * (self.folder / "giants").exists(),
            *[fields.Teammate(self, shared).take_turn] * shared.exists(),
            *[archivist.load_and_save] * archivist.directory.exists(),
        ]

    def run(self):
        threads = [threading.Thread(target=self.repeat, args=[each]) for each in self.chores()]
        for thread in threads:
            thread.start()
        while not self.is_over.wait(0.1):
            self.process.look_around()
            if self.process.is_leaving:
                self.is_over.set()
        for thread in threads:
            thread.join()

    def repeat(self, chore):
        while not self.is_over.is_set():
            try:
                chore()
            except moorings.Expelled:
                self.is_over.set()
            except moorings.Error:
                time.sleep(0.05)
            except Exception:
                self.note("crash", why=traceback.format_exc())
                time.sleep(1)

    def keep(self, items):
        for item in items:
            rest = random.choice([0.02, 0.5, 3, 8, 40]) * random.random()
            self.items.add(0.03 if item[1].is_hot else rest, item)

    def drop(self, items):
        for handle, _ in items:
            self.note("drop", value=handle.id)
            handle.drop()

    def await_turn(self, rate):
        is_over = self.is_over.wait(random.expovariate(rate * self.process.load))
        return not is_over and not self.process.is_ending

    def produce_field(self):
        if self.await_turn(FIELDS_PER_SECOND):
            self.keep([fields.put_field(self, now() + random.choice([2, 10, 30]))])

    def produce_giant(self):
        turn = int(now() / SECONDS_PER_GIANT) + 1
        if self.is_over.wait(turn * SECONDS_PER_GIANT - now()) or self.process.is_ending:
            return
        slots = sorted(slot for slot, _ in self.process.peers)
        if slots[turn % len(slots)] == self.process.slot:
            label = new_label(GIANTS[turn % len(GIANTS)], now() + 15)
            self.keep([self.put(label._replace(is_hot=False))])

    def produce_fused(self, rate, least, most):
        """The receiver, which need not be the one aimed at, soon has the only handle."""
        if not self.await_turn(rate):
            return
        label = new_label(log_uniform(least, most), 0.1)._replace(is_fused=True)
        array, peers = contents(label), [id for _, id in self.process.some_peers(2)]
        aim = random.choice([peers[:1], peers[:1], peers[1:], []])
        sent = {"digest": digest(array), "inner": [], "aim": aim, "size": array.nbytes}
        with contextlib.ExitStack() as turn:
            turn.enter_context(self.sending)
            with self.call("put", how="fused", pledge=label.seed, **sent) as got:
                future = self.worker.put_async(array, to=aim or None, timeout=TIMEOUT)
                array.fill(0)
                with contextlib.suppress(moorings.Error):
                    self.send([(future, label)], peers[0])
                turn.close()
                handle = future.result()
                got.update(value=handle.id, got=[handle.id], nbytes=handle.nbytes)
        self.drop([(handle, label)])

    def produce(self, rate, least, most):
        if self.await_turn(rate):
            until = now() + random.choice([2, 10, 30, 50])
            label = new_label(log_uniform(least, most), until)
            self.keep([self.put(label._replace(is_hot=label.is_hot and most <= MB))])

    def put(self, label, inner=()):
        """Gives the item. Half of the aimed ones go straight to a worker that they name."""
        array, worker = contents(label), self.worker
        value = array.tobytes() if label.kind == "bytes" else array
        if label.kind == "nest":
            value = {"pad": array, "inner": inner}
        aim = self.process.some_peers(random.choice([0, 0, 0, 1, 1, 3]))
        to = [random.choice([id, f"slot-{slot}"]) for slot, id in aim] or None
        sent = {"digest": digest(value if label.kind == "nest" else array), "inner": ids(inner)}
        how = random.choice(["put", "put", "async", "draft" if array.ndim > 1 else "put"])
        with self.call("put", how=how, aim=[id for _, id in aim], size=array.nbytes, **sent) as got:
            if how == "put":
                handle = self.either_way("put", value, to=to, timeout=TIMEOUT)
            elif how == "async":
                future = worker.put_async(value, to=to, timeout=TIMEOUT)
                array.fill(0)
                handle = future.result()
            else:
                draft = worker.create(
                    array.shape, array.dtype, order=label.kind, to=to, timeout=TIMEOUT
                )
                draft.array[...] = array
                handle = draft.seal(timeout=TIMEOUT)
            got.update(value=handle.id, got=[handle.id], nbytes=handle.nbytes)
        if aim and random.random() < 0.5:
            with contextlib.suppress(moorings.Error):
                self.send([(handle, label)], aim[0][1])
        return handle, label

    def act(self):
        item = self.retries.take() or self.items.take(60 * self.process.is_ending)
        if not item:
            return time.sleep(0.02)
        items, label = [item], item[1]
        if self.process.is_ending or now() > label.until:
            step = self.finish
        elif label.is_hot:
            step = self.hand_on
        else:
            steps = [self.hand_on, self.make_ticket_if_free, self.nest, self.peek, self.publish]
            (step,) = random.choices(steps, [8, 4, 1.5, 2, 0.1])
            while step != self.peek and random.random() < 0.3 and (more := self.items.take(1)):
                items.append(more)
        try:
            step(items)
        except moorings.Error as error:
            is_known_lost = label.until == 0 and isinstance(error, moorings.ValueLost)
            for handle, label in items:
                if is_known_lost or (label.is_fused and isinstance(error, PUT_ERRORS)):
                    self.drop([(handle, label)])
                elif not handle.dropped:
                    # A value that seems lost is asked for once more, to see that this is final.
                    until = 0 if isinstance(error, moorings.ValueLost) else label.until
                    self.retries.add(2, (handle, label._replace(until=until)))
            raise

    def hand_on(self, items):
        self.send(items, self.process.some_peers(1)[0][1])
        self.drop(items)

    def send(self, items, to):
        pad = os.urandom(LONG_BODY if random.random() < 0.01 else 8)
        saved = [item for item in items if not isinstance(item[0], Future)]
        is_carried = any(handle.carried or label.kind == "nest" for handle, label in saved)
        sent = {"to": to, "values": ids(saved), "digest": digest(memoryview(pad))}
        if not saved:
            sent["pledge"] = items[0][1].seed
        sent["tag"] = tag = random.choice(TAGS)
        with self.sending:
            number = next(self.numbers)
            with self.call("send", number=number, frail=is_carried or len(pad) > 8, **sent):
                self.either_way("send", to, (number, items, pad), tag=tag, timeout=TIMEOUT)

    def receive(self):
        """It is choosy for a fifth of each second, so that messages pile up and are passed over."""
        start, choice = now(), {}
        if start % 1 < 0.2 and not self.process.is_ending:
            sender = self.process.some_peers(1)[0][1]
            choice = {"tag": random.choice(TAGS), "sender": random.choice([None, sender])}
        try:
            message = self.either_way("recv", timeout=0.02, **choice)
        except (moorings.Timeout, Cancelled):
            return
        except moorings.Error as error:
            self.note(
                "recv", start=start, error=type(error).__name__, why=str(error), choice=choice
            )
            raise
        number, items, pad = message.body
        facts = {"sender": message.sender, "number": number, "digest": digest(memoryview(pad))}
        self.note("recv", start=start, got=ids(items), tag=message.tag, choice=choice, **facts)
        self.keep(items)

    def watch(self):
        def tell(future, peer):
            error = future.exception()
            self.note("news", of=peer, error=error and type(error).__name__)

        if self.is_over.wait(1) or self.process.is_ending:
            return
        for peer in {id for _, id in self.process.peers} - self.watched - {self.worker.id}:
            self.watched.add(peer)
            self.note("watch", of=peer)
            self.worker.watch(peer).add_done_callback(lambda future, peer=peer: tell(future, peer))
        if random.random() < 0.05:
            with self.call("workers") as got:
                got.update(ids=[each.id for each in self.worker.workers(timeout=TIMEOUT)])

    def publish(self, items, name=None, version=None):
        name, version = name or random.choice(NAMES), version or uuid.uuid4().hex[:12]
        sent = {"version": version, "values": ids(items)}
        with self.call("publish", name=name, **sent):
            self.worker.publish(name, (version, items), timeout=TIMEOUT)
        self.drop(items)

    def look_up(self):
        if self.is_over.wait(random.expovariate(1)) or self.process.is_ending:
            return
        name = random.choice([*NAMES, "role-0", "role-1"])
        if random.random() < 0.03:
            with self.call("unpublish", name=name):
                self.worker.unpublish(name, timeout=TIMEOUT)
        else:
            with self.call("lookup", name=name) as got:
                version, items = self.either_way("lookup", name)
                got.update(version=version, got=ids(items))
            self.keep(items)

    def flush(self):
        if not self.is_over.wait(0.5) and not self.process.is_ending:
            with self.call("flush"):
                self.worker.flush(timeout=TIMEOUT)

    def nest(self, items):
        until = max(label.until for _, label in items)
        if random.random() < 0.01:
            for _ in range(100):
                items.append(self.put(new_label(20 * KB, 0.1)))
        self.keep([self.put(new_label(log_uniform(8, MB), until, "nest"), items)])
        self.drop(items)

    def peek(self, items):
        """After this a small value is carried."""
        ((handle, label),) = items
        if label.kind != "nest" and random.random() < 0.5:
            self.fetch_part(handle, label)
        else:
            value = self.fetch(handle, label)
            self.drop(value["inner"] if label.kind == "nest" else [])
        self.keep(items)

    def finish(self, items):
        ((handle, label),) = items
        value = self.fetch(handle, label)
        self.drop(items)
        if label.kind == "nest":
            self.keep(value["inner"])
        elif random.random() < 0.1 and not self.process.is_ending:
            self.process.arrays.add(random.uniform(1, 40), (handle.id, value))

    @contextlib.contextmanager
    def fetching(self, handle, **sent):
        sent |= {"carried": handle.carried, "has_raised": id(handle) in self.lost}
        with self.call("fetch", value=handle.id, **sent) as got:
            try:
                yield got
            except moorings.ValueLost:
                self.lost[id(handle)] = handle
                raise

    def fetch(self, handle, label):
        how = random.choice(["fetch", "fetch", "async", "many", "awaited"])
        with self.fetching(handle, how=how) as got:
            if how == "fetch":
                value = handle.fetch(timeout=TIMEOUT)
            elif how == "async":
                value = handle.fetch_async().result()
            elif how == "awaited":
                value = self.awaiting("fetch", handle, timeout=TIMEOUT)
            else:
                (value,) = self.worker.fetch_many([handle], timeout=TIMEOUT)
            got.update(
                digest=digest(value), got=ids(value["inner"]) if label.kind == "nest" else []
            )
        if label.kind == "nest" and isinstance(value["inner"], fields.Tiles):
            with contextlib.suppress(moorings.Error):
                fields.read(self, value["inner"])
        return value

    def fetch_part(self, handle, label):
        index = tuple(random_index(length) for length in label.shape)
        wanted = digest(np.ascontiguousarray(contents(label)[index]))
        with self.fetching(handle, how=repr(index), wanted=wanted) as got:
            part = handle.fetch_slab(index if index[1:] else index[0], timeout=TIMEOUT)
            got.update(digest=digest(np.ascontiguousarray(part)))

    def make_ticket_if_free(self, items):
        if not self.ticket_makers.acquire(blocking=False):
            return self.hand_on(items)
        try:
            self.make_ticket(items)
        finally:
            self.ticket_makers.release()

    def make_ticket(self, items):
        kind = random.choice(["open", "open", "pickle", "addressed", "addressed", "reusable"])
        readers = self.process.some_peers(random.choice([1, 1, 1, 2]))
        options = {"ttl": 8} if kind != "pickle" and random.random() < 0.1 else {}
        if kind == "addressed":
            options["to"] = [id for _, id in readers]
        ticket = uuid.uuid4().hex[:12]
        sent = {"kind": kind, "values": ids(items)}
        with self.call("dumps", ticket=ticket, **sent, **options):
            if kind == "pickle":
                data = pickle.dumps(items)
            else:
                reusable = kind == "reusable"
                data = self.either_way(
                    "dumps", items, reusable=reusable, timeout=TIMEOUT, **options
                )
        due = now() + random.choice([0, 1, 5, 45]) * random.random()
        is_withdrawn = kind != "pickle" and random.random() < 0.1
        letter = ticket, kind, data, self.worker.id
        if kind == "reusable" or is_withdrawn:
            self.post(self.process.slot, due + 5 * (not is_withdrawn), "cancel", letter)
        for slot, _ in [] if "ttl" in options and random.random() < 0.5 else readers:
            self.post(slot, due, "loads", letter)
        self.note("posted", ticket=ticket)
        self.drop(items)

    def post(self, slot, due, op, letter):
        name = f"{due:.3f}_{op}_{letter[0]}"
        (self.folder / name).write_bytes(pickle.dumps(letter))
        (self.folder / name).rename(self.folder / f"post-{slot}" / name)

    def open_post(self):
        """A letter stays until its call has ended for good, so a successor takes it up."""
        box = self.folder / f"post-{self.process.slot}"
        horizon = now() + 60 * self.process.is_ending
        due = [name for name in os.listdir(box) if float(name.split("_")[0]) < horizon]
        with self.items.lock:
            name = random.choice([name for name in due if name not in self.opened] or [None])
            self.opened.add(name)
        if not name:
            return time.sleep(0.1)
        try:
            with contextlib.suppress(
                moorings.HandleExpired, moorings.BadHandle, moorings.ValueLost
            ):
                self.use_ticket(name.split("_")[1], *pickle.loads((box / name).read_bytes()))
        except moorings.Error:
            time.sleep(0.3)
            self.opened.discard(name)
            raise
        (box / name).unlink()

    def use_ticket(self, op, ticket, kind, data, maker):
        if op == "cancel":
            if kind != "reusable" or maker == self.worker.id:
                with self.call("cancel", ticket=ticket):
                    self.worker.cancel(data, timeout=TIMEOUT)
            return
        with self.call("loads", ticket=ticket) as got:
            if kind == "pickle":
                items = [(loaded(handle), label) for handle, label in pickle.loads(data)]
            else:
                items = self.either_way("loads", data, timeout=TIMEOUT)
            if any(handle.holder != self.worker.id for handle, _ in items):
                # With no live worker, `pickle.loads` connects one, which the record doesn't know.
                return got.update(is_stray=True)
            got.update(got=ids(items))
        self.keep(items)

    def leftovers(self):
        for agenda in (self.items, self.retries):
            yield from iter(lambda agenda=agenda: agenda.take(1e9), None)

    def leave(self):
        """Hands everything on, and closes without a flush."""
        for item in self.leftovers():
            with contextlib.suppress(moorings.Error):
                self.hand_on([item])
        with contextlib.suppress(moorings.Error), self.call("close"):
            self.worker.close()

    def haunt(self, successor):
        """Tries the handles of an expelled worker, by themselves and through a new one."""
        for handle, label in itertools.islice(self.leftovers(), 30):
            with contextlib.suppress(moorings.Error):
                self.fetch(handle, label)
            with contextlib.suppress(moorings.Error), self.call("smuggle", value=handle.id):
                successor.dumps(handle, ttl=1, timeout=TIMEOUT)
        self.worker.close()


class Process:
    """What outlasts a worker: the slot, the record, and the arrays that the program keeps."""

    def __init__(self, folder, slot, host, load):
        self.folder, self.slot, self.host, self.load = (
            Path(folder),
            int(slot),
            int(host),
            float(load),
        )
        self.recorder, self.arrays = Recorder(self.folder / "record"), Agenda()
        self.peers, self.is_ending, self.is_leaving = [], False, False
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "is_leaving", True))

    def look_around(self):
        cards = self.folder.glob("slot-*")
        self.peers = [(int(card.name[5:]), os.readlink(card)) for card in cards]
        self.is_ending = (self.folder / "ending").exists()
        while self.read_kept_array():
            pass

    def read_kept_array(self):
        if kept := self.arrays.take(60 * self.is_ending):
            self.recorder.note("reread", value=kept[0], digest=digest(kept[1]))
        return bool(kept)

    def some_peers(self, count):
        return random.sample(self.peers, min(count, len(self.peers)))

    def connect(self):
        address, name = str(self.folder / f"node-{self.host}"), f"slot-{self.slot}"
        while True:
            with (
                contextlib.suppress(moorings.Error),
                self.recorder.call("connect", slot=self.slot, host=self.host) as got,
            ):
                worker = moorings.connect(address, name=name, timeout=TIMEOUT)
                got.update(worker=worker.id)
                self.connected = now()
                (self.folder / f"new-{name}").unlink(missing_ok=True)
                (self.folder / f"new-{name}").symlink_to(worker.id)
                (self.folder / f"new-{name}").rename(self.folder / name)
                return worker
            time.sleep(0.5)
            self.look_around()

    def run(self):
        life = None
        while not self.is_leaving:
            worker = self.connect()
            self.look_around()
            if life:
                life.haunt(worker)
            life = Life(self, worker)
            life.run()
        life.leave()


if __name__ == "__main__":
    Process(*sys.argv[1:]).run()
