"""Pauses, and traffic that checks itself."""

import collections
import concurrent.futures
import contextlib
import ctypes
import json
import os
import signal
import threading
import time
from pathlib import Path

import numpy as np

import moorings
from support import (
    MB,
    RECLAIM_SECONDS,
    WARM_POOL_BYTES,
    command,
    eventually,
    noise,
    shared_bytes,
)

EXPELLED_BY_SECONDS = 33
REPAIRED_BY_SECONDS = EXPELLED_BY_SECONDS + RECLAIM_SECONDS


class Saved:
    """A handle, with what its value must be."""

    def __init__(self, handle, seed):
        self.handle, self.seed = handle, seed

    @classmethod
    def put(cls, worker, nbytes, timeout=10, to=None):
        seed = int.from_bytes(os.urandom(7))
        return cls(worker.put(noise(nbytes, seed), to=to, timeout=timeout), seed)

    def matches(self, array):
        return np.array_equal(array, noise(self.handle.nbytes, self.seed))

    def check(self, timeout=10):
        assert self.matches(self.handle.fetch(timeout=timeout))

    def hand(self, sender, receiver):
        """Leaves the receiver, whose mailbox must be empty, as the only holder."""
        with self.handle:
            sender.send(receiver.id, self.handle)
        return Saved(receiver.recv(timeout=10).body, self.seed)


def await_pools_only(*nodes):
    eventually(lambda: all(shared_bytes(node) <= WARM_POOL_BYTES for node in nodes), 25)


def until_full(take):
    """What `take` gives, until it raises `StoreFull`. It is told how many it has given.

    A node that is 0.1 s late in saying why a call waited makes that a `Timeout`, which does not
    show whether there is room. So it is asked again, though not for ever.
    """
    held, timeouts = [], 0
    while True:
        try:
            held.append(take(len(held)))
        except moorings.StoreFull:
            return held
        except moorings.Timeout:
            if (timeouts := timeouts + 1) == 3:
                raise


def fill(worker):
    return until_full(lambda _: Saved.put(worker, 2 * MB, timeout=2))


def keepers(handle, cluster):
    """The value's owner and its backup."""
    asked = next(node for node in cluster.nodes if node.running)
    listed = json.loads(command("ls", "--json", "--limit", "100000", node=asked).stdout)
    (value,) = (value for value in listed["values"] if value["id"] == handle.id)
    by_id = {node.id: node for node in cluster.nodes}
    return [by_id[id] for id in (value["owner"], *value["backups"])]


def kept_by(nodes, put, seconds=30):
    """Calls `put` until it gives a handle, or a `Saved`, that has these nodes as owner and backup.

    Puts go round a host for some seconds after any stall, so no count of tries is sure to do.
    """

    def attempt():
        made = put()
        return [made] * (getattr(made, "handle", made).hosts == [node.id for node in nodes])

    return eventually(attempt, seconds)[0]


def leader(cluster, asked=None):
    """The node or the arbiter that leads the log, once `asked` knows of one that is running."""
    everyone = [node for node in (*cluster.nodes, cluster.arbiter) if node and node.running]

    def now():
        id = json.loads(command("status", "--json", node=asked or everyone[0]).stdout)["leader"]
        return next((node for node in everyone if node.id == id), None)

    return eventually(now)


def declare_dead(gone, node):
    eventually(lambda: command("expel", "--dead", gone, node=node, check=False).returncode == 0, 30)


def can_run(pid):
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if stat.read_text().rpartition(") ")[2][0] not in "TZX":
                return True
    return False


def pause(*pids):
    """The signal goes to one thread, and the others run on until that one gets a core."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    deadline = time.monotonic() + 30
    while any(map(can_run, pids)):
        assert time.monotonic() < deadline, "the pause did not take hold"
        time.sleep(0.0005)


@contextlib.contextmanager
def paused(*pids):
    try:
        pause(*pids)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def control_thread(node):
    names = Path(f"/proc/{node.pid}/task").glob("*/comm")
    (thread,) = (int(name.parent.name) for name in names if name.read_text() == "control\n")
    return thread


@contextlib.contextmanager
def loop_slowed(pid):
    """Stops a node's main thread alone. The function that this gives lets it go on, slowly."""
    seize, interrupt, to_next_system_call, detach, any_thread = 0x4206, 0x4207, 24, 17, 1 << 30
    libc = ctypes.CDLL(None, use_errno=True)
    is_stopped, may_go_on, is_over = (threading.Event() for _ in range(3))

    def ptrace(request):
        if libc.ptrace(*map(ctypes.c_long, (request, pid, 0, 0))):
            raise OSError(ctypes.get_errno(), "ptrace")

    def trace():
        try:
            ptrace(seize)
            ptrace(interrupt)
            os.waitpid(pid, any_thread)
        finally:
            is_stopped.set()
        may_go_on.wait()
        while not is_over.wait(0.002):
            ptrace(to_next_system_call)
            os.waitpid(pid, any_thread)
        ptrace(detach)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        tracing = pool.submit(trace)
        try:
            is_stopped.wait()
            yield may_go_on.set
        finally:
            is_over.set()
            may_go_on.set()
            tracing.result()


class Traffic:
    """Each node puts values for the next, which holds them unread for a while and checks them.

    At the end there must have been no error but those that are `allowed`, or that were met by
    a pair with an end on one of the `doomed` nodes.
    """

    UNREAD = 20

    def __init__(self, nodes, doomed=(), allowed=(), nbytes=MB // 4):
        self.doomed, self.allowed, self.nbytes = doomed, allowed, nbytes
        self.pairs = list(zip(nodes, [*nodes[1:], nodes[0]], strict=True))
        self.stopping = threading.Event()
        self.errors, self.exchanges = [], collections.Counter()
        self.threads = [threading.Thread(target=self.run, args=pair) for pair in self.pairs]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        self.await_progress()
        return self

    def __exit__(self, kind, *_):
        try:
            if kind is None:
                self.await_progress()
        finally:
            self.stopping.set()
            for thread in self.threads:
                thread.join()
        assert not self.errors

    def await_progress(self):
        spared = [pair for pair in self.pairs if not any(node in self.doomed for node in pair)]
        goals = {source.id: self.exchanges[source.id] + self.UNREAD for source, _ in spared}
        eventually(
            lambda: all(self.exchanges[id] >= goal for id, goal in goals.items()),
            30,
            lambda: self.errors,
        )

    def run(self, source, target):
        try:
            with moorings.connect(source.address) as a, moorings.connect(target.address) as b:
                self.exchange(source.id, a, b)
        except Exception as error:
            excused = source in self.doomed or target in self.doomed
            if not (excused and isinstance(error, moorings.Error)):
                self.errors.append(f"from {source.id} to {target.id}: {error!r}")

    def exchange(self, id, sender, receiver):
        unread = collections.deque()
        while not self.stopping.wait(0.02):
            with contextlib.suppress(*self.allowed):
                unread.append(Saved.put(sender, self.nbytes).hand(sender, receiver))
                self.exchanges[id] += 1
            if len(unread) > self.UNREAD:
                unread.popleft().check()
        for saved in unread:
            saved.check()


class Estate:
    """Values from each of these nodes that only published names and open tickets hold."""

    def __init__(self, nodes, count=30):
        self.tickets = {}
        for place, node in enumerate(nodes):
            with moorings.connect(node.address) as worker:
                for n in range(place, count, len(nodes)):
                    worker.publish(f"v{n}", worker.put(bytes([n]) * MB))
                    self.tickets[n] = worker.dumps(worker.put(bytes([n + 1]) * MB))

    def check(self, node):
        with moorings.connect(node.address) as worker:
            for n, ticket in self.tickets.items():
                assert worker.lookup(f"v{n}", timeout=20).fetch() == bytes([n]) * MB
                assert worker.loads(ticket).fetch() == bytes([n + 1]) * MB
