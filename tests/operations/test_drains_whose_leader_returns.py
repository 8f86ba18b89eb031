"""What a drain says when it has no leader is still true once the leader is back."""

import subprocess
import time

import pytest

from support import MB, MOORINGS, demand, eventually, noise
from support.faults import paused
from support.network import isolated, shell
from support.open_bugs import publish_on

EXPEL_AFTER = 2


def slow_long_packets_from(*nodes):
    shell("""
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 40mbit quantum 65536
    """)
    for node in nodes:
        for bit in "0x8000", "0x4000", "0x2000", "0x1000":
            match = f"match ip src {node.host}/32 match u16 {bit} {bit} at 2"
            shell(f"tc filter add dev lo parent 1: protocol ip u32 {match} flowid 1:1")


def play(start, connect, seconds_without_leader=EXPEL_AFTER + 14):
    nodes = start(5, memory="128MiB", voters=3, expel_after=EXPEL_AFTER).nodes
    voters = [it for it in nodes if it.id in connect(nodes[0]).stats()["voters"]]
    leaving, owner = (it for it in nodes if it not in voters)
    publish_on(owner, leaving, "sst", noise(16 * MB))
    worker = connect(leaving)
    time.sleep(1)
    slow_long_packets_from(owner, leaving)
    words = [MOORINGS, "drain", f"--node={leaving.address}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as drain:
        time.sleep(1.5)
        targets = [it["to"] for it in worker.stats()["repairs"]]
        voters.sort(key=lambda it: it.id in targets)
        with paused(*(it.pid for it in voters[:2])):
            time.sleep(seconds_without_leader)
        said = drain.communicate(timeout=30)[1]
    eventually(lambda: worker.stats()["leader"])
    time.sleep(5)
    is_drained = worker.stats()["hosts"][leaving.id]["draining"]
    demand(not (is_drained and "is undone" in said), f"it is drained, but said {said!r}")


@pytest.mark.slow
@isolated
def test_a_drain_that_says_it_is_undone_leaves_the_host_in_use(start, connect, tmp_path):
    play(start, connect)
