"""A task of a pool or of Dask that has a lost value keeps none of its other arguments."""

import contextlib
import gc
import multiprocessing
import pickle
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
from distributed import Client

import moorings
import moorings.dask
from support import await_empty, demand


def scene(cluster, control=False, seconds=20):
    """In the control the lost handle comes first."""
    with moorings.connect(cluster.nodes[0].address) as maker:
        made = maker.put(np.ones(50_000))
        keepers = [node for node in cluster.nodes if node.id in made.hosts]
        worker = moorings.connect(next(it for it in cluster.nodes if it not in keepers).address)
        maker.send(worker, made)
        lost = worker.recv(timeout=30).body
    with worker:
        for node in keepers:
            node.kill()
        keepers[0].restart(repaired=False)
        keepers[1].restart()
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            for _ in range(3):
                with worker.put(np.ones(50_000)) as sound, contextlib.suppress(moorings.ValueLost):
                    executor.submit(np.add, *((lost, sound) if control else (sound, lost))).result()
        lost.drop()
        deadline = time.monotonic() + seconds
        while (left := worker.stats()["values"]) and time.monotonic() < deadline:
            gc.collect()
            time.sleep(0.2)
    return left and f"{left} values are still there after {seconds} s"


def test_a_task_that_fails_for_a_lost_value_keeps_no_other(start):
    wrong = scene(start(4, memory="64MiB"), seconds=10)
    demand(not wrong, wrong)


def first(handles):
    return handles[0].fetch()[0]


class Forgiving:
    """Its own pickle fails, which does not end the pool's."""

    def __init__(self, handle):
        self.handle = handle

    def __reduce__(self):
        with pytest.raises(moorings.HandleDropped):
            pickle.dumps(self.handle)
        return int, ()


def test_only_the_tickets_of_a_task_that_is_not_sent_are_ended(a):
    (dropped := a.put(np.ones(50_000))).drop()
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply_async(time.sleep, (4,))  # By then a ticket that was ended would hold nothing.
        with a.put(np.full(50_000, 7)) as sound:
            sent = pool.apply_async(first, ([sound, Forgiving(dropped)],))
        failed = []
        for _ in range(20):
            with a.put(np.ones(50_000)) as sound:
                failed.append(pool.apply_async(first, ([sound, dropped],)))
        for each in failed:
            with pytest.raises(moorings.HandleDropped):
                each.get(30)
        assert sent.get(30) == 7
    await_empty(a)


def test_so_they_are_in_a_process_that_has_used_dask(a, monkeypatch):
    """Bug 4201."""
    monkeypatch.setenv("MOORINGS_NODE", str(a.address))
    with Client(n_workers=1, processes=False, dashboard_address="127.0.0.1:0") as client:
        moorings.dask.attach(client)
    test_only_the_tickets_of_a_task_that_is_not_sent_are_ended(a)
