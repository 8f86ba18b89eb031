"""Dask passes handles on while a node, a keeper or a backup is away."""

import asyncio
import contextlib
import copy
import gc
import os
import pickle
import signal
import threading
import time

import distributed
import numpy as np
import pytest
from distributed import Client, Event, get_client, get_worker, wait

import moorings
import moorings.dask
import moorings.dask._plugins
from fetches.test_lost_values import Doomed
from support import MB, SETTLE_SECONDS, await_empty, eventually, noise
from support.faults import keepers, paused
from with_dask.scenes import (
    SECONDS,
    SIZE,
    address_of,
    ask,
    dask_on,
    is_right,
    make,
    offer,
    pass_on,
    spill,
    spill_everything_at_once,
)
from with_dask.scenes import cluster as cluster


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


def cannot_be_saved(worker):
    try:
        worker.cancel(worker.dumps(worker.put(1), reusable=True))
    except moorings.NotSaved:
        return True
    return False
