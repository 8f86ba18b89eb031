"""A worker that is paused in a call, and expelled, keeps none of that call's memory."""

import contextlib
import time

import pytest

from support import (
    MB,
    RECLAIM_SECONDS,
    WARM_POOL_BYTES,
    eventually,
    noise,
    script,
    shared_bytes,
)
from support.faults import await_pools_only, fill, paused

pytestmark = pytest.mark.slow

EXPEL_AFTER_SECONDS = 6
SIZE = 600 * MB
MEMORY = 640 * MB
OWN_BYTES = 8 * MB  # the program's array and its draft

CALLER = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1], name="caller")
    call, size = sys.argv[2], int(sys.argv[3])
    source = np.full(size if "put" in call else 0, 255, np.uint8)
    array = worker.put(np.full(1 << 19, 7)).fetch()
    draft = worker.create(1 << 19, np.int64)
    draft.array[:] = 8
    print(flush=True)
    handles = worker.recv().body
    try:
        match call:
            case "put": worker.put(source)
            case "put_async": worker.put_async(source).result()
            case "fetch": handles[0].fetch()
            case "fetch_rows": handles[0].fetch_rows(1, size)
            case "fetch_many": worker.fetch_many(handles)
    except moorings.Expelled:
        print(set(array.tolist()), set(draft.array.tolist()))
    sys.stdin.readline()
"""


@pytest.mark.parametrize(
    ("call", "expelled"),
    [
        *((call, "alone") for call in ["put", "put_async", "fetch", "fetch_rows", "fetch_many"]),
        ("put", "with its host"),
    ],
)
def test_its_room_comes_back_and_it_harms_nobody_when_it_resumes(start, connect, call, expelled):
    count = {"put": 0, "put_async": 0, "fetch_many": 300}.get(call, 1)
    # Full hosts would move some of many values to the third, but not one that would fill it.
    cluster = start(2, memory=MEMORY * (4 if count > 1 else 1), expel_after=EXPEL_AFTER_SECONDS)
    writer = connect(cluster.nodes[0])
    handles = [writer.put(noise(SIZE // count)) for _ in range(count)]
    host = cluster.add_node(memory=MEMORY)  # so that it has none of them
    with script(CALLER, host.address, call, SIZE) as caller:
        caller.stdout.readline()
        writer.send("caller", handles)
        del handles
        while shared_bytes(host) < SIZE // 4:
            time.sleep(0.001)
        with paused(caller.pid):
            if expelled == "with its host":
                with paused(host.pid):
                    time.sleep(EXPEL_AFTER_SECONDS + 3)
            eventually(
                lambda: all(
                    shared_bytes(node) <= WARM_POOL_BYTES + OWN_BYTES * (node is host)
                    for node in cluster.nodes
                ),
                EXPEL_AFTER_SECONDS + RECLAIM_SECONDS,
                lambda: [shared_bytes(node) // MB for node in cluster.nodes],
            )
            held = fill(connect(host))
            assert len(held) * 2 * MB >= MEMORY - 2 * OWN_BYTES
        assert caller.stdout.readline() == "{7} {8}\n"
        assert shared_bytes(host) <= MEMORY + 4 * WARM_POOL_BYTES
        while held:
            held.pop().check()
        eventually(lambda: shared_bytes(host) <= WARM_POOL_BYTES + OWN_BYTES)
    await_pools_only(*cluster.nodes)


OVERTAKEN = """
    import sys, time, numpy as np, moorings
    from concurrent.futures import ThreadPoolExecutor
    worker = moorings.connect(sys.argv[1], name="caller")
    own = worker.put(np.full(1 << 19, 7))
    print(flush=True)
    large, far = worker.recv().body
    print(len(large.fetch()))
    input()
    fetching = ThreadPoolExecutor().submit(worker.fetch_many, [large, far])
    time.sleep(1)
    array = own.fetch()
    print(fetching.running())
    input()
    print(type(fetching.exception()).__name__, set(array.tolist()))
"""


def test_the_room_of_a_fetch_that_another_thread_has_overtaken_comes_back(start, connect):
    """The call has the large value at once, and waits for the other, whose hosts are paused."""
    # Fuller hosts would move their backups to the third.
    cluster = start(2, memory=4 * MEMORY, expel_after=EXPEL_AFTER_SECONDS)
    writer, sources = connect(cluster.nodes[0]), [node.pid for node in cluster.nodes]
    handles = [writer.put(noise(size)) for size in (SIZE, 30_000)]
    host = cluster.add_node(memory=MEMORY)
    with script(OVERTAKEN, host.address) as caller, contextlib.ExitStack() as stack:
        caller.stdout.readline()
        writer.send("caller", handles)
        del handles
        assert int(caller.stdout.readline()) == SIZE
        with paused(*sources):
            print(file=caller.stdin, flush=True)
            assert caller.stdout.readline() == "True\n"
            stack.enter_context(paused(caller.pid))
        eventually(
            lambda: shared_bytes(host) <= WARM_POOL_BYTES + OWN_BYTES,
            EXPEL_AFTER_SECONDS + RECLAIM_SECONDS,
            lambda: shared_bytes(host) // MB,
        )
        held = fill(connect(host))
        stack.close()
        print(file=caller.stdin, flush=True)
        assert caller.stdout.readline() == "Expelled {7}\n"
        while held:
            held.pop().check()
