"""Handles in dask.distributed, with a process for each Dask worker, each on a node of its own."""

import asyncio
import contextlib
import copy
import functools
import gc
import os
import pickle
import signal
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from queue import Queue
from types import SimpleNamespace

import cloudpickle
import dask
import dask.array
import dask.dataframe
import distributed
import numpy as np
import pandas as pd
import pytest
from dask.tokenize import tokenize
from distributed import (
    Client,
    Event,
    Nanny,
    Scheduler,
    SpecCluster,
    fire_and_forget,
    get_client,
    get_worker,
    wait,
)
from distributed.protocol import dask_deserialize, dask_serialize

import moorings
import moorings.dask
import moorings.dask._plugins
from faults.test_lost_values import Doomed
from support import (
    MB,
    ROOT,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    eventually,
    free_port,
    noise,
    script,
)
from support.faults import keepers, pause, paused

SIZE = 100_000
SECONDS = 60


@pytest.fixture(params=[1, MB], ids=["listed", "carried"])
def cluster(request, start):
    return start(3, carry_limit=request.param)


@pytest.fixture
def client(cluster, a):
    """Once the test's futures and handles are gone, nothing may be stored, with Dask still up."""
    with dask_on(cluster) as client:
        yield client
        await_empty(a)


@contextlib.contextmanager
def dask_on(cluster, hosts=(1, 2), attach=True, **left):
    def on(node):
        env = {"MOORINGS_NODE": node.address, "PYTHONPATH": str(ROOT / "tests")}
        options = {"nthreads": 1, "host": "127.0.0.1", "env": env, "dashboard_address": None}
        return {"cls": Nanny, "options": options}

    scheduler = {"cls": Scheduler, "options": {"host": "127.0.0.1", "dashboard_address": ":0"}}
    workers = {"left": on(cluster.nodes[hosts[0]]), "right": on(cluster.nodes[hosts[1]])}
    workers["left"]["options"] |= left
    with SpecCluster(workers, scheduler) as dask_cluster, Client(dask_cluster) as client:
        client.wait_for_workers(2)
        if attach:
            moorings.dask.attach(client)
        yield client


def make(seed):
    return moorings.current_worker().put(noise(SIZE, seed))


def is_right(handle, seed):
    return np.array_equal(handle.fetch(), noise(SIZE, seed))


def pass_on(handle):
    handle.fetch()
    return handle


def kill(client, name):
    address = address_of(client, name)
    os.kill(client.run(os.getpid, workers=[address])[address], signal.SIGKILL)
    eventually(lambda: address_of(client, name) not in (None, address), SECONDS)


def address_of(client, name):
    workers = client.scheduler_info()["workers"]
    return next((address for address, about in workers.items() if about["name"] == name), None)


def stall_the_scheduler(client):
    client.cluster.scheduler.loop.add_callback(time.sleep, SETTLE_SECONDS)


@dataclass
class Field:
    handle: moorings.Handle


class Opaque:
    def __init__(self, handle):
        self.handle = handle


def test_an_argument_may_be_dropped_at_once(client, a):
    go = Event()
    busy = [client.submit(go.wait, workers=[name], pure=False) for name in ("left", "right")]
    stall_the_scheduler(client)
    with a.put(noise(SIZE, 1)) as handle:
        handle.fetch()
        futures = [client.submit(is_right, handle, 1, pure=False) for _ in range(4)]
    time.sleep(2 * SETTLE_SECONDS)
    go.set()
    assert all(client.gather(futures + busy))


def table_of(handles):
    def read(handle):
        return pd.DataFrame({"sst": handle.fetch()})

    return dask.dataframe.from_map(read, handles, meta={"sst": float})


@pytest.mark.parametrize("is_read", [False, True])
def test_a_dataframes_arguments_may_be_dropped_with_the_scheduler_in_this_process(
    client, a, is_read
):
    go, tasks = Event(), client.cluster.scheduler.tasks
    busy = [client.submit(go.wait, workers=[name], pure=False) for name in ("left", "right")]
    eventually(lambda: len(tasks) == 2)
    days = [a.put(np.full(SIZE, 1.0 * day)) for day in range(4)]
    mean = table_of(days).sst.mean()
    optimized = mean.optimize()  # The scheduler makes these expressions again.
    stall_the_scheduler(client)
    future = client.compute(mean)
    if is_read:
        eventually(functools.partial(tasks.__contains__, future.key))
    for day in days:
        day.drop()
    time.sleep(2 * SETTLE_SECONDS)
    go.set()
    assert all(client.gather(busy)) and future.result(SECONDS) == 1.5
    del future
    await_empty(a)
    del optimized


def test_a_dataframe_does_not_get_the_handles_of_an_equal_one(client, a):
    with a.put(np.ones(SIZE)) as handle:
        twin = copy.copy(handle)
        first = table_of([handle]).sst.sum()
        second = table_of([twin]).sst.sum()
    assert second.compute() == SIZE and tokenize(first) == tokenize(second)


def test_results_pass_between_workers_and_outlive_their_futures(client, a):
    made = client.map(make, range(6), workers=["left"])
    passed = client.map(pass_on, made, workers=["right"])
    del made
    wait(passed)
    time.sleep(SETTLE_SECONDS)
    assert all(client.gather(client.map(is_right, passed, range(6), workers=["left"])))
    handles, again = client.gather(passed), client.gather(passed, direct=True)
    del passed
    eventually(lambda: not client.cluster.scheduler.tasks)
    time.sleep(SETTLE_SECONDS)
    assert all(map(is_right, handles + again, [*range(6)] * 2))


def test_a_graph_frees_each_step_as_it_goes(client, a):
    def step(handle):
        return moorings.current_worker().put(handle.fetch() + 1)

    chain = a.put(np.zeros(MB))
    for _ in range(20):
        chain = dask.delayed(step, pure=True)(chain)
    last = client.compute(chain)
    wait(last)
    # The first, from which Dask would compute the chain again, and the last.
    await_stats(a, values=2)
    assert (last.result().fetch() == 20).all()


def test_a_retry_finds_its_argument_and_failed_tries_leave_nothing(client, a, tmp_path):
    def flaky(handle):
        (tmp_path / f"try-{uuid.uuid4()}").touch()
        result = make(2)
        with handle:
            assert is_right(handle, 1)
        if len(list(tmp_path.glob("try-*"))) < 4:
            raise OSError("not yet")
        return result

    future = client.submit(flaky, make(1), retries=2)
    assert isinstance(future.exception(SECONDS), OSError)
    time.sleep(SETTLE_SECONDS)
    future.retry()
    assert is_right(future.result(SECONDS), 2)


def test_a_failed_task_leaves_nothing_though_python_does_not_collect_by_itself(client, a):
    def fail(handle):
        raise OSError(make(2).nbytes + handle.nbytes)

    client.run(gc.disable)
    assert isinstance(client.submit(fail, make(1)).exception(SECONDS), OSError)


def test_hashing_and_copying_are_steady_and_hold_nothing(client, a):
    handle, other = make(1), make(1)
    for wrap in (lambda h: h, lambda h: {"sst": [h]}, Field, Opaque, lambda h: lambda: h):
        token = tokenize(wrap(handle), ensure_deterministic=True)
        twins = [handle, copy.copy(handle), copy.deepcopy(handle), pass_on(copy.copy(handle))]
        assert {tokenize(wrap(twin)) for twin in twins} == {token} != {tokenize(wrap(other))}
    futures = [client.submit(is_right, twin, 1) for twin in twins]
    assert len({future.key for future in futures}) == 1

    delayed = copy.deepcopy(dask.delayed(lambda box: copy.deepcopy(box))(Opaque(handle)))
    for twin in twins:
        twin.drop()
    time.sleep(SETTLE_SECONDS)
    assert all(client.gather(futures)) and is_right(delayed.compute().handle, 1)


@pytest.mark.parametrize("attached", [False, True])
def test_a_token_leaves_the_handles_of_a_scripts_class_as_they_were(start, attached):
    program = f"""
        import sys, dask.tokenize, moorings, moorings.dask._plugins
        worker = moorings.connect(sys.argv[1])
        if {attached}:
            moorings.dask._plugins.install(worker.address)
        class Owner:
            def __init__(self, handle):
                self.handle = handle
            def __del__(self):
                if isinstance(self.handle, moorings.Handle):
                    self.handle.drop()
        class Model:
            depth = worker.put(4000)
            salt = Owner(worker.put(35))
            def top(self):
                return SST.fetch()
        SST, depth, wind = worker.put(15), Model.depth, Owner(worker.put(7))
        def token():
            return dask.tokenize.tokenize(Model().top, wind, ensure_deterministic=True)
        first = token()
        assert token() == first and Model.depth is depth
        print(depth.fetch(), Model.salt.handle.fetch(), Model().top(), wind.handle.fetch())
        SST = worker.put(16)
        print(token() != first, Model().top())
    """
    with script(program, start(2).nodes[0].address) as process:
        assert process.communicate(timeout=SECONDS)[0] == "4000 35 15 7\nTrue 16\n"


def test_a_task_whose_worker_is_killed_runs_again(client, a, tmp_path):
    def die_once(argument, result):
        assert is_right(argument, 1) and is_right(result, 2)
        made = make(3)
        if not (tmp_path / "died").exists():
            (tmp_path / "died").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return made

    future = client.submit(die_once, make(1), client.submit(make, 2))
    assert is_right(future.result(SECONDS), 3)
    assert (tmp_path / "died").exists()


def test_a_lost_result_is_made_again_from_its_argument(client, a):
    future = client.submit(pass_on, make(1), workers=["left"], allow_other_workers=True)
    wait(future)
    time.sleep(SETTLE_SECONDS)
    assert list(client.who_has(future)[future.key]) == [address_of(client, "left")]
    kill(client, "left")
    assert is_right(future.result(SECONDS), 1)


class KillsItsSender:
    """Unpickling it anywhere else kills the process that made it, and waits for the effects."""

    def __reduce__(self):
        return kill_and_wait, (os.getpid(),)


def kill_and_wait(pid):
    os.kill(pid, signal.SIGKILL)
    time.sleep(2 * SETTLE_SECONDS)


def test_a_result_on_its_way_outlives_its_worker(client, a):
    future = client.submit(lambda: (KillsItsSender(), make(1)))
    assert is_right(future.result(SECONDS)[1], 1)


def test_a_result_that_is_sent_and_never_loaded_is_not_leaked(client, a):
    made = client.submit(lambda: (KillsItsReceiver(), make(1)), workers=["left"])
    stuck = client.submit(len, made, workers=["right"])
    first = address_of(client, "right")
    eventually(lambda: address_of(client, "right") != first, SECONDS)
    stuck.cancel()


class KillsItsReceiver:
    def __reduce__(self):
        return signal.raise_signal, (signal.SIGKILL,)


def test_a_task_that_is_sent_to_a_dying_worker_is_not_leaked(client, a):
    address = address_of(client, "left")
    pid = client.run(os.getpid, workers=[address])[address]
    pause(pid)
    try:
        future = client.submit(is_right, make(1), 1, workers=["left"], allow_other_workers=True)
        eventually(lambda: client.processing()[address])
    finally:
        os.kill(pid, signal.SIGKILL)
    assert future.result(SECONDS)


def test_a_task_that_is_cancelled_on_its_way_harms_no_worker(client, a):
    address = address_of(client, "left")
    pid = client.run(os.getpid, workers=[address])[address]
    pause(pid)
    try:
        future = client.submit(is_right, make(1), 1, workers=["left"])
        eventually(lambda: client.processing()[address])
        future.cancel()
        await_empty(a)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert client.submit(os.getpid, workers=["left"]).result(SECONDS) == pid


def test_tasks_cancelled_while_they_run_or_queue_leave_nothing(client, a):
    def wait_and_make(go, handle):
        go.wait()
        return handle, make(2)

    go = Event()
    futures = [client.submit(wait_and_make, go, make(1), workers=["left"]) for _ in range(5)]
    eventually(
        lambda: sum(client.run(lambda dask_worker: len(dask_worker.state.ready)).values()) == 4
    )
    client.cancel(futures)
    await_stats(a, values=1)
    go.set()


def test_work_is_done_again_after_a_node_dies_and_its_worker_restarts(cluster, client, a):
    future = client.submit(pass_on, make(1), workers=["left"], allow_other_workers=True)
    wait(future)
    assert list(client.who_has(future)[future.key]) == [address_of(client, "left")]
    cluster.nodes[1].restart(repaired=False)
    kill(client, "left")
    assert client.submit(is_right, future, 1, workers=["left"]).result(SECONDS)


@pytest.mark.parametrize("made", ["before", "after", "by a new worker"])
def test_the_scheduler_holds_results_again_after_its_node_restarts(cluster, connect, a, made):
    def submit():
        future = client.submit(lambda: (KillsItsSender(), make(1)), workers=["left"])
        wait(future)
        return future

    with dask_on(cluster) as client:
        plugin = client.cluster.scheduler.plugins["moorings"]
        future, mailbox = submit() if made == "before" else None, plugin.mailbox.id
        cluster.nodes[0].restart(repaired=False)
        user = connect(cluster.nodes[0])
        eventually(lambda: mailbox not in [each.id for each in user.workers()], SECONDS)
        if made == "by a new worker":
            eventually(lambda: plugin.mailbox.alive)
            kill(client, "left")
        future = future or submit()
        key = future.key
        eventually(lambda: any(each.holder != mailbox for each in plugin.results.get(key, ())))
        assert is_right(future.result(SECONDS)[1], 1)
        del future
        await_empty(user)


def test_a_tangle_of_tasks_is_right_through_kills(client, a):
    def add(*handles):
        time.sleep(0.02)
        return moorings.current_worker().put(sum(handle.fetch() for handle in handles))

    random = np.random.default_rng()
    arrays = [noise(SIZE).view(np.uint64) for _ in range(8)]
    layer = [a.put(array) for array in arrays]
    for depth in range(30):
        pairs = random.integers(8, size=(8, 2))
        layer = [client.submit(add, layer[i], layer[j]) for i, j in pairs]
        arrays = [arrays[i] + arrays[j] for i, j in pairs]
        if depth in (10, 20):
            wait(layer[0], SECONDS)
            kill(client, "left" if depth == 10 else "right")
    for handle, array in zip(client.gather(layer), arrays, strict=True):
        assert array.any() and np.array_equal(handle.fetch(), array)


def spill(dask_worker):
    while dask_worker.data.fast:
        dask_worker.data.evict()
    gc.collect()
    return len(dask_worker.data.slow)


def spill_everything_at_once(dask_worker):
    dask_worker.data.n = 0


@pytest.mark.parametrize("at_once", [False, True])
def test_spilled_results_keep_their_values(client, a, at_once):
    if at_once:
        client.run(spill_everything_at_once)
    used, unused = client.map(lambda seed: Opaque(pass_on(make(seed))), [1, 2], workers=["left"])
    wait([used, unused])
    for name in ("left", "right", "left"):
        assert sum(client.run(spill).values()) >= 2
        time.sleep(SETTLE_SECONDS)
        check = client.submit(lambda box: is_right(box.handle, 1), used, workers=[name], pure=False)
        assert check.result(SECONDS)


class OpenFile:
    """Like those of netCDF4 and h5py, it refuses pickle, and Dask has its own way to send it."""

    def __reduce__(self):
        raise NotImplementedError


dask_serialize.register(OpenFile, lambda _file: ({}, []))


@dask_deserialize.register(OpenFile)
def open_again(_header, _frames):
    return OpenFile()


def after_an_open_file():
    return {"file": OpenFile(), "sst": make(1)}


def before_a_dropped_twin():
    with make(1) as handle:
        return {"sst": copy.copy(handle), "history": [handle]}


def check_after_spills(client, day):
    for name in ("left", "right"):
        assert sum(client.run(spill).values()) >= 1
        time.sleep(SETTLE_SECONDS)
        check = client.submit(lambda day: is_right(day["sst"], 1), day, workers=[name], pure=False)
        assert check.result(SECONDS)


@pytest.mark.parametrize(
    ("task", "at_once"),
    [(after_an_open_file, False), (after_an_open_file, True), (before_a_dropped_twin, False)],
)
def test_a_spill_holds_a_handle_that_the_search_of_its_result_missed(client, a, task, at_once):
    if at_once:
        client.run(spill_everything_at_once)
    wait(day := client.submit(task, workers=["left"]))
    check_after_spills(client, day)
    client.run(spill)


def test_a_spill_holds_a_result_from_before_attach(cluster, a):
    with dask_on(cluster, attach=False) as client:
        wait(day := client.submit(lambda: {"sst": make(1)}, workers=["left"]))
        moorings.dask.attach(client)
        check_after_spills(client, day)
        del day
        await_empty(a)


def test_in_threads_a_closed_workers_spilled_results_hold_nothing(start, connect):
    user = connect(start(2).nodes[0])
    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        wait(result := client.submit(make, 1))
        assert list(client.run(spill).values()) == [1]
        (dask_worker,) = client.cluster.workers.values()
        client.sync(dask_worker.close)
        del result
        await_empty(user)


def test_the_other_ways_in_and_out(client, a, tmp_path):
    def report(go, handle):
        go.wait()
        (tmp_path / str(is_right(handle, 4))).touch()

    scattered = client.scatter([make(1), pass_on(make(2))], broadcast=True)
    returned = client.run(make, 3)
    # Dask keeps a task for ever if it finishes before the scheduler hears of `fire_and_forget`.
    go = Event()
    fire_and_forget(client.submit(report, go, make(4)))
    objects = client.submit(lambda: np.array([pass_on(make(5)), None], dtype=object))
    time.sleep(SETTLE_SECONDS)
    go.set()
    assert all(client.gather(client.map(is_right, scattered, [1, 2])))
    assert [is_right(handle, 3) for handle in returned.values()] == [True, True]
    eventually((tmp_path / "True").exists)
    assert is_right(objects.result()[0], 5)
    assert all(client.run(is_right, pass_on(make(6)), 6).values())


def test_a_dropped_handle_is_refused_when_it_is_submitted(client, a):
    with make(1) as handle, pytest.raises(TypeError) as refusal:
        handle.drop()
        client.submit(is_right, handle, 1)
    assert isinstance(refusal.value.__cause__, moorings.HandleDropped)


def test_a_submit_on_a_closed_client_leaves_nothing(client, a):
    with Client(client.cluster, set_as_default=False) as other:
        moorings.dask.attach(other)
    with make(1) as handle, pytest.raises(distributed.client.ClosedClientError):
        other.submit(is_right, handle, 1)


def interrupt_at(function, event):
    def profile(frame, happened, _):
        if frame.f_code.co_name == function and happened == event:
            if frame.f_locals.get("msg", {"op": "update-graph"})["op"] == "update-graph":
                raise KeyboardInterrupt

    sys.setprofile(profile)


def test_a_submit_that_is_interrupted_before_it_sends_leaves_nothing(client, a):
    with make(1) as handle, pytest.raises(KeyboardInterrupt):
        interrupt_at("_get_computation_code", "call")
        client.submit(is_right, handle, 1)
    await_empty(a)


def test_a_submit_that_is_interrupted_once_it_has_sent_keeps_its_arguments(client, a):
    go = threading.Event()
    client.loop.add_callback(go.wait, SECONDS)
    with make(1) as handle, pytest.raises(KeyboardInterrupt) as raised:
        interrupt_at("_send_to_scheduler", "return")
        client.submit(is_right, handle, 1, key="sent")
    future = distributed.Future("sent", client)
    del raised  # Until now, its traceback had the only future.
    time.sleep(SETTLE_SECONDS)
    go.set()
    assert future.result(SECONDS)


def test_dask_records_the_users_code_as_that_which_submits(client):
    with dask.config.set({"distributed.diagnostics.computations.nframes": 1}):
        client.submit(abs, -1).result(SECONDS)
    code = client.run_on_scheduler(lambda dask_scheduler: str(dask_scheduler.computations[-1].code))
    assert "def test_dask_records_the_users_code" in code


def test_plain_pickling_is_still_an_open_ticket(client, a):
    data = pickle.dumps(make(1))
    time.sleep(SETTLE_SECONDS)
    assert is_right(pickle.loads(data), 1)


@pytest.mark.parametrize("processes", [True, False])
def test_a_script_with_a_plain_client_and_functions_of_its_own(cluster, a, processes):
    # Dask pickles whatever mentions __main__ twice, and loads one of the two.
    program = f"""
        import sys, distributed, moorings, moorings.dask
        worker = moorings.connect(sys.argv[1])
        client = distributed.Client(n_workers=2, processes={processes}, dashboard_address=":0")
        moorings.dask.attach(client)
        class Box:
            def __init__(self, handle):
                self.handle = handle
        def double(box):
            return Box(moorings.current_worker().put(2 * box.handle.fetch()))
        futures = client.map(double, [Box(worker.put(number)) for number in range(5)])
        print([box.handle.fetch() for box in client.gather(client.map(double, futures))])
        del futures
        input()
        client.close()
        client.cluster and client.cluster.close()
        print("closed")
    """
    with script(program, cluster.nodes[0].address) as process:
        assert process.stdout.readline() == "[0, 4, 8, 12, 16]\n"
        await_empty(a)
        assert process.communicate("\n", SECONDS)[0] == "closed\n"


def with_a_class_of_its_own(start, connect, ending):
    """The scheduler is in the script's process, and has read a task whose class has a handle."""
    program = f"""
        import sys, time, distributed, moorings, moorings.dask
        worker = moorings.connect(sys.argv[1])
        with distributed.Client(n_workers=1, dashboard_address=":0") as client:
            moorings.dask.attach(client)
            class Model:
                depth = worker.put(4000)
                def deepest(self):
                    return self.depth.fetch()
            go = distributed.Event()
            future = client.submit(lambda _, it: it.deepest(), client.submit(go.wait), Model())
            while future.key not in client.cluster.scheduler.tasks:
                time.sleep(0.01)
            Model.depth.drop()
            time.sleep({SETTLE_SECONDS})
            go.set()
            print(future.exception() or future.result(), flush=True)
            del future
            {ending}
            input()
    """
    node = start(2).nodes[0]
    return connect(node), script(program, node.address)


def test_dropping_the_handle_of_a_scripts_class_leaves_it_to_a_task(start, connect):
    user, running = with_a_class_of_its_own(start, connect, "del Model.depth; client.restart()")
    with running as process:
        answer = process.stdout.readline()
        try:
            assert answer == "4000\n"
            await_empty(user)
        finally:
            process.communicate("\n", SECONDS)


def test_a_scripts_class_keeps_the_schedulers_handle_until_that_is_deleted(start, connect):
    ending = "client.restart(); print(Model.depth.dropped); input(); del Model.depth"
    user, running = with_a_class_of_its_own(start, connect, ending)
    with running as process:
        try:
            assert [process.stdout.readline() for _ in range(2)] == ["4000\n", "False\n"]
            assert user.stats()["values"] == 1
            print(file=process.stdin, flush=True)
            await_empty(user)
        finally:
            process.communicate("\n\n", SECONDS)


def test_plain_cloudpickle_replaces_the_attributes_of_a_class_in_the_process_that_defined_it():
    class Model:
        depths = [4000]

    own = Model.depths
    pickle.loads(cloudpickle.dumps(Model))
    assert Model.depths == own and Model.depths is not own


def test_closing_a_worker_of_ones_own_takes_no_handle_from_dask(client, a):
    def connect_for_a_while(connected, finish):
        with moorings.connect():
            connected.set()
            finish.wait()

    def check_later(handle, go):
        go.wait()
        return is_right(handle, 1)

    connected, finish, go = Event(), Event(), Event()
    busy = client.submit(connect_for_a_while, connected, finish, workers=["left"])
    connected.wait(SECONDS)
    with moorings.connect(a.address) as brief:
        future = client.submit(check_later, brief.put(noise(SIZE, 1)), go, workers=["left"])
        time.sleep(SETTLE_SECONDS)
    finish.set()
    busy.result(SECONDS)
    time.sleep(SETTLE_SECONDS)
    go.set()
    assert future.result(SECONDS)


class Uncopied:
    def __deepcopy__(self, _memo):
        raise SystemExit("it has no handle, and so needs no copy")


def as_it_is(handle):
    return handle, lambda result: result


def in_an_object(handle):
    return [Uncopied(), Opaque({"sst": handle})], lambda result: result[1].handle["sst"]


def after_a_lock(handle):
    return (threading.Lock(), handle), lambda result: result[1]


def in_a_closure(handle):
    return lambda: handle, lambda result: result()


@pytest.mark.parametrize(
    ("pack", "lasts"),
    [(as_it_is, True), (after_a_lock, True), (in_an_object, False), (in_a_closure, False)],
)
def test_a_result_outlives_the_worker_that_put_it_or_raises(cluster, a, pack, lasts):
    def connect_and_make():
        get_worker().users = moorings.connect()
        return pack(pass_on(make(1)))[0]

    def close_and_check(result):
        get_worker().users.close()
        return is_right(pack(None)[1](result), 1)

    with dask_on(cluster) as client:
        made = client.submit(connect_and_make, workers=["left"])
        checked = client.submit(close_and_check, made, workers=["left"])
        if lasts:
            assert checked.result(SECONDS)
        else:
            assert type(checked.exception(SECONDS)) is moorings.HandleDropped
        del made, checked
        await_empty(a)


def test_plain_dask_gives_a_task_the_very_object_that_another_made_and_may_close(tmp_path):
    def open_log():
        get_worker().log = open(tmp_path / "log", "w")
        return [get_worker().log]

    def close_and_write(result):
        get_worker().log.close()
        result[0].write("day 1")

    with Client(n_workers=1, dashboard_address=":0") as client:
        with pytest.raises(ValueError, match="closed file"):
            client.submit(close_and_write, client.submit(open_log)).result(SECONDS)


@pytest.mark.parametrize("way", ["scatter", "gather"])
def test_a_task_may_drop_what_it_has_scattered_or_gathered(client, a, way):
    def drive(argument):
        with distributed.worker_client() as inner:
            if way == "scatter":
                with argument:
                    (future,) = inner.scatter([argument])
            else:
                future = inner.submit(make, 1, workers=["left"])
                inner.gather([future])[0].drop()
            return inner.submit(is_right, future, 1, workers=["left"]).result(SECONDS)

    assert client.submit(drive, make(1), workers=["left"]).result(SECONDS)


@pytest.mark.parametrize("way", ["scatter", "gather"])
def test_dask_keeps_a_handle_that_a_task_drops_inside_an_object(client, a, way):
    def check(boxed):
        return is_right(boxed.handle, 1)

    def drive():
        with distributed.worker_client() as inner:
            if way == "scatter":
                (future,) = inner.scatter([boxed := Opaque(make(1))], hash=False)
            else:
                future = inner.submit(lambda: Opaque(make(1)), workers=["left"])
                (boxed,) = inner.gather([future])
            boxed.handle.drop()
            return inner.submit(check, future, workers=["left"]).result(SECONDS)

    assert client.submit(drive, workers=["left"]).result(SECONDS)


def with_a_directory():
    return SimpleNamespace(sst=make(1), directory=tempfile.TemporaryDirectory())


def has_its_directory(run):
    gc.collect()
    return os.path.isdir(run.directory.name)


def beside(client, produce, use):
    made = client.submit(produce, workers=["left"])
    wait(made, SECONDS)
    return client.submit(use, made, workers=["left"]).result(SECONDS)


def test_a_result_is_not_finalized_while_dask_has_it(client):
    assert beside(client, with_a_directory, has_its_directory)


@pytest.mark.parametrize("way", ["scatter", "gather"])
def test_what_a_task_has_scattered_or_gathered_is_not_finalized(client, way):
    def is_stored(key):
        return key in get_worker().data

    def drive():
        with distributed.worker_client() as inner:
            if way == "scatter":
                (future,) = inner.scatter([with_a_directory()], hash=False)
                return inner.submit(has_its_directory, future, workers=["left"]).result(SECONDS)
            future = inner.submit(with_a_directory, workers=["left"])
            (run,), key = inner.gather([future]), future.key
            future.release()
            eventually(lambda: not is_stored(key), SECONDS)
            return has_its_directory(run)

    assert client.submit(drive, workers=["left"]).result(SECONDS)


def test_the_parts_of_a_result_still_share_a_dict(client):
    def produce():
        settings = {"dt": 1}
        return SimpleNamespace(sst=make(1), settings=settings), SimpleNamespace(settings=settings)

    assert beside(client, produce, lambda parts: parts[0].settings is parts[1].settings)


def test_a_memory_map_in_a_result_still_writes_to_its_file(client, tmp_path):
    def produce():
        return SimpleNamespace(sst=make(1), out=np.memmap(tmp_path / "out", "f8", "w+", shape=10))

    def write(run):
        run.out[:] = 1
        run.out.flush()

    beside(client, produce, write)
    assert np.fromfile(tmp_path / "out").sum() == 10


class Grid:
    visits = 0

    def __reduce__(self):
        self.visits += 1
        return Grid, ()


def test_what_the_items_of_a_result_share_is_not_searched_for_each(client):
    def produce():
        grid = Grid()
        return make(1), [Opaque(grid) for _ in range(1000)]

    assert beside(client, produce, lambda result: result[1][0].handle.visits) < 10


class Gate:
    """Whoever unpickles it waits until its directory has the file `open`."""

    def __init__(self, directory):
        self.directory = directory

    def __reduce__(self):
        return pass_gate, (self.directory,)


def pass_gate(directory):
    (directory / "reached").touch()
    eventually((directory / "open").exists, SECONDS)
    return Gate(directory)


def test_a_result_that_is_released_on_its_way_and_made_again_is_right(client, a, tmp_path):
    def produce():
        # Dask unpickles so large a message away from its event loop.
        return Gate(tmp_path), pass_on(make(1)), np.zeros(32 * MB, np.uint8)

    def check(result):
        return is_right(result[1], 1)

    def submit():
        made = client.submit(produce, key="made", workers=["left"])
        return made, client.submit(check, made, key="checked", workers=["right"])

    def state(dask_worker):
        return getattr(dask_worker.state.tasks.get("made"), "state", None)

    def state_on(name):
        address = address_of(client, name)
        return client.run(state, workers=[address])[address]

    futures = submit()
    eventually((tmp_path / "reached").exists, SECONDS)
    del futures
    eventually(lambda: (state_on("left"), state_on("right")) == (None, "cancelled"), SECONDS)
    time.sleep(2 * SETTLE_SECONDS)
    made, checked = submit()
    eventually(lambda: state_on("right") == "flight", SECONDS)
    (tmp_path / "open").touch()
    assert checked.result(SECONDS) and check(made.result(SECONDS))


def test_a_published_dataset_holds_its_handles_for_every_reader(client, a):
    client.publish_dataset(sst=make(1), both={"u": [make(2)], "v": Opaque(pass_on(make(3)))})
    for _ in range(2):
        time.sleep(SETTLE_SECONDS)
        assert is_right(client.get_dataset("sst"), 1)
        both = client.get_dataset("both")
        assert is_right(both["u"][0], 2) and is_right(both["v"].handle, 3)
        del both
    with make(4) as refused, pytest.raises(KeyError):
        client.publish_dataset(sst=refused)
    client.publish_dataset(make(5), name="sst", override=True)
    client.unpublish_dataset("sst")
    client.unpublish_dataset("both")


def in_an_array(*seeds):
    return np.array([make(seed) for seed in seeds], object)


def test_a_dataset_holds_a_result_that_a_task_published(client, a):
    def checkpoint(state):
        get_client().publish_dataset(state=state)

    made = [client.submit(make, 1), client.submit(in_an_array, 2, 3)]
    client.submit(checkpoint, made).result(SECONDS)
    del made
    eventually(lambda: not client.cluster.scheduler.tasks)
    time.sleep(SETTLE_SECONDS)
    one, others = client.get_dataset("state")
    assert all(map(is_right, [one, *others], [1, 2, 3]))
    client.unpublish_dataset("state")


def test_an_array_of_handles_holds_them_as_a_list_does(client, a):
    client.publish_dataset(tiles=in_an_array(1, 2))
    for _ in range(2):
        time.sleep(SETTLE_SECONDS)
        assert all(map(is_right, client.get_dataset("tiles"), [1, 2]))
    client.unpublish_dataset("tiles")
    for tiles in client.run(in_an_array, 3, 4).values():
        assert all(map(is_right, tiles, [3, 4]))
    scattered = client.scatter(in_an_array(5), broadcast=True)
    assert is_right(scattered.result(SECONDS)[0], 5)


def test_a_scatter_that_fails_leaves_nothing(client, a):
    with make(1) as one, make(2) as two, pytest.raises(KeyError):
        client.scatter([one, np.array([two], object)], workers=["tcp://127.0.0.1:1"])


@pytest.mark.parametrize("direct", [False, True], ids=["by the scheduler", "direct"])
def test_a_scatter_to_a_worker_that_dies_before_it_reads_leaves_nothing(client, a, direct):
    with make(1) as handle, pytest.raises(OSError):
        client.scatter([KillsItsReceiver(), handle], ["left"], direct=direct, hash=False)


class KillsItsPickler:
    def __reduce__(self):
        os.kill(os.getpid(), signal.SIGKILL)


def test_a_worker_that_dies_as_it_answers_run_leaves_nothing(cluster, a):
    with dask_on(cluster) as client:
        with pytest.raises(OSError):
            client.run(lambda: [make(1), KillsItsPickler()], workers=[address_of(client, "left")])
        await_empty(a)


def test_in_threads_dropping_ones_own_handle_leaves_dasks(a):
    def check_and_drop(handle):
        with handle:
            assert is_right(handle, 3)
        raise OSError("try again")

    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(make, 1)
        made.result(SECONDS).drop()
        with make(2) as handle:
            (scattered,) = client.scatter([handle])
        time.sleep(SETTLE_SECONDS)
        assert all(client.gather(client.map(is_right, [made, scattered], [1, 2])))
        assert type(client.submit(check_and_drop, make(3), retries=1).exception()) is OSError


@pytest.mark.parametrize("holder", ["a tuple", "an object"])
def test_in_threads_a_handle_beside_a_lock_is_dasks_own_too(a, holder):
    def make_with_lock():
        pair = threading.Lock(), make(1)
        return pair if holder == "a tuple" else Opaque(pair)

    def handle_in(result):
        return getattr(result, "handle", result)[1]

    def check(result):
        return is_right(handle_in(result), 1)

    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(make_with_lock)
        handle_in(made.result(SECONDS)).drop()
        assert client.submit(check, made).result(SECONDS)


@pytest.mark.parametrize("holder", ["a queue", "a closure", "an object that refuses pickling"])
def test_in_threads_a_handle_that_both_ends_have_lasts_until_neither_does(a, holder):
    class Refusing(Opaque):
        def __getstate__(self):
            raise TypeError("it stays here")

    def make_holder():
        handle, queue = make(1), Queue()
        queue.put(handle)
        return {"a queue": queue, "a closure": lambda: handle}.get(holder, Refusing(handle))

    def handle_in(result):
        if holder == "a queue":
            return result.queue[0]
        return result() if holder == "a closure" else result.handle

    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(make_holder)
        with handle_in(made.result(SECONDS)):
            pass
        assert client.submit(lambda result: is_right(handle_in(result), 1), made).result(SECONDS)
        del made
        eventually(lambda: gc.collect() >= 0 and a.stats()["values"] == 0)


@pytest.mark.parametrize("other_owner", ["a task's cache", "a second call of result"])
def test_in_threads_a_handle_can_have_two_owners_after_dask_has_let_go(a, other_owner):
    def make_and_keep():
        get_worker().kept = Opaque((threading.Lock(), make(1)))
        return get_worker().kept

    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(make_and_keep)
        first = made.result(SECONDS)
        second = made.result(SECONDS) if other_owner == "a second call of result" else None
        del made
        eventually(lambda: not client.cluster.workers[0].data)
        first.handle[1].drop()
        if second:
            assert is_right(second.handle[1], 1)
        else:
            assert client.submit(lambda: is_right(get_worker().kept.handle[1], 1)).result(SECONDS)


def test_in_threads_a_handle_that_both_ends_had_stays_right_until_it_is_collected(a):
    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(lambda: Opaque((threading.Lock(), make(1))))
        handle = made.result(SECONDS).handle[1]
    handle.drop()
    assert is_right(handle, 1)
    del handle, made
    eventually(lambda: gc.collect() >= 0 and a.stats()["values"] == 0)


def test_plain_dask_in_threads_gives_every_reader_the_same_object():
    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        made = client.submit(lambda: Opaque(threading.Lock()))
        assert made.result(SECONDS) is made.result(SECONDS)


class SelfPickling(Opaque):
    def __getstate__(self):
        return pickle.dumps(self.handle)

    def __setstate__(self, state):
        self.handle = pickle.loads(state)


def test_a_result_that_pickles_its_own_handle_leaves_no_ticket(start, connect):
    cluster = start(3)
    worker = connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        wait(client.submit(lambda: SelfPickling(make(1))), SECONDS)
    await_empty(worker)


def is_right_inside(box, seed):
    return is_right(box.handle, seed)


def test_an_object_that_pickles_its_own_handle_is_held_as_any_other(client, a):
    stall_the_scheduler(client)
    with make(1) as handle:
        checks = [client.submit(is_right_inside, SelfPickling(handle), 1) for _ in range(2)]
    wait(made := client.submit(lambda: SelfPickling(pass_on(make(2))), workers=["left"]))
    scattered = client.scatter(SelfPickling(make(3)), broadcast=True)
    for name in "left", "right", "left":
        client.run(spill)
        time.sleep(SETTLE_SECONDS)
        checks += client.map(is_right_inside, [made, scattered], [2, 3], workers=[name], pure=False)
        assert all(client.gather(checks))
    assert is_right_inside(made.result(SECONDS), 2) and is_right_inside(made.result(SECONDS), 2)


def test_a_put_still_refuses_an_object_that_pickles_its_own_handle(client, a):
    class PutsItsPart:
        def __reduce__(self):
            return tuple, ([a.put(SelfPickling(handle))],)

    with make(1) as handle:
        with pytest.raises(moorings.Refused, match="return the handle itself"):
            a.put(SelfPickling(handle))
        with pytest.raises(moorings.Refused, match="return the handle itself"):
            distributed.protocol.pickle.dumps(PutsItsPart())


class PicklesOnce(SelfPickling):
    def __getstate__(self):
        if "state" not in vars(self):
            self.state = super().__getstate__()
        return self.state


def test_a_result_may_keep_the_pickle_that_it_made_when_it_was_searched(client, a):
    made = client.submit(lambda: PicklesOnce(pass_on(make(1))), workers=["left"])
    assert client.submit(is_right_inside, made, 1, workers=["right"]).result(SECONDS)
    assert is_right_inside(made.result(SECONDS), 1)


def test_a_shuffle_holds_the_handles_that_its_elements_pickle_themselves(client, a):
    def tile(seed):
        return np.array([[SelfPickling(make(seed)), SelfPickling(make(seed + 1))]])

    blocks = [dask.array.from_delayed(dask.delayed(tile)(i), (1, 2), object) for i in (0, 2)]
    columns = dask.array.concatenate(blocks).rechunk((2, 1), method="p2p")
    assert all(map(is_right_inside, columns.compute().flat, range(4)))


class Slow:
    """Whoever unpickles it away from its maker's process calls a function, and then waits."""

    def __init__(self, function=int):
        self.function, self.pid = function, os.getpid()

    def __reduce__(self):
        return slow, (self.function, self.pid)


def slow(function, pid):
    if os.getpid() != pid:
        function()
        time.sleep(2 * SETTLE_SECONDS)
    return Slow(function)


def ask(client, kind):
    return {
        "queue": lambda: distributed.Queue("it", client).get(),
        "variable": lambda: distributed.Variable("it", client).get(),
        "dataset": lambda: client.get_dataset("it"),
        "metadata": lambda: client.get_metadata("it"),
    }[kind]()


def offer(client, kind, value):
    return {
        "queue": lambda: distributed.Queue("it", client).put(value),
        "variable": lambda: distributed.Variable("it", client).set(value),
        "dataset": lambda: client.publish_dataset(it=value, override=True),
        "metadata": lambda: client.set_metadata("it", value),
    }[kind]()


@pytest.mark.parametrize("kind", ["queue", "variable", "dataset", "metadata"])
def test_what_the_scheduler_answers_is_held_until_it_has_been_read(client, a, kind, tmp_path):
    offer(client, kind, [Slow((tmp_path / "reading").touch), make(1)])
    read = client.submit(lambda: is_right(ask(get_client(), kind)[1], 1))
    eventually((tmp_path / "reading").exists, SECONDS)
    offer(client, kind, "the next")
    assert read.result(SECONDS)


def test_an_answer_whose_reader_is_killed_leaves_nothing(client, a):
    offer(client, "queue", Opaque([Slow(functools.partial(signal.raise_signal, 9)), make(1)]))
    with pytest.raises(OSError):
        client.run(read_the_queue, workers=[address_of(client, "left")])


async def read_the_queue(dask_worker):
    await dask_worker.scheduler.queue_get(name="it")


def test_a_dataset_is_held_though_another_was_published_before_attach(cluster, a):
    with Client(n_workers=0, dashboard_address=":0") as client:
        client.publish_dataset(earlier=0)
        moorings.dask.attach(client)
        client.publish_dataset(sst=make(1))
        for _ in range(2):
            time.sleep(SETTLE_SECONDS)
            assert is_right(client.get_dataset("sst"), 1)
        client.unpublish_dataset("sst")
        await_empty(a)


@pytest.mark.parametrize("kind", ["queue", "variable", "metadata"])
def test_in_threads_what_the_scheduler_keeps_has_handles_of_its_own(a, kind):
    with Client(processes=False, n_workers=0, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with make(1) as one, make(2) as two:
            offer(client, kind, (one, Opaque(two)))
        for _ in range(1 if kind == "queue" else 2):
            one, box = ask(client, kind)
            with one, box.handle as two:
                assert is_right(one, 1) and is_right(two, 2)
        offer(client, kind, "the next")
        await_empty(a)


@pytest.mark.parametrize("error", [moorings.HandleDropped, moorings.Expelled])
def test_a_result_whose_handle_is_void_fails_the_tasks_that_use_it(cluster, a, error):
    def make_and_wait(made, go):
        handle = make(1)
        made.set()
        go.wait()
        if error is moorings.HandleDropped:
            handle.drop()
        return handle

    with dask_on(cluster) as client:
        made, go = Event(), Event()
        result = client.submit(make_and_wait, made, go, workers=["left"])
        used = client.submit(is_right, result, 1, workers=["right"])
        assert made.wait(SECONDS)
        if error is moorings.Expelled:
            cluster.nodes[1].restart(repaired=False)
        go.set()
        assert isinstance(used.exception(SECONDS / 3), error)
        with pytest.raises(error):
            result.result(SECONDS).fetch()
        for use in np.all, lambda lost: a.fetch_many([lost]):
            with pytest.raises(error):
                use(result.result(SECONDS))


def test_a_lost_handle_is_not_saved_in_place_of_its_value(a, tmp_path):
    def dropped():
        with make(1) as handle:
            return handle

    uses = {
        "save": lambda lost: np.save(tmp_path / "a.npy", lost),
        "savez": lambda lost: np.savez(tmp_path / "a.npz", state={"sst": lost}),
        "pickle": pickle.dumps,
        "put": lambda lost: a.put({"sst": lost}),
        "publish": lambda lost: a.publish("state", [lost]),
        "bool": bool,
        "mask": np.ma.is_masked,
        "async": lambda lost: lost.fetch_async(),
    }
    with Client(n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        lost = client.submit(dropped).result(SECONDS)
        for use in uses.values():
            with pytest.raises(moorings.HandleDropped):
                use(lost)
        assert client.submit(type, copy.deepcopy(lost)).result(SECONDS) is moorings.dask.LostHandle


@pytest.mark.parametrize("way", ["by the scheduler", "direct", "straight to disk"])
def test_data_that_is_scattered_while_its_receivers_node_is_away_is_kept(start, connect, way):
    cluster = start(3)
    user, backup = connect(cluster.nodes[1]), connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        if way == "straight to disk":
            client.run(spill_everything_at_once)
        cluster.nodes[2].kill()
        with user.put(noise(SIZE, 1), to=backup) as one, user.put(noise(SIZE, 2), to=backup) as two:
            [data] = client.scatter([{one: two}], ["right"], direct=way == "direct")
        client.run(spill)
        cluster.nodes[2].restart(repaired=False)
        time.sleep(SETTLE_SECONDS)

        def check(box):
            [(one, two)] = box.items()
            return is_right(one, 1) and is_right(two, 2) and copy.copy(one) in box

        for name in "right", "left":
            assert client.submit(check, data, workers=[name], pure=False).result(SECONDS)
        del data
        await_empty(user)


@contextlib.contextmanager
def scheduler_stalled(client):
    stalled, go = threading.Event(), threading.Event()
    client.cluster.scheduler.loop.add_callback(lambda: (stalled.set(), go.wait(SECONDS)))
    assert stalled.wait(SECONDS)
    try:
        yield
    finally:
        go.set()


def is_right_when(back, handle, seed):
    back.wait()
    return is_right(handle, seed)


def test_a_task_that_comes_while_the_schedulers_node_is_away_keeps_its_argument(start, connect):
    cluster = start(3)
    backup, user = connect(cluster.nodes[1]), connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        back = Event()
        with scheduler_stalled(client):
            with user.put(noise(SIZE, 1), to=backup) as handle:
                future = client.submit(is_right_when, back, handle, 1)
            cluster.nodes[0].kill()
        eventually(lambda: client.cluster.scheduler.tasks, SECONDS)
        cluster.nodes[0].restart(repaired=False)
        time.sleep(SETTLE_SECONDS)
        back.set()
        assert future.result(SECONDS)
        del future
        await_empty(backup)


@pytest.mark.slow
def test_a_result_that_is_copied_while_its_keepers_are_paused_is_kept(start, connect):
    cluster = start(5, expel_after=2, carry_limit=1)
    maker = connect(cluster.nodes[0])
    away = keepers(first := maker.put(noise(SIZE, 1)), cluster)
    rest = [index for index, node in enumerate(cluster.nodes) if node not in away]
    maker.send(user := connect(cluster.nodes[rest[0]]), first)
    with dask_on(cluster, hosts=rest[1:]) as client:
        result = client.submit(copy.copy, user.recv(timeout=SECONDS).body, workers=["left"])
        wait(result, SECONDS)
        with paused(*(node.pid for node in away)):
            used = client.submit(is_right_when, back := Event(), result, 1, workers=["right"])
            eventually(lambda: any(client.run(has_asked).values()), SECONDS)
        eventually(lambda: not user.stats()["absent"], SECONDS)
        back.set()
        assert used.result(SECONDS)


def test_a_value_that_is_lost_on_its_way_to_the_scheduler_takes_no_other_with_it(start, connect):
    value = Doomed(cluster := start(4, carry_limit=1), connect, SIZE)
    host = next(i for i, node in enumerate(cluster.nodes) if node.address == value.other.address)
    with dask_on(cluster, hosts=(host, host)) as client:
        with scheduler_stalled(client):
            with (sound := value.sound_value()).handle:
                both = [value.unread.handle, sound.handle]
                future = client.submit(lambda both: both, both)
            value.lose()
        lost, handle = future.result(SECONDS)
        assert sound.matches(handle.fetch())
        with pytest.raises(moorings.ValueLost):
            lost.fetch()


def test_data_that_is_scattered_to_a_worker_that_was_expelled_is_held(start, connect):
    cluster = start(3, expel_after=2)
    user = connect(cluster.nodes[0])
    with dask_on(cluster) as client, make(1) as handle:
        wait(old := client.submit(pass_on, handle, workers=["left"]), SECONDS)
        left = address_of(client, "left")
        with paused(client.run(os.getpid)[left]):
            eventually(lambda: user.stats()["expelled"] >= 2, SECONDS)
        new = client.scatter(handle, ["left"])
        handle.drop()
        del old
        eventually(lambda: len(client.cluster.scheduler.tasks) == 1)
        client.run(spill)
        time.sleep(SETTLE_SECONDS)
        assert client.submit(is_right, new, 1, workers=["left"]).result(SECONDS)
        del new
        await_empty(user)


def test_a_dask_cluster_is_not_attached_to_a_second_cluster(start, connect):
    first = connect(start(2).nodes[0])
    with Client(n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with connect(start(2).nodes[0]), pytest.raises(moorings.Refused, match="new Dask cluster"):
            moorings.dask.attach(client)
        moorings.dask.attach(client)
        assert client.submit(is_right, first.put(noise(SIZE, 1)), 1).result(SECONDS)


def test_an_asynchronous_client_awaits_attach(start, connect):
    async def use():
        async with Client(n_workers=1, asynchronous=True, dashboard_address=":0") as client:
            await moorings.dask.attach(client)
            with make(1) as handle:
                passed = client.submit(pass_on, handle)
            assert is_right(await passed, 1) and is_right(await passed, 1)

    user = connect(start(2).nodes[0])
    asyncio.run(use())
    await_empty(user)


def test_attach_refuses_what_is_not_a_running_client(start, connect):
    connect(start(2).nodes[0])
    with Client(processes=False, n_workers=0, dashboard_address=":0") as client:
        for other in client.cluster, client.get_executor(), None:
            with pytest.raises(moorings.Refused, match=f"Client.*{type(other).__name__}"):
                moorings.dask.attach(other)
    with pytest.raises(moorings.Refused, match="closed"):
        moorings.dask.attach(client)


def test_attach_refuses_a_worker_whose_dask_is_too_old(start, connect):
    connect(start(2).nodes[0])
    with Client(n_workers=1, dashboard_address=":0") as client:
        [address] = client.run(exec, "import distributed; distributed.__version__ = '2026.1.1'")
        with pytest.raises(moorings.Refused, match=f"{address} has distributed 2026.1.1.*2026.11"):
            moorings.dask.attach(client)
        assert "moorings" not in client.cluster.scheduler.plugins


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ("dask.__version__ = '2026.1.1'", "dask 2026.1.1, and Moorings needs 2026.11"),
        ("del distributed.shuffle._core._mean_shard_size", "_mean_shard_size"),
    ],
    ids=["older", "newer"],
)
def test_attach_refuses_a_dask_that_it_does_not_support_and_leaves_it_working(start, change, cause):
    program = f"""
        import sys, dask, distributed
        {change}
        import moorings, moorings.dask
        worker = moorings.connect(sys.argv[1])
        with distributed.Client(n_workers=1, processes=False, dashboard_address=":0") as client:
            try:
                moorings.dask.attach(client)
            except moorings.Refused as error:
                print(error)
            client.publish_dataset(depths=[1, 2])
            print(client.get_dataset("depths"))
    """
    with script(program, start(2).nodes[0].address) as process:
        refusal, dataset = process.communicate(timeout=SECONDS)[0].splitlines()
    assert cause in refusal and dataset == "[1, 2]"


def has_asked(dask_worker):
    return any(event[0] in ("receive-dep", "gather-dep-failed") for event in dask_worker.state.log)


def test_a_result_that_is_copied_while_its_receivers_node_is_away_is_kept(start, connect):
    def use(handle, back):
        back.wait()
        return is_right(handle, 1)

    cluster = start(3)
    connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        wait(result := client.submit(make, 1, workers=["left"]), SECONDS)
        cluster.nodes[2].kill()
        used = client.submit(use, result, back := Event(), workers=["right"])
        eventually(lambda: any(client.run(has_asked).values()), SECONDS)
        cluster.nodes[2].restart(repaired=False)
        back.set()
        assert used.result(SECONDS)


def test_a_result_that_is_copied_while_no_backup_can_be_made_is_kept(start, connect):
    def make_and_wait(made, go):
        handle = pass_on(make(1))
        made.set()
        go.wait()
        return handle

    def use(handle, back):
        back.wait()
        return is_right(handle, 1)

    cluster = start(2, carry_limit=MB, expel_after=2)
    user = connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(0, 0)) as client:
        made, go, back = Event(), Event(), Event()
        result = client.submit(make_and_wait, made, go, workers=["left"])
        used = client.submit(use, result, back, workers=["right"])
        assert made.wait(SECONDS)
        cluster.nodes[1].kill()
        eventually(lambda: cannot_be_saved(user), SECONDS)
        go.set()
        eventually(lambda: any(client.run(has_asked).values()), SECONDS)
        cluster.nodes[1].restart(repaired=False)
        eventually(lambda: not cannot_be_saved(user), SECONDS)
        back.set()
        assert used.result(SECONDS)


@contextlib.contextmanager
def no_backup(cluster, user):
    cluster.nodes[1].kill()
    eventually(lambda: cannot_be_saved(user), SECONDS)
    yield
    cluster.nodes[1].restart(repaired=False)
    eventually(lambda: not cannot_be_saved(user), SECONDS)


@pytest.mark.parametrize("kind", ["queue", "variable", "metadata"])
def test_an_item_whose_handle_is_carried_needs_no_backup(start, connect, kind):
    cluster = start(2, carry_limit=MB, expel_after=2)
    user = connect(cluster.nodes[0])
    with Client(n_workers=0, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with pass_on(make(1)) as handle, no_backup(cluster, user):
            offer(client, kind, [handle])
        assert is_right(ask(client, kind)[0], 1)
        offer(client, kind, "the next")
        await_empty(user)


def kept_elsewhere(start, connect):
    """A cluster, the hosts that don't keep some value, a worker there, its handle, and a fault."""
    cluster = start(5, expel_after=2, carry_limit=1)
    with connect(cluster.nodes[0]) as maker:
        away = keepers(first := maker.put(noise(SIZE, 1)), cluster)
        rest = [index for index, node in enumerate(cluster.nodes) if node not in away]
        maker.send(user := connect(cluster.nodes[rest[0]]), first)
        handle = user.recv(timeout=SECONDS).body

    @contextlib.contextmanager
    def keepers_absent():
        with paused(*(node.pid for node in away)):
            eventually(lambda: len(user.stats()["absent"]) == len(away), SECONDS)
            yield
        eventually(lambda: not user.stats()["absent"], SECONDS)

    return cluster, rest, user, handle, keepers_absent


@pytest.mark.parametrize("kind", ["queue", "variable", "metadata"])
def test_an_item_whose_keepers_are_absent_is_refused(start, connect, kind):
    _, _, user, handle, keepers_absent = kept_elsewhere(start, connect)
    with Client(n_workers=0, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with handle:
            with keepers_absent(), pytest.raises(moorings.Unavailable):
                offer(client, kind, [handle])
            offer(client, kind, [handle])
        assert is_right(ask(client, kind)[0], 1)
        offer(client, kind, "the next")
        await_empty(user)


@pytest.mark.parametrize("end", ["returns", "raises"])
def test_a_task_that_ends_while_its_handles_keepers_are_absent_keeps_it(
    start, connect, tmp_path, end
):
    def task(handle):
        (tmp_path / "begun").touch()
        eventually((tmp_path / "go").exists, SECONDS)
        if end == "raises":
            raise KeyError(handle)
        return handle

    cluster, rest, _, handle, keepers_absent = kept_elsewhere(start, connect)
    with dask_on(cluster, hosts=rest[1:]) as client:
        future = client.submit(task, handle, workers=["left"])
        eventually((tmp_path / "begun").exists, SECONDS)
        with keepers_absent():
            (tmp_path / "go").touch()
            with contextlib.suppress(TimeoutError):
                wait(future, 4 * SETTLE_SECONDS)
            client.run(spill)
        got = future.exception(SECONDS).args[0] if end == "raises" else future.result(SECONDS)
        assert is_right(got, 1)


@pytest.mark.parametrize("batch", [False, 2])
def test_an_item_stays_in_its_queue_while_its_readers_node_is_away(start, connect, batch):
    def take():
        taken = distributed.Queue("it", get_client()).get(batch=batch)
        return is_right(taken[0] if batch else taken, 1)

    cluster = start(3)
    user = connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        queue = distributed.Queue("it", client)
        for item in make(1), "second", "third":
            queue.put(item)
        cluster.nodes[1].kill()
        with pytest.raises((moorings.Unavailable, moorings.Expelled)):
            client.submit(take, workers=["left"], pure=False).result(SECONDS)
        assert queue.qsize() == 3
        cluster.nodes[1].restart(repaired=False)
        assert client.submit(take, workers=["left"], pure=False).result(SECONDS)
        assert queue.get() == ("third" if batch else "second")
        await_empty(user)


@pytest.mark.parametrize("when", ["meanwhile", "afterwards"])
def test_a_result_that_came_while_no_backup_could_be_made_may_be_spilled(start, connect, when):
    def make_and_wait(made, go):
        handle = pass_on(make(1))
        made.set()
        go.wait()
        return handle

    def spill_one(dask_worker):
        dask_worker.data.evict()
        gc.collect()

    cluster = start(2, carry_limit=MB, expel_after=2)
    user = connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(0, 0)) as client:
        made, go, left = Event(), Event(), [address_of(client, "left")]
        result = client.submit(make_and_wait, made, go, workers=["left"])
        assert made.wait(SECONDS)
        with no_backup(cluster, user):
            go.set()
            wait(result, SECONDS)
            if when == "meanwhile":
                client.run(spill_one, workers=left)
        assert list(client.run(spill, workers=left).values()) == [1]
        time.sleep(SETTLE_SECONDS)
        assert is_right(result.result(SECONDS), 1)
        del result
        await_empty(user)


@pytest.mark.parametrize("kind", ["variable", "dataset", "metadata"])
def test_a_read_raises_while_its_readers_node_is_away(start, connect, kind):
    def read():
        get_worker().kept = ask(get_client(), kind)

    cluster = start(3)
    connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        offer(client, kind, make(1))
        cluster.nodes[1].kill()
        with pytest.raises((moorings.Unavailable, moorings.Expelled)):
            client.submit(read, workers=["left"], pure=False).result(SECONDS)
        cluster.nodes[1].restart(repaired=False)
        client.submit(read, workers=["left"], pure=False).result(SECONDS)
        assert client.submit(lambda: is_right(get_worker().kept, 1), workers=["left"]).result()


def test_dask_in_threads_passes_on_a_handle_that_cannot_be_saved(start, connect):
    cluster = start(2, carry_limit=MB, expel_after=2)
    user = connect(cluster.nodes[0])
    with Client(n_workers=2, processes=False, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with pass_on(make(1)) as handle, no_backup(cluster, user):
            data = client.scatter(handle, workers=[0])
            assert client.submit(is_right, data, 1, workers=[1]).result(SECONDS)
        assert is_right(data.result(SECONDS), 1)


def test_a_late_handle_cannot_be_iterated_over(a):
    moorings.dask._plugins.install(a.address)
    ticket = a.dumps(a.put(np.array(3.5)), reusable=True)
    late = moorings.dask._pickles.LateHandle(moorings.Unavailable("away"), ticket, None)
    assert str(late) == "3.5"
    with pytest.raises(TypeError):
        sum(late)
    late.drop()


def scatter_while_away(cluster, client, user, backup, seeds, direct=None):
    cluster.nodes[2].kill()
    handles = [user.put(noise(SIZE, seed), to=backup) for seed in seeds]
    return client.scatter(handles, workers=["left"], direct=direct)


def test_asking_again_for_several_results_leaves_nothing(start, connect):
    cluster = start(4)
    backup, user = connect(cluster.nodes[1]), connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(2, 3)) as client:
        data = scatter_while_away(cluster, client, user, backup, range(4))
        cluster.nodes[2].restart(repaired=False)
        assert client.submit(is_right, data[0], 0, workers=["left"]).result(SECONDS)
        cluster.nodes[3].kill()
        used = client.submit(lambda its: all(map(is_right, its, range(4))), data, workers=["right"])
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[3].restart(repaired=False)
        assert used.result(SECONDS)
        del data, used
        await_empty(user)


@pytest.mark.parametrize("direct", [False, True], ids=["by the scheduler", "direct"])
def test_a_worker_that_is_killed_while_its_node_is_away_leaves_nothing(start, connect, direct):
    cluster = start(4)
    backup, user = connect(cluster.nodes[1]), connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(2, 3)) as client:
        data = scatter_while_away(cluster, client, user, backup, [1], direct)
        left = address_of(client, "left")
        os.kill(client.run(os.getpid, workers=[left])[left], signal.SIGKILL)
        cluster.nodes[2].restart(repaired=False)
        del data
        await_empty(user)


@pytest.mark.parametrize("direct", [False, True], ids=["by the scheduler", "direct"])
def test_scattered_data_outlasts_the_rest_of_its_batch_while_its_node_is_away(
    start, connect, direct
):
    cluster = start(4, carry_limit=1)
    backup, user = connect(cluster.nodes[1]), connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(2, 3)) as client:
        unwanted, wanted = scatter_while_away(cluster, client, user, backup, [1, 2], direct)
        del unwanted
        eventually(lambda: len(client.cluster.scheduler.tasks) == 1)
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[2].restart(repaired=False)
        assert client.submit(is_right, wanted, 2, workers=["left"]).result(SECONDS)
        del wanted
        await_empty(user)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_handle_in_an_exception_that_is_raised_while_no_backup_can_be_made(
    start, connect, tmp_path, is_async
):
    def fail(handle):
        get_worker().kept = pass_on(handle)
        (tmp_path / "fetched").touch()
        eventually((tmp_path / "go").exists, SECONDS)
        (tmp_path / "raised").touch()
        raise KeyError(handle)

    async def fail_on_the_loop(handle):
        await asyncio.to_thread(fail, handle)

    cluster = start(2, carry_limit=MB, expel_after=2)
    user = connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(0, 0)) as client, make(1) as handle:
        failed = client.submit(fail_on_the_loop if is_async else fail, handle)
        eventually((tmp_path / "fetched").exists, SECONDS)
        with no_backup(cluster, user):
            (tmp_path / "go").touch()
            eventually((tmp_path / "raised").exists, SECONDS)
            # The task may wait for the fault to pass, but its worker must not.
            with contextlib.suppress(TimeoutError):
                wait(failed, 2 * SETTLE_SECONDS)
            assert len(client.run(os.getpid)) == 2
        assert type(error := failed.exception(SECONDS)) is KeyError
        assert is_right(error.args[0], 1)


def test_a_lost_handle_has_no_truth_or_text_and_may_be_in_an_exception(start, connect):
    def fail(handle):
        raise ValueError(handle)

    connect(start(2).nodes[0])
    lost = moorings.dask.LostHandle(moorings.Expelled("its node has restarted"))
    for convert in (bool, str, complex, "{}".format):
        with pytest.raises(moorings.Expelled):
            convert(lost)
    with Client(n_workers=1, processes=False, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        assert type(client.submit(fail, lost, pure=False).exception(SECONDS)) is ValueError


def test_a_handle_whose_element_has_no_text_may_be_in_an_exception(start, connect):
    def fail(handle):
        raise ValueError(handle)

    def fail_and_drop():
        with moorings.current_worker().put(np.array(0.0)) as handle:
            fail(handle)

    cluster = start(3)
    a = connect(cluster.nodes[0])
    handles = [a.put(each) for each in (np.ma.masked_all(()), np.zeros((), "i4,f8"))]
    with dask_on(cluster) as client:
        futures = [client.submit(fail_and_drop), *client.map(fail, handles)]
        assert [type(each.exception(SECONDS)) for each in futures] == [ValueError] * 3
        assert client.submit(str, handle := a.put(np.array(1.5))).result(SECONDS) == "1.5"
        assert set(client.run(str, handle).values()) == {"1.5"}
        del futures, handles, handle
        # Dask leaves each exception that it has unpickled in a cycle with its traceback.
        eventually(lambda: gc.collect() >= 0 and a.stats()["values"] == 0)
        await_empty(a)


def test_a_carried_handle_that_dask_has_pickled_lets_go_when_it_is_dropped(start, connect):
    user = connect(start(2, carry_limit=MB).nodes[0])
    with Client(n_workers=0, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with pass_on(make(1)) as handle:
            offer(client, "queue", handle)
        assert is_right(ask(client, "queue"), 1)
        await_empty(user)


def test_more_carried_handles_than_a_worker_may_carry_pass_through_a_task(start, connect):
    cluster = start(3, carry_limit=MB)
    user = connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        made = client.map(lambda seed: pass_on(make(seed)), range(30))
        gathered = client.submit(list, made, workers=["right"])
        assert all(map(is_right, gathered.result(SECONDS), range(30)))
        del made, gathered
        await_empty(user)


def cannot_be_saved(worker):
    try:
        worker.cancel(worker.dumps(worker.put(1), reusable=True))
    except moorings.NotSaved:
        return True
    return False


def test_a_dropped_handle_is_refused_when_it_is_scattered_or_published(client, a):
    (handle := make(1)).drop()
    for direct in (False, True):
        with pytest.raises(TypeError):
            client.scatter([handle], direct=direct)
    with pytest.raises(TypeError):
        client.publish_dataset(sst=handle)


def test_a_request_that_cannot_be_pickled_leaves_nothing(client, a):
    for direct in (False, True):
        with make(1) as handle, pytest.raises(TypeError):
            client.scatter([handle, threading.Lock()], ["left"], direct=direct)
    with make(2) as handle, pytest.raises(TypeError):
        client.publish_dataset(sst=handle, lock=threading.Lock())


def tiles(seed, go=None):
    if go:
        go.wait()
    return in_an_array(*range(seed, seed + 4)).reshape(2, 2)


def shards_on_disk(dask_worker):
    runs = dask_worker.plugins["shuffle"].shuffle_runs._runs
    return sum(run._disk_buffer.bytes_written for run in runs)


def half_done_shuffle(client, go):
    early = client.submit(tiles, 0, workers=["left"], allow_other_workers=True)
    late = client.submit(tiles, 4, go, workers=["right"])
    blocks = [dask.array.from_delayed(dask.delayed(it), (2, 2), object) for it in (early, late)]
    future = client.compute(dask.array.concatenate(blocks).rechunk((4, 1), method="p2p"))
    del early, late, blocks
    eventually(lambda: any(client.run(shards_on_disk).values()), SECONDS)
    time.sleep(SETTLE_SECONDS)
    return future


def test_a_shuffle_holds_its_handles_and_leaves_nothing(client, a):
    future = half_done_shuffle(client, go := Event())
    go.set()
    assert all(map(is_right, future.result(SECONDS).flat, range(8)))


def test_a_nodes_restart_in_a_shuffle_loses_nothing(cluster, a):
    with dask_on(cluster) as client:
        future = half_done_shuffle(client, go := Event())
        cluster.nodes[1].restart(repaired=False)
        time.sleep(SETTLE_SECONDS)
        go.set()
        assert all(map(is_right, future.result(SECONDS).flat, range(8)))


class WaitsToBeWritten:
    """Its first load on a receiver of shards lasts until the test says so."""

    def __init__(self, folder, is_load=False):
        self.folder = folder
        if is_load and not (folder / "received").exists():
            (folder / "received").touch()
            eventually((folder / "restarted").exists, SECONDS)

    def __reduce__(self):
        is_shard = sys._getframe(1).f_globals["__name__"] == "distributed.shuffle._core"
        return WaitsToBeWritten, (self.folder, is_shard)


def test_a_nodes_restart_before_a_shard_is_written_loses_nothing(cluster, a, tmp_path):
    def tile(seed):
        cells = np.empty((1, 2), object)
        cells[0, 0], cells[0, 1] = Opaque([make(seed), WaitsToBeWritten(tmp_path)]), 0
        return cells

    with dask_on(cluster, hosts=(1, 1)) as client:
        first = client.submit(tile, 0)
        plain = dask.array.from_array(np.zeros((1, 2), object), chunks=(1, 2))
        block = dask.array.from_delayed(dask.delayed(first), (1, 2), object)
        future = client.compute(
            dask.array.concatenate([block, plain]).rechunk((2, 1), method="p2p")
        )
        del first, block
        eventually((tmp_path / "received").exists, SECONDS)
        cluster.nodes[1].restart(repaired=False)
        (tmp_path / "restarted").touch()
        assert is_right(future.result(SECONDS)[0, 0].handle[0], 0)


@pytest.mark.parametrize("end", ["cancelled", "killed"])
def test_an_abandoned_shuffle_leaves_nothing(cluster, a, end):
    with dask_on(cluster) as client:
        future = half_done_shuffle(client, go := Event())
        if end == "killed":
            kill(client, "left")
        else:
            future.cancel()
        go.set()
        if end == "killed":
            assert all(map(is_right, future.result(SECONDS).flat, range(8)))
        del future
        await_empty(a)


def test_an_output_of_a_shuffle_can_be_computed_twice(client, a):
    blocks = [dask.array.from_delayed(dask.delayed(tiles)(i), (2, 2), object) for i in (0, 4)]
    columns = dask.array.concatenate(blocks).rechunk((4, 1), method="p2p")
    graph, first = dict(columns.dask), (columns.name, 0, 0)
    # This keeps the barrier in memory, as an output that waits for a busy worker would.
    wait(barriers := client.get(graph, [key for key in graph if "barrier" in str(key)], sync=False))
    for _ in range(2):
        assert all(map(is_right, client.get(graph, first).flat, range(0, 8, 2)))
        eventually(lambda: client.cluster.scheduler.tasks.get(first) is None)
        time.sleep(SETTLE_SECONDS)
    del barriers


def test_a_finished_shuffle_holds_nothing_though_dask_remembers_it(client, a):
    blocks = [dask.array.from_delayed(dask.delayed(tiles)(i), (2, 2), object) for i in (0, 4)]
    columns = dask.array.concatenate(blocks).rechunk((4, 1), method="p2p")
    zeros = columns.map_blocks(lambda cells: np.zeros(cells.shape), dtype=float).persist()
    wait(zeros, SECONDS)
    assert any("barrier" in str(key) for key in list(client.cluster.scheduler.tasks))
    await_empty(a)


def test_a_shuffle_goes_on_without_the_schedulers_node(start, connect):
    cluster = start(3, expel_after=2)
    connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        cluster.nodes[0].kill()
        blocks = [dask.array.from_delayed(dask.delayed(tiles)(i), (2, 2), object) for i in (0, 4)]
        columns = dask.array.concatenate(blocks).rechunk((4, 1), method="p2p")
        firsts = columns.map_blocks(np.vectorize(lambda it: it.fetch()[0]), meta=np.empty((0, 0)))
        assert list(client.compute(firsts).result(SECONDS).flat) == [
            noise(SIZE, i)[0] for i in range(8)
        ]


def test_a_shuffle_outlives_its_workers_node_once_the_schedulers_is_back(start, connect):
    cluster = start(4, carry_limit=1, expel_after=2)
    connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        user = connect(cluster.nodes[3])
        cluster.nodes[0].kill()
        future = half_done_shuffle(client, go := Event())
        cluster.nodes[0].restart(repaired=False)
        eventually(lambda: client.cluster.scheduler.plugins["moorings"].tickets.wanted, SECONDS)
        time.sleep(2 * SETTLE_SECONDS)
        cluster.nodes[1].restart(repaired=False)
        time.sleep(SETTLE_SECONDS)
        go.set()
        assert all(map(is_right, future.result(SECONDS).flat, range(8)))
        del future
        await_empty(user)


def test_a_cancelled_shuffle_in_memory_leaves_nothing(cluster, a):
    with dask.config.set({"distributed.p2p.storage.disk": False}), dask_on(cluster) as client:
        half_done_shuffle(client, go := Event()).cancel()
        go.set()
        await_empty(a)


def test_a_nodes_restart_in_a_shuffle_in_memory_loses_nothing(start, connect):
    cluster = start(3, carry_limit=1)
    connect(cluster.nodes[0])
    with dask.config.set({"distributed.p2p.storage.disk": False}), dask_on(cluster) as client:
        future = half_done_shuffle(client, go := Event())
        eventually(lambda: all(client.run(shards_on_disk).values()), SECONDS)
        cluster.nodes[1].restart(repaired=False)
        time.sleep(SETTLE_SECONDS)
        go.set()
        assert all(map(is_right, future.result(SECONDS).flat, range(8)))


def test_a_shuffle_of_carried_handles_outlasts_the_loss_of_their_backup(start, connect, tmp_path):
    def carried(seed):
        cells = tiles(seed)
        for handle in cells.flat:
            handle.fetch()
        (tmp_path / f"made-{seed}").touch()
        eventually((tmp_path / "go").exists, SECONDS)
        return cells

    cluster = start(2, carry_limit=MB, expel_after=2)
    connect(cluster.nodes[0])
    with dask_on(cluster, hosts=(0, 0)) as client:
        blocks = [dask.array.from_delayed(dask.delayed(carried)(i), (2, 2), object) for i in (0, 4)]
        future = client.compute(dask.array.concatenate(blocks).rechunk((4, 1), method="p2p"))
        eventually(lambda: len(list(tmp_path.glob("made-*"))) == 2, SECONDS)
        cluster.nodes[1].kill()
        time.sleep(5)
        (tmp_path / "go").touch()
        with contextlib.suppress(TimeoutError):
            wait(future, 8)
        cluster.nodes[1].restart(repaired=False)
        assert all(map(is_right, future.result(SECONDS).flat, range(8)))


class WaitsInAShard:
    """Its first load from what that module has pickled lasts until the test says so."""

    def __init__(self, folder, module, is_load=False):
        self.folder, self.module = folder, module
        if is_load and not (folder / "loading").exists():
            (folder / "loading").touch()
            eventually((folder / "killed").exists, SECONDS)

    def __reduce__(self):
        is_shard = sys._getframe(1).f_globals["__name__"] == f"distributed.shuffle.{self.module}"
        return WaitsInAShard, (self.folder, self.module, is_shard)


@pytest.mark.parametrize(
    ("module", "disk"),
    [("_core", True), ("_pickle", True), ("_pickle", False)],
    ids=["received", "read from disk", "read from memory"],
)
def test_a_shard_waits_for_its_receivers_node(start, connect, tmp_path, module, disk):
    def tile():
        cells = np.empty((1, 2), object)
        cells[0, 0], cells[0, 1] = Opaque([WaitsInAShard(tmp_path, module), make(0)]), 0
        return cells

    cluster = start(3, carry_limit=1)
    user = connect(cluster.nodes[0])
    with (
        dask.config.set({"distributed.p2p.storage.disk": disk}),
        dask_on(cluster, (1, 1)) as client,
    ):
        block = dask.array.from_delayed(dask.delayed(tile)(), (1, 2), object)
        plain = dask.array.from_array(np.zeros((1, 2), object), chunks=(1, 2))
        columns = dask.array.concatenate([block, plain]).rechunk((2, 1), method="p2p")
        future = client.compute(columns)
        eventually((tmp_path / "loading").exists, SECONDS)
        cluster.nodes[1].kill()
        (tmp_path / "killed").touch()
        time.sleep(2)
        cluster.nodes[1].restart(repaired=False)
        assert is_right(future.result(SECONDS)[0, 0].handle[1], 0)
        del future
        await_empty(user)


class KillsAShuffleOnce:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        is_shard = sys._getframe(1).f_globals["__name__"].startswith("distributed.shuffle.")
        if is_shard and not self.path.exists():
            self.path.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return KillsAShuffleOnce, (self.path,)


def test_a_worker_that_is_killed_as_it_pickles_a_shard_leaves_nothing(start, connect, tmp_path):
    def tile(seed):
        cells = np.empty((1, 2), object)
        cells[0, 0], cells[0, 1] = Opaque([make(seed), KillsAShuffleOnce(tmp_path / "died")]), 0
        return cells

    cluster = start(3)
    user = connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        blocks = [dask.array.from_delayed(dask.delayed(tile)(i), (1, 2), object) for i in (0, 1)]
        wait(client.compute(dask.array.concatenate(blocks).rechunk((2, 1), method="p2p")), SECONDS)
        (tmp_path / "died").stat()
        await_empty(user)


def test_a_shuffles_worker_that_is_killed_while_the_schedulers_node_is_down_leaves_nothing(
    start, connect, tmp_path
):
    def die_once_it_has_a_ticket(frame, _event, _argument):
        if frame.f_code.co_name == "hold" and frame.f_locals.get("ticket"):
            with contextlib.suppress(FileExistsError):
                (tmp_path / "died").touch(exist_ok=False)
                os.kill(os.getpid(), signal.SIGKILL)

    cluster = start(3, expel_after=2)
    connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        user = connect(cluster.nodes[1])
        cluster.nodes[0].kill()
        client.run(sys.setprofile, die_once_it_has_a_ticket)
        blocks = [dask.array.from_delayed(dask.delayed(tiles)(i), (2, 2), object) for i in (0, 4)]
        columns = dask.array.concatenate(blocks).rechunk((4, 1), method="p2p")
        zeros = columns.map_blocks(lambda cells: np.zeros(cells.shape), dtype=float)
        client.compute(zeros).result(SECONDS)
        (tmp_path / "died").stat()
        cluster.nodes[0].restart(repaired=False)
        await_empty(user)


def test_an_answer_to_run_outlives_its_worker(client, a):
    left = address_of(client, "left")
    answers = client.run(lambda: Opaque([KillsItsSender(), make(1)]), workers=[left])
    assert is_right(answers[left].handle[1], 1)


def test_an_answer_to_run_outlives_the_schedulers_node(cluster, connect, a, tmp_path):
    def answer(dask_worker):
        if dask_worker.name == "left":
            return [make(1), Touches(tmp_path / "answered")]
        eventually((tmp_path / "restarted").exists, SECONDS)

    with dask_on(cluster) as client, ThreadPoolExecutor() as threads:
        left = address_of(client, "left")
        answers = threads.submit(client.run, answer)
        eventually((tmp_path / "answered").exists, SECONDS)
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[0].restart(repaired=False)
        user = connect(cluster.nodes[0])
        time.sleep(SETTLE_SECONDS)
        (tmp_path / "restarted").touch()
        with answers.result(SECONDS)[left][0] as handle:
            assert is_right(handle, 1)
        await_empty(user)


class Touches:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        self.path.touch()
        return tuple, ()


def test_an_answer_to_run_that_cannot_be_read_leaves_nothing(client, a):
    with pytest.raises(TypeError):
        client.run(lambda: [threading.Lock(), make(1)])


def test_a_worker_with_a_contact_address_lets_go_of_its_answer_to_run(cluster, a):
    port = free_port()
    with dask_on(cluster, worker_port=port, contact_address=f"tcp://localhost:{port}") as client:
        for handle in client.run(make, 1).values():
            with handle:
                assert is_right(handle, 1)
        await_empty(a)


@pytest.mark.filterwarnings("error:Sending large graph")
def test_a_submit_that_raises_a_warning_leaves_nothing(start, connect):
    user = connect(start(2).nodes[0])
    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with user.put(bytes(800_000)) as handle, pytest.raises(UserWarning, match="large graph"):
            client.submit(max, handle, bytes(16_000_000))
    time.sleep(SETTLE_SECONDS + 2)
    assert user.stats()["values"] == 0
