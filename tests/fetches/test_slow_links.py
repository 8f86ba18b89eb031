"""A link that is slow or busy delays calls, and fails none."""

import json
import re
import subprocess
import sys
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait

import numpy as np
import pytest

import moorings
from support import MB, MOORINGS, WrongAnswer, demand, eventually, noise
from support.network import PORT, Hosts, isolated, shell
from support.open_bugs import begin, narrow_the_link_to

pytestmark = pytest.mark.slow

SLOW_MBIT = 16


class Host:
    def __init__(self, hosts, number):
        self.number, self.socket = number, f"/run/{number}.sock"
        self.address, self.worker = hosts.addresses[number][0], hosts.workers[number]
        self.node = hosts.nodes[number]
        self.enter = ["ip", "netns", "exec", f"h{number}"]

    def limit(self, mbit=SLOW_MBIT):
        rule = f"root tbf rate {mbit}mbit burst 128kb latency 30ms"
        shell(f"tc qdisc replace dev v{self.number} {rule}")
        shell(f"tc -n h{self.number} qdisc replace dev eth0 {rule}")

    def heal(self):
        shell(f"tc qdisc del dev v{self.number} root; tc -n h{self.number} qdisc del dev eth0 root")

    def traffic(self, way):
        words = f"ip -n h{self.number} -j -s link show eth0".split()
        return json.loads(subprocess.check_output(words))[0]["stats64"][way]["bytes"]

    def sent(self):
        return self.traffic("tx")

    def received(self):
        return self.traffic("rx")

    def ask(self, *words):
        return subprocess.check_output([MOORINGS, *words, "--node", self.socket], text=True)

    def slow_hosts(self):
        hosts = self.worker.stats()["hosts"].values()
        return [host["address"].split(":")[0] for host in hosts if host["slow"]]

    def backup_of(self, handle):
        backup = json.loads(self.ask("why", "--json", handle.id))["value"]["backups"][0]
        return self.worker.stats()["hosts"][backup]["address"].split(":")[0]

    def hand(self, handle, to):
        self.worker.send(to.worker.id, handle)
        return to.worker.recv(timeout=30).body


def start_hosts(directory, count):
    hosts = Hosts(directory, flags=["--http=8000"], count=count)
    return [Host(hosts, number) for number in range(count)]


def at(hosts, address):
    return next(host for host in hosts if host.address == address)


METRICS = """
import urllib.request
print(urllib.request.urlopen("http://127.0.0.1:8000/metrics").read().decode())
"""


@isolated
def test_puts_go_round_a_slow_backup_which_is_named_until_it_recovers(tmp_path):
    owner, *others = hosts = start_hosts(tmp_path, 4)
    # A long value goes where the last was freed.
    with owner.worker.put(noise(9 * MB)) as handle:
        slow = at(hosts, owner.backup_of(handle))
    eventually(lambda: owner.worker.stats()["values"] == 0)
    slow.limit()
    before, data = slow.received(), noise(64 * MB)
    with owner.worker.put(data) as handle:
        assert MB < slow.received() - before < 16 * MB
        assert np.array_equal(
            owner.hand(handle, next(h for h in others if h is not slow)).fetch(), data
        )

    def backups():
        return {owner.backup_of(owner.worker.put(noise(MB))) for _ in range(8)}

    assert slow.address not in backups()
    eventually(lambda: all(host.slow_hosts() == [slow.address] for host in hosts))
    assert f"({slow.address}:7400), as seen from n" in slow.ask("status")
    metrics = subprocess.check_output([*others[-1].enter, sys.executable, "-c", METRICS], text=True)
    assert re.findall(r'host_slow\{.*address="(.*):.* 1', metrics) == [slow.address]

    slow.heal()
    eventually(lambda: not owner.slow_hosts() and slow.address in backups(), 30)


@isolated
def test_a_put_goes_round_a_slow_consumer(tmp_path):
    owner, *_ = hosts = start_hosts(tmp_path, 4)
    with owner.worker.put(noise(9 * MB)) as handle:
        slow = at(hosts, owner.backup_of(handle))
    slow.limit()
    before = slow.received()
    with owner.worker.put(noise(64 * MB), to=slow.worker.id) as handle:
        assert MB < slow.received() - before < 16 * MB
        assert owner.backup_of(handle) != slow.address


@isolated
def test_a_slow_host_with_a_long_listing_is_not_taken_for_silent(tmp_path):
    slow, asked, _ = start_hosts(tmp_path, 3)
    handles = [slow.worker.put(b"tide") for _ in range(3000)]
    slow.limit(1)
    values = json.loads(asked.ask("ls", "--json", "--limit=3000"))["values"]
    assert len(values) == len(handles)
    assert not any(value["under_replicated"] or value["silent_keepers"] for value in values)


@isolated
def test_status_does_not_count_on_the_room_of_a_late_host(tmp_path):
    asked, *others = start_hosts(tmp_path, 3)
    handle = asked.worker.put(noise(MB))
    for host in others:
        asked.hand(None, host)
    assert asked.worker.stats()["irreplaceable"] == []
    shell("ip netns exec h0 sh -c 'echo 1-65535 > /proc/sys/net/ipv4/ip_local_reserved_ports'")
    assert set(asked.worker.stats()["irreplaceable"]) == set(handle.hosts)


@isolated
def test_a_host_whose_answer_does_not_come_is_late_while_it_lives_and_then_silent(tmp_path):
    asked, owner, _ = hosts = start_hosts(tmp_path, 3)
    handles, kept = [], set()

    def each_backs_up_some():
        """After a stall, puts go round one of them for a while."""
        handles.append(owner.hand(owner.worker.put(noise(MB)), asked))
        if asked.backup_of(handles[-1]) == asked.address:
            kept.add(handles[-1].id)
        return len(handles) >= 8 and 0 < len(kept) < len(handles)

    def is_shut_off():
        """A host that can't dial finds that out by itself, after 3 to 7 s."""
        return "so its copies don't count" in (tmp_path / "0.log").read_text()

    eventually(each_backs_up_some)
    ids = {h["address"].split(":")[0]: id for id, h in asked.worker.stats()["hosts"].items()}
    others = [ids[host.address] for host in hosts[1:]]
    for host in hosts[1:]:
        asked.hand(None, host)
    # Its links stay, but it has no port left to ask a question from.
    shell("ip netns exec h0 sh -c 'echo 1-65535 > /proc/sys/net/ipv4/ip_local_reserved_ports'")

    status = asked.worker.stats()
    assert [id for id, host in status["hosts"].items() if host["late"]] == others
    assert (status["values"], status["undescribed"]) == (len(kept), len(handles) - len(kept))
    assert status["under_replicated"] in (0, len(kept) * is_shut_off())
    assert status["unavailable"] == 0
    assert f"{others[0]} is alive, but did not answer in time" in asked.ask("status")
    with pytest.raises(subprocess.CalledProcessError):
        asked.ask("expel", others[0], "--dead")
    with pytest.raises(moorings.Timeout):
        asked.worker.workers(timeout=3)

    owner.node.kill()
    listed = json.loads(asked.ask("ls", "--json", "--limit=1000"))
    assert (listed["late_hosts"], listed["unavailable"]) == (others[1:], [])
    assert {v["id"] for v in listed["values"]} | {*listed["undescribed"]} == {h.id for h in handles}
    for value in listed["values"]:
        # The repair starts with the same verdict, and may be over already.
        living = {value["owner"], *value["backups"]} - {others[0]}
        assert value["under_replicated"] in (len(living) < 2, len(living) - is_shut_off() < 2)


@isolated
def test_a_fetch_leaves_a_slow_source_and_carries_on_from_where_it_was(tmp_path):
    owner, *_ = hosts = start_hosts(tmp_path, 4)
    data = noise(60 * MB)
    handle = owner.worker.put(data)
    keepers = [owner, at(hosts, owner.backup_of(handle))]
    consumer = next(host for host in hosts if host not in keepers)
    # Slow enough to be caught halfway.
    for keeper in keepers:
        keeper.limit(400)
    before = {host: (host.sent(), host.received()) for host in hosts}
    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(owner.hand(handle, consumer).fetch)
        source = eventually(lambda: [k for k in keepers if k.sent() - before[k][0] > 20 * MB])[0]
        source.limit()
        assert np.array_equal(fetch.result(), data)
    assert source.sent() - before[source][0] < 50 * MB
    assert consumer.received() - before[consumer][1] < 75 * MB


@isolated
def test_those_behind_a_slow_host_in_a_broadcast_go_round_it(tmp_path):
    owner, *_ = hosts = start_hosts(tmp_path, 6)
    data = noise(60 * MB)
    handle = owner.worker.put(data)
    keepers = [owner, at(hosts, owner.backup_of(handle))]
    slow, *others = (host for host in hosts if host not in keepers)
    slow.limit()
    before, pool = slow.sent(), ThreadPoolExecutor()
    first = pool.submit(owner.hand(handle, slow).fetch)
    eventually(lambda: slow.received() > MB)
    for array in pool.map(lambda handle: handle.fetch(), [owner.hand(handle, h) for h in others]):
        assert np.array_equal(array, data)
    assert not first.done() and slow.sent() - before < 20 * MB
    slow.heal()
    assert np.array_equal(first.result(), data)


@isolated
def test_a_repair_fills_another_host_in_place_of_a_slow_one(tmp_path):
    owner, *_ = hosts = start_hosts(tmp_path, 4)
    data = noise(100 * MB)
    handle = owner.worker.put(data)
    backup = at(hosts, owner.backup_of(handle))
    spares = [host for host in hosts if host not in (owner, backup)]
    for host in spares:
        host.limit(400)
    backup.node.kill()
    slow = eventually(lambda: [host for host in spares if host.received() > 10 * MB])[0]
    slow.limit()
    (other,) = (host for host in spares if host is not slow)
    eventually(lambda: other.received() > 100 * MB and owner.backup_of(handle) == other.address, 30)
    assert slow.received() < 80 * MB
    assert np.array_equal(owner.hand(handle, other).fetch(), data)


@pytest.mark.heavy  # Beside others, a backup may stall, and a put then rightly goes to two.
@pytest.mark.parametrize(("size_mb", "count"), [(1, 12), (4, 3), (12, 1)])
@isolated
def test_nothing_is_sent_twice_when_every_link_is_as_slow(tmp_path, size_mb, count):
    owner, *_ = hosts = start_hosts(tmp_path, 4)
    for host in hosts:
        host.limit(32)
    before = owner.sent()
    puts = [owner.worker.put_async(noise(size_mb * MB)) for _ in range(count)]
    handles = [put.result() for put in puts]
    assert owner.sent() - before < 1.35 * sum(handle.nbytes for handle in handles)
    assert owner.slow_hosts() == []


@isolated
def test_a_fetch_does_not_queue_behind_a_repair_whose_sources_have_changed(tmp_path):
    source, newcomer, dead = hosts = start_hosts(tmp_path, 3)
    count, size = 1000, 30_000
    held = []
    while len(held) < count:
        puts = (source.worker.put(noise(size), to=dead.worker.id) for _ in range(50))
        batch = [source.hand(handle, newcomer) for handle in puts]
        # After a stall, puts go round that host for a while.
        if source.backup_of(batch[-1]) == dead.address:
            held += batch
    kept = [handle for handle in held[::-50] if source.backup_of(handle) == dead.address]
    source.limit()
    before = newcomer.received()
    dead.node.kill()
    eventually(lambda: newcomer.received() > before + MB)
    newcomer.ask("expel", f"{dead.address}:{PORT}", "--dead")
    eventually(lambda: len(newcomer.worker.stats()["hosts"]) < len(hosts))

    # The newest value's turn comes last.
    before = newcomer.received()
    assert kept[0].fetch(timeout=60).nbytes == size
    assert newcomer.received() - before < count * size // 10
    assert newcomer.worker.stats()["repairs"]


# No call fails for time while the work ahead of it is moving.

EXPEL_AFTER = 5
PATIENCE_SECONDS = EXPEL_AFTER + 15


def cap_the_link():
    """At 1 MB/s, in all."""
    shell("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 8mbit burst 64k latency 20ms")
    return time.monotonic()


@isolated
def test_ranks_that_put_at_once_are_all_saved(start, connect, tmp_path):
    """Bug 5102."""
    cluster = start(2, memory="256MiB", expel_after=EXPEL_AFTER)
    ranks = [connect(cluster.nodes[0]) for _ in range(4)]
    began = cap_the_link()
    puts = [begin(rank.put, bytes(6 * MB)) for rank in ranks]
    assert all(len(put.result(120).hosts) == 2 for put in puts)
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_fetch_a_part_and_a_long_message_outlast_it_too(start, connect, tmp_path):
    cluster = start(1, memory="256MiB", copies=1, expel_after=EXPEL_AFTER)
    maker, far = connect(cluster.nodes[0]), cluster.add_node(memory="256MiB")
    reader, receiver = connect(far), connect(far)
    maker.send(reader.id, [maker.put(np.ones(MB)) for _ in range(2)])
    whole, other = reader.recv().body
    began = cap_the_link()
    calls = [
        begin(whole.fetch),
        begin(other.fetch_slab, np.s_[1:]),
        begin(maker.send, receiver.id, bytes(8 * MB)),
    ]
    fetched, part, _ = (call.result(120) for call in calls)
    assert (fetched.sum(), part.sum(), len(receiver.recv().body)) == (MB, MB - 1, 8 * MB)
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_ticket_waits_for_a_repair_that_is_moving_and_a_lookup_for_none(start, connect, tmp_path):
    """Bugs 5104 and 5353."""
    cluster = start(3, memory="256MiB", expel_after=EXPEL_AFTER)
    worker = connect(owner := cluster.nodes[0])
    worker.publish("state", state := worker.put(bytes(28 * MB)))
    backup = next(it for it in cluster.nodes if it is not owner and it.id in state.hosts)
    began = cap_the_link()
    backup.kill()
    # By then the repair has begun, and with it an epoch that the dead keeper will never confirm.
    time.sleep(4)
    assert worker.lookup("state").id == state.id
    assert backup.id in state.hosts or len(state.hosts) == 1, "the repair is over"
    assert worker.loads(worker.dumps(state)).id == state.id
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_load_waits_for_a_repair_that_is_moving(start, connect, tmp_path):
    """Bug 5104."""
    cluster = start(3, memory="256MiB", expel_after=EXPEL_AFTER)
    worker = connect(owner := cluster.nodes[0])
    ticket = worker.dumps(state := worker.put(bytes(28 * MB)))
    backup = next(it for it in cluster.nodes if it is not owner and it.id in state.hosts)
    began = cap_the_link()
    backup.kill()
    eventually(lambda: worker.stats()["repairs"])
    assert worker.loads(ticket).id == state.id
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_publish_ends_though_small_hosts_copy_a_little_in_turn(start, connect, tmp_path):
    """Bug 5552."""
    cluster = start(2, memory="1GiB", expel_after=EXPEL_AFTER)
    worker = connect(cluster.nodes[0])
    handles = [worker.put(bytes(size * MB)) for size in (2, 2, 2, 2, 100)]
    for _ in range(3):
        cluster.add_node(memory="16MiB")
    cap_the_link()
    cluster.nodes[1].kill()
    assert isinstance(begin(worker.publish, "state", handles).exception(120), moorings.Unavailable)


@isolated
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6052")
def test_a_fetch_waits_its_turn_for_room_behind_smaller_ones(tmp_path, start, connect):
    cluster = start(2, memory="256MiB")
    maker = connect(cluster.nodes[0])
    made = [maker.put(noise(size * MB)) for size in [5] * 9 + [20]]
    reader = connect(node := cluster.add_node(memory="32MiB"))
    own = [reader.put(noise(11 * MB // 4)) for _ in range(10)]
    maker.send(reader.id, made)
    handles = reader.recv(timeout=60).body
    narrow_the_link_to(node, 10)

    def read(handle):
        with handle:
            handle.fetch()

    fetches = []
    for handle in handles:
        fetches.append(begin(read, handle))
        time.sleep(0.05)
    ended = wait(fetches, 25, FIRST_EXCEPTION).done
    shell("tc qdisc del dev lo root")
    del own
    wait(fetches, 60)
    demand(not any(it.exception() for it in ended), [it.exception() for it in ended])
