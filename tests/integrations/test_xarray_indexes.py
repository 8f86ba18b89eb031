"""A stored dataset needs nothing from the file that it was read from."""

import shutil

import numpy as np
import xarray as xr

import moorings.xarray


def test_store_takes_the_numbers_of_lazy_coordinates_that_have_an_index(a, b, tmp_path):
    grid, dims, path = np.arange(12.0).reshape(3, 4), ("y", "x"), tmp_path / "state.zarr"
    written = xr.Dataset({"sst": (dims, grid + 20)}, {"lon": (dims, grid), "lat": (dims, -grid)})
    written.to_zarr(path, consolidated=False)
    state = xr.open_zarr(path, consolidated=False)
    state = state.set_xindex(("lat", "lon"), xr.indexes.NDPointIndex)
    a.publish("state", moorings.xarray.store(a, state))
    shutil.rmtree(path)
    found = b.lookup("state")
    np.testing.assert_array_equal(found.sst.values, grid + 20)
    assert np.array_equal(found.lon.values, grid)
