"""What becomes of an MPI message that a Fortran rank can't load for now."""

from support import demand
from support.faults import keepers, paused
from support.toolchain import need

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
