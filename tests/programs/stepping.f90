!> A rank of tests/arrays/test_repeated_calls.py, which describes its orders.
program stepping
  use, intrinsic :: iso_fortran_env, only: output_unit, real64
  use moorings
  implicit none
  integer, parameter :: side = 60
  type(moorings_worker) :: worker
  type(moorings_ranks) :: team
  character(1000) :: line
  character(80) :: ids(8), fault
  integer :: seed, first, last, when, ranks, rank, stat

  call moorings_connect(worker)
  print "(a)", moorings_id(worker)
  do
    flush (output_unit)
    read (*, "(a)", iostat=stat) line
    if (stat /= 0) exit
    read (line, *) seed, first, last, fault, when, ranks, ids(:ranks)
    rank = findloc(ids(:ranks) == moorings_id(worker), .true., 1) - 1
    call moorings_team_up(worker, ids(:ranks), team)
    call cycle(ranks * side, rank * side + 1, (rank + 1) * side)
    select case (stat)
    case (moorings_ok); print "(a)", "done"
    case (moorings_refused); print "(2a)", "Refused ", moorings_last_error()
    case (moorings_peer_gone); print "(2a)", "PeerGone ", moorings_last_error()
    case (moorings_store_full); print "(2a)", "StoreFull ", moorings_last_error()
    case default; print "(i0, 1x, a)", stat, moorings_last_error()
    end select
  end do
  call moorings_close(worker)

contains

  real(real64) function seconds()
    real(real64), parameter :: choices(0:4) = [0d0, 1d-4, 1d-3, 1d-2, 6d2]
    seed = mod(75 * seed + 74, 65537)
    seconds = choices(mod(seed, 5))
  end function

  logical function is_over()
    is_over = stat /= moorings_timeout .and. stat /= moorings_unavailable
  end function

  subroutine cycle(width, top, bottom)
    integer, intent(in) :: width, top, bottom
    real(real64), allocatable :: tile(:, :), found(:, :)
    type(moorings_plan_t) :: plans(2)
    type(moorings_message) :: global
    integer :: from(2, 2), to(2, 2), n, step, root, rows

    from = reshape([1, top, max(top - 1, 1), 1], [2, 2])
    to = reshape([width, bottom, min(bottom + 1, width), width], [2, 2])
    allocate(tile(side, width), found(width, width))
    do n = 1, 2
      do
        call moorings_plan(team, [top, 1], [bottom, width], from(:, n), to(:, n), plans(n), &
                           timeout=seconds(), stat=stat)
        if (is_over()) exit
      end do
      if (stat /= moorings_ok) return
    end do
    do step = first, last - 1
      tile = step
      rows = merge(side - 1, side, step == when .and. fault == "tile")
      root = merge(-1, mod(step, ranks), step == when .and. fault == "root")
      do n = 1, 2
        found = -1
        associate (part => found(from(1, n):to(1, n), from(2, n):to(2, n)))
          do
            call moorings_run(plans(n), tile(:rows, :), part, timeout=seconds(), stat=stat)
            if (is_over()) exit
          end do
          if (stat /= moorings_ok) return
          if (any(abs(part - step) > 0)) error stop "a run gave parts of another step"
        end associate
      end do
      do
        call moorings_put_global(team, tile, [top, 1], [width, width], global, root=root, &
                                 timeout=seconds(), stat=stat)
        if (is_over()) exit
      end do
      if (stat == moorings_refused) then
        if (index(moorings_last_error(), "is not a rank") > 0) stat = moorings_ok
      else if (stat == moorings_ok .and. root == rank) then
        call moorings_read(global, found, stat=stat)
        call moorings_drop(global%handles)
        if (stat == moorings_ok .and. any(abs(found - step) > 0)) error stop "an array mixes steps"
      end if
      if (stat /= moorings_ok) return
    end do
  end subroutine
end program
