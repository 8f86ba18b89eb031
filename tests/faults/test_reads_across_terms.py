"""A voter that leads twice must have each term's reads confirmed in that term."""

import contextlib
import ctypes
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import demand, eventually
from support.faults import control_thread, pause, paused
from support.network import cut_off, heal, isolated

# The election can't be seen from outside, and goes as planned in only some clusters.
CLUSTERS = 10


def resume(*nodes):
    for node in nodes:
        os.kill(node.pid, signal.SIGCONT)


def run_alone(node, seconds=0.03):
    resume(node)
    time.sleep(seconds)
    pause(node.pid)


@contextlib.contextmanager
def waking(node):
    """The log's thread wakes last, so it takes all that has come meanwhile in one batch."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 1 << 30
    thread = control_thread(node)

    def ptrace(request):
        assert ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (request, thread, 0, 0))) == 0

    ptrace(seize)
    ptrace(interrupt)
    os.waitpid(thread, any_thread)
    resume(node)
    time.sleep(0.1)
    yield
    time.sleep(0.1)
    ptrace(detach)


def leader_among(nodes):
    """It asks no node, since that could be the term's first read."""

    def now():
        id = re.findall(r"leader is (\w+)", nodes[0].log.read_text())[-1]
        return next((node for node in nodes if node.id == id), None)

    return eventually(now)


def names_by_a_second_term(nodes, pool):
    def all_but(*some):
        return [node for node in nodes if node not in some]

    workers = {node: moorings.connect(node.address) for node in nodes}
    with paused((first := leader_among(nodes)).pid):
        twice = leader_among(all_but(first))
    time.sleep(0.3)
    others = all_but(twice)
    with paused(*(node.pid for node in others)):
        read = pool.submit(workers[twice].published)
        time.sleep(0.1)
        pause(twice.pid)
    between = leader_among(others)
    with waking(twice):
        pass
    read.result()
    time.sleep(0.3)

    (follower,) = all_but(twice, between)
    pause(between.pid)
    time.sleep(0.01)
    pause(twice.pid, follower.pid)
    run_alone(follower, 1.3)
    run_alone(twice, 2)
    # The pre-vote is granted, then the vote, and the term's first entry is acknowledged.
    for node in (follower, twice, follower, twice, follower):
        run_alone(node)
    cut_off([twice], others)
    resume(*others)
    workers[follower].publish("checkpoint", 40)
    with waking(twice):
        read = pool.submit(workers[twice].published)
    time.sleep(0.3)
    heal()
    return read.result()


@pytest.mark.slow
@isolated
def test_a_confirmation_from_an_earlier_term_answers_no_read(tmp_path):
    def attempt(_):
        with ThreadPoolExecutor() as pool, moorings.LocalCluster(3, voters=3) as cluster:
            return names_by_a_second_term(cluster.nodes, pool)

    for names in map(attempt, range(CLUSTERS)):
        demand(names == ["checkpoint"], names)
