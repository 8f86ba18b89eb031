"""Handles in Dask's shuffles."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import dask
import dask.array
import dask.dataframe
import numpy as np
import pytest
from distributed import Event, wait

from support import MB, SETTLE_SECONDS, WrongAnswer, await_empty, demand, eventually, noise
from with_dask.scenes import SECONDS, SIZE, Opaque, dask_on, in_an_array, is_right, kill, make
from with_dask.scenes import client as client
from with_dask.scenes import cluster as cluster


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


# Bug 3543: a Dask scheduler that dies in a shuffle leaves its values for good.

KILLED_IN_A_SHUFFLE = """
import sys, time
import dask.array, numpy as np
import moorings, moorings.dask
from distributed import Client

def member(block_id=None):
    time.sleep(60 * block_id[0])  # The second is slow.
    row = np.empty((1, 2), object)
    for day in range(2):
        row[0, day] = moorings.current_worker().put(np.ones(50_000))
    return row

settings = dict(n_workers=1, threads_per_worker=2, dashboard_address="127.0.0.1:0")
with Client(**settings) as client:
    moorings.dask.attach(client)
    rows = dask.array.map_blocks(member, chunks=((1, 1), (2,)), meta=np.empty((0, 0), object))
    days = client.compute(rows.rechunk((2, 1), method="p2p"))
    tasks = client.cluster.scheduler.tasks
    while not any("transfer" in str(it.key) and it.state == "memory" for it in [*tasks.values()]):
        time.sleep(0.05)
    time.sleep(0.5)
    print("shuffling", flush=True)
    sys.stdin.read()
"""


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3543")
def test_a_job_that_is_ended_in_a_shuffle_leaves_no_value(start, connect):
    worker = connect(start(2, memory="64MiB").nodes[0])
    with subprocess.Popen(
        [sys.executable, "-c", KILLED_IN_A_SHUFFLE],
        env=os.environ | {"MOORINGS_NODE": worker.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        process_group=0,
    ) as job:
        assert job.stdout.readline() == "shuffling\n"
        os.killpg(job.pid, signal.SIGTERM)
    deadline = time.monotonic() + 12
    while (stats := worker.stats())["values"] and time.monotonic() < deadline:
        time.sleep(0.2)
    assert stats["values"] == 0 or stats["workers"] == 1
    demand(stats["values"] == 0, f"{stats['values']} values are left")


# Bug 3703: one lost value fails a whole shuffle.

LOST_VALUE_IN_A_SHUFFLE = """
import sys, time, types, numpy as np, dask.array, moorings, moorings.dask
from distributed import Client

def read(handle):
    while True:
        try:
            return int(handle.fetch()[0])
        except moorings.Unavailable:
            time.sleep(0.1)
        except moorings.ValueLost:
            return "lost"

def make():
    return moorings.current_worker().put(np.full(50_000, 2))

def lose():
    print("ready", flush=True)
    input()
    assert read(west) == ("lost" if sys.argv[1] == "2" else 1)

worker = moorings.connect()
west = worker.lookup("west")
with Client(n_workers=2, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    held = client.scatter([[west]], workers=[0])[0]
    lose()

    def grid(held):
        tiles = np.empty((2, 2), object)
        for place in np.ndindex(2, 2):
            tiles[place] = make() if any(place) else held[0]
        return tiles

    whole = dask.array.from_delayed(client.submit(grid, held, workers=[1]), (2, 2), object)
    rows = client.persist(whole.rechunk((1, 2), method="tasks"), workers=[1])
    try:
        print(read(rows.rechunk((2, 1), method="p2p").compute()[1, 1]))
    except (RuntimeError, moorings.ValueLost) as error:
        print(repr(error), repr(error.__cause__))
"""


def test_a_rechunk_moves_sound_handles_beside_a_lost_one(start, connect):
    cluster = start(2, memory="64MiB")
    doomed, model = list(cluster.nodes), connect(cluster.nodes[0])
    model.publish("west", model.put(np.ones(50_000, int)))
    cluster.add_node()
    with subprocess.Popen(
        [sys.executable, "-c", LOST_VALUE_IN_A_SHUFFLE, str(len(doomed))],
        env=os.environ | {"MOORINGS_NODE": cluster.add_node().address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "ready\n"
        for node in doomed:
            node.kill()
        for node in doomed:
            node.restart(repaired=False)
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "2\n", answer.strip())
    await_empty(connect(cluster.nodes[-1]))


# Bug 3542: `--ticket-ttl` frees the values in a peer-to-peer shuffle.

SHUFFLE_WITH_A_TTL = """
import time
import dask.array, numpy as np
import moorings, moorings.dask
from distributed import Client

def member(block_id=None):
    time.sleep(5 * block_id[0])  # The second is slow.
    row = np.empty((1, 2), object)
    for day in range(2):
        row[0, day] = moorings.current_worker().put(np.ones(50_000))
    return row

with Client(n_workers=1, threads_per_worker=2, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    rows = dask.array.map_blocks(member, chunks=((1, 1), (2,)), meta=np.empty((0, 0), object))
    try:
        days = rows.rechunk((2, 1), method="p2p").compute()
        print(sum(handle.fetch().sum() for handle in days.flat))
    except (RuntimeError, moorings.Error) as error:
        print(repr(error.__cause__ or error))
"""


def test_a_shuffle_may_take_longer_than_the_ticket_ttl(start, connect):
    cluster = start(2, memory="64MiB", ticket_ttl=2)
    settings = os.environ | {"MOORINGS_NODE": cluster.nodes[0].address}
    answer = subprocess.check_output(
        [sys.executable, "-c", SHUFFLE_WITH_A_TTL], env=settings, text=True
    )
    demand(answer == "200000.0\n", answer.strip())
    await_empty(connect(cluster.nodes[0]))
