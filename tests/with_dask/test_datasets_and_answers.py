"""Handles in datasets, queues, scatters and the answers to `run`."""

import functools
import gc
import os
import pickle
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from queue import Queue

import dask
import dask.array
import dask.dataframe
import distributed
import numpy as np
import pytest
from distributed import Client, get_client, get_worker, wait

import moorings
import moorings.dask
import moorings.dask._plugins
from support import SETTLE_SECONDS, await_empty, eventually, free_port
from with_dask.scenes import (
    SECONDS,
    KillsItsReceiver,
    KillsItsSender,
    Opaque,
    address_of,
    ask,
    dask_on,
    in_an_array,
    is_right,
    make,
    offer,
    pass_on,
    spill,
    stall_the_scheduler,
)
from with_dask.scenes import client as client
from with_dask.scenes import cluster as cluster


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
