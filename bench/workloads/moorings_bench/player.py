"""One worker process: it plays its part in the timed exchanges, between the messages of a load."""

import math
from collections import Counter
from dataclasses import dataclass
from multiprocessing.connection import Connection
from time import monotonic

import moorings

from .frees import Frees
from .payload import MB, Payload
from .plan import Exchange

BATCH = 256
FLUSH_TRIES = 3
IDLE_TICK_S = 0.25
LATE_START_S = 0.25  # An exchange that starts later than this is reported.
PATIENCE_S = 40  # Outlasts an expulsion. An exchange that needs longer has failed.


@dataclass
class Script:
    """What every worker of a run knows. Times are seconds since the origin."""

    hosts: int
    workers: int
    payload: Payload
    is_aimed: bool
    warm_up_s: float
    duration_s: float
    load_ends_s: float
    starts: dict[int, list[tuple[int, Exchange]]]  # By producer, each with its number.
    expected: Counter  # How many exchanges end at each worker.
    watched: set[int]  # The exchanges whose values are followed until they are freed.
    frees: Frees
    timed_share: float  # Of a full load's handoffs.

    def aim(self, paths: tuple, address_of) -> dict:
        """The arguments that aim an exchange's put. An older build takes none."""
        return {"to": [address_of(path[-1]) for path in paths]} if self.is_aimed else {}


class Player:
    """Subclasses add a load. Its messages are tuples, and a timed exchange's are lists."""

    tick_s = IDLE_TICK_S  # The longest that a worker sleeps while the load runs.

    def __init__(self, index: int, worker: moorings.Worker, ids: list[str], script: Script) -> None:
        self.index, self.worker, self.ids, self.script = index, worker, ids, script
        self.origin = math.inf
        self.finishes: list[tuple[int, int, float]] = []
        self.produced: list[tuple[int, float, float]] = []  # When each put began and ended.
        self.consumed: list[tuple[int, float, float, float]] = []  # Received, fetched and checked.
        self.errors: Counter = Counter()
        self.handoffs = 0  # Received, of the load.
        self.marks: list[tuple[int, int]] = []
        self.late_starts: list[float] = []

    def prepare(self) -> None:
        """Sets the load up before the clock starts."""

    def agenda(self) -> list[tuple]:
        """The load's own events, as (time, function, argument)."""
        return []

    def take(self, messages: list) -> None:
        for message in messages:
            self.pass_exchange_on(message.body)

    def work(self, now_s: float) -> None:
        """Does whatever the load has due. Called at every wake-up."""

    def held(self) -> int:
        return 0

    def let_go(self) -> None:
        """Drops every handle of the load."""

    def findings(self) -> dict:
        return {}

    def note_error(self, error: moorings.Error) -> None:
        self.errors[type(error).__name__] += 1

    def start_exchange(self, numbered: tuple[int, Exchange]) -> None:
        number, (_, start, size, offset, _, paths) = numbered
        began_s = monotonic() - self.origin
        if start >= 0 and (late_s := began_s - start) > LATE_START_S:
            self.late_starts.append(late_s)
        watched = number in self.script.watched
        array = self.script.payload.array(offset, size)
        aim = self.script.aim(paths, self.ids.__getitem__)
        with self.worker.put(array, timeout=PATIENCE_S, **aim) as handle:
            if number >= 0:
                self.produced.append((number, began_s, monotonic() - self.origin))
            for path in paths:
                self.send(path[0], [handle, number, size, offset, watched, path[1:]])
                watched = False

    def send(self, to: int, body) -> None:
        try:
            self.worker.send(self.ids[to], body)
        except moorings.Error as error:
            self.note_error(error)

    def pass_exchange_on(self, body: list | None) -> None:
        if body is None:
            return
        handle, number, size, offset, watched, path = body
        if path:
            with handle:
                self.send(path[0], [*body[:-1], path[1:]])
            return
        received_s = monotonic() - self.origin
        try:
            array = handle.fetch(timeout=PATIENCE_S)
        except moorings.Error as error:
            self.note_error(error)
            handle.drop()
            return
        fetched_s = monotonic() - self.origin
        self.script.payload.check(array, offset, size)
        del array
        now_s = monotonic() - self.origin
        if number >= 0:
            self.consumed.append((number, received_s, fetched_s, now_s))
            self.finishes.append((number, self.index, now_s))
        if watched:
            self.script.frees.watch(handle.id, size, now_s)
        self.finish_with(handle, offset, size)

    def finish_with(self, handle: moorings.Handle, offset: int, size: int) -> None:
        """Follows an exchange, at its consumer."""
        handle.drop()

    def receive(self, timeout: float) -> bool:
        try:
            messages = self.worker.recv_many(BATCH, timeout=timeout)
        except moorings.Timeout:
            return False
        self.take(messages)
        return True

    def warm_up(self) -> None:
        """A long job has met all its peers and run every path, so a short run should have too."""
        workers = self.script.workers
        for step in range(1, workers):
            self.send((self.index + step) % workers, None)
            if step % 64 == 0:
                self.receive(0)
        path = ((self.index + 1) % workers, (self.index + 2) % workers)
        self.start_exchange((-1, Exchange("warm-up", 0, MB, 0, self.index, (path,))))

    def mark(self, _) -> None:
        self.marks.append((self.handoffs, self.held()))

    def run(self) -> None:
        script, origin, tick_s = self.script, self.origin, self.tick_s
        agenda = [(0.0, self.mark, None), (script.duration_s, self.mark, None), *self.agenda()]
        agenda += [(n[1].start, self.start_exchange, n) for n in script.starts.get(self.index, ())]
        agenda.append((script.load_ends_s, self.mark, None))
        for due_s, act, argument in sorted(agenda, key=lambda event: event[0]):
            if (now_s := monotonic() - origin) > due_s + tick_s:
                # A worker that has fallen behind must still pass on and drop what it holds.
                self.work(now_s)
                self.receive(0)
            while (now_s := monotonic() - origin) < due_s:
                self.work(now_s)
                wait_s = due_s - (monotonic() - origin)
                self.receive(tick_s if wait_s > tick_s else max(wait_s, 0))
            try:
                act(argument)
            except moorings.Error as error:
                self.note_error(error)

    def await_stragglers(self) -> None:
        deadline = self.origin + self.script.duration_s + PATIENCE_S
        while len(self.finishes) < self.script.expected[self.index] and monotonic() < deadline:
            self.receive(IDLE_TICK_S)

    def flush(self) -> None:
        """A flush that reports a lost receiver has not waited for the others. The next does."""
        for _ in range(FLUSH_TRIES):
            try:
                return self.worker.flush(timeout=PATIENCE_S)
            except moorings.Error as error:
                self.note_error(error)
                if not isinstance(error, moorings.PeerGone):
                    return

    def meet(self, parent: Connection, data=None):
        """Answers the parent, and goes on receiving until it replies."""
        parent.send(data)
        while not parent.poll():
            self.receive(IDLE_TICK_S)
        return parent.recv()

    def play(self, parent: Connection) -> None:
        self.warm_up()
        self.prepare()
        self.flush()
        self.meet(parent)
        while self.receive(0):
            pass
        parent.send(None)
        self.origin = parent.recv()
        self.run()
        self.await_stragglers()
        self.flush()
        self.meet(parent)
        while self.receive(0):
            pass
        self.let_go()
        result = {"finishes": self.finishes, "marks": self.marks, "errors": self.errors}
        result |= {"produced": self.produced, "consumed": self.consumed}
        self.meet(parent, result | {"late_starts": self.late_starts} | self.findings())
