"""Bug 3546: one lost tile makes the others unreadable, once Dask has passed the array on."""

import os
import subprocess
import sys

import numpy as np

from support import await_empty, demand

SOURCE = """
import sys, numpy as np, moorings, moorings.dask
from distributed import Client

worker = moorings.connect()
tiles = [(0, worker.lookup("west")), (50_000, worker.put(np.ones(50_000)))]
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    field = client.scatter(moorings.GlobalArray(100_000, tiles[:: int(sys.argv[1])]))
    print("scattered", flush=True)
    input()
    while True:
        try:
            tiles[0][1].fetch()
            sys.exit("the tile was not lost")
        except moorings.Unavailable:
            continue
        except moorings.ValueLost:
            break
    try:
        print(field.result()[-1])
    except moorings.ValueLost as error:
        print(repr(error))
"""


def test_a_sound_tile_can_be_read_beside_a_lost_one_from_dask(start, connect):
    cluster = start(2, memory="64MiB")
    keepers, model = list(cluster.nodes), connect(cluster.nodes[0])
    model.publish("west", model.put(np.ones(50_000)))
    cluster.add_node()
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE, "1"],
        env=os.environ | {"MOORINGS_NODE": cluster.add_node().address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "scattered\n"
        for node in keepers:
            node.kill()
        for node in keepers:
            node.restart(repaired=False)
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "1.0\n", answer.strip())
    await_empty(connect(cluster.nodes[-1]))
