"""A fetch that unpickles its value twice."""

import numpy as np

import moorings

GRIDS = {}


def interned(name, depth):
    return GRIDS.setdefault(name, depth)


class Grid:
    def __init__(self, depth):
        self.depth = depth

    def __reduce__(self):
        return interned, ("atlantic", self.depth)


class Solver:
    def __init__(self):
        self.scratch = np.ones(1000)

    def __setstate__(self, state):
        state["scratch"][:] = 0


def test_a_handle_that_the_first_try_has_interned_holds_its_value():
    with moorings.LocalCluster(2, memory="64MiB") as cluster:
        with moorings.connect(cluster.nodes[0].address) as worker:
            depth, _ = worker.put([Grid(worker.put(np.arange(5.0))), Solver()]).fetch()
            GRIDS.clear()
            assert depth.fetch().sum() == 10
