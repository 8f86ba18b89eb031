"""Bug 3724: a decoded lazy variable is called unequal."""

import contextlib
import time

import numpy as np
import xarray as xr

import moorings
import moorings.xarray
from support import demand
from support.open_bugs import run_apart


def scene(cluster, a, b, control=False):
    sst = np.arange(100_000.0)
    packed = xr.Dataset({"sst": ("x", sst / 2, {"scale_factor": 2.0})})
    lazy = a.put(moorings.xarray.store(a, packed)).fetch()
    forms, unequal = {"decoded": xr.decode_cf(lazy).sst, "chunked": lazy.sst.chunk(50_000) * 2}, []
    if not control:
        cluster.nodes[0].kill()
        while a.alive:
            time.sleep(0.05)
    for name, form in forms.items():
        with contextlib.suppress(moorings.Error):
            if not np.array_equal(form, sst):
                unequal.append(name)
    return unequal and f"unequal to their own elements: {unequal}"


def test_a_decoded_variable_that_cannot_be_read_is_not_called_unequal(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)


def test_nor_is_a_global_array_in_xarray(a):
    source = """
        import sys, moorings, numpy as np, pytest
        worker = moorings.connect(sys.argv[1])
        lazy = moorings.GlobalArray((9,), [((0,), worker.put(np.ones(9)))]).to_xarray("x")
        assert np.array_equal(lazy, np.ones(9))
        worker.close()
        pytest.raises(moorings.Error, np.array_equal, lazy, np.ones(9))
        pytest.raises(moorings.Error, np.array_equiv, 1, lazy.variable)
        pytest.raises(moorings.Error, np.asarray, lazy)
    """
    assert run_apart(source, a.address)[0] == 0
