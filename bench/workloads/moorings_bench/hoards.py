"""Loads with very many values and handles, and how long any node stands still in them."""

import argparse
import contextlib
import json
import multiprocessing
import random
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any

import moorings

HOSTS = 4
VALUE_BYTES = 64
PUTTERS = 12
IN_A_MESSAGE = 1000
CHECKED = 300
WITHIN_S = 600


def release(values: int, holders: int) -> dict[str, float]:
    """Each of one host's workers holds every value of two other hosts, and all are killed."""
    with _cluster() as cluster, contextlib.ExitStack() as stack:
        observer = stack.enter_context(moorings.connect(cluster.nodes[3].address))
        hoarders = [_spawn(stack, _hoard, cluster.nodes[2].address) for _ in range(holders)]
        ids = [pipe.recv() for _, pipe in hoarders]
        for place, node in enumerate(cluster.nodes[:2]):
            with moorings.connect(node.address) as maker:
                handles = _put(maker, node.address, range(place, values, 2))
                for first in range(0, len(handles), IN_A_MESSAGE):
                    for hoarder in ids:
                        maker.send(hoarder, handles[first : first + IN_A_MESSAGE])
                    maker.flush()
        _await(observer, handles=values * holders, values=values)
        time.sleep(1)
        with _watching(cluster.nodes) as found:
            for process, _ in hoarders:
                process.kill()
            _await(observer, handles=0, stored_bytes=0)
    return found


def repair(values: int) -> dict[str, float]:
    """One host puts and holds every value, and one of its backups dies."""
    return _lose_a_host(values, is_owner=False)


def take_over(values: int) -> dict[str, float]:
    """One host puts every value, another holds them, and the first dies."""
    return _lose_a_host(values, is_owner=True)


def close(values: int) -> dict[str, float]:
    """A worker that holds every value, on their owner's host, closes."""
    with _cluster() as cluster, moorings.connect(cluster.nodes[3].address) as observer:
        maker = moorings.connect(cluster.nodes[0].address)
        handles = _put(maker, cluster.nodes[0].address, range(values))
        _await(observer, values=len(handles))
        with _watching(cluster.nodes) as found:
            maker.close()
            _await(observer, handles=0, stored_bytes=0)
    return found


def _lose_a_host(values: int, is_owner: bool) -> dict[str, float]:
    with _cluster(2) as cluster, contextlib.ExitStack() as stack:
        maker, heir = (stack.enter_context(moorings.connect(n.address)) for n in cluster.nodes)
        handles = _put(maker, cluster.nodes[0].address, range(values))
        holder, victim = (heir, cluster.nodes[0]) if is_owner else (maker, cluster.nodes[1])
        for first in range(0, values * is_owner, IN_A_MESSAGE):
            maker.send(heir.id, handles[first : first + IN_A_MESSAGE])
            handles[first : first + IN_A_MESSAGE] = heir.recv().body
        # They join only now, so that the victim has a copy of every value.
        for _ in range(HOSTS - 2):
            cluster.add_node()
        _await(holder, handles=values, values=values, under_replicated=0)
        time.sleep(1)
        with _watching([node for node in cluster.nodes if node is not victim]) as found:
            victim.restart()
        _await(holder, values=values, under_replicated=0)
        for number in random.sample(range(values), min(values, CHECKED)):
            with moorings.connect(random.choice(cluster.nodes).address) as reader:
                holder.send(reader.id, handles[number])
                assert reader.recv().body.fetch() == _content(number)
    return found


def _cluster(hosts: int = HOSTS) -> moorings.LocalCluster:
    return moorings.LocalCluster(hosts, memory="4GiB")


def _content(number: int) -> bytes:
    return number.to_bytes(8) * (VALUE_BYTES // 8)


def _put(worker: moorings.Worker, address: str, numbers: range) -> list[moorings.Handle]:
    """Several others on the worker's host put them for it, which is quicker."""
    found: dict[int, moorings.Handle] = {}
    with contextlib.ExitStack() as stack:
        for place in range(PUTTERS):
            _spawn(stack, _put_share, address)[1].send((worker.id, numbers[place::PUTTERS]))
        while len(found) < len(numbers):
            found |= worker.recv(timeout=WITHIN_S).body
    return [found[number] for number in numbers]


def _put_share(address: str, pipe: Connection) -> None:
    receiver, numbers = pipe.recv()
    with moorings.connect(address) as worker:
        for first in range(0, len(numbers), IN_A_MESSAGE):
            some = numbers[first : first + IN_A_MESSAGE]
            worker.send(receiver, {number: worker.put(_content(number)) for number in some})


def _await(worker: moorings.Worker, **expected: int) -> None:
    deadline = time.monotonic() + WITHIN_S
    while True:
        stats = worker.stats()
        is_whole = len(stats["hosts"]) == HOSTS
        if is_whole and all(stats[name] == count for name, count in expected.items()):
            return
        if time.monotonic() > deadline:
            raise TimeoutError(f"the cluster never had {expected}")
        time.sleep(0.1)


def _spawn(
    stack: contextlib.ExitStack, work: Callable[[str, Connection], None], address: str
) -> tuple[BaseProcess, Connection]:
    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.get_context("spawn").Process(target=work, args=(address, theirs))
    process.start()
    theirs.close()
    stack.callback(process.join)
    stack.callback(process.kill)
    return process, ours


def _hoard(address: str, pipe: Connection) -> None:
    worker, kept = moorings.connect(address), []
    pipe.send(worker.id)
    while True:
        kept.append(worker.recv().body)


def _probe(address: str, pipe: Connection) -> None:
    """A message to itself takes one turn of its node's loop."""
    with moorings.connect(address) as worker:
        longest = 0.0
        pipe.send(None)
        while not pipe.poll(0.001):
            began = time.perf_counter()
            worker.send(worker.id, None)
            worker.recv()
            longest = max(longest, time.perf_counter() - began)
        pipe.send(longest)


@contextlib.contextmanager
def _watching(nodes: list[Any]) -> Iterator[dict[str, float]]:
    found: dict[str, float] = {}
    with contextlib.ExitStack() as stack:
        pipes = [_spawn(stack, _probe, node.address)[1] for node in nodes]
        for pipe in pipes:
            pipe.recv()
        began = time.perf_counter()
        yield found
        found["seconds"] = time.perf_counter() - began
        for pipe in pipes:
            pipe.send(None)
        found["longest_stall_s"] = max(pipe.recv() for pipe in pipes)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=["release", "repair", "take-over", "close"])
    parser.add_argument("--values", type=int, default=1_000_000)
    parser.add_argument("--holders", type=int, default=30, help="of each value, in `release`")
    options = parser.parse_args()
    loads: dict[str, Callable[[int], dict[str, float]]] = {
        "release": lambda values: release(values, options.holders),
        "repair": repair,
        "take-over": take_over,
        "close": close,
    }
    print(json.dumps(loads[options.load](options.values)))
