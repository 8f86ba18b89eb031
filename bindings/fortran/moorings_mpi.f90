!> Handles in MPI messages. Each call matches its namesake in Python's `moorings.mpi`, so one
!> communicator can have ranks in both languages. See docs/guide/mpi.md.
module moorings_mpi
  use, intrinsic :: iso_c_binding, only: c_double, c_int, c_int8_t, c_int64_t
  use mpi_f08
  use moorings
  implicit none
  private
  public :: moorings_mpi_connect, moorings_mpi_send, moorings_mpi_recv, moorings_mpi_bcast

  !> A message ends with its receiver, however late that is, so `--ticket-ttl` is not for it.
  real(c_double), parameter :: no_deadline = huge(1.0_c_double)
  !> Of the team that `connect` gives. That is often left unused, which must hold up no later team.
  character(*), parameter :: team_name = "moorings.mpi"

  !> A communicator whose ranks each have a worker.
  type, public, extends(moorings_ranks) :: moorings_team
    type(MPI_Comm) :: comm
    type(moorings_worker) :: worker
    integer :: rank = -1, size = 0
    character(moorings_id_bytes), allocatable :: ids(:) !< Each rank's worker, from 0.
  end type

  !> A message that MPI has handed over, and no `recv` has returned.
  type :: arrival_t
    character(moorings_id_bytes) :: receiver
    type(MPI_Status) :: found
    integer(c_int8_t), allocatable :: ticket(:)
    integer(c_int64_t) :: number = 0 !< Its place in the order, once it has been kept.
    type(arrival_t), pointer :: next => null()
  end type

  !> Those whose loads may succeed later, oldest first.
  type(arrival_t), pointer :: unread => null()
  integer(c_int64_t) :: last_number = 0
  !> A `pthread_mutex_t` for `unread`, as Fortran has no lock for threads. Linux's start as zeros.
  integer(c_int64_t) :: mutex(8) = 0

  interface
    integer(c_int) function pthread_mutex_lock(mutex) bind(c)
      import :: c_int, c_int64_t
      integer(c_int64_t), intent(inout) :: mutex(*)
    end function

    integer(c_int) function pthread_mutex_unlock(mutex) bind(c)
      import :: c_int, c_int64_t
      integer(c_int64_t), intent(inout) :: mutex(*)
    end function
  end interface

contains

  !> Collective. If any rank can't connect, all fail. With `use mpi`, pass `MPI_Comm(comm)`.
  subroutine moorings_mpi_connect(comm, team, address, name, stat)
    type(MPI_Comm), intent(in) :: comm
    type(moorings_team), intent(out) :: team
    character(*), intent(in), optional :: address, name
    integer, intent(out), optional :: stat
    character(moorings_id_bytes) :: id

    team%comm = comm
    call MPI_Comm_rank(comm, team%rank)
    call MPI_Comm_size(comm, team%size)
    allocate(team%ids(0:team%size - 1))
    call moorings_connect(team%worker, address, name, stat=stat)
    id = ""
    if (.not. failed(stat)) id = moorings_id(team%worker)
    call MPI_Allgather(id, len(id), MPI_BYTE, team%ids, len(id), MPI_BYTE, comm)
    if (failed(stat)) return
    if (all(team%ids /= "")) then
      call moorings_team_up(team%worker, team%ids, team%moorings_ranks, stat, team_name)
      return
    end if
    call moorings_close(team%worker)
    call moorings_refuse("another rank could not connect to its node; see its error", stat)
  end subroutine

  !> One MPI_Send of a short ticket for `dest`. The handles may be dropped at once.
  subroutine moorings_mpi_send(team, dest, tag, handles, text, stat)
    type(moorings_team), intent(in) :: team
    integer, intent(in) :: dest, tag
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text
    integer, intent(out), optional :: stat
    integer(c_int8_t), allocatable :: ticket(:)
    integer :: error, ignored

    if (present(stat)) stat = moorings_ok
    if (dest == MPI_PROC_NULL) return
    if (dest < 0 .or. dest >= team%size) then
      call moorings_refuse("`dest` is not a rank of this communicator", stat)
      return
    end if
    call moorings_dumps(team%worker, ticket, handles, text, team%ids(dest:dest), stat=stat, &
                        ttl=no_deadline, short=.true.)
    if (failed(stat)) return
    call MPI_Send(ticket, size(ticket), MPI_BYTE, dest, tag, team%comm, error)
    if (error == MPI_SUCCESS) return
    call moorings_cancel(team%worker, ticket, stat=ignored)
    call moorings_refuse("MPI refused the message, so nothing was sent; check its tag", stat)
  end subroutine

  !> From MPI_PROC_NULL, the message is empty. One that can't be loaded for now stays for the next
  !> call that matches it.
  subroutine moorings_mpi_recv(team, source, tag, message, status, stat)
    type(moorings_team), intent(in) :: team
    integer, intent(in) :: source, tag
    type(moorings_message), intent(out) :: message
    type(MPI_Status), intent(out), optional :: status
    integer, intent(out), optional :: stat
    type(arrival_t), pointer :: arrival
    type(MPI_Message) :: matched
    integer :: nbytes

    call take_unread(team, source, tag, arrival)
    if (.not. associated(arrival)) then
      allocate(arrival)
      arrival%receiver = team%ids(team%rank)
      call MPI_Mprobe(source, tag, team%comm, matched, arrival%found)
      call MPI_Get_count(arrival%found, MPI_BYTE, nbytes)
      allocate(arrival%ticket(nbytes))
      call MPI_Mrecv(arrival%ticket, nbytes, MPI_BYTE, matched, arrival%found)
    end if
    if (present(status)) status = arrival%found
    if (source == MPI_PROC_NULL) then
      call set_empty(message)
      if (present(stat)) stat = moorings_ok
    else
      call load(team, arrival%ticket, message, stat)
      message%sender = trim(team%ids(arrival%found%MPI_SOURCE))
    end if
    if (failed(stat)) then
      if (any(stat == [moorings_timeout, moorings_unavailable, moorings_store_full])) then
        call keep_unread(arrival)
        return
      end if
    end if
    deallocate(arrival)
  end subroutine

  !> Takes the oldest that matches out of `unread`, or gives null.
  subroutine take_unread(team, source, tag, arrival)
    type(moorings_team), intent(in) :: team
    integer, intent(in) :: source, tag
    type(arrival_t), pointer, intent(out) :: arrival
    type(arrival_t), pointer :: before

    if (pthread_mutex_lock(mutex) /= 0) error stop "moorings: can't lock the unread messages"
    before => null()
    arrival => unread
    do while (associated(arrival))
      if (arrival%receiver == team%ids(team%rank) &
          .and. any(source == [MPI_ANY_SOURCE, arrival%found%MPI_SOURCE]) &
          .and. any(tag == [MPI_ANY_TAG, arrival%found%MPI_TAG])) then
        if (associated(before)) then
          before%next => arrival%next
        else
          unread => arrival%next
        end if
        exit
      end if
      before => arrival
      arrival => arrival%next
    end do
    if (pthread_mutex_unlock(mutex) /= 0) error stop "moorings: can't unlock the unread messages"
  end subroutine

  !> One that has failed before goes back to its place.
  subroutine keep_unread(arrival)
    type(arrival_t), pointer, intent(in) :: arrival
    type(arrival_t), pointer :: before

    if (pthread_mutex_lock(mutex) /= 0) error stop "moorings: can't lock the unread messages"
    last_number = last_number + 1
    if (arrival%number == 0) arrival%number = last_number
    before => null()
    arrival%next => unread
    do while (associated(arrival%next))
      if (arrival%next%number > arrival%number) exit
      before => arrival%next
      arrival%next => before%next
    end do
    if (associated(before)) then
      before%next => arrival
    else
      unread => arrival
    end if
    if (pthread_mutex_unlock(mutex) /= 0) error stop "moorings: can't unlock the unread messages"
  end subroutine

  !> Collective. Every rank, `root` too, gets handles of its own. `handles` and `text` count only at
  !> `root`. If it can't send them, all fail.
  subroutine moorings_mpi_bcast(team, root, message, handles, text, stat)
    type(moorings_team), intent(in) :: team
    integer, intent(in) :: root
    !> Replaced last: `handles` and `text` may be its.
    type(moorings_message), intent(inout) :: message
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text
    integer, intent(out), optional :: stat
    integer(c_int8_t), allocatable :: ticket(:)
    integer(MPI_COUNT_KIND) :: nbytes

    if (team%rank == root) then
      call moorings_dumps(team%worker, ticket, handles, text, team%ids, ttl=no_deadline, stat=stat)
      nbytes = size(ticket)
    end if
    call MPI_Bcast(nbytes, 1, MPI_COUNT, root, team%comm)
    if (nbytes == 0) then
      ! The root's may be its arguments, which a repeat needs.
      if (team%rank /= root .or. .not. (allocated(message%handles) .and. allocated(message%text))) &
        call set_empty(message)
      if (team%rank /= root) call moorings_refuse("the root could not send; see its error", stat)
      return
    end if
    if (team%rank /= root) allocate(ticket(nbytes))
    call MPI_Bcast(ticket, size(ticket), MPI_BYTE, root, team%comm)
    call load(team, ticket, message, stat)
    message%sender = trim(team%ids(root))
  end subroutine

  !> Nobody else has the ticket, so this rank gives up its share of one that it can't read.
  subroutine load(team, ticket, message, stat)
    type(moorings_team), intent(in) :: team
    integer(c_int8_t), intent(in) :: ticket(:)
    type(moorings_message), intent(out) :: message
    integer, intent(out), optional :: stat
    integer :: ignored

    call moorings_loads(team%worker, ticket, message, stat=stat)
    if (.not. failed(stat)) return
    if (stat == moorings_bad_message) call moorings_decline(team%worker, ticket, stat=ignored)
  end subroutine

  subroutine set_empty(message)
    type(moorings_message), intent(out) :: message
    message%sender = ""
    message%text = ""
    allocate(message%handles(0))
  end subroutine

  !> Without `stat`, a failure has already stopped the program, and with it the job.
  logical function failed(stat)
    integer, intent(in), optional :: stat
    failed = .false.
    if (present(stat)) failed = stat /= moorings_ok
  end function
end module
