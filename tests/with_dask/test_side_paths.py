"""Handles that Dask moves by other paths than a task's arguments and result."""

import gc
import os
import subprocess
import sys
import threading
import time

import dask.array
import dask.bag
import dask.dataframe
import distributed
import numpy as np
import pandas as pd
import pytest
from distributed import Event

import moorings
import moorings.dask
from support import (
    RECLAIM_SECONDS,
    SETTLE_SECONDS,
    WrongAnswer,
    await_empty,
    await_stats,
    demand,
    eventually,
    noise,
)
from support.faults import declare_dead
from support.open_bugs import (
    demand_empty,
    let_loose_values_go,
    must_not_raise,
    publish_on,
    run_apart,
)
from with_dask.scenes import (
    SECONDS,
    SIZE,
    Opaque,
    address_of,
    dask_on,
    is_right,
    kill,
    make,
    stall_the_scheduler,
    with_a_class_of_its_own,
)

FREED = moorings.HandleExpired, moorings.HandleDropped


@pytest.fixture
def client(cluster, a):
    with dask_on(cluster) as client:
        yield client


@pytest.mark.slow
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
    await_empty(a)


@pytest.mark.slow
def test_a_disk_shuffle_frees_the_values_that_nobody_reads(cluster, a):
    with dask_on(cluster) as client:
        client.retire_workers([address_of(client, "right")], close_workers=True)
        days = dask.bag.from_sequence(range(16), npartitions=4).map(lambda day: (day, make(day)))
        groups = days.groupby(lambda it: it[0] % 4, shuffle="disk")
        assert groups.map(lambda group: len(group[1])).take(1) == (4,)
    demand_empty(a)


@pytest.mark.slow
def test_a_dataframes_disk_shuffle_lets_go_once_its_result_is_made(client, a):
    def days(first):
        return pd.DataFrame([{"day": day, "sst": make(day)} for day in range(first, first + 4)])

    def check(table):
        return pd.Series(map(is_right, table.sst, table.day), dtype=bool)

    table = dask.dataframe.from_map(days, [0, 4, 8], meta={"day": int, "sst": object})
    shuffled = table.shuffle("day", shuffle_method="disk")
    future = client.compute(shuffled.map_partitions(check, meta=(None, bool)), workers=["left"])
    assert list(future.result(SECONDS)) == [True] * 12
    await_empty(a)


@pytest.mark.slow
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
        assert is_right(error.args[0], 1)
    error.args[0].drop()
    client.unpublish_dataset("run")
    await_collected(a)


def await_collected(worker):
    """Dask keeps the exceptions that it has raised in cycles."""
    eventually(lambda: gc.collect() >= 0 and not worker.stats()["values"], RECLAIM_SECONDS)


@pytest.mark.slow
def test_only_the_last_exception_of_a_retried_task_is_held_and_it_outlives_its_worker(client, a):
    def diverge():
        raise KeyError(make(1))

    failed = client.submit(diverge, retries=2, workers=["left"])
    client.publish_dataset(run=client.submit(len, failed, key="run"))
    del failed
    eventually(lambda: client.cluster.scheduler.tasks["run"].state == "erred", SECONDS)
    client.run(lambda: moorings.dask._pickles.own_worker().flush())
    kill(client, "left")
    eventually(lambda: gc.collect() >= 0 and a.stats()["values"] <= 1, RECLAIM_SECONDS)
    time.sleep(2 * SETTLE_SECONDS)
    assert is_right(client.get_dataset("run").exception(SECONDS).args[0], 1)
    client.unpublish_dataset("run")
    await_collected(a)


class SlowToLoad:
    def __reduce__(self):
        return collect_and_settle, ()


def collect_and_settle():
    gc.collect()
    time.sleep(SETTLE_SECONDS)


@pytest.mark.slow
@pytest.mark.parametrize("call", ["run", "run_on_scheduler"])
def test_the_exception_of_run_holds_its_handle_until_it_is_read(client, a, call, monkeypatch):
    def diverge():
        raise KeyError(SlowToLoad(), make(1))

    # pytest would keep the scheduler's record of it, and with that the exception.
    monkeypatch.setattr(distributed.worker.logger, "disabled", True)
    with pytest.raises(KeyError) as raised:
        getattr(client, call)(diverge)
    assert is_right(raised.value.args[1], 1)
    del raised
    await_collected(a)


class Depths(distributed.WorkerPlugin):
    name = "depths"

    def __init__(self, handle):
        self.handle = handle


@pytest.mark.slow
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
    client.unregister_worker_plugin("depths")
    await_empty(a)


@pytest.mark.slow
def test_a_plugin_that_is_replaced_or_not_taken_holds_nothing(client, a):
    for seed, is_idempotent in enumerate([False, False, True]):
        with a.put(noise(SIZE, seed)) as handle:
            (plugin := Depths(handle)).idempotent = is_idempotent
            client.register_plugin(plugin)
    await_stats(a, values=1)
    client.restart()
    depths = client.run(lambda dask_worker: is_right(dask_worker.plugins["depths"].handle, 1))
    assert list(depths.values()) == [True, True]


class Reader:
    def is_right(self, handle):
        return is_right(handle, 1)


@pytest.mark.slow
def test_the_argument_of_an_actors_call_may_be_dropped_at_once(client, a):
    actor = client.submit(Reader, actor=True).result(SECONDS)
    is_dropped = threading.Event()
    with a.put(noise(SIZE, 1)) as handle:
        assert actor.is_right(handle).result(SECONDS)
        client.loop.add_callback(is_dropped.wait, SECONDS)
        future = actor.is_right(handle)
    is_dropped.set()
    with must_not_raise(TimeoutError, *FREED):
        assert future.result(SECONDS)
    with pytest.raises(moorings.HandleDropped):
        actor.is_right(handle)
    await_empty(a)


@pytest.mark.slow
def test_an_actors_call_whose_argument_cannot_be_held_raises_why(start, connect):
    cluster = start(2, expel_after=3)
    handle = connect(cluster.nodes[0]).put(noise(SIZE, 1))
    with dask_on(cluster, (0, 0)) as client:
        actor = client.submit(Reader, actor=True).result(SECONDS)
        cluster.nodes[1].kill()
        declare_dead(cluster.nodes[1].id, cluster.nodes[0])
        with pytest.raises(moorings.NotSaved):
            actor.is_right(handle).result(SECONDS)


def take_tiles(first, go=None):
    if go:
        go.wait()
    worker, block = moorings.current_worker(), np.empty(4, object)
    for place in range(4):
        block[place] = worker.lookup(f"tile/{first + place}")
    return block.reshape(2, 2)


@pytest.mark.slow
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
        del future
        await_stats(publisher, values=8)


@pytest.mark.slow
def test_a_dataframes_column_of_handles_does_not_turn_into_text(client, a):
    table = pd.DataFrame({"day": range(4), "sst": [a.put(noise(SIZE, day)) for day in range(4)]})
    assert list(dask.dataframe.from_pandas(table, npartitions=2).compute().sst) == list(table.sst)
    del table
    await_collected(a)


@pytest.mark.slow
def test_handles_stay_handles_wherever_they_are_in_a_table_and_text_is_still_converted(client, a):
    handle = a.put(noise(SIZE, 1))
    columns = {"sea": list("nsew"), "late": [None, handle] * 2, "deep": [[handle]] * 4}
    table = pd.DataFrame(columns, dtype=object)
    for lazy in (
        dask.dataframe.from_pandas(table, npartitions=2),
        dask.dataframe.from_delayed([dask.delayed(table)], meta=table[:0]),
    ):
        assert list(lazy.late.compute()) == columns["late"]
        twice = dask.dataframe.concat([lazy, lazy])
        back = twice.shuffle("sea", shuffle_method="tasks").dropna().compute()
        assert back.sea.dtype == "string"
        assert (list(back.late), list(back.deep)) == ([handle] * 4, [[handle]] * 4)


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1425")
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


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 56")
def test_in_threads_a_handle_that_both_ends_had_is_dropped_like_any_other(a):
    with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        moorings.dask.attach(client)
        made = client.submit(lambda: Opaque((threading.Lock(), make(1))))
        handle = made.result(SECONDS).handle[1]
    handle.drop()
    demand(handle.dropped, "the drop did nothing")


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1120")
def test_the_dropped_handle_of_a_scripts_class_lets_go_once_its_task_has(start, connect):
    user, running = with_a_class_of_its_own(start, connect, "client.restart(); print()")
    with running as process:
        try:
            assert [process.stdout.readline() for _ in range(2)] == ["4000\n", "\n"]
            demand_empty(user)
        finally:
            process.communicate("\n", SECONDS)


ENDING = """
import os, signal, sys, dask.bag, distributed, moorings.dask

class Depths(distributed.WorkerPlugin):
    pass

worker = moorings.connect(sys.argv[1])
client = distributed.Client(processes=False, n_workers=1, dashboard_address="127.0.0.1:0")
moorings.dask.attach(client)
if sys.argv[2] == "killed with a plugin":
    (plugin := Depths()).handle = worker.put(bytes(100_000))
    client.register_plugin(plugin)
    print("done", flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
days = dask.bag.range(100, 100).map(lambda _: moorings.current_worker().put(bytes(100_000)))
assert days.groupby(lambda _: 0, npartitions=1, shuffle="disk").count().compute() == 1
client.close()
print("done", flush=True)
os._exit(0)
"""


@pytest.mark.slow
@pytest.mark.parametrize("how", ["killed with a plugin", "closed after a disk shuffle"])
def test_a_scheduler_that_ends_leaves_no_ticket(cluster, a, how):
    assert run_apart(ENDING, cluster.nodes[0].address, how)[1] == "done\n"
    await_empty(a)


class PutsAsItIsPickled(Depths):
    def __getstate__(self):
        return {"handle": make(1) if self.handle is None else self.handle}


@pytest.mark.slow
def test_what_an_argument_puts_as_it_is_pickled_outlasts_a_slow_scheduler(client, a):
    stall_the_scheduler(client)
    future = client.submit(lambda it: is_right(it.handle, 1), PutsAsItIsPickled(None), pure=False)
    assert future.result(SECONDS)
    del future
    await_empty(a)


@pytest.mark.slow
def test_a_plugin_holds_what_it_puts_as_it_is_pickled(client, a):
    client.register_plugin(PutsAsItIsPickled(None))
    client.restart()
    depths = client.run(lambda dask_worker: is_right(dask_worker.plugins["depths"].handle, 1))
    assert list(depths.values()) == [True, True]
    client.unregister_worker_plugin("depths")
    await_empty(a)


class PutsEachTime:
    def __getstate__(self):
        return {"first": SlowToLoad(), "handle": make(1)}


@pytest.mark.slow
def test_what_an_argument_puts_on_the_scheduler_outlasts_a_slow_worker(client, a):
    with must_not_raise(*FREED):
        assert client.submit(lambda it: is_right(it.handle, 1), PutsEachTime(), pure=False).result()
    await_empty(a)


@pytest.mark.slow
def test_a_task_that_ends_before_fire_and_forget_lets_go_of_its_argument(client, a):
    futures = [client.submit(is_right, make(1), 1), client.submit(lambda _: 1 / 0, make(2))]
    kept = client.submit(is_right, make(3), 3)
    distributed.wait([*futures, kept], SECONDS)
    distributed.fire_and_forget([*futures, kept])
    del futures
    await_stats(a, values=1)
    assert kept.result(SECONDS)
    del kept
    await_empty(a)


@pytest.mark.slow
def test_an_argument_may_wait_for_the_scheduler_for_longer_than_the_ticket_ttl(start, connect):
    cluster = start(3, memory="64MiB", ticket_ttl=0.2)
    worker = connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        stall_the_scheduler(client)
        future = client.submit(is_right, make(1), 1)
        with must_not_raise(*FREED):
            assert future.result(SECONDS)
        del future
        await_empty(worker)


KILLED_AFTER_SUBMIT = """
import os, sys, threading, time
import distributed, moorings, moorings.dask

worker = moorings.connect(sys.argv[1])
client = distributed.Client(sys.argv[2])
moorings.dask.attach(client)
is_held = threading.Event()
client.loop.add_callback(lambda: (is_held.set(), time.sleep(60)))
is_held.wait()
client.submit(repr, worker.put(bytes(100_000)))
os._exit(0)
"""


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3893")
def test_a_client_that_dies_as_it_submits_leaves_no_value(cluster, client, a):
    run_apart(KILLED_AFTER_SUBMIT, cluster.nodes[0].address, client.scheduler.address)
    demand_empty(a)


# A container that has been fetched is carried, but Dask must still hold what is inside it.


@pytest.fixture
def user(start, connect):
    cluster = start(3)
    return cluster, connect(cluster.nodes[0])


@pytest.fixture
def users_client(user):
    cluster, worker = user
    with dask_on(cluster) as client:
        yield client
        await_empty(worker)


def fetched_container(seed):
    container = moorings.current_worker().put({"sst": make(seed)})
    container.fetch()
    assert container.carried
    return container


def has_its_contents(container, seed):
    return is_right(container.fetch()["sst"], seed)


def test_a_fetched_container_may_be_dropped_as_soon_as_it_is_submitted(users_client):
    stall_the_scheduler(users_client)
    with fetched_container(1) as container:
        future = users_client.submit(has_its_contents, container, 1)
    assert future.result(SECONDS)


def test_a_published_dataset_holds_the_contents_of_a_fetched_container(users_client):
    with fetched_container(1) as container:
        users_client.publish_dataset(state=container)
    time.sleep(SETTLE_SECONDS)
    assert has_its_contents(users_client.get_dataset("state"), 1)
    users_client.unpublish_dataset("state")


def test_a_fetched_container_is_returned_by_run_with_its_contents(users_client):
    containers = users_client.run(fetched_container, 1).values()
    assert [has_its_contents(each, 1) for each in containers] == [True, True]


def test_a_shuffle_holds_the_contents_of_fetched_containers(users_client):
    def block(first):
        array = np.empty(4, object)
        array[:] = [fetched_container(seed) for seed in range(first, first + 4)]
        return array.reshape(2, 2)

    def late_block(first, go):
        go.wait()
        return block(first)

    go = Event()
    blocks = dask.delayed(block)(0), dask.delayed(late_block)(4, go)
    rows = dask.array.concatenate([dask.array.from_delayed(b, (2, 2), object) for b in blocks])
    columns = users_client.compute(rows.rechunk((4, 1), method="p2p"))
    time.sleep(3 * SETTLE_SECONDS)
    go.set()
    assert all(map(has_its_contents, columns.result(SECONDS).flat, range(8)))


# Bug 3706: an actor gets another value's handle.

ACTOR_ARGUMENTS = """
import sys, numpy as np, moorings, moorings.dask
from distributed import Client

class State:
    def __getstate__(self):
        return vars(self) or {"fields": list(map(moorings.current_worker().lookup, "uvwtspqr"))}

class Model:
    def read(self, state):
        return [int(field.fetch()[0]) for field in state.fields]

worker, state = moorings.connect(), State()
for number, name in enumerate("uvwtspqr"):
    worker.publish(name, worker.put(np.full(50_000, number)))
if sys.argv[1] == "keeps":
    vars(state).update(state.__getstate__())
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    model = client.submit(Model, actor=True).result()
    answers = [model.read(state).result() for _ in range(20)]
    print([answer for answer in answers if answer != list(range(8))])
"""


def test_an_actor_gets_the_handles_that_its_argument_makes(start, connect):
    node = start(2, memory="64MiB").nodes[0]
    settings = {"MOORINGS_NODE": node.address}
    words = [sys.executable, "-c", ACTOR_ARGUMENTS, "makes"]
    wrong = subprocess.check_output(words, env=os.environ | settings, text=True)
    demand(wrong == "[]\n", wrong.strip())
    worker = connect(node)
    for name in worker.published():
        worker.unpublish(name)
    await_empty(worker)


# Bug 3707: Dask frees what an argument puts as it is pickled.

ARGUMENT_THAT_PUTS = """
import sys, numpy as np, moorings, moorings.dask
from distributed import Client

class State:
    def __getstate__(self):
        return vars(self) or {"sst": moorings.current_worker().put(np.full(50_000, 7))}

worker, state = moorings.connect(), State()
if sys.argv[1] == "keeps":
    vars(state).update(state.__getstate__())
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    for _ in range(30):
        read = client.submit(lambda state: state.sst.fetch()[0], state, pure=False)
        if read.exception():
            break
    print(read.exception() or read.result())
"""


def test_a_task_holds_what_its_argument_puts(start, connect):
    node = start(2, memory="64MiB").nodes[0]
    settings = {"MOORINGS_NODE": node.address}
    words = [sys.executable, "-c", ARGUMENT_THAT_PUTS, "makes"]
    answer = subprocess.check_output(words, env=os.environ | settings, text=True)
    demand(answer == "7\n", answer.strip())
    await_empty(connect(node))
