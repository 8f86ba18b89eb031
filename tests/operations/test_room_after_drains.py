"""A drain that is undone for want of room leaves the other hosts as much as they had."""

import subprocess
import time

import pytest

import moorings
from support import MB, MOORINGS, eventually
from support.open_bugs import demand_soon, must_not_raise


@pytest.mark.slow
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_an_undone_drain_leaves_room_for_puts(start, connect, is_interrupted):
    def is_draining():
        return workers[0].stats()["hosts"][nodes[0].id]["draining"]

    def stored():
        return [host["stored_bytes"] for _, host in sorted(workers[0].stats()["hosts"].items())]

    nodes = start(3, memory="32MiB", expel_after=5).nodes
    workers, kept = list(map(connect, nodes)), []
    for number, worker in enumerate(workers * 46):
        kept.append(worker.put(bytes([number]) * (MB // 4)))
        time.sleep(0.005)
    before = stored()
    words = [MOORINGS, "drain", "--node", nodes[0].address]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as drain:
        try:
            eventually(is_draining)
            if is_interrupted:
                time.sleep(3)
            else:
                assert "no room" in drain.communicate(timeout=90)[1]
        finally:
            drain.terminate()
    eventually(lambda: not is_draining())
    demand_soon(lambda: stored() == before, 20, "the copies are not where they were")
    with must_not_raise(moorings.StoreFull):
        for worker in workers:
            worker.put(bytes(32 * MB - max(before))).drop()
    assert all(it.fetch() == bytes([number]) * (MB // 4) for number, it in enumerate(kept))
