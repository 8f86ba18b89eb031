"""What is stored or sent has the numbers that the object read as, whatever becomes of its file."""

import dataclasses
import os
import shutil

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

import moorings
from moorings.xarray import store
from support.open_bugs import run_apart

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


OPENERS = {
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
