"""Bug 3706: an actor gets another value's handle."""

import os
import subprocess
import sys

from support import await_empty, demand

SOURCE = """
import sys, numpy as np, moorings, moorings.dask
from distributed import Client

class State:
    def __getstate__(self):
        return vars(self) or {"fields": list(map(moorings.current_worker().lookup, "uvwtspqr"))}

class Model:
    def read(self, state):
        return [int(field.fetch()[0]) for field in state.fields]

worker, state = moorings.connect(), State()
for number, name in enumerate("uvwtspqr"):
    worker.publish(name, worker.put(np.full(50_000, number)))
if sys.argv[1] == "keeps":
    vars(state).update(state.__getstate__())
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    model = client.submit(Model, actor=True).result()
    answers = [model.read(state).result() for _ in range(20)]
    print([answer for answer in answers if answer != list(range(8))])
"""


def test_an_actor_gets_the_handles_that_its_argument_makes(start, connect):
    node = start(2, memory="64MiB").nodes[0]
    settings = {"MOORINGS_NODE": node.address}
    words = [sys.executable, "-c", SOURCE, "makes"]
    wrong = subprocess.check_output(words, env=os.environ | settings, text=True)
    demand(wrong == "[]\n", wrong.strip())
    worker = connect(node)
    for name in worker.published():
        worker.unpublish(name)
    await_empty(worker)
