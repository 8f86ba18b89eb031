! A worker called "peer" that plays one scene of tests/languages/test_fortran.py with the Python worker "a".
program peer
  use, intrinsic :: iso_c_binding
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_message) :: message
  type(moorings_handle) :: handle
  type(moorings_pin) :: pin
  character(20) :: scene

  call get_command_argument(1, scene)
  call moorings_connect(worker, name="peer    ", timeout=60d0)
  select case (scene)
  case ("sections")
    call sections()
  case ("slabs")
    call slabs()
  case ("in_place")
    call in_place()
  case ("bodies")
    call bodies()
  case ("republish")
    call republish()
  case ("misuse")
    call misuse()
  case ("choices")
    call choices()
  case default
    error stop "no such scene"
  end select
  call moorings_close(worker)

contains

  subroutine check(condition, what)
    logical, intent(in) :: condition
    character(*), intent(in) :: what
    if (.not. condition) error stop what
  end subroutine

  subroutine sections()
    integer, target :: grid(0:5, -1:3)
    integer :: i
    integer, pointer :: part(:, :)
    type(moorings_handle) :: handles(5)

    grid = reshape([(i, i = 0, 29)], shape(grid))
    call moorings_put(worker, grid(1:5:2, 0:2), handles(1), site="peer.f90:sections")
    call moorings_put(worker, grid(2, :) * 2, handles(2))
    call moorings_put(worker, grid(:, 3:2), handles(3))
    call moorings_put(worker, grid, handles(4), c_order=.true.)
    call moorings_put(worker, grid, handles(5))
    call moorings_send(worker, "a", handles)
    call moorings_fetch(handles(3), part, pin)
    call check(associated(part) .and. all(shape(part) == [6, 0]), "empty")
    do i = 4, 5
      call check(all(moorings_shape(handles(i)) == [6, 5]), "shape")
      part(7:, -3:) => grid(5:0:-2, ::2)
      call moorings_fetch(handles(i), part, pin, first=2, last=3)
      call check(all(lbound(part) == 1) .and. part(3, 2) == grid(2, 1), "old bounds are forgotten")
      call check(all(shape(part) == [6, 2]) .and. all(part == grid(:, 0:1)), "first and last")
      call moorings_fetch(handles(i), part, pin, first=5)
      call check(all(shape(part) == [6, 1]) .and. all(part == grid(:, 3:3)), "first")
    end do
    call moorings_drop(handles)
  end subroutine

  !> Is sent what it sees as `field`, in either order.
  subroutine slabs()
    integer :: field(6, 5, 4), i, stat
    integer, pointer :: part(:, :, :)

    field = reshape([(i, i = 0, 119)], shape(field))
    call moorings_recv(worker, message, 60d0)
    do i = 1, size(message%handles)
      handle = message%handles(i)
      call moorings_fetch(handle, part, pin, lower=[2, 1, 2], upper=[6, 4, 2], step=[2, 3, 1])
      call check(all(shape(part) == [3, 2, 1]), "shape of a section")
      call check(all(part == field(2:6:2, 1:4:3, 2:2)), "section")
      call moorings_fetch(handle, part, pin, lower=[5, 1, 1])
      call check(all(shape(part) == [2, 5, 4]) .and. all(part == field(5:, :, :)), "halo")
      call moorings_fetch(handle, part, pin, upper=[6, 0, 4])
      call check(all(shape(part) == [6, 0, 4]), "empty section")
      call moorings_fetch(handle, part, pin, upper=[6, 6, 4], stat=stat)
      call check(stat == moorings_refused .and. .not. associated(part), "beyond the array")
      call check(index(moorings_last_error(), "index 2 is from 1 to 5") > 0, "its message")
      call moorings_fetch(handle, part, pin, step=[1, -1, 1], stat=stat)
      call check(stat == moorings_refused, "descending")
      call moorings_fetch(handle, part, pin, lower=[1, 1], stat=stat)
      call check(stat == moorings_refused, "too few bounds")
      call moorings_fetch(handle, part, pin, first=1, lower=[1, 1, 1], stat=stat)
      call check(stat == moorings_refused, "both kinds of bounds")
    end do
  end subroutine

  subroutine in_place()
    real(c_double), pointer, contiguous :: field(:, :)

    call moorings_recv(worker, message, 60d0)
    call moorings_fetch(message%handles(1), field, pin)
    call moorings_drop(message%handles)
    call moorings_put(worker, field, handle)
    call moorings_send(worker, "a", handle)
    print "(i0)", transfer(c_loc(field), 0_c_intptr_t)
    flush (6)
    read (*, *)
    call moorings_unpin(pin)
  end subroutine

  subroutine bodies()
    type(moorings_message) :: loaded
    integer(c_int8_t), allocatable :: ticket(:)
    integer(c_int8_t), pointer :: bytes(:)

    call moorings_recv(worker, message, 60d0)
    call moorings_loads(worker, transfer(message%text, [0_c_int8_t]), loaded)
    call moorings_fetch(loaded%handles(2), bytes, pin)
    call check(all(bytes == [1, 2, 3]), "bytes")
    call moorings_send(worker, message%sender, text=moorings_id(worker) // " ")
    call moorings_send(worker, "a", loaded%handles(1), moorings_id(loaded%handles(1)))
    call moorings_send(worker, "a", loaded%handles(2:2))
    call moorings_send(worker, "a", loaded%handles(2:1))
    call moorings_dumps(worker, ticket, loaded%handles, loaded%text, to=["a  ", "b  "])
    call moorings_send(worker, "a", text=transfer(ticket, repeat(" ", size(ticket))))
    call moorings_dumps(worker, ticket, loaded%handles(1), ttl=0.1d0)
    call moorings_dumps(worker, ticket, loaded%handles(1))
    call moorings_cancel(worker, ticket)
    call moorings_flush(worker)
  end subroutine

  subroutine republish()
    type(moorings_name), allocatable :: names(:)
    integer :: stat

    call moorings_lookup(worker, "from/python  ", message, 60d0)
    call moorings_publish(worker, "from/fortran", message%handles, message%text)
    call moorings_published(worker, names, "from/")
    call check(size(names) == 2, "two names")
    call check(names(1)%text == "from/fortran" .and. len(names(2)%text) == 11, "names")
    call moorings_unpublish(worker, "from/python")
    call moorings_lookup(worker, "from/python", message, stat=stat)
    call expect(stat, moorings_not_found, "from/python")
    call moorings_published(worker, names, "nothing")
    call check(size(names) == 0, "no names")
  end subroutine

  subroutine misuse()
    type(moorings_worker) :: other
    real(c_float), pointer :: single(:, :)
    real(c_double), pointer :: line(:), plane(:, :)
    integer(c_int8_t), allocatable :: ticket(:)
    character(1) :: nobody(0)
    integer :: stat

    call moorings_connect(other, "/no/node", stat=stat)
    call expect(stat, moorings_unavailable, "/no/node")
    call moorings_recv(worker, message, 0d0, stat)
    call expect(stat, moorings_timeout, "a message")
    call check(size(message%handles) == 0, "no handles")
    call moorings_put(worker, reshape([1d0, 2d0], [1, 2]), handle, stat=stat)
    call check(stat == moorings_ok, "put")
    call moorings_fetch(handle, single, pin, stat=stat)
    call expect(stat, moorings_refused, "is float64 of rank 2, but the pointer is float32 of rank 2")
    call moorings_fetch(handle, line, pin, stat=stat)
    call expect(stat, moorings_refused, "is float64 of rank 2, but the pointer is float64 of rank 1")
    call moorings_fetch(handle, plane, pin)
    call moorings_fetch(handle, plane, pin, first=0, stat=stat)
    call expect(stat, moorings_refused, "length 2")
    call check(.not. associated(plane), "a failed fetch leaves a null pointer")
    call moorings_dumps(worker, ticket, handle, to=nobody, stat=stat)
    call expect(stat, moorings_refused, "nobody")
    call moorings_drop([handle, handle])
    print *, "all as expected"
    call moorings_fetch(handle, plane, pin)
  end subroutine

  ! "a" sends tags 1, "halo" and none, and closes when it has been answered.
  subroutine choices()
    type(moorings_worker) :: successor
    type(moorings_worker_info), allocatable :: workers(:)
    character(:), allocatable :: a
    integer :: stat, i

    call moorings_recv(worker, message, 60d0, sender="a  ", tag="halo  ")
    call check(message%tag_text == "halo" .and. .not. allocated(message%tag), "a text")
    a = message%sender
    call moorings_recv(worker, message, stat=stat, tag=1.0)
    call expect(stat, moorings_refused, "a tag is")
    call moorings_send(worker, "a", stat=stat, tag=.true.)
    call expect(stat, moorings_refused, "a tag is")
    call check(.not. moorings_is_gone(worker, "a"), "not yet gone")

    call moorings_connect(successor, name="peer", replace=.false., stat=stat)
    call expect(stat, moorings_refused, "replace")
    call moorings_connect(successor, name="peer", replace=.true.)
    call moorings_workers(worker, workers)
    do i = 1, size(workers)
      if (workers(i)%id == moorings_id(worker)) workers(i)%name = workers(i)%name // "-"
      print "(2(a, 1x), i0)", workers(i)%name, workers(i)%host, workers(i)%pid
    end do
    call moorings_send(successor, "a", tag=1)
    call moorings_send(successor, "a", tag="halo")

    call moorings_watch(worker, a, 60d0)
    call check(moorings_is_gone(worker, a), "gone")
    call moorings_recv(worker, message, 60d0, stat, sender="a", tag="halo")
    call expect(stat, moorings_peer_gone, a)
    call moorings_recv(worker, message, 60d0, tag=1_c_int64_t)
    call check(message%tag == 1 .and. .not. allocated(message%tag_text), "a number")
    call moorings_recv(worker, message, 60d0)
    call check(.not. (allocated(message%tag) .or. allocated(message%tag_text)), "no tag")
  end subroutine

  subroutine expect(stat, expected, words)
    integer, intent(in) :: stat, expected
    character(*), intent(in) :: words
    call check(stat == expected, words)
    call check(index(moorings_last_error(), words) > 0, words)
  end subroutine
end program
