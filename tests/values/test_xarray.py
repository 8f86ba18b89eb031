"""xarray's objects, and other lazy ones, are stored whole and need nothing from their files."""

import contextlib
import dataclasses
import gc
import itertools
import os
import shutil
import time
import tracemalloc
from pathlib import Path

import dask
import dask.array as da
import dask.bag
import dask.dataframe
import numpy as np
import pandas as pd
import pyarrow.dataset
import pytest
import xarray as xr
import zarr
from xarray.backends import BackendArray
from xarray.core.indexing import LazilyIndexedArray

import moorings
import moorings.xarray
from moorings.xarray import store
from support import await_empty, await_stats, demand
from support.network import bytes_on_loopback, isolated
from support.open_bugs import run_apart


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


# A stored dataset needs nothing from the file that it was read from.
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


# Bug 3365: xarray.store computes all of a RangeIndex.

SAMPLES = 20_000_000


def store_a_range_index(a, control=False):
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
    wrong = store_a_range_index(a)
    demand(not wrong, wrong)


# What is stored or sent has the numbers that the object read as, whatever becomes of its file.

SST = np.arange(12_000.0).reshape(3, 4000)


@dataclasses.dataclass
class Step:
    field: object


def sent(worker, body):
    worker.send(worker, body)
    return lambda: worker.recv(timeout=10).body


def dumped(worker, body):
    ticket = worker.dumps(body)
    return lambda: worker.loads(ticket)


def published(worker, body):
    worker.publish("step", body)
    return lambda: worker.lookup("step")


def put_inside(worker, value):
    handle = worker.put({"steps": [Step(value)], "beside": lambda: "a definition"})
    return lambda: handle.fetch()["steps"][0].field


# Each gives the call that reads it back.
WAYS = lambda worker, value: worker.put(value).fetch, put_inside, sent, dumped, published


def write(folder, sst):
    packed = {"sst": {"scale_factor": 0.5, "dtype": "i4", "_FillValue": -1}}
    dataset = xr.Dataset({"sst": (("t", "x"), sst, {"units": "degC"})}, {"t": [1, 2, 3]})
    dataset.to_netcdf(folder / "step.nc", engine="scipy", encoding=packed)
    dataset.to_zarr(folder / "step.zarr", mode="w", consolidated=False)
    np.save(folder / "step.npy", sst)


def open_netcdf(folder, **options):
    return xr.open_dataset(folder / "step.nc", engine="scipy", **options)


def open_zarr(folder, **options):
    return xr.open_zarr(folder / "step.zarr", consolidated=False, **options)


class OwnAdapter(xr.core.indexing.ExplicitlyIndexedNDArrayMixin):
    """As a library has that reads files by itself, and is no backend of xarray's."""

    def __init__(self, path):
        self.path, self.array = path, np.zeros(SST.shape)

    def get_duck_array(self):
        return np.load(self.path)

    def __getitem__(self, key):
        return self.get_duck_array()[key.tuple]


OPENERS = {
    "another library's": lambda folder: xr.Dataset(
        {"sst": (("t", "x"), OwnAdapter(folder / "step.npy"))}
    ),
    "a dataset": open_netcdf,
    "an array": lambda folder: open_netcdf(folder).sst,
    "a variable": lambda folder: open_netcdf(folder, cache=False).sst.variable,
    "a selection": lambda folder: open_netcdf(folder).isel(t=[0, 1, 2]),
    "a tree": lambda folder: xr.open_datatree(folder / "step.zarr", consolidated=False),
    "chunks": lambda folder: open_netcdf(folder, chunks={"t": 1}),
    "Zarr's dataset": lambda folder: open_zarr(folder, chunks=None),
    "one that was loaded": lambda folder: open_zarr(folder).load(),
    "Dask's of Zarr's": lambda folder: da.from_zarr(folder / "step.zarr/sst"),
    "Dask's of a task": lambda folder: da.from_delayed(
        dask.delayed(np.load)(folder / "step.npy"), SST.shape, float
    ),
    "a memory map": lambda folder: np.load(folder / "step.npy", mmap_mode="r"),
}


def numbers_of(value):
    return np.asarray(value["sst"] if isinstance(value, xr.Dataset | xr.DataTree) else value)


@pytest.mark.parametrize("kind", OPENERS)
def test_an_opened_file_is_read_by_the_call_that_is_given_it(a, tmp_path, kind):
    for way in WAYS:
        (folder := tmp_path / "run").mkdir()
        write(folder, SST)
        opened = OPENERS[kind](folder)
        read, cls = way(a, opened), type(opened)
        del opened
        shutil.rmtree(folder)
        assert np.array_equal(numbers_of(got := read()), SST)
        assert type(got) is cls or cls is np.memmap


def test_a_save_has_the_numbers_of_an_opened_file(a, start, connect, tmp_path):
    write(tmp_path, SST)
    with open_netcdf(tmp_path) as opened:
        a.publish("step", a.put(opened))
        expected = opened.compute()
    a.save(tmp_path / "saves")
    write(tmp_path, SST + 1)
    (later := connect(start(2).nodes[0])).load(tmp_path / "saves")
    with later.lookup("step").fetch() as saved:
        assert saved.identical(expected) and saved.sst.encoding["scale_factor"] == 0.5


def test_dask_tells_two_readings_of_one_file_apart(a, tmp_path):
    write(tmp_path, SST)
    lazy = da.from_zarr(tmp_path / "step.zarr/sst", chunks=(1, 1000))
    first = a.put(lazy)
    write(tmp_path, SST + 1)
    change = a.put(lazy).fetch() - first.fetch()
    assert change.chunks == lazy.chunks and (change.compute() == 1).all()


def test_an_array_of_dasks_keeps_its_mask_and_may_be_of_unknown_length(a):
    whole = da.arange(6, chunks=2)
    masked, some = a.put([da.ma.masked_less(whole, 2), whole[whole > 3]]).fetch()
    assert masked.compute().tolist() == [None, None, 2, 3, 4, 5]
    assert some.compute().tolist() == [4, 5]


def test_what_only_selects_from_the_store_stays_lazy(a, tmp_path):
    tiled = moorings.GlobalArray(SST.shape, [((row, 0), a.put(SST[[row]])) for row in range(3)])
    stored = store(a, xr.DataArray(SST, dims=("t", "x")))
    for lazy in stored, tiled.to_dask(), tiled.to_xarray(("t", "x")):
        for part, expected in (lazy, SST), (lazy[1:].T, SST[1:].T):
            handle = a.put(part)
            assert handle.nbytes < expected.nbytes
            assert np.array_equal(np.asarray(handle.fetch()), expected)
    np.save(path := tmp_path / "bias.npy", 1)
    corrected = a.put(tiled.to_dask().map_blocks(lambda block: block + np.load(path)))
    np.save(path, 2)
    assert np.array_equal(corrected.fetch().compute(), SST + 1)


def test_a_cluster_of_dasks_may_do_the_reading(a):
    source = """
        import sys, distributed, moorings, moorings.dask, numpy as np
        worker = moorings.connect(sys.argv[1])
        tiled = moorings.GlobalArray((9,), [((0,), worker.put(np.ones(9)))])
        with distributed.Client(n_workers=1, processes=False, dashboard_address=None):
            handles = [worker.put(it) for it in (tiled.to_dask() * 1, tiled.to_dask().persist())]
        assert [handle.fetch().sum().compute() for handle in handles] == [9, 9]
    """
    assert run_apart(source, a.address)[0] == 0


def test_what_could_not_come_back_as_its_own_type_is_refused(a, tmp_path):
    write(tmp_path, SST)
    pd.DataFrame({"sst": SST[0]}).to_csv(table := tmp_path / "step.csv")
    group, frame = zarr.open_group(tmp_path / "step.zarr"), dask.dataframe.read_csv(table)
    files = pyarrow.dataset.dataset(table, format="csv")
    paths, lines = dask.dataframe.from_pandas(pd.Series([str(table)])), dask.bag.read_text(table)
    sizes = paths.map(os.path.getsize, meta=(None, int))
    dasks = (
        frame,
        frame.sst,
        frame.sst.mean(),
        sizes,
        paths.size + frame.sst.size,
        lines,
        lines.count(),
    )
    for value in group, group["sst"], *dasks, files, *files.get_fragments():
        for way in WAYS:
            with pytest.raises(moorings.Refused, match="only says where its data are"):
                way(a, value)
    assert a.published() == []


def test_an_array_of_zarrs_in_memory_is_stored_whole(a):
    handle = a.put(array := zarr.create_array({}, data=SST))
    array[:] = 0
    assert np.array_equal(handle.fetch()[...], SST)


def test_a_frame_of_dasks_that_has_its_data_is_stored_whole(a):
    frame = dask.dataframe.from_pandas(pd.DataFrame({"sst": SST[0]}), 2)
    whole, total = a.put([frame, (frame[frame.sst < 3].sst * 2).sum()]).fetch()
    assert np.array_equal(whole.compute().sst, SST[0]) and total.compute() == 6


def test_a_single_element_of_dasks_keeps_its_type(a):
    days, names = da.arange(4, chunks=2), da.from_array(np.array(["a", "sea"]))
    for lazy in days.sum(), da.ma.masked_less(days, 9).sum(), names[0]:
        got = a.put(lazy).fetch()
        assert (got.dtype, repr(got.compute())) == (lazy.dtype, repr(lazy.compute()))


# Bug 3724: a decoded lazy variable is called unequal.


def store_decoded_variables(cluster, a, b, control=False):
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
    wrong = store_decoded_variables(cluster, a, b)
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
