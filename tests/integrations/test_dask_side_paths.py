"""Handles that Dask moves by other paths than a task's arguments and result."""

import contextlib
import gc
import threading

import dask.array
import dask.bag
import dask.dataframe
import distributed
import numpy as np
import pandas as pd
import pytest

import moorings
import moorings.dask
from integrations.test_dask import (
    SECONDS,
    SIZE,
    Opaque,
    address_of,
    dask_on,
    is_right,
    make,
    with_a_class_of_its_own,
)
from support import WrongAnswer, demand, eventually, noise
from support.faults import declare_dead
from support.open_bugs import demand_empty, let_loose_values_go, must_not_raise, publish_on

pytestmark = pytest.mark.slow

FREED = moorings.HandleExpired, moorings.HandleDropped


@pytest.fixture
def client(cluster, a):
    with dask_on(cluster) as client:
        yield client


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3105")
def test_a_retry_after_a_disk_shuffle_finds_its_values(client, a, tmp_path):
    def read(group):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            eventually((tmp_path / "fail").exists, SECONDS)
            raise OSError("a passing failure")
        return sum(is_right(handle, 1) for handle in group[1])

    def other_work():
        let_loose_values_go(moorings.current_worker())

    client.retire_workers([address_of(client, "right")], close_workers=True)
    days = dask.bag.from_sequence([1] * 4, npartitions=2).map(make)
    groups = days.groupby(lambda _: 0, npartitions=1, shuffle="disk")
    future = client.compute(groups.map(read), retries=1)
    eventually((tmp_path / "tried").exists, SECONDS)
    between = client.submit(other_work, key="between", priority=100)
    eventually(lambda: any(client.run(lambda dask_worker: len(dask_worker.state.ready)).values()))
    (tmp_path / "fail").touch()
    between.result(SECONDS)
    with must_not_raise(*FREED):
        assert future.result(SECONDS) == [4]


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3111")
def test_a_disk_shuffle_frees_the_values_that_nobody_reads(cluster, a):
    with dask_on(cluster) as client:
        client.retire_workers([address_of(client, "right")], close_workers=True)
        days = dask.bag.from_sequence(range(16), npartitions=4).map(lambda day: (day, make(day)))
        groups = days.groupby(lambda it: it[0] % 4, shuffle="disk")
        assert groups.map(lambda group: len(group[1])).take(1) == (4,)
    demand_empty(a)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3106")
def test_a_failed_future_holds_the_handle_in_its_exception(client, a):
    def diverge():
        raise KeyError(make(1))

    client.publish_dataset(run=client.submit(diverge, key="run"))
    eventually(lambda: client.cluster.scheduler.tasks["run"].state == "erred", SECONDS)
    # A Dask worker's thread keeps its last task's frames until it runs another.
    for name in "left", "right":
        client.submit(gc.collect, workers=[name], pure=False).result(SECONDS)
    let_loose_values_go(a)
    error = client.get_dataset("run").exception(SECONDS)
    with must_not_raise(*FREED):
        assert isinstance(error, moorings.Refused) or is_right(error.args[0], 1)


class Depths(distributed.WorkerPlugin):
    name = "depths"

    def __init__(self, handle):
        self.handle = handle


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3107")
def test_a_worker_plugin_holds_its_handle_for_the_workers_that_join_later(client, a):
    def read(dask_worker):
        return is_right(dask_worker.plugins["depths"].handle, 1)

    with a.put(noise(SIZE, 1)) as handle:
        client.register_plugin(Depths(handle))
    left = client.cluster.worker_spec["left"]
    client.cluster.scale(0)
    eventually(lambda: not client.cluster.workers, SECONDS)
    let_loose_values_go(a)
    client.cluster.worker_spec["later"] = left
    client.cluster.scale(1)
    client.wait_for_workers(1, SECONDS)
    with must_not_raise(*FREED):
        assert list(client.run(read).values()) == [True]


class Reader:
    def is_right(self, handle):
        return is_right(handle, 1)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3108")
def test_the_argument_of_an_actors_call_may_be_dropped_at_once(client, a):
    actor = client.submit(Reader, actor=True).result(SECONDS)
    is_dropped = threading.Event()
    with a.put(noise(SIZE, 1)) as handle:
        assert actor.is_right(handle).result(SECONDS)
        client.loop.add_callback(is_dropped.wait, SECONDS)
        future = actor.is_right(handle)
    is_dropped.set()
    with must_not_raise(TimeoutError, *FREED):
        assert future.result(5)


def take_tiles(first, go=None):
    if go:
        go.wait()
    worker, block = moorings.current_worker(), np.empty(4, object)
    for place in range(4):
        block[place] = worker.lookup(f"tile/{first + place}")
    return block.reshape(2, 2)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3109")
def test_a_shuffle_survives_restarts_of_nodes_that_keep_none_of_its_values(start, connect):
    def bytes_of_shards(dask_worker):
        runs = dask_worker.plugins["shuffle"].shuffle_runs._runs
        return sum(run._disk_buffer.bytes_written for run in runs)

    cluster = start(5, memory="64MiB")
    schedulers, left, right, *keepers = cluster.nodes
    for number in range(8):
        publish_on(*keepers, f"tile/{number}", noise(SIZE, number))
    publisher = connect(keepers[0])
    connect(schedulers)
    with dask_on(cluster) as client:
        schedulers.kill()
        go = distributed.Event()
        halves = [client.submit(take_tiles, 0, key="first", workers=["left"])]
        halves.append(client.submit(take_tiles, 4, go, workers=["right"]))
        blocks = [dask.array.from_delayed(dask.delayed(half), (2, 2), object) for half in halves]
        future = client.compute(dask.array.concatenate(blocks).rechunk((4, 1), method="p2p"))
        del halves, blocks
        eventually(lambda: any(client.run(bytes_of_shards).values()), SECONDS)
        eventually(lambda: client.cluster.scheduler.tasks["first"].state == "released", SECONDS)
        declare_dead(schedulers.id, keepers[0])
        for number in range(4):
            publisher.unpublish(f"tile/{number}")
        eventually(lambda: publisher.stats()["values"] == 12, SECONDS)
        # Dask chooses which of them has the shards.
        for node in left, right:
            node.restart(repaired=False)
        let_loose_values_go(keepers[0], held=8)  # The other four tiles, and their names.
        schedulers.restart(repaired=False)
        connect(schedulers)
        go.set()
        if error := future.exception(SECONDS):
            with must_not_raise(*FREED):
                raise error.__cause__ or error
        assert all(is_right(handle, seed) for seed, handle in enumerate(future.result().flat))


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3110")
def test_a_dataframes_column_of_handles_does_not_turn_into_text(client, a):
    table = pd.DataFrame({"day": range(4), "sst": [a.put(noise(SIZE, day)) for day in range(4)]})
    with contextlib.suppress(moorings.Refused):
        first, *_ = dask.dataframe.from_pandas(table, npartitions=2).compute().sst
        demand(isinstance(first, moorings.Handle), repr(first))


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1425")
def test_a_handle_in_a_results_list_outlives_the_worker_that_put_it(client):
    def connect_and_make():
        distributed.get_worker().users = moorings.connect()
        return [make(1)]

    def close_and_check(result):
        distributed.get_worker().users.close()
        return is_right(result[0], 1)

    made = client.submit(connect_and_make, workers=["left"])
    with must_not_raise(moorings.HandleDropped):
        assert client.submit(close_and_check, made, workers=["left"]).result(SECONDS)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 56")
def test_in_threads_a_handle_that_both_ends_had_is_dropped_like_any_other(a):
    with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(lambda: Opaque((threading.Lock(), make(1))))
        handle = made.result(SECONDS).handle[1]
    handle.drop()
    demand(handle.dropped, "the drop did nothing")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1120")
def test_the_dropped_handle_of_a_scripts_class_lets_go_once_its_task_has(start, connect):
    user, running = with_a_class_of_its_own(start, connect, "client.restart(); print()")
    with running as process:
        try:
            assert [process.stdout.readline() for _ in range(2)] == ["4000\n", "\n"]
            demand_empty(user)
        finally:
            process.communicate("\n", SECONDS)
