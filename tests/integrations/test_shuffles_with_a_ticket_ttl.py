"""Bug 3542: `--ticket-ttl` frees the values in a peer-to-peer shuffle."""

import os
import subprocess
import sys

from support import await_empty, demand

SOURCE = """
import time
import dask.array, numpy as np
import moorings, moorings.dask
from distributed import Client

def member(block_id=None):
    time.sleep(5 * block_id[0])  # The second is slow.
    row = np.empty((1, 2), object)
    for day in range(2):
        row[0, day] = moorings.current_worker().put(np.ones(50_000))
    return row

with Client(n_workers=1, threads_per_worker=2, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    rows = dask.array.map_blocks(member, chunks=((1, 1), (2,)), meta=np.empty((0, 0), object))
    try:
        days = rows.rechunk((2, 1), method="p2p").compute()
        print(sum(handle.fetch().sum() for handle in days.flat))
    except (RuntimeError, moorings.Error) as error:
        print(repr(error.__cause__ or error))
"""


def test_a_shuffle_may_take_longer_than_the_ticket_ttl(start, connect):
    cluster = start(2, memory="64MiB", ticket_ttl=2)
    settings = os.environ | {"MOORINGS_NODE": cluster.nodes[0].address}
    answer = subprocess.check_output([sys.executable, "-c", SOURCE], env=settings, text=True)
    demand(answer == "200000.0\n", answer.strip())
    await_empty(connect(cluster.nodes[0]))
