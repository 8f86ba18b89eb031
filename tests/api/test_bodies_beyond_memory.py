"""Bug 3721: a body that fits no memory blocks the mail."""

import contextlib

import numpy as np

import moorings
from support import demand


class Grid:
    """It is sent as its shape, and makes its work array on arrival."""

    def __init__(self, side):
        self.side = side

    def __reduce__(self):
        return np.zeros, ((self.side,) * 3,)


def scene(cluster, a, b, control=False):
    for body in "before", Grid(1 if control else 500_000), "after":
        a.send(b, body)
    a.flush()
    got = []
    for _ in range(8):
        with contextlib.suppress(MemoryError, moorings.BadMessage, moorings.Timeout):
            got += [it.body for it in b.recv_many(5, timeout=0.3) if isinstance(it.body, str)]
    return got != ["before", "after"] and f"eight calls gave only {got}"


def test_a_body_that_fits_no_memory_holds_up_no_other(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
