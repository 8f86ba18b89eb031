"""A log whose leader is lost, whose voters are all away, or that is founded afresh."""

import contextlib
import os
import signal
import time

import pytest

import moorings
from moorings._launch._cluster import status_of
from support import MB, SETTLE_SECONDS, arbiter, await_empty, await_stats, eventually, noise, takes
from support.faults import EXPELLED_BY_SECONDS, Saved, Traffic, keepers, leader, paused
from support.open_bugs import begin

pytestmark = pytest.mark.slow

NAMES_WORK_AGAIN_SECONDS = 3


@pytest.mark.parametrize("loss", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_losing_the_leading_arbiter_of_three_under_load_costs_nothing(
    start, connect, tmp_path, loss
):
    with three_arbiters(tmp_path) as arbiters:
        join = ",".join(it.listen for it in arbiters)
        cluster = start(4, join=join)
        with Traffic(cluster.nodes):
            id = connect(cluster.nodes[1]).stats()["leader"]
            os.kill(next(it.pid for it in arbiters if it.id == id), loss)
            early = connect(cluster.nodes[0], "named-during-the-election")
            time.sleep(EXPELLED_BY_SECONDS + 5)
            connect(cluster.add_node()).send(early.name, "joined")
            assert early.recv(timeout=10).body == "joined"
        await_empty(early)
        assert (early.stats()["expelled"], len(early.stats()["hosts"])) == (0, 5)


@contextlib.contextmanager
def three_arbiters(folder):
    with contextlib.ExitStack() as stack:
        started = []
        for number in range(3):
            (place := folder / str(number)).mkdir()
            how = [f"--join={started[0].listen}"] if started else ["--found", "--voters=3"]
            started.append(stack.enter_context(arbiter(place, how=how)))
        ids = sorted(it.id for it in started)
        eventually(lambda: sorted(status_of(started[0])["voters"]) == ids)
        yield started


def test_names_work_soon_after_each_death_of_a_leader_that_is_a_host(start, connect):
    cluster = start(6, voters=5)
    for day in range(3):
        victim = leader(cluster)
        worker = connect(next(node for node in cluster.nodes if node is not victim))
        with Traffic([node for node in cluster.nodes if node is not victim][:3]):
            victim.kill()
            with takes(at_most=NAMES_WORK_AGAIN_SECONDS):
                connect(cluster.nodes[cluster.nodes.index(victim) - 1], f"day {day}")
        worker.publish(f"day/{day}", day, timeout=10)
        victim.restart(repaired=False)
        await_stats(worker, under_replicated=0)
    assert [worker.lookup(f"day/{day}") for day in range(3)] == [0, 1, 2]


def test_with_no_leader_a_put_goes_round_any_number_of_dead_backups(start, connect):
    cluster = start(7, expel_after=120)
    writer = connect(cluster.nodes[0])
    saved = writer.put(noise(MB))
    with paused(cluster.arbiter.pid):
        for _ in cluster.nodes[2:]:
            keepers(saved, cluster)[1].kill()
            saved = writer.put(noise(MB), timeout=3)


def test_a_value_that_was_saved_without_the_log_outlives_its_owner(start, connect):
    cluster = start(9, expel_after=120)
    workers = {node.id: connect(node) for node in cluster.nodes}
    owner, data = cluster.nodes[0], noise(MB)
    saved = workers[owner.id].put(data)
    with paused(cluster.arbiter.pid):
        for _ in range(3):
            keepers(saved, cluster)[1].kill()
            saved = workers[owner.id].put(data, timeout=20)
        kept_by = keepers(saved, cluster)
        first, second, *_ = (
            workers[it.id] for it in cluster.nodes if it.running and it not in kept_by
        )
        early, late = (workers[owner.id].dumps(saved) for _ in range(2))
        loaded = first.loads(early, timeout=20)
        owner.kill()
        assert bytes(loaded.fetch(timeout=20)) == bytes(data)
        loaded.drop()
    loaded = second.loads(late, timeout=30)
    assert bytes(loaded.fetch(timeout=20)) == bytes(data)
    eventually(lambda: all(node.running for node in keepers(loaded, cluster)), 60)


@contextlib.contextmanager
def ticket_of_an_unrecorded_group(start, connect, tmp_path):
    with three_arbiters(tmp_path) as arbiters, contextlib.ExitStack() as pause:
        cluster = start(9, join=",".join(it.listen for it in arbiters))
        workers = {node.id: connect(node) for node in cluster.nodes}
        owner, data = cluster.nodes[0], noise(MB)
        opener, writer = owner.id, workers[owner.id]
        saved, leading = writer.put(data), eventually(lambda: writer.stats()["leader"])
        # A leader that was only paused would find the request for the record when it woke.
        with paused(*(it.pid for it in arbiters if it.id != leading)):
            eventually(lambda: writer.stats()["leader"] is None)
            for _ in range(3):
                keepers(saved, cluster)[1].kill()
                saved = writer.put(data, timeout=20)
            kept_by, ticket = keepers(saved, cluster), writer.dumps(saved)
            pause.enter_context(paused(kept_by[1].pid))
            owner.kill()
        loader = next(workers[it.id] for it in cluster.nodes if it.running and it not in kept_by)
        owner.restart(repaired=False)
        eventually(lambda: opener not in loader.stats()["hosts"], 30)
        yield loader, ticket, data, pause
    # With the arbiters gone, they would try for a minute to hand their values over.
    for node in cluster.nodes:
        node.kill()


def test_a_cancel_waits_for_the_record_of_a_group_whose_opener_has_gone(start, connect, tmp_path):
    with ticket_of_an_unrecorded_group(start, connect, tmp_path) as (worker, ticket, _, pause):
        cancelling = begin(lambda: worker.cancel(ticket, timeout=60))
        time.sleep(0.5)
        pause.close()
        cancelling.result()


def test_a_load_waits_for_the_record_of_a_group_whose_opener_has_gone(start, connect, tmp_path):
    with ticket_of_an_unrecorded_group(start, connect, tmp_path) as (loader, ticket, data, pause):
        with takes(0.9, 30), pytest.raises((moorings.Timeout, moorings.Unavailable)):
            loader.loads(ticket, timeout=1)
        pause.close()
        assert bytes(loader.loads(ticket, timeout=60).fetch(timeout=20)) == bytes(data)


def test_the_arbiter_may_be_away_for_a_minute_and_come_back(start, connect):
    cluster = start(3)
    a, b = connect(cluster.nodes[0], "a"), connect(cluster.nodes[2], "b")
    saved = Saved.put(a, MB).hand(a, b)
    with paused(cluster.arbiter.pid):
        with Traffic(cluster.nodes):
            pass
        time.sleep(60)
    saved.check()
    a.send("b", "still here")
    assert b.recv(timeout=10).body == "still here"
    assert (b.stats()["expelled"], len(b.stats()["hosts"])) == (0, 3)


def test_ids_and_tickets_do_not_recur_in_a_new_cluster_with_the_same_secret(
    start, connect, tmp_path
):
    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text(os.urandom(32).hex())
    ids, tickets = [], []
    for _ in range(2):
        cluster = start(2, secret_file=secret)
        worker = connect(cluster.nodes[0])
        handle = worker.put(noise(MB), timeout=10)
        ids += [worker.id, handle.id]
        fresh = worker.dumps(handle)
        handle.drop()
        for ticket in tickets:
            with pytest.raises(moorings.Error):
                worker.loads(ticket, timeout=10).fetch(timeout=10)
            with contextlib.suppress(moorings.Error):
                worker.cancel(ticket, timeout=10)
            time.sleep(SETTLE_SECONDS)
            assert worker.loads(fresh, timeout=10).fetch(timeout=10).nbytes == MB
        tickets.append(fresh)
        cluster.close()
    assert len(set(ids)) == len(ids), ids
