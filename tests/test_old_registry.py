"""A registry that goes back or is emptied costs time, and never a value or a right answer."""

import base64
import contextlib
import itertools
import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import moorings
from faults import Etcd, Saved, keepers, paused
from support import MB, command, eventually
from test_registry_tampering import Intruder

pytestmark = pytest.mark.slow

EXPEL_AFTER_SECONDS = 6


@pytest.fixture
def disk(etcd):
    return Intruder(etcd)


def go_back(disk, backup):
    disk.write(dict.fromkeys(disk.read()) | backup)


def stalls(node):
    return node.log.read_text().count("stalled:")


def restore(node, without=()):
    flags = ["--without", ",".join(without)] if without else []
    command("restore", *flags, node=node)


def listed(node):
    return json.loads(command("ls", "--json", node=node).stdout)["values"]


@contextlib.contextmanager
def restarting(node):
    """Gives a future that is done once the node has joined."""
    pool = ThreadPoolExecutor()
    try:
        yield pool.submit(node.restart)
    finally:
        pool.shutdown(wait=False)


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_a_node_that_restarts_on_it_waits_for_the_restore(start, connect, disk, damage):
    cluster = start(3, registry=disk.url)
    home, _, node = cluster.nodes
    backup = disk.read() if damage == "old" else {}
    connect(home).publish("checkpoint", "day 7")
    eventually(lambda: home.listen in members_file(node))
    gone = node.id
    node.kill()
    go_back(disk, backup)
    eventually(lambda: stalls(home))
    with restarting(node) as joined:
        eventually(lambda: joined.done() or stalls(node))
        assert not joined.done()
        restore(home, without=[gone])
        joined.result(30)
    assert connect(node).lookup("checkpoint", timeout=10) == "day 7"


def test_a_node_knows_its_last_cluster_however_the_registry_is_spelled(start, connect, disk):
    home, node = start(2, registry=disk.url).nodes
    connect(home).publish("checkpoint", "day 7")
    eventually(lambda: home.listen in members_file(node))
    gone = node.id
    node.kill()
    disk.empty()
    node._registry = f"etcd://{disk.etcd},{disk.etcd}/{disk.prefix.strip('/')}/?history=all"
    with restarting(node) as joined:
        eventually(lambda: joined.done() or stalls(node))
        assert not joined.done()
        restore(home, without=[gone])
        joined.result(30)
    assert connect(node).lookup("checkpoint", timeout=10) == "day 7"


def test_a_node_knows_its_last_cluster_though_its_old_path_is_gone(start, connect, tmp_path):
    real, link = tmp_path / "registry", tmp_path / "link"
    real.mkdir()
    link.symlink_to(real)
    cluster = start(1, registry=f"file://{real}")
    cluster.registry = f"file://{link}"
    home, node = cluster.nodes[0], cluster.add_node()
    connect(home).publish("checkpoint", "day 7")
    eventually(lambda: home.listen in members_file(node))
    gone = node.id
    node.kill()
    with paused(home.pid):
        shutil.rmtree(real)
    link.unlink()
    node._registry = f"file://{real}"
    with restarting(node) as joined:
        eventually(lambda: joined.done() or stalls(node))
        assert not joined.done()
        restore(home, without=[gone])
        joined.result(30)
    assert connect(node).lookup("checkpoint", timeout=10) == "day 7"


def test_a_node_that_is_given_another_prefix_founds_a_cluster_there(start, connect, disk):
    home, node = start(2, registry=disk.url).nodes
    eventually(lambda: home.listen in members_file(node))
    node._registry = Intruder(disk.etcd).url
    node.restart()
    assert list(connect(node).stats()["hosts"]) == [node.id]


def test_a_node_founds_no_cluster_while_its_last_one_is_silent_but_does_once_it_has_ended(
    start, disk
):
    other, node = start(2, registry=disk.url, expel_after=EXPEL_AFTER_SECONDS).nodes
    eventually(lambda: other.listen in members_file(node))
    node.kill()
    with paused(other.pid):
        disk.empty()
        with restarting(node) as joined:
            eventually(lambda: joined.done() or "does not answer" in node.log.read_text())
            assert not joined.done() and "view" not in disk.read()
            other.kill()
            joined.result(30)


def test_a_node_that_restarts_on_it_waits_though_all_who_know_better_are_silent(
    start, connect, disk
):
    *others, node = start(3, registry=disk.url).nodes
    worker = connect(others[0])
    worker.publish("older", "day 6")
    backup, gone = disk.read(), node.id
    worker.publish("checkpoint", "day 7")
    renewed = renewals_noted(node) + 3
    eventually(lambda: renewals_noted(node) >= renewed)
    with contextlib.ExitStack() as pause:
        pause.enter_context(paused(*(other.pid for other in others)))
        node.kill()
        go_back(disk, backup)
        with restarting(node) as joined:
            eventually(lambda: joined.done() or stalls(node), 20)
            assert not joined.done()
            pause.close()
            restore(others[0], without=[gone])
            joined.result(30)
    assert connect(node).lookup("checkpoint", timeout=10) == "day 7"


def assert_calls_no_name_unknown(worker, published=None, named=None):
    """Every call that could give a negative answer raises `Unavailable`."""
    with ThreadPoolExecutor(5) as pool:
        calls = []
        if published:
            calls.append(pool.submit(worker.lookup, published))
            calls.append(pool.submit(worker.unpublish, published, timeout=2))
            calls.append(pool.submit(worker.published, timeout=2))
        if named:
            calls.append(pool.submit(worker.send, named, None, timeout=2))
            calls.append(pool.submit(moorings.connect, worker.address, name=named))
    errors = [call.exception() for call in calls]
    assert all(isinstance(error, moorings.Unavailable) for error in errors), errors


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_new_host_calls_no_name_unknown_while_all_who_know_better_are_silent(
    start, connect, disk, hosts
):
    *others, node = start(hosts, registry=disk.url).nodes
    backup = disk.read()
    connect(others[0], "member").publish("checkpoint", "day 7")
    with paused(*(other.pid for other in others)):
        kill_and_forget(node)
        go_back(disk, backup)
        node.restart()
        assert_calls_no_name_unknown(connect(node), "checkpoint", "member")


def test_a_new_host_that_expels_all_who_know_better_calls_no_name_unknown(start, connect, disk):
    *others, node = start(3, registry=disk.url).nodes
    backup, silent = disk.read(), [other.id for other in others]
    connect(others[0]).publish("checkpoint", "day 7")
    with paused(*(other.pid for other in others)):
        kill_and_forget(node)
        go_back(disk, backup)
        node.restart()
        for other in silent:
            command("expel", other, node=node)
        worker = connect(node)
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            worker.published(timeout=2)
        for other in others:
            other.kill()
        assert worker.published(timeout=10) == []


def test_new_hosts_do_not_outvote_one_that_knows_better(start, connect, disk):
    cluster = start(1, registry=disk.url, copies=1)
    backup, (home,) = disk.read(), cluster.nodes
    silent = home.id
    connect(home).publish("checkpoint", "day 7")
    with paused(home.pid):
        go_back(disk, backup)
        node, _ = cluster.add_node(), cluster.add_node()
        worker = connect(node)
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            worker.published(timeout=4)
        command("expel", silent, node=node)
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            worker.published(timeout=2)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 20")
def test_a_new_host_on_an_emptied_registry_calls_no_name_unknown(start, connect, disk):
    home, node = start(2, registry=disk.url).nodes
    connect(home).publish("checkpoint", "day 7")
    kill_and_forget(node)
    disk.empty()
    node.restart()
    with pytest.raises(moorings.Unavailable):
        connect(node).published(timeout=2)


def test_one_silent_host_holds_up_no_answer_about_a_name(start, connect):
    home, _, silent = start(3).nodes
    worker = connect(home)
    with paused(silent.pid):
        with pytest.raises(moorings.NotFound):
            worker.lookup("checkpoint")
        assert worker.published() == [] and not worker.unpublish("checkpoint")
        assert connect(home, "member").name == "member"


def test_two_silent_hosts_of_five_hold_up_no_list_of_names(start, connect):
    home, *_, first, second = start(5).nodes
    worker = connect(home)
    with paused(first.pid, second.pid):
        assert worker.published(timeout=5) == []


def test_two_silent_hosts_hold_up_no_list_of_names_with_three_copies(start, connect):
    home, *_, first, second = start(5, copies=3).nodes
    worker = connect(home)
    worker.publish("checkpoint", "day 7")
    with paused(first.pid, second.pid):
        assert worker.published(timeout=15) == ["checkpoint"]


@pytest.mark.xfail(strict=True, raises=moorings.Unavailable, reason="bug 290")
def test_two_silent_hosts_of_four_hold_up_no_list_of_names(start, connect):
    first, second, home, _ = start(4).nodes
    worker = connect(home)
    with paused(first.pid, second.pid):
        assert worker.published(timeout=5) == []


@pytest.mark.xfail(strict=True, raises=moorings.Unavailable, reason="bug 290")
def test_a_restart_beside_one_silent_host_of_three_holds_up_no_publish(start, connect):
    first, node, home = start(3, expel_after=120).nodes
    worker = connect(home)
    with paused(first.pid):
        node.restart()
        worker.publish("checkpoint", "day 7", timeout=10)


def test_the_second_of_two_hosts_goes_on_once_the_first_is_expelled(start, connect):
    first, second = start(2).nodes
    worker, silent = connect(second), first.id
    worker.publish("checkpoint", "day 7")
    with paused(first.pid):
        command("expel", silent, node=second)
        assert worker.published() == ["checkpoint"]
        assert connect(second, "member").name == "member"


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


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_a_whole_cluster_starts_again_on_it_unaided(start, connect, disk, damage):
    nodes = start(3, registry=disk.url).nodes
    backup = disk.read() if damage == "old" else {}
    renewed = max(map(renewals_noted, nodes)) + 3
    eventually(lambda: min(map(renewals_noted, nodes)) >= renewed)
    for node in nodes:
        node.kill()
    go_back(disk, backup)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: node.restart(), nodes))
    connect(nodes[0]).publish("checkpoint", "day 0", timeout=20)
    assert connect(nodes[2]).lookup("checkpoint") == "day 0"


def kill_and_forget(node):
    node.kill()
    Path(f"{node.address}.members").unlink(missing_ok=True)


def renewals_noted(node):
    """The file may be read while it is being written."""
    with contextlib.suppress(ValueError):
        return json.loads(members_file(node))["members"]["renewals"]
    return 0


def members_file(node):
    with contextlib.suppress(FileNotFoundError), open(f"{node.address}.members") as file:
        return file.read()
    return ""


def test_nodes_that_went_on_from_an_old_view_wipe_nothing_and_can_be_left_out(start, connect, disk):
    cluster = start(6, registry=disk.url)
    workers, backup = {node: connect(node) for node in cluster.nodes}, disk.read()

    def find_pair_with_a_new_group():
        for pair in itertools.permutations(cluster.nodes, 2):
            before = disk.read()["view"]
            Saved.put(workers[pair[0]], MB // 8, to=workers[pair[1]])
            time.sleep(0.2)
            if disk.read()["view"] != before:
                return pair

    maker, consumer = eventually(find_pair_with_a_new_group)
    saved = Saved.put(workers[maker], MB // 8, to=workers[consumer])
    kept_by = {maker, *keepers(saved.handle, cluster)}
    nodes = sorted(cluster.nodes, key=lambda node: node not in kept_by)
    staying, restarted, gone = nodes[:3], nodes[3:], [node.id for node in nodes[3:]]
    with paused(*(node.pid for node in staying)), ThreadPoolExecutor() as pool:
        for node in restarted:
            kill_and_forget(node)
        go_back(disk, backup)
        list(pool.map(lambda node: node.restart(), restarted))
    eventually(lambda: all(stalls(node) for node in cluster.nodes), 30)
    restore(staying[0], without=gone)
    eventually(lambda: set(workers[maker].stats()["hosts"]) == {node.id for node in staying})
    saved.check()


@pytest.mark.parametrize("history", ["its own", "another"])
def test_a_node_that_sleeps_through_hundreds_of_views_follows_only_its_own_history(
    start, connect, disk, history
):
    home, busy, sleeper = start(3, registry=disk.url).nodes
    backup, gone = disk.read(), sleeper.id
    busy.restart()
    worker = connect(sleeper)
    eventually(lambda: busy.id in worker.stats()["hosts"])
    with paused(sleeper.pid):
        if history == "another":
            kill_and_forget(home)
            kill_and_forget(busy)
            go_back(disk, backup)
            home.restart()
        command("expel", gone, node=home)
        # No member is left with an id that would give a fork away. None waits for the sleeper.
        kill_and_forget(home)
        home.restart()
        while json.loads(command("status", "--json", node=home).stdout)["view"] < 300:
            for _ in range(10):
                kill_and_forget(busy)
                busy.restart()
    if history == "another":
        eventually(lambda: "can't be traced" in sleeper.log.read_text(), 30)
        assert "this node was expelled" not in sleeper.log.read_text()
    else:
        observer = connect(home)
        eventually(lambda: len(observer.stats()["hosts"]) == 3, 30)


@pytest.mark.parametrize("members", ["stay", "are killed at once"])
def test_keepers_that_sleep_through_hundreds_of_views_and_a_restore_return(
    start, connect, disk, members
):
    nodes = start(4, registry=disk.url).nodes
    with moorings.connect(nodes[0].address) as worker:
        worker.publish("checkpoint", "day 7")
    (body,) = listed(nodes[0])
    away = [node for node in nodes if node.id in (body["owner"], *body["backups"])]
    home, busy = (node for node in nodes if node not in away)
    gone = [node.id for node in away]
    with paused(*(node.pid for node in away)):
        for node in gone:
            command("expel", node, node=home)
        goal = connect(home).stats()["view"] + 300
        while json.loads(command("status", "--json", node=home).stdout)["view"] < goal:
            for _ in range(5):
                kill_and_forget(busy)
                busy.restart()
        # No member is left that saw those views go by.
        kill_and_forget(home)
        home.restart()
        reader = connect(home)
        eventually(lambda: busy.id in reader.stats()["hosts"])
        before = stalls(home)
        go_back(disk, {})
        eventually(lambda: stalls(home) > before)
        eventually(lambda: command("restore", node=home, check=False).returncode == 0, 30)
        if members == "are killed at once":
            for step in kill_and_forget, type(home).restart:
                step(home), step(busy)
            reader = connect(home)
    eventually(lambda: len(reader.stats()["hosts"]) == 4, 30)
    assert reader.lookup("checkpoint", timeout=20) == "day 7"


@pytest.mark.parametrize("how", ["expelled", "left out"])
def test_a_name_whose_keepers_miss_the_restore_is_unavailable_until_they_return(
    start, connect, disk, how
):
    cluster = start(5, registry=disk.url)
    workers = [connect(node) for node in cluster.nodes]
    parts = [Saved.put(worker, MB).hand(worker, workers[0]) for worker in workers[1:]]
    parts.append(Saved.put(workers[0], MB))
    workers[0].publish("checkpoint", [part.handle for part in parts])
    for worker in workers:
        worker.close()
    (body,) = (value for value in listed(cluster.nodes[0]) if value["nbytes"] < MB)
    away = [node for node in cluster.nodes if node.id in (body["owner"], *body["backups"])]
    home = next(node for node in cluster.nodes if node not in away)
    reader = connect(home)

    with paused(*(node.pid for node in away)):
        for node in away if how == "expelled" else ():
            command("expel", node.id, node=home)
        disk.empty()
        eventually(lambda: stalls(home))
        restore(home, without=[node.id for node in away if how == "left out"])
        reader.publish("other", 1, timeout=20)
        with ThreadPoolExecutor() as pool:
            calls = [
                pool.submit(reader.lookup, "checkpoint"),
                pool.submit(reader.unpublish, "checkpoint", timeout=2),
                pool.submit(reader.published, timeout=2),
            ]
        assert all(isinstance(call.exception(), moorings.Unavailable) for call in calls)
        assert reader.lookup("other") == 1
    found = reader.lookup("checkpoint", timeout=30)
    assert all(part.matches(it.fetch(timeout=10)) for part, it in zip(parts, found, strict=True))
    assert reader.published(timeout=10) == ["checkpoint", "other"]


def test_a_restore_that_cannot_hear_a_newer_edition_does_not_serve_the_older(start, connect, disk):
    """Those that answer can't tell that the hosts which are away have published nothing newer."""
    cluster = start(5, registry=disk.url)
    connect(cluster.nodes[0]).publish("checkpoint", "day 6")
    (body,) = listed(cluster.nodes[0])
    away = [node for node in cluster.nodes if node.id not in (body["owner"], *body["backups"])]
    home = next(node for node in cluster.nodes if node not in away)
    reader, maker, consumer = map(connect, [home, *away[:2]])
    eventually(lambda: set(keepers(maker.put(bytes(MB), to=consumer), cluster)) <= set(away))
    with paused(*(node.pid for node in away)):
        disk.empty()
        eventually(lambda: stalls(home))
        restore(home, without=[node.id for node in away])
        reader.publish("other", 1, timeout=20)
        assert reader.lookup("other") == 1
        with pytest.raises(moorings.Unavailable, match="hosts were away"):
            reader.lookup("checkpoint")
    assert reader.lookup("checkpoint", timeout=30) == "day 6"


@pytest.mark.parametrize("successor", ["stays", "has left"])
def test_a_replaced_worker_does_not_get_its_name_back(start, connect, disk, successor):
    first, second, third = start(3, registry=disk.url).nodes
    old = connect(first, "member")
    backup = disk.read()
    with moorings.connect(second.address, name="member", replace=True) as new:
        new.publish("state", "the successor's")
        eventually(lambda: command("workers", "--json", node=first).stdout.count('"member"') == 1)
        if successor == "has left":
            new.close()
        disk.write({"names/member": backup["names/member"]})
        restore(third)
        with pytest.raises(moorings.Refused):
            old.publish("state", "stale")
        if successor == "stays":
            new.publish("state", "the successor's")
    assert old.lookup("state") == "the successor's"


def test_a_workers_name_is_neither_unknown_nor_free_until_the_restore(start, connect, disk):
    first, second, third = start(3, registry=disk.url).nodes
    holder, other = connect(first, "member"), connect(second)
    disk.empty()
    with pytest.raises(moorings.Unavailable):
        other.send("member", "too early", timeout=1)
    with pytest.raises((moorings.Unavailable, moorings.Timeout)):
        moorings.connect(third.address, name="member", timeout=1)
    assert not disk.read()
    restore(second)
    other.send("member", "found", timeout=10)
    assert (holder.recv(timeout=10).body, holder.name) == ("found", "member")


def test_a_restore_copes_with_many_published_handles(start, connect, disk):
    home, _ = start(2, registry=disk.url).nodes
    worker, names = connect(home), [f"{number:0>240}" for number in range(110)]
    tiles = [worker.put(b"%d" % number) for number in range(2000)]
    for name in names:
        worker.publish(name, tiles)
    disk.empty()
    restore(home)
    assert worker.published(timeout=10) == names


def test_more_names_than_one_answer_of_etcd_holds_are_listed_and_restored(start, connect, disk):
    """A long prefix stands in for 100,000 names. The keepers' answers take several pages too."""
    disk.prefix += "p" * 30_000 + "/"
    home, _ = start(2, registry=f"etcd://{disk.etcd}{disk.prefix}").nodes
    worker, names = connect(home), [f"{number:0>240}" for number in range(600)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: worker.publish(name, None), names))
    assert worker.published(timeout=30) == names
    disk.write({f"published/{name}": None for name in names[::60]})
    restore(home)
    assert worker.published(timeout=30) == names
    disk.empty()


def test_losing_only_the_moment_of_a_publish_stalls_every_node(start, connect, disk):
    cluster = start(3, registry=disk.url)
    publisher, reader = connect(cluster.nodes[0]), connect(cluster.nodes[1])
    backup = disk.read()
    publisher.publish("checkpoint", "day 30")
    lease = f"leases/{cluster.nodes[0].id}"
    with paused(*(node.pid for node in cluster.nodes)):
        disk.write({"published/checkpoint": None, lease: backup[lease]})
    eventually(lambda: all(stalls(node) for node in cluster.nodes))
    with pytest.raises(moorings.Unavailable):
        reader.published(timeout=1)
    restore(cluster.nodes[2])
    assert reader.lookup("checkpoint", timeout=10) == "day 30"


def test_losing_the_moment_of_a_publish_and_its_node_makes_no_name_unknown(start, connect, disk):
    home, node, _ = start(3, registry=disk.url).nodes
    reader, gone = connect(home), node.id
    with moorings.connect(node.address) as publisher:
        publisher.publish("checkpoint", "day 30")
    node.kill()
    # Its last renewal makes no difference, unless another node happened to read it.
    disk.write({"published/checkpoint": None})
    assert_calls_no_name_unknown(reader, "checkpoint")
    restore(home, without=[gone])
    assert reader.lookup("checkpoint", timeout=20) == "day 30"


def test_losing_only_the_moment_of_a_claim_frees_no_name(start, connect, disk):
    first, second = start(2, registry=disk.url).nodes
    connect(first, "member")
    disk.write({"names/member": None})
    with pytest.raises((moorings.Refused, moorings.Unavailable, moorings.Timeout)):
        moorings.connect(second.address, name="member", timeout=5).close()


def test_a_name_that_only_its_keepers_know_of_is_not_published_over(start, connect, disk):
    """A restore would take the lost edition for the newer one."""
    home, *_ = start(2, registry=disk.url).nodes
    worker = connect(home)
    for day in range(3):
        worker.publish("checkpoint", day)
    disk.write({"published/checkpoint": None})
    with pytest.raises(moorings.Unavailable, match="restore"):
        worker.publish("checkpoint", 3, timeout=1)
    restore(home)
    assert worker.lookup("checkpoint") == 2


def test_a_lost_claim_frees_no_name_though_its_host_is_silent(start, connect, disk):
    home, _, node = start(3, registry=disk.url).nodes
    worker = connect(home)
    connect(node, "member")
    with paused(node.pid):
        disk.write({"names/member": None})
        assert_calls_no_name_unknown(worker, named="member")


@pytest.mark.parametrize("change", ["publish", "unpublish", "take-over"])
def test_losing_the_moment_of_a_change_and_its_node_stalls_the_rest(start, connect, disk, change):
    *others, node = start(3, registry=disk.url).nodes
    connect(others[0], "member").publish("checkpoint", "day 6")
    worker, lease = connect(node), f"leases/{node.id}"
    backup = disk.read()
    if change == "publish":
        worker.publish("checkpoint", "day 7")
    elif change == "unpublish":
        worker.unpublish("checkpoint")
    else:
        worker = moorings.connect(node.address, name="member", replace=True)
    with paused(*(other.pid for other in others)):
        node.kill()
        disk.write({key: backup[key] for key in (lease, "published/checkpoint", "names/member")})
    worker.close()
    eventually(lambda: all(stalls(other) for other in others))


def test_a_lookup_that_waits_out_a_power_cut_of_etcd_gets_no_wrong_answer(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd, ThreadPoolExecutor() as pool:
        cluster = start(2, registry=etcd.url)
        publisher, reader = map(connect, cluster.nodes)
        with paused(etcd.processes[0].pid):
            shutil.copytree(etcd.data, tmp_path / "older")
        publisher.publish("checkpoint", "day 30")
        etcd.kill()
        waiting = pool.submit(reader.lookup, "checkpoint")
        shutil.rmtree(etcd.data)
        (tmp_path / "older").rename(etcd.data)
        etcd.start()
        eventually(lambda: all(stalls(node) for node in cluster.nodes))
        restore(cluster.nodes[0])
        assert not isinstance(waiting.exception(), moorings.NotFound)
        assert reader.lookup("checkpoint", timeout=10) == "day 30"


def test_restoring_a_sound_registry_brings_back_no_name(start, connect):
    cluster = start(3)
    reader, stopping = connect(cluster.nodes[0]), threading.Event()
    # Going through these keeps a restore from writing until long after it has asked the keepers.
    for number in range(500):
        reader.publish(f"archive/{number}", number)

    def flip(worker):
        for number in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
            worker.publish(name := f"scratch/{worker.id}/{number}", number)
            assert worker.unpublish(name)

    with ThreadPoolExecutor(6) as pool:
        flippers = [pool.submit(flip, connect(node)) for node in cluster.nodes * 2]
        try:
            for _ in range(40):
                done = command("restore", "--json", node=cluster.nodes[1])
                assert json.loads(done.stdout)["written"] == 0
        finally:
            stopping.set()
    for flipper in flippers:
        flipper.result()
    assert reader.published("scratch/") == []


def test_a_record_that_shows_a_finished_publish_as_under_way_frees_nothing(start, connect, disk):
    home, node, _ = start(3, registry=disk.url, expel_after=EXPEL_AFTER_SECONDS).nodes
    with moorings.connect(node.address) as publisher:
        saved = Saved.put(publisher, MB)
        publisher.publish("checkpoint", saved.handle)
    key = f"{disk.prefix}published/checkpoint".encode()

    def record(**when):
        return disk.call("range", key=key, **when).get("kvs", [{}])[0]

    # The intent, the commit and the removal of the note.
    eventually(lambda: record()["version"] == "3")
    intent = base64.b64decode(record(revision=record()["create_revision"])["value"])
    disk.write({"published/checkpoint": intent})
    node.restart()
    eventually(lambda: record().get("version") != "4")
    assert saved.matches(connect(home).lookup("checkpoint", timeout=10).fetch(timeout=10))


def test_a_node_that_restarts_on_a_backup_of_an_earlier_cluster_waits(start, connect, disk):
    earlier = start(1, registry=disk.url).nodes[0]
    backup = disk.read()
    earlier.kill()
    go_back(disk, {})
    *others, node = start(3, registry=disk.url).nodes
    connect(others[0]).publish("checkpoint", "day 7")
    eventually(lambda: all(other.listen in members_file(node) for other in others))
    gone = node.id
    node.kill()
    with contextlib.ExitStack() as stack:
        with paused(*(other.pid for other in others)):
            go_back(disk, backup)
            joined = stack.enter_context(restarting(node))
            eventually(lambda: joined.done() or stalls(node))
            assert not joined.done()
        go_back(disk, {})
        restore(others[0], without=[gone])
        joined.result(30)
    assert connect(node).lookup("checkpoint", timeout=10) == "day 7"
