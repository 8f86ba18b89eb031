"""What a caller is told once a keeper that was expelled has come back."""

import time

import pytest

import moorings
from faults import Saved, keepers, paused
from support import MB, SETTLE_SECONDS, await_empty, command, eventually

pytestmark = pytest.mark.slow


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
