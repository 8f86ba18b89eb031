"""What Dask pickles once, and keeps, while the node of its worker is away."""

import asyncio
import time

import pytest

from integrations.test_dask import SECONDS, address_of, dask_on, is_right, make, spill
from support import SETTLE_SECONDS, await_empty, eventually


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
