"""One worker of the full load. It has the shape of `moorings bench counts`, but outlives faults.

Every put and fetch is recorded. There are too many handoffs for that, so those between each two
workers are numbered, and what is recorded is a tally, each error, and each number out of turn.
"""

import collections
import contextlib
import multiprocessing
import os
import random
import signal
import time

import moorings

from .record import Recorder, now
from .values import KB, MB, TIMEOUT, contents, digest, log_uniform, new_label

WORKERS, PUTS = 1000, 460
FIRST_SLOT = 1000
# A tenth more holders than `counts` has, for the handles that faults take away.
HOLDERS, LIFE, MEAN_HOLD = 110, 65, 19.5
# In this time it also puts the values that a longer run would have had by then.
WARM_UP = 25
FETCH_CHANCE = 1 / 250
TICK, TALLY = 0.02, 2

FORKS = multiprocessing.get_context("forkserver")
FORKS.set_forkserver_preload([__name__])


class Forked(FORKS.Process):
    """As much of `Popen` as the stage uses. A thousand start in seconds, and share their pages."""

    def __init__(self, *arguments):
        super().__init__(target=main, args=arguments, daemon=True)
        self.args = arguments
        self.start()

    def poll(self):
        return self.exitcode

    def send_signal(self, number):
        os.kill(self.pid, number)

    def wait(self, timeout):
        self.join(timeout)


def put_rates(share):
    """Zipf 0.99, with the busiest last."""
    weights = [rank**-0.99 for rank in range(round(WORKERS * share), 0, -1)]
    return [weight / sum(weights) * PUTS * share for weight in weights]


def write_roll(folder):
    """So that a thousand workers need not each read a thousand cards."""
    cards = sorted((folder / "crowd").glob("slot-*"))
    (folder / "new-roll").write_text(" ".join(map(os.readlink, cards)))
    (folder / "new-roll").rename(folder / "roll")
    return len(cards)


class Life:
    def __init__(self, folder, recorder, worker, put_rate):
        self.folder, self.recorder, self.worker, self.put_rate = folder, recorder, worker, put_rate
        self.due, self.tick = collections.defaultdict(list), int(now() / TICK)
        self.sent, self.received = collections.Counter(), collections.Counter()
        self.peers, self.gone, self.parted = [], set(), set()
        self.unsaved, self.saved = 0, collections.deque()
        self.start_tally()

    def note(self, op, **facts):
        self.recorder.note(op, worker=self.worker.id, **facts)

    def start_tally(self):
        self.tally = {"start": now(), "handoffs": 0, "overdue": 0, "gone": {}}
        self.peers = list({*(self.folder / "roll").read_text().split()} - self.gone)
        self.is_ending = (self.folder / "ending").exists()

    def end_tally(self):
        self.note("tally", held=sum(map(len, self.due.values())), **self.tally)
        self.start_tally()

    def failed(self, op, error, **facts):
        self.note(op, error=type(error).__name__, why=str(error)[:300], **facts)
        if isinstance(error, moorings.Expelled):
            raise error

    def send(self, to, item):
        """Gives whether the receiver may still be there."""
        start = now()
        try:
            self.worker.send(to, (self.sent[to], item), timeout=TIMEOUT)
            self.sent[to] += 1
        except moorings.PeerGone:
            self.gone.add(to)
            self.tally["gone"].setdefault(to, round(now(), 3))
            return False
        except moorings.Error as error:
            self.failed("forward", error, start=start, to=to)
        return True

    def hand_on(self, item):
        while not self.send(random.choice(self.peers), item):
            pass

    def start_put(self, until):
        """It does not wait, or the busiest owner would fall behind on a slow network."""
        array = contents(new_label(log_uniform(KB, MB), until, "bytes"))
        facts = {"size": array.nbytes, "digest": digest(array), "until": until, "start": now()}
        try:
            future = self.worker.put_async(array, timeout=TIMEOUT)
        except moorings.Error as error:
            return self.failed("put", error, **facts)
        self.unsaved += 1
        future.add_done_callback(lambda _: self.saved.append((future, facts | {"end": now()})))

    def finish_put(self, future, facts):
        self.unsaved -= 1
        if error := future.exception():
            return self.failed("put", error, **facts)
        with future.result() as handle:
            self.note("put", value=handle.id, nbytes=handle.nbytes, inner=[], **facts)
            for _ in range(0 if self.is_ending else HOLDERS):
                self.hand_on((handle, facts["until"], facts["digest"]))
        self.note_drop(facts["until"])

    def fetch(self, handle, _, wanted):
        """An error is only recorded. If it is `Expelled`, the next `recv` says so too."""
        sent = {"worker": self.worker.id, "value": handle.id, "wanted": wanted}
        sent["carried"] = handle.carried
        with contextlib.suppress(moorings.Error), self.recorder.call("fetch", **sent) as got:
            got.update(digest=digest(handle.fetch(timeout=TIMEOUT)))

    def note_drop(self, until):
        self.tally["overdue"] = max(self.tally["overdue"], now() - until)

    def receive(self, timeout):
        start = now()
        try:
            messages = self.worker.recv_many(256, timeout=timeout)
        except moorings.Timeout:
            return
        except moorings.Error as error:
            return self.failed("forward", error, start=start)
        self.tally["handoffs"] += len(messages)
        for message in messages:
            sender, (number, item) = message.sender, message.body
            if number != self.received[sender]:
                self.note("out-of-turn", sender=sender, number=number, due=self.received[sender])
            self.received[sender] = number + 1
            if item is None:
                self.parted.add(sender)
                continue
            leaves = min(start + random.expovariate(1 / MEAN_HOLD), item[1])
            self.due[max(int(leaves / TICK) + 1, self.tick)].append(item)
            if random.random() < FETCH_CHANCE:
                self.fetch(*item)

    def work(self):
        for _ in range(len(self.saved)):
            self.finish_put(*self.saved.popleft())
        while self.tick * TICK < (time := now()):
            for item in self.due.pop(self.tick, ()):
                if time < item[1]:
                    self.hand_on(item)
                item[0].drop()
                self.note_drop(item[1])
            self.tick += 1

    def run(self, opened):
        next_put = now() + random.expovariate(self.put_rate)
        while not self.is_ending:
            self.work()
            if now() > next_put:
                is_warm = next_put > opened + WARM_UP
                haste = 1 if is_warm else LIFE / WARM_UP
                ends = now() + LIFE if is_warm else opened + WARM_UP + random.uniform(0, LIFE)
                self.start_put(ends)
                next_put += random.expovariate(self.put_rate * haste)
            self.receive(min(TICK, max(0, next_put - now())))
            if now() > self.tally["start"] + TALLY:
                self.end_tally()

    def part(self):
        """A last numbered message to everybody shows whether any before it is missing."""
        while self.unsaved:
            self.work()
            self.receive(TICK)
        everybody, deadline = set(self.peers), now() + 60
        unsent = list(everybody)
        while (unsent or everybody - self.gone - self.parted) and now() < deadline:
            for _ in range(min(20, len(unsent))):
                self.send(unsent.pop(), None)
            self.receive(0 if unsent else TICK)
            while self.due:
                for handle, until, _ in self.due.popitem()[1]:
                    handle.drop()
                    self.note_drop(until)
            if now() > self.tally["start"] + TALLY:
                self.end_tally()
        self.end_tally()
        self.note("parted", missing=list(everybody - self.parted))

    def haunt(self):
        for items in list(self.due.values())[:3]:
            self.fetch(*items[0])


def main(folder, slot, host, put_rate):
    recorder, card = Recorder(folder / "record"), folder / "crowd" / f"slot-{slot}"
    while True:
        try:
            with recorder.call("connect", slot=slot, host=host, is_crowd=True) as got:
                worker = moorings.connect(str(folder / f"node-{host}"), timeout=TIMEOUT)
                got.update(worker=worker.id)
        except moorings.Error:
            time.sleep(1)
            continue
        (new_card := card.with_name(f"new-{os.getpid()}")).symlink_to(worker.id)
        new_card.rename(card)
        while not (folder / "opened").exists():
            time.sleep(0.2)
        life = Life(folder, recorder, worker, put_rate)
        try:
            life.run(float((folder / "opened").read_text()))
            life.part()
            signal.pause()
        except moorings.Expelled:
            life.haunt()
            worker.close()
