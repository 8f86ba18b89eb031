"""After a recovery that may have lost a change, no answer is given until that is accepted."""

import contextlib
import time

import pytest

import moorings
from support import MB, SETTLE_SECONDS, await_stats, command
from support.faults import Saved, declare_dead, paused
from support.network import cut_off, heal, isolated
from support.recoveries import force_recovery

pytestmark = pytest.mark.slow

CHANGES = {
    "publish": lambda worker: worker.publish("state", 2, timeout=20),
    "unpublish": lambda worker: worker.unpublish("state", timeout=20),
    "take-over": lambda worker: moorings.connect(worker.address, name="member", replace=True),
}


def in_doubt():
    return pytest.raises(moorings.Unavailable, match="in doubt.*recover --accept")


@isolated
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_that_died_with_all_who_knew_of_it_leaves_no_wrong_answer(
    start, connect, tmp_path, change
):
    keeper, *others = start(3, voters=5, copies=1).nodes
    old, changer = connect(keeper, "member"), connect(others[0])
    old.publish("state", 1)
    spent = old.dumps(Saved.put(old, MB).handle)
    old.cancel(spent)
    await_stats(old, values=1)
    cut_off([keeper], others)
    CHANGES[change](changer)
    for node in others:
        node.kill()
    heal()
    force_recovery(keeper, without=others)

    for call in old.lookup, old.unpublish, old.published, lambda name: old.publish(name, 3):
        with in_doubt():
            call("state")
    with in_doubt():
        old.loads(spent)

    command("recover", "--accept", node=keeper)
    assert old.lookup("state") == 1
    with pytest.raises(moorings.HandleExpired):
        old.loads(spent)
    old.publish("state", 3, timeout=20)
    assert old.lookup("state") == 3


def test_a_confirmed_publish_outlives_all_hosts_but_a_backup_of_its_body(start, connect):
    nodes = start(3, voters=5, copies=3, expel_after=6).nodes
    publisher, (*others, keeper) = connect(nodes[0]), nodes
    for day in range(20):
        publisher.publish("state", day)
    with paused(*(node.pid for node in others)):
        for node in others:
            node.kill()
    force_recovery(keeper, without=others)
    command("recover", "--accept", node=keeper)
    # A ticket's load waits for a keeper that may be alive.
    for node in others:
        declare_dead(node.id, keeper)
    assert connect(keeper).lookup("state") == 19


@isolated
def test_a_recovery_beside_hosts_that_are_only_cut_off_gives_no_older_edition_on_either_side(
    start, connect, tmp_path
):
    lone, *others = start(3, voters=5, copies=1).nodes
    stale, worker = connect(lone), connect(others[0])
    stale.publish("state", 1)
    cut_off([lone], others)
    worker.publish("state", 2, timeout=20)
    force_recovery(lone, without=others)
    assert worker.lookup("state") == 2
    heal()
    time.sleep(2 * SETTLE_SECONDS)
    with in_doubt():
        stale.lookup("state")
    # The others may stop when they meet the new generation, but they never follow it.
    with contextlib.suppress(moorings.Unavailable):
        assert worker.lookup("state") == 2
    assert not any("has been recovered" in node.log.read_text() for node in others)
