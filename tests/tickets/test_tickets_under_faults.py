"""Open tickets and nested handles when hosts go and return."""

import contextlib
import json
import time

import numpy as np
import pytest

import moorings
from support import (
    MB,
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
from support.faults import REPAIRED_BY_SECONDS, Saved, await_pools_only, keepers, pause, paused


def await_members(worker, hosts):
    eventually(lambda: len(worker.stats()["hosts"]) == hosts, REPAIRED_BY_SECONDS)


@pytest.mark.slow
@pytest.mark.parametrize("returning", [0, 1], ids=["owner", "backup"])
def test_a_container_that_only_an_open_ticket_holds_is_back_with_either_host(
    start, connect, returning
):
    """One of its contents has the same owner, and the other lies on hosts that stay."""
    cluster = start(6)
    writer = connect(cluster.nodes[0])
    others = [connect(node) for node in cluster.nodes[1:]]
    for other in others * 20:
        far, near = Saved.put(other, MB).hand(other, writer), Saved.put(writer, MB)
        with far.handle, near.handle, writer.put([far.handle, near.handle]) as container:
            away = keepers(container, cluster)
            if not set(keepers(far.handle, cluster)) & set(away):
                ticket = writer.dumps(container)
                break
    rest = [node for node in cluster.nodes if node not in away]
    reader = connect(rest[-1])
    time.sleep(SETTLE_SECONDS)
    with paused(*(node.pid for node in away)):
        await_members(reader, 4)
        with takes(at_most=5), pytest.raises(moorings.Unavailable):
            reader.loads(ticket, timeout=10)
        time.sleep(RECLAIM_SECONDS)
        away[1 - returning].kill()
    await_members(reader, 5)
    time.sleep(5)
    with reader.loads(ticket, timeout=10) as container:
        contents = container.fetch(timeout=10)
    time.sleep(SETTLE_SECONDS)
    for handle, saved in zip(contents, (far, near), strict=True):
        with handle:
            Saved(handle, saved.seed).check()
    await_empty(reader)
    await_pools_only(*rest, away[returning])


@pytest.mark.slow
def test_ls_shows_the_ticket_of_a_lost_container_and_cancelling_it_frees_the_contents(
    start, connect
):
    cluster = start(6)
    writer, *others = map(connect, cluster.nodes)
    for other in others * 20:
        far = Saved.put(other, MB).hand(other, writer)
        with far.handle, writer.put([far.handle]) as container:
            away = keepers(container, cluster)
            if not set(keepers(far.handle, cluster)) & set(away):
                writer.dumps(container)
                break
    node = next(node for node in cluster.nodes if node not in away)
    observer = connect(node)

    def listed(what):
        return json.loads(command("ls", "--json", node=node).stdout)[what]

    (before,) = listed("tickets")
    assert before["nbytes"] == MB + container.nbytes
    time.sleep(SETTLE_SECONDS)
    for lost in away:
        lost.kill()
    for lost in away:
        command("expel", lost.id, "--dead", node=node)
    await_members(observer, 4)
    assert [value["id"] for value in listed("values")] == [far.handle.id]
    assert [(t["id"], t["nbytes"]) for t in listed("tickets")] == [(before["id"], MB)]
    assert before["id"] == command("ls", node=node).stdout.splitlines()[-1].split()[0]

    eventually(lambda: observer.stats()["under_replicated"] == 0)
    command("cancel", before["id"], node=node)
    await_empty(observer)
    assert listed("tickets") == []


@pytest.mark.slow
@pytest.mark.parametrize("saw", ["a handle", "a fetch", "an open ticket"])
def test_contents_wait_for_no_host_that_is_done_with_their_container(start, connect, saw):
    """Each host but the keepers falls silent in turn, whichever the system may have relied on."""
    cluster = start(5, carry_limit=1)
    a = connect(cluster.nodes[0])
    tried = 0
    for bystander in cluster.nodes[1:]:
        visitor = connect(bystander)
        with a.put(bytes(MB)) as inner, a.put([inner]) as container:
            if bystander in keepers(inner, cluster) + keepers(container, cluster):
                continue
            inner.drop()
            if saw == "an open ticket":
                seen = visitor.loads(a.dumps(container))
            else:
                a.send(visitor.id, container)
                seen = visitor.recv(timeout=10).body
            if saw == "a fetch":
                seen.fetch()[0].drop()
            seen.drop()
            time.sleep(5)
            with paused(bystander.pid):
                container.drop()
                eventually(lambda: a.stats()["values"] == 0)
        tried += 1
        time.sleep(5)
    assert tried


def outlive_the_last_host(start, connect, survivor, ending, nested, is_in_time=False):
    """Of two hosts one is expelled, the other tries to end a ticket and dies. The first returns.

    Gives the cluster, a reader, that ticket, and a function that reads the value of another.
    """
    cluster = start(2)
    writer = connect(cluster.nodes[0])
    # A group that becomes empty needs its absent keeper no more, so each gets a value that stays.
    tickets, ballast = [], [writer.put(bytes(100_000))]
    for _ in range(2):
        saved = Saved.put(writer, 32 * MB)
        with saved.handle, writer.put([saved.handle]) as container:
            ballast.append(writer.put(bytes(100_000)))
            tickets.append(writer.dumps(container if nested else saved.handle))
    ended, unspent = tickets
    ballast = writer.dumps(ballast)
    last, away = cluster.nodes[survivor], cluster.nodes[1 - survivor]
    worker = connect(last)
    time.sleep(SETTLE_SECONDS)
    with paused(away.pid):
        await_members(worker, 1)
        if ending:
            with pytest.raises(moorings.Timeout):
                getattr(worker, ending)(ended, timeout=3)
        if not is_in_time:
            last.kill()
    if is_in_time:
        await_stats(worker, under_replicated=0)
        if ending == "cancel":
            worker.cancel(ended, timeout=10)
        else:
            with worker.loads(ended, timeout=10) as handle:
                # Keepers confirm in order, so this outwaits the load's cancel.
                worker.cancel(worker.dumps(handle, timeout=10), timeout=10)
    last.restart(repaired=False)
    reader = connect(last)
    await_members(reader, 2)
    time.sleep(5)

    def check_the_other():
        with reader.loads(unspent, timeout=10) as handle:
            Saved(handle.fetch(timeout=10)[0] if nested else handle, saved.seed).check()
        reader.cancel(ballast, timeout=10)

    return cluster, reader, ended, check_the_other


@pytest.mark.slow
@pytest.mark.parametrize("nested", [False, True], ids=["plain", "nested"])
@pytest.mark.parametrize("ending", ["cancel", "loads"])
@pytest.mark.parametrize("survivor", [0, 1], ids=["backup away", "owner away"])
def test_a_ticket_call_on_the_last_host_costs_the_expelled_one_nothing(
    start, connect, survivor, ending, nested
):
    """The call can't be confirmed, so the ticket and every value are back with the other host."""
    cluster, reader, kept, check_the_other = outlive_the_last_host(
        start, connect, survivor, ending, nested
    )
    with reader.loads(kept, timeout=10) as handle:
        assert (handle.fetch(timeout=10)[0] if nested else handle).fetch().nbytes == 32 * MB
    check_the_other()
    await_empty(reader)
    await_pools_only(*cluster.nodes)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("survivor", "ending", "nested"), [(0, "cancel", False), (1, "loads", True)]
)
def test_a_host_that_returns_before_the_last_one_dies_knows_which_ticket_has_ended(
    start, connect, survivor, ending, nested
):
    cluster, reader, ended, check_the_other = outlive_the_last_host(
        start, connect, survivor, ending, nested, is_in_time=True
    )
    with pytest.raises(moorings.HandleExpired):
        reader.loads(ended, timeout=10)
    check_the_other()
    await_empty(reader)
    await_pools_only(*cluster.nodes)


@pytest.mark.slow
@pytest.mark.parametrize(("survivor", "nested"), [(0, True), (1, False)])
def test_all_is_back_with_the_expelled_host_if_the_last_one_ended_no_ticket(
    start, connect, survivor, nested
):
    cluster, reader, kept, check_the_other = outlive_the_last_host(
        start, connect, survivor, None, nested
    )
    with reader.loads(kept, timeout=10) as handle:
        assert (handle.fetch(timeout=10)[0] if nested else handle).fetch().nbytes == 32 * MB
    check_the_other()
    await_empty(reader)
    await_pools_only(*cluster.nodes)


@pytest.mark.slow
@pytest.mark.parametrize("addressed", [False, True], ids=["open", "addressed"])
@pytest.mark.parametrize("silent", [0, 1], ids=["owner", "backup"])
def test_a_load_that_timed_out_may_be_tried_again(start, connect, silent, addressed):
    cluster = start(4)
    maker = connect(cluster.nodes[0])
    saved = Saved.put(maker, MB)
    both = keepers(saved.handle, cluster)
    reader = connect(next(node for node in cluster.nodes if node not in both))
    with saved.handle:
        ticket = maker.dumps(saved.handle, to=reader.id if addressed else None)
    time.sleep(SETTLE_SECONDS)
    handle = None
    with paused(both[silent].pid), contextlib.suppress(moorings.Timeout):
        handle = reader.loads(ticket, timeout=1)
    time.sleep(5)
    with handle or reader.loads(ticket, timeout=10) as handle:
        Saved(handle, saved.seed).check()
    await_empty(reader)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "nested"), [("open", False), ("open", True), ("addressed", True), ("reusable", True)]
)
def test_a_ticket_waits_for_no_host_but_those_that_are_documented(start, connect, kind, nested):
    """Each host falls silent in turn, but for the loader's and the two of each value."""
    cluster = start(7, carry_limit=1)
    maker = connect(cluster.nodes[0])
    inner = maker.put(bytes(MB))
    handle = maker.put([inner]) if nested else inner
    needed = keepers(handle, cluster) + (keepers(inner, cluster) if kind != "addressed" else [])
    del inner
    loaders_host, *bystanders = (node for node in cluster.nodes if node not in needed)
    loader = connect(loaders_host)
    terms = {"to": loader if kind == "addressed" else None, "reusable": kind == "reusable"}
    waited_for = []
    for bystander in bystanders:
        with paused(bystander.pid):
            try:
                loaded, cancelled = (maker.dumps(handle, **terms, timeout=8) for _ in range(2))
                loader.loads(loaded, timeout=8).drop()
                maker.cancel(cancelled, timeout=8)
            except moorings.Timeout:
                waited_for.append(bystander.id)
        time.sleep(SETTLE_SECONDS)
    assert not waited_for


# Open tickets while one keeper after another is cut off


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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
def test_an_operators_cancel_does_not_wait_for_other_tickets(start, connect):
    load = """
        import sys, threading
        import moorings

        worker = moorings.connect(sys.argv[1])
        handle = worker.put(bytes(100_000))

        def pass_on():
            while True:
                worker.loads(worker.dumps(handle)).drop()

        for _ in range(8):
            threading.Thread(target=pass_on).start()
        print()
    """
    nodes = start(6, memory="64MiB").nodes
    worker = connect(nodes[0])
    tickets = [worker.dumps(worker.put(bytes(100_000))) for _ in range(3)]
    listed = json.loads(command("ls", "--json", node=nodes[0]).stdout)["tickets"]
    with contextlib.ExitStack() as stack:
        for busy in [stack.enter_context(script(load, node.address)) for node in nodes]:
            assert busy.stdout.readline()
        for ticket in listed:
            command("cancel", ticket["id"], node=nodes[0])
    for ticket in tickets:
        with pytest.raises(moorings.HandleExpired):
            worker.loads(ticket)


# A lost value in a ticket takes no other with it.


def put_on(nodes, worker, backup, value):
    def attempt():
        handle = worker.put(value, to=backup.id)
        return [handle] if set(handle.hosts) == {node.id for node in nodes} else []

    return eventually(attempt)[0]


@pytest.mark.parametrize("reusable", [False, True])
def test_a_ticket_with_a_lost_value_still_gives_its_sound_one(start, connect, reusable):
    nodes = start(4, memory="64MiB").nodes
    maker, loader, third, fourth = map(connect, nodes)
    third.send(maker.id, put_on(nodes[2:], third, fourth, noise(MB)))
    handles = [maker.recv(timeout=10).body, put_on(nodes[:2], maker, loader, noise(MB, 1))]
    ticket = maker.dumps(handles, reusable=reusable)
    handles.clear() if reusable else maker.close()
    pause(nodes[2].pid, nodes[3].pid)
    for node in nodes[2:]:
        node.kill()
    for node in nodes[2:]:
        node.restart(repaired=False)
    loader.published()  # Its node catches up with the log.
    lost, sound = loader.loads(ticket, timeout=10)
    assert np.array_equal(sound.fetch(), noise(MB, 1))
    with sound, lost, pytest.raises(moorings.ValueLost):
        lost.fetch()
    maker.close()
    await_empty(loader)
