"""Several groups that need a new keeper, on hosts that have just enough room between them."""

import itertools

import pytest

from support import MB, WrongAnswer, await_stats
from support.open_bugs import demand_soon, side_by_side


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3506")
def test_a_host_that_status_calls_replaceable_is_replaced(start, connect):
    def put_on(owner, backup, count):
        worker = connect(owner)
        handles = (worker.put(bytes(MB)) for _ in range(1000))
        kept = (handle for handle in handles if handle.hosts == [owner.id, backup.id])
        return [next(kept) for _ in range(count)]

    def attempt(order):
        *rest, x = sorted(start(4, memory="32MiB").nodes, key=lambda node: node.id)
        a, b, c = (rest[place] for place in order)
        _held = put_on(b, x, 16), put_on(a, x, 4), put_on(a, c, 14)
        await_stats(worker := connect(a), values=34, irreplaceable=[])
        x.kill()
        demand_soon(lambda: not worker.stats()["under_replicated"], 10, "values lack a backup")

    side_by_side(attempt, list(itertools.permutations(range(3)))[:4])
