"""Bug 3365: xarray.store computes all of a RangeIndex."""

import tracemalloc

import numpy as np
import xarray as xr

import moorings
import moorings.xarray
from support import demand

SAMPLES = 20_000_000


def scene(a, control=False):
    index = xr.indexes.RangeIndex.arange(0, SAMPLES, 1, dim="time")
    coords = None if control else xr.Coordinates.from_xindex(index)
    record = xr.Dataset({"flag": ("time", np.zeros(SAMPLES, "u1"))}, coords)
    tracemalloc.start()
    try:
        moorings.xarray.store(a, record)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    return peak > 4 * SAMPLES and f"a record of 20 MB took {peak // 10**6} MB"


def test_store_leaves_a_range_index_as_a_formula(a):
    wrong = scene(a)
    demand(not wrong, wrong)
