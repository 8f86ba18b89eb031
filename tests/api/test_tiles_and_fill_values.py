"""A tile or a fill value is taken as what it means, or it is refused."""

import datetime
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import moorings
from moorings import GlobalArray
from support import await_empty

CELL = [("flag", "i1"), ("depth", "f4")]
PROFILE = [("levels", "i1", (2,)), ("cell", CELL)]


def gap(worker, dtype, fill_value):
    with GlobalArray(2, [(0, worker.put(np.zeros(1, dtype)))], fill_value=fill_value) as g:
        return g[1:]


def test_a_fill_value_that_does_not_fit_is_refused(a):
    accepted = []
    for dtype, fill_value in [
        ("M8[ns]", np.datetime64("9999-12-31")),
        ("M8[ns]", "9999-12-31"),
        ("M8[D]", datetime.datetime(2020, 1, 1, 12)),
        ("M8[us]", pd.Timestamp(1)),
        ("M8[s]", np.timedelta64(1, "s")),
        ("m8[h]", np.timedelta64(90, "m")),
        ("m8[h]", np.float64(1.5)),
        ("f8", np.complex128(1 + 2j)),
        ("f8", np.timedelta64(1, "ns")),
        ("f4", 2**24 + 1),
        ("f4", 1e39),
        ("c8", np.complex128(1e39j)),
        ("i8", np.uint64(2**63)),
        ("u1", np.int64(-1)),
        ("?", 2),
        ("U2", "sea"),
        ("V2", b"sea"),
        (CELL, np.int64(-999)),
        (CELL, (0.5, 0.5)),
        (CELL, np.array((1, 2), CELL[::-1])[()]),
        (PROFILE, (np.array([1, 300]), (0, 0))),
    ]:
        try:
            accepted.append((dtype, fill_value, gap(a, dtype, fill_value)))
        except moorings.Refused as error:
            assert "fill_value" in str(error)
    assert not accepted


def test_a_fill_value_that_fits_is_what_numpy_makes_of_it(a):
    for dtype, fill_values in [
        ("M8[ns]", ["2020-01", "NaT", np.datetime64("NaT", "D"), datetime.date(2020, 1, 2), 0]),
        (">m8[h]", [np.timedelta64(120, "m"), datetime.timedelta(1), -1, "NaT"]),
        ("f4", [0.1, 1e20, 1e-60, np.nan, -np.inf, -999, True, "nan", Decimal("0.1"), 9.96921e36]),
        ("f2", [65504, 65510.0, 1e-7]),
        (">c8", [0.1j, 2, complex(np.nan, 1)]),
        ("g", [np.longdouble(1) / 3, 2**63 + 1]),
        ("u8", [2**64 - 1, 3.0, np.array(7)]),
        ("?", [0, True]),
        ("U4", ["sea", ""]),
        ("S4", [b"sea"]),
        (CELL, [0, (-1, np.nan), np.array((1, 2), CELL)[()]]),
        (PROFILE, [1, ([1, 2], (3, 0.1)), (1, 2), np.array(([1, 2], (3, 4)), PROFILE)[()]]),
        ([("cells", CELL, (2,))], [([(1, 2), (3, 4)],), ((1, 2),)]),
    ]:
        for fill_value in fill_values:
            expected = np.array(fill_value, dtype).reshape(1)
            assert repr(gap(a, dtype, fill_value)) == repr(expected)


def test_a_fill_values_padding_is_zero_since_ranks_compare_its_bytes(a):
    dtype = np.dtype([("flag", "i1"), ("depth", "f8")], align=True)
    tile = a.put(np.zeros(1, dtype))
    np.sum([np.full(2, np.pi) for _ in range(16)])  # NumPy uses their memory again.
    assert GlobalArray(2, [(0, tile)], fill_value=(0, 0.0)).fill_value.tobytes() == bytes(16)


def test_an_array_with_no_tiles_is_refused_a_dtype_that_it_would_lose():
    with pytest.raises(moorings.Refused, match="only a tile"):
        GlobalArray(3, [], fill_value=np.zeros((), CELL)[()])


def test_a_root_with_no_tile_must_agree_on_the_fill_value(a, b):
    root, other = (moorings.Team(it, [a.id, b.id]) for it in (a, b))
    with ThreadPoolExecutor(1) as pool:
        for fill_value in -1.0, 0:
            pool.submit(other.put_global, np.ones(2), 0, 3, fill_value=fill_value, timeout=60)
        with root.put_global(None, None, 3, fill_value=-1, timeout=60) as g:
            assert g[2] == -1
        with pytest.raises(moorings.Refused, match="fill value"):
            root.put_global(None, None, 3, fill_value=-1, timeout=60)
    await_empty(a)


class OnDisk:
    """As a variable of netCDF is."""

    def __init__(self, array):
        self.array = array

    def __array__(self, dtype=None, copy=None):
        return self.array


WRAPPERS = {
    "dask": lambda array: dask.array.from_array(array, chunks=1),
    # If xarray could see that the chunks are masked, it would fill them with NaN.
    "xarray": lambda array: xr.DataArray(dask.array.from_array(array, meta=np.ndarray)),
    "netcdf": OnDisk,
    "rows": list,
    "elements": lambda array: [list(row) for row in array],
}


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_tile_is_refused_if_a_mask_inside_it_hides_something(a, wrapper):
    def put_global(tile):
        return moorings.Team(a, [a.id]).put_global(tile, (0, 0), (2, 2))[...]

    def run(tile):
        return moorings.Team(a, [a.id]).plan((0, 0), (2, 2), np.s_[:, :]).run(tile)

    sst = [[10.0, 12.0], [14.0, 1e20]]
    for call in put_global, run:
        assert call(WRAPPERS[wrapper](np.ma.masked_less(sst, 0))).tolist() == sst
        with pytest.raises(moorings.Refused, match="no mask"):
            call(WRAPPERS[wrapper](np.ma.masked_greater(sst, 1e19)))
