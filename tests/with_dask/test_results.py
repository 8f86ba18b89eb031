"""What becomes of the handles in a result, as Dask copies, spills or releases it."""

import copy
import gc
import os
import tempfile
import threading
import time
from types import SimpleNamespace

import distributed
import numpy as np
import pytest
from distributed import Client, get_worker, wait
from distributed.protocol import dask_deserialize, dask_serialize

import moorings
import moorings.dask
import moorings.dask._plugins
from support import MB, SETTLE_SECONDS, await_empty, eventually
from with_dask.scenes import (
    SECONDS,
    Opaque,
    address_of,
    dask_on,
    is_right,
    make,
    pass_on,
    spill,
    spill_everything_at_once,
)
from with_dask.scenes import client as client
from with_dask.scenes import cluster as cluster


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
