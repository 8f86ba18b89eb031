"""Repairing a value while a fetch of it waits for room on a full host."""

import pytest

from support import MB, await_stats
from support.open_bugs import demand_soon, side_by_side


@pytest.mark.slow
def test_a_repair_goes_round_a_full_host_that_is_fetching_the_value(start, connect):
    def attempt(order):
        cluster = start(2, memory="256MiB")
        owner, backup = sorted(cluster.nodes, key=lambda node: node.id)[::order]
        with connect(owner) as maker:
            made = [maker.put(bytes(size * MB)) for size in (21, 21, 1)]
            cluster.add_node()
            reader = connect(cluster.add_node(memory="32MiB"))
            maker.send(reader.id, made)
        *ballast, handle = reader.recv(timeout=10).body
        _kept = reader.fetch_many(ballast)
        ballast.clear()
        await_stats(reader, values=1)
        _fetching = handle.fetch_async()
        backup.kill()
        demand_soon(lambda: not reader.stats()["under_replicated"], 10, "the value lacks a backup")

    side_by_side(attempt, [1, -1] * 3)
