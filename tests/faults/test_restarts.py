"""Restarts in a cluster on one arbiter. `test_founding.py` has those of hosts that vote."""

import contextlib
import json
import signal
import subprocess
import types
import warnings

import pytest

from moorings._launch._cluster import status_of
from support import MOORINGS, command, eventually, takes
from support.faults import Estate

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("hosts", "copies"), [(2, 2), (5, 2), (3, 3)])
def test_nodes_that_are_restarted_in_turn_lose_nothing(start, hosts, copies):
    cluster = start(hosts, copies=copies, memory="256MiB")
    estate = Estate(cluster.nodes)
    for node in cluster.nodes * 2:
        node.restart()
    estate.check(cluster.nodes[0])


def test_hosts_that_a_launcher_has_added_can_be_replaced_in_turn(start):
    base = start(1, memory="256MiB")
    joining = {"join": base.join, "secret_file": base.secret_file, "memory": "256MiB"}
    parts = [start(1, **joining), start(1, **joining)]
    estate = Estate([part.nodes[0] for part in parts])
    for part in parts:
        part.close()
        start(1, **joining)
    estate.check(base.nodes[0])


def test_a_node_with_no_room_for_the_repairs_is_ready_and_says_so(start):
    cluster = start(2, memory="256MiB")
    Estate(cluster.nodes[:1])
    cluster.nodes[1].kill()
    with pytest.warns(RuntimeWarning, match="short of a backup, since no host has room"):
        start(1, join=cluster.join, secret_file=cluster.secret_file, memory="16MiB")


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


def test_ctrl_c_of_up_join_leaves_its_values_to_the_cluster(start):
    base = start(2, memory="256MiB")
    with up_joining(base) as (up, estate):
        up.send_signal(signal.SIGINT)
        assert up.wait(70) == 0
    estate.check(base.nodes[0])


def test_up_join_fails_if_its_values_are_given_up_for_want_of_room(start):
    base = start(1, memory="16MiB")
    with up_joining(base) as (up, _):
        up.send_signal(signal.SIGINT)
        eventually(lambda: "draining" in command("status", node=base.nodes[0]).stdout)
        up.send_signal(signal.SIGQUIT)
        assert up.wait(20) == 1 and "last copies" in up.stderr.read()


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


def test_added_hosts_do_not_wait_for_a_cluster_that_this_process_has_closed(start):
    base = start(2, memory="64MiB")
    added = start(1, join=base.join, secret_file=base.secret_file, memory="64MiB")
    Estate(added.nodes, count=1)
    base.close()
    with takes(0, 30), warnings.catch_warnings(action="error"):
        added.close()
