"""Handles as the arguments and results of Dask's tasks."""

import copy
import functools
import gc
import os
import pickle
import signal
import sys
import threading
import time
import uuid
from dataclasses import dataclass

import cloudpickle
import dask
import dask.array
import dask.dataframe
import distributed
import numpy as np
import pandas as pd
import pytest
from dask.tokenize import tokenize
from distributed import Client, Event, fire_and_forget, wait

import moorings
import moorings.dask
import moorings.dask._plugins
from support import MB, SETTLE_SECONDS, await_empty, await_stats, eventually, noise, script
from support.faults import pause
from with_dask.scenes import (
    SECONDS,
    SIZE,
    KillsItsReceiver,
    KillsItsSender,
    Opaque,
    address_of,
    ask,
    dask_on,
    is_right,
    kill,
    make,
    offer,
    pass_on,
    stall_the_scheduler,
    with_a_class_of_its_own,
)
from with_dask.scenes import client as client
from with_dask.scenes import cluster as cluster


@dataclass
class Field:
    handle: moorings.Handle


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


def test_a_result_on_its_way_outlives_its_worker(client, a):
    future = client.submit(lambda: (KillsItsSender(), make(1)))
    assert is_right(future.result(SECONDS)[1], 1)


def test_a_result_that_is_sent_and_never_loaded_is_not_leaked(client, a):
    made = client.submit(lambda: (KillsItsReceiver(), make(1)), workers=["left"])
    stuck = client.submit(len, made, workers=["right"])
    first = address_of(client, "right")
    eventually(lambda: address_of(client, "right") != first, SECONDS)
    stuck.cancel()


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


@pytest.mark.filterwarnings("error:Sending large graph")
def test_a_submit_that_raises_a_warning_leaves_nothing(start, connect):
    user = connect(start(2).nodes[0])
    with Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        with user.put(bytes(800_000)) as handle, pytest.raises(UserWarning, match="large graph"):
            client.submit(max, handle, bytes(16_000_000))
    time.sleep(SETTLE_SECONDS + 2)
    assert user.stats()["values"] == 0
