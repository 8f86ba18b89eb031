"""Bug 4142: `isend` of small fetched values needs room in the sender's store."""

import os
import subprocess
import sys

import pytest

from support import WrongAnswer, demand
from support.toolchain import MPI_SETTINGS, need

pytestmark = pytest.mark.slow

SOURCE = """
import contextlib, sys, time, numpy as np, moorings.mpi
from mpi4py import MPI

with moorings.mpi.connect(address=sys.argv[2 + MPI.COMM_WORLD.rank]) as team:
    if team.rank == 0:
        rows, held = [team.put(np.ones(2000)) for _ in range(8)], []
        team.worker.fetch_many(rows)  # They are carried now.
        time.sleep(0.3)
        for size in [] if sys.argv[1] == "True" else [1 << 20, 1 << 16, 8000]:
            with contextlib.suppress(moorings.Error):
                while True:
                    held.append(team.worker.put(bytes(size), timeout=0.5))
        try:
            team.isend(rows, 1).wait()
        except moorings.StoreFull:
            team.send([], 1)
    else:
        print(len(team.recv(0)))
    team.comm.Barrier()
"""


def scene(cluster, control=False):
    """The control leaves room."""
    words = ["mpirun", "--timeout", "90", "-n", "2", sys.executable, "-m", "mpi4py", "-c", SOURCE]
    words += [str(control), *(node.address for node in cluster.nodes)]
    got = subprocess.check_output(words, env=os.environ | MPI_SETTINGS, text=True).strip()
    return got != "8" and "isend raised StoreFull"


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 4142")
def test_a_rank_whose_store_is_full_can_isend_small_values(start):
    need("mpirun")
    wrong = scene(start(2, memory="16MiB"))
    demand(not wrong, wrong)
