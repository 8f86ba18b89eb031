"""The rows of `scale` that are about many hosts. Each host has one process of workers."""

import contextlib
import functools
import json
import math
import os
import random
import signal
import statistics
import sys
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import moorings
from moorings import LocalNode

from .crew import Crew
from .team import Failed

# Older builds, which this also drives, have that module in another place.
internals = sys.modules[moorings.LocalCluster.__module__]

PAUSE_S = 5.0
NAMES_ON_A_HOST = 20
TIMED_NAMES = 200
VALUE_BYTES = 128 << 10
EXCHANGE_EVERY_S = 1.0
TIMEOUT_S = 60.0
# In a failure. Older builds have none.
MOST_STREAMS = 32 if hasattr(moorings.Worker, "writer") else 0
SQUEEZE = 8  # In an overload, the nodes have one in so many of the cores.
RECOVERY_S = 25  # They then have this long to come back to rest.


def idle(options: Namespace) -> dict[str, float]:
    """Starts the hosts together, and leaves them alone."""
    began = time.monotonic()
    with _cluster(options) as cluster:
        start_s, start_cpu = time.monotonic() - began, _cpu_seconds(cluster.nodes)
        time.sleep(options.warm_up)
        cores = _cores(cluster.nodes, lambda: time.sleep(options.duration))
        folders = [Path(f"/proc/{node.pid}") for node in cluster.nodes]
        return {
            "start_s": start_s,
            "start_cpu_s_a_node": start_cpu / options.nodes,
            "cpu_percent_a_node": 100 * cores / options.nodes,
            "sockets_a_node": statistics.mean(map(_sockets, folders)),
            "threads_a_node": _threads(cluster.nodes),
            "megabytes_a_node": statistics.mean(map(_own_bytes, folders)) / 1e6,
        }


def failure(options: Namespace, is_overloaded: bool = False) -> dict[str, float]:
    """A tenth of the hosts pause and then die, while each other one sends values to the next.

    Some of those also write a stream each, which others read.
    """
    doomed = random.Random(options.seed).sample(range(options.nodes), max(options.nodes // 10, 1))
    hosts = options.nodes - len(doomed)
    streams = min(hosts // 2, MOST_STREAMS)
    roles: list[tuple] = [(_pass_values, rank) for rank in range(hosts)]
    ranks = random.Random(options.seed).sample(range(hosts), 2 * streams)
    for number, (writer, reader) in enumerate(zip(ranks[::2], ranks[1::2], strict=True)):
        roles += [(_write_stream, writer, number), (_read_stream, reader, number)]
    with _crewed(options, len(roles), functools.partial(_play, roles)) as (cluster, crew):
        victims = [cluster.nodes[index] for index in doomed]
        others = [node for node in cluster.nodes if node not in victims]
        ids = {node.id for node in others}
        # Long enough for the dead to be expelled, which is a barrier.
        aftermath_s = float(options.set.get("expel_after", 30)) + 5
        crew.tell([node.address for node in others])
        workers = list(crew.hear().values())[:hosts]
        view = _status(others)["view"]
        seconds = options.warm_up + options.duration + PAUSE_S + aftermath_s
        seconds += RECOVERY_S * is_overloaded
        crew.tell((workers, time.monotonic(), int(seconds / EXCHANGE_EVERY_S), options.seed))

        def fail() -> None:
            cores = sorted(os.sched_getaffinity(0))
            squeezed = [*others, cluster.arbiter or others[0]] * is_overloaded
            _confine(squeezed, cores[::SQUEEZE])
            for node in victims:
                os.kill(node.pid, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            for node in victims:
                node.kill()
            time.sleep(aftermath_s)
            _confine(squeezed, cores)

        time.sleep(options.warm_up)
        calm, troubled = _cores(others, lambda: time.sleep(options.duration)), _cores(others, fail)
        after = [_cores(others, lambda: time.sleep(1)) for _ in range(RECOVERY_S * is_overloaded)]
        busy_s = max((n + 1 for n, cores in enumerate(after) if cores > 2 * calm), default=0)
        answers = list(crew.hear().values())
        waits = [wait for some in answers[:hosts] for wait in some]
        item_waits = [wait for some in answers[hosts:] for wait in some]
        status = _status(others)
        return {
            "live_hosts_expelled": len(ids - set(status["hosts"])),
            "median_wait_s": statistics.median(waits),
            "worst_wait_s": max(waits),
            "worst_stream_wait_s": max(item_waits, default=0),
            "threads_a_node": _threads(others),
            "cores_before": calm,
            "cores_from_then_on": troubled,
            "views": status["view"] - view,
            "errors": (waits + item_waits).count(math.inf),
        } | ({"back_at_rest_s": busy_s if busy_s < RECOVERY_S else math.inf} if after else {})


def overload(options: Namespace) -> dict[str, float]:
    """The same on far too few cores, until the dead have been expelled. The load never lets up."""
    return failure(options, is_overloaded=True)


def names(options: Namespace) -> dict[str, float]:
    """Times single calls on hosts chosen at random, once each has named workers and objects."""
    with _crewed(options, options.nodes, _hold_names) as (cluster, crew):
        began = time.monotonic()
        crew.tell([node.address for node in cluster.nodes])
        crew.hear()
        found = {"naming_all_s": time.monotonic() - began, "errors": 0}
        time.sleep(options.warm_up)
        rng, times, workers = random.Random(options.seed), [], []
        for turn in range(min(TIMED_NAMES, 4 * options.nodes)):
            sought = f"{rng.randrange(options.nodes)}/{rng.randrange(NAMES_ON_A_HOST)}"
            marks = [time.monotonic()]
            worker = moorings.connect(rng.choice(cluster.nodes).address, name=f"timed-{turn}")
            marks.append(time.monotonic())
            worker.publish(f"timed/{turn}", turn)
            marks.append(time.monotonic())
            found["errors"] += worker.lookup(f"object/{sought}") != sought
            times.append([*marks, time.monotonic()])
            workers.append(worker)
        for worker in workers:
            worker.close()
        for step, call in enumerate(["connect", "publish", "lookup"]):
            took = [1000 * (marks[step + 1] - marks[step]) for marks in times]
            found |= {f"{call}_median_ms": statistics.median(took), f"{call}_worst_ms": max(took)}
        return found


def all_to_all(options: Namespace) -> dict[str, float]:
    """In each round, every host puts a value for every other, which fetches it."""
    with _crewed(options, options.nodes, _send_to_all) as (cluster, crew):
        crew.tell([node.address for node in cluster.nodes])
        workers = list(crew.hear().values())
        time.sleep(options.warm_up)
        view = internals.status_of(cluster.nodes[0])["view"]
        began, cpu = time.monotonic(), _cpu_seconds(cluster.nodes)
        crew.tell((workers, options.rounds, options.seed))
        errors = sum(crew.hear().values())
        values = options.rounds * options.nodes * (options.nodes - 1)
        return {
            "seconds": time.monotonic() - began,
            "cpu_ms_a_value": 1000 * (_cpu_seconds(cluster.nodes) - cpu) / values,
            "views": internals.status_of(cluster.nodes[0])["view"] - view,
            "errors": errors,
        }


def _play(roles: list[tuple], index: int, parent: Connection) -> None:
    job, *arguments = roles[index]
    job(*arguments, parent)


def _pass_values(rank: int, parent: Connection) -> None:
    """Reports each wait, from when the put was due until its bytes had been checked."""
    worker = moorings.connect(parent.recv()[rank])
    parent.send(worker.id)
    workers, start, count, seed = parent.recv()
    start += EXCHANGE_EVERY_S * rank / len(workers)
    waits: list[float] = []

    def receive_until(end: float) -> None:
        while len(waits) < count and (left := end - time.monotonic()) > 0:
            with contextlib.suppress(moorings.Error, TimeoutError):
                handle, key, due = worker.recv(timeout=left).body
                waits.append(time.monotonic() - due if _is_right(handle, key) else math.inf)

    for turn in range(count):
        due, key = start + turn * EXCHANGE_EVERY_S, f"{seed}/{rank}/{turn}"
        receive_until(due)
        time.sleep(max(due - time.monotonic(), 0))
        with contextlib.suppress(moorings.Error):  # Its receiver counts it.
            _hand_over(worker, workers[(rank + 1) % len(workers)], key, due)
    receive_until(time.monotonic() + TIMEOUT_S)
    parent.send(waits + [math.inf] * (count - len(waits)))
    parent.recv()


def _write_stream(rank: int, number: int, parent: Connection) -> None:
    worker = moorings.connect(parent.recv()[rank])
    writer = worker.writer(f"stream-{number}", cursors=["reader"], timeout=TIMEOUT_S)
    parent.send(None)
    _, start, count, seed = parent.recv()
    for turn in range(count):
        due = start + (turn + number / MOST_STREAMS) * EXCHANGE_EVERY_S
        time.sleep(max(due - time.monotonic(), 0))
        with contextlib.suppress(moorings.Error):  # Its reader counts it.
            key = f"{seed}/stream-{number}/{turn}"
            with worker.put(random.Random(key).randbytes(VALUE_BYTES), timeout=TIMEOUT_S) as handle:
                writer.append((handle, due), timeout=TIMEOUT_S)
    parent.send([])
    parent.recv()


def _read_stream(rank: int, number: int, parent: Connection) -> None:
    """Reports each wait, from when the put was due until the item had been checked and done."""
    worker = moorings.connect(parent.recv()[rank])
    reader = worker.reader(f"stream-{number}", cursor="reader", timeout=TIMEOUT_S)
    parent.send(None)
    _, _, count, seed = parent.recv()
    waits: list[float] = []
    with contextlib.suppress(moorings.Error, TimeoutError):
        for turn in range(count):
            item = reader.read(timeout=TIMEOUT_S)
            assert item, "the writer never closes"
            handle, due = item.body
            is_right = _is_right(handle, f"{seed}/stream-{number}/{turn}")
            item.done(timeout=TIMEOUT_S)
            waits.append(time.monotonic() - due if is_right else math.inf)
    parent.send(waits + [math.inf] * (count - len(waits)))
    parent.recv()


def _hold_names(rank: int, parent: Connection) -> None:
    address = parent.recv()[rank]
    workers = [moorings.connect(address, name=f"rank-{rank}-{n}") for n in range(NAMES_ON_A_HOST)]
    for n, worker in enumerate(workers):
        worker.publish(f"object/{rank}/{n}", f"{rank}/{n}")
    parent.send(None)
    parent.recv()


def _send_to_all(rank: int, parent: Connection) -> None:
    worker = moorings.connect(parent.recv()[rank])
    parent.send(worker.id)
    workers, rounds, seed = parent.recv()
    others, wrong = workers[rank + 1 :] + workers[:rank], 0
    for turn in range(rounds):
        for other in others:
            _hand_over(worker, other, f"{seed}/{rank}/{turn}/{other}", 0)
        for _ in others:
            handle, key, _due = worker.recv(timeout=TIMEOUT_S).body
            wrong += not _is_right(handle, key)
    parent.send(wrong)
    parent.recv()


def _hand_over(worker: moorings.Worker, to: str, key: str, due: float) -> None:
    handle = worker.put(random.Random(key).randbytes(VALUE_BYTES), timeout=TIMEOUT_S)
    worker.send(to, (handle, key, due))
    handle.drop()


def _is_right(handle: moorings.Handle, key: str) -> bool:
    fetched = bytes(handle.fetch(timeout=TIMEOUT_S))
    handle.drop()
    return fetched == random.Random(key).randbytes(VALUE_BYTES)


def _cluster(options: Namespace) -> moorings.LocalCluster:
    return moorings.LocalCluster(options.nodes, memory=options.memory, **options.set)


@contextlib.contextmanager
def _crewed(
    options: Namespace, processes: int, job: Callable[[int, Connection], None]
) -> Iterator[tuple[moorings.LocalCluster, Crew]]:
    """The crew is forked before the cluster starts, and ended before it stops."""
    with Crew(range(processes), job) as crew, _cluster(options) as cluster, crew:
        yield cluster, crew


def _confine(nodes: list[LocalNode], cores: list[int]) -> None:
    for thread in (it for node in nodes for it in os.listdir(f"/proc/{node.pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def _cpu_seconds(nodes: list[LocalNode]) -> float:
    stats = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2] for node in nodes]
    return sum(int(ticks) for it in stats for ticks in it.split()[11:13]) / os.sysconf("SC_CLK_TCK")


def _cores(nodes: list[LocalNode], meanwhile: Callable[[], None]) -> float:
    began, before = time.monotonic(), _cpu_seconds(nodes)
    meanwhile()
    return (_cpu_seconds(nodes) - before) / (time.monotonic() - began)


def _status(nodes: list[LocalNode]) -> dict:
    """It asks every host, which takes seconds among thousands."""
    seconds = TIMEOUT_S if len(nodes) > 100 else 5
    try:
        return json.loads(internals._native.status(nodes[0].address, seconds))
    except moorings.Error as error:
        raise Failed(f"the cluster gave no status: {error}") from None


def _threads(nodes: list[LocalNode]) -> float:
    return statistics.mean(len(os.listdir(f"/proc/{node.pid}/task")) for node in nodes)


def _own_bytes(process: Path) -> int:
    """What is resident, and neither a file's nor shared."""
    resident, shared = map(int, (process / "statm").read_text().split()[1:3])
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE")


def _sockets(process: Path) -> int:
    count = 0
    for descriptor in (process / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += os.readlink(descriptor).startswith("socket:")
    return count
