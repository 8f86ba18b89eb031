"""`moorings.mpi` and the Fortran module `moorings_mpi`, under a real mpirun."""

import os
import subprocess
import sys

import pytest

from support import ROOT, WrongAnswer, await_empty, demand, need_memory
from support.faults import keepers, paused
from support.toolchain import MPI_SETTINGS, PROGRAMS, need

ALL_PASSED = [f"rank {rank} passed" for rank in range(4)]


@pytest.fixture
def mpirun():
    need("mpirun")


def python_ranks(count, scene, cluster):
    nodes = [node.address for node in cluster.nodes]
    # `-m mpi4py` ends the whole job when one rank raises.
    return ["-n", count, sys.executable, "-m", "mpi4py", PROGRAMS / "ranks.py", scene, *nodes]


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
def test_an_isend_of_a_long_object_arrives_even_with_no_room_for_it(tools, start):
    cluster = start(3, memory="16MiB")
    output = tools.run("mpirun", "--timeout", 90, *python_ranks(4, "long_isends", cluster))
    assert sorted(output.splitlines()) == ALL_PASSED


@pytest.mark.usefixtures("mpirun")
def test_a_send_of_fetched_values_does_not_wait_for_its_receiver(tools, start):
    output = tools.run("mpirun", "--timeout", 60, *python_ranks(4, "fetched_first", start(3)))
    assert sorted(output.splitlines()) == ALL_PASSED


@pytest.mark.usefixtures("mpirun")
@pytest.mark.parametrize("what", ["wait", "load", "send", "collectives", "connect"])
def test_a_signal_loses_no_message_and_puts_no_rank_out_of_step(tools, cluster, what):
    output = tools.run("mpirun", "--timeout", 60, *python_ranks(4, f"interrupted_{what}", cluster))
    assert sorted(output.splitlines()) == ALL_PASSED


@pytest.mark.usefixtures("mpirun")
@pytest.mark.parametrize("scene", ["too_large", "over_2_gib"])
def test_more_than_mpi_can_count_is_refused_and_leaves_the_ranks_in_step(tools, cluster, scene):
    need_memory(7 << 30 if scene == "over_2_gib" else 0)
    output = tools.run("mpirun", "--timeout", 120, *python_ranks(4, scene, cluster))
    assert sorted(output.splitlines()) == ALL_PASSED


BROKEN_MPROBE = """#include <mpi.h>
int MPI_Mprobe(int s, int t, MPI_Comm c, MPI_Message *m, MPI_Status *x) { return MPI_ERR_OTHER; }
"""


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
def test_a_collective_is_pickled_and_copied_as_a_function_is(tools):
    rank = ["-n", 1, sys.executable, "-c", COPIED_COLLECTIVES]
    assert tools.run("mpirun", "--timeout", 60, *rank).strip() == "same"


@pytest.mark.usefixtures("mpirun")
def test_fortran_and_python_ranks_in_one_communicator(tools, cluster, a, tmp_path):
    program = tools.compile_fortran(PROGRAMS / "ranks.f90", tmp_path, mpi=True)
    fortran = [["-n", 1, program, node.address, ":"] for node in cluster.nodes[:2]]
    output = tools.run("mpirun", *fortran[0], *fortran[1], *python_ranks(2, "mixed", cluster))
    assert sorted(output.splitlines()) == ALL_PASSED
    await_empty(a)


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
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


@pytest.mark.usefixtures("mpirun")
def test_fortran_and_python_share_plans_and_global_arrays_of_random_tiles(
    tools, cluster, a, tmp_path
):
    program = tools.compile_fortran(PROGRAMS / "tiles.f90", tmp_path, mpi=True)
    nodes = [node.address for node in cluster.nodes]
    python = ["-n", 1, sys.executable, "-m", "mpi4py", PROGRAMS / "tiles.py", *nodes]
    assert tools.run("mpirun", *python, ":", "-n", 3, program, *nodes) == "True\n[1 3 5 7]\n"
    await_empty(a)


# What becomes of an MPI message that a Fortran rank can't load for now.

RECV = """
use mpi_f08
use moorings
use moorings_mpi
type(moorings_team) :: team, other
type(moorings_message) :: m, cue
character(moorings_id_bytes) :: test
integer(1), allocatable, asynchronous :: ticket(:)
type(MPI_Request) :: request
integer :: stat
call get_command_argument(1, test)
call MPI_Init()
call moorings_mpi_connect(MPI_COMM_WORLD, team)
call moorings_mpi_connect(MPI_COMM_SELF, other)
call moorings_send(team%worker, test, text="here")
call moorings_recv(team%worker, m)
! An open ticket, as only its load needs the keepers.
call moorings_dumps(team%worker, ticket, m%handles, "first")
call MPI_Isend(ticket, size(ticket), MPI_BYTE, 0, 7, team%comm, request)
call moorings_mpi_send(team, 0, 7, text="second")
call moorings_mpi_send(team, 0, 8, text="tag")
call moorings_mpi_send(other, 0, 7, text="team")
call moorings_drop(m%handles(1))
call moorings_send(team%worker, test, text="sent")
call moorings_recv(team%worker, cue)
call moorings_mpi_recv(team, 0, 7, m, stat=stat)
if (stat /= moorings_unavailable) error stop "the outage was not felt"
call moorings_send(team%worker, test, text="failed")
call moorings_recv(team%worker, cue)
call show(other, 0, 7)
call show(team, 0, 8)
call show(team, MPI_ANY_SOURCE, MPI_ANY_TAG)
if (m%text == "first") call show(team, 0, 7)
call MPI_Wait(request, MPI_STATUS_IGNORE)
call MPI_Finalize()
contains
subroutine show(ranks, source, tag)
  type(moorings_team), intent(in) :: ranks
  integer, intent(in) :: source, tag
  type(MPI_Status) :: status
  do
    call moorings_mpi_recv(ranks, source, tag, m, status, stat)
    if (stat /= moorings_unavailable) exit
  end do
  if (stat /= moorings_ok) error stop moorings_last_error()
  print "(a, 2(1x, i0))", m%text, status%MPI_TAG, size(m%handles)
end subroutine
end
"""


def test_a_recv_that_fails_in_an_outage_has_taken_nothing(tools, start, connect, tmp_path):
    need("mpirun")
    (source := tmp_path / "outage.f90").write_text(RECV)
    program = tools.compile_fortran(source, tmp_path, mpi=True, flags=["-O0"])
    cluster = start(5, memory="64MiB", expel_after=4)
    maker = connect(cluster.nodes[0])
    handle = maker.put(bytes(100_000))
    away = keepers(handle, cluster)
    here = next(node for node in cluster.nodes if node not in away)
    test = connect(here)
    maker.send(test, handle)
    held = test.recv(timeout=30).body
    with tools.start("mpirun", "--timeout", 90, "-n", 1, program, test.id, node=here) as job:
        test.send(rank := test.recv(timeout=60).sender, held)
        test.recv(timeout=30)
        held.drop()
        with paused(*(node.pid for node in away)):
            test.send(rank, "they are away")
            test.recv(timeout=30)
        test.send(rank, "they are back")
        output, _ = job.communicate(timeout=60)
    demand(output.splitlines() == ["team 7 0", "tag 8 0", "first 7 1", "second 7 0"], output)


# An MPI team's `plan.run` comes between an `isend` and its wait.

ISEND_BEFORE_A_PLAN = """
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


def isend_before_a_plan(cluster, control=False, seconds=30, own_bytes=0, threads="multiple"):
    """The control has another of the team's collectives."""
    got = run_ranks(cluster, 2, ISEND_BEFORE_A_PLAN, control, seconds, own_bytes, threads=threads)
    return got != "[0, 1]" and got


@pytest.mark.parametrize("threads", ["multiple", "funneled"])
def test_a_run_may_come_between_an_isend_and_its_wait(start, threads):
    need("mpirun")
    wrong = isend_before_a_plan(start(2, memory="64MiB"), seconds=8, threads=threads)
    demand(not wrong, wrong)


def test_so_it_may_if_the_message_itself_is_long(start):
    need("mpirun")
    wrong = isend_before_a_plan(start(2, memory="64MiB"), seconds=8, own_bytes=1 << 20)
    demand(not wrong, wrong)


def test_and_if_the_store_has_no_room_for_that_message(start):
    need("mpirun")
    wrong = isend_before_a_plan(start(2, memory="16MiB"), own_bytes=17 << 20)
    demand(not wrong, wrong)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4081")
def test_and_if_mpi_allows_only_one_thread(start):
    need("mpirun")
    wrong = isend_before_a_plan(
        start(2, memory="64MiB"), seconds=2, own_bytes=1 << 20, threads="funneled"
    )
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


# Bug 4142: `isend` of small fetched values needs room in the sender's store.

ISEND_FROM_A_FULL_HOST = """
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


def isend_from_a_full_host(cluster, control=False):
    """The control leaves room."""
    words = [
        "mpirun",
        "--timeout",
        "90",
        "-n",
        "2",
        sys.executable,
        "-m",
        "mpi4py",
        "-c",
        ISEND_FROM_A_FULL_HOST,
    ]
    words += [str(control), *(node.address for node in cluster.nodes)]
    got = subprocess.check_output(words, env=os.environ | MPI_SETTINGS, text=True).strip()
    return got != "8" and "isend raised StoreFull"


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 4142")
def test_a_rank_whose_store_is_full_can_isend_small_values(start):
    need("mpirun")
    wrong = isend_from_a_full_host(start(2, memory="16MiB"))
    demand(not wrong, wrong)
