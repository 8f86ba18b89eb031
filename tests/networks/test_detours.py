"""Hosts that can't reach each other, each in a network namespace of its own."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import resource
import subprocess
import threading
import time

import numpy as np
import pytest

import moorings
from support import MB, MOORINGS, await_empty, command, eventually, noise, takes
from support.faults import Saved, loop_slowed, paused
from support.network import Hosts, cut_off, heal, isolated, members, shell, tally_but_for_zeros
from support.open_bugs import begin

LONGEST_WAIT_SECONDS = 3
BOTH_WAYS = [(0, 1), (1, 0)]


def node_of(worker):
    return worker.id.split("-")[1].split(".")[0].replace("w", "n")


def broken_pairs(worker):
    return {tuple(pair["hosts"]): pair["through"] for pair in worker.stats()["broken_pairs"]}


def third_for(worker, peer):
    return worker.stats()["hosts"][node_of(worker)]["cut_from"].get(node_of(peer))


def received_bytes(host):
    (link,) = json.loads(subprocess.check_output(f"ip -n h{host} -j -s link show eth0".split()))
    return link["stats64"]["rx"]["bytes"]


@contextlib.contextmanager
def unplugged(host):
    """All its paths heal at the same moment."""
    shell(f"ip link set v{host} nomaster")
    yield
    shell(f"ip link set v{host} master switch")


@contextlib.contextmanager
def conversation(one, other):
    """Each sends the other a numbered handle every 20 ms. None may be lost, repeated or late."""
    over = threading.Event()

    def speak(worker, to):
        with worker.put(noise(100_000, 1)) as handle:
            for number in itertools.takewhile(lambda _: not over.wait(0.02), itertools.count()):
                worker.send(to, (number, time.monotonic(), handle))
        worker.send(to, None)

    def listen(worker):
        waits = []
        while body := worker.recv(timeout=20).body:
            number, sent_at, handle = body
            assert number == len(waits)
            waits.append(time.monotonic() - sent_at)
            with handle:
                assert np.array_equal(handle.fetch(timeout=10), noise(100_000, 1))
        return max(waits)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        speaking = pool.map(speak, [one, other], [other.id, one.id])
        listening = pool.map(listen, [one, other])
        try:
            time.sleep(0.5)
            yield
        finally:
            over.set()
        list(speaking)
        print(f"the longest wait was {(longest := max(listening)):.2f} s")
        assert longest <= LONGEST_WAIT_SECONDS


@pytest.mark.parametrize("lost", [BOTH_WAYS, [(0, 1)], [(1, 0)]], ids=["both", "out", "in"])
@isolated
def test_messages_go_round_a_cut_and_every_host_names_it(tmp_path, lost):
    hosts = Hosts(tmp_path)
    a, b, c = hosts.workers
    pair, everyone = (node_of(a), node_of(b)), members(a)
    with conversation(a, b), hosts.losing(*lost):
        time.sleep(4)
        for worker in hosts.workers:
            assert (broken_pairs(worker), members(worker)) == ({pair: [node_of(c)]}, everyone)
        said = subprocess.check_output([MOORINGS, "status", "--node=/run/2.sock"], text=True)
        assert f"broken pair: {pair[0]} and {pair[1]}, going through {node_of(c)}" in said
    await_empty(c)


@isolated
def test_an_operators_question_goes_round_a_cut_that_falls_before_its_answer(tmp_path):
    hosts = Hosts(tmp_path, flags=["--copies=1"])
    a, b, _ = hosts.workers
    saved = Saved.put(b, MB)
    words = [MOORINGS, "ls", "--json", "--node=/run/0.sock"]
    with conversation(a, b), contextlib.ExitStack() as cut:
        # Its other threads take the call, and its main loop can't answer yet.
        with loop_slowed(hosts.nodes[1].pid):
            asking = subprocess.Popen(words, stdout=subprocess.PIPE)
            time.sleep(0.3)
            cut.enter_context(hosts.losing(*BOTH_WAYS))
        listed = json.loads(asking.communicate(timeout=30)[0])
    assert listed["late_hosts"] == []
    assert saved.handle.id in [value["id"] for value in listed["values"]]


@isolated
def test_bytes_and_frees_go_round_a_cut_and_go_direct_once_it_heals(tmp_path):
    """With one copy, no other host has the bytes."""
    hosts = Hosts(tmp_path, flags=["--copies=1"])
    a, b, c = hosts.workers
    received_but_for_zeros = tally_but_for_zeros(2)

    def bytes_through_the_third():
        before = received_but_for_zeros()
        for nbytes in (100, MB, 80 * MB):
            saved = Saved.put(a, nbytes).hand(a, b)
            with saved.handle:
                saved.check()
        await_empty(b)
        return received_but_for_zeros() - before

    with hosts.losing(*BOTH_WAYS):
        assert bytes_through_the_third() > 81 * MB
    eventually(lambda: not broken_pairs(c))
    assert bytes_through_the_third() < MB


@isolated
def test_a_fetch_that_is_cut_half_way_carries_on_through_a_third(tmp_path):
    hosts = Hosts(tmp_path, flags=["--copies=1"])
    a, b, _ = hosts.workers
    saved = Saved.put(a, 40 * MB).hand(a, b)
    b.flush()
    at_the_puller, at_the_third = map(tally_but_for_zeros, (1, 2))
    shell("tc -n h0 qdisc add dev eth0 root tbf rate 200mbit burst 256kb latency 50ms")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        fetching = pool.submit(saved.check)
        eventually(lambda: at_the_puller() > 10 * MB)
        with hosts.losing(*BOTH_WAYS):
            had = at_the_puller()
            shell("tc -n h0 qdisc delete dev eth0 root")
            with takes(at_most=LONGEST_WAIT_SECONDS + 1):
                fetching.result()
    assert 0 < 40 * MB - had < at_the_third() + MB < 40 * MB - had + 5 * MB


@pytest.mark.parametrize("fate", ["killed", "paused", "cut off"])
@isolated
def test_another_third_takes_over_from_one_that_fails(tmp_path, fate):
    hosts = Hosts(tmp_path, count=5)
    a, b, *others = hosts.workers
    with contextlib.ExitStack() as stack, conversation(a, b):
        stack.enter_context(hosts.losing((0, 3)))
        # Until the last host is let in, the two have only one third to choose.
        with hosts.losing((0, 4)):
            stack.enter_context(hosts.losing(*BOTH_WAYS))
            eventually(lambda: third_for(a, b) == third_for(b, a) == node_of(others[0]))
        eventually(lambda: not third_for(a, others[-1]) and not third_for(others[-1], a))
        if fate == "killed":
            hosts.nodes[2].kill()
        else:
            third = hosts.nodes[2].pid
            stack.enter_context(paused(third) if fate == "paused" else hosts.losing((2, 1)))
        time.sleep(4)


@isolated
def test_long_messages_arrive_soon_after_the_only_third_is_restarted(tmp_path):
    hosts = Hosts(tmp_path, count=7)
    alone, _, *others = hosts.workers
    body = noise(40_000).tobytes()
    with hosts.losing(*(pair for host in range(2, 7) for pair in [(0, host), (host, 0)])):
        third = hosts.nodes[1]
        third.kill()
        third.wait()
        for other in others:
            begin(alone.send, other.id, body)
            begin(other.send, alone.id, body)
        time.sleep(5)
        hosts.nodes[1] = subprocess.Popen(third.args, stdout=subprocess.PIPE)
        assert hosts.nodes[1].stdout.readline()
        with takes(at_most=LONGEST_WAIT_SECONDS):
            for receiver in [*others, *[alone] * len(others)]:
                assert receiver.recv(timeout=30).body == body


@pytest.mark.heavy
@isolated
def test_two_racks_that_are_cut_apart_find_the_one_host_that_reaches_both(tmp_path):
    hosts = Hosts(tmp_path, count=13)
    with contextlib.ExitStack() as stack:
        for one, other in zip(hosts.workers[:3], hosts.workers[6:9], strict=True):
            stack.enter_context(conversation(one, other))
        with hosts.losing(*itertools.product(range(6), range(6, 12))):
            time.sleep(4)


@pytest.mark.parametrize("fault", ["paused", "unplugged"])
@isolated
def test_a_host_that_comes_back_in_the_middle_of_a_search_gets_no_detour(tmp_path, fault):
    hosts = Hosts(tmp_path, count=4)
    a, b, *_ = hosts.workers
    for seconds in (1.0, 1.05, 1.1, 1.2, 2.5):
        with paused(hosts.nodes[1].pid) if fault == "paused" else unplugged(1):
            a.send(b.id, seconds)
            time.sleep(seconds)
        assert b.recv(timeout=10).body == seconds
        time.sleep(0.7)
    assert "forwards all" not in hosts.logs()


@isolated
def test_messages_go_round_a_path_that_loses_only_large_packets(tmp_path):
    hosts = Hosts(tmp_path)
    a, b, c = hosts.workers
    for host, peer in BOTH_WAYS:
        shell(f"""
            ip link add n{host} type veth peer name eth1 netns h{host}
            ip link add narrow address 02:00:00:00:00:fd type bridge || true
            ip link set narrow up
            ip link set n{host} master narrow mtu 1000 up
            ip -n h{host} link set eth1 gso_max_segs 1 up
            ip -n h{host} route add {hosts.addresses[peer][0]} dev eth1 \\
                src {hosts.addresses[host][0]}
        """)
    a.send(b.id, bytes(4000))
    assert b.recv(timeout=20).body == bytes(4000)
    assert third_for(a, b) == node_of(c)


@isolated
def test_a_message_that_needs_seconds_to_cross_is_not_started_again(tmp_path):
    hosts = Hosts(tmp_path, count=2)
    a, b = hosts.workers
    handle, count = a.put(bytes(100_000)), 50_000
    shell("tc -n h0 qdisc add dev eth0 root tbf rate 1mbit burst 16kb limit 32kb")
    before = received_bytes(1)
    a.send(b.id, [handle] * count)
    eventually(lambda: received_bytes(1) > before + 30_000)
    b.send(a.id, "the acknowledgement of this waits behind the other")
    assert len(b.recv(timeout=40).body) == count


@isolated
def test_a_message_that_its_senders_socket_has_taken_whole_is_not_started_again(tmp_path):
    """The sender sees no progress then, and only its longer patience lets the frame end."""
    hosts = Hosts(tmp_path, count=2)
    a, b = hosts.workers
    handle, count = a.put(bytes(100_000)), 50_000
    shell("""
        ip netns exec h0 sh -c 'echo 4000000 4000000 4000000 > /proc/sys/net/ipv4/tcp_wmem'
        tc -n h0 qdisc add dev eth0 root tbf rate 1mbit burst 16kb limit 32kb
    """)
    # Only a new connection gets the larger buffer.
    with hosts.losing((0, 1)):
        a.send(b.id, "on a new connection")
        time.sleep(3)
    b.recv(timeout=60)
    a.send(b.id, [handle] * count)
    assert len(b.recv(timeout=60).body) == count


@isolated
def test_an_expelled_host_joins_again_through_a_third(tmp_path):
    hosts = Hosts(tmp_path, count=4, flags=["--expel-after=4"])
    with hosts.losing((0, 1), (1, 0), (0, 2), (2, 0)):
        with paused(hosts.nodes[0].pid):
            eventually(lambda: len(hosts.workers[3].stats()["hosts"]) == 3, 30)
        eventually(lambda: not hosts.workers[0].alive)
        with moorings.connect("/run/0.sock", timeout=20) as again:
            Saved.put(again, MB, timeout=20).hand(again, hosts.workers[1]).check()


@isolated
def test_a_third_keeps_open_files_for_itself(tmp_path):
    hosts, most_files = Hosts(tmp_path, count=7, flags=["--copies=1"]), 160
    third, *others = hosts.workers
    resource.prlimit(hosts.nodes[0].pid, resource.RLIMIT_NOFILE, (most_files, most_files))
    pairs = list(itertools.product(range(1, 4), range(4, 7)))
    pairs += [pair[::-1] for pair in pairs]
    with hosts.losing(*pairs):
        for source, to in pairs:
            sender, receiver = hosts.workers[source], hosts.workers[to]
            # Each leaves a link, and connections for short pulls and for long ones, in their pools.
            sizes = [100_000] * 8 + [5 * MB] * 2
            sender.send(receiver.id, [sender.put(bytes(nbytes)) for nbytes in sizes])
            fetched = receiver.fetch_many(receiver.recv(timeout=20).body, timeout=20)
            assert list(map(len, fetched)) == sizes
            assert len(os.listdir(f"/proc/{hosts.nodes[0].pid}/fd")) < most_files * 7 // 8
        Saved.put(third, MB).hand(third, others[0]).check()


# A firewall that rejects connections is a cut, and shows no node to have ended.

# Each lets its own answers pass.
VERDICTS = ["meta l4proto tcp reject", "tcp flags & rst == 0 reject with tcp reset"]
with_each_verdict = pytest.mark.parametrize("verdict", VERDICTS, ids=["rejected", "reset"])
in_each_shape = pytest.mark.parametrize("count", [None, 5], ids=["arbiter", "voters"])


def rest_of(cluster, node):
    return [other for other in (*cluster.nodes, cluster.arbiter) if other and other is not node]


@pytest.mark.slow
@with_each_verdict
@in_each_shape
@isolated
def test_a_host_behind_a_firewall_takes_itself_for_no_quorum(
    start, connect, tmp_path, verdict, count
):
    cluster = start(3, voters=count)
    node = cluster.nodes[-1]
    reader, publisher = connect(node), connect(cluster.nodes[0])
    cut_off([node], rest_of(cluster, node), verdict)
    with paused(node.pid):
        publisher.publish("checkpoint", "day 7", timeout=20)
    with pytest.raises(moorings.Unavailable):
        reader.published(timeout=8)
    heal()
    assert reader.lookup("checkpoint", timeout=10) == "day 7"


@pytest.mark.slow
@with_each_verdict
@in_each_shape
@isolated
def test_a_host_that_restarts_behind_a_firewall_founds_no_second_cluster(
    start, tmp_path, verdict, count
):
    def cluster_of(node):
        return json.loads(command("status", "--json", node=node).stdout)["cluster"]

    cluster = start(3, voters=count, expel_after=6)
    node, before = cluster.nodes[0], cluster_of(cluster.nodes[0])
    node.kill()
    cut_off([node], rest_of(cluster, node), verdict)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        joined = pool.submit(node.restart, repaired=False)
        eventually(lambda: "found no cluster" in command("status", node=node, check=False).stderr)
        assert command("init", node=node, check=False).returncode != 0
        assert not concurrent.futures.wait([joined], 8).done
        heal()
        joined.result(30)
    assert cluster_of(node) == before


@pytest.mark.slow
@isolated
def test_names_work_soon_after_a_long_silent_cut_has_healed(start, connect, tmp_path):
    """By then TCP has backed off so far that only new connections are quick enough."""
    cluster = start(2)
    worker = connect(cluster.nodes[0])
    cut_off([cluster.arbiter], cluster.nodes)
    time.sleep(14)
    heal()
    with takes(at_most=3):
        assert worker.published(timeout=20) == []


@pytest.mark.slow
@isolated
def test_status_names_the_pairs_between_which_only_short_packets_pass(start, connect, tmp_path):
    cluster = start(3)
    *sound, walled = cluster.nodes
    worker = connect(sound[0])
    assert worker.stats()["walled_off_pairs"] == []
    cut_off([walled], sound, "meta length > 4000 drop")
    pairs = {frozenset([walled.id, node.id]) for node in sound}
    eventually(lambda: set(map(frozenset, worker.stats()["walled_off_pairs"])) == pairs, 30)
    assert "walled off" in command("status", node=sound[1]).stdout
    heal()
    eventually(lambda: worker.stats()["walled_off_pairs"] == [], 30)
