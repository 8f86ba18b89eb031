"""A cluster that is sized by the guide holds what the guide says, and says where its copies are."""

import contextlib

import pytest

import moorings
from support import MB, command, demand, eventually
from support.faults import declare_dead
from support.network import isolated
from support.open_bugs import must_not_raise, narrow_the_link_to, publish_on, start_in_turn

# The guide's example, at a thousandth of its size.
RANKS, STATES, STATE, MEMORY = 32, 3, bytes(200_000), (64 << 30) // 1000


def put(worker, value, **options):
    """A busy machine may use up the short timeout, which is not for want of room."""
    while True:
        with must_not_raise(moorings.StoreFull), contextlib.suppress(moorings.Timeout):
            return worker.put(value, timeout=5, **options)


def test_the_guides_example_fits_in_two_racks(start, connect):
    nodes = start_in_turn(start, [{"rack": rack} for rack in "a" * 8 + "b" * 8], memory=MEMORY)
    handles = [put(worker, STATE) for worker in list(map(connect, nodes)) * RANKS * STATES]
    assert all(len(handle.hosts) == 2 for handle in handles)


def test_even_puts_fit_in_hosts_that_joined_in_turn(start, connect):
    count, value = 120, bytes(MB // 4)
    # Its own values, and over half as much again as the mean of the backups.
    nodes = start_in_turn(start, [{}] * 8, memory=int(2.55 * count) * len(value))
    handles = [put(worker, value) for worker in list(map(connect, nodes)) * count]
    assert all(len(handle.hosts) == 2 for handle in handles)


def test_aimed_puts_leave_room_for_the_consumers_own(start, connect):
    analysis, *members = map(connect, start(8, memory=MEMORY).nodes)
    kept = []
    for _ in range(STATES):
        for member in members * RANKS:
            kept.append(member.put(STATE, to=analysis.id))
            member.send(analysis, kept[-1])
            with analysis.recv(timeout=30).body as handle:
                with must_not_raise(moorings.StoreFull):
                    assert handle.fetch() == STATE
        put(analysis, STATE).drop()


@pytest.mark.slow
@isolated
def test_status_says_when_one_rack_has_both_copies(start, connect, tmp_path):
    racks = [{"rack": rack} for rack in ["east", "west"] * 2]
    owner, backup, neighbour, slow = start_in_turn(start, racks, memory="512MiB")
    publish_on(owner, backup, "field", bytes(100 * MB))
    worker = connect(owner)
    handle = worker.lookup("field")
    narrow_the_link_to(slow, 16)
    backup.kill()
    declare_dead(backup.id, owner)
    eventually(lambda: {neighbour.id, slow.id} & set(handle.hosts), 150)
    eventually(lambda: not worker.stats()["under_replicated"], 100)
    status = command("status", node=owner).stdout
    if handle.hosts != [owner.id, neighbour.id]:
        # On a busy machine no host stands out as slow.
        assert "one rack" not in status
        return
    lines = status.splitlines()
    demand(any("rack" in line and ("cop" in line or "value" in line) for line in lines), status)
