"""xarray's objects go in and come out whole, and their data is not copied."""

import gc
import itertools
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from xarray.backends import BackendArray
from xarray.core.indexing import LazilyIndexedArray

import moorings
from moorings.xarray import store
from support import await_empty, await_stats
from support.network import bytes_on_loopback, isolated


def ocean():
    random = np.random.default_rng()
    dims, shape = ("time", "depth", "lat", "lon"), (4, 5, 30, 60)
    days = np.datetime64("2026-01-01", "ns") + np.arange(4) * np.timedelta64(1, "D")
    dataset = xr.Dataset(
        {
            "thetao": (dims, random.random(shape, np.float32), {"units": "degC"}),
            "so": (dims, np.asfortranarray(random.random(shape)), {"valid_range": [0, 42]}),
            "observed": (dims[2:], random.integers(1 << 60, size=shape[2:]).view("M8[ns]")),
            "wet": (dims[2:], random.random(shape[2:]) > 0.3),
        },
        {
            "time": days,
            "depth": ("depth", [0.5, 10, 50, 200, 1000], {"positive": "down"}),
            "lat": np.linspace(-60, 60, 30),
            "lon": np.arange(0, 360, 6),
            "area": (dims[2:], random.random(shape[2:])),
            "basin": ("lon", np.array(["Atlantic", "Indian", "Pacific"] * 20, object)),
        },
        {"title": "Température", "Conventions": "CF-1.11"},
    )
    dataset.thetao.encoding = {"_FillValue": 1e20}
    return dataset


def is_in_shared_memory(array):
    for line in Path("/proc/self/maps").read_text().splitlines():
        start, stop = (int(address, 16) for address in line.split()[0].split("-"))
        if start <= array.ctypes.data < stop:
            return "/memfd:" in line
    return False


VIEWS = {
    "whole": lambda dataset: dataset,
    "sliced": lambda dataset: dataset.isel(depth=0, lon=slice(10, 40, 2)),
    "transposed": lambda dataset: dataset.transpose("lon", "time", "lat", "depth"),
    "stacked": lambda dataset: dataset.stack(cell=("lat", "lon")),
    "computed": lambda dataset: dataset.chunk(time=1).compute(),
}


@pytest.mark.parametrize("view", VIEWS)
def test_a_dataset_comes_out_whole_and_uncopied(a, c, view):
    dataset = VIEWS[view](ocean())
    a.send("c", a.put(dataset))
    with c.recv(timeout=10).body as handle:
        first, second = handle.fetch(), handle.fetch()
    xr.testing.assert_identical(first, dataset)
    assert first.thetao.encoding == dataset.thetao.encoding
    for name in (*dataset.data_vars, "area"):
        array = first[name].data
        assert array.dtype == dataset[name].dtype and not array.flags.writeable, name
        assert is_in_shared_memory(array) and not is_in_shared_memory(dataset[name].data), name
        assert np.shares_memory(array, second[name].data), name
    await_empty(a)
    xr.testing.assert_identical(first.sel(time="2026-01-03"), dataset.sel(time="2026-01-03"))


def test_a_data_array_and_a_tree(a):
    dataset = ocean()
    for value in (dataset.thetao, xr.DataTree.from_dict({"member/1": dataset})):
        xr.testing.assert_identical(a.put(value).fetch(), value)


@pytest.mark.parametrize("dtype", ["M8[s]", ">M8[D]", "m8[ms]", ">f4", "U2", "i2,M8[s]"])
def test_awkward_arrays_inside_a_value(a, dtype):
    whole = np.arange(24).reshape(4, 6).astype(dtype)
    views = [whole, whole.T, whole[::-1, ::2], whole[0, 0, ...], whole[:0]]
    views.append(np.broadcast_to(whole[0], (3, 6)))
    for fetched, view in zip(a.put(views).fetch(), views, strict=True):
        np.testing.assert_array_equal(fetched, view, strict=True)


@pytest.mark.parametrize("view", VIEWS)
def test_a_stored_dataset_arrives_lazy_and_loads_whole(a, c, view):
    dataset = VIEWS[view](ocean())
    a.send("c", store(a, dataset))
    lazy = c.recv(timeout=10).body
    assert lazy.thetao.encoding == dataset.thetao.encoding
    xr.testing.assert_identical(lazy.compute(), dataset)
    assert is_in_shared_memory(lazy.so.values) and not is_in_shared_memory(dataset.so.values)
    del lazy
    await_empty(a)


SELECTIONS = [
    lambda dataset: dataset.sel(lat=slice(-10, 10), time="2026-01-03"),
    lambda dataset: dataset.isel(time=0, depth=-1, lat=3, lon=7),
    lambda dataset: dataset.isel(lon=slice(None, None, -7)).isel(lon=slice(1, 5), depth=[3, 1]),
    lambda dataset: dataset.so.sel(lat=xr.DataArray([0, 9], dims="p"), method="nearest"),
    lambda dataset: dataset.transpose("lon", ...).thetao[5:9].mean("time"),
    lambda dataset: dataset.chunk(time=1).so.max("lon"),
    lambda dataset: dataset.copy(deep=True).isel(lon=slice(0, 0)),
]


def test_selections_agree_with_xarrays_own_and_leave_nothing_behind(a, b, c):
    dataset = ocean()
    for reader in b, c:
        a.send(reader, store(a, dataset.chunk(depth=2)))
        lazy = reader.recv(timeout=10).body
        for select in SELECTIONS:
            xr.testing.assert_identical(select(lazy).compute(), select(dataset).compute())
    del lazy
    gc.collect()
    await_empty(a)


def test_a_data_array_and_a_tree_are_stored_too(a):
    dataset = ocean()
    for value, arrays in (dataset.thetao, 3), (xr.DataTree.from_dict({"member/1": dataset}), 6):
        lazy = store(a, value)
        await_stats(a, values=arrays)
        xr.testing.assert_identical(lazy.compute(), value)
    with pytest.raises(moorings.Refused, match="use put"):
        store(a, dataset.thetao.values)


class Restart(BackendArray):
    """A scalar in a file that the model writes again."""

    shape, dtype = (), np.dtype(int)

    def __init__(self, path):
        self.path = path

    def __getitem__(self, _key):
        return np.array(int(self.path.read_text()))


def test_scalars_are_read_when_they_are_stored(a, b, tmp_path):
    path = tmp_path / "day"
    path.write_text("1")
    day = xr.Variable((), LazilyIndexedArray(Restart(path)))
    a.publish("checkpoint", store(a, xr.Dataset({"day": day}, {"saved": day})))
    path.write_text("2")
    found = b.lookup("checkpoint")
    assert (int(found["day"]), int(found["saved"])) == (1, 1)


@pytest.mark.parametrize(
    "form",
    [
        lambda state: state,
        lambda state: state.sst,
        lambda state: xr.DataTree.from_dict({"m": state}),
    ],
    ids=["Dataset", "DataArray", "DataTree"],
)
def test_what_was_stored_does_not_change_with_the_original(a, form):
    arrays = sst, day, hour, bounds = np.ones(3), np.array(1), np.array(6), np.array([0, 40])
    state = xr.Dataset({"sst": ("x", sst, {"range": bounds}), "day": day}, {"hour": hour})
    state.attrs["range"] = bounds
    expected, stored = form(state.copy(deep=True)), store(a, form(state))
    for array in arrays:
        array += 1
    xr.testing.assert_identical(stored.compute(), expected)


@isolated
def test_opening_moves_nothing_and_a_selection_moves_only_itself(tmp_path):
    fields = {name: (("depth", "lat", "lon"), np.random.rand(20, 400, 500)) for name in "uvw"}
    dataset = xr.Dataset(fields, {"lat": np.arange(400.0), "lon": np.arange(500.0)})
    with moorings.LocalCluster(2, copies=1) as cluster:
        model, analysis = (moorings.connect(node.address) for node in cluster.nodes)
        stored = store(model, dataset)
        before = bytes_on_loopback()
        model.send(analysis, stored)
        lazy = analysis.recv(timeout=10).body
        assert "lat: 400" in repr(lazy) and "lat" in lazy._repr_html_()
        assert bytes_on_loopback() - before < 100_000
        for select in lambda each: each.sel(lon=slice(100, 119)), lambda each: each.u:
            before, part = bytes_on_loopback(), select(lazy).compute()
            assert 0.9 * part.nbytes < bytes_on_loopback() - before < 1.1 * part.nbytes
            xr.testing.assert_identical(part, select(dataset))

        model.send(analysis, stored[["v"]])
        del stored, lazy
        await_stats(model, values=1)


def test_every_slice_selects_what_it_would_in_memory(a):
    sst = xr.DataArray(np.arange(20.0).reshape(4, 5), dims=("lat", "lon"))
    stored, bounds = store(a, sst), (None, -6, -2, 0, 1, 6)
    slices = [slice(*each) for each in itertools.product(bounds, bounds, (1, -1, -2))]
    for first, second in itertools.product([slice(None), slice(1, None), np.s_[2::-1]], slices):
        for columns in slice(None), [3, 1]:
            got, expected = (each[first][second, columns] for each in (stored, sst))
            np.testing.assert_array_equal(got.values, expected.values, strict=True)


def test_one_element_can_be_picked_after_a_transpose(a):
    sst = xr.DataArray(np.arange(20.0).reshape(4, 5), dims=("lat", "lon"))
    assert store(a, sst).T[3, -2] == sst.T[3, -2]


def test_an_index_can_be_stored_by_itself(a):
    lat = ocean().lat
    for data in lat, xr.Dataset({"copy": lat.variable}):
        xr.testing.assert_identical(store(a, data), data)


def test_one_element_of_an_array_that_is_transposed_and_chunked(a):
    data = xr.DataArray(np.arange(12.0).reshape(3, 4), dims=("y", "x"))
    lazy = store(a, data).T.chunk(x=2)
    for x, y in itertools.product(range(-1, 4), range(3)):
        assert lazy.isel(x=x, y=y).compute() == data[y, x]


@pytest.mark.parametrize("select", [lambda it: it, lambda it: it[:1], lambda it: it[:, [0, 2]]])
def test_a_deep_copy_of_a_lazy_array_does_not_change_with_it(a, select):
    state, history = store(a, xr.DataArray(np.zeros((2, 3)))), []
    for day in range(4):
        history.append(select(state).copy(deep=True))
        state[0, 0] = day + 1
    history[2][0, 0] = 9
    assert [float(each[0, 0]) for each in (*history, state)] == [0, 1, 9, 3, 4]


@pytest.mark.parametrize("dtype", [float, object])
def test_a_write_to_what_a_lazy_array_has_read_is_refused_and_not_lost(a, dtype):
    lazy = store(a, xr.DataArray(np.zeros((2, 3), dtype), dims=("y", "x")))
    for part in lazy, lazy.isel(x=[0, 2]), lazy.T:
        with pytest.raises(ValueError, match="read-only"):
            part.values[0, 0] = 9
        own = part.compute().copy()
        own += 1
