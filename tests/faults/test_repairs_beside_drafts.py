"""Repairs that compete for the room that drafts have left."""

import pytest

from support import MB, await_stats
from support.faults import kept_by
from support.open_bugs import demand_soon, side_by_side


@pytest.mark.slow
def test_status_warns_of_repairs_that_may_jam_beside_drafts(start, connect):
    def put_on(owner, backup, size):
        worker, aim = connect(owner), connect(backup)
        return kept_by([owner, backup], lambda: worker.put(bytes(size), to=aim.id), 120)

    def attempt(order):
        *rest, x = sorted(start(4, memory="32MiB").nodes, key=lambda node: node.id)
        a, b, c = (rest[place] for place in order)
        _held = put_on(a, x, 4 * MB), put_on(b, x, 15 * MB)
        await_stats(worker := connect(a), values=2, stored_bytes=38 * MB)
        _drafts = [connect(node).create(14 * MB, "u1") for node in (a, c)]
        if x.id not in worker.stats()["irreplaceable"]:
            x.kill()
            demand_soon(lambda: not worker.stats()["under_replicated"], 10, "values lack a backup")

    side_by_side(attempt, [(0, 1, 2), (0, 2, 1), (2, 0, 1)])
