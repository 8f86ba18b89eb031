"""A Dask cluster with each worker on a node of its own, and what its tests share."""

import contextlib
import gc
import os
import signal
import time

import dask
import distributed
import numpy as np
import pytest
from distributed import Client, Nanny, Scheduler, SpecCluster

import moorings
import moorings.dask
import moorings.dask._plugins
from support import MB, ROOT, SETTLE_SECONDS, await_empty, eventually, noise, script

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
    with (
        # Or Dask closes a nanny for good that has no worker 15 s after one of its workers died.
        dask.config.set({"distributed.deploy.lost-worker-timeout": "1 hour"}),
        SpecCluster(workers, scheduler) as dask_cluster,
        Client(dask_cluster) as client,
    ):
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


class Opaque:
    def __init__(self, handle):
        self.handle = handle


class KillsItsSender:
    """Unpickling it anywhere else kills the process that made it, and waits for the effects."""

    def __reduce__(self):
        return kill_and_wait, (os.getpid(),)


def kill_and_wait(pid):
    os.kill(pid, signal.SIGKILL)
    time.sleep(2 * SETTLE_SECONDS)


class KillsItsReceiver:
    def __reduce__(self):
        return signal.raise_signal, (signal.SIGKILL,)


def spill(dask_worker):
    while dask_worker.data.fast:
        dask_worker.data.evict()
    gc.collect()
    return len(dask_worker.data.slow)


def spill_everything_at_once(dask_worker):
    dask_worker.data.n = 0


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


def in_an_array(*seeds):
    return np.array([make(seed) for seed in seeds], object)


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
