"""No fault hides a change to a name, or has a call say more of one than it knows."""

import contextlib
import json
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import MB, MOORINGS, SETTLE_SECONDS, await_empty, await_stats, command, eventually
from support.faults import Saved, declare_dead, paused
from support.network import LONG_NAME, cut_off, heal, holding_up_names, isolated
from support.recoveries import force_recovery


def take_over(node):
    return moorings.connect(node.address, name="member", replace=True)


def report(what, node):
    return json.loads(command(what, "--json", node=node).stdout)


@pytest.mark.slow
@pytest.mark.parametrize(("hosts", "silent"), [(2, 1), (3, 1), (3, 2), (4, 2), (5, 2)])
def test_silent_hosts_hold_up_no_answer_about_a_name(start, connect, hosts, silent):
    *others, home = start(hosts).nodes
    worker = connect(home)
    with paused(*(node.pid for node in others[:silent])):
        with pytest.raises(moorings.NotFound):
            worker.lookup("checkpoint")
        assert worker.published(timeout=5) == [] and not worker.unpublish("checkpoint", timeout=5)
        assert connect(home, "member").name == "member"
        take_over(home).close()


@pytest.mark.slow
def test_two_silent_hosts_hold_up_no_list_of_names_with_three_copies(start, connect):
    home, *_, first, second = start(5, copies=3).nodes
    worker = connect(home)
    worker.publish("checkpoint", "day 7")
    with paused(first.pid, second.pid):
        assert worker.published(timeout=15) == ["checkpoint"]


@pytest.mark.slow
def test_a_restart_beside_one_silent_host_of_three_holds_up_no_publish(start, connect):
    first, node, home = start(3, expel_after=120).nodes
    worker = connect(home)
    with paused(first.pid):
        node.restart(repaired=False)
        worker.publish("checkpoint", "day 7", timeout=10)


@pytest.mark.slow
def test_without_most_voters_a_call_about_a_name_says_which_are_missing(start, connect):
    first, second, home = start(3, voters=5).nodes
    worker = connect(home)
    worker.publish("checkpoint", "day 7")
    calls = [
        worker.published,
        lambda: worker.lookup("checkpoint"),
        lambda: worker.unpublish("checkpoint", timeout=10),
        lambda: connect(home, "member"),
        lambda: take_over(home),
    ]
    with paused(first.pid, second.pid), ThreadPoolExecutor(len(calls)) as pool:
        for error in [future.exception() for future in list(map(pool.submit, calls))]:
            assert isinstance(error, moorings.Unavailable)
            assert first.listen in str(error) and second.listen in str(error)
    assert worker.lookup("checkpoint") == "day 7"


@pytest.mark.slow
def test_a_host_that_joins_beside_a_silent_one_knows_a_spent_ticket(start, connect):
    cluster = start(3)
    silent, home, _ = cluster.nodes
    with paused(silent.pid):
        worker, maker = connect(cluster.add_node()), connect(home)
        ticket = maker.dumps(Saved.put(maker, MB).handle)
        maker.cancel(ticket)
        assert worker.published() == []
        with pytest.raises(moorings.HandleExpired):
            worker.loads(ticket, timeout=20)


@pytest.mark.slow
def test_a_new_host_that_finds_its_cluster_silent_calls_no_name_unknown(start, connect, tmp_path):
    cluster = start(2)
    connect(cluster.nodes[0]).publish("checkpoint", "day 7")
    address = f"{cluster.directory}/new.sock"
    words = [MOORINGS, "node", f"--join={cluster.join}", f"--socket={address}", "--memory=64MiB"]
    words += ["--listen=127.0.0.1:0", f"--secret-file={cluster.secret_file}"]
    with contextlib.ExitStack() as stack:
        with paused(cluster.arbiter.pid, *(node.pid for node in cluster.nodes)):
            process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            time.sleep(2)
            with pytest.raises(moorings.Unavailable, match="not in a cluster"):
                moorings.connect(address)
        assert process.stdout.readline()
        assert stack.enter_context(moorings.connect(address)).lookup("checkpoint") == "day 7"


@pytest.mark.slow
def test_a_new_host_gives_a_name_out_only_once_its_holders_host_is_expelled(start, connect):
    home, node = start(2).nodes
    holder, silent = connect(home, "member"), home.id
    holder.publish("checkpoint", "day 7")
    with paused(home.pid):
        node.restart(repaired=False)
        with pytest.raises(moorings.Refused, match="belongs to"):
            connect(node, "member")
        command("expel", silent, node=node)
        rival = connect(node, "member")
        assert rival.published() == ["checkpoint"]
    with pytest.raises(moorings.Expelled):
        holder.publish("checkpoint", "stale", timeout=20)
    eventually(lambda: len(rival.stats()["hosts"]) == 2)
    assert rival.name == "member" and rival.lookup("checkpoint") == "day 7"


@pytest.mark.slow
@isolated
@pytest.mark.parametrize("copies", [1, 2])
def test_the_second_of_two_hosts_undoes_no_change_that_the_first_made(
    start, connect, tmp_path, copies
):
    first, second = start(2, copies=copies).nodes
    reader, publisher = connect(second), connect(first)
    reader.publish("checkpoint", "day 6")
    cut_off([first], [second])
    with paused(second.pid):
        if copies == 1:
            publisher.publish("checkpoint", "day 7", timeout=20)
        else:
            assert publisher.unpublish("checkpoint", timeout=20)
    with paused(first.pid):
        command("expel", first.id, node=second)
        with pytest.raises(moorings.Unavailable if copies == 1 else moorings.NotFound):
            reader.lookup("checkpoint")


@pytest.mark.slow
@isolated
def test_a_lookup_gives_no_older_edition_while_half_of_the_hosts_are_cut_off(
    start, connect, tmp_path
):
    nodes = start(4).nodes
    connect(nodes[0]).publish("checkpoint", "day 6")
    (body,) = report("ls", nodes[0])["values"]
    old = [node for node in nodes if node.id in (body["owner"], *body["backups"])]
    new = [node for node in nodes if node not in old]
    reader, publisher = connect(old[0]), connect(new[0])
    cut_off(old, new)
    with paused(*(node.pid for node in old)):
        publisher.publish("checkpoint", "day 7", timeout=20)
    with paused(*(node.pid for node in new)):
        for node in new:
            command("expel", node.id, node=old[0])
        with pytest.raises(moorings.Unavailable):
            reader.lookup("checkpoint")


@pytest.mark.slow
@isolated
def test_two_hosts_that_are_cut_off_from_each_other_give_a_name_out_once(start, connect, tmp_path):
    first, second = start(2).nodes
    cut_off([first], [second])
    with paused(second.pid):
        connect(first, "member")
    with pytest.raises(moorings.Refused, match="belongs to"):
        connect(second, "member")


@pytest.mark.slow
@isolated
@pytest.mark.parametrize("successor", ["lives", "dies"])
def test_a_take_over_on_a_host_that_is_cut_off_fences_the_old_worker(
    start, connect, tmp_path, successor
):
    home, node = start(2, copies=1).nodes
    old = connect(home, "member")
    cut_off([node], [home])
    with contextlib.ExitStack() as stack:
        with paused(home.pid):
            stack.enter_context(take_over(node))
            if successor == "dies":
                node.restart(repaired=False)
        with pytest.raises(moorings.Refused):
            old.publish("state", "stale", timeout=20)
        assert old.name is None and old.published() == []


@pytest.mark.slow
@pytest.mark.parametrize("host", ["old", "new"])
def test_a_worker_learns_that_it_was_replaced_though_its_successors_node_has_gone(
    start, connect, host
):
    cluster = start(3)
    slow, home, node = cluster.nodes
    old, bystander, reader = connect(slow, "member"), connect(slow, "other"), connect(home)
    with paused(slow.pid):
        newcomer = cluster.add_node()
        node = node if host == "old" else newcomer
        gone = node.id
        with take_over(node):
            node.restart(repaired=False)
        eventually(lambda: gone not in reader.stats()["hosts"])
    eventually(lambda: old.name is None)
    assert bystander.name == "other"


@pytest.mark.slow
@isolated
def test_an_expelled_publisher_is_not_told_that_its_name_was_taken(start, connect, tmp_path):
    cluster = start(3)
    home, _, slow = cluster.nodes
    worker = connect(slow, "member")
    with ThreadPoolExecutor() as pool:
        with holding_up_names(slow, cluster) as await_held:
            removing = pool.submit(worker.unpublish, LONG_NAME)
            await_held()
            command("expel", slow.id, node=home)
        assert isinstance(removing.exception(), moorings.Expelled)
    assert worker.name == "member"


@pytest.mark.slow
@pytest.mark.parametrize("change", ["publish", "unpublish"])
def test_a_change_outlives_its_host_while_the_old_objects_keeper_is_away(start, connect, change):
    keeper, node = start(2, copies=1).nodes
    connect(keeper).publish("state", 1)
    with paused(keeper.pid):
        command("expel", keeper.id, node=node)
        if change == "publish":
            connect(node).publish("state", 2, timeout=20)
        else:
            assert connect(node).unpublish("state", timeout=20)
        node.restart(repaired=False)
    eventually(lambda: keeper.log.read_text().count("joined cluster") == 2)
    reader = connect(keeper)
    with pytest.raises(moorings.ValueLost if change == "publish" else moorings.NotFound):
        reader.lookup("state")
    await_empty(reader)


@pytest.mark.slow
@pytest.mark.both_shapes
def test_changes_outlive_the_restart_of_every_host_in_turn(start, connect):
    nodes = start(3, copies=1).nodes
    worker = connect(nodes[-1])
    for name in "removed", "lost":
        worker.publish(name, None)
    assert connect(nodes[0]).unpublish("removed", timeout=20)
    for node in nodes:
        node.restart(repaired=False)
        assert connect(node).published(timeout=20) == ["lost"]
    with pytest.raises(moorings.ValueLost):
        connect(nodes[0]).lookup("lost")


@pytest.mark.slow
def test_a_lost_name_is_counted(start, connect):
    home, keeper = start(2, copies=1).nodes
    connect(keeper).publish("state", "day 1")
    keeper.kill()
    declare_dead(keeper.id, home)
    eventually(lambda: report("status", home)["lost_names"] == 1, 20)


@pytest.mark.slow
def test_keepers_that_sleep_through_hundreds_of_views_return(start, connect):
    nodes = start(4).nodes
    with moorings.connect(nodes[0].address) as worker:
        worker.publish("checkpoint", "day 7")
    (body,) = report("ls", nodes[0])["values"]
    away = [node for node in nodes if node.id in (body["owner"], *body["backups"])]
    home, busy = (node for node in nodes if node not in away)
    with paused(*(node.pid for node in away)):
        for node in away:
            command("expel", node.id, node=home)
        goal = report("status", home)["view"] + 300
        while report("status", home)["view"] < goal:
            for _ in range(5):
                busy.restart(repaired=False)
        home.restart(repaired=False)
    reader = connect(home)
    eventually(lambda: len(reader.stats()["hosts"]) == 4, 30)
    assert reader.lookup("checkpoint", timeout=20) == "day 7"


@pytest.mark.slow
def test_a_host_that_is_too_far_behind_for_entries_misses_no_change_to_a_name(start, connect):
    """It is given a snapshot, which does not say what has changed."""
    slow, home, _ = start(3, expel_after=600).nodes
    old, bystander, sender = connect(slow, "member"), connect(slow, "other"), connect(slow)
    busy = connect(home)
    sender.send("member", "for the old one")
    with ThreadPoolExecutor(64) as pool:
        sending = pool.submit(sender.send, "late", "hello", timeout=300)
        looking = pool.submit(sender.lookup, "checkpoint", timeout=300)
        time.sleep(0.5)
        with paused(slow.pid):
            # More than its socket holds, and the 8 MiB of entries that each node keeps.
            assert not any(pool.map(busy.unpublish, [LONG_NAME] * 80_000))
            new, late = take_over(home), connect(home, "late")
            busy.publish("checkpoint", "day 7", timeout=20)
        with new:
            assert looking.result(20) == "day 7" and sending.result(20) is None
            assert late.recv(timeout=10).body == "hello"
            sender.send("member", "for the new one", timeout=10)
            assert new.recv(timeout=10).body == "for the new one"
            eventually(lambda: old.name is None)
            assert bystander.name == "other"


@pytest.mark.slow
def test_ten_thousand_names_are_listed_on_a_host_that_joins_later(start, connect):
    cluster = start(2)
    worker, names = connect(cluster.nodes[0]), [f"{number:0>240}" for number in range(10_000)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda name: worker.publish(name, name), names))
        reader = connect(cluster.add_node())
        assert reader.published(timeout=30) == names and reader.lookup(names[-1]) == names[-1]
        assert all(pool.map(reader.unpublish, names))
    await_empty(reader)


# After a recovery that may have lost a change, no answer is given until that is accepted.

CHANGES = {
    "publish": lambda worker: worker.publish("state", 2, timeout=20),
    "unpublish": lambda worker: worker.unpublish("state", timeout=20),
    "take-over": lambda worker: moorings.connect(worker.address, name="member", replace=True),
}


def in_doubt():
    return pytest.raises(moorings.Unavailable, match="in doubt.*recover --accept")


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


# A change that has left this host may have happened, as after a timeout, and is safe to repeat.


@contextlib.contextmanager
def interrupted_beside(node):
    """The call inside waits for this node, is interrupted, and only then is answered."""
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    alarm = threading.Timer(1, signal.raise_signal, [signal.SIGUSR1])
    try:
        with paused(node.pid), pytest.raises(KeyboardInterrupt):
            alarm.start()
            yield
    finally:
        alarm.cancel()
        signal.signal(signal.SIGUSR1, before)


def test_a_cancel_that_is_interrupted_is_safe_to_repeat(start, connect):
    first, second = start(2, carry_limit=1).nodes
    worker = connect(first)
    with worker.put(b"tide") as handle:
        ticket = worker.dumps(handle)
    with interrupted_beside(second):
        worker.cancel(ticket)
    worker.cancel(ticket)
    await_empty(worker)
    with pytest.raises(moorings.HandleExpired):
        worker.loads(ticket)


def test_a_publish_that_is_interrupted_gives_either_object_and_is_safe_to_repeat(cluster, a, b):
    a.publish("state", a.put(b"day 1"))
    with a.put(b"day 2") as new:
        with interrupted_beside(cluster.nodes[0]):
            a.publish("state", new)
        assert b.lookup("state").fetch() in (b"day 1", b"day 2")
        a.publish("state", new)
    assert b.lookup("state").fetch() == b"day 2"
    a.unpublish("state")
    await_empty(a)


def test_an_unpublish_that_is_interrupted_is_safe_to_repeat(cluster, a, b):
    a.publish("state", a.put(b"day 1"))
    with interrupted_beside(cluster.nodes[0]):
        a.unpublish("state")
    with contextlib.suppress(moorings.NotFound):
        assert b.lookup("state").fetch() == b"day 1"
    a.unpublish("state")
    assert b.published() == []
    await_empty(a)


def test_a_take_over_that_is_interrupted_is_safe_to_repeat(cluster, a, b):
    node = cluster.nodes[2]
    with interrupted_beside(node):
        moorings.connect(node.address, name="a", replace=True)
    with moorings.connect(node.address, name="a", replace=True) as heir:
        with pytest.raises(moorings.Refused):
            a.publish("state", 1)
        b.send("a", "hello")
        assert heir.recv(timeout=10).body == "hello"


# A call that is cut short while its change is on its way says no more than it knows.


def publish_day_1(start, connect):
    """Gives its publisher, a worker on another host, and a way to hold up that host's changes."""
    cluster = start(2)
    other, worker = map(connect, cluster.nodes)
    other.publish(LONG_NAME, "day 1")
    return other, worker, holding_up_names(cluster.nodes[1], cluster)


@pytest.mark.slow
def test_a_change_that_finds_no_leader_is_never_made(start, connect):
    cluster = start(2)
    worker = connect(cluster.nodes[0])
    worker.publish("state", "day 1")
    with paused(cluster.arbiter.pid):
        with pytest.raises(moorings.Unavailable, match="left as it was"):
            worker.unpublish("state", timeout=1)
        with pytest.raises(moorings.Unavailable, match="left as it was"):
            worker.publish("state", "day 2", timeout=1)
    worker.publish("behind them", None, timeout=20)
    assert worker.lookup("state") == "day 1"
    assert all([worker.unpublish(name) for name in worker.published()])
    await_empty(worker)


@pytest.mark.slow
@isolated
def test_an_unpublish_that_times_out_once_sent_says_that_it_may_be_made(start, connect, tmp_path):
    other, worker, holding_up = publish_day_1(start, connect)
    with holding_up, pytest.raises(moorings.Unavailable, match="may or may not"):
        worker.unpublish(LONG_NAME, timeout=1)
    eventually(lambda: other.published(timeout=20) == [])
    await_empty(other)


@pytest.mark.slow
@isolated
def test_a_change_whose_worker_is_closed_does_not_say_that_it_was_refused(start, connect, tmp_path):
    other, worker, holding_up = publish_day_1(start, connect)
    with ThreadPoolExecutor() as pool, holding_up as await_held:
        removing = pool.submit(worker.unpublish, LONG_NAME)
        await_held()
        worker.close()
        error = removing.exception(20)
    eventually(lambda: other.published(timeout=20) == [])
    assert isinstance(error, moorings.Unavailable)
    with pytest.raises(moorings.Refused):
        worker.unpublish("other")


@pytest.mark.slow
@isolated
def test_a_change_that_is_interrupted_once_sent_does_not_land_on_top_of_the_next(
    start, connect, interrupt, tmp_path
):
    other, worker, holding_up = publish_day_1(start, connect)
    with holding_up as await_held, pytest.raises(KeyboardInterrupt):
        threading.Thread(target=lambda: await_held() and interrupt()).start()
        worker.unpublish(LONG_NAME)
    worker.publish(LONG_NAME, "day 2", timeout=20)
    assert other.lookup(LONG_NAME) == "day 2"
    assert worker.unpublish(LONG_NAME, timeout=20)
    await_empty(other)
