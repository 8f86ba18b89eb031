"""Open tickets while one keeper after another is cut off, from the promises alone."""

import contextlib
import json
import time

import pytest

import moorings
from faults import Saved, paused
from support import MB, SETTLE_SECONDS, await_empty, command, eventually

pytestmark = pytest.mark.slow


class Absences:
    """Hosts that are frozen and expelled, and come back under new ids."""

    def __init__(self, cluster, stack):
        self.up, self.away, self.stack = list(cluster.nodes), [], stack

    def ask(self, *words):
        return json.loads(command(*words, "--json", node=self.up[0]).stdout)

    def members(self):
        return {host["address"]: id for id, host in self.ask("status")["hosts"].items()}

    def listed(self):
        return {value["id"]: value for value in self.ask("ls", "--limit", "1000")["values"]}

    def keepers(self, id):
        """Waits until the value is on two hosts that are up."""

        def both():
            members, value = self.members(), self.listed().get(id)
            by_id = {members[node.listen]: node for node in self.up}
            ids = [value["owner"], *value["backups"]] if value else []
            if len(ids) == 2 and not value["under_replicated"] and set(ids) <= set(by_id):
                return [by_id[keeper] for keeper in ids]

        return eventually(both)

    def cut_off(self, *nodes):
        members = self.members()
        for node in nodes:
            self.up.remove(node)
            pause = self.stack.enter_context(contextlib.ExitStack())
            pause.enter_context(paused(node.pid))
            self.away.append((node, pause))
        for node in nodes:
            command("expel", members[node.listen], node=self.up[0])
        eventually(lambda: len(self.members()) == len(self.up))

    def bring_back_the_first(self):
        node, pause = self.away.pop(0)
        pause.close()
        eventually(lambda: node.listen in self.members())
        self.up.append(node)
        time.sleep(SETTLE_SECONDS)


@pytest.mark.parametrize("singly", [1, 2], ids=["three keepers", "four keepers"])
@pytest.mark.parametrize("first", [0, 1], ids=["owners first", "backups first"])
def test_only_the_tickets_that_had_not_ended_come_back(start, connect, first, singly):
    """The last two keepers go together. Those with the oldest tickets return first."""
    cluster = start(6, carry_limit=1)
    writer = connect(cluster.nodes[0])
    keepers_of = {}
    with contextlib.ExitStack() as stack:
        hosts = Absences(cluster, stack)
        for _ in range(18):
            saved = Saved.put(writer, MB // 8)
            with saved.handle:
                both = tuple(hosts.keepers(saved.handle.id))
                keepers_of.setdefault(both, []).append((saved, writer.dumps(saved.handle)))
        tickets = max(keepers_of.values(), key=len)
        others = [each for each in keepers_of.values() if each is not tickets]
        for _, ticket in sum(others, []):
            writer.cancel(ticket, timeout=10)
        watched, ended = tickets[0][0].handle.id, []
        for _ in range(singly):
            hosts.cut_off(hosts.keepers(watched)[first])
            hosts.keepers(watched)
            with moorings.connect(hosts.up[0].address) as worker:
                ended += [tickets.pop(), tickets.pop()]
                worker.loads(ended[-1][1], timeout=10).drop()
                worker.cancel(ended[-2][1], timeout=10)
        hosts.cut_off(*hosts.keepers(watched))
        while hosts.away:
            hosts.bring_back_the_first()
            assert not {saved.handle.id for saved, _ in ended} & set(hosts.listed())
    reader = connect(hosts.up[0])
    for saved, ticket in tickets:
        with reader.loads(ticket, timeout=10) as handle:
            Saved(handle, saved.seed).check()
    await_empty(reader)
    for _, ticket in ended:
        with pytest.raises(moorings.HandleExpired):
            reader.loads(ticket, timeout=10)


@pytest.mark.parametrize("half", [0, 1])
def test_a_containers_ticket_comes_back_whole_although_other_hosts_were_cut_off_too(
    start, connect, half
):
    """Half of the others go with its keepers. Those of its contents may be among them."""
    cluster = start(6, carry_limit=1)
    writer = connect(cluster.nodes[0])
    with contextlib.ExitStack() as stack:
        hosts = Absences(cluster, stack)
        for other in map(connect, cluster.nodes[1:] * 3):
            saved = Saved.put(other, MB // 8).hand(other, writer)
            with saved.handle, writer.put([saved.handle]) as container:
                both = hosts.keepers(container.id)
                if set(both) != set(hosts.keepers(saved.handle.id)):
                    ticket = writer.dumps(container)
                    break
        time.sleep(SETTLE_SECONDS)
        others = sorted(set(cluster.nodes) - set(both), key=lambda node: node.id)
        hosts.cut_off(*both, *others[half::2])
        time.sleep(SETTLE_SECONDS)
        while hosts.away:
            hosts.bring_back_the_first()
    reader = connect(hosts.up[0])
    with reader.loads(ticket, timeout=10) as container:
        (inner,) = container.fetch(timeout=10)
    with inner:
        Saved(inner, saved.seed).check()
    await_empty(reader)
