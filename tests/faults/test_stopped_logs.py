"""The log goes on after the losses that the manual says it survives."""

import contextlib
import os
import signal
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from operations.test_founding import Node, found
from support import command, demand
from support.faults import leader
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise, side_by_side
from support.recoveries import force_recovery

pytestmark = pytest.mark.slow


def demand_a_running_log(node):
    with must_not_raise(moorings.Unavailable, moorings.Timeout):
        moorings.connect(node.address, name="later").close()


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
