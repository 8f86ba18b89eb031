"""A handle that a queue, an executor or a pool has accepted is held until it has been pickled."""

import asyncio
import contextlib
import multiprocessing
import os
import pickle
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from support import (
    MB,
    WrongAnswer,
    await_empty,
    await_stats,
    demand,
    eventually,
    noise,
    script,
    takes,
)
from support.faults import keepers, paused
from support.open_bugs import begin
from support.toolchain import MPI_SETTINGS, need

SIZE, COUNT, SECONDS = 100_000, 20, 60


@pytest.fixture
def stalled():
    """A queue that pickles nothing more until its first item has been taken."""
    items = multiprocessing.get_context("spawn").Queue()
    items.cancel_join_thread()
    items.put(bytes(2 * MB))
    yield items
    items.close()


def total(handle):
    with handle:
        return int(handle.fetch().sum())


def in_an_array(handle):
    array = np.empty(1, object)
    array[0] = [handle]
    return array


ENDINGS = {
    "drop": lambda worker, handles: [handle.drop() for handle in handles],
    "close": lambda worker, handles: worker.close(),
    "both": lambda worker, handles: ([handle.drop() for handle in handles], worker.close()),
    "awaited close": lambda worker, handles: asyncio.run(moorings.aio.Worker(worker).close()),
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_handles_in_a_stalled_queue_outlast_their_end_and_no_others_do(a, b, stalled, ending):
    handles = [a.put(noise(SIZE, seed)) for seed in range(2 * COUNT)]
    for seed, handle in enumerate(handles[:COUNT]):
        stalled.put(in_an_array(handle) if seed % 2 else ({0: handle},))
    with takes(at_most=10):
        ENDINGS[ending](a, handles)
    await_stats(b, values=COUNT)
    for use in moorings.Handle.fetch, pickle.dumps:
        with pytest.raises((moorings.HandleDropped, moorings.Refused)):
            use(handles[0])
    stalled.get(timeout=SECONDS)
    for seed in range(COUNT):
        with stalled.get(timeout=SECONDS)[0][0] as handle:
            assert np.array_equal(handle.fetch(), noise(SIZE, seed))
    await_empty(b)


FIELD_ENDINGS = {
    "done": lambda worker, reader, item: item.done(),
    "drop": lambda worker, reader, item: (item.body["sst"].drop(), item.done()),
    "give back": lambda worker, reader, item: item.give_back(),
    "the reader's close": lambda worker, reader, item: reader.close(),
    "the worker's close": lambda worker, reader, item: worker.close(),
}


@pytest.mark.parametrize("ending", FIELD_ENDINGS)
def test_a_field_of_a_step_in_a_stalled_queue_outlasts_its_loan(a, b, stalled, ending):
    with moorings.Team(b, [b.id]).writer("steps", cursors=["c"]) as out:
        out.write({"sst": moorings.Tile(noise(SIZE, 1), 0, SIZE)})
    reader = a.reader("steps", cursor="c")
    item = reader.read(timeout=SECONDS)
    stalled.put(item.body["sst"])
    FIELD_ENDINGS[ending](a, reader, item)
    b.unpublish("steps")
    stalled.get(timeout=SECONDS)
    with stalled.get(timeout=SECONDS) as field:
        assert np.array_equal(field[...], noise(SIZE, 1))
    del item, reader
    await_empty(b)


def test_a_name_is_free_after_a_close_though_a_handle_waits(cluster, connect, a, stalled):
    stalled.put(a.put(noise(SIZE, 1)))
    a.close()
    assert not a.alive and connect(cluster.nodes[0], "a").name == "a"
    stalled.get(timeout=SECONDS)
    assert total(stalled.get(timeout=SECONDS)) == noise(SIZE, 1).sum()


@pytest.mark.parametrize("drops", [False, True])
def test_a_producer_may_close_straight_after_its_puts(cluster, b, python, monkeypatch, drops):
    program = """
        import multiprocessing, sys, numpy, moorings

        def produce():
            sys.setswitchinterval(1e-6)
            with moorings.connect(sys.argv[1]) as worker:
                handles = [worker.put(numpy.full(1000, day)) for day in range(200)]
                for handle in handles:
                    items.put(handle)
                    if sys.argv[2] == "True":
                        handle.drop()

        context = multiprocessing.get_context("fork")
        items = context.Queue()
        context.Process(target=produce).start()
        print([items.get(timeout=60).fetch()[0] for _ in range(200)] == list(range(200)))
    """
    monkeypatch.setattr(sys, "executable", str(python))
    with script(program, cluster.nodes[0].address, drops) as process:
        assert process.communicate(timeout=120)[0] == "True\n"
    await_empty(b)


def test_an_argument_may_be_dropped_once_an_executor_has_it(a):
    handles = [a.put(noise(SIZE, seed)) for seed in range(COUNT)]
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(time.sleep, 0.5)
        futures = []
        for handle in handles:
            with handle:
                futures.append(executor.submit(total, handle))
        totals = [future.result(SECONDS) for future in futures]
        assert totals == [noise(SIZE, seed).sum() for seed in range(COUNT)]
        await_empty(a)


JOBS = {
    "apply": lambda pool, handles: [pool.apply_async(total, (it,)) for it in handles],
    "map": lambda pool, handles: [pool.map_async(total, handles)],
    "starmap": lambda pool, handles: [pool.starmap_async(total, zip(handles))],
    "imap": lambda pool, handles: pool.imap(total, handles),
    "imap in chunks": lambda pool, handles: pool.imap(total, iter(handles), 3),
}


@pytest.mark.parametrize("ending", ["drop", "close"])
@pytest.mark.parametrize("job", JOBS)
def test_an_argument_may_be_dropped_once_a_pool_has_it(a, b, job, ending):
    context = multiprocessing.get_context("spawn")
    go, handles = context.Event(), [a.put(noise(SIZE, seed)) for seed in range(5)]
    with context.Pool(1, go.wait) as pool:
        pool.apply_async(len, (bytes(2 * MB),))
        results = JOBS[job](pool, handles[:4])
        ENDINGS[ending](a, handles)
        await_stats(b, values=4)
        go.set()
        totals = [it if isinstance(it, int) else it.get(SECONDS) for it in results]
        assert list(np.ravel(totals)) == [noise(SIZE, seed).sum() for seed in range(4)]
        await_empty(b)


def total_unless_held_up(task):
    handle, gate, _ = task
    eventually(lambda: not gate or gate.exists(), SECONDS)
    return total(handle)


@pytest.mark.parametrize("chunk", [1, 2])
def test_a_pool_that_is_held_up_keeps_no_argument_of_its_finished_tasks(a, tmp_path, chunk):
    gate, handles = tmp_path / "open", [a.put(noise(SIZE, seed)) for seed in range(COUNT)]
    tasks = [(it, gate if day == 10 else None, bytes(MB)) for day, it in enumerate(handles)]
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        totals = pool.imap(total_unless_held_up, tasks, chunk)
        ENDINGS["drop"](a, handles)
        first = [next(totals) for _ in range(10)]
        await_stats(a, values=COUNT - 10)
        gate.touch()
        assert [*first, *totals] == [noise(SIZE, seed).sum() for seed in range(COUNT)]
        await_empty(a)


def test_a_worker_may_close_once_an_idle_pool_has_its_handles(cluster, b, python, monkeypatch):
    program = """
        import multiprocessing, sys, numpy, moorings

        def first(handle):
            return handle.fetch()[0]

        with multiprocessing.get_context("fork").Pool(1) as pool:
            for turn in range(100):
                sys.setswitchinterval(1e-6 if turn % 2 else 0.005)
                with moorings.connect(sys.argv[1]) as worker:
                    days = [worker.put(numpy.full(5000, day)) for day in range(6)]
                    result = pool.map_async(first, days)
                assert result.get(60) == list(range(6))
        print("done")
    """
    monkeypatch.setattr(sys, "executable", str(python))
    with script(program, cluster.nodes[0].address) as process:
        assert process.communicate(timeout=120)[0] == "done\n"
    await_empty(b)


# Handles that wait in a queue, inside a subclass of NumPy's array.
def test_a_queue_holds_the_handles_in_a_record_array(start, connect):
    worker, queue = connect(node := start(2).nodes[0]), multiprocessing.Queue()
    tiles = np.recarray(1, [("sst", object)])
    queue.put(bytes(MB))
    tiles["sst"][0] = worker.put(bytes(MB))
    queue.put(tiles)
    worker.close()
    connect(node)
    _, got = [queue.get(timeout=30) for _ in range(2)]
    queue.close()
    queue.join_thread()
    assert got["sst"][0].fetch() == bytes(MB)


# Bug 3534: a stand-in that is dropped while it waits in a queue frees its value.

QUEUED_STAND_IN = """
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
        [sys.executable, "-c", QUEUED_STAND_IN],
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


# A handle that a queue has accepted outlives a pause of its value's keepers.
def test_an_item_that_is_queued_while_its_keepers_are_paused_can_be_fetched_later(start, connect):
    cluster = start(4, expel_after=3, carry_limit=1)
    with connect(cluster.nodes[0]) as maker:
        made = maker.put(b"sst" * 10_000)
        away = keepers(made, cluster)
        producer = connect(next(node for node in cluster.nodes if node not in away))
        handle = producer.loads(maker.dumps(made, to=producer))

    def can_be_read():
        with contextlib.suppress(moorings.Unavailable):
            return handle[:3] == b"sst"  # A part leaves no copy on this host.

    with contextlib.closing(multiprocessing.get_context("spawn").Queue()) as queue:
        with paused(*(node.pid for node in away)):
            assert not can_be_read()
            queue.put(handle)
            time.sleep(3)
        eventually(can_be_read, 30)
        item = queue.get(timeout=30)
    handle.drop()
    with item:
        assert item.fetch() == b"sst" * 10_000
    await_empty(producer)


# Closing a worker whose node is paused, while its handle waits in a queue.
def test_close_gives_up_on_a_paused_node_though_a_handle_is_queued(start, connect):
    worker = connect(node := start(2).nodes[1])
    queue = multiprocessing.Queue()
    queue.put(bytes(MB))
    queue.put(worker.put(bytes(MB)))
    with paused(node.pid):
        (closing := threading.Thread(target=worker.close)).start()
        closing.join(18)
        has_hung = closing.is_alive()
    closing.join()
    for _ in range(2):
        queue.get(timeout=30)
    queue.close()
    queue.join_thread()
    demand(not has_hung, "close still waits")


# A worker whose close has returned, while its handle waits in a queue.
@pytest.mark.parametrize("ahead", [0, MB], ids=["being pickled", "waiting"])
def test_a_worker_is_closed_once_close_has_returned(start, connect, ahead):
    other, node = start(2).nodes
    reader, worker = connect(other), connect(node)
    handle, receiving = worker.put(bytes(MB)), begin(worker.recv)
    queue = multiprocessing.Queue()
    queue.cancel_join_thread()
    with paused(node.pid):
        queue.put(bytes(ahead))
        queue.put(handle)
        worker.close()
        assert not worker.alive
        assert isinstance(receiving.exception(10), moorings.Refused)
        with handle, pytest.raises(moorings.HandleDropped):
            handle.fetch()
    queue.get(timeout=30)
    with queue.get(timeout=30) as item:
        assert item.fetch() == bytes(MB)
    queue.close()
    assert reader.watch(worker.id).result(30)
    await_empty(reader)


# Bug 3537: a manager's queue keeps a value that has been taken from it.
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3537")
def test_a_value_that_has_left_a_managers_queue_is_freed(start, connect):
    worker, context = (
        connect(start(2, memory="64MiB").nodes[0]),
        multiprocessing.get_context("spawn"),
    )
    with context.Manager() as manager:
        queue = manager.Queue()
        with worker.put(np.ones(50_000)) as sent:
            queue.put(sent)
        with queue.get() as received:
            assert received.fetch().sum() == 50_000
        deadline = time.monotonic() + 15
        while (values := worker.stats()["values"]) and time.monotonic() < deadline:
            time.sleep(0.2)
        demand(values == 0, f"{values} value is left")


# Bug 3540: a value is freed while its handle waits in mpi4py's executor.

MPI_EXECUTOR = """
import sys, time, numpy as np, moorings
from mpi4py.futures import MPIPoolExecutor

with moorings.connect() as worker, MPIPoolExecutor(main=False) as executor:
    executor.submit(time.sleep, 1)
    with worker.put(np.ones(50_000)) as sst:
        total = executor.submit(np.sum, sst)
        if sys.argv[1] == "after the result":
            total.result()
    print(total.exception() or total.result())
"""


def test_an_argument_may_be_dropped_once_an_mpi_executor_has_it(start, connect):
    need("mpirun")
    node = start(2, memory="64MiB").nodes[0]
    settings = MPI_SETTINGS | {"MOORINGS_NODE": node.address}
    words = ["mpirun", "-n", "2", sys.executable, "-m", "mpi4py.futures", "-c", MPI_EXECUTOR]
    words.append("at once")
    answer = subprocess.check_output(words, env=os.environ | settings, text=True)
    demand(answer == "50000.0\n", answer.strip())
    await_empty(connect(node))
