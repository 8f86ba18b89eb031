"""Bug 3707: Dask frees what an argument puts as it is pickled."""

import os
import subprocess
import sys

from support import await_empty, demand

SOURCE = """
import sys, numpy as np, moorings, moorings.dask
from distributed import Client

class State:
    def __getstate__(self):
        return vars(self) or {"sst": moorings.current_worker().put(np.full(50_000, 7))}

worker, state = moorings.connect(), State()
if sys.argv[1] == "keeps":
    vars(state).update(state.__getstate__())
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    for _ in range(30):
        read = client.submit(lambda state: state.sst.fetch()[0], state, pure=False)
        if read.exception():
            break
    print(read.exception() or read.result())
"""


def test_a_task_holds_what_its_argument_puts(start, connect):
    node = start(2, memory="64MiB").nodes[0]
    settings = {"MOORINGS_NODE": node.address}
    words = [sys.executable, "-c", SOURCE, "makes"]
    answer = subprocess.check_output(words, env=os.environ | settings, text=True)
    demand(answer == "7\n", answer.strip())
    await_empty(connect(node))
