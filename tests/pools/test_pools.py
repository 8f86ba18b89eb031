"""Handles as the arguments and results of pools and executors."""

import asyncio
import multiprocessing
import operator
import os
import pickle
import signal
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, nullcontext

import numpy as np
import pytest

import moorings
import moorings.aio
from support import (
    MB,
    SETTLE_SECONDS,
    WrongAnswer,
    await_empty,
    demand,
    eventually,
    noise,
    other_python,
)
from support.open_bugs import run_apart

SIZE = 100_000
SECONDS = 60


@pytest.fixture(params=[1, MB], ids=["listed", "carried"])
def cluster(request, start):
    return start(3, carry_limit=request.param)


@pytest.fixture(params=["fork", "spawn", "forkserver"])
def context(request):
    return multiprocessing.get_context(request.param)


@pytest.fixture
def on_another_host(cluster):
    return {"initializer": moorings.connect, "initargs": (cluster.nodes[1].address,)}


def invert(handle):
    return {"argument": handle, "inverse": moorings.current_worker().put(~handle.fetch())}


def check(results):
    time.sleep(SETTLE_SECONDS)
    assert len(results) == 6
    for seed, result in enumerate(results):
        assert np.array_equal(result["argument"].fetch(), noise(SIZE, seed))
        assert np.array_equal(result["inverse"].fetch(), ~noise(SIZE, seed))


def arguments(worker):
    return (worker.put(noise(SIZE, seed)) for seed in range(6))


@pytest.mark.parametrize("tasks_a_child", [None, 1])
def test_a_pool(a, context, on_another_host, tasks_a_child):
    with context.Pool(2, maxtasksperchild=tasks_a_child, **on_another_host) as pool:
        check(pool.map_async(invert, arguments(a), chunksize=1).get(SECONDS))
        check(list(pool.imap(invert, arguments(a))))
        await_empty(a)


def test_a_process_executor_that_is_not_told_to_connect(a, context):
    with ProcessPoolExecutor(2, context) as executor:
        check(list(executor.map(invert, arguments(a), timeout=SECONDS)))
        await_empty(a)
        futures = [executor.submit(invert, handle) for handle in arguments(a)]
    check([future.result() for future in futures])
    del futures
    await_empty(a)


def test_a_thread_executor(a):
    with ThreadPoolExecutor(3) as executor:
        check(list(executor.map(invert, arguments(a))))
        await_empty(a)


def dawdle_and_fail(handle):
    time.sleep(0.2)
    raise ValueError(invert(handle))


def test_failed_and_cancelled_tasks_leave_nothing(a, context, on_another_host):
    with ProcessPoolExecutor(1, context, **on_another_host) as executor:
        futures = [executor.submit(dawdle_and_fail, handle) for handle in arguments(a)]
        assert futures[-1].cancel()
        inverse = futures[0].exception(SECONDS).args[0]["inverse"]
    assert np.array_equal(inverse.fetch(), ~noise(SIZE, 0))
    del futures, inverse
    await_empty(a)


def fetch_and_die(handle):
    _result = invert(handle)
    os.kill(os.getpid(), 9)


def test_a_killed_child_lets_go_and_harms_nothing(a, context, on_another_host):
    with a.put(noise(SIZE, 0)) as handle:
        with ProcessPoolExecutor(1, context, **on_another_host) as executor:
            assert "terminated" in str(executor.submit(fetch_and_die, handle).exception(SECONDS))
        time.sleep(SETTLE_SECONDS)
        assert np.array_equal(handle.fetch(), noise(SIZE, 0))
    await_empty(a)


def load_and_answer(data, queue):
    queue.put(invert(pickle.loads(data))["inverse"])


def test_a_process_is_given_a_pickle_and_answers_on_a_queue(a, context):
    queue = context.Queue()
    child = context.Process(target=load_and_answer, args=(pickle.dumps(next(arguments(a))), queue))
    child.start()
    child.join(SECONDS)
    time.sleep(SETTLE_SECONDS)
    assert np.array_equal(queue.get(timeout=SECONDS).fetch(), ~noise(SIZE, 0))
    await_empty(a)


@pytest.mark.parametrize("kind", ["pool", "executor"])
def test_results_outlive_a_worker_that_was_open_while_they_came(cluster, a, kind):
    context = multiprocessing.get_context("spawn")
    with context.Pool(2) if kind == "pool" else ProcessPoolExecutor(2, context) as pool:
        with moorings.connect(cluster.nodes[2].address):
            results = list(pool.map(invert, arguments(a)))
        check(results)
        del results
    await_empty(a)


def check_after(directory, handle, seed):
    is_right = np.array_equal(handle.fetch(), noise(SIZE, seed))
    (directory / "started").touch()
    eventually((directory / "go").exists, SECONDS)
    return is_right


def test_a_child_waits_for_its_node_to_restart(cluster, a, connect, tmp_path):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        tasks = [(tmp_path, handle, seed) for seed, handle in enumerate(arguments(a))]
        checks = pool.starmap_async(check_after, tasks, chunksize=1)
        eventually((tmp_path / "started").exists, SECONDS)
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[0].kill()
        (tmp_path / "go").touch()
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[0].restart(repaired=False)
        assert checks.get(SECONDS / 3) == [True] * 6
        await_empty(connect(cluster.nodes[0]))


def test_a_child_whose_node_stays_away_fails_its_tasks(start, connect, tmp_path):
    cluster = start(3)
    handles = arguments(connect(cluster.nodes[0]))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        tasks = [(tmp_path, handle, seed) for seed, handle in enumerate(handles)]
        checks = pool.starmap_async(check_after, tasks, chunksize=1)
        eventually((tmp_path / "started").exists, SECONDS)
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[0].kill()
        (tmp_path / "go").touch()
        with pytest.raises(moorings.Unavailable):
            checks.get(SECONDS / 2)
        cluster.nodes[0].restart(repaired=False)
        await_empty(connect(cluster.nodes[0]))


class Pickled:
    """Unpickles as what is in the pickle."""

    def __init__(self, data):
        self.data = data

    def __reduce__(self):
        return pickle.loads, (self.data,)


@pytest.mark.parametrize("reader", ["child", "parent"])
def test_a_handle_that_cannot_be_loaded_stops_no_pool(a, reader):
    spent = pickle.dumps(a.put(noise(SIZE, 1)))
    pickle.loads(spent).drop()
    await_empty(a)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        with pytest.raises(moorings.HandleExpired):
            if reader == "child":
                pool.apply_async(invert, (Pickled(spent),)).get(SECONDS / 3)
            else:
                pool.apply_async(Pickled, (spent,)).get(SECONDS / 3).fetch()
        with pytest.raises(moorings.HandleExpired):
            pool.apply_async(pickle.loads, (spent,)).get(SECONDS / 3)


def test_a_handler_that_interrupts_a_queues_get_is_no_part_of_it(a):
    def handler(*_):
        try:
            with pytest.raises(moorings.HandleExpired):
                pickle.loads(spent)
            with pytest.raises(moorings.HandleExpired):
                bool(stand_in)
        finally:
            queue.put(None)

    def interrupt(thread):
        eventually(lambda: sys._current_frames()[thread].f_code.co_name == "_recv")
        signal.pthread_kill(thread, signal.SIGUSR1)

    spent = pickle.dumps(a.put(noise(SIZE, 1)))
    pickle.loads(spent).drop()
    await_empty(a)
    queue = multiprocessing.Queue()
    queue.put(Pickled(spent))
    stand_in = queue.get()
    earlier = signal.signal(signal.SIGUSR1, handler)
    try:
        threading.Thread(target=interrupt, args=[threading.get_ident()]).start()
        assert queue.get() is None
    finally:
        signal.signal(signal.SIGUSR1, earlier)
        queue.close()


def test_a_result_that_comes_while_the_node_is_away_is_kept(start, connect):
    cluster = start(3)
    worker = connect(cluster.nodes[0])
    data = pickle.dumps(worker.put(noise(SIZE, 1))), pickle.dumps(worker.put(noise(SIZE, 2)))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        cluster.nodes[0].kill()
        used, unused = pool.map_async(Pickled, data).get(SECONDS / 2)
    with pytest.raises(moorings.Unavailable):
        used.fetch()
    del unused
    cluster.nodes[0].restart(repaired=False)
    time.sleep(SETTLE_SECONDS)
    with used:
        assert np.array_equal(pickle.loads(pickle.dumps(used)).fetch(), noise(SIZE, 1))
    await_empty(connect(cluster.nodes[0]))


def test_a_stand_in_is_read_in_every_way_that_a_handle_is(start, connect):
    async def on_a_loop(worker, handle):
        [many], one = await worker.fetch_many([handle]), await worker.fetch(handle)
        return many, one, await worker.fetch_slab(handle, np.s_[:])

    cluster = start(3)
    values = noise(SIZE, 1), np.array(False), np.ma.masked_equal([1, 2], 2)
    data = list(map(pickle.dumps, map(connect(cluster.nodes[0]).put, values)))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        cluster.nodes[0].kill()
        field, flag, masked = pool.map_async(Pickled, data).get(SECONDS / 2)
    cluster.nodes[0].restart(repaired=False)
    worker = connect(cluster.nodes[0])
    assert not np.all([flag]) and np.ma.is_masked(masked)
    awaited = asyncio.run(on_a_loop(moorings.aio.Worker(worker), field))
    for got in *worker.fetch_many([field]), np.from_dlpack(field), *awaited:
        assert np.array_equal(got, values[0])


def keyed_by(data):
    return {Pickled(each): index for index, each in enumerate(data)}


def test_a_stand_in_is_found_as_a_key(start, connect):
    cluster = start(3, carry_limit=MB)
    user = connect(cluster.nodes[0])
    keys = [user.put(noise(SIZE, 1)), user.put([user.put(1)]), user.put(2)]
    keys[2].fetch()
    data = list(map(pickle.dumps, keys))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        cluster.nodes[0].kill()
        table = pool.apply_async(keyed_by, (data,)).get(SECONDS / 2)
    assert not any(isinstance(key, moorings.Handle) for key in table)
    assert [table[key] for key in keys] == [table[key] for key in table] == [0, 1, 2]
    del table
    cluster.nodes[0].restart(repaired=False)
    await_empty(connect(cluster.nodes[0]))


@pytest.mark.parametrize("kind", ["Queue", "Pipe"])
def test_an_item_that_is_taken_while_the_node_is_away_is_kept(start, connect, kind):
    cluster = start(3)
    data = pickle.dumps(connect(cluster.nodes[0]).put(noise(SIZE, 1)))
    ends = getattr(multiprocessing, kind)()
    put, get = (ends[1].send, ends[0].recv) if kind == "Pipe" else (ends.put, ends.get)
    put(Pickled(data))
    cluster.nodes[0].kill()
    item = get()
    cluster.nodes[0].restart(repaired=False)
    with item:
        assert np.array_equal(item.fetch(), noise(SIZE, 1))
    await_empty(connect(cluster.nodes[0]))


class Waits:
    """Its unpickling makes the file `reading`, and lasts until there is a file `go`."""

    def __init__(self, folder):
        self.folder = folder

    def __reduce__(self):
        return wait_in, (self.folder,)


def wait_in(folder):
    (folder / "reading").touch()
    eventually((folder / "go").exists, SECONDS)


def two_handles(folder, place):
    parts = [moorings.current_worker().put(noise(SIZE, seed)) for seed in (0, 1)]
    parts.insert(place, Waits(folder))
    return parts


@pytest.mark.parametrize("read_before", [0, 1, 2])
def test_a_restart_while_a_result_is_read_leaves_no_ticket(start, connect, tmp_path, read_before):
    """A handle that has been read is its node's, like any other. The rest come through."""
    cluster = start(3, carry_limit=1)
    connect(cluster.nodes[0])
    elsewhere = cluster.nodes[1].address
    with multiprocessing.get_context("spawn").Pool(1, moorings.connect, (elsewhere,)) as pool:
        result = pool.apply_async(two_handles, (tmp_path, read_before))
        eventually((tmp_path / "reading").exists, SECONDS)
        cluster.nodes[0].restart(repaired=False)
        (tmp_path / "go").touch()
        handles = list(filter(None, result.get(SECONDS)))
    assert len(handles) == 2
    for seed, handle in enumerate(handles):
        with handle, pytest.raises(moorings.Expelled) if seed < read_before else nullcontext():
            assert np.array_equal(handle.fetch(), noise(SIZE, seed))
    await_empty(connect(cluster.nodes[0]))


@pytest.mark.parametrize("cause", ["HandleDropped", "Expelled"])
def test_a_queue_loses_no_item_whose_handle_cannot_be_pickled(start, connect, cause):
    cluster = start(3)
    handle = connect(cluster.nodes[0]).put(np.ones(SIZE))
    handle.drop() if cause == "HandleDropped" else cluster.nodes[0].kill()
    with closing(multiprocessing.Queue()) as items:
        passed_on = handle
        for _ in range(2):
            items.put(("day 1", passed_on))
            items.put(("day 2", None))
            (day, passed_on), (later, _) = items.get(timeout=SECONDS), items.get(timeout=10)
            assert (day, later, passed_on.id) == ("day 1", "day 2", handle.id)
            for use in lambda it: it.fetch(), lambda it: np.array_equal(it, [1]), pickle.dumps:
                with pytest.raises(getattr(moorings, cause)):
                    use(passed_on)


def test_a_managers_queue_loses_no_item_whose_handle_cannot_be_pickled(start, connect, monkeypatch):
    maker, managers, _ = start(3, carry_limit=1).nodes
    monkeypatch.setenv("MOORINGS_NODE", managers.address)
    handle = connect(maker).put(np.ones(SIZE))
    with multiprocessing.get_context("spawn").Manager() as manager:
        items = manager.Queue()
        items.put(("day 1", handle))
        managers.kill()
        day, passed_on = items.get()
    assert day == "day 1"
    with pytest.raises(moorings.Expelled):
        passed_on.fetch()


def test_an_abandoned_stand_in_of_an_ended_cluster_leaves_no_worker_in_the_next(start, connect):
    with moorings.LocalCluster(2) as ended, moorings.connect(ended.nodes[0].address) as maker:
        data = pickle.dumps(maker.put(bytes(1 << 20)))
    stand_in = pickle.loads(data)
    worker = connect(start(2).nodes[0])
    del stand_in
    time.sleep(2)
    assert worker.stats()["workers"] == 1


# Bug 3702: a pool misses the handles in a flat iterator.
def test_handles_may_be_dropped_once_a_pool_has_their_flat_iterator(start, connect):
    worker, go = connect(start(2).nodes[0]), threading.Event()

    class SlowToSend:
        def __reduce__(self):
            go.wait(10)
            return int, ()

    tiles = np.empty((2, 2), object)
    for place in np.ndindex(2, 2):
        tiles[place] = worker.put(np.ones(50_000))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply_async(abs, (SlowToSend(),))
        result = pool.map_async(operator.itemgetter(0), tiles.flat)
        for tile in tiles.flat:
            tile.drop()
        time.sleep(1)
        go.set()
        try:
            assert result.get(15) == [1] * 4
        except moorings.HandleDropped as error:
            demand(False, repr(error))
    await_empty(worker)


BUFFERED_MAP = """
import os, sys, time
from concurrent.futures import ProcessPoolExecutor
import moorings, numpy

os.environ["MOORINGS_NODE"] = sys.argv[1]
worker = moorings.connect()
with ProcessPoolExecutor(1) as executor:
    handles = [worker.put(numpy.full(5000, n)) for n in range(6)]
    results = executor.map(numpy.array, handles, buffersize=2)
    for handle in handles:
        handle.drop()
    deadline = time.monotonic() + 15
    while worker.stats()["values"] and time.monotonic() < deadline:
        time.sleep(0.1)
    try:
        print(*(result[0] for result in results))
    except moorings.HandleDropped as error:
        print(error)
"""


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6223")
def test_a_map_with_a_buffer_holds_all_of_its_list(a):
    python = sys.executable if sys.version_info >= (3, 14) else other_python()
    code, said = run_apart(BUFFERED_MAP, a.address, python=python)
    assert code == 0
    demand(said == "0 1 2 3 4 5\n", said)
