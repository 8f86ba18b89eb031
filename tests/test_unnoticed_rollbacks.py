"""What can still go wrong when the registry loses something, and nobody who knows can be heard."""

import contextlib
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from faults import Etcd, Saved, paused
from network import isolated, shell
from support import MB, MOORINGS, SETTLE_SECONDS, command, eventually
from test_old_registry import go_back, kill_and_forget, listed, restore, stalls
from test_registry_tampering import Intruder
from test_restore_races import Gate as RequestGate
from test_restore_races import declare_dead
from toolchain import need

pytestmark = pytest.mark.slow


class WrongAnswer(Exception):
    """Only this is expected, so that a test which fails for another reason is noticed."""


def demand(is_right, answer):
    if not is_right:
        raise WrongAnswer(answer)


@pytest.fixture
def disk(etcd):
    return Intruder(etcd)


def settled(disk):
    """A backup, with whatever a paused node had already asked for."""
    time.sleep(SETTLE_SECONDS)
    return disk.read()


def cut_off(nodes, others, verdict="drop"):
    ours, theirs = (", ".join(node.host for node in side) for side in (nodes, others))
    need("nft")
    shell(f"""
        nft add table inet cut
        nft add chain inet cut in '{{ type filter hook input priority 0; }}'
        nft add rule inet cut in 'ip saddr {{ {ours} }} ip daddr {{ {theirs} }} {verdict}'
        nft add rule inet cut in 'ip saddr {{ {theirs} }} ip daddr {{ {ours} }} {verdict}'
    """)


@pytest.mark.parametrize("tie_goes_to", ["reader", "publisher"])
@isolated
def test_a_lookup_gives_no_older_edition_while_half_of_the_hosts_are_cut_off(
    start, connect, tmp_path, tie_goes_to
):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        cluster = start(3, registry=disk.url)
        first = cluster.nodes[0]
        if tie_goes_to == "publisher":
            first.kill()
            connect(cluster.nodes[1]).publish("checkpoint", "day 6", timeout=20)
            first.restart()
        else:
            connect(first).publish("checkpoint", "day 6")
        cluster.add_node()
        (body,) = listed(first)
        old = [node for node in cluster.nodes if node.id in (body["owner"], *body["backups"])]
        assert len(old) == 2 and (first in old) == (tie_goes_to == "reader")
        new = [node for node in cluster.nodes if node not in old]
        reader, publisher = connect(old[0]), connect(new[0])
        cut_off(old, new)
        latest = "day 6"
        # They would read the publisher's lease within a second.
        with paused(*(node.pid for node in old)):
            backup = settled(disk)
            if first in new:
                publisher.publish("checkpoint", latest := "day 7", timeout=20)
            else:
                with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
                    publisher.publish("checkpoint", "day 7", timeout=8)
            go_back(disk, backup)
        with contextlib.suppress(moorings.Unavailable):
            found = reader.lookup("checkpoint")
            demand(found == latest, found)
        # The reader's side goes on alone, as it would if the others were dead.
        with paused(*(node.pid for node in new)):
            for node in new:
                command("expel", node.id, node=old[0])
            if first in old:
                assert reader.lookup("checkpoint") == latest
            else:
                with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
                    reader.lookup("checkpoint")


@contextlib.contextmanager
def outvoted(start, connect, tmp_path, change, is_dead=False):
    """Of two hosts that know of a lost change, one is silent and one expelled. Gives the third."""
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        first, home, other = start(3, registry=disk.url).nodes
        connect(first).publish("checkpoint", "day 6")
        gone = other.id
        cut_off([first], [home, other])
        with paused(first.pid):
            backup = settled(disk)
            change(home)
            go_back(disk, backup)
        if is_dead:
            other.kill()
        with paused(*(node.pid for node in (home, other) if node.running)):
            command("expel", *(["--dead"] if is_dead else []), gone, node=first)
            yield first


@isolated
def test_expelling_one_of_a_quorum_makes_no_name_unknown_or_older(start, connect, tmp_path):
    def change(home):
        connect(home).publish("checkpoint", "day 7", timeout=20)

    with outvoted(start, connect, tmp_path, change) as node, ThreadPoolExecutor() as pool:
        reader = connect(node)
        older = pool.submit(reader.lookup, "checkpoint")
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            reader.published(timeout=4)
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            older.result()


@isolated
def test_the_death_of_one_of_a_quorum_makes_no_name_unknown(start, connect, tmp_path):
    def change(home):
        connect(home).publish("result", "day 7", timeout=20)

    with outvoted(start, connect, tmp_path, change, is_dead=True) as node:
        with contextlib.suppress(moorings.Unavailable):
            names = connect(node).published(timeout=20)
            demand("result" in names, names)


@isolated
def test_the_death_of_one_of_a_quorum_and_the_expulsion_of_the_rest_make_no_name_unknown(
    start, connect, tmp_path
):
    knowing = []

    def change(home):
        knowing.append(home.id)
        connect(home).publish("result", "day 7", timeout=20)

    with outvoted(start, connect, tmp_path, change, is_dead=True) as node:
        command("expel", *knowing, node=node)
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            connect(node).published(timeout=3)


@isolated
def test_the_death_of_one_of_a_quorum_lets_no_older_edition_be_unpublished(
    start, connect, tmp_path
):
    def change(home):
        connect(home).publish("checkpoint", "day 7", timeout=20)

    with outvoted(start, connect, tmp_path, change, is_dead=True) as node:
        with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
            connect(node).unpublish("checkpoint", timeout=4)


@isolated
def test_expelling_one_of_a_quorum_frees_no_workers_name(start, connect, tmp_path):
    with outvoted(start, connect, tmp_path, lambda home: connect(home, "member")) as node:
        with contextlib.suppress(moorings.Refused, moorings.Unavailable):
            raise WrongAnswer(f"{connect(node, 'member')} has the name of a member's worker")


@isolated
def test_restarting_one_of_a_quorum_frees_no_workers_name(start, connect, tmp_path):
    def claim(node):
        connect(node, "member")

    ask_after_a_restart_of_one_of_a_quorum(start, connect, tmp_path, claim, claim)


@isolated
def test_restarting_one_of_a_quorum_makes_no_name_unknown(start, connect, tmp_path):
    def publish(node):
        connect(node).publish("result", "day 7", timeout=20)

    def ask(node):
        connect(node).published(timeout=5)

    ask_after_a_restart_of_one_of_a_quorum(start, connect, tmp_path, publish, ask)


def ask_after_a_restart_of_one_of_a_quorum(start, connect, tmp_path, change, ask):
    with Etcd(tmp_path / "etcd", 1) as etcd, ThreadPoolExecutor() as pool:
        disk = Intruder(etcd.clients[0])
        first, home, other = start(3, registry=disk.url).nodes
        observer = connect(first)
        cut_off([first], [home, other])
        with paused(first.pid):
            backup = settled(disk)
            change(home)
            kill_and_forget(other)
            go_back(disk, backup)
        with paused(home.pid):
            for end in "saddr", "daddr":
                shell(f"nft insert rule inet cut in ip {end} {other.host} accept")
            other.restart()
            eventually(lambda: other.id in observer.stats()["hosts"], 20)
            calls = [pool.submit(ask, node) for node in (first, other)]
            errors = [call.exception() for call in calls]
        demand(all(isinstance(error, moorings.Unavailable) for error in errors), errors)


def test_a_host_that_has_renewed_since_another_went_holds_up_no_workers_name(start, connect, disk):
    first, silent, other = start(3, registry=disk.url).nodes
    other.restart()
    observer = connect(first)
    eventually(lambda: other.id in observer.stats()["hosts"])
    # The first host has read two of these renewals by the time of the last.
    for _ in range(5):
        lease = disk.read()[key := f"leases/{silent.id}"]
        eventually(lambda lease=lease: disk.read()[key] != lease)
    with paused(silent.pid):
        assert connect(first, "member").name == "member"
        assert observer.published(timeout=10) == []


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 25")
@pytest.mark.parametrize("copies", [1, 2])
@isolated
def test_the_second_of_two_hosts_undoes_no_change_that_the_first_made(
    start, connect, tmp_path, copies
):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        first, second = start(2, registry=disk.url, copies=copies).nodes
        reader, publisher = connect(second), connect(first)
        reader.publish("checkpoint", "day 6")
        cut_off([first], [second])
        with paused(second.pid):
            backup = settled(disk)
            if copies == 1:
                publisher.publish("checkpoint", "day 7", timeout=20)
            else:
                assert publisher.unpublish("checkpoint", timeout=20)
            go_back(disk, backup)
        with paused(first.pid):
            command("expel", first.id, node=second)
            with contextlib.suppress(moorings.Unavailable):
                found = reader.lookup("checkpoint") if copies == 1 else reader.published(timeout=20)
                demand(found == ("day 7" if copies == 1 else []), found)


@isolated
def test_two_hosts_that_are_cut_off_from_each_other_give_a_name_out_once(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        first, second = start(2, registry=disk.url).nodes
        cut_off([first], [second])
        with paused(second.pid):
            backup = settled(disk)
            holder = connect(first, "member")
            go_back(disk, backup)
        with contextlib.suppress(moorings.Refused, moorings.Unavailable):
            rival = connect(second, "member")
            demand(not holder.alive, f"{holder} and {rival} both have the name")


def lose_a_take_over_on_the_last_host(start, connect, tmp_path, count):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        *others, node = start(count, registry=disk.url, copies=count - 1).nodes
        old, new = connect(others[0], "member"), None
        cut_off([node], others)
        with paused(*(other.pid for other in others)):
            backup = settled(disk)
            with contextlib.suppress(moorings.Unavailable):
                new = moorings.connect(node.address, name="member", replace=True)
            if not new:
                assert disk.read()["names/member"] == backup["names/member"]
            go_back(disk, backup)
        if new:
            with new, contextlib.suppress(moorings.Refused, moorings.Unavailable):
                old.publish("state", "stale", timeout=20)
                raise WrongAnswer("a worker that was replaced has published")


@isolated
def test_a_take_over_on_a_host_that_is_cut_off_outlives_a_rollback(start, connect, tmp_path):
    lose_a_take_over_on_the_last_host(start, connect, tmp_path, count=3)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 140")
@isolated
def test_a_take_over_on_the_second_of_two_hosts_outlives_a_rollback(start, connect, tmp_path):
    lose_a_take_over_on_the_last_host(start, connect, tmp_path, count=2)


def test_a_take_over_waits_for_a_quorum_but_not_for_the_old_workers_host(start, connect):
    first, second, third = start(3).nodes
    old = connect(first, "member")
    with paused(first.pid), ThreadPoolExecutor() as pool:
        with paused(second.pid):
            taking = pool.submit(moorings.connect, third.address, name="member", replace=True)
            # Longer than it takes to find a host silent.
            time.sleep(4)
            assert not taking.done()
        new = taking.result(20)
    with new:
        eventually(lambda: old.name is None)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 20")
def test_a_new_host_that_expels_a_silent_one_gives_no_name_out_twice(start, connect, disk):
    home, node = start(2, registry=disk.url).nodes
    backup = disk.read()
    holder = connect(home, "member")
    node.restart()
    eventually(lambda: node.id in holder.stats()["hosts"])
    with paused(home.pid):
        kill_and_forget(node)
        go_back(disk, backup)
        node.restart()
        command("expel", home.id, node=node)
        try:
            rival = connect(node, "member")
        except (moorings.Refused, moorings.Unavailable):
            return
    eventually(lambda: stalls(home) or not holder.alive, 20)
    demand(not holder.alive, f"{holder} and {rival} both have the name")


def test_new_hosts_on_an_old_registry_misread_no_ticket(start, connect, disk):
    cluster = start(1, registry=disk.url)
    backup = disk.read()
    first = [cluster.add_node(), cluster.add_node()]
    maker = connect(first[1])
    saved = Saved.put(maker, MB)
    ticket = maker.dumps(saved.handle)
    with paused(*(node.pid for node in cluster.nodes)):
        go_back(disk, backup)
        second = [cluster.add_node(), cluster.add_node()]
        other = connect(second[1])
        try:
            assert saved.matches(other.loads(ticket, timeout=20).fetch(timeout=3))
        except moorings.Error as error:
            demand(isinstance(error, moorings.Unavailable | moorings.Timeout), error)


class Gate:
    """Stands before etcd. From when `shuts_if` holds until it is opened, no answer gets through."""

    def __init__(self, etcd):
        self.etcd, self.shuts_if = etcd.split(":"), lambda: False
        self.is_shut = threading.Event()
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = "{}:{}".format(*self.server.getsockname())
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self.server.accept()[0], socket.create_connection(self.etcd)
                for ends in ((near, far, False), (far, near, True)):
                    threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source, target, is_answer):
        with source, contextlib.suppress(OSError):
            while data := source.recv(MB):
                if is_answer and self.shuts_if():
                    self.is_shut.set()
                if self.is_shut.is_set():
                    break
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def open(self):
        self.shuts_if = lambda: False
        self.is_shut.clear()

    def close(self):
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()


def test_a_publisher_whose_commit_got_no_answer_frees_nothing_if_the_record_is_deleted(
    start, connect, disk
):
    cluster = start(2, registry=disk.url)
    home, key = cluster.nodes[0], f"{disk.prefix}published/checkpoint".encode()

    def writes():
        return int(disk.call("range", key=key).get("kvs", [{}])[0].get("version", 0))

    reader = connect(home)
    reader.publish("checkpoint", "day 6")
    # The intent, the commit and the removal of the note.
    eventually(lambda: writes() == 3)
    with contextlib.closing(Gate(disk.etcd)) as gate, ThreadPoolExecutor() as pool:
        cluster.registry = f"etcd://{gate.address}{disk.prefix}"
        publisher = connect(cluster.add_node())
        gate.shuts_if = lambda: writes() >= 5
        publishing = pool.submit(publisher.publish, "checkpoint", "day 7")
        eventually(lambda: writes() == 6, 20)
        assert reader.lookup("checkpoint") == "day 7"
        disk.write({"published/checkpoint": None})
        gate.open()
        assert isinstance(publishing.exception(30), moorings.Unavailable | None)
        time.sleep(SETTLE_SECONDS)
        restore(home)
        assert reader.lookup("checkpoint", timeout=5) == "day 7"


def test_a_drain_that_only_its_own_host_could_record_outlasts_the_registry(start, connect, disk):
    cluster = start(1, registry=disk.url, copies=1)
    leaver = cluster.nodes[0]
    with contextlib.closing(Gate(disk.etcd)) as gate:
        cluster.registry = f"etcd://{gate.address}{disk.prefix}"
        heir = cluster.add_node()
        reader = connect(heir)
        with moorings.connect(leaver.address) as maker:
            maker.publish("state", maker.put(b"x" * MB))
        time.sleep(SETTLE_SECONDS)
        gate.shuts_if = lambda: True
        command("drain", node=leaver)
        leaver.kill()
        disk.empty()
        gate.open()
        restore(heir, without=[leaver.id])
        assert reader.lookup("state").fetch(timeout=10) == b"x" * MB


@isolated
def test_a_restore_that_was_interrupted_undoes_no_unpublish(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        cluster, gate = start(2, registry=disk.url, copies=3, expel_after=600), RequestGate(disk)
        caller, witness = cluster.nodes
        home, gone = gate.add_node(cluster), caller.id
        connect(home).publish("state", "day 1")
        worker, reader = connect(caller), connect(witness)
        # The last host becomes a keeper of every group, so the restore hears them all.
        time.sleep(3)
        cut_off([home], [caller, witness])
        assert worker.unpublish("state", timeout=20)
        caller.kill()
        disk.empty()
        words = [MOORINGS, "restore", "--without", f"{gone},{witness.id}", "--node", home.address]
        with gate.holding("published/state", "names/") as reached, subprocess.Popen(words) as it:
            assert reached.wait(10)
            it.kill()
            it.wait()
        shell("nft delete table inet cut")
        words = ["restore", "--without", gone]
        eventually(lambda: command(*words, node=witness, check=False).returncode == 0, 30)
        declare_dead(gone, witness)
        names = reader.published(timeout=20)
        demand(names == [], names)
