"""Shared memory after a worker is expelled, or its node dies."""

import contextlib
import os
import signal
import time
from pathlib import Path

import numpy as np
import pytest

from support import (
    MB,
    SETTLE_SECONDS,
    WARM_POOL_BYTES,
    await_empty,
    eventually,
    script,
)
from support.faults import EXPELLED_BY_SECONDS, await_pools_only, fill, paused

pytestmark = pytest.mark.slow


SLEEPER = """
    import copy, os, pickle, signal, sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1], name="sleeper")
    print(flush=True)
    carried, cached, remote = worker.recv(timeout=30).body
    own = worker.put(np.full(1 << 20, 4))
    arrays = [handle.fetch() for handle in (carried, cached, own)]
    assert carried.carried
    draft = worker.create(1 << 20, int)
    scribble = draft.array[:]
    worker.send(worker.id, own)
    ticket = worker.dumps(own, to=worker.id)
    print(flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)

    def refused(call, *arguments):
        try:
            call(*arguments)
        except moorings.Expelled:
            return True

    handles = [carried, cached, own, remote]
    assert all(refused(handle.fetch) for handle in handles)
    assert all(refused(handle.fetch_rows, 0, 1) for handle in handles)
    assert refused(worker.recv) and refused(worker.loads, ticket)
    scribble[:] = -1
    assert refused(draft.seal)
    new = moorings.connect(sys.argv[1], name="sleeper")
    assert new.id != worker.id
    for handle in handles:
        assert refused(new.send, "b", handle) and refused(new.put, [handle])
        assert refused(new.dumps, handle) and refused(new.fetch_many, [handle])
        assert refused(pickle.dumps, handle) and refused(copy.copy, handle)
        assert refused(handle.fetch)
        handle.drop()
    scribble[:] = -2
    assert [set(array.tolist()) for array in arrays] == [{1}, {2}, {4}]
    print(new.recv(timeout=30).body)
"""


def test_the_first_instant_after_33_seconds_and_all_that_follows(start, connect):
    cluster = start(3, memory=128 * MB)
    a, b = connect(cluster.nodes[0]), connect(cluster.nodes[1], "b")
    with script(SLEEPER, cluster.nodes[0].address) as sleeper:
        sleeper.stdout.readline()
        b.send("sleeper", [b.put(np.full(n, k)) for k, n in ((1, 8), (2, MB), (3, MB))])
        sleeper.stdout.readline()
        time.sleep(EXPELLED_BY_SECONDS)
        # The store is filled afresh, so whatever could be used again has been.
        await_empty(b)
        held = fill(a)
        sleeper.send_signal(signal.SIGCONT)
        time.sleep(5)
        b.send("sleeper", "to the new one")
        assert sleeper.communicate(timeout=30)[0] == "to the new one\n"
        assert sleeper.returncode == 0
    for saved in held:
        saved.check()
    assert b.stats()["expelled"] == 1


SURVIVOR = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    handles = [worker.put(np.full(1 << 20, number)) for number in range(24)]
    kept = handles[7].fetch()
    print(flush=True)
    sys.stdin.readline()
    print(set(kept.tolist()))
"""


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_a_dead_nodes_memory_comes_back_while_its_workers_live_on(start, end):
    node = start(3, memory=1024 * MB).nodes[0]
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    arena = next(path for path in descriptors if "moorings-arena" in os.readlink(path))
    with open(arena, "rb") as pages, script(SURVIVOR, node.address) as survivor:

        def allocated():
            return os.fstat(pages.fileno()).st_blocks * 512

        survivor.stdout.readline()
        assert allocated() >= 24 * 8 * MB
        os.kill(node.pid, end)
        eventually(lambda: allocated() <= 8 * MB + WARM_POOL_BYTES, explain=allocated)
        assert survivor.communicate("\n", timeout=10)[0] == "{7}\n"


@pytest.mark.parametrize("end", [signal.SIGCONT, signal.SIGKILL], ids=["resumes", "dies"])
def test_a_killed_nodes_memory_comes_back_once_its_paused_worker_resumes_or_dies(start, end):
    node = start(3, memory=1024 * MB).nodes[0]
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    arena = next(path for path in descriptors if "moorings-arena" in os.readlink(path))
    with (
        open(arena, "rb") as pages,
        script(SURVIVOR, node.address) as survivor,
        script(SURVIVOR, node.address) as sleeper,
    ):

        def allocated():
            return os.fstat(pages.fileno()).st_blocks * 512

        survivor.stdout.readline()
        sleeper.stdout.readline()
        assert allocated() >= 48 * 8 * MB
        with paused(sleeper.pid):
            node.kill()
            time.sleep(3)  # The survivor frees what it can each second.
            sleeper.send_signal(end)
        keepers = [survivor, sleeper] if end == signal.SIGCONT else [survivor]
        left = len(keepers) * 8 * MB + WARM_POOL_BYTES
        eventually(lambda: allocated() <= left, explain=allocated)
        for keeper in keepers:
            assert keeper.communicate("\n", timeout=10)[0] == "{7}\n"


def test_a_worker_that_keeps_no_array_lets_go_of_a_killed_nodes_memory(start):
    node = start(3, memory=1024 * MB).nodes[0]
    with script(SURVIVOR.replace("handles[7].fetch()", "None"), node.address) as survivor:

        def has_arena():
            process = Path(f"/proc/{survivor.pid}")
            files = [os.path.realpath(path) for path in (process / "fd").iterdir()]
            return "moorings-arena" in "".join([(process / "maps").read_text(), *files])

        survivor.stdout.readline()
        assert has_arena()
        node.kill()
        eventually(lambda: not has_arena())
        assert survivor.poll() is None


KEEPER = """
    import os, sys, numpy as np, moorings
    worker, state, number = moorings.connect(sys.argv[1]), sys.argv[2], int(sys.argv[3])
    handles = [worker.put(np.full(size, number)) for size in (10, 1000, 100_000, 1 << 20) * 2]
    draft = worker.create(100_000, int)
    draft.array[:] = number
    arrays = [*(handle.fetch() for handle in handles[:4]), handles[7].fetch_rows(999, 9999)]
    if state == "sealed":
        arrays.append(draft.seal().fetch())
    elif state != "forked":
        arrays.append(draft.array)
    if state == "closed":
        worker.close()
    if state == "forked" and os.fork():
        os._exit(0)
    print(flush=True)
    sys.stdin.readline()
    print(all((array == number).all() for array in arrays))
"""


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
@pytest.mark.parametrize("odd", ["closed", "forked", "paused", "expelled"])
def test_freeing_a_dead_nodes_memory_spares_everyones_arrays(start, end, odd):
    node = start(2).nodes[0]
    with contextlib.ExitStack() as stack:
        programs = [
            stack.enter_context(script(KEEPER, node.address, state, number))
            for number, state in enumerate([odd, "idle", "idle", "sealed"], 1)
        ]
        for program in programs:
            program.stdout.readline()
        with paused(*[programs[0].pid] * (odd in ("paused", "expelled"))):
            time.sleep(EXPELLED_BY_SECONDS * (odd == "expelled"))
            os.kill(node.pid, end)
            time.sleep(5)
        for program in reversed(programs):
            time.sleep(SETTLE_SECONDS)
            assert program.communicate("\n", timeout=10)[0] == "True\n"


CHURNER = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    source = np.full(1 << 20, -1)
    print(flush=True)
    try:
        while True:
            worker.put_async(source)
            array = worker.put(source).fetch()
            assert (array == -1).all()
    except moorings.Expelled:
        assert (array == -1).all()
        print("expelled")
"""


def test_workers_expelled_in_the_middle_of_a_put_harm_nothing(start, connect):
    cluster = start(2, memory=256 * MB)
    a = connect(cluster.nodes[0])
    with contextlib.ExitStack() as stack:
        churners = [stack.enter_context(script(CHURNER, a.address)) for _ in range(6)]
        for churner in churners:
            churner.stdout.readline()
        time.sleep(3)
        with paused(*(churner.pid for churner in churners)):
            time.sleep(EXPELLED_BY_SECONDS)
            await_empty(a)
            held = fill(a)
        for churner in churners:
            assert churner.communicate(timeout=30)[0] == "expelled\n"
    for saved in held:
        saved.check()
    del held, saved
    await_pools_only(*cluster.nodes)


FORKER = """
    import os, sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    handles = [worker.put(np.full(1 << 20, number)) for number in range(24)]
    for_child = handles[7].fetch()
    if not os.fork():
        sys.stdin.readline()
        print(set(for_child.tolist()), flush=True)
        os._exit(0)
    del for_child
    kept = handles[9].fetch() if sys.argv[2] == "keeps" else np.array([9])
    print(flush=True)
    os.wait()
    print(set(kept.tolist()))
"""


@pytest.mark.parametrize("parent", ["keeps", "lets go"])
def test_a_forked_child_keeps_only_its_own_arrays_of_a_killed_nodes_memory(start, parent):
    node = start(2, memory=512 * MB).nodes[0]
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    arena = next(path for path in descriptors if "moorings-arena" in os.readlink(path))
    with open(arena, "rb") as pages, script(FORKER, node.address, parent) as forker:
        forker.stdout.readline()
        node.kill()
        eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB)
        time.sleep(SETTLE_SECONDS)
        assert forker.communicate("\n", timeout=10)[0] == "{7}\n{9}\n"
