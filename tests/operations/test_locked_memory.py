"""A worker that locks its memory costs its node none."""

import time

import pytest

from support import MB, WrongAnswer, demand, script, shared_bytes

MEMORY = 32 * MB
NO_RIGHT = 77


@pytest.mark.parametrize(
    "when",
    [
        "before",
        pytest.param(
            "after", marks=pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3611")
        ),
    ],
)
def test_a_workers_mlockall_does_not_fill_its_nodes_store(start, when):
    source = f"""
        import ctypes, resource, sys, moorings
        resource.setrlimit(resource.RLIMIT_MEMLOCK, (0, 0))  # So only an unlimited right will do.
        early = {when == "after"} and moorings.connect(sys.argv[1])
        if ctypes.CDLL(None).mlockall(3):  # MCL_CURRENT | MCL_FUTURE
            sys.exit({NO_RIGHT})
        moorings.connect(sys.argv[1]).close()
    """
    node = start(2, memory=MEMORY).nodes[0]
    # It is killed at the first sign, since it would take over 4 GB.
    with script(source, node.address) as worker:
        while worker.poll() is None and shared_bytes(node) <= 2.25 * MEMORY:
            time.sleep(0.005)
    if worker.returncode == NO_RIGHT:
        pytest.skip("needs the right to lock any amount of memory")
    demand(shared_bytes(node) <= 2.25 * MEMORY, f"an empty node has {shared_bytes(node)} bytes")
    assert worker.returncode == 0
