! Doubles each array of the stream "in" into the stream "out", and keeps the last step as its state.
program doubler
  use, intrinsic :: iso_c_binding
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_reader) :: reader
  type(moorings_writer) :: writer
  type(moorings_item) :: item
  type(moorings_message) :: body
  type(moorings_handle) :: handle
  real(c_double) :: array(3)
  integer(c_int64_t) :: number
  integer :: stat
  character(8) :: step

  call moorings_connect(worker)
  call moorings_open_reader(worker, "in", reader, cursor="x")
  call moorings_open_writer(worker, "out", writer, keep=5, cursors=["y ", "zz"], resume=.true.)
  call moorings_remove_cursor(worker, "out", "zz")
  call moorings_reader_state(reader, body, stat)
  print "(l1, 1x, i0, 1x, l1)", writer%has_last_step, writer%last_step, stat == moorings_not_found
  do
    call moorings_next_item(reader, item)
    if (.not. item%found) exit
    if (item%number == 1 .and. item%attempt == 1) then
      call moorings_give_back(item)
      call moorings_done(item, stat=stat)
      if (stat /= moorings_refused) error stop "it was given back"
      cycle
    end if
    call moorings_item_body(item, body)
    call moorings_fetch_into(body%handles(1), array)
    call moorings_put(worker, 2 * array, handle)
    call moorings_append(writer, handle, step=int(item%step), number=number)
    call moorings_drop([handle, body%handles])
    write (step, "(i0)") item%step
    call moorings_done(item, text=trim(step))
    print "(i0, 1x, i0)", item%attempt, number
  end do
  call moorings_reader_state(reader, body)
  call moorings_append(writer, text=body%text)
  call moorings_flush_writer(writer)
  call moorings_close_writer(writer)
  call moorings_close_reader(reader)
  call moorings_close(worker)
end program
