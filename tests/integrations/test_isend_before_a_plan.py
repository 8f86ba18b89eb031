"""Bugs 4024 and 4081: an MPI team's `plan.run` comes between an `isend` and its wait."""

import os
import subprocess
import sys

import pytest

from support import WrongAnswer, demand
from support.toolchain import MPI_SETTINGS, need

SOURCE = """
import sys, numpy as np, moorings.mpi

with moorings.mpi.connect() as team:
    plan = team.plan(team.rank, 1, np.s_[:])
    if team.rank == 0:
        rows = [team.put(np.ones(2000)) for _ in range(8)]
        team.worker.fetch_many(rows)  # They are carried now.
        request = team.isend((rows, bytes(int(sys.argv[3]))), 1)
    else:
        team.recv(0)
    try:
        if sys.argv[1] == "True":
            got = team.allgather(team.rank)
        else:
            got = plan.run(np.array([team.rank]), timeout=float(sys.argv[2])).tolist()
    except moorings.Timeout:
        got = "the run timed out"
    if team.rank == 0:
        request.wait()
        print(got)
"""


def scene(cluster, control=False, seconds=30, own_bytes=0):
    """The ranks speak TCP, as on two hosts. The control has another of the team's collectives."""
    settings = MPI_SETTINGS | {"OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"}
    settings["MOORINGS_NODE"] = cluster.nodes[0].address
    words = ["mpirun", "--timeout", "90", "-n", "2", sys.executable, "-m", "mpi4py", "-c", SOURCE]
    words += [str(control), str(seconds), str(own_bytes)]
    got = subprocess.check_output(words, env=os.environ | settings, text=True).strip()
    return got != "[0, 1]" and got


def test_a_run_may_come_between_an_isend_and_its_wait(start):
    need("mpirun")
    wrong = scene(start(2, memory="64MiB"), seconds=8)
    demand(not wrong, wrong)


def test_so_it_may_if_the_message_itself_is_long(start):
    need("mpirun")
    wrong = scene(start(2, memory="64MiB"), seconds=8, own_bytes=1 << 20)
    demand(not wrong, wrong)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4081")
def test_and_if_the_store_has_no_room_for_that_message(start):
    need("mpirun")
    wrong = scene(start(2, memory="16MiB"), seconds=2, own_bytes=17 << 20)
    demand(not wrong, wrong)
