"""Bugs 4161 and 4162: what holding a pool's `initargs` does to a plain `drop`."""

import multiprocessing
import time

import numpy as np

from support import demand
from support.open_bugs import demand_soon


def test_a_drop_is_no_slower_for_the_handles_that_a_pool_was_given(a):
    def seconds_to_drop():
        copies = [handles[0].__copy__() for _ in range(1000)]
        began = time.thread_time()
        for copy in copies:
            copy.drop()
        return time.thread_time() - began

    handles = [a.put(np.ones(100)) for _ in range(2000)]
    before = seconds_to_drop()
    with multiprocessing.get_context("spawn").Pool(1, len, (handles,)) as pool:
        assert pool.apply(abs, (-1,)) == 1
        pool.close()
        pool.join()
    after = seconds_to_drop()
    demand(after < 0.1 + 10 * before, f"the drops took {after:.3f} s, and {before:.3f} s before")


def read_and_drop(handle):
    with handle:
        handle.fetch().sum()


def test_a_value_that_a_pools_lasting_children_have_dropped_can_be_freed(a):
    handle = a.put(np.ones(50_000))
    with multiprocessing.get_context("spawn").Pool(1, read_and_drop, (handle,)) as pool:
        assert pool.apply(abs, (-1,)) == 1
        handle.drop()
        demand_soon(lambda: not a.stats()["values"], 8, "the value is still stored")
