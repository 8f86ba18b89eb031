"""While the log has a leader, no silent, expelled or dead host hides a change to a name."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import MB, MOORINGS, await_empty, command, eventually
from support.faults import Saved, declare_dead, paused
from support.network import LONG_NAME, cut_off, holding_up_names, isolated

pytestmark = pytest.mark.slow


def take_over(node):
    return moorings.connect(node.address, name="member", replace=True)


def report(what, node):
    return json.loads(command(what, "--json", node=node).stdout)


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


def test_two_silent_hosts_hold_up_no_list_of_names_with_three_copies(start, connect):
    home, *_, first, second = start(5, copies=3).nodes
    worker = connect(home)
    worker.publish("checkpoint", "day 7")
    with paused(first.pid, second.pid):
        assert worker.published(timeout=15) == ["checkpoint"]


def test_a_restart_beside_one_silent_host_of_three_holds_up_no_publish(start, connect):
    first, node, home = start(3, expel_after=120).nodes
    worker = connect(home)
    with paused(first.pid):
        node.restart(repaired=False)
        worker.publish("checkpoint", "day 7", timeout=10)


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


@isolated
def test_two_hosts_that_are_cut_off_from_each_other_give_a_name_out_once(start, connect, tmp_path):
    first, second = start(2).nodes
    cut_off([first], [second])
    with paused(second.pid):
        connect(first, "member")
    with pytest.raises(moorings.Refused, match="belongs to"):
        connect(second, "member")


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


def test_a_lost_name_is_counted(start, connect):
    home, keeper = start(2, copies=1).nodes
    connect(keeper).publish("state", "day 1")
    keeper.kill()
    declare_dead(keeper.id, home)
    eventually(lambda: report("status", home)["lost_names"] == 1, 20)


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


def test_ten_thousand_names_are_listed_on_a_host_that_joins_later(start, connect):
    cluster = start(2)
    worker, names = connect(cluster.nodes[0]), [f"{number:0>240}" for number in range(10_000)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda name: worker.publish(name, name), names))
        reader = connect(cluster.add_node())
        assert reader.published(timeout=30) == names and reader.lookup(names[-1]) == names[-1]
        assert all(pool.map(reader.unpublish, names))
    await_empty(reader)
