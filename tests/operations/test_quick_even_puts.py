"""Hosts that fill their share of a cluster one after another, as fast as they can."""

import pytest

import moorings
from support import WrongAnswer
from support.open_bugs import must_not_raise, start_in_turn


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3664")
def test_quick_puts_fit_in_a_cluster_that_is_sized_by_the_guide(start, connect):
    racks = [{"rack": rack} for rack in "a" * 8 + "b" * 8]
    workers = map(connect, start_in_turn(start, racks, memory=(64 << 30) // 1000))
    with must_not_raise(moorings.StoreFull, moorings.Timeout):
        _kept = [worker.put(bytes(200_000), timeout=5) for worker in workers for _ in range(150)]
