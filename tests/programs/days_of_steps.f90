! Prints the day of each step of a stream, or why it can't be read.
program days_of_steps
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_reader) :: input
  type(moorings_item) :: item
  integer :: day, stat

  call moorings_connect(worker)
  call moorings_open_reader(worker, "ocean", input, cursor="out")
  do
    call moorings_next_item(input, item, timeout=60d0)
    if (.not. item%found) exit
    call moorings_read_value(item, "day", day, stat=stat)
    if (stat == 0) print "(i0)", day
    if (stat /= 0) print "(a)", moorings_last_error()
    call moorings_done(item)
  end do
  call moorings_close(worker)
end program
