"""With `--poll`, nodes and waiting workers spin, and all else is as it was."""

import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import MB, await_empty, command, eventually, noise


def state(pid, thread):
    return Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(")")[2].split()[0]


def sleeps(pid, thread):
    status = Path(f"/proc/{pid}/task/{thread}/status").read_text()
    return int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])


@pytest.mark.parametrize("poll", [False, True])
def test_a_loop_and_a_waiting_worker_sleep_only_without_it(start, connect, poll):
    (node,) = start(1, copies=1, poll=poll).nodes
    worker, threads = connect(node), [(node.pid, node.pid), ("self", threading.get_native_id())]
    before = [sleeps(*thread) for thread in threads]
    for _ in range(100):
        worker.flush()
        worker.send(worker.id, None)
        worker.recv(timeout=30)
        with pytest.raises(moorings.Timeout):
            worker.recv(timeout=0.01)
    counts = [sleeps(*thread) - count for thread, count in zip(threads, before, strict=True)]
    assert [count < 50 for count in counts] == [poll, poll], counts


def test_values_of_every_size_are_exchanged_and_freed(start, connect):
    first, second = start(2, poll=True).nodes
    a, b = connect(first), connect(second, "b")
    for size in 0, 4096, 100_000, MB, 9 * MB:
        values = [noise(size) for _ in range(6)]
        for handle in [put.result() for put in [a.put_async(value) for value in values]]:
            with handle:
                a.send("b", handle)
        for value in values:
            with b.recv(timeout=30).body as handle:
                assert np.array_equal(handle.fetch(), value)
    await_empty(a)


def test_a_worker_that_waits_for_long_goes_to_sleep_and_is_woken(start, connect):
    (node,) = start(1, copies=1, poll=True).nodes
    worker, bodies = connect(node, "w"), []
    waiter = threading.Thread(target=lambda: bodies.append(worker.recv(timeout=60).body))
    waiter.start()
    time.sleep(1.5)
    eventually(lambda: state("self", waiter.native_id) == "S")
    connect(node).send("w", "late")
    waiter.join()
    assert bodies == ["late"]


def test_run_passes_it_to_its_nodes():
    source = (
        "import os, socket, struct; s = socket.socket(socket.AF_UNIX);"
        "s.connect(os.environ['MOORINGS_NODE']);"
        "pid = struct.unpack('3i', s.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0];"
        "print(open(f'/proc/{pid}/cmdline').read().split(chr(0)))"
    )
    assert "'--poll'" in command("run", "--poll", "--", sys.executable, "-c", source).stdout
