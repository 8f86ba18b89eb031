"""Bug 3705: an actor's answer calls a sound value lost."""

import os
import subprocess
import sys

import numpy as np

from support import await_empty, demand

SOURCE = """
import sys, time, types, numpy as np, dask.array, moorings, moorings.dask
from distributed import Client

def read(handle):
    while True:
        try:
            return int(handle.fetch()[0])
        except moorings.Unavailable:
            time.sleep(0.1)
        except moorings.ValueLost:
            return "lost"

def make():
    return moorings.current_worker().put(np.full(50_000, 2))

def lose():
    print("ready", flush=True)
    input()
    assert read(west) == ("lost" if sys.argv[1] == "2" else 1)

worker = moorings.connect()
west = worker.lookup("west")
with Client(n_workers=2, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)

    class Model:
        def keep(self, west):
            self.state = types.SimpleNamespace(west=west, east=make())

        def give(self):
            return self.state

    model = client.submit(Model, actor=True).result()
    model.keep(west).result()
    lose()
    print(read(model.give().result().east))
"""


def test_an_actors_answer_gives_a_sound_handle_beside_a_lost_one(start, connect):
    cluster = start(2, memory="64MiB")
    doomed, model = list(cluster.nodes), connect(cluster.nodes[0])
    model.publish("west", model.put(np.ones(50_000, int)))
    cluster.add_node()
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE, str(len(doomed))],
        env=os.environ | {"MOORINGS_NODE": cluster.add_node().address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "ready\n"
        for node in doomed:
            node.kill()
        for node in doomed:
            node.restart(repaired=False)
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "2\n", answer.strip())
    await_empty(connect(cluster.nodes[-1]))
