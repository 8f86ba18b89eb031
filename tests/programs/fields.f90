! Rank 0 of two writes the southern half of each field, and reads the steps back. See fields.c.
program fields
  use, intrinsic :: iso_fortran_env, only: real64
  use moorings
  implicit none
  integer, parameter :: nx = 300, ny = 100, counts(7) = [3, 3, 5, 1, 3, 60, 60]
  type(moorings_worker) :: worker
  type(moorings_ranks) :: team
  type(moorings_writer) :: out
  type(moorings_reader) :: reader
  type(moorings_item) :: item
  type(moorings_name), allocatable :: names(:)
  real(real64) :: scratch(0:nx + 1, 0:ny + 1), box(0:3, 2), time
  character(:), allocatable :: title
  character(8) :: name
  integer :: step, field, i, j, day, stat

  call moorings_connect(worker)
  call moorings_team_join(worker, "model", 0, 2, team)
  call moorings_open_team_writer(team, "ocean", out, keep=7, cursors=["own ", "test"])
  do step = 1, size(counts)
    call moorings_begin_step(out, step)
    do field = 1, counts(step)
      scratch = -9
      do concurrent (i = 1:nx, j = 1:ny)
        scratch(i, j) = 1d8 * step + 1d6 * field + 1d3 * j + i
      end do
      write (name, "(a, i0)") "f", field
      ! Many small fields have only their first rows.
      call moorings_write_field(out, name, scratch(1:nx, 1:merge(3, ny, counts(step) > 9)), [1, 1], &
        [nx, 2 * ny], fill_value=-1d0)
    end do
    call moorings_write_value(out, "day", 10 * step)
    call moorings_write_value(out, "time", step / 4.0)
    call moorings_write_value(out, "title", "tides")
    call moorings_end_step(out)
  end do
  call moorings_close_writer(out)

  call moorings_open_reader(worker, "ocean", reader, cursor="own")
  call moorings_next_item(reader, item)
  call moorings_item_fields(item, names)
  box = 0
  call moorings_read_field(item, "f2", box(1:2, :), lower=[5, ny], step=[2, 1])
  call moorings_read_value(item, "day", day)
  call moorings_read_value(item, "time", time)
  call moorings_read_value(item, "title", title)
  print "(*(g0, 1x))", size(names), names(3)%text, moorings_field_shape(item, "f1"), nint(box), &
    day, nint(4 * time), title
  call moorings_read_field(item, "f4", box, stat=stat)
  if (stat /= moorings_not_found) error stop
  call moorings_read_value(item, "title", day, stat=stat)
  if (stat /= moorings_refused) error stop
  call moorings_done(item)

  call moorings_open_reader(worker, "python's", reader)
  call moorings_next_item(reader, item)
  call moorings_read_field(item, "rows", box(:2, :))
  call moorings_read_value(item, "day", day)
  print *, nint(box(:2, :)), day

  call moorings_open_team_writer(team, "wrong", out, cursors=["test"])
  call moorings_begin_step(out)
  call moorings_write_field(out, "f1", scratch, [1, 1], [nx, ny], stat=stat)
  if (stat /= moorings_refused) error stop
  call moorings_end_step(out, stat=stat)
  if (stat /= moorings_refused) error stop
  read (*, *, iostat=stat)
  call moorings_close(worker)
end program
