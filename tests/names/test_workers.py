"""News of a worker's death, the list of workers, and taking over a name."""

import concurrent.futures
import contextlib
import gc
import json
import os
import queue
import subprocess
import threading
import time
import weakref
from concurrent.futures import wait

import pytest

import moorings
from support import command, demand, eventually, script, takes
from support.faults import loop_slowed, paused
from support.network import Hosts, isolated, shell
from support.toolchain import PROGRAMS

IDLE = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="member")
    print(worker.id)
    input()
"""


@contextlib.contextmanager
def member(node):
    with script(IDLE, node.address) as process:
        yield process, process.stdout.readline().strip()


def reaches(sender, name, receiver):
    sender.send(name, "which?", tag="probe", timeout=5)
    with contextlib.suppress(moorings.Timeout):
        return receiver.recv(sender=sender, tag="probe", timeout=0.1)


def test_a_watch_ends_when_a_worker_closes_or_is_killed_and_no_sooner(cluster, a, b, c):
    with member(cluster.nodes[2]) as (process, id):
        killed = [a.watch("member"), a.watch(id), c.watch("member")]
        closed, survivor = a.watch(b), a.watch("c")
        assert not concurrent.futures.wait([*killed, closed], timeout=0.5).done
        process.kill()
        assert [future.result(5) for future in killed] == [id] * 3
    b.close()
    assert concurrent.futures.wait([closed, survivor], 5, "FIRST_COMPLETED").done == {closed}
    a.close()
    with pytest.raises(moorings.Refused, match="closed"):
        survivor.result(5)


def test_a_death_that_was_missed_is_still_news(cluster, connect, a, b):
    b.close()
    latecomer = connect(cluster.add_node())
    for watcher in a, latecomer:
        assert watcher.watch(b.id).result(5) == b.id
        with pytest.raises(moorings.PeerGone):
            watcher.recv(sender=b.id, timeout=0)
        assert isinstance(watcher.watch("b").exception(0), moorings.PeerGone)


def test_a_watch_may_wait_for_a_name(cluster, connect, a):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        asking = pool.submit(a.watch, "late", timeout=20)
        time.sleep(0.5)
        with connect(cluster.nodes[1], "late") as late:
            assert not asking.result().done()
        assert asking.result().result(5) == late.id


@pytest.mark.parametrize("fault", ["worker paused", "host paused", "host killed"])
def test_a_silent_worker_is_news_when_it_is_expelled(start, connect, fault):
    nodes = start(3, expel_after=4).nodes
    a = connect(nodes[0], "a")
    with member(nodes[1]) as (process, id):
        death = a.watch("member")
        pids = {"worker paused": [process.pid], "host paused": [nodes[1].pid]}.get(fault, [])
        with paused(*pids):
            time.sleep(0.5)
        assert not death.done()
        if not pids:
            nodes[1].kill()
        with paused(*pids), takes(at_least=3, at_most=20):
            assert death.result(20) == id
        assert [worker.name for worker in a.workers()] == ["a"]


def test_workers_are_listed_for_programs_and_operators(cluster, connect, a):
    nodes, nameless = cluster.nodes, connect(cluster.nodes[1])
    with member(nodes[2]) as (process, id):
        expected = [
            (a.id, "a", nodes[0].id, os.getpid(), nodes[0].listen),
            (nameless.id, None, nodes[1].id, os.getpid(), nodes[1].listen),
            (id, "member", nodes[2].id, process.pid, nodes[2].listen),
        ]
        listed = {(w.id, w.name, w.host, w.pid, w.address) for w in nameless.workers()}
        assert listed == set(expected)
        rows = [line.split() for line in command("workers", node=nodes[0]).stdout.splitlines()]
        assert [id, "member", nodes[2].id, nodes[2].listen, str(process.pid), "up"] in rows
        with paused(nodes[2].pid):
            roll = json.loads(command("workers", "--json", node=nodes[0]).stdout)
        assert {worker["id"] for worker in roll["workers"]} == {a.id, nameless.id}
        assert roll["silent_hosts"] == [nodes[2].id]


@pytest.mark.both_shapes
def test_a_replaced_worker_loses_its_name_and_nothing_else(cluster, connect, a, b, c):
    handle, death = b.put(b"still mine"), a.watch("b")
    assert all(eventually(lambda w=w: reaches(w, "b", b)) for w in (a, b, c))
    with pytest.raises(moorings.Refused, match="replace=True"):
        connect(cluster.nodes[2], "b")
    with moorings.connect(c.address, name="b", replace=True) as new:
        time.sleep(1)
        for sender in a, b, c:
            sender.send("b", "for the new one")
            assert new.recv(sender=sender, timeout=5).body == "for the new one"
        assert (b.name, b.alive, handle.fetch(), death.done()) == (None, True, b"still mine", False)
        names = {worker.id: worker.name for worker in a.workers()}
        assert (names[b.id], names[new.id]) == (None, "b")

        b.send("a", "old")
        b.flush(timeout=10)
        new.send("a", "new")
        assert a.recv(sender="b", timeout=5).body == "new"
        assert a.recv(sender=b.id, timeout=5).body == "old"
        b.close()
        assert death.result(5) == b.id
        assert eventually(lambda: reaches(connect(cluster.nodes[1]), "b", new))


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_name_is_taken_from_a_silent_host_and_waiting_calls_follow_it(cluster, a, b, c, fault):
    assert eventually(lambda: reaches(a, "b", b))
    if fault == "killed":
        cluster.nodes[1].kill()
    with (
        paused(*([cluster.nodes[1].pid] if fault == "paused" else [])),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with pytest.raises(moorings.Timeout):
            while True:
                a.send("b", bytes(30_000), timeout=1)
        sending = pool.submit(a.send, "b", "unstuck", timeout=15)
        receiving = pool.submit(a.recv, sender="b", timeout=15)
        time.sleep(0.3)
        with takes(at_most=5):
            new = moorings.connect(c.address, name="b", replace=True)
            assert new.recv(timeout=5).body == "unstuck"
            new.send("a", "hello")
            assert receiving.result().body == "hello"
        sending.result()
    with new:
        if fault == "paused":
            eventually(lambda: b.name is None)
            assert eventually(lambda: reaches(b, "b", new))


@pytest.mark.both_shapes
def test_after_racing_replacements_all_agree_on_one_holder(cluster, a, b, c):
    def take(node):
        return moorings.connect(node.address, name="prize", replace=True)

    with concurrent.futures.ThreadPoolExecutor(6) as pool, contextlib.ExitStack() as stack:
        rivals = [stack.enter_context(take(cluster.nodes[0]))]
        for _ in range(5):
            racing = [pool.submit(take, node) for node in cluster.nodes * 2]
            while not all(future.done() for future in racing):
                for sender in a, b, c:
                    sender.send("prize", None)
            rivals += [stack.enter_context(future.result()) for future in racing]
            eventually(lambda r=rivals: sum(rival.name is not None for rival in r) == 1, 5)
            (winner,) = (rival for rival in rivals if rival.name)
            for sender in a, b, c:
                eventually(lambda s=sender, w=winner: reaches(s, "prize", w), 5)


@isolated
def test_a_cut_off_host_hears_of_a_take_over_and_is_heard_out_when_it_returns(tmp_path):
    a = Hosts(tmp_path).workers[0]
    old, doomed = (moorings.connect("/run/1.sock", name=name) for name in ("member", "doomed"))
    assert eventually(lambda: reaches(a, "member", old) and reaches(old, "member", old))
    death = a.watch("doomed")

    # Too briefly to be expelled.
    shell("ip link set v1 down")
    for body in "short", bytes(30_000):
        doomed.send(a.id, body)
    with pytest.raises(moorings.Timeout, match="not known to have reached another host"):
        doomed.close()
    with takes(at_most=5):
        new = moorings.connect("/run/2.sock", name="member", replace=True)
    time.sleep(1)
    a.send("member", "for the new one")
    assert new.recv(timeout=5).body == "for the new one"
    with pytest.raises(moorings.Timeout):
        a.recv(sender="doomed", timeout=1)
    assert not death.done()

    shell("ip link set v1 up")
    assert death.result(30) == doomed.id
    assert [a.recv(sender="doomed", timeout=30).body for _ in range(2)] == ["short", bytes(30_000)]
    with pytest.raises(moorings.PeerGone):
        a.recv(sender="doomed", timeout=30)
    eventually(lambda: old.name is None, 30)
    assert eventually(lambda: reaches(old, "member", new))


@pytest.mark.parametrize("language", ["c", "f90"])
def test_c_and_fortran_choose_watch_list_and_take_over(tools, cluster, a, tmp_path, language):
    compile = tools.compile_c if language == "c" else tools.compile_fortran
    peer, nodes = compile(PROGRAMS / f"peer.{language}", tmp_path), cluster.nodes
    with tools.start(peer, "choices", node=nodes[2]) as process:
        for tag in 1, "halo", None:
            a.send("peer", None, tag=tag)
        assert (
            a.recv(tag="halo", timeout=60).sender == a.recv(sender="peer", tag=1, timeout=5).sender
        )
        a.close()
        listed, _ = process.communicate(timeout=60)
    assert process.returncode == 0
    assert sorted(listed.splitlines()) == [
        f"- {nodes[2].id} {process.pid}",
        f"a {nodes[0].id} {os.getpid()}",
        f"peer {nodes[2].id} {process.pid}",
    ]


def test_a_worker_on_a_host_that_is_not_yet_heard_of_is_not_taken_for_dead(cluster, a):
    # To a node that is behind, a worker on a host that has just joined looks like this one.
    stranger = f"{a.id.split('-')[0]}-w4.1"
    with takes(at_most=5):
        death = a.watch(stranger)
        for timeout in 0, 1:
            with pytest.raises(moorings.Timeout, match="has not heard of"):
                a.recv(sender=stranger, timeout=timeout)
    assert not death.done()
    assert cluster.add_node().id == "n4"
    assert death.result(10) == stranger
    with pytest.raises(moorings.PeerGone):
        a.recv(sender=stranger, timeout=10)


def test_workers_waits_for_a_paused_host_and_leaves_nobody_out(cluster, a, b, c):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with paused(cluster.nodes[2].pid):
            asking = pool.submit(a.workers)
            with pytest.raises(moorings.Timeout):
                a.workers(timeout=8)
        assert {worker.name for worker in asking.result(30)} == {"a", "b", "c"}


def test_a_connect_that_timed_out_takes_no_name_later(cluster, connect, a):
    with paused(cluster.nodes[1].pid):
        with pytest.raises(moorings.Timeout):
            moorings.connect(cluster.nodes[1].address, name="member", replace=True, timeout=0.3)
        holder = connect(cluster.nodes[2], "member")
    connect(cluster.nodes[1], "behind it in the queue")
    time.sleep(1)
    holder.publish("checkpoint", 1, timeout=10)
    assert holder.name == "member" and eventually(lambda: reaches(a, "member", holder))


@contextlib.contextmanager
def taken_over_unheard(hosts):
    """The third host takes the name while the first is cut off, and is then cut off itself."""
    with hosts.losing((0, 2), (2, 0)), contextlib.ExitStack() as stack:
        with hosts.losing((0, 1), (1, 0)):
            address = hosts.workers[2].address
            new = moorings.connect(address, name="member", replace=True, timeout=20)
            stack.enter_context(hosts.losing((1, 2), (2, 1)))
        yield new


@isolated
def test_senders_follow_a_name_to_a_host_that_they_cannot_hear(tmp_path):
    hosts = Hosts(tmp_path, count=3)
    sender, old = hosts.workers[0], moorings.connect(hosts.workers[1].address, name="member")
    assert eventually(lambda: reaches(sender, "member", old))
    with taken_over_unheard(hosts) as new:
        time.sleep(3)
        sender.send("member", "for the new one", timeout=10)
    assert new.recv(timeout=20).body == "for the new one"


@pytest.mark.parametrize("successor_sends", [True, False])
def test_a_late_message_gives_no_name_back_to_its_sender(cluster, connect, a, successor_sends):
    old = connect(cluster.nodes[1], "member")
    old.send(a, "started")
    old.flush(timeout=10)
    assert a.recv(sender=old, timeout=10).body == "started"
    with paused(cluster.nodes[1].pid):
        old.send(a, "late")
        new = moorings.connect(cluster.nodes[2].address, name="member", replace=True)
        death = a.watch("member")
        if successor_sends:
            new.send(a, "result", tag="result")
        new.close()
        assert death.result(10) == new.id
    old.flush(timeout=10)
    if successor_sends:
        assert a.recv(sender="member", timeout=10).body == "result"
    with pytest.raises(moorings.PeerGone):
        a.recv(sender="member", timeout=10)
    assert a.recv(sender=old, timeout=10).body == "late"


def test_a_recv_that_waits_on_a_vacant_name_follows_its_next_holder(cluster, connect, a):
    there = cluster.nodes[1].address
    hung = connect(cluster.nodes[1], "member")
    hung.send(a, "started")
    a.recv(sender="member", timeout=10)
    moorings.connect(there, name="member", replace=True).close()
    time.sleep(1.5)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        receiving = pool.submit(a.recv, sender="member", timeout=15)
        time.sleep(1)
        with moorings.connect(there, name="member", replace=True) as third:
            third.send(a, "result")
            assert receiving.result().body == "result"


def test_a_sender_whose_node_is_paused_follows_a_take_over(cluster, a, b):
    a.send("b", "first")
    b.recv(timeout=10)
    with paused(cluster.nodes[0].pid):
        new = moorings.connect(cluster.nodes[2].address, name="b", replace=True)
        time.sleep(1.5)
        with contextlib.suppress(moorings.Timeout):
            a.send("b", "second", timeout=1)
    a.flush(timeout=10)
    a.send(b, "last")
    assert b.recv(timeout=10).body == "last"
    new.close()


@isolated
def test_a_sender_that_is_cut_off_from_all_news_of_a_take_over_waits_for_it(tmp_path):
    hosts = Hosts(tmp_path, count=3)
    sender = hosts.workers[0]
    old = moorings.connect(sender.address, name="member")
    assert eventually(lambda: reaches(sender, "member", old))
    shell("ip link set v0 down")
    new = moorings.connect(hosts.workers[2].address, name="member", replace=True, timeout=20)
    time.sleep(1)
    with pytest.raises((moorings.Timeout, moorings.Unavailable)):
        sender.send("member", "for the new one", timeout=1)
    sender.send(old.id, "by its id", timeout=10)
    assert old.recv(timeout=10).body == "by its id"
    shell("ip link set v0 up")
    sender.send("member", "for the new one", timeout=20)
    assert new.recv(timeout=20).body == "for the new one"


@isolated
def test_a_take_over_is_not_missed_because_its_host_was_expelled_before_it_could_tell(tmp_path):
    hosts = Hosts(tmp_path, count=3)
    sender, bystander, _ = hosts.workers
    old = moorings.connect(sender.address, name="member")
    assert eventually(lambda: reaches(sender, "member", old))
    hosts.cut_from_arbiter(0)
    with taken_over_unheard(hosts) as new:
        command("expel", "n3", node=bystander)
        bystander.watch(new.id, timeout=20).exception(20)
        bystander.send(sender.id, "in the new view")
        sender.recv(sender=bystander.id, timeout=20)
        time.sleep(1)
        with pytest.raises((moorings.Timeout, moorings.Unavailable, moorings.PeerGone)):
            sender.send("member", "not for the old one", timeout=2)


@isolated
def test_a_sender_whose_log_comes_through_a_busy_node_follows_a_take_over_there(tmp_path):
    hosts = Hosts(tmp_path, count=2, flags=["--window=0"])
    sender, busy = hosts.workers[0], hosts.workers[1].address
    old = moorings.connect(sender.address, name="member")
    assert eventually(lambda: reaches(sender, "member", old))
    hosts.cut_from_arbiter(0)
    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        with loop_slowed(hosts.nodes[1].pid) as go_on:
            taking = pool.submit(moorings.connect, busy, name="member", replace=True, timeout=60)
            time.sleep(0.3)
            # These reach the inbox after that worker, and before its claim.
            others = [pool.submit(moorings.connect, busy, timeout=60) for _ in range(60)]
            time.sleep(0.5)
            go_on()
            new = taking.result()
            time.sleep(1)
            with contextlib.suppress(moorings.Timeout, moorings.Unavailable):
                sender.send("member", "not for the old one", timeout=3)
        for other in others:
            other.result().close()
    sender.send(old.id, "last")
    assert old.recv(timeout=20).body == "last" and new.name == "member"


def test_a_send_that_may_not_wait_gives_its_node_a_moment_to_confirm_a_name(start, connect):
    def sends_as_the_others_wake():
        a.send("b", "under a lease", timeout=20)
        with contextlib.ExitStack() as pause, contextlib.suppress(moorings.Timeout):
            pause.enter_context(paused(cluster.arbiter.pid, cluster.nodes[1].pid))
            time.sleep(1.05)
            waking = threading.Timer(0.02, pause.pop_all().close)
            pause.callback(waking.join)
            waking.start()
            a.send("b", "past it", timeout=0)
            return True

    cluster = start(2, expel_after=30)
    a, _ = connect(cluster.nodes[0], "a"), connect(cluster.nodes[0], "b")
    # A loaded machine can miss the moment. Without one, no try succeeds.
    assert any(sends_as_the_others_wake() for _ in range(20))


def test_sends_by_name_wait_for_a_leader_and_those_by_id_go_on(start, connect):
    cluster = start(3, expel_after=30)
    a, b = connect(cluster.nodes[0], "a"), connect(cluster.nodes[2], "b")
    a.send("b", "before")
    assert b.recv(sender="a", timeout=10).body == "before"
    with concurrent.futures.ThreadPoolExecutor() as pool, paused(cluster.arbiter.pid):
        time.sleep(1.1)
        with pytest.raises(moorings.Unavailable):
            a.send("b", "never", timeout=1)
        a.send(b.id, "by its id", timeout=5)
        assert b.recv(sender=a.id, timeout=5).body == "by its id"
        pool.submit(a.send, "b", "after", timeout=20)
    assert b.recv(sender="a", timeout=10).body == "after"


def test_workers_lists_those_of_a_host_that_its_node_has_yet_to_hear_of(cluster, connect, a):
    for _ in range(3):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            with paused(cluster.nodes[0].pid):
                newcomer = connect(cluster.add_node())
                asking = pool.submit(a.workers)
                time.sleep(0.1)
            assert newcomer.id in {worker.id for worker in asking.result(60)}


@isolated
def test_a_host_that_is_cut_off_does_not_call_a_new_hosts_worker_gone(tmp_path):
    hosts = Hosts(tmp_path, count=3)
    sender, old = hosts.workers[0], hosts.nodes[2]
    hosts.cut_from_arbiter(0)
    with hosts.losing((0, 1), (1, 0), (0, 2), (2, 0)):
        old.kill()
        old.wait()
        assert subprocess.Popen(old.args, stdout=subprocess.PIPE).stdout.readline()
        new = moorings.connect("/run/2.sock")
        with contextlib.suppress(moorings.Timeout, moorings.Unavailable):
            sender.send(new.id, "for a live worker", timeout=1)


def test_a_worker_of_no_host_is_called_gone_only_if_the_log_has_been_read(start, connect):
    cluster = start(3)
    sender = connect(cluster.nodes[0])
    nobody = sender.id.split("-")[0] + "-w99.1"
    with paused(cluster.arbiter.pid), pytest.raises((moorings.Timeout, moorings.Unavailable)):
        sender.send(nobody, "for nobody", timeout=0.5)
    with pytest.raises(moorings.PeerGone):
        sender.send(nobody, "for nobody", timeout=2)


# Several futures that watch one worker.
def test_each_watch_of_a_worker_ends_by_itself(a, b):
    told, kept, cancelled = queue.SimpleQueue(), a.watch(b), a.watch(b)
    a.watch(b).add_done_callback(told.put)
    cancelled.add_done_callback(lambda _: None)
    assert cancelled.cancel() and wait([cancelled], 0).done
    forgotten = weakref.WeakSet([a.watch(b), cancelled])
    del cancelled
    gc.collect()
    assert not forgotten and not kept.done()
    b.close()
    assert kept.result(30) == told.get(timeout=30).result() == a.watch(b.id).result(30) == b.id


# Others' unread messages don't hide a vacant name's last holder.
def test_a_restarted_workers_result_is_received_by_name_behind_a_backlog(cluster, connect, a, b, c):
    a.send("b", "task")
    b.recv(timeout=10)
    b.close()
    with pytest.raises(moorings.PeerGone):
        a.recv(sender=b.id, timeout=10)
    for _ in range(500):
        c.send(a.id, bytes(10_000))
    c.flush()
    with connect(cluster.nodes[1], "b") as restarted:
        restarted.send(a.id, "result")
        restarted.flush()
    a.watch(restarted.id).result(10)
    assert a.recv(sender="b", timeout=10).body == "result"


# A name that was vacant means its new holder.
def test_recv_by_name_passes_over_a_dead_holder_once_the_name_is_taken(cluster, connect, a, b):
    for step in range(2):
        b.send(a.id, step)
    b.flush()
    b.close()
    a.watch(b.id).result(10)
    assert a.recv(sender="b", timeout=10).body == 0
    restarted = connect(cluster.nodes[2], "b")
    restarted.send(a.id, 0)
    restarted.flush()
    time.sleep(1.5)
    message = a.recv(sender="b", timeout=10)
    demand(message.sender == restarted.id, message)
