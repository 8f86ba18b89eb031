"""Rank processes run two plans and `put_global` at every step, through seeded faults.

Each stamps its tiles with the step, exits if a result has any other, and stops its own calls at
random with timeouts, signals or cancellations. It prints its id, and then takes orders of one line:

    seed, first step, last step, its own fault, that fault's step, the team's size, and the ids

For each it makes a new team, and answers "done" or the error that ended the team.
"""

import contextlib
import os
import random
import select
import subprocess
import sys
import time

import pytest

from support import await_empty
from support.faults import paused
from support.toolchain import PROGRAMS

SECONDS, STEPS = 90, 12
# What each rank may answer. A team that is to end is given steps without end.
OUTCOMES = {
    "pauses": {"done"},
    "root": {"done"},
    "tile": {"Refused"},
    "full": {"Refused", "StoreFull"},
    "kill": {"PeerGone"},
}


class Rank:
    def __init__(self, stack, words, env):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = stack.enter_context(subprocess.Popen(words, env=env, text=True, **pipes))
        stack.callback(self.process.kill)
        self.id = self.hear()

    def hear(self):
        assert select.select([self.process.stdout], [], [], SECONDS)[0], "a rank waits for good"
        answer = self.process.stdout.readline().strip()
        assert answer, f"a rank has exited with {self.process.wait()}"
        return answer


def step_through_faults(cluster, watcher, programs, settings, seed):
    rng, size, first = random.Random(seed), len(programs), 0
    with contextlib.ExitStack() as stack:

        def start(rank):
            node = {"MOORINGS_NODE": cluster.nodes[rank % 3].address}
            return Rank(stack, programs[rank], os.environ | settings | node)

        ranks = [*map(start, range(size))]
        for fault in rng.sample(list(OUTCOMES), counts=[2, 2, 3, 1, 3], k=11):
            # Only Python's ranks fill their stores, and they come first.
            victim, when = rng.randrange(2 if fault == "full" else size), rng.randrange(STEPS)
            first += 1000
            last = first + STEPS if "done" in OUTCOMES[fault] else 10**9
            for number, rank in enumerate(ranks):
                own = fault if number == victim else "none"
                order = rng.randrange(60_000), first, last, own, first + when, size
                print(*order, *(it.id for it in ranks), file=rank.process.stdin, flush=True)
            pids = [it.process.pid for it in ranks] + [node.pid for node in cluster.nodes]
            for _ in range(4 if fault == "pauses" else rng.randrange(2)):
                time.sleep(rng.uniform(0, 0.02))
                with paused(rng.choice(pids)):
                    time.sleep(rng.uniform(0, 0.3))
            if fault == "kill":
                time.sleep(rng.uniform(0, 0.05))
                ranks[victim].process.kill()
            answers = [it.hear() for n, it in enumerate(ranks) if (fault, n) != ("kill", victim)]
            assert {it.split()[0] for it in answers} <= OUTCOMES[fault], (fault, victim, answers)
            await_empty(watcher)
            if fault == "kill":
                ranks[victim] = start(victim)


def pythons(*kinds):
    return [[sys.executable, PROGRAMS / "stepping.py", kind] for kind in kinds]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "2"))))
def test_python_ranks_mix_no_steps_and_never_wait_for_good(start, connect, seed):
    cluster, programs = start(3, memory="32MiB"), pythons(*["blocking", "asyncio"] * 2, "blocking")
    step_through_faults(cluster, connect(cluster.nodes[0]), programs, {}, seed)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "1"))))
def test_nor_do_ranks_in_c_and_fortran(start, connect, tools, tmp_path_factory, seed):
    c = tools.compile_c(PROGRAMS / "stepping.c", tmp_path_factory.mktemp("c"))
    fortran = tools.compile_fortran(PROGRAMS / "stepping.f90", tmp_path_factory.mktemp("fortran"))
    cluster = start(3, memory="32MiB")
    programs = [*pythons("blocking", "asyncio"), [c], [fortran], [c], [fortran]]
    step_through_faults(cluster, connect(cluster.nodes[0]), programs, tools.settings, seed)
