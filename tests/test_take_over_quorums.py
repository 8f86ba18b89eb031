"""A take-over whose quorum is lost, or was never a true one, leaves no two answers about a name."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from faults import Etcd, paused
from network import isolated, shell
from support import command, eventually
from test_late_claims import Delay
from test_old_registry import go_back, kill_and_forget
from test_registry_tampering import Intruder
from test_unnoticed_rollbacks import cut_off, settled

pytestmark = pytest.mark.slow


@isolated
def test_a_holder_that_was_refused_stays_so_when_a_take_over_loses_its_quorum(
    start, connect, tmp_path
):
    with Etcd(tmp_path / "etcd", 1) as etcd, ThreadPoolExecutor() as pool:
        disk = Intruder(etcd.clients[0])
        cluster = start(2, registry=disk.url)
        others = list(cluster.nodes)
        holder = connect(others[0], "member")
        with contextlib.closing(Delay(disk)) as delay:
            node = delay.add_node(cluster)
            taking = pool.submit(moorings.connect, node.address, name="member", replace=True)
            assert delay.reached.wait(20)
            cut_off([node], others)
            delay.deliver()
            with pytest.raises(moorings.Refused):
                holder.publish("state", 1, timeout=20)
            with pytest.raises(moorings.Unavailable, match="too few hosts"):
                taking.result(30)
            shell("nft flush ruleset")
            with pytest.raises(moorings.Refused):
                holder.publish("state", 2, timeout=20)
            eventually(lambda: holder.name is None, 20)
            connect(node, "member").publish("state", 3, timeout=20)


@isolated
def test_hosts_that_joined_while_most_were_silent_make_no_quorum_for_a_take_over(
    start, connect, tmp_path
):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        cluster = start(3, registry=disk.url)
        first, second, third = cluster.nodes
        old = connect(first, "member")
        with paused(first.pid, second.pid):
            backup = settled(disk)
            for _ in range(2):
                cluster.add_node()
            with pytest.raises(moorings.Unavailable, match="too few hosts"):
                moorings.connect(third.address, name="member", replace=True)
            assert disk.read()["names/member"] == backup["names/member"]
        old.publish("state", 1, timeout=20)


@isolated
def test_a_restart_of_the_one_host_that_was_told_lets_no_replaced_worker_publish(
    start, connect, tmp_path
):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        first, home, other = start(3, registry=disk.url).nodes
        old, observer = connect(first, "member"), connect(first)
        cut_off([first], [home, other])
        with paused(first.pid):
            backup = settled(disk)
            new = moorings.connect(home.address, name="member", replace=True)
            kill_and_forget(other)
            go_back(disk, backup)
        with new, paused(home.pid):
            for end in "saddr", "daddr":
                shell(f"nft insert rule inet cut in ip {end} {other.host} accept")
            other.restart()
            eventually(lambda: other.id in observer.stats()["hosts"], 20)
            with pytest.raises(moorings.Unavailable, match="hosts that don't answer"):
                old.publish("state", "stale", timeout=10)


@isolated
def test_three_hosts_of_which_one_is_absent_need_a_quorum_for_a_take_over(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        first, second, third = start(3, registry=disk.url, copies=1).nodes
        old = connect(first, "member")
        with paused(third.pid):
            command("expel", third.id, node=first)
            # Until the first host has read two of these renewals, the expulsion holds up its names.
            for _ in range(5):
                lease = disk.read()[key := f"leases/{second.id}"]
                eventually(lambda lease=lease, key=key: disk.read()[key] != lease)
            cut_off([second], [first])
            with paused(first.pid):
                backup = settled(disk)
                with pytest.raises(moorings.Unavailable, match="too few hosts"):
                    moorings.connect(second.address, name="member", replace=True)
                go_back(disk, backup)
            old.publish("state", 1, timeout=20)
