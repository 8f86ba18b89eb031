"""Slices wait their turn behind bytes that are on their way."""

import subprocess
import sys

import pytest

from support import demand, leave_out

PROGRAM = """
import os, subprocess, sys, moorings, numpy as np
from concurrent.futures import ThreadPoolExecutor

def read(handle):
    with handle:
        assert (handle.fetch() if sys.argv[1] == "whole" else handle[1:]).all()

os.environ["PATH"] += ":/usr/sbin:/sbin"
subprocess.check_call("ip link set lo up".split())
with moorings.LocalCluster(1, memory="256MiB", copies=1, expel_after=3) as cluster:
    maker, small = moorings.connect(cluster.nodes[0].address), cluster.add_node(memory="16MiB")
    readers = [moorings.connect(small.address) for _ in range(25)]
    for reader in readers:
        maker.send(reader.id, maker.put(np.ones(5 << 20, "u1")))
    handles = [reader.recv().body for reader in readers]
    subprocess.check_call("tc qdisc add dev lo root tbf rate 48mbit burst 1m latency 20ms".split())
    with ThreadPoolExecutor(len(handles)) as pool:
        reads = [pool.submit(read, handle) for handle in handles]
    errors = [it.exception() for it in reads if it.exception()]
    assert all("did not arrive in time" in str(it) for it in errors), errors
    print(len(errors))
"""


def scene(control=False):
    words = ["unshare", "-rn", sys.executable, "-c", PROGRAM, "whole" if control else "part"]
    failed = int(subprocess.check_output(words, timeout=90))
    return f"{failed} of 25 raised Unavailable" if failed else None


@pytest.mark.slow
def test_slices_wait_their_turn_behind_bytes_that_are_on_their_way():
    if subprocess.run(["unshare", "-rn", "true"]).returncode:
        leave_out("needs a network namespace")
    wrong = scene()
    demand(not wrong, wrong)
