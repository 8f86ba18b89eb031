"""Attaching to a Dask cluster again, after a restart, or before its nodes are up."""

import asyncio
import os
import subprocess
import sys
import time

import pytest
from distributed import Client

import moorings
import moorings.dask
import moorings.dask._plugins
from support import SETTLE_SECONDS, await_empty, demand, eventually, noise, script
from support.open_bugs import run_apart
from with_dask.scenes import SECONDS, SIZE, address_of, dask_on, is_right, make, pass_on, spill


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


# What Dask pickles once, and keeps, while the node of its worker is away.


def held_by_the_scheduler(client):
    result = client.submit(make, 1, workers=["left"])
    plugin = client.cluster.scheduler.plugins["moorings"]
    eventually(lambda: result.key in plugin.results, SECONDS)
    return result


def test_a_result_is_not_spilled_until_its_node_is_back(start, connect):
    def try_to_spill(dask_worker):
        dask_worker.data.evict()
        return len(dask_worker.data.slow)

    cluster = start(3)
    user = connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        result, left = held_by_the_scheduler(client), address_of(client, "left")
        cluster.nodes[1].kill()
        time.sleep(SETTLE_SECONDS)
        assert client.run(try_to_spill, workers=[left]) == {left: 0}
        cluster.nodes[1].restart(repaired=False)
        assert client.run(spill, workers=[left]) == {left: 1}
        assert is_right(result.result(SECONDS), 1)
        del result
        await_empty(user)


@pytest.mark.parametrize("is_async", [False, True])
def test_an_exception_with_a_handle_waits_until_its_node_is_back(
    start, connect, tmp_path, is_async
):
    def fail(handle):
        (tmp_path / "begun").touch()
        eventually((tmp_path / "go").exists, SECONDS)
        (tmp_path / "raised").touch()
        raise KeyError(handle)

    async def fail_on_the_loop(handle):
        await asyncio.to_thread(fail, handle)

    cluster = start(3)
    connect(cluster.nodes[0])
    with dask_on(cluster) as client:
        result = held_by_the_scheduler(client)
        failed = client.submit(fail_on_the_loop if is_async else fail, result, workers=["left"])
        eventually((tmp_path / "begun").exists, SECONDS)
        cluster.nodes[1].kill()
        time.sleep(SETTLE_SECONDS)
        (tmp_path / "go").touch()
        eventually((tmp_path / "raised").exists, SECONDS)
        time.sleep(SETTLE_SECONDS)
        cluster.nodes[1].restart(repaired=False)
        assert type(error := failed.exception(SECONDS)) is KeyError
        assert is_right(error.args[0], 1)


# Bug 3963: `attach` after the scheduler's plugin was removed.


def test_dask_works_after_the_plugin_is_removed_and_attached_again(a):
    source = """
        import os, sys, moorings.dask
        from distributed import Client

        os.environ["MOORINGS_NODE"] = sys.argv[1]
        with Client(n_workers=1, processes=False, dashboard_address="127.0.0.1:0") as client:
            moorings.dask.attach(client)
            client.run(os.getpid)
            client.unregister_scheduler_plugin("moorings")
            try:
                moorings.dask.attach(client)
                client.run(os.getpid)
            except TypeError:
                os._exit(7)
    """
    code = run_apart(source, a.address)[0]
    assert code in (0, 7)
    demand(not code, "a broadcast raised TypeError")


def test_values_are_held_and_freed_across_a_removal(a):
    source = """
        import gc, os, sys, time, numpy as np, moorings.dask
        from distributed import Client, wait

        def make():
            return moorings.current_worker().put(np.ones(20_000))

        def total(handle):
            return handle.fetch().sum()

        def await_values(count):
            deadline = time.monotonic() + 15
            while (left := worker.stats()["values"]) != count:
                assert time.monotonic() < deadline, left
                gc.collect()
                time.sleep(0.1)

        os.environ["MOORINGS_NODE"] = sys.argv[1]
        worker = moorings.connect()
        with Client(n_workers=1, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
            moorings.dask.attach(client)
            kept, dropped = [client.submit(make, pure=False) for _ in range(2)]
            scattered = client.scatter([make(), make()], hash=False)
            wait([kept, dropped])
            client.unregister_scheduler_plugin("moorings")
            del dropped, scattered[0]
            client.cluster.scale(2)
            client.wait_for_workers(2)
            await_values(2)

            moorings.dask.attach(client)
            assert [*map(total, client.run(make).values())] == [20_000] * 2
            for address in client.nthreads():
                arguments = [kept, *scattered, make()]
                sums = client.map(total, arguments, workers=[address], pure=False)
                assert client.gather(sums) == [20_000] * 3
            del kept, scattered, arguments, sums
            await_values(0)
    """
    assert run_apart(source, a.address)[0] == 0


# Bug 3532: a repeated `attach` succeeds without setting up a worker.

ATTACH_AGAIN = """
import gc, os, subprocess, sys, time
import numpy as np
import moorings, moorings.dask
from distributed import Client, wait

def double(sst):
    return moorings.current_worker().put(2 * sst.fetch())

def tell(word):
    print(word, flush=True)
    input()

with Client(n_workers=0, dashboard_address="127.0.0.1:0") as client:
    words = [sys.executable, "-m", "distributed.cli.dask_worker", client.scheduler.address]
    words += "--no-nanny --no-dashboard --host 127.0.0.1 --nthreads 1 --memory-limit 2GB".split()
    settings = {"MOORINGS_NODE": sys.argv[1], "DASK_DISTRIBUTED__WORKER__MEMORY__TARGET": "0.01"}
    # In place of 10,000 more tasks. Until then, a traceback in its log keeps each result.
    settings["DASK_DISTRIBUTED__ADMIN__LOG_LENGTH"] = "1"
    dask_worker = subprocess.Popen(words, env=os.environ | settings, stderr=subprocess.DEVNULL)
    try:
        client.wait_for_workers(1, timeout=60)
        try:
            moorings.dask.attach(client)
        except moorings.Unavailable:
            pass
        tell("started")
        moorings.dask.attach(client)
        with moorings.connect().put(np.ones(50_000)) as sst:
            wait(doubled := client.submit(double, sst))
        wait(others := client.map(np.ones, range(1_000_000, 1_000_005)))  # Dask spills.
        client.run(gc.collect)
        time.sleep(2)
        try:
            print(doubled.result(30).fetch().sum())
        except moorings.Error as error:
            print(repr(error))
    finally:
        dask_worker.terminate()
        dask_worker.wait()
"""


def test_an_attach_that_is_repeated_after_a_fault_sets_up_every_worker(start, connect):
    clients, _, workers = start(3, memory="64MiB").nodes
    workers.kill()
    with subprocess.Popen(
        [sys.executable, "-c", ATTACH_AGAIN, workers.address],
        env=os.environ | {"MOORINGS_NODE": clients.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "started\n"
        workers.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "100000.0\n", answer.strip())
    await_empty(connect(clients))


# Bug 3531: a Dask worker that starts before its node frees results early.

WORKER_BEFORE_ITS_NODE = """
import gc, os, subprocess, sys, time
import numpy as np
import moorings, moorings.dask
from distributed import Client, wait

def double(sst):
    return moorings.current_worker().put(2 * sst.fetch())

def tell(word):
    print(word, flush=True)
    input()

with Client(n_workers=0, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    words = [sys.executable, "-m", "distributed.cli.dask_worker", client.scheduler.address]
    words += "--no-nanny --no-dashboard --host 127.0.0.1 --nthreads 1 --memory-limit 2GB".split()
    settings = {"MOORINGS_NODE": sys.argv[1], "DASK_DISTRIBUTED__WORKER__MEMORY__TARGET": "0.01"}
    # In place of 10,000 more tasks. Until then, a traceback in its log keeps each result.
    settings["DASK_DISTRIBUTED__ADMIN__LOG_LENGTH"] = "1"
    dask_worker = subprocess.Popen(words, env=os.environ | settings, stderr=subprocess.DEVNULL)
    try:
        client.wait_for_workers(1, timeout=60)
        tell("started")
        with moorings.connect().put(np.ones(50_000)) as sst:
            wait(doubled := client.submit(double, sst))
        wait(others := client.map(np.ones, range(1_000_000, 1_000_005)))  # Dask spills.
        client.run(gc.collect)
        time.sleep(2)
        try:
            print(doubled.result(30).fetch().sum())
        except moorings.Error as error:
            print(repr(error))
    finally:
        dask_worker.terminate()
        dask_worker.wait()
"""


def test_a_dask_worker_that_starts_before_its_node_holds_its_results(start, connect):
    clients, _, workers = start(3, memory="64MiB").nodes
    workers.kill()
    with subprocess.Popen(
        [sys.executable, "-c", WORKER_BEFORE_ITS_NODE, workers.address],
        env=os.environ | {"MOORINGS_NODE": clients.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "started\n"
        workers.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "100000.0\n", answer.strip())
    await_empty(connect(clients))


# Bug 3823: a scheduler's plugin keeps its values after it is removed.

REMOVED_PLUGIN = """
import gc, sys, time, numpy as np, moorings, moorings.dask
from distributed import Client, SchedulerPlugin

class Grid(SchedulerPlugin):
    def __init__(self, depth):
        self.depth = depth

worker = moorings.connect()
with Client(n_workers=1, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    with worker.put(np.ones(50_000)) as depth:
        client.register_plugin(Grid(depth), name="grid")
    if sys.argv[1] == "False":
        client.cluster.scale(2)
        client.wait_for_workers(2)
    client.unregister_scheduler_plugin("grid")
    deadline = time.monotonic() + float(sys.argv[2])
    while (left := worker.stats()["values"]) and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)
    print(left)
"""


def scene(cluster, control=False, seconds=15):
    words = [sys.executable, "-c", REMOVED_PLUGIN, str(control), str(seconds)]
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    left = int(subprocess.check_output(words, env=os.environ | settings, timeout=100))
    return left and f"its value is still there after {seconds} s"


def test_a_removed_plugin_lets_go_though_a_worker_has_joined(cluster):
    wrong = scene(cluster, seconds=8)
    demand(not wrong, wrong)
