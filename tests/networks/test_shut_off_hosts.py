"""A host whose links work, but which can't dial or be dialled, counts for no copy."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from moorings._launch._cluster import ARBITER_HOST
from support import MOORINGS, WrongAnswer, command, demand, eventually
from support.faults import paused
from support.network import Hosts, isolated, shell
from support.toolchain import need

pytestmark = pytest.mark.slow

OPENS = "tcp flags & (syn | ack) == syn"
FULL_PACKETS = "meta length > 4000"
CLOSED_PORT = [f"ip daddr HOST {OPENS} reject with icmp type host-prohibited"]
# A host that could not dial the arbiter either would never join.
NO_WAY_OUT = [f"ip saddr HOST ip daddr != {ARBITER_HOST} {OPENS} drop"]
WRONG_MTU = [f"ip {end} HOST meta length > 4000 drop" for end in ("saddr", "daddr")]
LOSSY = ["ip daddr HOST meta length > 1400 numgen random mod 100 < 28 drop"]
VALUES = [bytes([n]) * 100_000 for n in range(12)]


def afflict(host, rules):
    """Connections that are open already stay so, as when a firewall is reloaded."""
    need("nft")
    shell("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'")
    for rule in rules:
        shell(f"nft 'add rule ip t c {rule.replace('HOST', host)}'")


def add_afflicted(cluster, rules):
    network, _, last = cluster.nodes[-1].host.rpartition(".")
    host = f"{network}.{int(last) + 1}"
    afflict(host, rules)
    node = cluster.add_node()
    assert node.host == host
    return node


def await_warning(node):
    eventually(lambda: "could dial it back" in node.log.read_text(), 15)


def last_verdict(node):
    return [None, *re.findall("could dial it back|keeps copies again", node.log.read_text())][-1]


def save(writer, reader):
    for value in VALUES:
        writer.send(reader.id, writer.put(value, timeout=20))
    return [reader.recv(timeout=10).body for _ in VALUES]


def bury(node, witness):
    node.kill()
    command("expel", node.id, "--dead", node=witness)


def copies_on(node):
    with moorings.connect(node.address) as worker:
        return worker.stats()["hosts"][node.id]["stored_bytes"] // len(VALUES[0])


def demand_all(handles, values=VALUES):
    for handle, value in zip(handles, values, strict=True):
        try:
            demand(handle.fetch(timeout=5) == value, "a value has changed")
        except (moorings.Timeout, moorings.ValueLost) as error:
            raise WrongAnswer(error) from error


@isolated
def test_two_hosts_can_die_10_s_apart_beside_two_that_cannot_pull(start, connect, tmp_path):
    cluster = start(2, carry_limit=1)
    first, second = cluster.nodes
    writer = connect(first)
    kept = [writer.put(value) for value in VALUES]
    sound = [cluster.add_node() for _ in range(2)]
    reader = connect(sound[0])
    writer.send(reader.id, kept)
    handles = reader.recv(timeout=10).body
    for rules in NO_WAY_OUT, WRONG_MTU:
        add_afflicted(cluster, rules)
    died_at = time.monotonic()
    bury(first, sound[0])
    time.sleep(max(0, died_at + 10 - time.monotonic()))
    bury(second, sound[0])
    demand_all(handles)


@pytest.mark.parametrize("is_drained", [False, True])
@isolated
def test_a_repair_leaves_a_host_that_loses_large_packets_within_10_s(
    start, connect, tmp_path, is_drained
):
    """Its dial-backs get through. It is the only choice until the repair has begun."""
    shell("ip link set lo mtu 1500 gso_max_segs 1")
    cluster = start(2, carry_limit=1)
    first, second = cluster.nodes
    writer = connect(second)
    kept = [writer.put(value) for value in VALUES * 50]
    lossy = cluster.add_node()
    reader = connect(lossy)
    writer.send(reader.id, kept)
    handles = reader.recv(timeout=10).body
    time.sleep(2)
    afflict(lossy.host, LOSSY)
    began = time.monotonic()
    if is_drained:
        drain = subprocess.Popen([MOORINGS, "drain", "--node", first.address])
    else:
        bury(first, second)
    eventually(lambda: writer.stats()["hosts"][lossy.id]["stored_bytes"] > 0)
    cluster.add_node()
    time.sleep(max(0, began + 10 - time.monotonic()))
    if is_drained:
        assert drain.poll() == 0
    bury(second, lossy)
    shell("nft flush ruleset")
    demand_all(handles, VALUES * 50)


@isolated
def test_copies_leave_a_host_whose_port_is_closed_and_return_when_it_is_open(
    start, connect, tmp_path
):
    cluster = start(2, carry_limit=1)
    owner, closed = cluster.nodes
    writer = connect(owner)
    kept = [writer.put(value) for value in VALUES]
    other = cluster.add_node()
    reader = connect(other)
    writer.send(reader.id, kept)
    handles = list(reader.recv(timeout=10).body)
    assert copies_on(closed) == len(handles)
    afflict(closed.host, CLOSED_PORT)
    eventually(lambda: copies_on(closed) == 0, 15)
    handles += save(writer, reader)
    assert copies_on(closed) == 0

    bury(owner, other)
    eventually(lambda: reader.stats()["under_replicated"] == len(handles))
    # With no other host left, a copy there is better than none.
    eventually(lambda: copies_on(closed) == len(handles))
    assert reader.stats()["under_replicated"] == len(handles)
    shell("nft flush ruleset")
    eventually(lambda: reader.stats()["under_replicated"] == 0)
    assert [handle.fetch(timeout=5) for handle in handles] == VALUES * 2


@isolated
def test_a_paused_backup_keeps_its_place_beside_a_host_that_cannot_be_dialled(
    start, connect, tmp_path
):
    """Only a ticket holds the values, so the backup would keep no spare copies."""
    cluster = start(2, carry_limit=1)
    owner, backup = cluster.nodes
    writer = connect(owner)
    ticket = writer.dumps([writer.put(value) for value in VALUES])
    closed = add_afflicted(cluster, CLOSED_PORT)
    await_warning(closed)
    with paused(backup.pid):
        eventually(lambda: copies_on(closed) == len(VALUES), 20)
        time.sleep(2)
        bury(owner, closed)
    time.sleep(3)
    bury(closed, backup)
    demand_all(connect(backup).loads(ticket, timeout=10))


@isolated
def test_no_drain_ends_on_a_host_that_cannot_be_dialled(start, connect, tmp_path):
    cluster = start(2, carry_limit=1)
    staying, leaving = cluster.nodes
    writer = connect(staying)
    handles = [writer.put(value) for value in VALUES]
    closed = add_afflicted(cluster, CLOSED_PORT)
    with subprocess.Popen([MOORINGS, "drain", "--node", leaving.address]) as drain:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                drain.wait(6)
            await_warning(closed)
            shell("nft flush ruleset")
            assert drain.wait(15) == 0
        finally:
            drain.kill()
    assert copies_on(closed) == len(handles)


@isolated
def test_no_put_is_saved_on_one(start, connect, tmp_path):
    cluster = start(1, carry_limit=1)
    add_afflicted(cluster, CLOSED_PORT)
    writer = connect(cluster.nodes[0])
    with pytest.raises(moorings.NotSaved):
        eventually(lambda: time.sleep(0.2) or writer.put(VALUES[0], timeout=1) is None, 15)
    shell("nft flush ruleset")
    writer.put(VALUES[0], timeout=10)


@isolated
def test_an_outage_of_the_name_service_shuts_nobody_off(start, connect, tmp_path):
    cluster = start(2)
    names = "".join(f"{node.host} {node.id}.test\n" for node in cluster.nodes)
    (table := tmp_path / "hosts").write_text(names)
    shell(f"mount --bind {table} /etc/hosts")
    for node in cluster.nodes:
        node._flags += ["--advertise", node.listen.replace(node.host, f"{node.id}.test")]
        node.restart(repaired=False)
    connect(cluster.nodes[0]).put(VALUES[0], timeout=10)
    time.sleep(2)
    table.write_text("")
    time.sleep(10)
    assert not any("could dial it back" in node.log.read_text() for node in cluster.nodes)


@isolated
def test_a_host_that_is_left_alone_is_not_shut_off(start, connect, tmp_path):
    cluster = start(1, copies=1, carry_limit=1)
    sound, worker = cluster.nodes[0], connect(cluster.nodes[0])
    with worker.put(VALUES[0]):
        closed = add_afflicted(cluster, CLOSED_PORT)
        await_warning(sound)
        bury(closed, sound)
        eventually(lambda: worker.stats()["under_replicated"] == 0)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 912")
@isolated
def test_two_hosts_behind_one_firewall_do_not_vouch_for_each_other(start, connect, tmp_path):
    cluster = start(2)
    wall_in(cluster, 2)
    walled = [cluster.add_node() for _ in range(2)]
    time.sleep(15)
    for node in walled:
        verdicts = re.findall("could dial it back|keeps copies again", node.log.read_text())
        demand(verdicts[-1:] == ["could dial it back"], "its copies count")
    assert not any("could dial it back" in node.log.read_text() for node in cluster.nodes[:2])
    shell("nft flush ruleset")
    for node in walled:
        eventually(lambda node=node: last_verdict(node) == "keeps copies again")


@isolated
def test_the_two_oldest_hosts_of_four_do_not_wall_in_the_others(start, connect, tmp_path):
    nodes = start(4).nodes
    for node in nodes[:2]:
        afflict(node.host, CLOSED_PORT)
    time.sleep(15)
    assert [last_verdict(node) == "could dial it back" for node in nodes] == [1, 1, 0, 0]


@isolated
def test_no_repair_goes_to_a_larger_side_that_gets_no_full_packets(start, connect, tmp_path):
    """The third host has no value by luck, and too many others are tried before it."""
    cluster = start(2, carry_limit=1)
    first, second = cluster.nodes
    writers = [connect(first), connect(second)]
    kept = [[writer.put(value) for value in VALUES] for writer in writers]
    third = cluster.add_node()
    network, _, last = third.host.rpartition(".")
    far = f"{network}.{int(last) + 1}-{network}.{int(last) + 10}"
    ends = [("saddr", "daddr"), ("daddr", "saddr")]
    afflict(far, [f"ip {a} HOST ip {b} != HOST meta length > 4000 drop" for a, b in ends])
    reader = connect(third)
    for writer, own in zip(writers, kept, strict=True):
        writer.send(reader.id, own)
    handles = [handle for _ in writers for handle in reader.recv(timeout=10).body]
    for _ in range(10):
        cluster.add_node()
    time.sleep(15)
    bury(first, third)
    try:
        eventually(lambda: copies_on(third) == len(handles), 20)
    except AssertionError as error:
        raise WrongAnswer(error) from error
    bury(second, third)
    assert [handle.fetch(timeout=5) for handle in handles] == VALUES * 2


def raise_wall(far, stopped=FULL_PACKETS):
    """It stops these packets both ways, once every host has its links and has been dialled back."""
    time.sleep(3)
    ends = [("saddr", "daddr"), ("daddr", "saddr")]
    rules = [f"ip {a} HOST ip {b} != HOST {stopped} drop" for a, b in ends]
    afflict(f"{far[0].host}-{far[-1].host}", rules)


@pytest.mark.parametrize(
    ("stopped", "count"),
    [(FULL_PACKETS, 12), (FULL_PACKETS, 1200), (OPENS, 12)],
    ids=["few", "many", "dials"],
)
@isolated
def test_two_hosts_can_die_10_s_apart_beside_a_wall(start, connect, tmp_path, stopped, count):
    """Every far host is preferred for its rack. A long inventory does not pass either."""
    cluster = start(1, carry_limit=1, rack="a")
    first, second = cluster.nodes[0], cluster.add_node(rack="b")
    values = [n.to_bytes(2) * 10_000 for n in range(count)]
    writer = connect(second)
    kept = [writer.put(value) for value in values]
    reader = connect(third := cluster.add_node(rack="b"))
    writer.send(reader.id, kept)
    handles = reader.recv(timeout=10).body
    raise_wall([cluster.add_node(rack="a") for _ in range(8)], stopped)
    died_at = time.monotonic()
    bury(first, third)
    time.sleep(max(0, died_at + 10 - time.monotonic()))
    bury(second, third)
    demand_all(handles, values)


def lose_a_backup_beside_jammed_links(start, connect, end):
    """A long message to each far host holds up its link, so the owner hears fewer than half."""
    cluster = start(2, carry_limit=1)
    owner, backup = cluster.nodes
    writer = connect(owner)
    kept = [writer.put(value) for value in VALUES]
    third, *far = (cluster.add_node() for _ in range(5))
    readers = [connect(node) for node in far]
    raise_wall(far)
    for reader in readers:
        writer.send(reader.id, bytes(10_000))
    time.sleep(3)
    end(backup, far[0])
    try:
        eventually(lambda: copies_on(third) == len(kept), 8)
    except AssertionError as error:
        raise WrongAnswer(error) from error


@isolated
def test_the_last_keeper_repairs_though_a_wall_jams_most_of_its_links(start, connect, tmp_path):
    lose_a_backup_beside_jammed_links(start, connect, bury)


@isolated
def test_an_owner_with_jammed_links_repairs_beside_a_silent_backup(start, connect, tmp_path):
    lose_a_backup_beside_jammed_links(start, connect, lambda backup, _: backup.kill())


@isolated
def test_the_smaller_side_of_a_wall_stays_fit_for_repairs(start, connect, tmp_path):
    """Its two hosts were dialled back by the first. The next ten by id are behind the wall."""
    first, *far, one, other = start(13).nodes
    raise_wall(far)
    bury(first, one)
    seconds_shut_off = 0
    for _ in range(14):
        time.sleep(1)
        seconds_shut_off += "could dial it back" in map(last_verdict, (one, other))
    assert seconds_shut_off <= 3


@isolated
def test_a_host_with_a_queue_of_fetches_takes_no_sound_peer_for_walled_off(tmp_path):
    """The first three stop being able to dial, so the last tries every member."""
    need("nft")
    hosts = Hosts(tmp_path, count=5, flags=["--copies=1", "--carry-limit=1"])
    maker, reader = hosts.workers[3:]
    kept = [maker.put(bytes(4_000_000)) for _ in range(100)]
    maker.send(reader.id, kept)
    handles = reader.recv(timeout=10).body
    time.sleep(3)
    shell("tc -n h3 qdisc add dev eth0 root tbf rate 200mbit burst 256kb latency 20ms")
    chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }"
    with ThreadPoolExecutor(64) as pool:
        sizes = pool.map(lambda handle: len(handle.fetch(timeout=90)), handles)
        for n in range(3):
            shell(f"ip netns exec h{n} nft '{chain}; add rule ip t c oif eth0 {OPENS} drop'")
        assert set(sizes) == {4_000_000}
    assert "could dial it back" not in (tmp_path / "4.log").read_text()


@pytest.mark.parametrize("fault", ["wall", "loss", "loss_beside_slow_senders"])
@isolated
def test_a_repair_moves_on_though_its_owner_has_a_queue_of_fetches(start, connect, tmp_path, fault):
    if fault != "wall":
        shell("ip link set lo mtu 1500 gso_max_segs 1")
    cluster = start(2, carry_limit=1)
    first, second = cluster.nodes
    busy = connect(second)
    kept = [busy.put(value) for value in VALUES * 20]
    sound = [cluster.add_node() for _ in range(2)]
    maker, other = map(connect, sound)
    maker.put(VALUES[0], to=other.id)
    time.sleep(1)
    maker.send(busy.id, [maker.put(bytes(4_000_000), to=other.id) for _ in range(50)])
    wanted = busy.recv(timeout=10).body
    if fault != "wall":
        add_afflicted(cluster, LOSSY)
        time.sleep(3)
    else:
        raise_wall([cluster.add_node() for _ in range(6)])
    shell("tc qdisc add dev lo root handle 1: htb")
    # With `loss` all are alike, so no sound host is found slow, and only full packets queue.
    senders = [first, *cluster.nodes[2:]] if fault == "loss" else sound
    size = "match u16 0x400 0x400 at 2" if fault == "loss" else ""
    for n, node in enumerate(senders, 1):
        ends = f"match ip src {node.host} match ip dst {second.host} {size}"
        shell(f"""
            tc class add dev lo parent 1: classid 1:{n} htb rate 30mbit quantum 60000
            tc qdisc add dev lo parent 1:{n} bfifo limit 150000
            tc filter add dev lo parent 1: protocol ip u32 {ends} flowid 1:{n}
        """)
    with ThreadPoolExecutor(len(wanted)) as pool:
        for handle in wanted:
            pool.submit(handle.fetch, timeout=60)
        time.sleep(0.5)
        try:
            bury(first, sound[0])
            eventually(lambda: other.stats()["under_replicated"] == 0, 20)
        finally:
            shell("tc qdisc del dev lo root")
    assert [handle.fetch() for handle in kept] == VALUES * 20


@isolated
def test_a_cut_with_a_way_round_shuts_nobody_off(start, connect, tmp_path):
    *far, third, near = nodes = start(4).nodes
    afflict(near.host, [f"ip saddr != {third.host} {CLOSED_PORT[0]}"])
    time.sleep(13)
    assert not any(map(last_verdict, nodes))
    for node in far:
        demand_all(save(connect(near), connect(node)))


def wall_in(cluster, count):
    """The next hosts to be added can dial out, and each other. The rest can't dial them."""
    network, _, last = cluster.nodes[-1].host.rpartition(".")
    far = f"{network}.{int(last) + 1}-{network}.{int(last) + count}"
    afflict(far, [f"ip saddr != HOST {CLOSED_PORT[0]}"])


@isolated
def test_backups_stay_in_a_rack_that_cannot_be_dialled(start, connect, tmp_path):
    cluster = start(2, carry_limit=1, rack="old")
    old, new = list(cluster.nodes), [cluster.add_node(rack="new") for _ in range(2)]
    time.sleep(2)
    handles = save(connect(old[0]), connect(new[0]))
    afflict(f"{new[0].host}-{new[1].host}", [f"ip saddr != HOST {CLOSED_PORT[0]}"])
    time.sleep(18)
    for node in old:
        node.kill()
    demand_all(handles)


@isolated
def test_old_hosts_are_drained_onto_two_that_they_cannot_dial(start, connect, tmp_path):
    cluster = start(2, carry_limit=1)
    old, writer = list(cluster.nodes), connect(cluster.nodes[0])
    wall_in(cluster, 2)
    new = [cluster.add_node() for _ in range(2)]
    handles = save(writer, reader := connect(new[0]))
    time.sleep(15)
    reader.put(VALUES[0], timeout=10).drop()
    for node in old:
        subprocess.run([MOORINGS, "drain", "--node", node.address], timeout=20, check=True)
    for node in old:
        node.kill()
    demand_all(handles)


@isolated
def test_no_drain_ends_on_a_host_that_can_send_no_full_packets(start, connect, tmp_path):
    cluster = start(1, copies=1, carry_limit=1)
    (sound,) = cluster.nodes
    with connect(sound).put(VALUES[0]):
        await_warning(add_afflicted(cluster, WRONG_MTU[:1]))
        with pytest.raises(subprocess.TimeoutExpired):
            subprocess.run([MOORINGS, "drain", "--node", sound.address], timeout=4)


@isolated
def test_a_host_that_needs_detours_to_most_others_is_not_shut_off(start, connect, tmp_path):
    first, *far, _ = start(7).nodes
    worker, hosts = connect(first), "{ " + ", ".join(node.host for node in far) + " }"
    time.sleep(2)
    ends = [("saddr", "daddr"), ("daddr", "saddr")]
    afflict(hosts, [f"ip {a} {first.host} ip {b} HOST drop" for a, b in ends])
    time.sleep(12)
    worker.put(VALUES[0], timeout=5).drop()
    assert last_verdict(first) is None


def test_a_pause_shuts_nobody_off(start):
    nodes = start(3).nodes
    with paused(nodes[0].pid), paused(nodes[1].pid):
        time.sleep(8)
    time.sleep(2)
    assert not any("could dial it back" in node.log.read_text() for node in nodes)


@isolated
def test_a_value_outlives_its_owner_just_after_its_backups_port_is_closed(start, connect, tmp_path):
    cluster = start(2, carry_limit=1)
    owner, backup = cluster.nodes
    writer = connect(owner)
    kept = [writer.put(value) for value in VALUES]
    afflict(backup.host, CLOSED_PORT)
    reader = connect(cluster.add_node())
    writer.send(reader.id, kept)
    handles = reader.recv(timeout=10).body
    bury(owner, backup)
    demand_all(handles)


@pytest.mark.parametrize(
    "rules", [CLOSED_PORT, [f"ip daddr HOST {OPENS} drop"]], ids=["reject", "drop"]
)
@isolated
def test_values_leave_their_last_keeper_though_it_cannot_be_dialled(
    start, connect, tmp_path, rules
):
    cluster = start(2, carry_limit=1)
    owner, backup = cluster.nodes
    values = [*VALUES, bytes(range(256)) * 40_000]
    writer = connect(owner)
    kept = [writer.put(value) for value in values]
    afflict(backup.host, rules)
    sound = cluster.add_node()
    reader = connect(sound)
    writer.send(reader.id, kept)
    handles = reader.recv(timeout=10).body
    bury(owner, backup)
    eventually(lambda: copies_on(sound) >= sum(map(len, values)) // len(VALUES[0]), 40)
    assert [handle.fetch(timeout=5) for handle in handles] == values
