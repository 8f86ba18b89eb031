! The Fortran ranks of the scene `mixed` in ranks.py. One of them is rank 0.
program ranks
  use, intrinsic :: iso_fortran_env, only: int8, real64
  use mpi_f08
  use moorings
  use moorings_mpi
  implicit none
  type(moorings_team) :: team
  type(moorings_message) :: message
  type(moorings_handle) :: handle
  type(moorings_ranks) :: unnamed, skipped, named
  type(MPI_Status) :: status
  integer(int8), allocatable :: ticket(:)
  integer(int8) :: buffer(1000)
  character(200) :: node
  integer :: root, left, right, nbytes, stat

  call MPI_Init()
  call get_command_argument(1, node)
  call moorings_mpi_connect(MPI_COMM_WORLD, team, node)
  left = modulo(team%rank - 1, team%size)
  right = modulo(team%rank + 1, team%size)

  do root = 0, team%size - 1
    if (team%rank == root) call moorings_put(team%worker, field(root), handle)
    call moorings_mpi_bcast(team, root, message, handle, "analysis")
    call moorings_drop(handle)
    if (message%text /= "analysis" .or. message%sender /= team%ids(root)) error stop "bcast"
    call check(root)
  end do

  call moorings_put(team%worker, field(team%rank), handle, to=team%ids(right:right))
  call moorings_mpi_send(team, right, 5, handle)
  call moorings_mpi_send(team, MPI_PROC_NULL, 5, handle)
  call moorings_dumps(team%worker, ticket, handle, to=[team%ids(right)])
  call MPI_Send(ticket, size(ticket), MPI_BYTE, right, 6, MPI_COMM_WORLD)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  call moorings_mpi_send(team, right, -5, handle, stat=stat)
  if (stat /= moorings_refused) error stop "a tag that MPI refuses"
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL)
  call moorings_drop(handle)

  call moorings_mpi_recv(team, MPI_ANY_SOURCE, 5, message, status)
  if (status%MPI_SOURCE /= left) error stop "source"
  call check(left)
  call moorings_mpi_recv(team, MPI_PROC_NULL, 5, message)
  if (size(message%handles) /= 0) error stop "from nobody"
  call MPI_Recv(buffer, size(buffer), MPI_BYTE, left, 6, MPI_COMM_WORLD, status)
  call MPI_Get_count(status, MPI_BYTE, nbytes)
  call moorings_loads(team%worker, buffer(:nbytes), message)
  call check(left)

  call moorings_put(team%worker, field(team%rank), handle)
  call moorings_mpi_send(team, right, 7, handle, repeat("long", 5000))
  call moorings_drop(handle)
  call moorings_mpi_recv(team, left, 7, message)
  if (message%text /= repeat("long", 5000)) error stop "a long text"
  call check(left)

  call moorings_team_up(team%worker, team%ids, unnamed)
  call gather_ranks(unnamed)
  call moorings_team_up(team%worker, team%ids, skipped, stat)
  call moorings_team_up(team%worker, team%ids, named, name="again  ")
  call gather_ranks(named)

  call moorings_mpi_bcast(team, 0, message, handle, stat=stat)
  if (stat /= merge(moorings_handle_dropped, moorings_refused, team%rank == 0)) error stop "stat"
  call moorings_mpi_bcast(team, 2, message, stat=stat)
  if (stat /= moorings_bad_message) error stop "a dict"

  call MPI_Barrier(MPI_COMM_WORLD)
  call MPI_Barrier(MPI_COMM_WORLD)
  call moorings_close(team%worker)
  print "(a, i0, a)", "rank ", team%rank, " passed"
  call MPI_Finalize()

contains

  function field(number)
    integer, intent(in) :: number
    real(real64), allocatable :: field(:)
    integer :: i

    allocate(field(50000))
    do i = 1, size(field)
      field(i) = i - 1 + number
    end do
  end function

  subroutine gather_ranks(members)
    type(moorings_ranks), intent(in) :: members
    type(moorings_plan_t) :: plan
    integer :: found(team%size), i

    call moorings_plan(members, [team%rank + 1], [team%rank + 1], [1], [team%size], plan)
    call moorings_run(plan, [team%rank], found)
    if (any(found /= [(i, i = 0, team%size - 1)])) error stop "a plan"
  end subroutine

  subroutine check(number)
    integer, intent(in) :: number
    real(real64), pointer :: fetched(:)
    type(moorings_pin) :: pin

    call moorings_fetch(message%handles(1), fetched, pin)
    if (any(fetched /= field(number))) error stop "wrong value"
    call moorings_unpin(pin)
    call moorings_drop(message%handles)
  end subroutine
end program
