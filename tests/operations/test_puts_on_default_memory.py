"""Two hosts that are given no --memory, and back each other up."""

import concurrent.futures
import contextlib
import subprocess
import threading

import pytest

import moorings
from support import MB, MOORINGS

NEITHER_CAN_GIVE_WAY = pytest.mark.xfail(strict=False, raises=moorings.StoreFull, reason="bug 3882")


@pytest.mark.parametrize(
    ("asynchronous", "steps"),
    [([], 20), ([1], 3), pytest.param([0, 1], 20, marks=[NEITHER_CAN_GIVE_WAY, pytest.mark.slow])],
)
def test_two_hosts_on_default_memory_do_not_wait_for_each_other(start, asynchronous, steps):
    cluster, workers, together = start(2, memory=16 * MB), [], threading.Barrier(2)

    def put_and_drop(worker):
        together.wait()
        if workers.index(worker) in asynchronous:
            worker.put_async(bytes(100 * MB)).result().drop()
        else:
            worker.put(bytes(100 * MB), timeout=12).drop()

    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor() as pool:
        for number in 20, 21:
            socket = cluster.directory / f"job-{number}.sock"
            words = [MOORINGS, "node", f"--listen=127.0.0.{number}:0", f"--join={cluster.join}"]
            words += [f"--secret-file={cluster.secret_file}", f"--socket={socket}"]
            node = subprocess.Popen([*words, f"--job-memory={256 * MB}"], stdout=subprocess.PIPE)
            stack.enter_context(node)
            stack.callback(node.kill)
            node.stdout.readline()
            workers.append(stack.enter_context(moorings.connect(socket)))
        for node in cluster.nodes:
            node.kill()
        # The puts of a step have to overlap.
        for _ in range(steps):
            list(pool.map(put_and_drop, workers))
