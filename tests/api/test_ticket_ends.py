"""A load is a check and then a cancel, and a node can give tickets a deadline."""

import asyncio
import contextlib
import copy
import json
import math
import os
import pickle
import signal
import subprocess
import sys
import time

import pytest

import moorings
from moorings import aio
from support import MOORINGS, SETTLE_SECONDS, await_empty, await_stats, command, eventually, script
from support.faults import keepers, pause, paused

VALUE = b"tide" * 25_000
HOOKS = []


def run_hooks():
    while HOOKS:
        HOOKS.pop()()


class Hook:
    """As it is unpickled, it calls whatever is in `HOOKS`."""

    def __reduce__(self):
        return run_hooks, ()


@pytest.mark.parametrize("is_async", [False, True], ids=["blocking", "asyncio"])
@pytest.mark.parametrize("kind", ["open", "addressed"])
def test_a_load_waits_for_room_in_the_ring_and_has_spent_nothing_if_it_times_out(
    cluster, a, b, kind, is_async
):
    node, filler = cluster.nodes[1], b.put(b"filler")

    def fill_the_ring():
        pause(node.pid)
        for _ in range(20_000):
            copy.copy(filler)

    def loads(timeout):
        if is_async:
            return asyncio.run(aio.Worker(b).loads(ticket, timeout=timeout))
        return b.loads(ticket, timeout=timeout)

    with a.put(VALUE) as handle:
        ticket = a.dumps([handle, Hook()], to=b if kind == "addressed" else None)
    HOOKS.append(fill_the_ring)
    try:
        with pytest.raises(moorings.Timeout, match="end of a load"):
            loads(2)
    finally:
        os.kill(node.pid, signal.SIGCONT)
    time.sleep(SETTLE_SECONDS)
    HOOKS.extend([lambda: os.kill(node.pid, signal.SIGCONT), fill_the_ring])
    assert loads(20)[0].fetch() == VALUE
    filler.drop()
    await_empty(a)


@pytest.mark.parametrize(("tickets", "handles_in_each"), [(5000, 1), (1, 20_000)])
def test_a_process_that_is_killed_as_its_last_load_returns_leaves_no_ticket(
    a, b, tmp_path, tickets, handles_in_each
):
    """The cancels are more than the ring holds."""
    code = """
        import copy, os, pickle, sys, moorings

        worker = moorings.connect(sys.argv[1])
        for ticket in pickle.load(open(sys.argv[2], "rb")):
            handles = worker.loads(ticket)
            copy.copy(handles[0])
        os.kill(os.getpid(), 9)
    """
    with a.put(VALUE) as handle:
        made = [a.dumps([handle] * handles_in_each) for _ in range(tickets)]
    (tmp_path / "tickets").write_bytes(pickle.dumps(made))
    with script(code, b.address, tmp_path / "tickets") as loader:
        assert loader.wait(60) == -signal.SIGKILL
    await_empty(a)


def test_a_load_does_not_wait_for_a_silent_backup(cluster, a):
    with a.put(VALUE) as handle:
        ticket, (_, backup) = a.dumps(handle), keepers(handle, cluster)
    with paused(backup.pid):
        assert a.loads(ticket, timeout=1).fetch() == VALUE
    await_empty(a)


@pytest.mark.slow
def test_a_plain_pickle_whose_keepers_are_away_gives_a_stand_in_that_loads_later(start, connect):
    cluster = start(2, expel_after=2)
    writer = connect(cluster.nodes[0])
    with writer.put(VALUE) as handle:
        data, away = pickle.dumps(["sst", handle]), list(cluster.nodes)
    home, *_ = (cluster.add_node() for _ in range(3))
    reader = connect(home)
    with paused(*(node.pid for node in away)):
        eventually(lambda: len(reader.stats()["hosts"]) == 3)
        with contextlib.suppress(moorings.Unavailable):
            reader.put(b"so that they have been expelled")
        name, stand_in = pickle.loads(data)
        assert (name, stand_in.id) == ("sst", handle.id)
        with pytest.raises(moorings.Unavailable):
            stand_in.fetch()

    def fetch():
        with contextlib.suppress(moorings.Unavailable):
            return stand_in.fetch()

    assert eventually(fetch) == VALUE and stand_in.holder == reader.id
    stand_in.drop()
    await_empty(reader)


def test_ticket_ttl_ends_only_the_tickets_that_have_no_other_end_or_limit(start, connect):
    a, b = map(connect, start(2, ticket_ttl=2, carry_limit=1).nodes)
    ending = [a.dumps(a.put(VALUE)), a.dumps(a.put(VALUE), to=b)]
    data = pickle.dumps(a.put(VALUE))
    terms = {"reusable": True}, {"ttl": 3600}, {"ttl": math.inf}, {"to": b, "ttl": math.inf}
    lasting = [a.dumps(a.put(VALUE), **each) for each in terms]
    await_stats(a, values=len(lasting))
    time.sleep(SETTLE_SECONDS)
    for ticket in ending:
        with pytest.raises(moorings.HandleExpired):
            b.loads(ticket)
    with pytest.raises(moorings.HandleExpired):
        pickle.loads(data)
    assert all(b.loads(ticket).fetch() == VALUE for ticket in lasting)


def test_a_ticket_ttl_of_zero_is_refused():
    with pytest.raises(moorings.Error, match="--ticket-ttl must be over 0"):
        moorings.LocalCluster(2, ticket_ttl=0)


FORGETFUL = """
import pickle, time, moorings

worker = moorings.connect()
pickle.dumps(worker.put(bytes(100_000)))
assert worker.stats()["values"] == 1
while worker.stats()["values"]:
    time.sleep(0.1)
print("ended")
"""


def test_run_gives_its_nodes_ticket_ttl():
    done = command(
        "run", "--hosts", "2", "--ticket-ttl", "2", "--", sys.executable, "-c", FORGETFUL
    )
    assert done.stdout == "ended\n"


def test_up_gives_its_nodes_ticket_ttl():
    words = [MOORINGS, "up", "--hosts", "2", "--ticket-ttl", "2", "--json"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            address = json.loads(up.stdout.readline())["nodes"][0]["address"]
            with script(FORGETFUL, env=os.environ | {"MOORINGS_NODE": address}) as program:
                assert program.communicate(timeout=30)[0] == "ended\n"
        finally:
            up.terminate()
