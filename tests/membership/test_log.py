"""The log goes on after the losses of voters that it should survive, and says when it can't."""

import contextlib
import ctypes
import json
import os
import re
import signal
import subprocess
import threading
import time
import types
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from membership.test_founding import Node, found
from moorings._launch._cluster import status_of
from support import (
    MB,
    MOORINGS,
    SETTLE_SECONDS,
    arbiter,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    is_gone,
    noise,
    takes,
)
from support.faults import (
    EXPELLED_BY_SECONDS,
    Estate,
    Saved,
    Traffic,
    control_thread,
    keepers,
    leader,
    loop_slowed,
    pause,
    paused,
)
from support.network import cut_off, heal, isolated
from support.open_bugs import begin, must_not_raise, side_by_side
from support.recoveries import force_recovery

NAMES_WORK_AGAIN_SECONDS = 3


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
def test_with_no_leader_a_put_goes_round_any_number_of_dead_backups(start, connect):
    cluster = start(7, expel_after=120)
    writer = connect(cluster.nodes[0])
    saved = writer.put(noise(MB))
    with paused(cluster.arbiter.pid):
        for _ in cluster.nodes[2:]:
            keepers(saved, cluster)[1].kill()
            saved = writer.put(noise(MB), timeout=3)


@pytest.mark.slow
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


@pytest.mark.slow
def test_a_cancel_waits_for_the_record_of_a_group_whose_opener_has_gone(start, connect, tmp_path):
    with ticket_of_an_unrecorded_group(start, connect, tmp_path) as (worker, ticket, _, pause):
        cancelling = begin(lambda: worker.cancel(ticket, timeout=60))
        time.sleep(0.5)
        pause.close()
        cancelling.result()


@pytest.mark.slow
def test_a_load_waits_for_the_record_of_a_group_whose_opener_has_gone(start, connect, tmp_path):
    with ticket_of_an_unrecorded_group(start, connect, tmp_path) as (loader, ticket, data, pause):
        with takes(0.9, 30), pytest.raises((moorings.Timeout, moorings.Unavailable)):
            loader.loads(ticket, timeout=1)
        pause.close()
        assert bytes(loader.loads(ticket, timeout=60).fetch(timeout=20)) == bytes(data)


@pytest.mark.slow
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


@pytest.mark.slow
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


# Hosts that vote: their deaths, pauses and restarts, and recovery when most are lost.


def voters_of(cluster, asked=None):
    ids = status_of(asked or cluster.nodes[-1])["voters"]
    return [node for node in cluster.nodes if node.id in ids]


def await_voters(asked, nodes):
    expected = sorted(node.id for node in nodes)
    eventually(
        lambda: sorted(status_of(asked)["voters"]) == expected, explain=lambda: status_of(asked)
    )


def others(cluster, *left_out):
    return [node for node in cluster.nodes if node.running and node not in left_out]


@pytest.mark.slow
def test_two_voters_of_five_that_die_at_once_are_replaced_under_load(start, connect):
    cluster = start(7, voters=5)
    first = leader(cluster)
    second = next(node for node in voters_of(cluster) if node is not first)
    spared = others(cluster, first, second)
    worker = connect(spared[0])
    worker.publish("before", 1, timeout=10)
    with Traffic(spared):
        first.kill()
        second.kill()
        with takes(at_most=NAMES_WORK_AGAIN_SECONDS):
            connect(spared[1], "after")
        await_voters(spared[0], spared)
    assert "before" in worker.published(timeout=10)


@pytest.mark.slow
def test_a_paused_leader_is_replaced_and_wakes_to_the_names_made_meanwhile(start, connect):
    cluster = start(6, voters=5)
    sleeper = leader(cluster)
    awake = others(cluster, sleeper)
    reader, writer = connect(sleeper), connect(awake[0])
    writer.publish("step", 1, timeout=10)
    assert reader.lookup("step", timeout=10) == 1
    with Traffic(awake), paused(sleeper.pid):
        with takes(at_most=NAMES_WORK_AGAIN_SECONDS):
            connect(awake[1], "meanwhile")
        writer.publish("step", 2, timeout=20)
        await_voters(awake[0], awake)
    assert reader.lookup("step", timeout=10) == 2
    assert reader.stats()["expelled"] == 0


@pytest.mark.slow
@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
@pytest.mark.parametrize("hosts", [2, 3, 6])
def test_every_host_is_restarted_in_turn_with_nothing_lost(start, connect, hosts, how):
    cluster = start(hosts, voters=5)
    for turn, node in enumerate(cluster.nodes):
        worker = connect(cluster.nodes[turn - 1])
        worker.publish(f"turn/{turn}", turn, timeout=10)
        await_stats(worker, under_replicated=0)
        os.kill(node.pid, how)
        eventually(lambda node=node: is_gone(node.pid))
        node.restart(repaired=False)
        assert len(voters_of(cluster, node)) == min(hosts, 5)
        await_stats(worker, under_replicated=0)
    worker = connect(cluster.nodes[0])
    assert [worker.lookup(f"turn/{turn}", timeout=10) for turn in range(hosts)] == [*range(hosts)]
    assert not status_of(cluster.nodes[0])["in_doubt"]


@pytest.mark.slow
def test_a_leader_that_is_stopped_hands_over_without_an_election(start, connect):
    cluster = start(3, voters=5)
    victim = leader(cluster)
    left = others(cluster, victim)
    os.kill(victim.pid, signal.SIGTERM)
    eventually(lambda: is_gone(victim.pid))
    status = status_of(left[0])
    assert status["leader"] in [node.id for node in left]
    assert sorted(status["voters"]) == sorted(node.id for node in left)


@pytest.mark.slow
def test_recover_brings_back_what_has_a_live_keeper_after_most_voters_are_lost(start, connect):
    cluster = start(6, voters=5, copies=4)
    lost = voters_of(cluster)[:3]
    left = others(cluster, *lost)
    worker = connect(left[0], "survivor")
    saved = [Saved.put(worker, MB) for _ in range(8)]
    worker.publish("kept", 7, timeout=10)
    for node in lost:
        node.kill()
    ids = [node.id for node in lost]

    refused = command(
        "recover", "--force", "--without", ",".join(ids[:2]), node=left[0], check=False
    )
    assert refused.returncode != 0
    assert f"no answer from {ids[2]}" in refused.stderr
    refused = command(
        "recover", "--without", ",".join([*ids, left[1].id]), node=left[0], check=False
    )
    assert f"{left[1].id} answers" in refused.stderr
    assert status_of(left[0])["leader"] is None

    command("recover", "--force", "--without", ",".join([*ids[:2], lost[2].listen]), node=left[0])
    await_voters(left[1], left)
    for value in saved:
        value.check()
    with pytest.raises(moorings.Unavailable, match="in doubt"):
        worker.lookup("kept", timeout=2)
    command("recover", "--accept", node=left[2])
    for node in lost:
        command("expel", "--dead", node.id, node=left[0])
    assert worker.lookup("kept", timeout=10) == 7
    connect(cluster.add_node()).send("survivor", "hello")
    assert worker.recv(timeout=10).body == "hello"


@pytest.mark.slow
def test_a_cluster_whose_only_arbiter_is_lost_is_recovered_with_its_values(start, connect):
    cluster = start(3, restart_arbiter=False)
    worker = connect(cluster.nodes[0])
    saved = Saved.put(worker, MB)
    worker.publish("kept", 7, timeout=10)
    cluster.arbiter.kill()
    command("recover", "--force", "--without", cluster.arbiter.id, node=cluster.nodes[1])
    command("recover", "--accept", node=cluster.nodes[0])
    saved.check()
    assert worker.lookup("kept", timeout=10) == 7


# The log goes on after the losses that the manual says it survives.


def demand_a_running_log(node):
    with must_not_raise(moorings.Unavailable, moorings.Timeout):
        moorings.connect(node.address, name="later").close()


@pytest.mark.slow
@isolated
def test_three_hosts_survive_a_death_after_a_restart_during_a_short_cut(start, tmp_path):
    cluster = start(3, voters=5, memory="64MiB")
    here = leader(cluster)
    restarted, doomed = (node for node in cluster.nodes if node is not here)
    restarted.kill()
    cut_off([restarted], [doomed])
    (healing := threading.Timer(8, heal)).start()
    with warnings.catch_warnings(record=True, action="always") as said:
        restarted.restart()
    healing.join()
    time.sleep(5)
    if not any("don't restart" in str(warning.message) for warning in said):
        doomed.kill()
        demand_a_running_log(here)


@pytest.mark.slow
def test_nodes_that_restart_together_carry_on_or_can_be_founded_anew(tmp_path):
    def attempt(gap_seconds):
        def launch(listen, join):
            node = Node(tmp_path, listen, f"--join={','.join(join)}", "--memory=16MiB")
            stack.callback(node.kill)
            return node

        def restart(place):
            time.sleep(gap_seconds * place)
            old[place].process.terminate()
            old[place].process.wait(100)
            return launch(old[place].listen, [node.listen for node in old])

        with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as pool:
            old = found(launch, 3)
            new = list(pool.map(restart, range(3)))
            time.sleep(2)
            said = command("init", node=new[0], check=False).stderr
            demand(all(node.is_ready_within(15) for node in new), said)

    side_by_side(attempt, [milliseconds / 1000 for milliseconds in range(6, 54, 6)])


@pytest.mark.slow
def test_five_hosts_survive_two_deaths_and_a_third_3_s_later(start):
    def attempt(_):
        with start(5, voters=5, memory="16MiB") as cluster:
            first = leader(cluster)
            second, third, here, _ = (node for node in cluster.nodes if node is not first)
            time.sleep(1)
            for node in first, second:
                os.kill(node.pid, signal.SIGKILL)
            time.sleep(3.01)
            third.kill()
            demand_a_running_log(here)

    side_by_side(attempt, range(5))


@pytest.mark.slow
def test_three_hosts_survive_a_death_as_soon_as_they_have_been_recovered(start):
    def attempt(place):
        with start(6, voters=6, memory="16MiB") as cluster:
            dead, left = cluster.nodes[:3], cluster.nodes[3:]
            for node in dead:
                os.kill(node.pid, signal.SIGKILL)
            force_recovery(left[0], without=dead)
            left[place].kill()
            demand_a_running_log(left[2])

    side_by_side(attempt, range(2))


# A voter that leads twice must have each term's reads confirmed in that term.

# The election can't be seen from outside, and goes as planned in only some clusters.
CLUSTERS = 10


def resume(*nodes):
    for node in nodes:
        os.kill(node.pid, signal.SIGCONT)


def run_alone(node, seconds=0.03):
    resume(node)
    time.sleep(seconds)
    pause(node.pid)


@contextlib.contextmanager
def waking(node):
    """The log's thread wakes last, so it takes all that has come meanwhile in one batch."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 1 << 30
    thread = control_thread(node)

    def ptrace(request):
        assert ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (request, thread, 0, 0))) == 0

    ptrace(seize)
    ptrace(interrupt)
    os.waitpid(thread, any_thread)
    resume(node)
    time.sleep(0.1)
    yield
    time.sleep(0.1)
    ptrace(detach)


def leader_among(nodes):
    """It asks no node, since that could be the term's first read."""

    def now():
        id = re.findall(r"leader is (\w+)", nodes[0].log.read_text())[-1]
        return next((node for node in nodes if node.id == id), None)

    return eventually(now)


def names_by_a_second_term(nodes, pool):
    def all_but(*some):
        return [node for node in nodes if node not in some]

    workers = {node: moorings.connect(node.address) for node in nodes}
    with paused((first := leader_among(nodes)).pid):
        twice = leader_among(all_but(first))
    time.sleep(0.3)
    others = all_but(twice)
    with paused(*(node.pid for node in others)):
        read = pool.submit(workers[twice].published)
        time.sleep(0.1)
        pause(twice.pid)
    between = leader_among(others)
    with waking(twice):
        pass
    read.result()
    time.sleep(0.3)

    (follower,) = all_but(twice, between)
    pause(between.pid)
    time.sleep(0.01)
    pause(twice.pid, follower.pid)
    run_alone(follower, 1.3)
    run_alone(twice, 2)
    # The pre-vote is granted, then the vote, and the term's first entry is acknowledged.
    for node in (follower, twice, follower, twice, follower):
        run_alone(node)
    cut_off([twice], others)
    resume(*others)
    workers[follower].publish("checkpoint", 40)
    with waking(twice):
        read = pool.submit(workers[twice].published)
    time.sleep(0.3)
    heal()
    return read.result()


@pytest.mark.slow
@isolated
def test_a_confirmation_from_an_earlier_term_answers_no_read(tmp_path):
    def attempt(_):
        with ThreadPoolExecutor() as pool, moorings.LocalCluster(3, voters=3) as cluster:
            return names_by_a_second_term(cluster.nodes, pool)

    for names in map(attempt, range(CLUSTERS)):
        demand(names == ["checkpoint"], names)


# Restarts in a cluster on one arbiter. `test_founding.py` has those of hosts that vote.


@pytest.mark.slow
@pytest.mark.parametrize(("hosts", "copies"), [(2, 2), (5, 2), (3, 3)])
def test_nodes_that_are_restarted_in_turn_lose_nothing(start, hosts, copies):
    cluster = start(hosts, copies=copies, memory="256MiB")
    estate = Estate(cluster.nodes)
    for node in cluster.nodes * 2:
        node.restart()
    estate.check(cluster.nodes[0])


@pytest.mark.slow
def test_hosts_that_a_launcher_has_added_can_be_replaced_in_turn(start):
    base = start(1, memory="256MiB")
    joining = {"join": base.join, "secret_file": base.secret_file, "memory": "256MiB"}
    parts = [start(1, **joining), start(1, **joining)]
    estate = Estate([part.nodes[0] for part in parts])
    for part in parts:
        part.close()
        start(1, **joining)
    estate.check(base.nodes[0])


@pytest.mark.slow
def test_a_node_with_no_room_for_the_repairs_is_ready_and_says_so(start):
    cluster = start(2, memory="256MiB")
    Estate(cluster.nodes[:1])
    cluster.nodes[1].kill()
    with pytest.warns(RuntimeWarning, match="short of a backup, since no host has room"):
        start(1, join=cluster.join, secret_file=cluster.secret_file, memory="16MiB")


@pytest.mark.slow
def test_added_hosts_that_end_together_leave_their_values_to_the_cluster(start):
    base = start(1, memory="256MiB")
    added = start(3, join=base.join, secret_file=base.secret_file, memory="256MiB")
    estate = Estate(added.nodes)
    added.close()
    estate.check(base.nodes[0])


@contextlib.contextmanager
def up_joining(base):
    words = [MOORINGS, "up", "--json", "--memory=256MiB", f"--join={base.join}"]
    words.append(f"--secret-file={base.secret_file}")
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as up:
        try:
            nodes = json.loads(up.stdout.readline())["nodes"]
            yield up, Estate([types.SimpleNamespace(**node) for node in nodes])
        finally:
            up.kill()


@pytest.mark.slow
def test_ctrl_c_of_up_join_leaves_its_values_to_the_cluster(start):
    base = start(2, memory="256MiB")
    with up_joining(base) as (up, estate):
        up.send_signal(signal.SIGINT)
        assert up.wait(70) == 0
    estate.check(base.nodes[0])


@pytest.mark.slow
def test_up_join_fails_if_its_values_are_given_up_for_want_of_room(start):
    base = start(1, memory="16MiB")
    with up_joining(base) as (up, _):
        up.send_signal(signal.SIGINT)
        eventually(lambda: "draining" in command("status", node=base.nodes[0]).stdout)
        up.send_signal(signal.SIGQUIT)
        assert up.wait(20) == 1 and "last copies" in up.stderr.read()


@pytest.mark.slow
def test_a_restart_warns_of_an_expelled_host_until_that_is_said_to_be_dead(start):
    first, second, _, gone = start(4).nodes
    gone.kill()
    command("expel", gone.id, node=first)
    eventually(lambda: gone.id not in status_of(first)["absent"])
    with pytest.warns(RuntimeWarning, match=f"moorings expel {gone.id} --dead"):
        second.restart()
    command("expel", gone.id, "--dead", node=first)
    with warnings.catch_warnings(action="error"):
        second.restart()


@pytest.mark.slow
def test_added_hosts_do_not_wait_for_a_cluster_that_this_process_has_closed(start):
    base = start(2, memory="64MiB")
    added = start(1, join=base.join, secret_file=base.secret_file, memory="64MiB")
    Estate(added.nodes, count=1)
    base.close()
    with takes(0, 30), warnings.catch_warnings(action="error"):
        added.close()


# What operators are told while a host can't follow the log, and so has an old view.

VALUES = 12


@pytest.mark.slow
@pytest.mark.parametrize("asked", ["restarted", "behind", "third"])
def test_every_value_is_counted_once_and_none_is_called_safe(start, connect, asked):
    cluster = start(1)
    restarted, behind = cluster.nodes[0], cluster.add_node()
    maker = connect(restarted)
    made = [Saved.put(maker, 2 * MB) for _ in range(VALUES)]
    # No repair can fit there, or on the restarted host.
    third = cluster.add_node(memory=MB)
    restarted._flags = third._flags
    holder = connect(third)
    held = [saved.hand(maker, holder) for saved in made]
    maker.close()
    await_stats(holder, values=VALUES, under_replicated=0, repairs=[])
    with loop_slowed(control_thread(behind)):
        restarted.restart(repaired=False)
        eventually(lambda: restarted.id in holder.stats()["hosts"])
        node = {"restarted": restarted, "behind": behind, "third": third}[asked]
        status = json.loads(command("status", "--json", node=node).stdout)
        listed = json.loads(command("ls", "--json", node=node).stdout)["values"]
    assert restarted.id in status["hosts"]
    assert (status["values"], status["under_replicated"]) == (VALUES, VALUES)
    assert sorted(value["id"] for value in listed) == sorted(s.handle.id for s in held)
