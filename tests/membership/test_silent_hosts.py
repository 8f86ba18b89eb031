"""Hosts that fall silent, die and return: what programs get, and what operators are told."""

import contextlib
import json
import os
import pickle
import signal
import subprocess
import time

import psutil
import pytest
import recovery

import moorings
from membership.test_suspension import SLEEPER
from support import (
    MB,
    MOORINGS,
    SETTLE_SECONDS,
    WARM_POOL_BYTES,
    WrongAnswer,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    script,
    shared_bytes,
    takes,
)
from support.faults import Saved, await_pools_only, declare_dead, keepers, paused
from support.open_bugs import publish_on

EXPEL_AFTER_SECONDS = 6
# The target is 5 s and the time to copy a group. The rest is for a busy machine.
TICKET_WAIT_SECONDS = 8


def ask(node, *words):
    return json.loads(command(*words, "--json", node=node).stdout)


class Stranded:
    """A value that two hosts hold, neither of which keeps it, and an open ticket for it."""

    def __init__(self, cluster, connect):
        writer = connect(cluster.nodes[0])
        saved = Saved.put(writer, MB)
        self.keepers = keepers(saved.handle, cluster)
        self.node, other, *_ = (node for node in cluster.nodes if node not in self.keepers)
        self.reader, self.other = connect(self.node, "reader"), connect(other, "other")
        self.ticket = writer.dumps(saved.handle)
        writer.send(self.other.id, saved.handle)
        self.others_handle = self.other.recv(timeout=10).body
        self.saved = saved.hand(writer, self.reader)
        self.id = self.saved.handle.id
        time.sleep(SETTLE_SECONDS)

    def assert_calls_raise(self, error, timeout=10):
        handle = self.saved.handle
        for call in (
            lambda: handle.fetch(timeout=timeout),
            lambda: handle.fetch_rows(0, 10, timeout=timeout),
            lambda: self.other.loads(self.ticket, timeout=timeout),
        ):
            with pytest.raises(error):
                call()

    def assert_operators_see(self, state):
        stats = self.reader.stats()
        counts = {"values": 0, "unavailable": 0, "lost": 0, state: 1}
        assert {key: stats[key] for key in counts} == counts
        assert f"1 {state}" in command("status", node=self.node).stdout
        assert ask(self.node, "ls")[state] == [self.id]
        why = command("why", self.id, node=self.node).stdout
        assert f"is {state}" in why and "freed" not in why
        assert self.reader.id in why and self.other.id in why

    def assert_is_back(self):
        await_stats(self.reader, values=1, unavailable=0, lost=0, under_replicated=0, absent={})
        with self.saved.handle, self.others_handle, self.other.loads(self.ticket) as loaded:
            self.saved.check()
            Saved(loaded, self.saved.seed).check()
        await_empty(self.reader)


# Both keepers


@pytest.mark.slow
def test_a_value_whose_keepers_are_cut_off_is_unavailable_and_then_whole(start, connect):
    with recovery.Network(start, 5, expel_after=60) as network:
        value = Stranded(network.cluster, connect)
        with network.cut_off(*value.keepers):
            value.assert_operators_see("unavailable")
            for _ in range(EXPEL_AFTER_SECONDS // 2):
                value.assert_calls_raise(moorings.Unavailable, timeout=1)
        value.assert_is_back()


@pytest.mark.slow
def test_keepers_that_reach_only_the_arbiter_are_expelled_and_return_with_the_value(start, connect):
    with recovery.Network(start, 5, expel_after=EXPEL_AFTER_SECONDS) as network:
        value = Stranded(network.cluster, connect)
        worker = connect(value.keepers[0])
        lone = Saved.put(value.reader, MB).hand(value.reader, worker)
        with network.cut_off(*value.keepers):
            for _ in range(EXPEL_AFTER_SECONDS // 2):
                value.assert_calls_raise(moorings.Unavailable, timeout=1)
            eventually(lambda: len(value.reader.stats()["hosts"]) == 3)
            with pytest.raises(moorings.Expelled):
                lone.check()
            await_stats(value.reader, values=0, handles=2)
            value.assert_operators_see("unavailable")
            time.sleep(SETTLE_SECONDS)
            assert len(value.reader.stats()["hosts"]) == 3, "they have joined again"
        value.assert_is_back()


@pytest.mark.slow
def test_a_value_whose_keepers_are_expelled_is_unavailable_and_then_whole(start, connect):
    value = Stranded(start(5, expel_after=EXPEL_AFTER_SECONDS), connect)
    (ticket,) = ask(value.node, "ls")["tickets"]
    with paused(*(node.pid for node in value.keepers)):
        value.assert_operators_see("unavailable")
        for worker in (value.reader, value.other):
            while len(worker.stats()["hosts"]) > 3:
                value.assert_calls_raise(moorings.Unavailable, timeout=1)
        with takes(at_most=3):
            value.assert_calls_raise(moorings.Unavailable)
        value.assert_operators_see("unavailable")
        absent = value.reader.stats()["absent"]
        assert {id: it["address"] for id, it in absent.items() if it["down_groups"]} == {
            node.id: node.listen for node in value.keepers
        }
        for flags in ([], ["--json"]):
            refusal = command("cancel", ticket["id"], *flags, node=value.node, check=False)
            assert refusal.returncode != 0 and "may still be kept" in refusal.stderr
    value.assert_is_back()


@pytest.mark.slow
def test_a_pickle_whose_second_handle_is_unavailable_keeps_both_for_a_retry_of_its_use(
    start, connect
):
    cluster = start(5, expel_after=EXPEL_AFTER_SECONDS)
    second = Saved.put(connect(cluster.nodes[0]), MB)
    away = keepers(second.handle, cluster)
    here, beside, _ = (node for node in cluster.nodes if node not in away)
    neighbour, loader = connect(beside), connect(here)
    first = Saved.put(loader, MB, to=neighbour)
    while set(keepers(first.handle, cluster)) & set(away):
        first = Saved.put(loader, MB, to=neighbour)
    with first.handle, second.handle:
        data = pickle.dumps([first.handle, second.handle])
    with paused(*(node.pid for node in away)):
        loaded = pickle.loads(data)
        with pytest.raises(moorings.Unavailable):
            loaded[1].fetch()
    time.sleep(SETTLE_SECONDS)
    await_stats(loader, values=2, unavailable=0, absent={})
    for handle, saved in zip(loaded, (first, second), strict=True):
        with handle:
            Saved(handle, saved.seed).check()
    await_empty(loader)


@pytest.mark.slow
@pytest.mark.parametrize("news", ["restart", "dead members", "dead absent keepers"])
def test_a_value_is_lost_only_once_both_keepers_are_known_to_be_dead(start, connect, news):
    value = Stranded(start(5), connect)
    for node in value.keepers:
        node.kill()
    for node in value.keepers if news == "dead absent keepers" else []:
        command("expel", node.id, node=value.node)
    for node in value.keepers:
        value.assert_calls_raise(moorings.Unavailable, timeout=1)
        value.assert_operators_see("unavailable")
        if news == "restart":
            node.restart(repaired=False)
        else:
            said = command("expel", node.id, "--dead", node=value.node).stdout
            assert ("are lost with it" in said) == (node is value.keepers[-1])
    for worker in (value.reader, value.other):
        await_stats(worker, lost=None, lost_at_least=1, absent={})
    command("recover", "--accept", node=value.node)
    with takes(at_most=3):
        value.assert_calls_raise(moorings.ValueLost)
    value.assert_operators_see("lost")
    value.saved.handle.drop()
    value.others_handle.drop()
    await_stats(value.reader, lost=0, handles=0)


@pytest.mark.slow
def test_a_host_that_answers_cannot_be_called_dead(cluster, a):
    refusal = command("expel", cluster.nodes[0].id, "--dead", node=cluster.nodes[1], check=False)
    assert refusal.returncode != 0 and "is not dead" in refusal.stderr
    assert a.put(b"still here").fetch() == b"still here"


@pytest.mark.slow
def test_three_copies_survive_two_deaths_at_once(start, connect):
    cluster = start(5, copies=3)
    reader = connect(cluster.nodes[4])
    writers = [connect(node) for node in cluster.nodes[:4]]
    held = [Saved.put(writer, MB).hand(writer, reader) for writer in writers * 6]
    kept_by = [keepers(saved.handle, cluster) for saved in held]
    assert {len(set(nodes)) for nodes in kept_by} == {3}
    doomed = [node for node in kept_by[0] if node is not cluster.nodes[4]][:2]
    ticket = reader.dumps(held[0].handle)
    with paused(*(node.pid for node in doomed)):
        for node in doomed:
            node.kill()
    for saved in held:
        saved.check()
    Saved(reader.loads(ticket, timeout=20), held[0].seed).check()
    await_stats(reader, values=len(held), under_replicated=0, unavailable=0, lost=0)
    assert not any(set(doomed) & set(keepers(saved.handle, cluster)) for saved in held)


@pytest.mark.slow
@pytest.mark.parametrize("launcher", [["up"], ["run", "--", "sleep", "100"]], ids=["up", "run"])
def test_a_launcher_says_that_a_node_which_has_ended_is_dead(launcher, tmp_path_factory):
    folder = tmp_path_factory.mktemp("l")
    words = [MOORINGS, launcher[0], "--hosts=3", "--copies=1", *launcher[1:]]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(words, env=os.environ | {"TMPDIR": folder}))
        stack.callback(process.terminate)
        eventually(lambda: len(list(folder.glob("*/node-*.sock"))) == 3, 60)
        first, second, _ = sorted(map(str, folder.glob("*/node-*.sock")))
        writer, reader = (stack.enter_context(moorings.connect(s)) for s in (first, second))
        saved = Saved.put(writer, MB).hand(writer, reader)
        (node,) = (p for p in psutil.Process(process.pid).children(True) if first in p.cmdline())
        node.send_signal(signal.SIGKILL)
        with takes(at_most=10), pytest.raises(moorings.ValueLost):
            saved.check(timeout=20)


# One keeper


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["killed", "paused"])
@pytest.mark.parametrize("role", [0, 1], ids=["owner", "backup"])
def test_a_silent_hosts_values_are_counted_once_and_as_short_of_a_backup(
    start, connect, role, fault
):
    """With two hosts nothing can be repaired, so every look finds the same."""
    cluster = start(2)
    silent, well = cluster.nodes[role], cluster.nodes[1 - role]
    writer, reader = connect(cluster.nodes[0]), connect(well, "reader")
    held = [Saved.put(writer, MB).hand(writer, reader) for _ in range(5)]
    reader.dumps(held[0].handle)
    await_stats(reader, values=5, under_replicated=0)
    with paused(silent.pid):
        if fault == "killed":
            silent.kill()
        stats = reader.stats()
        assert (stats["values"], stats["under_replicated"], stats["unavailable"]) == (5, 5, 0)
        assert "5 values short of a backup" in command("status", node=well).stdout
        listed = ask(well, "ls")
        assert sorted(v["id"] for v in listed["values"]) == sorted(s.handle.id for s in held)
        for value in listed["values"]:
            assert value["under_replicated"] and value["silent_keepers"] == [silent.id]
        assert len(listed["tickets"]) == 1
        assert f"({silent.id})" in command("ls", node=well).stdout
        why = command("why", held[0].handle.id, node=well).stdout
        assert all(words in why for words in (reader.id, "open ticket", f"from {silent.id}"))
        command("expel", silent.id, node=well)
        await_stats(reader, values=5, under_replicated=5)
        assert list(reader.stats()["absent"]) == [silent.id]
        assert "absent" in command("status", node=well).stdout


@pytest.mark.slow
def test_every_value_is_counted_once_all_through_repairs_and_returns(start, connect):
    cluster = start(5)
    reader = connect(cluster.nodes[0])
    writers = [connect(node) for node in cluster.nodes]
    held = [Saved.put(writer, MB).hand(writer, reader) for writer in writers * 9]

    def count_for(seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            assert reader.stats()["values"] == len(held)

    with paused(cluster.nodes[1].pid):
        count_for(6)
    count_for(3)
    cluster.nodes[2].kill()
    count_for(6)
    await_stats(reader, values=len(held), under_replicated=0, repairs=[])


@pytest.mark.slow
def test_status_shows_a_repair_that_waits_for_room(start, connect):
    cluster = start(2)
    owner = connect(cluster.nodes[0])
    saved = Saved.put(owner, 32 * MB)
    small = cluster.add_node(memory=8 * MB)
    cluster.nodes[1].kill()
    repair = (cluster.nodes[0].id, small.id)
    eventually(lambda: repair in [(r["from"], r["to"]) for r in owner.stats()["repairs"]])
    assert "repairs under way: {} to {}".format(*repair) in command("status", node=small).stdout
    assert owner.stats()["under_replicated"] == 1
    saved.check()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["paused", "expelled", "cut off"])
def test_a_host_that_returns_after_being_replaced_gives_its_memory_back(start, connect, fault):
    with recovery.Network(start, 4, expel_after=60) as network:
        cluster = network.cluster
        away, reader = cluster.nodes[3], connect(cluster.nodes[0])
        writers = [connect(node) for node in cluster.nodes]
        held = [Saved.put(writer, 4 * MB).hand(writer, reader) for writer in writers * 9]
        assert shared_bytes(away) > 2 * WARM_POOL_BYTES
        with network.cut_off(away) if fault == "cut off" else paused(away.pid):
            if fault == "expelled":
                command("expel", away.id, node=cluster.nodes[0])
            eventually(lambda: reader.stats()["under_replicated"] == 0, 25)
        await_pools_only(away)
        assert writers[3].alive == (fault != "expelled")
        for saved in held:
            saved.check()
        del held, saved
        await_empty(reader)


# The figures of bench/recovery.py


@pytest.mark.slow
@pytest.mark.parametrize("fault", recovery.FAULTS)
def test_no_ticket_call_between_the_others_waits_long_for_a_failed_host(start, fault):
    waits = recovery.ticket_waits(start, fault, 32 * MB)["longest_wait_s"]
    assert max(waits.values()) <= TICKET_WAIT_SECONDS, waits
    # Less than it takes to notice the fault, so these did not wait for that.
    assert max(waits["plain, neither"], waits["container, neither"]) < 2, waits


@pytest.mark.slow
def test_a_host_and_its_backup_may_die_ten_seconds_apart(start):
    figures = recovery.two_deaths(start, 64 * MB)
    assert figures["kept_by_both"] > 0 and figures["lost"] == 0


# What a caller is told once a keeper that was expelled has come back


@pytest.mark.slow
@pytest.mark.parametrize("holder", ["worker", "open ticket"])
@pytest.mark.parametrize("returning", [0, 1], ids=["owner", "backup"])
def test_a_value_is_never_called_lost_while_a_member_has_it(start, connect, returning, holder):
    """The first keeper is expelled and back before the second is expelled."""
    cluster = start(6)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, MB)
    hosts = keepers(saved.handle, cluster)
    back, last = hosts[returning], hosts[1 - returning]
    well = next(node for node in reversed(cluster.nodes) if node not in hosts)
    reader = connect(well)
    if holder == "worker":
        saved = saved.hand(writer, reader)
    else:
        with saved.handle:
            ticket = writer.dumps(saved.handle)
    time.sleep(SETTLE_SECONDS)
    with paused(last.pid):
        with paused(back.pid):
            command("expel", back.id, node=well)
        eventually(lambda: rejoined(reader, cluster))
        time.sleep(SETTLE_SECONDS)
        command("expel", last.id, node=well)
        if holder == "open ticket":
            saved = Saved(reader.loads(ticket, timeout=10), saved.seed)
        with saved.handle:
            saved.check()
        last.kill()
    await_empty(reader)


@pytest.mark.slow
@pytest.mark.parametrize("returning", [0, 1], ids=["owner", "backup"])
def test_a_returned_copy_is_fetched_while_the_other_keeper_is_silent(start, connect, returning):
    cluster = start(6)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, MB)
    hosts = keepers(saved.handle, cluster)
    back, last = hosts[returning], hosts[1 - returning]
    well = next(node for node in reversed(cluster.nodes) if node not in hosts)
    reader = connect(well)
    saved = saved.hand(writer, reader)
    time.sleep(SETTLE_SECONDS)
    with paused(last.pid):
        with paused(back.pid):
            command("expel", back.id, node=well)
        eventually(lambda: rejoined(reader, cluster))
        with saved.handle:
            saved.check()
    await_empty(reader)


@pytest.mark.slow
@pytest.mark.parametrize("first", [1, 2], ids=["keeper first", "third host first"])
@pytest.mark.parametrize("third", range(4))
def test_ended_tickets_have_expired_once_a_keeper_is_back_although_a_third_host_was_lost(
    start, connect, third, first
):
    """Any host may be named as the dead one's successor, and never hear of it."""
    cluster = start(6)
    with connect(cluster.nodes[0]).put(bytes(MB // 8)) as handle:
        lost = keepers(handle, cluster)
    others = sorted(set(cluster.nodes) - set(lost), key=lambda node: node.id)
    lost.append(others.pop(third))
    well = others[0]
    tickets = []
    for worker in map(connect, lost):
        for _ in range(6):
            with worker.put(bytes(MB // 8)) as handle:
                tickets.append(worker.dumps(handle))
            worker.cancel(tickets[-1])
    reader = connect(well)
    await_empty(reader)
    with paused(lost[1].pid, lost[2].pid):
        lost[0].kill()
        for node in (lost[0], lost[first], lost[3 - first]):
            command("expel", node.id, node=well)
            time.sleep(1)
    eventually(lambda: len(rejoined(reader, cluster)) == 2)
    for ticket in tickets:
        eventually(lambda ticket=ticket: has_expired(reader, ticket))


def has_expired(worker, ticket):
    with pytest.raises((moorings.HandleExpired, moorings.ValueLost)) as refusal:
        worker.loads(ticket, timeout=10)
    return refusal.type is moorings.HandleExpired


def rejoined(worker, cluster):
    """A host that was expelled has a new id."""
    return set(worker.stats()["hosts"]) - {node.id for node in cluster.nodes}


# A host falls silent just before another is expelled, and so may be named as a new backup

# What promise 1 allows, and half of the time until the silent host is expelled too.
NEW_BACKUP_SECONDS = 15
PUTS_ON_EACH_HOST = 9  # enough for each of its backups to get some


def open_tickets(cluster, connect, lost, apart_from):
    """For values that `lost` keeps: the other keeper, the id, the seed and the only holder."""
    made = []
    for node in cluster.nodes:
        worker = connect(node)
        for _ in range(PUTS_ON_EACH_HOST):
            saved = Saved.put(worker, MB // 4)
            with saved.handle as handle:
                hosts = set(keepers(handle, cluster))
                if lost in hosts and apart_from not in hosts:
                    (other,) = hosts - {lost}
                    made.append((other, handle.id, saved.seed, worker.dumps(handle)))
    time.sleep(SETTLE_SECONDS)
    return made


def with_two_copies(asked, apart_from):
    listed = json.loads(command("ls", "--json", "--limit", "1000", node=asked).stdout)["values"]
    return {
        value["id"]
        for value in listed
        if not value["under_replicated"] and not apart_from & {value["owner"], *value["backups"]}
    }


@pytest.mark.slow
@pytest.mark.parametrize("silent_index", range(1, 5))
def test_values_get_their_second_copy_and_tickets_load_while_it_is_silent(
    start, connect, silent_index
):
    """Any host may be the one that is named, so each has its turn."""
    cluster = start(5)
    lost, silent = cluster.nodes[0], cluster.nodes[silent_index]
    well = [node for node in cluster.nodes if node not in (lost, silent)]
    made = open_tickets(cluster, connect, lost, apart_from=silent)
    ids = {id for _, id, _, _ in made}
    assert ids
    readers = {node: connect(node) for node in well}
    lost.kill()
    with paused(silent.pid):
        command("expel", lost.id, node=well[0])  # so that it surely comes just after the pause
        eventually(
            lambda: ids <= with_two_copies(well[0], {lost.id, silent.id}), NEW_BACKUP_SECONDS
        )
        loaded = []
        for keeper, _, seed, ticket in made:
            reader = next(reader for node, reader in readers.items() if node is not keeper)
            loaded.append((keeper, Saved(reader.loads(ticket, timeout=5), seed)))
    for keeper, saved in loaded:
        with paused(keeper.pid), saved.handle:  # only the new copy can answer
            saved.check()
    await_empty(readers[well[0]])


# Silence, and what it puts out of reach, is counted in full.


def test_a_lost_value_that_only_an_open_ticket_holds_makes_the_count_unknown(start, connect):
    here, *keepers = start(3).nodes
    worker = connect(here)
    publish_on(*keepers, "field", bytes(MB))
    with worker.lookup("field") as handle:
        worker.dumps(handle)
    worker.unpublish("field")
    await_stats(worker, values=1, handles=0, lost=0)
    with paused(*(node.pid for node in keepers)):
        for node in keepers:
            node.kill()
    for node in keepers:
        declare_dead(node.id, here)
    assert worker.stats().items() >= {"lost": None, "lost_at_least": 0}.items()
    assert "unknown (at least 0) lost" in command("status", node=here).stdout
    command("recover", "--accept", node=here)
    assert worker.stats()["lost"] == 0


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 800")
def test_a_worker_is_expelled_though_its_lone_node_was_stopped_for_part_of_its_pause(start):
    (node,) = start(1, expel_after=10, copies=1).nodes
    with script(SLEEPER, node.address) as worker:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            time.sleep(2)
            with paused(node.pid):
                time.sleep(8)
            time.sleep(2)
        said, _ = worker.communicate("\n")
    demand(said != "100000\n", "its handle works after a pause of 12 s")
    assert said == "expelled\n"
