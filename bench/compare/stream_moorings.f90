! A writing rank for `moorings bench stream --ranks-in`, with the steps of stream_model.h.
program stream_moorings
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use moorings
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
  end interface
  integer, parameter :: keep = 4, width = 256
  real, allocatable :: arrays(:, :, :), copies(:, :, :, :)
  real(real64) :: origin, period, began, took(2)
  integer :: rank, ranks, readers, fields, rows, untimed, timed, step, n
  character(400) :: words
  character(24), allocatable :: cursors(:), names(:)
  type(moorings_worker) :: worker
  type(moorings_ranks) :: team
  type(moorings_writer) :: out

  call get_command(words)
  read (words(index(words, " "):), *) rank, ranks, readers, fields, rows, untimed, timed, origin, period
  allocate (arrays(0:width + 1, 0:rows + 1, fields), cursors(readers), names(fields))
  allocate (copies(width, rows, fields, 0:keep - 1), source=1.0)
  write (cursors, "('output-', i0)") (n, n=0, readers - 1)
  write (names, "('f', i0)") (n, n=0, fields - 1)
  write (words, "(i0, ' fields')") fields
  call moorings_connect(worker)
  call moorings_team_join(worker, words, rank, ranks, team)
  call moorings_open_team_writer(team, words, out, keep=keep, cursors=cursors)
  do step = 0, untimed + timed - 1
    call begin_at(real(step, real64))
    call write_step()
    took(1) = now() - began
    call begin_at(step + 0.75d0)
    copies(:, :, :, mod(step, keep)) = arrays(1:width, 1:rows, :)
    took(2) = now() - began
    if (step >= untimed) print "(2f14.9)", took
  end do
  do step = untimed + timed, untimed + 2 * timed
    arrays(1, :, :) = real(step)
    call write_step()
  end do
  call moorings_close_writer(out)
  call moorings_close(worker)

contains

  subroutine write_step()
    call moorings_begin_step(out, step)
    do n = 1, fields
      call moorings_write_field(out, names(n), arrays(1:width, 1:rows, n), [1, rank * rows + 1], &
        [width, ranks * rows], c_order=.true.)
    end do
    call moorings_end_step(out)
  end subroutine

  subroutine begin_at(periods)
    real(real64), intent(in) :: periods

    arrays = real(step)
    n = usleep(int(1d6 * max(origin + periods * period - now(), 0d0)))
    began = now()
  end subroutine

  real(real64) function now()
    integer(int64) :: ticks, rate

    call system_clock(ticks, rate)
    now = real(ticks, real64) / rate
  end function
end program
