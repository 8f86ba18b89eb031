"""`moorings.mpi` and the Fortran module `moorings_mpi` under a real mpirun, and the ensemble."""

import sys

import pytest

from support import ROOT, await_empty, need_memory
from support.toolchain import PROGRAMS, need

ALL_PASSED = [f"rank {rank} passed" for rank in range(4)]


@pytest.fixture(autouse=True)
def mpirun():
    need("mpirun")


def python_ranks(count, scene, cluster):
    nodes = [node.address for node in cluster.nodes]
    # `-m mpi4py` ends the whole job when one rank raises.
    return ["-n", count, sys.executable, "-m", "mpi4py", PROGRAMS / "ranks.py", scene, *nodes]


@pytest.mark.parametrize(
    "scene",
    [
        "point_to_point",
        "collectives",
        "failures",
        "one_bad_part",
        "unreadable",
        "sender_leaves",
        "refused_by_mpi",
        "named_teams",
    ],
)
def test_python_ranks(tools, cluster, a, scene):
    output = tools.run("mpirun", *python_ranks(4, scene, cluster))
    assert sorted(output.splitlines()) == ALL_PASSED
    await_empty(a)


def test_an_isend_of_a_long_object_arrives_even_with_no_room_for_it(tools, start):
    cluster = start(3, memory="16MiB")
    output = tools.run("mpirun", "--timeout", 90, *python_ranks(4, "long_isends", cluster))
    assert sorted(output.splitlines()) == ALL_PASSED


def test_a_send_of_fetched_values_does_not_wait_for_its_receiver(tools, start):
    output = tools.run("mpirun", "--timeout", 60, *python_ranks(4, "fetched_first", start(3)))
    assert sorted(output.splitlines()) == ALL_PASSED


@pytest.mark.parametrize("what", ["wait", "load", "send", "collectives", "connect"])
def test_a_signal_loses_no_message_and_puts_no_rank_out_of_step(tools, cluster, what):
    output = tools.run("mpirun", "--timeout", 60, *python_ranks(4, f"interrupted_{what}", cluster))
    assert sorted(output.splitlines()) == ALL_PASSED


@pytest.mark.parametrize("scene", ["too_large", "over_2_gib"])
def test_more_than_mpi_can_count_is_refused_and_leaves_the_ranks_in_step(tools, cluster, scene):
    need_memory(7 << 30 if scene == "over_2_gib" else 0)
    output = tools.run("mpirun", "--timeout", 120, *python_ranks(4, scene, cluster))
    assert sorted(output.splitlines()) == ALL_PASSED


BROKEN_MPROBE = """#include <mpi.h>
int MPI_Mprobe(int s, int t, MPI_Comm c, MPI_Message *m, MPI_Status *x) { return MPI_ERR_OTHER; }
"""


@pytest.mark.parametrize("scene", ["point_to_point", "interrupted_wait"])
def test_recv_needs_no_matched_probes_if_mpi4py_is_told_so(tools, cluster, tmp_path, scene):
    (tmp_path / "broken.c").write_text(BROKEN_MPROBE)
    tools.run("mpicc", "-shared", "-fPIC", tmp_path / "broken.c", "-o", tmp_path / "broken.so")
    words = python_ranks(4, scene, cluster)
    words[2:2] = "env", f"LD_PRELOAD={tmp_path}/broken.so", "MPI4PY_RC_RECV_MPROBE=0"
    assert sorted(tools.run("mpirun", "--timeout", 60, *words).splitlines()) == ALL_PASSED


RECURSION = """
import sys, moorings.mpi

with moorings.mpi.connect(address=sys.argv[1]) as team:
    def at_depth(depth):
        return at_depth(depth - 1) if depth else team.bcast()
    for depth in range(sys.getrecursionlimit() - 30, sys.getrecursionlimit()):
        try:
            at_depth(depth)
        except (RecursionError, moorings.Error):
            pass
    print("ended")
"""


def test_a_collective_at_the_limit_of_recursion_raises(tools, cluster):
    ranks = ["-n", 1, sys.executable, "-m", "mpi4py", "-c", RECURSION, cluster.nodes[0].address]
    assert tools.run("mpirun", "--timeout", 20, *ranks) == "ended\n"


LATE = """
import sys, time, moorings.mpi

with moorings.mpi.connect(address=sys.argv[1]) as team:
    if team.rank == 0:
        team.send(team.worker.put(bytes(50_000)), 1)
        team.isend(team.worker.put(bytes(60_000)), 1).wait()
        team.bcast(team.worker.put(bytes(70_000)))
    else:
        time.sleep(4)
        print([len(it.fetch()) for it in (team.recv(source=0), team.recv(source=0), team.bcast())])
"""


def test_a_message_outlasts_the_nodes_deadline_for_tickets(tools, start, connect):
    node = start(2, ticket_ttl=1).nodes[0]
    ranks = ["-n", 2, sys.executable, "-m", "mpi4py", "-c", LATE, node.address]
    assert tools.run("mpirun", "--timeout", 60, *ranks) == "[50000, 60000, 70000]\n"
    await_empty(connect(node))


EXECUTOR = """
import sys, moorings
from mpi4py.futures import MPICommExecutor

def make():
    return moorings.current_worker().put(b"tide" * 10_000)

moorings.connect(sys.argv[1])
with MPICommExecutor() as executor:
    if executor:
        with moorings.connect(sys.argv[1]):
            handle = executor.submit(make).result()
        print(bytes(handle[:4]).decode())
"""


def test_an_executors_result_outlives_a_worker_that_was_open_while_it_came(tools, cluster):
    ranks = ["-n", 2, sys.executable, "-m", "mpi4py", "-c", EXECUTOR, cluster.nodes[0].address]
    assert tools.run("mpirun", "--timeout", 60, *ranks) == "tide\n"


COPIED_COLLECTIVES = """
import copy, pickle, weakref
from moorings.mpi import Team, connect

for function in connect, Team.bcast:
    assert pickle.loads(pickle.dumps(function)) is function
    assert copy.deepcopy(function) is weakref.ref(function)() is function
print("same")
"""


def test_a_collective_is_pickled_and_copied_as_a_function_is(tools):
    rank = ["-n", 1, sys.executable, "-c", COPIED_COLLECTIVES]
    assert tools.run("mpirun", "--timeout", 60, *rank).strip() == "same"


def test_fortran_and_python_ranks_in_one_communicator(tools, cluster, a, tmp_path):
    program = tools.compile_fortran(PROGRAMS / "ranks.f90", tmp_path, mpi=True)
    fortran = [["-n", 1, program, node.address, ":"] for node in cluster.nodes[:2]]
    output = tools.run("mpirun", *fortran[0], *fortran[1], *python_ranks(2, "mixed", cluster))
    assert sorted(output.splitlines()) == ALL_PASSED
    await_empty(a)


def test_a_fortran_broadcast_in_place(tools, cluster, tmp_path):
    source = tmp_path / "in_place.f90"
    source.write_text("""
        use mpi_f08
        use moorings
        use moorings_mpi
        type(moorings_team) :: team
        type(moorings_handle) :: handle
        type(moorings_message) :: m
        call MPI_Init()
        call moorings_mpi_connect(MPI_COMM_WORLD, team)
        call moorings_put(team%worker, [1, 2, 3], handle)
        call moorings_mpi_bcast(team, 0, m, handle, "day")
        call moorings_mpi_bcast(team, 1, m, m%handles, m%text)
        print "(a, i2)", m%text, moorings_shape(m%handles(1))
        call MPI_Finalize()
        end
    """)
    program = tools.compile_fortran(source, tmp_path, mpi=True)
    assert tools.run("mpirun", "-n", 2, program, node=cluster.nodes[0]) == "day 3\n" * 2


def test_a_fortran_send_of_a_fetched_value_does_not_wait_for_its_receiver(tools, start, tmp_path):
    source = tmp_path / "fetched_first.f90"
    source.write_text("""
        use mpi_f08
        use moorings
        use moorings_mpi
        type(moorings_team) :: team
        type(moorings_handle) :: handle
        type(moorings_message) :: m
        type(moorings_pin) :: pin
        integer, pointer :: edge(:)
        call MPI_Init()
        call moorings_mpi_connect(MPI_COMM_WORLD, team)
        call moorings_put(team%worker, [(3, i = 1, 4000)], handle)
        call moorings_fetch(handle, edge, pin)
        call moorings_mpi_send(team, 1 - team%rank, 0, handle)
        call moorings_mpi_recv(team, 1 - team%rank, 0, m)
        call moorings_fetch(m%handles(1), edge, pin)
        print "(i0)", sum(edge)
        call MPI_Finalize()
        end
    """)
    program, node = tools.compile_fortran(source, tmp_path, mpi=True), start(2).nodes[0]
    assert tools.run("mpirun", "--timeout", 60, "-n", 2, program, node=node) == "12000\n" * 2


@pytest.mark.parametrize("kill", [[], ["--kill"]], ids=["calm", "kill"])
def test_the_ensemble_matches_a_serial_run(tools, tmp_path, kill, python):
    need("cmake", "gfortran", "mpifort")
    example = ROOT / "examples" / "ensemble"
    tools.run("cmake", "-S", example, "-B", tmp_path / "build")
    tools.run("cmake", "--build", tmp_path / "build")
    output = tools.run(python, example / "run.py", tmp_path / "build" / "member", *kill)
    assert ("its tasks go to the others" in output) == bool(kill)
    assert "matches the serial run" in output
    assert "every value has been freed" in output


def test_fortran_and_python_share_plans_and_global_arrays_of_random_tiles(
    tools, cluster, a, tmp_path
):
    program = tools.compile_fortran(PROGRAMS / "tiles.f90", tmp_path, mpi=True)
    nodes = [node.address for node in cluster.nodes]
    python = ["-n", 1, sys.executable, "-m", "mpi4py", PROGRAMS / "tiles.py", *nodes]
    assert tools.run("mpirun", *python, ":", "-n", 3, program, *nodes) == "True\n[1 3 5 7]\n"
    await_empty(a)
