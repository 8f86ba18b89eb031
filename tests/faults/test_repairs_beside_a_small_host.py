"""Repairing a value that is larger than the memory of a host which is busy spilling."""

import pytest

from support import MB
from support.open_bugs import demand_soon, side_by_side


@pytest.mark.slow
def test_a_repair_goes_round_a_spilling_host_that_is_too_small(start, connect, tmp_path):
    def attempt(order):
        cluster = start(2, memory="256MiB")
        owner, backup = sorted(cluster.nodes, key=lambda node: node.id)[::order]
        handle = connect(owner).put(bytes(10 * MB))
        cluster.add_node()
        producer = connect(cluster.add_node(memory="8MiB", spill_directory=tmp_path))
        kept = [producer.put(bytes(MB // 4)) for _ in range(40)]

        def is_repaired():
            kept.append(producer.put(bytes(MB // 4)))
            return backup.id not in handle.hosts

        backup.kill()
        demand_soon(is_repaired, 10, "the value lacks a backup")

    side_by_side(attempt, [1, -1] * 3)
