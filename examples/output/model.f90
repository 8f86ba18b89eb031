! A small ocean in bands of rows, which hands each day to the output ranks. Its argument is the last day.
program model
  use, intrinsic :: iso_fortran_env, only: real32, real64
  use mpi_f08
  use moorings
  use moorings_mpi
  implicit none
  integer, parameter :: nx = 120, ny = 60, nz = 5, days_between_restarts = 10
  real(real64), allocatable :: temp(:, :, :)
  type(moorings_team) :: team
  type(moorings_plan_t) :: to_halos
  type(moorings_writer) :: out, restarts
  character(16) :: argument
  integer :: south, north, day, first_day, last_day

  call MPI_Init()
  call moorings_mpi_connect(MPI_COMM_WORLD, team)
  call get_command_argument(1, argument)
  read (argument, *) last_day
  south = ny * team%rank / team%size + 1
  north = ny * (team%rank + 1) / team%size
  allocate (temp(0:nx + 1, south - 1:north + 1, nz))
  call moorings_plan(team, [1, south, 1], [nx, north, nz], lbound(temp), ubound(temp), to_halos, &
    periodic=[1, 2])

  ! With `resume`, the days between the restart and the last that was written are skipped.
  call moorings_open_team_writer(team, "ocean", out, keep=4, cursors=["zarr-0", "zarr-1"], &
    resume=.true.)
  ! This stream has no cursor, so it keeps only its newest item.
  call moorings_open_team_writer(team, "restart", restarts, drops=.true.)
  first_day = int(restarts%last_step) + 1
  if (restarts%has_last_step) then
    call read_restart()
  else
    call start()
  end if
  if (team%rank == 0) print "(a, i0)", "the model starts with day ", first_day
  flush (6)

  do day = first_day, last_day
    call advance()
    ! With `c_order`, Python sees temp(x, y, z) as temp[z, y, x].
    call moorings_begin_step(out, day)
    call moorings_write_field(out, "temp", temp(1:nx, south:north, :), [1, south, 1], [nx, ny, nz], &
      c_order=.true.)
    call moorings_write_field(out, "sst", real(temp(1:nx, south:north, 1), real32), [1, south], &
      [nx, ny], c_order=.true.)
    call moorings_end_step(out)
    if (mod(day, days_between_restarts) == 0) call write_restart()
  end do

  call moorings_close_writer(restarts)
  call moorings_close_writer(out)
  call moorings_close(team%worker)
  call MPI_Finalize()

contains

  subroutine start()
    integer :: i, j, k

    do concurrent (i=1:nx, j=south:north, k=1:nz)
      temp(i, j, k) = 20 - 3 * k + mod(7 * i + j * j, 23) / 10d0
    end do
  end subroutine

  subroutine advance()
    call moorings_run(to_halos, temp(1:nx, south:north, :), temp)
    associate (here => temp(1:nx, south:north, :), &
      west => temp(0:nx - 1, south:north, :), east => temp(2:nx + 1, south:north, :), &
      below => temp(1:nx, south - 1:north - 1, :), above => temp(1:nx, south + 1:north + 1, :))
      block
        real(real64) :: change(nx, south:north, nz)

        change = 0.3d0 * (west - here) + 0.01d0 * (((west + east) + (below + above)) - 4 * here)
        here = here + change
      end block
    end associate
  end subroutine

  subroutine write_restart()
    ! No later job will compute these days again, so their output must be safe first.
    call moorings_flush_writer(out)
    call moorings_begin_step(restarts, day)
    call moorings_write_field(restarts, "temp", temp(1:nx, south:north, :), [1, south, 1], &
      [nx, ny, nz])
    call moorings_end_step(restarts)
    call moorings_flush_writer(restarts)
  end subroutine

  !> Each rank reads its own rows, however the last job had cut them.
  subroutine read_restart()
    type(moorings_reader) :: reader
    type(moorings_item) :: item

    call moorings_open_reader(team%worker, "restart", reader)
    call moorings_next_item(reader, item)
    call moorings_read_field(item, "temp", temp(1:nx, south:north, :), lower=[1, south, 1])
    call moorings_close_reader(reader)
  end subroutine
end program
