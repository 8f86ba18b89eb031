"""A child that is forked in the middle of a call can connect by itself, or exit."""

import pytest

from support import demand, installed_tool
from support.open_bugs import run_apart

PRELUDE = """
        import os, signal, sys, threading, time
        import numpy as np
        import moorings

        def fork(work):
            if not (pid := os.fork()):
                signal.alarm(8)
                work()
                os._exit(0)
            return pid

        def judge(*children):
            codes = {os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in children}
            if -signal.SIGALRM in codes:
                print("a child hung")
            os._exit(any(codes))
"""


def demand_no_hang(source, *arguments, **options):
    code, said = run_apart(PRELUDE + source, *arguments, **options)
    demand("a child hung" not in said, said)
    assert code == 0


# The fork must fall in one of a few microseconds, which nothing outside can lengthen.
def test_a_child_that_is_forked_beside_the_first_put_of_an_array_can_put_one(cluster):
    source = """
        def put_and_fetch(worker):
            worker.put(np.ones((4, 4))).fetch()

        def attempt():
            signal.alarm(0)
            worker, children = moorings.connect(sys.argv[1]), []
            worker.put(b"first").fetch()
            (first := threading.Timer(0.005, put_and_fetch, [worker])).start()
            while first.is_alive() and len(children) < 20:
                children.append(fork(lambda: put_and_fetch(moorings.connect(sys.argv[1]))))
            judge(*children)

        import concurrent.futures  # So the first fork does the importing for all.
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            assert os.waitpid(fork(attempt), 0)[1] == 0
    """
    demand_no_hang(source, cluster.nodes[0].address)


def test_a_child_that_is_forked_between_two_pieces_of_an_awaited_put_can_exit(start):
    source = """
        import asyncio, moorings.aio

        async def main():
            worker = await moorings.aio.connect(sys.argv[1])
            await worker.put(bytes(1 << 20))
            os.waitpid(fork(int), 0)  # The first fork is slow.
            field = np.zeros(32 << 20)
            while True:
                threads = set(os.listdir("/proc/self/task"))
                put = asyncio.create_task(worker.put(field))
                while not put.done() and set(os.listdir("/proc/self/task")) <= threads:
                    await asyncio.sleep(0)
                if not put.done():
                    judge(fork(sys.exit))

        asyncio.run(main())
    """
    (node,) = start(1, copies=1, memory="1GiB").nodes
    # The copying threads may end before the fork, so there are many tries.
    for _ in range(30):
        demand_no_hang(source, node.address)


@pytest.mark.slow
def test_a_child_that_is_forked_beside_the_fetch_of_a_tensor_can_fetch_one(cluster):
    publish = """
        import sys, moorings, torch
        worker = moorings.connect(sys.argv[1])
        worker.publish("weights", worker.put(torch.ones(10_000)))
    """
    source = """
        is_importing, has_forked = threading.Event(), threading.Event()

        def hold_up_the_import(event, arguments):
            if event == "import" and arguments[0].startswith("torch."):
                if not is_importing.is_set():
                    is_importing.set()
                    has_forked.wait(10)

        sys.addaudithook(hold_up_the_import)
        future = moorings.connect(sys.argv[1]).lookup("weights").fetch_async()
        assert is_importing.wait(60)
        child = fork(lambda: moorings.connect(sys.argv[1]).lookup("weights").fetch(timeout=5))
        has_forked.set()
        judge(child)
    """
    python, address = installed_tool("libraries") / "bin" / "python", cluster.nodes[0].address
    assert run_apart(publish, address, python=python)[0] == 0
    demand_no_hang(source, address, python=python)
