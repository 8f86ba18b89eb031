"""Rank processes write steps through pauses, until one of them or its host is killed.

Each item must have one step's tiles, the steps must follow each other, every step that a flush has
confirmed must be there, and every other rank and the reader must hear of the death.
"""

import contextlib
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import await_empty
from support.faults import paused
from support.toolchain import PROGRAMS

SECONDS, SIZE = 90, 4


def read_until_the_death(reader):
    steps = []
    with pytest.raises(moorings.PeerGone):
        while True:
            with reader.read(timeout=SECONDS) as item:
                steps.append(step := item.body["step"])
                assert (item.body["a"].read(timeout=SECONDS) == step).all()
                assert (item.body["b"].read(timeout=SECONDS) == -step).all()
    return steps


def run_until_a_death(cluster, reader, rng, first, kill):
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        ranks = []
        for rank in range(SIZE):
            words = [sys.executable, PROGRAMS / "writing.py", *map(str, [rank, SIZE, first])]
            env = os.environ | {"MOORINGS_NODE": cluster.nodes[rank % 3].address}
            child = subprocess.Popen(words, env=env, text=True, stdout=subprocess.PIPE)
            ranks.append(stack.enter_context(child))
            stack.callback(child.kill)
        reading = pool.submit(read_until_the_death, reader)
        assert [it.stdout.readline() for it in ranks] == [f"{first}\n"] * SIZE
        for _ in range(3):
            time.sleep(rng.uniform(0, 0.1))
            with paused(rng.choice([*ranks, *cluster.nodes]).pid):
                time.sleep(rng.uniform(0, 0.3))
        time.sleep(rng.uniform(0, 0.1))
        expected = kill(ranks)
        steps = reading.result()
        assert steps == list(range(first, first + max(len(steps), 1)))
        for rank, child in enumerate(ranks):
            child.wait(SECONDS)
            lines = child.stdout.read().splitlines()
            assert {int(it) for it in lines if it.isdigit()} <= set(steps)
            if expected[rank]:
                assert lines[-1].split()[0] in expected[rank], lines[-1]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "1"))))
def test_steps_are_whole_and_in_order_and_none_that_was_confirmed_is_lost(start, connect, seed):
    cluster, rng = start(4, memory="64MiB"), random.Random(seed)
    worker = connect(cluster.nodes[3])

    def kill_rank(ranks, victim):
        ranks[victim].kill()
        return [() if rank == victim else ("PeerGone",) for rank in range(SIZE)]

    def kill_host(_, host):
        cluster.nodes[host].restart(repaired=False)
        return [("Expelled" if rank % 3 == host else "PeerGone",) for rank in range(SIZE)]

    faults = [(kill_rank, 0), (kill_rank, rng.randrange(1, SIZE)), (kill_host, seed % 3)]
    with worker.reader("ocean", cursor="out") as reader:
        for turn, (kill, victim) in enumerate(faults):
            fault = lambda ranks, kill=kill, victim=victim: kill(ranks, victim)  # noqa: E731
            run_until_a_death(cluster, reader, rng, turn * 1_000_000, fault)
    worker.unpublish("ocean")
    await_empty(worker)
