"""Global arrays and lazy datasets, through Dask and xarray."""

import os
import random
import subprocess
import sys

import dask
import numpy as np
import pytest
import xarray
import xarray as xr
from dask.tokenize import tokenize

import moorings
import moorings.xarray
from moorings import GlobalArray
from support import WrongAnswer, await_empty, demand
from support.open_bugs import run_apart
from support.tilings import offset_of, random_boxes, random_field
from with_dask.scenes import dask_on


def tiled(worker, field, boxes, **options):
    tiles = [(offset_of(box), worker.put(field[box])) for box in boxes]
    return GlobalArray(field.shape, tiles, **options)


def test_a_grid_has_a_chunk_for_each_tile_and_for_each_gap(a):
    field = np.arange(70.0).reshape(7, 10)
    boxes = [np.s_[0:3, 0:6], np.s_[0:3, 6:10], np.s_[3:7, 0:6]]
    lazy, bare = tiled(a, field, boxes, fill_value=-1).to_dask(), tiled(a, field, boxes).to_dask()
    field[3:, 6:] = -1
    assert lazy.chunks == ((3, 4), (6, 4))
    assert np.array_equal(lazy.compute(), field)
    assert np.array_equal(bare[:3].compute(), field[:3])
    with pytest.raises(moorings.Refused, match="gap"):
        bare.compute()


def test_tiles_that_form_no_grid_are_read_in_even_chunks(a):
    for rng in map(random.Random, range(10)):
        field = random_field(rng, rng.choice([(40, 50), (9, 8, 7), (0, 4)]), "i4")
        lazy = tiled(a, field, random_boxes(rng, field.shape, 12)).to_dask()
        np.testing.assert_array_equal(lazy.compute(), field, strict=True)


def test_xarray_writes_it_as_zarr(a, tmp_path):
    field = np.arange(70.0).reshape(7, 10)
    boxes = [np.s_[y : min(y + 3, 7), x : x + 5] for y in (0, 3, 6) for x in (0, 5)]
    sst = tiled(a, field, boxes).to_xarray(("lat", "lon"), {"lat": np.arange(7) * 2})
    assert sst.sel(lat=4).values.tolist() == field[2].tolist()
    sst.to_dataset(name="sst").to_zarr(tmp_path / "out", consolidated=False)
    assert np.array_equal(xarray.open_zarr(tmp_path / "out", consolidated=False).sst, field)


def test_xarray_takes_the_mean_of_a_field_of_three_times_a_hosts_memory(start, connect):
    memory, side = 32 << 20, 256
    cluster = start(10, memory=memory)
    reader, *_ = workers = [connect(node) for node in cluster.nodes]
    tiles, total, rng = [], 0, np.random.default_rng(1)
    for number in range(192):
        tile, maker = rng.integers(0, 1000, (side, side)).astype(float), workers[number % 10]
        total += tile.sum()
        maker.send(reader, maker.put(tile))
        tiles.append(((number // 16 * side, number % 16 * side), reader.recv(timeout=60).body))
    field = GlobalArray((12 * side, 16 * side), tiles).to_xarray(("y", "x"))
    assert field.nbytes == 3 * memory
    with dask.config.set(num_workers=4):
        assert float(field.mean()) == total / field.size


def test_a_chunks_task_runs_on_a_host_that_has_it(cluster, a, b, c):
    def which_node(block):
        return np.full((1, 1), addresses.index(os.environ["MOORINGS_NODE"]) + block.sum())

    addresses = [node.address for node in cluster.nodes]
    for maker in [a, b, c] * 8:
        maker.send(a, maker.put(np.zeros((1, 5000))))
    g = GlobalArray((24, 5000), [((row, 0), a.recv(timeout=60).body) for row in range(24)])
    # An idle worker may steal a task, wherever that would rather run.
    with dask.config.set({"distributed.scheduler.work-stealing": False}), dask_on(cluster):
        ran_on = (g.to_dask() * 2).map_blocks(which_node, chunks=(1, 1), dtype=float).compute()
        for (node,), (_, handle) in zip(ran_on, g.tiles, strict=True):
            assert cluster.nodes[int(node)].id in handle.hosts
        g.drop()
        await_empty(a)


# Bug 3536: Dask reads every variable of a lazy dataset to measure it.

SOURCE = """
import sys, time, moorings, moorings.dask
from distributed import Client, wait

worker = moorings.connect()
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    wait(result := client.submit(lambda lazy: %s, worker.lookup("state")))
    assert result.status == "finished"
    time.sleep(1)
    print(worker.stats()["hosts"][sys.argv[1]]["stored_bytes"])
"""


def test_a_lazy_dataset_that_a_task_returns_moves_no_numbers(start, connect):
    cluster = start(2, memory="256MiB")
    model = connect(cluster.nodes[0])
    state = xr.Dataset({name: (("y", "x"), np.ones((1000, 1000))) for name in "uvts"})
    model.publish("state", moorings.xarray.store(model, state))
    node = cluster.add_node()
    words = [sys.executable, "-c", SOURCE % "lazy.assign_attrs(day=1)", node.id]
    moved = int(subprocess.check_output(words, env=os.environ | {"MOORINGS_NODE": node.address}))
    demand(moved < 1_000_000, f"{moved} bytes have moved")


def test_a_token_reads_no_numbers_and_tells_selections_apart(a):
    state = xr.Dataset({name: (("y", "x"), np.ones((100, 100))) for name in "uv"})
    lazy = moorings.xarray.store(a, state)
    u, v = lazy.u.variable, lazy.v.variable
    (changed := u.copy())[0, 0] = 2
    a.close()
    each = [u, v, u[0], u[1], u[:2], u[1:3], u[[1, 2]], u[[2, 1]], u.T, u.T[0], u.T[1], changed]
    assert len(set(map(tokenize, each))) == len(each)
    assert tokenize(lazy.isel(x=3)) == tokenize(lazy.isel(x=3))


def test_a_decoded_variable_has_another_token_than_its_stored_numbers(a):
    packed = xr.Dataset({"u": ("x", np.ones(10_000), {"scale_factor": 100.0})})
    lazy = moorings.xarray.store(a, packed)
    assert tokenize(xr.decode_cf(lazy)) != tokenize(lazy.drop_attrs())


WITH_QUERY_PLANNING = """
import os, sys
os.environ["DASK_ARRAY__QUERY_PLANNING"] = "True"
import dask.array, moorings, numpy

worker = moorings.connect(sys.argv[1])
for make in (
    lambda: worker.put(dask.array.ones(4, chunks=2)).fetch(),
    lambda: moorings.GlobalArray(4, [(0, worker.put(numpy.ones(4)))]).to_dask(),
):
    try:
        assert make().sum().compute() == 4
    except moorings.Refused:
        pass
    except (AttributeError, TypeError) as error:
        print(repr(error))
"""


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6111")
def test_an_array_with_query_planning_works_or_is_refused(a):
    """It is not strict, since a newer Dask may differ."""
    code, errors = run_apart(WITH_QUERY_PLANNING, a.address)
    assert code == 0
    demand(not errors, errors)
