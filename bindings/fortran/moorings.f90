!> Share large arrays between processes by handle. Fortran 2018; see docs/guide/c-and-fortran.md.
!>
!> As with `allocate`, a call that fails sets `stat` if that is given, and otherwise stops the
!> program with a message. Each `timeout` is in seconds, and there is none by default.
module moorings
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: moorings_connect, moorings_close, moorings_id, moorings_last_error
  public :: moorings_put, moorings_shape, moorings_fetch, moorings_unpin, moorings_drop
  public :: moorings_iput, moorings_ifetch, moorings_wait, moorings_fetch_into
  public :: moorings_send, moorings_recv, moorings_flush
  public :: moorings_watch, moorings_is_gone, moorings_workers
  public :: moorings_dumps, moorings_loads, moorings_decline, moorings_cancel, moorings_refuse
  public :: moorings_publish, moorings_lookup, moorings_unpublish, moorings_published
  public :: moorings_save, moorings_load

  include "moorings_c.inc"

  !> What a message or a ticket brought. The handles are the receiver's own, to drop.
  type, public :: moorings_message
    character(:), allocatable :: sender !< An id, or empty for a ticket.
    character(:), allocatable :: text
    type(moorings_handle), allocatable :: handles(:)
    integer(c_int64_t), allocatable :: tag !< Allocated if it was tagged with a number.
    character(:), allocatable :: tag_text !< Allocated if it was tagged with a text.
  end type

  !> A live worker. Its `name` is empty if it has none, and `host` is its node's id.
  type, public :: moorings_worker_info
    character(:), allocatable :: id, name, host
    integer :: pid = 0
  end type

  !> One published name. An array of these can hold names of different lengths.
  type, public :: moorings_name
    character(:), allocatable :: text
  end type

  !> Where the elements of an argument lie. Strides are in bytes, and 0 along an extent of 1.
  type :: elements_t
    integer(c_intptr_t) :: start = 0, element_bytes = 0, strides(max_rank) = 0
    integer :: rank = 0
    integer(c_int64_t) :: extents(max_rank) = 1
    !> It is a component, and the compiler has described the array that it is a component of.
    logical :: is_of_parents = .false.
  end type

  !> The id of a worker, or of a handle's value.
  interface moorings_id
    module procedure worker_id, value_id
  end interface

  !> call moorings_put(worker, array, handle [, c_order, site, timeout, stat, to])
  !>
  !> Copies a scalar or an array of any rank into the store, and returns once its backups have it.
  !> Python sees the same shape in Fortran order; with `c_order`, the reversed shape in C order.
  !> `site` is what `moorings ls` shows as the value's origin. `to` lists the workers that will
  !> fetch it, so that the bytes go there at once; the handle must still be sent.
  interface moorings_put
    module procedure put_bool, put_int8, put_int16, put_int32, put_int64, put_float32, &
      put_float64, put_complex64, put_complex128
  end interface

  !> call moorings_fetch(handle, array, pin [, first, last, timeout, stat, lower, upper, step])
  !>
  !> Points `array`, which must have the value's kind and rank, at read-only shared memory. It stays
  !> valid until moorings_unpin(pin). A value in C order has its shape reversed. With `first` or
  !> `last`, only that range of the last index is moved. With `lower`, `upper` or `step`, which have
  !> one number for each index, only a(lower(1):upper(1):step(1), ...) is. Steps are positive.
  interface moorings_fetch
    module procedure fetch_bool, fetch_int8, fetch_int16, fetch_int32, fetch_int64, fetch_float32, &
      fetch_float64, fetch_complex64, fetch_complex128
  end interface

  !> call moorings_iput(worker, array, request [, c_order, site, timeout, stat, to])
  !>
  !> Returns once the array has been copied. request%handle can be sent at once, and has its other
  !> uses after moorings_wait. Drop it as usual, which also ends the request.
  interface moorings_iput
    module procedure iput_bool, iput_int8, iput_int16, iput_int32, iput_int64, &
      iput_float32, iput_float64, iput_complex64, iput_complex128
  end interface

  !> call moorings_fetch_into(handle, array [, timeout, stat])
  !>
  !> Copies the value into an array or a section, which must have its kind and shape.
  interface moorings_fetch_into
    module procedure into_bool, into_int8, into_int16, into_int32, into_int64, &
      into_float32, into_float64, into_complex64, into_complex128
  end interface

  include "moorings_global_types.inc"
  include "moorings_stream_types.inc"
  include "moorings_step_types.inc"

contains

  !> Joins through the node at `address`: by default $MOORINGS_NODE, or else the usual socket.
  !> With `replace`, the name is taken at once from whoever has it, even on a silent host.
  subroutine moorings_connect(worker, address, name, timeout, stat, replace)
    type(moorings_worker), intent(out) :: worker
    character(*), intent(in), optional :: address, name
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    ! Off for the reasons at `connect` in python/moorings/_worker.py: journal/decisions/choosing-a-message.md.
    logical, intent(in), optional :: replace
    character(:, c_char), allocatable, target :: address_text, name_text
    type(c_ptr) :: address_start, name_start

    call refuse_unfit_flags()
    call to_c(address, address_text, address_start)
    call to_c(name, name_text, name_start)
    if (present(replace)) then
      if (replace) then
        call report(c_take_over(address_start, name_start, seconds(timeout), worker), stat)
        return
      end if
    end if
    call report(c_connect(address_start, name_start, seconds(timeout), worker), stat)
  end subroutine

  !> Returns once the worker with this id has left or been expelled. A name stands for its holder at
  !> the time of the call, and one that nobody has counts as gone.
  subroutine moorings_watch(worker, other, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: other
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_watch(worker, trim(other) // c_null_char, seconds(timeout)), stat)
  end subroutine

  !> Whether moorings_watch would return at once.
  logical function moorings_is_gone(worker, other, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: other
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = c_watch(worker, trim(other) // c_null_char, 0.0_c_double)
    moorings_is_gone = status == moorings_ok
    ! A log that is slow to say who has a name is no news of a death either.
    if (status == moorings_timeout .or. status == moorings_unavailable) status = moorings_ok
    call report(status, stat)
  end function

  !> The live workers, this one included. It waits until a silent host is expelled.
  subroutine moorings_workers(worker, workers, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    type(moorings_worker_info), allocatable, intent(out) :: workers(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(worker_info_t), pointer :: infos(:)
    type(worker_list_t) :: lent
    integer :: i

    call report(c_workers(worker, seconds(timeout), lent), stat)
    allocate(workers(lent%count))
    if (lent%count > 0) call c_f_pointer(lent%workers, infos, [lent%count])
    do i = 1, size(workers)
      call from_c_string(infos(i)%id, workers(i)%id)
      call from_c_string(infos(i)%name, workers(i)%name)
      call from_c_string(infos(i)%host, workers(i)%host)
      workers(i)%pid = int(infos(i)%pid)
    end do
    call c_unpin(lent%pin)
  end subroutine

  !> Drops every handle and leaves. Fetched arrays stay valid.
  subroutine moorings_close(worker)
    type(moorings_worker), intent(in) :: worker
    call c_close(worker)
  end subroutine

  !> Lets go of one handle, or of an array of them. Doing so again does nothing.
  impure elemental subroutine moorings_drop(handle)
    type(moorings_handle), intent(in) :: handle
    call c_drop(handle)
  end subroutine

  !> Ends the use of a fetched array. Doing so again does nothing.
  impure elemental subroutine moorings_unpin(pin)
    type(moorings_pin), intent(in) :: pin
    call c_unpin(pin)
  end subroutine

  !> The shape that moorings_fetch would give, known without a fetch.
  function moorings_shape(handle, stat) result(extents)
    type(moorings_handle), intent(in) :: handle
    integer, intent(out), optional :: stat
    integer(c_int64_t), allocatable :: extents(:)
    type(layout_t) :: layout

    call report(c_describe(handle, layout), stat)
    extents = shape_in_fortran(layout)
  end function

  !> Hands a handle or an array of them, some text, or both, to the worker with this name or id.
  !> Python gets a lone handle as it is, and anything else as `(bytes, [handles])`. A `tag` is an
  !> integer or a text.
  subroutine moorings_send(worker, to, handles, text, timeout, stat, tag)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: to
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    class(*), intent(in), optional :: tag
    type(moorings_message), target :: parts
    type(body_t) :: body
    type(tag_t) :: c_tag
    integer(c_int) :: status

    call pack_body(handles, text, parts, body, status)
    if (status == moorings_ok) call pack_tag(tag, parts%tag_text, c_tag, status)
    if (status == moorings_ok) &
      status = c_send(worker, trim(to) // c_null_char, c_tag, body, seconds(timeout))
    call report(status, stat)
  end subroutine

  !> The oldest message, or the oldest with this `sender` and `tag`. The others stay, in order. With
  !> a `sender`, it fails as moorings_peer_gone once that worker is gone and nothing of its matches.
  subroutine moorings_recv(worker, message, timeout, stat, sender, tag)
    type(moorings_worker), intent(in) :: worker
    type(moorings_message), intent(inout) :: message !< Replaced last: `sender` and `tag` may be its.
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(*), intent(in), optional :: sender
    class(*), intent(in), optional :: tag
    character(:, c_char), allocatable, target :: sender_text, tag_text
    type(c_ptr) :: sender_start
    type(message_t) :: lent
    type(tag_t) :: c_tag
    integer(c_int) :: status

    call to_c(sender, sender_text, sender_start)
    call pack_tag(tag, tag_text, c_tag, status)
    if (status == moorings_ok) status = c_recv(worker, sender_start, c_tag, seconds(timeout), lent)
    call report(status, stat)
    if (status == moorings_ok) then
      call unpack_message(lent, message)
    else
      call empty_message(message, keeps_sender=present(sender), keeps_tag=present(tag))
    end if
  end subroutine

  !> Returns once everything sent so far has reached its receiver's host.
  subroutine moorings_flush(worker, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_flush(worker, seconds(timeout)), stat)
  end subroutine

  !> Packs what moorings_send would send as bytes for your own channel. The handles stay alive until
  !> each worker in `to` has loaded them or is gone; with no `to`, until anyone has.
  subroutine moorings_dumps(worker, ticket, handles, text, to, reusable, ttl, timeout, stat, short)
    type(moorings_worker), intent(in) :: worker
    integer(c_int8_t), allocatable, intent(out) :: ticket(:)
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text, to(:)
    ! Off for the reasons at `Terms` in crates/client/src/ticket.rs: journal/decisions/dask.md.
    logical, intent(in), optional :: reusable
    real(c_double), intent(in), optional :: ttl, timeout
    integer, intent(out), optional :: stat
    ! With no value's bytes in it. Off for the reasons at `Terms`: journal/runs/reading-the-client.md.
    logical, intent(in), optional :: short
    logical :: is_short
    type(moorings_message), target :: parts, names
    type(c_ptr), allocatable, target :: name_starts(:)
    integer(c_int8_t), pointer :: bytes(:)
    type(body_t) :: body
    type(terms_t) :: terms
    type(ticket_t) :: lent
    integer(c_int) :: status

    call pack_body(handles, text, parts, body, status)
    if (present(to)) then
      call all_to_c(to, names%text, name_starts)
      terms%to = c_loc(name_starts)
      terms%to_count = size(to)
    end if
    if (present(reusable)) terms%reusable = logical(reusable, c_bool)
    if (present(ttl)) terms%ttl = ttl
    lent%nbytes = 0
    is_short = .false.
    if (present(short)) is_short = short
    if (status == moorings_ok .and. is_short) then
      status = c_dumps_short(worker, body, terms, seconds(timeout), lent)
    else if (status == moorings_ok) then
      status = c_dumps(worker, body, terms, seconds(timeout), lent)
    end if
    call report(status, stat)
    allocate(ticket(lent%nbytes))
    if (lent%nbytes == 0) return
    call c_f_pointer(lent%data, bytes, [lent%nbytes])
    ticket(:) = bytes
    call c_unpin(lent%pin)
  end subroutine

  !> Opens a ticket made in any language.
  subroutine moorings_loads(worker, ticket, message, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    integer(c_int8_t), intent(in) :: ticket(:)
    type(moorings_message), intent(out) :: message
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(message_t) :: lent

    call report(c_loads(worker, ticket, size(ticket, kind=c_size_t), seconds(timeout), lent), stat)
    call unpack_message(lent, message)
  end subroutine

  !> Spends a ticket as a load would, and reads nothing. Its other addressees can still load it.
  subroutine moorings_decline(worker, ticket, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    integer(c_int8_t), intent(in) :: ticket(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_decline(worker, ticket, size(ticket, kind=c_size_t), seconds(timeout)), stat)
  end subroutine

  !> Withdraws a ticket, so that it keeps nothing alive.
  subroutine moorings_cancel(worker, ticket, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    integer(c_int8_t), intent(in) :: ticket(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_cancel(worker, ticket, size(ticket, kind=c_size_t), seconds(timeout)), stat)
  end subroutine

  !> Gives a name to what moorings_send would send, in place of whatever it meant. The handles stay
  !> alive, whatever becomes of this worker, until the name is published again or unpublished.
  subroutine moorings_publish(worker, name, handles, text, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(moorings_message), target :: parts
    type(body_t) :: body
    integer(c_int) :: status

    call pack_body(handles, text, parts, body, status)
    if (status == moorings_ok) &
      status = c_publish(worker, trim(name) // c_null_char, body, seconds(timeout))
    call report(status, stat)
  end subroutine

  !> What was last published under this name, with new handles. A name that is unknown fails as
  !> moorings_not_found: at once, or after waiting for `timeout`.
  subroutine moorings_lookup(worker, name, message, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name
    type(moorings_message), intent(inout) :: message !< Replaced last: `name` may be its text.
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(message_t) :: lent
    real(c_double) :: patience
    integer(c_int) :: status

    patience = 0
    if (present(timeout)) patience = timeout
    status = c_lookup(worker, trim(name) // c_null_char, patience, lent)
    call report(status, stat)
    if (status == moorings_ok .or. .not. allocated(message%text)) then
      call unpack_message(lent, message)
    else
      call empty_message(message, keeps_text=message%text == name)
    end if
  end subroutine

  !> Removes a name, if it is published, so that it keeps nothing alive.
  subroutine moorings_unpublish(worker, name, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_unpublish(worker, trim(name) // c_null_char, seconds(timeout)), stat)
  end subroutine

  !> Writes the published names that start with `prefix`, with every value that they hold, to a
  !> directory that all hosts share. One worker calls it, and the others go on meanwhile.
  subroutine moorings_save(worker, directory, prefix, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: directory
    character(*), intent(in), optional :: prefix
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(:, c_char), allocatable, target :: prefix_text
    type(c_ptr) :: prefix_start

    call to_c(prefix, prefix_text, prefix_start)
    call report(c_save(worker, trim(directory) // c_null_char, prefix_start, seconds(timeout)), stat)
  end subroutine

  !> Checks every byte of a save, and publishes its names again, all or none.
  subroutine moorings_load(worker, directory, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: directory
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_load(worker, trim(directory) // c_null_char, seconds(timeout)), stat)
  end subroutine

  !> The published names that start with `prefix`, sorted.
  subroutine moorings_published(worker, names, prefix, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    type(moorings_name), allocatable, intent(out) :: names(:)
    character(*), intent(in), optional :: prefix
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(:, c_char), allocatable, target :: prefix_text
    type(c_ptr) :: prefix_start
    type(names_t) :: lent

    call to_c(prefix, prefix_text, prefix_start)
    call report(c_published(worker, prefix_start, seconds(timeout), lent), stat)
    call unpack_names(lent, names)
  end subroutine

  subroutine unpack_names(lent, names)
    type(names_t), intent(in) :: lent
    type(moorings_name), allocatable, intent(out) :: names(:)
    type(c_ptr), pointer :: starts(:)
    integer :: i

    allocate(names(lent%count))
    if (lent%count > 0) call c_f_pointer(lent%names, starts, [lent%count])
    do i = 1, size(names)
      call from_c(starts(i), c_strlen(starts(i)), names(i)%text)
    end do
    call c_unpin(lent%pin)
  end subroutine

  !> What went wrong in the last call that failed on this thread, and what to do.
  function moorings_last_error() result(message)
    ! No result has a deferred length: gfortran keeps that in a variable that all threads share.
    character(c_strlen(c_last_error())) :: message
    character(:), allocatable :: found

    call from_c_string(c_last_error(), found)
    message = found
  end function

  !> For layers on top of this one: fails as moorings_refused, with their own message.
  subroutine moorings_refuse(message, stat)
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    call report(c_refuse(message // c_null_char), stat)
  end subroutine

  function worker_id(worker, stat) result(text)
    type(moorings_worker), intent(in) :: worker
    integer, intent(out), optional :: stat
    character(c_worker_id_length(worker)) :: text
    character(:), allocatable :: found
    type(id_t) :: id

    call report(c_worker_id(worker, id), stat)
    call read_id(id, found)
    text = found
  end function

  function value_id(handle, stat) result(text)
    type(moorings_handle), intent(in) :: handle
    integer, intent(out), optional :: stat
    character(c_value_id_length(handle)) :: text
    character(:), allocatable :: found
    type(id_t) :: id

    call report(c_value_id(handle, id), stat)
    call read_id(id, found)
    text = found
  end function

  include "moorings_kinds.inc"
  include "moorings_global.inc"
  include "moorings_streams.inc"
  include "moorings_steps.inc"

  subroutine put(worker, elements, dtype, c_order, site, timeout, stat, to, handle, request)
    type(moorings_worker), intent(in) :: worker
    type(elements_t), intent(in) :: elements
    integer(c_int), intent(in) :: dtype
    type(moorings_handle), intent(out), optional :: handle
    type(moorings_request), intent(out), optional :: request
    logical, intent(in), optional :: c_order
    character(*), intent(in), optional :: site, to(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(:, c_char), allocatable, target :: site_text
    type(moorings_message), target :: names
    type(c_ptr), allocatable :: name_starts(:)
    integer(c_size_t) :: count
    type(c_ptr) :: data, site_start
    integer(c_intptr_t) :: strides(max_rank)
    type(layout_t) :: layout
    integer(c_int) :: status

    status = check_size_is_known(elements%extents(:elements%rank))
    if (status /= moorings_ok) then
      call report(status, stat)
      return
    end if
    data = transfer(elements%start, c_null_ptr)
    layout = layout_of(elements, dtype)
    strides = elements%strides
    if (present(c_order)) then
      if (c_order) layout%order = order_c
      if (c_order) strides(:layout%rank) = strides(layout%rank:1:-1)
      if (c_order) layout%shape(:layout%rank) = layout%shape(layout%rank:1:-1)
    end if
    call to_c(site, site_text, site_start)
    allocate(name_starts(1))
    count = 0
    if (present(to)) call all_to_c(to, names%text, name_starts)
    if (present(to)) count = size(to)
    if (present(handle)) status = c_put(worker, data, layout, strides, name_starts, &
      count, site_start, seconds(timeout), handle)
    if (present(request)) status = c_iput(worker, data, layout, strides, name_starts, &
      count, site_start, seconds(timeout), request)
    call report(status, stat)
  end subroutine

  !> For transpose(cells%salt), gfortran 12 passes the descriptor of `cells` with its axes swapped.
  !> That shows only where the type is assumed, since the descriptor is then passed on as it is.
  integer(c_size_t) function described_bytes(array)
    type(*), intent(in), target :: array(..)
    described_bytes = c_described_bytes(array)
  end function

  !> Its first length is -2 if the elements can't be found, for the library to refuse on every rank.
  pure type(layout_t) function layout_of(elements, dtype) result(layout)
    type(elements_t), intent(in) :: elements
    integer(c_int), intent(in) :: dtype

    layout = layout_t(dtype, order_fortran, elements%rank, 0)
    layout%shape(:layout%rank) = max(elements%extents(:layout%rank), 0_c_int64_t)
    if (elements%is_of_parents) layout%shape(1) = -2
  end function

  subroutine fetch_into(handle, elements, dtype, timeout, stat)
    type(moorings_handle), intent(in) :: handle
    type(elements_t), intent(in) :: elements
    integer(c_int), intent(in) :: dtype
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = check_size_is_known(elements%extents(:elements%rank))
    if (status == moorings_ok) status = c_fetch_into(handle, transfer(elements%start, c_null_ptr), &
      layout_of(elements, dtype), elements%strides, seconds(timeout))
    call report(status, stat)
  end subroutine

  !> Starts to bring a value to this host. After moorings_wait, a fetch finds it here.
  subroutine moorings_ifetch(handle, request, timeout, stat)
    type(moorings_handle), intent(in) :: handle
    type(moorings_request), intent(out) :: request
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_ifetch(handle, seconds(timeout), request), stat)
  end subroutine

  !> Ends a request, with the status of its put or fetch. After a timeout it is still open.
  subroutine moorings_wait(request, timeout, stat)
    type(moorings_request), intent(in) :: request
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_wait(request, seconds(timeout), c_null_ptr), stat)
  end subroutine

  !> The last extent of an assumed-size array is -1. gfortran gives an empty section such as a(3:1)
  !> a negative extent too, as it does an empty expression, so those can't be told from it.
  !> Other negative extents mean 0.
  integer(c_int) function check_size_is_known(extents) result(status)
    integer(c_int64_t), intent(in) :: extents(:)

    status = moorings_ok
    if (size(extents) == 0) return
    if (extents(size(extents)) /= -1) return
    status = c_refuse("the array's size is unknown; pass a(:n) for an array declared a(*), " // &
      "a(i:max(j, i - 1)) for a section that may be empty, and an allocatable variable " // &
      "for an expression that may be" // c_null_char)
  end function

  !> `data` is null if it fails.
  subroutine fetch(handle, dtype, rank, first, last, lower, upper, step, timeout, stat, data, &
      extents, pin)
    type(moorings_handle), intent(in) :: handle
    integer(c_int), intent(in) :: dtype
    integer, intent(in) :: rank
    integer, intent(in), optional :: first, last, lower(:), upper(:), step(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(c_ptr), intent(out) :: data
    integer(c_int64_t), intent(out) :: extents(max_rank)
    type(moorings_pin), intent(out) :: pin
    type(layout_t) :: layout
    type(array_t) :: array
    integer(c_int64_t) :: start, stop
    integer(c_int) :: status

    status = c_describe(handle, layout)
    if (status == moorings_ok) status = check_fits(layout, dtype, rank)
    if (status == moorings_ok .and. (present(lower) .or. present(upper) .or. present(step))) then
      if (present(first) .or. present(last)) then
        status = c_refuse("give either first and last, or lower, upper and step" // c_null_char)
      else
        status = fetch_section(handle, layout, lower, upper, step, timeout, array)
      end if
    else if (status == moorings_ok .and. (present(first) .or. present(last))) then
      start = 0
      stop = layout%shape(merge(1, max(rank, 1), layout%order == order_c))
      if (present(first)) start = int(first, c_int64_t) - 1
      if (present(last)) stop = last
      if (stop <= start) then ! As in a(:, 3:1), which is empty wherever its bounds lie.
        start = 0
        stop = 0
      end if
      status = c_fetch_slice(handle, start, stop, seconds(timeout), array)
    else if (status == moorings_ok) then
      status = c_fetch(handle, seconds(timeout), array)
    end if
    call report(status, stat)
    data = array%data
    extents(:array%layout%rank) = shape_in_fortran(array%layout)
    pin = array%pin
  end subroutine

  integer(c_int) function fetch_section(handle, layout, lower, upper, step, timeout, array) &
      result(status)
    type(moorings_handle), intent(in) :: handle
    type(layout_t), intent(in) :: layout
    integer, intent(in), optional :: lower(:), upper(:), step(:)
    real(c_double), intent(in), optional :: timeout
    type(array_t), intent(out) :: array
    integer(c_int64_t), allocatable :: lengths(:), from(:), to(:), by(:)
    character(200) :: message
    integer :: i, rank

    rank = layout%rank
    allocate(lengths, to, source=shape_in_fortran(layout))
    allocate(from(rank), by(rank), source=1_c_int64_t)
    if (present(lower)) from = lower
    if (present(upper)) to = upper
    if (present(step)) by = step
    if (any([size(from), size(to), size(by)] /= rank)) then
      write (message, "(a, i0)") "give lower, upper and step one number for each index: ", rank
      status = c_refuse(trim(message) // c_null_char)
      return
    end if
    do i = 1, rank
      if (to(i) < from(i) .and. by(i) >= 1) then ! Empty, wherever its bounds lie.
        from(i) = 1
        to(i) = 0
      end if
      if (from(i) >= 1 .and. to(i) <= lengths(i) .and. by(i) >= 1) cycle
      write (message, "(i0, ':', i0, ':', i0, a, i0, a, i0)") from(i), to(i), by(i), &
        " must ascend, and index ", i, " is from 1 to ", lengths(i)
      status = c_refuse(trim(message) // c_null_char)
      return
    end do
    if (layout%order == order_c) then
      from = from(rank:1:-1)
      to = to(rank:1:-1)
      by = by(rank:1:-1)
    end if
    status = c_fetch_slab(handle, int(rank, c_size_t), from - 1, to, by, seconds(timeout), array)
  end function

  integer(c_int) function check_fits(layout, dtype, rank) result(status)
    type(layout_t), intent(in) :: layout
    integer(c_int), intent(in) :: dtype
    integer, intent(in) :: rank
    character(200) :: message
    logical :: same_kind

    same_kind = layout%dtype == dtype .or. (layout%dtype == dtype_bytes .and. dtype == dtype_int8)
    status = moorings_ok
    if (same_kind .and. layout%rank == rank) return
    write (message, "(3a, i0, 3a, i0, a)") "the value is ", trim(dtype_names(layout%dtype)), &
      " of rank ", layout%rank, ", but the pointer is ", trim(dtype_names(dtype)), " of rank ", &
      rank, "; declare it to match, and nullify it before its first use"
    status = c_refuse(trim(message) // c_null_char)
  end function

  pure function shape_in_fortran(layout) result(extents)
    type(layout_t), intent(in) :: layout
    integer(c_int64_t) :: extents(layout%rank)

    extents = layout%shape(:layout%rank)
    if (layout%order == order_c) extents = layout%shape(layout%rank:1:-1)
  end function

  !> `body` points into `parts`.
  subroutine pack_body(handles, text, parts, body, status)
    type(moorings_handle), intent(in), optional, target :: handles(..)
    character(*), intent(in), optional :: text
    type(moorings_message), intent(out), target :: parts
    type(body_t), intent(out) :: body
    integer(c_int), intent(out) :: status
    type(moorings_handle), pointer :: handle
    integer(c_ptrdiff_t) :: i

    status = moorings_ok
    ! One character more, so that even empty text has an address.
    parts%text = " "
    if (present(text)) parts%text = text // " "
    body%data = c_loc(parts%text(1:1))
    body%nbytes = len(parts%text, c_size_t) - 1
    if (.not. present(handles)) return
    status = check_size_is_known(shape(handles, c_int64_t))
    if (rank(handles) > 1) &
      status = c_refuse("pass one handle, or an array of them with one dimension" // c_null_char)
    if (status /= moorings_ok .or. any(shape(handles) <= 0)) return
    if (rank(handles) == 0 .and. .not. present(text)) body%data = c_null_ptr
    allocate(parts%handles(size(handles)))
    do i = 1, size(handles)
      ! By address, for the reason in moorings_put.inc.
      call c_f_pointer(transfer(c_address(handles, [i - 1]), c_null_ptr), handle)
      parts%handles(i) = handle
    end do
    body%handle_count = size(parts%handles, kind=c_size_t)
    body%handles = c_loc(parts%handles)
  end subroutine

  !> `c_tag` points into `storage`.
  subroutine pack_tag(tag, storage, c_tag, status)
    class(*), intent(in), optional :: tag
    character(:, c_char), allocatable, intent(out), target :: storage
    type(tag_t), intent(out) :: c_tag
    integer(c_int), intent(out) :: status

    status = moorings_ok
    if (.not. present(tag)) return
    select type (tag)
    type is (integer(c_int32_t))
      c_tag = tag_t(is_number=.true., number=tag)
    type is (integer(c_int64_t))
      c_tag = tag_t(is_number=.true., number=tag)
    type is (character(*))
      call to_c(tag, storage, c_tag%text)
    class default
      status = c_refuse("a tag is a text, or an integer of 32 or 64 bits" // c_null_char)
    end select
  end subroutine

  subroutine unpack_message(lent, message)
    type(message_t), intent(in) :: lent
    type(moorings_message), intent(out) :: message
    type(moorings_handle), pointer :: handles(:)

    call read_id(lent%sender, message%sender)
    call from_c(lent%body%data, lent%body%nbytes, message%text)
    if (lent%tag%is_number) message%tag = lent%tag%number
    if (c_associated(lent%tag%text)) call from_c_string(lent%tag%text, message%tag_text)
    allocate(message%handles(lent%body%handle_count))
    if (lent%body%handle_count > 0) then
      call c_f_pointer(lent%body%handles, handles, [lent%body%handle_count])
      message%handles(:) = handles
    end if
    call c_unpin(lent%pin)
  end subroutine

  !> After a call has failed. What may be its arguments is kept, so that it can be repeated.
  subroutine empty_message(message, keeps_sender, keeps_tag, keeps_text)
    type(moorings_message), intent(inout) :: message
    logical, intent(in), optional :: keeps_sender, keeps_tag, keeps_text

    if (.not. (is_set(keeps_sender) .and. allocated(message%sender))) message%sender = ""
    if (.not. is_set(keeps_text)) message%text = ""
    if (allocated(message%handles)) deallocate(message%handles)
    allocate(message%handles(0))
    if (is_set(keeps_tag)) return
    if (allocated(message%tag)) deallocate(message%tag)
    if (allocated(message%tag_text)) deallocate(message%tag_text)
  end subroutine

  !> A model's flags reach this module too, and some change what its source means.
  subroutine refuse_unfit_flags()
    use, intrinsic :: iso_fortran_env, only: compiler_options
    character(*), parameter :: flags = compiler_options()
    type(tag_t) :: tag

    call refuse_static_locals()
    if (mod(c_sizeof(tag), c_sizeof(tag%number)) /= 0) error stop "moorings: compile its modules, &
      &and the files that use them, without -fpack-derived"
    if (index(flags, "-fno-realloc-lhs", back=.true.) > index(flags, "-frealloc-lhs", back=.true.)) &
      error stop "moorings: compile its modules by themselves, without &
      &-fno-realloc-lhs; your own files may keep the flag"
  end subroutine

  !> With `-fno-automatic`, gfortran also loses the length of each text that a function returns. So
  !> `stat` would be of no use: its message could not be read.
  subroutine refuse_static_locals()
    call allocate_a_local()
    call allocate_a_local()
  end subroutine

  subroutine allocate_a_local()
    integer, allocatable :: local

    if (allocated(local)) error stop "moorings: compile its modules by themselves, without &
      &-fno-automatic or -save; your own files may keep the flag"
    allocate(local)
  end subroutine

  subroutine report(status, stat)
    integer(c_int), intent(in) :: status
    integer, intent(out), optional :: stat
    character(:), allocatable :: message

    if (present(stat)) then
      stat = status
    else if (status /= moorings_ok) then
      message = "moorings: " // moorings_last_error()
      error stop message
    end if
  end subroutine

  pure real(c_double) function seconds(timeout)
    real(c_double), intent(in), optional :: timeout
    seconds = -1
    if (present(timeout)) seconds = timeout
  end function

  !> `start` points into `storage`, or is null if there is no text.
  subroutine to_c(text, storage, start)
    character(*), intent(in), optional :: text
    character(:, c_char), allocatable, intent(out), target :: storage
    type(c_ptr), intent(out) :: start

    start = c_null_ptr
    if (.not. present(text)) return
    storage = trim(text) // c_null_char
    start = c_loc(storage(1:1))
  end subroutine

  !> `starts` point into `storage`. There is one to spare, so that even none have an address.
  subroutine all_to_c(texts, storage, starts)
    character(*), intent(in) :: texts(:)
    character(:), allocatable, intent(out), target :: storage
    type(c_ptr), allocatable, intent(out) :: starts(:)
    integer :: i, at

    allocate(character(size(texts) * (len(texts) + 1)) :: storage)
    allocate(starts(size(texts) + 1))
    do i = 1, size(texts)
      at = (i - 1) * (len(texts) + 1) + 1
      storage(at:at + len(texts)) = trim(texts(i)) // c_null_char
      starts(i) = c_loc(storage(at:at))
    end do
  end subroutine

  ! These three are not functions, because gfortran keeps the length of such a result in a variable
  ! that all threads share.
  subroutine from_c(start, length, text)
    type(c_ptr), intent(in) :: start
    integer(c_size_t), intent(in) :: length
    character(:), allocatable, intent(out) :: text
    character(kind=c_char), pointer :: characters(:)

    allocate(character(length) :: text)
    if (length == 0) return
    call c_f_pointer(start, characters, [length])
    text(:) = transfer(characters, text)
  end subroutine

  !> A null pointer gives an empty text.
  subroutine from_c_string(start, text)
    type(c_ptr), intent(in) :: start
    character(:), allocatable, intent(out) :: text

    text = ""
    if (c_associated(start)) call from_c(start, c_strlen(start), text)
  end subroutine

  subroutine read_id(id, text)
    type(id_t), intent(in) :: id
    character(:), allocatable, intent(out) :: text
    character(moorings_id_bytes) :: padded

    padded = transfer(id%text, padded)
    text = padded(:index(padded, c_null_char) - 1)
  end subroutine
end module
