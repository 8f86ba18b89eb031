"""Three orders of faults that `moorings check --series 3` once found, with the real limits."""

import itertools
import json
import math
import multiprocessing
import subprocess
import threading
import time

import pytest

import moorings
from moorings_check.cluster import Cluster
from moorings_check.plan import Plan, part
from moorings_check.proxy import Proxy
from moorings_check.record import Clock, Fault
from support import MB, MOORINGS, SETTLE_SECONDS, await_empty, eventually, takes
from support.faults import EXPELLED_BY_SECONDS, Saved

pytestmark = pytest.mark.slow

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
