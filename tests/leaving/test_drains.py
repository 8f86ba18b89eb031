"""A drain moves everything off a host, or ends and says why it can't."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from math import inf

import numpy as np
import pytest

import moorings
from moorings_check.disk import Disk
from support import (
    MB,
    MOORINGS,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    noise,
    takes,
)
from support.faults import Saved, keepers, paused
from support.network import isolated, shell
from support.open_bugs import begin, demand_soon, must_not_raise, publish_on
from support.toolchain import need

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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
def test_a_drain_that_has_finished_is_not_called_refused(start, connect):
    drained, other, last = start(3).nodes
    Saved.put(connect(drained), MB).check()
    command("drain", node=drained)
    with paused(last.pid):
        command("expel", last.id, node=other)
        onlooker = connect(drained)
        eventually(lambda: len(onlooker.stats()["hosts"]) == 2)
        command("drain", node=drained)


@pytest.mark.slow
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


# A drain whose host has sent messages that can't be delivered yet.

EXPEL_AFTER_WITH_MAIL = 3
# As for other waits, the 45 s are taken to be `expel_after` and 15 s more.
ENDS_WITHIN = EXPEL_AFTER_WITH_MAIL + 15 + 1


def test_a_drain_ends_though_a_receivers_host_is_full(start, connect):
    cluster = start(3, memory=64 * MB, expel_after=EXPEL_AFTER_WITH_MAIL)
    drained, receiver = cluster.nodes[0], connect(cluster.add_node(memory=8 * MB))
    _in_use = receiver.create(7 * MB, "u1")
    sent = []
    with connect(drained) as sender, pytest.raises(moorings.Timeout):
        for number in range(3):
            sender.send(receiver.id, np.full(4 * MB, number, "u1"), timeout=3)
            sent.append(number)
    done = subprocess.run([MOORINGS, "drain", "--node", drained.address], timeout=ENDS_WITHIN)
    if done.returncode == 0:
        drained.kill()
    else:
        connect(drained).put(b"it has been undone")
    assert [receiver.recv(timeout=10).body[0] for _ in sent] == sent == [0]


# A drain or a stop waits for the messages that are behind a put which was sent.


def drain(node):
    command("drain", node=node)


def stop(node):
    os.kill(node.pid, signal.SIGTERM)
    eventually(lambda: not node.running, 70)


@pytest.mark.slow
@pytest.mark.parametrize("leave", [drain, stop])
def test_a_drain_delivers_a_message_behind_a_put_that_waits_for_room(start, connect, leave):
    nodes = start(3, memory="32MiB").nodes
    sender, receiver, owner = map(connect, nodes)
    neighbour, arrays = connect(nodes[0]), []
    owner.send(sender.id, owner.put(noise(MB, 1)))
    saved = sender.recv(timeout=10).body
    for _ in range(4):
        owner.send(neighbour.id, owner.put(noise(9 * MB), to=receiver.id))
        arrays.append(neighbour.recv(timeout=10).body.fetch())
    sender.send(receiver.id, sender.put_async(b"short"))
    sender.send(receiver.id, saved, tag="saved")
    sender.close()
    with ThreadPoolExecutor(1) as pool:
        leaving = pool.submit(leave, nodes[0])
        if not wait([leaving], timeout=10).done:
            arrays.clear()
        leaving.result()
    nodes[0].restart(repaired=False)
    message = receiver.recv(sender=sender.id, tag="saved", timeout=10)
    assert np.array_equal(message.body.fetch(), noise(MB, 1))


# Draining a host whose finished worker has sent a put that is not saved yet.

DATA = bytes(24 * MB)


def test_a_drain_lets_a_sent_put_finish(start, connect):
    cluster = start(2, memory="32MiB")
    receiver = connect(cluster.nodes[0])
    # Full backups hold the put up, as a slow network would.
    ballast = receiver.put(DATA)
    host = cluster.add_node()
    with connect(host) as sender:
        sender.send(receiver.id, sender.put_async(DATA))
    drain = begin(lambda: command("drain", node=host))
    concurrent.futures.wait([drain], 3)
    ballast.drop()
    drain.result()
    with must_not_raise(moorings.NotSaved):
        assert receiver.recv(timeout=10).body.fetch() == DATA


# A drain whose only target must spill, to a disk that hangs.
@pytest.mark.slow
def test_a_drain_ends_though_its_targets_disk_hangs(start, connect, tmp_path):
    cluster = start(2, memory=128 * MB, expel_after=3)
    worker, disk = connect(cluster.nodes[0]), Disk(tmp_path / "spills")
    worker.publish("all", [worker.put(bytes(MB)) for _ in range(40)])
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={cluster.directory}/small.sock"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}", "--memory=8MiB"]
    words += [f"--spill-directory={disk.directory}", "--expel-after=3"]
    threading.Thread(target=disk.serve, daemon=True).start()
    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=disk.enter) as node:
        try:
            assert node.stdout.readline()
            disk.delay_s = lambda: inf
            subprocess.run([MOORINGS, "drain", "--node", cluster.nodes[0].address], timeout=18)
        finally:
            node.kill()
            disk.delay_s = lambda: 0


# What a drain says when it has no leader is still true once the leader is back.

EXPEL_AFTER = 2


def slow_long_packets_from(*nodes):
    shell("""
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 40mbit quantum 65536
    """)
    for node in nodes:
        for bit in "0x8000", "0x4000", "0x2000", "0x1000":
            match = f"match ip src {node.host}/32 match u16 {bit} {bit} at 2"
            shell(f"tc filter add dev lo parent 1: protocol ip u32 {match} flowid 1:1")


def drain_while_the_leader_is_away(start, connect, seconds_without_leader=EXPEL_AFTER + 14):
    nodes = start(5, memory="128MiB", voters=3, expel_after=EXPEL_AFTER).nodes
    voters = [it for it in nodes if it.id in connect(nodes[0]).stats()["voters"]]
    leaving, owner = (it for it in nodes if it not in voters)
    publish_on(owner, leaving, "sst", noise(16 * MB))
    worker = connect(leaving)
    time.sleep(1)
    slow_long_packets_from(owner, leaving)
    words = [MOORINGS, "drain", f"--node={leaving.address}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as drain:
        time.sleep(1.5)
        targets = [it["to"] for it in worker.stats()["repairs"]]
        voters.sort(key=lambda it: it.id in targets)
        with paused(*(it.pid for it in voters[:2])):
            time.sleep(seconds_without_leader)
        said = drain.communicate(timeout=30)[1]
    eventually(lambda: worker.stats()["leader"])
    time.sleep(5)
    is_drained = worker.stats()["hosts"][leaving.id]["draining"]
    demand(not (is_drained and "is undone" in said), f"it is drained, but said {said!r}")


@pytest.mark.slow
@isolated
def test_a_drain_that_says_it_is_undone_leaves_the_host_in_use(start, connect, tmp_path):
    drain_while_the_leader_is_away(start, connect)


# A drain that the log can't carry out ends, and says why.


def scene(control=False, seconds=EXPEL_AFTER + 25):
    with moorings.LocalCluster(5, memory="32MiB", voters=3, expel_after=EXPEL_AFTER) as cluster:
        with moorings.connect(cluster.nodes[0].address) as worker:
            voters = worker.stats()["voters"]
        leaving = next(it for it in cluster.nodes if it.id not in voters)
        with moorings.connect(leaving.address) as worker:
            worker.publish("sst", worker.put(bytes(MB)))
        for node in [it for it in cluster.nodes if it.id in voters][: 0 if control else 2]:
            os.kill(node.pid, signal.SIGKILL)
        words = [MOORINGS, "drain", f"--node={leaving.address}"]
        try:
            done = subprocess.run(words, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired as silence:
            return f"after {seconds} s the drain has not ended, and has said {silence.stderr!r}"
    assert (done.returncode == 0) == control, done.stderr
    return None


def test_a_drain_ends_though_the_log_has_no_leader():
    wrong = scene()
    demand(not wrong, wrong)


# A drain that is still copying outlasts a short time with no leader.


def drain_for_long(start, connect, seconds_without_leader=7):
    nodes = start(5, memory="256MiB", voters=3, expel_after=2).nodes
    voters = [it for it in nodes if it.id in connect(nodes[0]).stats()["voters"]]
    leaving, owner = (it for it in nodes if it not in voters)
    publish_on(owner, leaving, "sst", noise(120 * MB))
    worker = connect(leaving)
    time.sleep(1)
    slow_long_packets_from(owner, leaving)
    words = [MOORINGS, "drain", f"--node={leaving.address}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as drain:
        time.sleep(13)
        targets = [it["to"] for it in worker.stats()["repairs"]]
        voters.sort(key=lambda it: it.id in targets)
        with paused(*(it.pid for it in voters[:2])):
            time.sleep(seconds_without_leader)
        said = drain.communicate(timeout=90)[1]
    demand(drain.returncode == 0, said)


@pytest.mark.slow
@isolated
def test_a_long_drain_outlasts_a_few_seconds_with_no_leader(start, connect, tmp_path):
    drain_for_long(start, connect)


# A drain that is undone for want of room leaves the other hosts as much as they had.
@pytest.mark.slow
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_an_undone_drain_leaves_room_for_puts(start, connect, is_interrupted):
    def is_draining():
        return workers[0].stats()["hosts"][nodes[0].id]["draining"]

    def stored():
        return [host["stored_bytes"] for _, host in sorted(workers[0].stats()["hosts"].items())]

    nodes = start(3, memory="32MiB", expel_after=5).nodes
    workers, kept = list(map(connect, nodes)), []
    for number, worker in enumerate(workers * 46):
        kept.append(worker.put(bytes([number]) * (MB // 4)))
        time.sleep(0.005)
    before = stored()
    words = [MOORINGS, "drain", "--node", nodes[0].address]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as drain:
        try:
            eventually(is_draining)
            if is_interrupted:
                time.sleep(3)
            else:
                assert "no room" in drain.communicate(timeout=90)[1]
        finally:
            drain.terminate()
    eventually(lambda: not is_draining())
    demand_soon(lambda: stored() == before, 20, "the copies are not where they were")
    with must_not_raise(moorings.StoreFull):
        for worker in workers:
            worker.put(bytes(32 * MB - max(before))).drop()
    assert all(it.fetch() == bytes([number]) * (MB // 4) for number, it in enumerate(kept))
