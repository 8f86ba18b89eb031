! A rank of tests/languages/test_languages_under_faults.py, which does what stream.c does.
program stream
  use, intrinsic :: iso_c_binding
  use moorings
  implicit none
  interface
    subroutine usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  integer, parameter :: long = c_int64_t, slots = 32, most_words = 2**17, drain_seconds = 8
  real(c_double), parameter :: patience = 10, briefly = 0.2d0
  type(moorings_worker) :: worker
  type(moorings_handle) :: unread(slots)
  type(moorings_pin) :: kept_pin
  integer(long), pointer :: kept(:) => null()
  integer(long) :: keys(slots) = -1, kept_key, turn = 0
  integer :: me, ranks, next_slot = 1, stat, i
  logical :: expelled
  character(moorings_id_bytes) :: last_sender = ""
  real(c_double) :: stop_at

  me = argument(1)
  ranks = argument(2)
  stop_at = now() + argument(3)
  call join()
  do while (now() < stop_at + drain_seconds)
    if (expelled) call join()
    if (now() < stop_at) call give(turn * ranks + me, name_of(mod(me + 1 + mod(int(turn), ranks - 1), ranks)))
    call take_all()
    call usleep(50000)
    turn = turn + 1
  end do
  do i = 1, slots
    call use_up(i)
  end do
  call let_go_of_kept()
  print "(a)", "done 0"
  flush (6)
  read (*, *, iostat=stat)

contains

  integer function argument(number)
    integer, intent(in) :: number
    character(20) :: text
    call get_command_argument(number, text)
    read (text, *) argument
  end function

  real(c_double) function now()
    integer(long) :: ticks, rate
    call system_clock(ticks, rate)
    now = real(ticks, c_double) / rate
  end function

  character(20) function name_of(number)
    integer, intent(in) :: number
    write (name_of, "(a, i0)") "rank-", number
  end function

  subroutine tell(what)
    character(*), intent(in) :: what
    print "(a, 1x, i0)", what, stat
    expelled = expelled .or. stat == moorings_expelled
  end subroutine

  function contents(key) result(words)
    integer(long), intent(in) :: key
    integer(long), allocatable :: words(:)
    integer(long) :: j
    words = [(key * most_words + j, j = 0, mod(key * 7919, int(most_words, long)))]
  end function

  subroutine compare(what, array, key)
    character(*), intent(in) :: what
    integer(long), intent(in) :: array(:), key
    logical :: right
    right = size(array) == size(contents(key))
    if (right) right = all(array == contents(key))
    print "(a, 1x, i0)", what, merge(0, 1, right)
  end subroutine

  subroutine give(key, to)
    integer(long), intent(in) :: key
    character(*), intent(in) :: to
    type(moorings_handle) :: handle
    integer(c_int8_t), allocatable :: ticket(:)
    character(20) :: text

    call moorings_put(worker, contents(key), handle, timeout=patience, stat=stat)
    call tell("put")
    if (stat /= moorings_ok) return
    write (text, "(i0)") key
    if (mod(key, 3_long) /= 0 .or. last_sender == "") then
      call moorings_send(worker, to, handle, trim(text), briefly, stat)
      call tell("send")
    else
      call moorings_dumps(worker, ticket, handle, trim(text), to=[last_sender], ttl=40d0, timeout=briefly, stat=stat)
      call tell("dumps")
      if (stat == moorings_ok) call send_ticket(ticket, last_sender)
    end if
    call moorings_drop(handle)
  end subroutine

  subroutine send_ticket(ticket, to)
    integer(c_int8_t), intent(in) :: ticket(:)
    character(*), intent(in) :: to
    call moorings_send(worker, to, text=transfer(ticket, repeat(" ", size(ticket))), timeout=briefly, stat=stat)
    call tell("send")
    if (stat == moorings_ok) return
    call moorings_cancel(worker, ticket, briefly, stat)
    call tell("cancel")
  end subroutine

  subroutine use_up(slot)
    integer, intent(in) :: slot
    integer(long), pointer :: array(:)
    type(moorings_pin) :: pin

    if (keys(slot) < 0) return
    nullify (array)
    call moorings_fetch(unread(slot), array, pin, timeout=patience, stat=stat)
    call tell("fetch")
    if (stat == moorings_ok) then
      call compare("compare", array, keys(slot))
      if (associated(kept)) then
        call moorings_unpin(pin)
      else
        kept => array
        kept_pin = pin
        kept_key = keys(slot)
      end if
    end if
    call moorings_drop(unread(slot))
    keys(slot) = -1
  end subroutine

  subroutine hold(message)
    type(moorings_message), intent(in) :: message
    call use_up(next_slot)
    unread(next_slot) = message%handles(1)
    read (message%text, *) keys(next_slot)
    next_slot = mod(next_slot, slots) + 1
  end subroutine

  subroutine take_all()
    type(moorings_message) :: message, loaded
    do
      call moorings_recv(worker, message, 0d0, stat)
      if (stat /= moorings_timeout) call tell("recv")
      if (stat /= moorings_ok) return
      last_sender = message%sender
      if (size(message%handles) > 0) then
        call hold(message)
      else
        call moorings_loads(worker, transfer(message%text, [0_c_int8_t]), loaded, patience, stat)
        call tell("loads")
        if (stat == moorings_ok) call hold(loaded)
      end if
    end do
  end subroutine

  subroutine let_go_of_kept()
    if (.not. associated(kept)) return
    call compare("kept", kept, kept_key)
    call moorings_unpin(kept_pin)
    nullify (kept)
  end subroutine

  subroutine join()
    type(moorings_worker) :: old
    integer(long), pointer :: array(:)
    type(moorings_pin) :: pin
    integer :: slot

    old = worker
    do
      call moorings_connect(worker, name=name_of(me), timeout=patience, stat=stat)
      call tell("connect")
      if (stat == moorings_ok) exit
      call usleep(999999)
    end do
    do slot = 1, slots
      if (keys(slot) < 0) cycle
      nullify (array)
      call moorings_fetch(unread(slot), array, pin, timeout=patience, stat=stat)
      call tell("old")
    end do
    keys = -1
    call moorings_close(old)
    call let_go_of_kept()
    expelled = .false.
  end subroutine
end program
