"""A handle that a queue, an executor or a pool has accepted is held until it has been pickled."""

import asyncio
import multiprocessing
import pickle
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from support import MB, await_empty, await_stats, eventually, noise, script, takes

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
