"""Bug 3540: a value is freed while its handle waits in mpi4py's executor."""

import os
import subprocess
import sys

from support import await_empty, demand
from support.toolchain import MPI_SETTINGS, need

SOURCE = """
import sys, time, numpy as np, moorings
from mpi4py.futures import MPIPoolExecutor

with moorings.connect() as worker, MPIPoolExecutor(main=False) as executor:
    executor.submit(time.sleep, 1)
    with worker.put(np.ones(50_000)) as sst:
        total = executor.submit(np.sum, sst)
        if sys.argv[1] == "after the result":
            total.result()
    print(total.exception() or total.result())
"""


def test_an_argument_may_be_dropped_once_an_mpi_executor_has_it(start, connect):
    need("mpirun")
    node = start(2, memory="64MiB").nodes[0]
    settings = MPI_SETTINGS | {"MOORINGS_NODE": node.address}
    words = ["mpirun", "-n", "2", sys.executable, "-m", "mpi4py.futures", "-c", SOURCE]
    words.append("at once")
    answer = subprocess.check_output(words, env=os.environ | settings, text=True)
    demand(answer == "50000.0\n", answer.strip())
    await_empty(connect(node))
