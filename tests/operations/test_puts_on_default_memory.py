"""Two hosts that are given no --memory, and back each other up."""

import concurrent.futures
import contextlib
import subprocess
import threading

import pytest

import moorings
from support import MB, MOORINGS


@pytest.fixture
def workers(start):
    cluster, workers = start(2, memory=16 * MB), []
    with contextlib.ExitStack() as stack:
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
        yield workers


def in_steps(workers, steps, put):
    """Gives what each step's puts gave. They have to overlap."""
    together = threading.Barrier(2)

    def step(worker):
        together.wait()
        return put(worker)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        return [list(pool.map(step, workers)) for _ in range(steps)]


@pytest.mark.parametrize(("asynchronous", "steps"), [([], 20), ([0], 3), ([1], 3)])
def test_two_hosts_on_default_memory_do_not_wait_for_each_other(workers, asynchronous, steps):
    def put_and_drop(worker):
        if workers.index(worker) in asynchronous:
            worker.put_async(bytes(100 * MB)).result().drop()
        else:
            worker.put(bytes(100 * MB), timeout=12).drop()

    in_steps(workers, steps, put_and_drop)


def test_of_two_puts_that_cannot_give_way_one_fails_at_once_and_the_other_is_saved(workers):
    def is_saved(worker):
        try:
            # A put that only waits for room fails after 20 s.
            worker.put_async(bytes(100 * MB)).result(timeout=12).drop()
        except moorings.StoreFull:
            return False
        return True

    assert all(map(any, in_steps(workers, 20, is_saved)))
