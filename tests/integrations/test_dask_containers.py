"""A container that has been fetched is carried, but Dask must still hold what is inside it."""

import time

import dask.array
import numpy as np
import pytest
from distributed import Event

import moorings
from integrations.test_dask import SECONDS, dask_on, is_right, make, stall_the_scheduler
from support import SETTLE_SECONDS, await_empty


@pytest.fixture
def user(start, connect):
    cluster = start(3)
    return cluster, connect(cluster.nodes[0])


@pytest.fixture
def client(user):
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


def test_a_fetched_container_may_be_dropped_as_soon_as_it_is_submitted(client):
    stall_the_scheduler(client)
    with fetched_container(1) as container:
        future = client.submit(has_its_contents, container, 1)
    assert future.result(SECONDS)


def test_a_published_dataset_holds_the_contents_of_a_fetched_container(client):
    with fetched_container(1) as container:
        client.publish_dataset(state=container)
    time.sleep(SETTLE_SECONDS)
    assert has_its_contents(client.get_dataset("state"), 1)
    client.unpublish_dataset("state")


def test_a_fetched_container_is_returned_by_run_with_its_contents(client):
    containers = client.run(fetched_container, 1).values()
    assert [has_its_contents(each, 1) for each in containers] == [True, True]


def test_a_shuffle_holds_the_contents_of_fetched_containers(client):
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
    columns = client.compute(rows.rechunk((4, 1), method="p2p"))
    time.sleep(3 * SETTLE_SECONDS)
    go.set()
    assert all(map(has_its_contents, columns.result(SECONDS).flat, range(8)))
