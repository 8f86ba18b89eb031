! A member of the ensemble in Fortran: the model of ocean.py, and the steps of member.py.
program member
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  use moorings
  use moorings_mpi
  implicit none
  integer, parameter :: nx = 320, ny = 240, cycles = 6, steps_per_cycle = 20, lead = 0
  real(real64), parameter :: nudge = 0.5d0, pi = acos(-1d0)
  real(real64), allocatable :: sst(:, :)
  real(real64), pointer :: analysis(:, :)
  type(moorings_team) :: team
  type(moorings_message) :: message
  type(moorings_pin) :: pin
  integer :: cycle

  call MPI_Init()
  call moorings_mpi_connect(MPI_COMM_WORLD, team)
  call start(team%rank)
  do cycle = 1, cycles
    call forecast()
    call hand_in()
    call moorings_mpi_bcast(team, lead, message)
    call moorings_fetch(message%handles(1), analysis, pin)
    sst = sst + nudge * (analysis - sst)
    call moorings_unpin(pin)
    call moorings_drop(message%handles)
  end do
  call hand_in()
  call moorings_close(team%worker)
  call MPI_Finalize()

contains

  subroutine hand_in()
    type(moorings_handle) :: state

    ! Python sees sst(x, y) as sst[y, x], so a band of its rows is one stretch of memory.
    call moorings_put(team%worker, sst, state, c_order=.true., site="member.f90", &
      to=team%ids(lead:lead))
    call moorings_mpi_send(team, lead, 0, state)
    call moorings_drop(state)
  end subroutine

  subroutine start(number)
    integer, intent(in) :: number
    real(real64) :: x, y
    integer :: i, j

    allocate(sst(nx, ny))
    do j = 1, ny
      do i = 1, nx
        x = 2 * pi * (i - 1) / nx
        y = 2 * pi * (j - 1) / ny
        sst(i, j) = 15 + 10 * cos(y) + sin((number + 2) * x + number) * sin(3 * y)
      end do
    end do
  end subroutine

  subroutine forecast()
    real(real64), allocatable, dimension(:, :) :: west, east, south, north
    integer :: step

    do step = 1, steps_per_cycle
      west = cshift(sst, -1, 1)
      east = cshift(sst, 1, 1)
      south = cshift(sst, -1, 2)
      north = cshift(sst, 1, 2)
      sst = sst + 0.2d0 * (west - sst) + 0.1d0 * (west + east + south + north - 4 * sst)
    end do
  end subroutine
end program
