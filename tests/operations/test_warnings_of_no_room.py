"""Status must not say that there is no room for a repair that then finds room."""

import time

import pytest

from support import demand


@pytest.mark.slow
def test_a_cluster_that_is_sized_by_the_guide_gets_no_false_warning(start, connect):
    cluster = start(6, memory=(64 << 30) // 1000)
    workers, kept = list(map(connect, cluster.nodes)), []
    for worker in workers * 129:
        kept.append(worker.put(bytes(200_000)))
        time.sleep(0.003)
    named = workers[0].stats()["irreplaceable"]
    if victim := next((node for node in cluster.nodes[1:] if node.id in named), None):
        victim.kill()
        time.sleep(8)
        status = workers[0].stats()
        is_overdrawn = any(it["used_bytes"] > it["memory_bytes"] for it in status["hosts"].values())
        demand(status["under_replicated"] or is_overdrawn, f"there was room, but it named {named}")
