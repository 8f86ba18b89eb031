! Rank 1 of two. It has two blocks of a tripolar grid, and fills their halos with one plan.
program fold
  use moorings
  implicit none
  integer, parameter :: nx = 12, ny = 4
  type cell
    real :: salt, heat
  end type
  type(moorings_worker) :: worker
  type(moorings_ranks) :: team
  type(moorings_plan_t) :: plan
  real, target :: ice(0:4, ny + 1, 2)
  type(cell), target :: cells(0:4)
  type(moorings_block_t) :: tiles(2), halos(4)
  real, pointer :: part(:, :), heat(:)
  real :: row(0:7)
  integer :: lower(2, 2), upper(2, 2), wanted_lower(2, 4), wanted_upper(2, 4), b, i, j, stat

  call moorings_connect(worker)
  call moorings_team_join(worker, "ice", 1, 2, team)
  ice = 0
  do b = 1, 2
    lower(:, b) = [6 * b - 2, 1]
    upper(:, b) = [6 * b, ny]
    wanted_lower(:, b) = lower(:, b) - [1, 0]
    wanted_upper(:, b) = upper(:, b) + [1, 0]
    wanted_lower(:, b + 2) = [nx - upper(1, b), ny]
    wanted_upper(:, b + 2) = [nx + 2 - lower(1, b), ny]
    ice(1:3, :ny, b) = reshape([((100 * j + i, i=lower(1, b), upper(1, b)), j=1, ny)], [3, ny])
    part => ice(1:3, :ny, b)
    tiles(b) = moorings_block(part)
    part => ice(:, :ny, b)
    halos(b) = moorings_block(part)
    part => ice(4:0:-1, ny + 1:, b)
    halos(b + 2) = moorings_block(part)
  end do
  call moorings_plan_blocks(team, lower, upper, wanted_lower, wanted_upper, [nx, ny], plan, &
    periodic=[1], c_order=.true.)
  call moorings_run_blocks(plan, tiles, halos)
  print *, nint(ice)

  call moorings_plan(team, [7], [12], [6], [13], plan, periodic=[1])
  row = [(i + 6, i=0, 7)] * [0, 1, 1, 1, 1, 1, 1, 0]
  call moorings_run(plan, row(1:6), row)
  print *, nint(row)

  call moorings_plan_blocks(team, reshape([2], [1, 1]), reshape([4], [1, 1]), reshape([1], [1, 1]), &
    reshape([5], [1, 1]), [5], plan, gaps=.true.)
  cells = [(cell(-i, i), i=0, 4)]
  heat => cells(1:3)%heat
  tiles(1) = moorings_block(heat)
  heat => cells%heat
  call moorings_run_blocks(plan, tiles(:1), [moorings_block(heat)], 9.0)
  print *, nint(cells%heat), nint(cells%salt)

  call moorings_plan(team, [7], [12], [0], [3], plan, periodic=[2], stat=stat)
  print *, merge(1, 0, stat == moorings_refused)
  call moorings_close(worker)
end program
