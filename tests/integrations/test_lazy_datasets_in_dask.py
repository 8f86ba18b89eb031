"""Bug 3536: Dask reads every variable of a lazy dataset to measure it."""

import os
import subprocess
import sys

import numpy as np
import xarray as xr
from dask.tokenize import tokenize

import moorings
import moorings.xarray
from support import demand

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
