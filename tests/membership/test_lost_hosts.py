"""Lost hosts and restarted workers, with the real limits of 30 s and 15 s.

Written from the documents and the public interface alone. See journal/runs/audit.md.
"""

import concurrent.futures
import gc
import itertools
import json
import math
import multiprocessing
import pickle
import subprocess
import threading
import time

import pytest

import moorings
from moorings_check.cluster import Cluster
from moorings_check.plan import Plan, part
from moorings_check.proxy import Proxy
from moorings_check.record import Clock, Fault
from support import (
    MB,
    MOORINGS,
    RECLAIM_SECONDS,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    eventually,
    noise,
    script,
    takes,
)
from support.faults import (
    EXPELLED_BY_SECONDS,
    REPAIRED_BY_SECONDS,
    Saved,
    Traffic,
    await_pools_only,
    fill,
    keepers,
    paused,
)

pytestmark = pytest.mark.slow


def await_repair(worker, hosts, seconds=REPAIRED_BY_SECONDS):
    def now():
        stats = worker.stats()
        return len(stats["hosts"]), stats["under_replicated"]

    eventually(lambda: now() == (hosts, 0), seconds, now)


# Lost hosts


def test_hosts_are_lost_one_after_another_down_to_two_and_then_one(start, connect):
    cluster = start(4)
    reader = connect(cluster.nodes[3])
    writers = [connect(node) for node in cluster.nodes[:3]]
    held = [Saved.put(writer, MB).hand(writer, reader) for writer in writers * 8]
    with writers[0].put([Saved.put(writers[0], MB).handle, "inside"]) as outer:
        ticket = writers[0].dumps(outer)
    with Traffic(cluster.nodes, doomed=cluster.nodes[:2]):
        for lost in range(2):
            cluster.nodes[lost].kill()
            await_repair(reader, 3 - lost)
    cluster.nodes[2].kill()
    for saved in held:
        saved.check()
    with pytest.raises(moorings.NotSaved):
        reader.put(noise(MB), timeout=2)
    command("expel", cluster.nodes[2].id, node=cluster.nodes[3])
    with pytest.raises(moorings.Timeout):
        reader.loads(ticket, timeout=2)
    assert "ticket calls wait" in command("status", node=cluster.nodes[3]).stdout
    command("expel", cluster.nodes[2].id, "--dead", node=cluster.nodes[3])
    assert reader.loads(ticket).fetch()[0].fetch().nbytes == MB


def test_a_full_store_loses_a_host_and_repairs_once_there_is_room(start, connect):
    cluster = start(4, memory=64 * MB)
    reader = connect(cluster.nodes[3])
    writers = [connect(node) for node in cluster.nodes]
    with Traffic(cluster.nodes, cluster.nodes[:1], [moorings.StoreFull], nbytes=MB // 16):
        held = [saved.hand(writer, reader) for writer in writers for saved in fill(writer)]
        assert len(held) * 2 * 2 * MB > 128 * MB
        cluster.nodes[0].kill()
        for saved in held[::2]:
            saved.check()
        eventually(lambda: len(reader.stats()["hosts"]) == 3, EXPELLED_BY_SECONDS)
        time.sleep(3)
        for saved in held[::2]:
            saved.check()
        del saved
        held = held[1::4]
        await_repair(reader, 3, RECLAIM_SECONDS)
    cluster.nodes[1].kill()
    for saved in held:
        saved.check()


def test_a_host_drained_under_load_may_die_together_with_another(start, connect):
    cluster = start(5)
    drained, other = cluster.nodes[:2]
    reader = connect(cluster.nodes[4])
    writers = [connect(node) for node in cluster.nodes[:4]]
    held = [Saved.put(writer, MB).hand(writer, reader) for writer in writers * 10]
    last = Saved.put(writers[0], MB)
    ticket = writers[0].dumps(last.handle)
    last.handle.drop()
    with Traffic(cluster.nodes, doomed=[drained, other]):
        command("drain", node=drained)
        held += [Saved.put(writer, MB).hand(writer, reader) for writer in writers[1:] * 4]
        drained.kill()
        other.kill()
        for saved in held:
            saved.check()
        await_repair(reader, 3)
        Saved(reader.loads(ticket, timeout=10), last.seed).check()
    del held, saved
    await_empty(reader)
    await_pools_only(*cluster.nodes[2:])


def test_losing_both_copies_is_an_error_and_never_a_hang(start, connect):
    cluster = start(5)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, MB)
    lost = keepers(saved.handle, cluster)
    readers_host, others_host, _ = (node for node in cluster.nodes if node not in lost)
    reader, other = connect(readers_host), connect(others_host)
    ticket = writer.dumps(saved.handle)
    handle = saved.hand(writer, reader).handle
    for node in lost:
        node.kill()
    with takes(at_most=5), pytest.raises(moorings.Unavailable):
        handle.fetch(timeout=1)
    calls = [
        handle.fetch,
        lambda: handle.fetch_rows(0, 10),
        lambda: reader.fetch_many([handle]),
        lambda: other.loads(ticket).fetch(),
    ]
    with takes(at_most=50), concurrent.futures.ThreadPoolExecutor(len(calls)) as pool:
        errors = [future.exception() for future in [pool.submit(call) for call in calls]]
    assert [type(error) for error in errors] == [moorings.Unavailable] * len(calls)
    for node in lost:
        command("expel", node.id, "--dead", node=readers_host)
    for worker in (reader, other):
        await_stats(worker, absent={})
    for call in calls:
        with takes(at_most=5), pytest.raises(moorings.ValueLost):
            call()
    reader.send(other.id, handle)
    with takes(at_most=5), pytest.raises(moorings.ValueLost):
        other.recv(timeout=5).body.fetch()
    reader.close()
    other.close()
    await_empty(connect(next(node for node in cluster.nodes if node.running)))


@pytest.mark.parametrize("holder", ["worker", "pickle"])
@pytest.mark.parametrize("returning", [0, 1], ids=["owner", "backup"])
def test_a_value_is_back_once_either_expelled_host_is(start, connect, returning, holder):
    cluster = start(5)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, 32 * MB)
    away = keepers(saved.handle, cluster)
    rest = [node for node in cluster.nodes if node not in away]
    reader = connect(rest[0])
    if holder == "worker":
        saved = saved.hand(writer, reader)
    else:
        pickled = pickle.dumps(saved.handle)
        saved.handle.drop()
    time.sleep(SETTLE_SECONDS)
    with paused(*(node.pid for node in away)):
        eventually(lambda: len(reader.stats()["hosts"]) == 3, REPAIRED_BY_SECONDS)
        time.sleep(5)
        away[1 - returning].kill()
        away = [away[returning]]
    await_repair(reader, 4, RECLAIM_SECONDS)
    time.sleep(5)
    if holder == "pickle":
        saved = Saved(pickle.loads(pickled), saved.seed)
    saved.check()
    with pytest.raises(moorings.Expelled):
        writer.put(b"too late")
    saved.handle.drop()
    await_empty(reader)
    await_pools_only(*rest, *away)


# The reference, taken literally, while hosts die


def test_whatever_was_flushed_outlives_its_senders_host(start, connect):
    cluster = start(3)
    a, b = connect(cluster.nodes[0]), connect(cluster.nodes[2])
    small, large = Saved.put(a, 1000), Saved.put(a, 8 * MB)
    small.check()
    bodies = [noise(nbytes).tobytes() for nbytes in (100, 100_000, 8 * MB)]
    for body in bodies:
        a.send(b.id, (body, small.handle, large.handle))
    a.flush()
    cluster.nodes[0].kill()
    time.sleep(EXPELLED_BY_SECONDS + 5)
    for body in bodies:
        got, *handles = b.recv(timeout=0).body
        assert got == body
        assert small.matches(handles[0].fetch()) and large.matches(handles[1].fetch())
    del handles
    await_empty(b)


def test_each_kind_of_ticket_after_its_makers_host_has_died(start, connect):
    cluster = start(4)
    maker, b, c = (connect(cluster.nodes[i], name) for i, name in enumerate("abc"))
    kinds = {
        "addressed": {"to": ["b", "c"]},
        "open": {},
        "reusable": {"reusable": True},
        "deadline": {"ttl": 20},
        "cancelled": {"to": "b"},
    }
    tickets, seeds = {}, {}
    for kind, options in kinds.items():
        saved = Saved.put(maker, MB)
        with saved.handle:
            tickets[kind], seeds[kind] = maker.dumps(saved.handle, **options), saved.seed
    cluster.nodes[0].kill()
    await_repair(b, 3)
    c.cancel(tickets["cancelled"])
    eventually(lambda: b.stats()["values"] == 2, explain=b.stats)
    for kind in ("reusable", "deadline", "cancelled"):
        with pytest.raises(moorings.HandleExpired):
            b.loads(tickets[kind])
    for worker, kind in ((b, "addressed"), (c, "open"), (c, "addressed")):
        Saved(worker.loads(tickets[kind]), seeds[kind]).check()
        time.sleep(SETTLE_SECONDS)
    await_empty(b)


def test_every_waiting_call_learns_of_a_death(start, connect):
    cluster = start(4, memory=64 * MB)
    a, b = connect(cluster.nodes[0], "a"), connect(cluster.nodes[2], "b")
    b.send("a", "hello")
    a.recv(timeout=10)
    draft = a.create(MB, "u1")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        calls = [a.recv, lambda: a.recv_many(5), lambda: a.send("nobody", 1)]
        waiting = [pool.submit(call) for call in calls]
        time.sleep(1)
        cluster.nodes[0].kill()
        for future in [*waiting, pool.submit(draft.seal), pool.submit(a.stats)]:
            assert isinstance(future.exception(5), moorings.Expelled)
    with takes(at_most=5):
        assert b.stats()["workers"] >= 1
    b.send("a", b.put(noise(MB)))
    with takes(at_most=50), pytest.raises(moorings.PeerGone):
        b.flush()
    await_empty(b)


RANK = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="rank")
    print(worker.recv(timeout=30).body)
    sys.stdin.readline()
"""


def test_a_name_follows_a_rank_that_is_restarted_elsewhere(start, connect):
    cluster = start(4)
    sender = connect(cluster.nodes[3])
    for turn in range(6):
        with script(RANK, cluster.nodes[turn % 3].address) as rank:
            time.sleep(3)
            sender.send("rank", turn)
            sender.flush(timeout=10)
            assert rank.stdout.readline() == f"{turn}\n"
            if turn >= 3:
                cluster.nodes[turn % 3].restart(repaired=False)


def test_put_async_gives_a_true_future(start, connect):
    cluster = start(2)
    a = connect(cluster.nodes[0])
    with paused(cluster.nodes[1].pid):
        futures = [a.put_async(noise(MB, seed)) for seed in range(8)]
        assert all(isinstance(future, concurrent.futures.Future) for future in futures)
        assert not concurrent.futures.wait(futures, 1).done
        kept = [seed for seed, future in enumerate(futures) if seed % 2 or not future.cancel()]
    for seed in kept:
        Saved(futures[seed].result(10), seed).check()
    del futures
    gc.collect()
    await_empty(a)
    cluster.nodes[1].kill()
    assert isinstance(a.put_async(noise(MB)).exception(50), moorings.NotSaved)
    eventually(lambda: a.stats()["stored_bytes"] == 0)


# Faults that overlap


@pytest.mark.parametrize("backup_returns", [False, True])
def test_a_put_that_went_round_a_silent_backup_survives_its_owner(start, connect, backup_returns):
    cluster = start(5)
    writer = connect(cluster.nodes[0])
    with writer.put(noise(MB)) as first:
        owner, silent = keepers(first, cluster)
    rest = [node for node in cluster.nodes if node not in (owner, silent)]
    readers = [connect(node) for node in rest]
    with paused(silent.pid):
        held = [Saved.put(writer, MB).hand(writer, reader) for reader in readers * 6]
        owner.kill()
        for saved in held[:6]:
            saved.check()
        if not backup_returns:
            silent.kill()
    await_repair(readers[0], 3 + backup_returns)
    for saved in held:
        saved.check()
    del held, saved
    await_empty(readers[0])


@pytest.mark.parametrize("drained", [False, True], ids=["killed", "drained"])
def test_every_host_may_be_restarted_as_soon_as_it_is_said_to_be_safe(start, connect, drained):
    cluster = start(4)
    tickets = []
    for turn in range(16):
        node, following = cluster.nodes[turn % 4], cluster.nodes[(turn + 1) % 4]
        writer = connect(node)
        for nbytes in (100, MB, 4 * MB):
            inner = Saved.put(writer, nbytes)
            with inner.handle, writer.put([inner.handle]) as outer:
                tickets.append((writer.dumps(outer), inner.seed))
        if drained:
            command("drain", node=node)
        node.restart(repaired=False)
        watcher = connect(following)
        if not drained:
            eventually(lambda w=watcher, id=node.id: id in w.stats()["hosts"])
            await_repair(watcher, 4, RECLAIM_SECONDS)
    for ticket, seed in tickets:
        Saved(watcher.loads(ticket, timeout=10).fetch(timeout=10)[0], seed).check()
    await_empty(watcher)


def test_a_fetch_under_way_goes_on_from_the_other_copy(start, connect):
    cluster = start(4, memory=1024 * MB)
    for turn in range(4):
        writer = connect(cluster.nodes[0])
        saved = Saved.put(writer, 256 * MB, timeout=30)
        both = keepers(saved.handle, cluster)
        target = next(node for node in cluster.nodes if node not in both)
        reader = connect(target)
        saved = saved.hand(writer, reader)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            fetching = pool.submit(saved.handle.fetch, timeout=20)
            time.sleep(0.03)
            both[turn % 2].restart(repaired=False)
            assert saved.matches(fetching.result())
        del fetching, saved
        await_empty(reader)


def test_a_machine_that_sleeps_expels_no_host(start, connect):
    cluster = start(3)
    a, b = connect(cluster.nodes[0]), connect(cluster.nodes[2])
    saved = Saved.put(a, MB).hand(a, b)
    with paused(*(node.pid for node in cluster.nodes)):
        time.sleep(40)
    with Traffic(cluster.nodes):
        time.sleep(5)
    saved.check()
    assert a.alive and b.stats()["expelled"] == 0


def test_contents_do_not_wait_for_a_silent_host_that_once_saw_their_container(start, connect):
    cluster = start(6, carry_limit=1)
    a = connect(cluster.nodes[0])
    inner = a.put(noise(MB))
    middle = a.put([inner])

    def wrap_with_another_backup():
        outer = a.put([middle])
        _, backup = keepers(outer, cluster)
        if backup not in keepers(inner, cluster) + keepers(middle, cluster):
            return outer, backup
        outer.drop()
        a.put(noise(MB)).drop()  # Backups take turns by the bytes that they have been sent.

    outer, bystander = eventually(wrap_with_another_backup, 30)
    inner.drop()
    outer.drop()
    time.sleep(5)
    with paused(bystander.pid):
        middle.drop()
        eventually(lambda: a.stats()["values"] == 0)


# Three orders of faults that `moorings check --series 3` once found, with the real limits.

HOSTS, OWNER = 7, 0
TICKET_SECONDS = 5  # the groups are small, so copying one adds nothing


class Hosts(Cluster):
    """The check's cluster, with cuts that begin and end when a test says so."""

    def start(self):
        self.orders = [
            multiprocessing.SimpleQueue() for _ in range(HOSTS + 1)
        ]  # The last is ARBITER.
        super().start()

    def run_proxy(self, host):
        proxy = Proxy(self.plan, host, self.clock, self.log)

        def obey():
            cuts = {}
            while order := self.orders[host].get():
                cut, begins = order
                cut = cuts.setdefault(repr(cut), cut)
                proxy.loop.call_soon_threadsafe(proxy.change, cut, begins)

        threading.Thread(target=obey, daemon=True).start()
        proxy.run(self.ips(), self.aims)

    def cut(self, host, other=None):
        """From that other host, with no way round, or else from all of them and the arbiter."""
        if other is None:
            cut = [Fault("cut", time.monotonic(), hosts=[host], arbiter=True)]
        else:
            cut = part(time.monotonic(), math.inf, host, other, list(range(HOSTS)))
        for queue, fault in itertools.product(self.orders, cut):
            queue.put((fault, True))
        return cut

    def heal(self, cut):
        for queue, fault in itertools.product(self.orders, cut):
            queue.put((fault, False))

    def kill(self, host):
        self.nodes[host].kill()
        self.nodes[host].wait()

    def restart(self, host):
        self.kill(host)
        self.launch_node(host)
        self.await_node(host)

    def connect(self, host):
        return self.cleanup.enter_context(moorings.connect(self.address(host)))

    def ask(self, host, *words):
        words = [MOORINGS, *words, "--json", "--node", self.address(host)]
        return json.loads(subprocess.check_output(words, timeout=60))

    def members(self, asked):
        """Each node's host, by its id."""
        index = {self.ip(host): host for host in range(HOSTS)}
        members = self.ask(asked, "status")["hosts"]
        return {id: index[member["address"].split(":")[0]] for id, member in members.items()}

    def keepers(self, id, asked=OWNER):
        """The owner and the backup, once it has both."""

        def both():
            members, listed = self.members(asked), self.ask(asked, "ls", "--limit", "1000")
            for value in listed["values"]:
                if value["id"] == id and not value["under_replicated"]:
                    return [members[node] for node in (value["owner"], *value["backups"])]

        return eventually(both)

    def put_until(self, worker, value, is_wanted):
        """Puts it again until its backup is one that is wanted. Gives that and the handle."""

        def attempt():
            handle = worker.put(value)
            if is_wanted(backup := self.keepers(handle.id)[1]):
                return backup, handle
            handle.drop()

        return eventually(attempt, 30)


@pytest.fixture
def hosts(tmp_path):
    plan = Plan(0, HOSTS, 0, 0, 0, 0, 0, begin=0, stop=0)
    settings = str(MOORINGS), 256 * MB, True, None
    cluster = Hosts(plan, tmp_path, Clock.of(tmp_path), *settings)
    with cluster.running():
        eventually(lambda: len(cluster.members(OWNER)) == HOSTS)
        yield cluster
    assert not any("panicked" in log.read_text() for log in tmp_path.glob("*.log"))


def all_but(*hosts):
    return [host for host in range(HOSTS) if host not in hosts]


def test_a_cancelled_ticket_expires_although_its_new_owner_is_cut_off_from_a_bystander(hosts):
    writer = hosts.connect(OWNER)
    backup, freed = hosts.put_until(writer, bytes(MB // 8), lambda _: True)
    loading, bystander, *_ = all_but(OWNER, backup)
    loader = hosts.connect(loading)
    # So that the group has a reason to go on.
    _, neighbour = hosts.put_until(writer, bytes(MB // 8), lambda host: host == backup)
    with neighbour:
        writer.send(loader.id, neighbour)
    neighbour = loader.recv(timeout=10).body
    with freed:
        ticket = writer.dumps(freed, reusable=True)
    writer.cancel(ticket)
    eventually(lambda: loader.stats()["values"] == 1)

    cut = hosts.cut(backup, bystander)
    hosts.restart(OWNER)
    with takes(at_most=TICKET_SECONDS), pytest.raises(moorings.HandleExpired):
        loader.loads(ticket, timeout=10)
    hosts.heal(cut)
    with neighbour:
        assert neighbour.fetch(timeout=10) == bytes(MB // 8)
    await_empty(loader)


def test_a_containers_ticket_loads_whichever_bystander_its_new_owner_is_cut_off_from(hosts):
    writer = hosts.connect(OWNER)
    inner = Saved.put(writer, MB // 8)
    with inner.handle:
        backup, container = hosts.put_until(writer, [inner.handle, bytes(MB // 8)], lambda _: True)
    with container:
        tickets = [writer.dumps(container) for _ in range(HOSTS)]
    hosts.restart(OWNER)

    for bystander in all_but(backup):
        if bystander in hosts.keepers(container.id, backup) + hosts.keepers(
            inner.handle.id, backup
        ):
            continue
        loader = hosts.connect(all_but(backup, bystander)[-1])
        cut = hosts.cut(backup, bystander)
        with takes(at_most=TICKET_SECONDS):
            loaded = loader.loads(tickets.pop(), timeout=10)
        with loaded, loaded.fetch(timeout=10)[0] as handle:
            Saved(handle, inner.seed).check()
        hosts.heal(cut)
    assert len(tickets) <= 4, "there are at least three bystanders"
    for ticket in tickets:
        loader.cancel(ticket, timeout=10)
    await_empty(loader)


@pytest.mark.parametrize(
    ("lead_s", "more_deaths"), [(6.7, False), (0, True)], ids=["in turn", "with all the bystanders"]
)
def test_a_nested_value_outlasts_its_owners_death_and_the_expulsion_of_both_backups(
    hosts, lead_s, more_deaths
):
    """The value's backup is cut off first, and returns 7 s before that of the two containers."""
    writer = hosts.connect(OWNER)
    saved = Saved.put(writer, MB // 8)
    first = hosts.keepers(saved.handle.id)[1]
    with saved.handle:
        second, inner = hosts.put_until(writer, [saved.handle, bytes(MB // 8)], first.__ne__)
    with inner:
        _, outer = hosts.put_until(writer, [inner, bytes(MB // 8)], second.__eq__)
    *bystanders, well = all_but(OWNER, first, second)
    holder = hosts.connect(well)
    with outer:
        writer.send(holder.id, outer)
    outer = holder.recv(timeout=10).body
    time.sleep(SETTLE_SECONDS)

    cuts = [hosts.cut(first)]
    time.sleep(lead_s)
    cuts.append(hosts.cut(second))
    hosts.kill(OWNER)
    eventually(lambda: len(hosts.members(well)) == HOSTS - 3, EXPELLED_BY_SECONDS + 5)
    for host in [OWNER, *bystanders * more_deaths]:
        hosts.restart(host)
    for cut in cuts:
        with takes(at_most=2), pytest.raises(moorings.Unavailable):
            outer.fetch(timeout=10)
        hosts.heal(cut)
        eventually(lambda cut=cut: cut[0].hosts[0] in hosts.members(well).values())
        time.sleep(7)

    with outer, outer.fetch(timeout=10)[0] as inner, inner.fetch(timeout=10)[0] as handle:
        Saved(handle, saved.seed).check()
    await_empty(holder)
