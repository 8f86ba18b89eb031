!> Ranks of a job whose rank 0 is tiles.py, which deals out random boxes and checks what it is given.
program tiles
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  use moorings
  use moorings_mpi
  implicit none
  type(moorings_team) :: team
  integer :: deal(3, 9)

  call MPI_Init()
  call connect()
  do
    call MPI_Recv(deal, size(deal), MPI_INTEGER, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    if (deal(1, 1) < 0) exit
    call play(deal(1, 1) == 1, deal(:, 2), deal(:, 3), deal(:, 4), deal(:, 5), deal(:, 6), &
              deal(:, 7), deal(:, 8), deal(:, 9))
  end do
  call fail_together()
  call moorings_close(team%worker)
  call MPI_Finalize()

contains

  subroutine connect()
    character(200) :: address
    integer :: rank

    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call get_command_argument(1 + mod(rank, command_argument_count()), address)
    call moorings_mpi_connect(MPI_COMM_WORLD, team, address)
  end subroutine

  subroutine play(c_order, n, lo, hi, from, to, first, last, by)
    logical, intent(in) :: c_order
    integer, intent(in), dimension(3) :: n, lo, hi, from, to, first, last, by
    real(real64), allocatable :: field(:, :, :), found(:, :, :), expected(:, :, :)
    real :: single(1, 1, 1)
    type(moorings_message) :: global
    type(moorings_plan_t) :: plan
    integer :: i, stat

    field = reshape([(real(i, real64), i = 1, product(n))], n)
    allocate(found, expected, source=0 * field)
    call moorings_plan(team, lo, hi, from, to, plan, c_order=c_order, timeout=120d0)
    call moorings_run(plan, field(lo(1):hi(1), lo(2):hi(2), lo(3):hi(3)), &
                      found(from(1):to(1), from(2):to(2), from(3):to(3)), timeout=120d0)
    expected(from(1):to(1), from(2):to(2), from(3):to(3)) = &
      field(from(1):to(1), from(2):to(2), from(3):to(3))
    if (any(abs(found - expected) > 0)) error stop "a plan gave wrong elements"
    call moorings_free_plan(plan)

    call moorings_put_global(team, field(lo(1):hi(1), lo(2):hi(2), lo(3):hi(3)), lo, n, global, &
                             root=1, c_order=c_order)
    if (size(global%handles) /= merge(team%size, 0, team%rank == 1)) error stop "wrong handles"
    if (team%rank == 1) call moorings_mpi_send(team, 0, 1, global%handles, global%text)
    call moorings_drop(global%handles)

    call moorings_mpi_bcast(team, 0, global)
    if (any(moorings_global_shape(global) /= n)) error stop "wrong shape"
    call moorings_read(global, found)
    if (any(abs(found - field) > 0)) error stop "a whole read gave wrong elements"
    expected = field(first(1):last(1):by(1), first(2):last(2):by(2), first(3):last(3):by(3))
    found = 0 * expected
    call moorings_read(global, found, lower=first, step=by)
    if (any(abs(found - expected) > 0)) error stop "a read of a part gave wrong elements"
    call moorings_read(global, single, lower=first, stat=stat)
    if (stat /= moorings_refused) error stop "another kind was read"
    call moorings_read(global, found, lower=n + 1, stat=stat)
    if (stat /= moorings_refused) error stop "a read went out of bounds"
    call moorings_read(global, found, lower=0 * n, stat=stat)
    if (stat /= moorings_refused) error stop "a read began before the array"
    call moorings_drop(global%handles)
  end subroutine

  subroutine fail_together()
    type(moorings_plan_t) :: plan
    integer :: stat, own(1), all_of_them(2 * team%size)

    own = 2 * team%rank + 1
    call moorings_plan(team, [1], [2], [1], [2], plan, stat=stat)
    if (stat /= moorings_refused .or. index(moorings_last_error(), "overlap") == 0) error stop
    call moorings_plan(team, own, own, [1], [2 * team%size], plan, [2 * team%size], gaps=.true.)
    call moorings_run(plan, own, all_of_them, fill_value=-1)
    if (any(all_of_them(2::2) /= -1) .or. sum(all_of_them(::2)) /= team%size**2) error stop
  end subroutine
end program
