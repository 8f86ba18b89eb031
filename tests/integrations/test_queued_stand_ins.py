"""Bug 3534: a stand-in that is dropped while it waits in a queue frees its value."""

import os
import pickle
import subprocess
import sys

import numpy as np
import pytest

from support import await_empty, demand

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
    await_empty(connect(node))


RELAY = """
import multiprocessing, pickle, moorings
queue = multiprocessing.Queue()
queue.put(pickle.loads(bytes.fromhex(input())))
print(queue._reader.recv_bytes().hex())
"""


@pytest.mark.slow
def test_a_process_with_no_node_passes_a_stand_ins_ticket_on(start, connect):
    node, other, _ = start(3, memory="64MiB", expel_after=3).nodes
    data = pickle.dumps(connect(node).put(np.ones(50_000)))
    node.kill()
    env = os.environ | {"MOORINGS_NODE": node.address}
    words = [sys.executable, "-c", RELAY]
    sent = subprocess.check_output(words, env=env, input=data.hex(), text=True, timeout=60)
    reader = connect(other)
    with pickle.loads(bytes.fromhex(sent)) as sst:
        assert sst.fetch().sum() == 50_000
    await_empty(reader)
