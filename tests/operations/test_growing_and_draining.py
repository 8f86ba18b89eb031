"""Small clusters that grow, are drained and lose hosts, from the promises alone."""

import contextlib
import subprocess
import time

import pytest

import moorings
from support import (
    MB,
    MOORINGS,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    eventually,
    takes,
)
from support.faults import Saved, keepers, paused
from support.network import isolated, shell
from support.toolchain import need

pytestmark = pytest.mark.slow

EXPEL_AFTER_SECONDS = 6


def nest_in_a_ticket(innermost, *wrappers):
    """Each worker wraps what the last one made. Only an open ticket is left to hold it all."""
    saved = held = Saved.put(innermost, MB)
    maker = innermost
    for wrapper in wrappers:
        with held.hand(maker, wrapper).handle as inner:
            held, maker = Saved(wrapper.put([inner]), None), wrapper
    with held.handle:
        return maker.dumps(held.handle), len(wrappers), saved.seed


def nests_on(nodes):
    with moorings.connect(nodes[0].address) as a, moorings.connect(nodes[1].address) as b:
        return [nest_in_a_ticket(*makers) for makers in [(a, a), (a, b), (b, a), (b, a, a)]]


def unpack(reader, nests):
    for ticket, depth, seed in nests:
        handle = reader.loads(ticket, timeout=10)
        for _ in range(depth):
            with handle:
                (handle,) = handle.fetch(timeout=10)
        with handle:
            Saved(handle, seed).check()
    await_empty(reader)


def await_members(node, count):
    with moorings.connect(node.address) as worker:
        eventually(lambda: len(worker.stats()["hosts"]) == count, 30)


@contextlib.contextmanager
def draining(node):
    with subprocess.Popen([MOORINGS, "drain", "--node", node.address]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_nests_outlive_both_founders_once_those_are_drained(start, connect):
    cluster = start(2, carry_limit=1, expel_after=EXPEL_AFTER_SECONDS)
    founders = list(cluster.nodes)
    nests = nests_on(founders)
    joiners = [cluster.add_node(), cluster.add_node()]
    with draining(founders[0]) as one, draining(founders[1]) as other:
        assert (one.wait(60), other.wait(60)) == (0, 0)
    for node in founders:
        node.kill()
    await_members(joiners[0], 2)
    joiners[0].kill()
    await_members(joiners[1], 1)
    command("expel", joiners[0].id, "--dead", node=joiners[1])
    unpack(connect(joiners[1]), nests)


@pytest.mark.parametrize("returning", [0, 1], ids=["silent one", "drained one"])
@pytest.mark.parametrize("joiners", [1, 2])
def test_nests_are_back_with_either_founder_that_was_lost_in_a_drain(
    start, connect, joiners, returning
):
    """One founder is silent from before the others join, and the second falls silent later."""
    cluster = start(2, carry_limit=1, expel_after=EXPEL_AFTER_SECONDS)
    founders = list(cluster.nodes)
    nests = nests_on(founders)
    with contextlib.ExitStack() as stack:
        stack.enter_context(paused(founders[0].pid))
        joiner, *_ = [cluster.add_node() for _ in range(joiners)]
        stack.enter_context(draining(founders[1]))
        time.sleep(0.5)
        stack.enter_context(paused(founders[1].pid))
        time.sleep(EXPEL_AFTER_SECONDS + 3)
        for node in founders:  # unless the others have done so already
            command("expel", node.id, node=joiner, check=False)
        await_members(joiner, joiners)
        time.sleep(2 * SETTLE_SECONDS)
        founders[1 - returning].kill()
    await_members(joiner, joiners + 1)
    time.sleep(5)
    unpack(connect(joiner), nests)


@pytest.mark.parametrize("lacking", ["a host", "room"])
def test_a_drain_does_not_succeed_until_two_others_have_each_value(start, connect, lacking):
    cluster = start(2, memory=256 * MB)
    with moorings.connect(cluster.nodes[0].address) as writer:
        saved = Saved.put(writer, 64 * MB).hand(writer, holder := connect(cluster.nodes[1]))
    if lacking == "room":
        small = cluster.add_node(memory=16 * MB)
    with draining(cluster.nodes[0]) as drain:
        time.sleep(5)
        assert drain.poll() != 0
    if lacking == "room":
        small.kill()
        command("expel", small.id, node=cluster.nodes[1])
    joiner = cluster.add_node()
    command("drain", node=cluster.nodes[0])
    saved = saved.hand(holder, connect(joiner))
    holder.close()
    cluster.nodes[0].kill()
    cluster.nodes[1].kill()
    saved.check()


@pytest.mark.parametrize("loss", ["drained", "killed"])
def test_tickets_keep_their_terms_when_both_keepers_are_replaced(start, connect, loss):
    cluster = start(5, carry_limit=1, expel_after=EXPEL_AFTER_SECONDS)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, MB)
    both = keepers(saved.handle, cluster)
    maker, first, second = (connect(node) for node in cluster.nodes if node not in both)
    saved = saved.hand(writer, maker)
    with saved.handle:
        addressed = maker.dumps(saved.handle, to=[first, second])
        reusable = maker.dumps(saved.handle, to=[first, second], reusable=True)
        cancelled, spent = maker.dumps(saved.handle), maker.dumps(saved.handle)
        maker.dumps(saved.handle, ttl=(ttl := 50))
    deadline = time.monotonic() + ttl
    for ticket in (addressed, reusable, spent):
        first.loads(ticket).drop()
    maker.cancel(cancelled)
    for lost, node in enumerate(both, 1):
        if loss == "drained":
            command("drain", node=node)
        node.kill()
        eventually(lambda left=5 - lost: len(maker.stats()["hosts"]) == left, 30)
        await_stats(maker, values=1, under_replicated=0)
    for ticket in (addressed, reusable):
        with pytest.raises(moorings.BadHandle):
            maker.loads(ticket, timeout=10)
        with second.loads(ticket, timeout=10) as handle:
            Saved(handle, saved.seed).check()
    maker.close()
    while time.monotonic() < deadline - 3:  # only the ticket with a deadline holds it now
        assert first.stats()["values"] == 1
        time.sleep(0.5)
    time.sleep(3)
    await_empty(first)


def test_backups_go_to_another_rack_so_that_a_whole_rack_may_be_lost(start, connect):
    cluster = start(2, rack="north", carry_limit=1)
    north = list(cluster.nodes)
    south = [cluster.add_node(rack="south") for _ in range(2)]
    reader = connect(south[0])
    time.sleep(SETTLE_SECONDS)
    held = []
    for node in cluster.nodes:
        with moorings.connect(node.address) as writer:
            held += [Saved.put(writer, MB).hand(writer, reader) for _ in range(10)]
    for saved in held:
        assert len(set(keepers(saved.handle, cluster)) & set(south)) == 1
    for node in north:
        node.kill()
    for saved in held:
        saved.check()


def test_a_cancelled_ticket_has_expired_although_no_member_was_to_stay(start, connect):
    cluster = start(2, carry_limit=1, expel_after=EXPEL_AFTER_SECONDS)
    founders = list(cluster.nodes)
    (cancelled, _, _), *nests = nests_on(founders)
    joiner = cluster.add_node()
    connect(founders[1]).cancel(cancelled)
    time.sleep(SETTLE_SECONDS)
    with contextlib.ExitStack() as stack:
        stack.enter_context(paused(*(node.pid for node in founders)))
        time.sleep(EXPEL_AFTER_SECONDS + 2)
        stack.enter_context(draining(joiner))
        time.sleep(1)
        for node in founders:
            command("expel", node.id, node=joiner)
        founders[0].kill()
    await_members(joiner, 2)
    time.sleep(5)
    # It is a keeper no more if the drain was undone in time for the joiner to replace it.
    command("expel", founders[0].id, "--dead", node=founders[1], check=False)
    reader = connect(founders[1])
    unpack(reader, nests)
    with pytest.raises(moorings.HandleExpired):
        reader.loads(cancelled, timeout=10)


def test_a_host_whose_drain_is_refused_halfway_takes_puts_again(start, connect):
    drained, other, last = start(3).nodes
    worker = connect(drained)
    held = [Saved.put(worker, MB) for _ in range(4)]
    with paused(last.pid), draining(drained) as drain:
        eventually(lambda: worker.stats()["hosts"][drained.id]["draining"])
        command("expel", last.id, node=other)
        assert drain.wait(30) != 0
        for saved in [*held, Saved.put(worker, MB)]:
            saved.check()


@pytest.mark.parametrize("attempt", range(3))
def test_many_drains_of_each_of_too_many_hosts_all_end(start, connect, attempt):
    """Each command looks at the view by itself, so one can miss the view that refuses another."""
    nodes = start(4).nodes
    workers = [connect(node) for node in nodes]
    held = [Saved.put(worker, 4 * MB) for worker in workers]
    with contextlib.ExitStack() as stack:
        drains = [(node, stack.enter_context(draining(node))) for node in nodes[1:] * 5]
        drained = {node.id for node, drain in drains if drain.wait(30) == 0}
    hosts = workers[0].stats()["hosts"]
    assert drained == {node for node, host in hosts.items() if host["draining"]}
    for saved in held:
        saved.check()


def test_a_drain_that_has_finished_is_not_called_refused(start, connect):
    drained, other, last = start(3).nodes
    Saved.put(connect(drained), MB).check()
    command("drain", node=drained)
    with paused(last.pid):
        command("expel", last.id, node=other)
        onlooker = connect(drained)
        eventually(lambda: len(onlooker.stats()["hosts"]) == 2)
        command("drain", node=drained)


@isolated
def test_a_drain_with_no_host_that_it_can_reach_fails_and_names_the_dial(start, connect, tmp_path):
    """Bug 911. The second host can dial only the arbiter."""
    need("nft")
    cluster = start(1, copies=1, carry_limit=1)
    sound = cluster.nodes[0]
    rule = f"ip daddr {sound.host} tcp flags & (syn | ack) == syn drop"
    shell("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'")
    shell(f"nft 'add rule ip t c {rule}'")
    walled = cluster.add_node()
    worker = connect(walled)
    saved = Saved.put(worker, MB)
    eventually(lambda: "could dial it back" in sound.log.read_text())
    with takes(45, 55):
        done = command("drain", node=walled, check=False)
    assert done.returncode != 0 and sound.listen in done.stderr and "dial failed" in done.stderr
    assert not worker.stats()["hosts"][walled.id]["draining"]
    shell("nft flush ruleset")
    command("drain", node=walled)
    saved = saved.hand(worker, connect(sound))
    walled.kill()
    saved.check()
