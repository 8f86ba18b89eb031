"""An MPI team's `plan.run` comes between an `isend` and its wait."""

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


def run_ranks(cluster, count, source, *arguments, threads="multiple"):
    """The ranks speak TCP, as on two hosts."""
    settings = MPI_SETTINGS | {"OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"}
    settings |= {"MOORINGS_NODE": cluster.nodes[0].address, "MPI4PY_RC_THREAD_LEVEL": threads}
    words = ["mpirun", "--timeout", 90, "-n", count, sys.executable, "-m", "mpi4py", "-c", source]
    words = [*map(str, [*words, *arguments])]
    return subprocess.check_output(words, env=os.environ | settings, text=True).strip()


def scene(cluster, control=False, seconds=30, own_bytes=0, threads="multiple"):
    """The control has another of the team's collectives."""
    got = run_ranks(cluster, 2, SOURCE, control, seconds, own_bytes, threads=threads)
    return got != "[0, 1]" and got


@pytest.mark.parametrize("threads", ["multiple", "funneled"])
def test_a_run_may_come_between_an_isend_and_its_wait(start, threads):
    need("mpirun")
    wrong = scene(start(2, memory="64MiB"), seconds=8, threads=threads)
    demand(not wrong, wrong)


def test_so_it_may_if_the_message_itself_is_long(start):
    need("mpirun")
    wrong = scene(start(2, memory="64MiB"), seconds=8, own_bytes=1 << 20)
    demand(not wrong, wrong)


def test_and_if_the_store_has_no_room_for_that_message(start):
    need("mpirun")
    wrong = scene(start(2, memory="16MiB"), own_bytes=17 << 20)
    demand(not wrong, wrong)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4081")
def test_and_if_mpi_allows_only_one_thread(start):
    need("mpirun")
    wrong = scene(start(2, memory="64MiB"), seconds=2, own_bytes=1 << 20, threads="funneled")
    demand(not wrong, wrong)


STRANGERS = """
import sys, time, numpy as np, moorings.mpi
from mpi4py import MPI

with moorings.mpi.connect() as team:
    plan = team.plan(team.rank, 1, np.s_[:])
    request = team.isend("short", 3 if team.rank == 0 else MPI.PROC_NULL)
    assert team.rank != 3 or team.recv(0) == "short"
    plan.run([team.rank], timeout=30)
if team.rank == 0:  # The others end with their threads still calling MPI.
    request.wait()
if sys.argv[1] == "finalize":
    MPI.Finalize()
    time.sleep(0.05)
"""


@pytest.mark.parametrize("end", ["finalize", "exit"])
def test_and_if_it_is_the_first_message_between_two_ranks(start, end):
    need("mpirun")
    run_ranks(start(2), 4, STRANGERS, end)
