"""Bug 3534: a stand-in that is dropped while it waits in a queue frees its value."""

import os
import pickle
import subprocess
import sys

import numpy as np
import pytest

from support import WrongAnswer, demand

SOURCE = """
import multiprocessing, pickle, time, moorings
sst = pickle.loads(bytes.fromhex(input()))
print("loaded", flush=True)
input()
queue = multiprocessing.Queue()
queue.put(bytes(1 << 20))  # Its reader is behind.
queue.put(sst)
sst.drop()
time.sleep(4)
values = moorings.connect().stats()["values"]
queue.get()
try:
    print(queue.get(timeout=10).fetch().sum())
except moorings.Error as error:
    print(f"{values} values are left: {error!r}")
"""


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3534")
def test_a_stand_in_may_be_dropped_once_a_queue_has_it(start, connect):
    node = start(3, memory="64MiB").nodes[0]
    data = pickle.dumps(connect(node).put(np.ones(50_000)))
    node.kill()
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE],
        env=os.environ | {"MOORINGS_NODE": node.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as relay:
        print(data.hex(), file=relay.stdin, flush=True)
        assert relay.stdout.readline() == "loaded\n"
        node.restart()
        answer, _ = relay.communicate("\n")
    assert relay.returncode == 0
    demand(answer == "50000.0\n", answer.strip())
