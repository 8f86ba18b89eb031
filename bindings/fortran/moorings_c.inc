! What moorings.h declares.

integer, parameter, public :: moorings_ok = 0, moorings_expelled = 1, moorings_value_lost = 2, &
  moorings_unavailable = 3, moorings_not_saved = 4, moorings_store_full = 5, &
  moorings_handle_dropped = 6, moorings_handle_expired = 7, moorings_bad_handle = 8, &
  moorings_peer_gone = 9, moorings_timeout = 10, moorings_refused = 11, &
  moorings_bad_message = 12, moorings_internal = 13, moorings_not_found = 14, &
  moorings_unconfirmed = 15
integer, parameter, public :: moorings_id_bytes = 80

integer, parameter :: max_rank = 15
integer(c_int), parameter :: order_c = 0, order_fortran = 1
integer(c_int), parameter :: dtype_bytes = 0, dtype_bool = 1, dtype_int8 = 2, dtype_int16 = 3, &
  dtype_int32 = 4, dtype_int64 = 5, dtype_float32 = 10, dtype_float64 = 11, &
  dtype_complex64 = 12, dtype_complex128 = 13
character(*), parameter :: dtype_names(0:13) = [character(10) :: "bytes", "bool", "int8", &
  "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float32", "float64", &
  "complex64", "complex128"]

!> One member of a cluster.
type, bind(c), public :: moorings_worker
  integer(c_int64_t), private :: number = 0
end type

!> Keeps one value alive until it is dropped. After `a = b`, both are the same handle.
type, bind(c), public :: moorings_handle
  integer(c_int64_t), private :: number = 0
end type

!> A put or a fetch that has started. Only a put has a `handle`.
type, bind(c), public :: moorings_request
  integer(c_int64_t) :: number = 0
  type(moorings_handle) :: handle
end type

!> Keeps a fetched array valid until moorings_unpin.
type, bind(c), public :: moorings_pin
  integer(c_int64_t), private :: number = 0
end type

type, bind(c) :: id_t
  character(kind=c_char) :: text(moorings_id_bytes)
end type

type, bind(c) :: layout_t
  integer(c_int) :: dtype = 0, order = 0, rank = 0
  integer(c_int64_t) :: shape(max_rank) = 0
end type

type, bind(c) :: array_t
  type(c_ptr) :: data = c_null_ptr
  integer(c_size_t) :: nbytes = 0
  type(layout_t) :: layout
  type(moorings_pin) :: pin
end type

type, bind(c) :: body_t
  type(c_ptr) :: data = c_null_ptr
  integer(c_size_t) :: nbytes = 0
  type(c_ptr) :: handles = c_null_ptr
  integer(c_size_t) :: handle_count = 0
end type

type, bind(c) :: tag_t
  type(c_ptr) :: text = c_null_ptr
  logical(c_bool) :: is_number = .false.
  integer(c_int64_t) :: number = 0
end type

type, bind(c) :: worker_info_t
  type(c_ptr) :: id, name, host
  integer(c_int64_t) :: pid
end type

type, bind(c) :: worker_list_t
  type(c_ptr) :: workers
  integer(c_size_t) :: count
  type(moorings_pin) :: pin
end type

type, bind(c) :: message_t
  type(body_t) :: body
  type(id_t) :: sender
  type(moorings_pin) :: pin
  type(tag_t) :: tag
end type

type, bind(c) :: terms_t
  type(c_ptr) :: to = c_null_ptr
  integer(c_size_t) :: to_count = 0
  logical(c_bool) :: reusable = .false.
  real(c_double) :: ttl = 0
end type

type, bind(c) :: ticket_t
  type(c_ptr) :: data
  integer(c_size_t) :: nbytes
  type(moorings_pin) :: pin
end type

type, bind(c) :: names_t
  type(c_ptr) :: names
  integer(c_size_t) :: count
  type(moorings_pin) :: pin
end type

interface
  pure type(c_ptr) function c_last_error() bind(c, name="moorings_last_error")
    import
  end function

  integer(c_int) function c_refuse(message) bind(c, name="moorings_refuse")
    import
    character(kind=c_char), intent(in) :: message(*)
  end function

  pure integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
    import
    type(c_ptr), value :: text
  end function

  !> From the compiler's ISO_Fortran_binding.h. The subscripts count from 0.
  integer(c_intptr_t) function c_address(array, subscripts) bind(c, name="CFI_address")
    import
    type(*), intent(in), target :: array(..)
    integer(c_ptrdiff_t), intent(in) :: subscripts(*)
  end function

  integer(c_size_t) function c_described_bytes(array) bind(c, name="moorings_described_bytes")
    import
    type(*), intent(in), target :: array(..)
  end function

  integer(c_int) function c_connect(address, name, timeout, worker) &
      bind(c, name="moorings_connect")
    import
    type(c_ptr), value :: address, name
    real(c_double), value :: timeout
    type(moorings_worker), intent(out) :: worker
  end function

  integer(c_int) function c_take_over(address, name, timeout, worker) &
      bind(c, name="moorings_take_over")
    import
    type(c_ptr), value :: address, name
    real(c_double), value :: timeout
    type(moorings_worker), intent(out) :: worker
  end function

  integer(c_int) function c_watch(worker, other, timeout) bind(c, name="moorings_watch")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: other(*)
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_workers(worker, timeout, list) bind(c, name="moorings_workers")
    import
    type(moorings_worker), value :: worker
    real(c_double), value :: timeout
    type(worker_list_t), intent(out) :: list
  end function

  pure integer(c_size_t) function c_worker_id_length(worker) &
      bind(c, name="moorings_worker_id_length")
    import
    type(moorings_worker), value :: worker
  end function

  integer(c_int) function c_worker_id(worker, id) bind(c, name="moorings_worker_id")
    import
    type(moorings_worker), value :: worker
    type(id_t), intent(out) :: id
  end function

  subroutine c_close(worker) bind(c, name="moorings_close")
    import
    type(moorings_worker), value :: worker
  end subroutine

  integer(c_int) function c_put(worker, data, layout, strides, to, to_count, site, timeout, &
      handle) bind(c, name="moorings_put_section")
    import
    type(moorings_worker), value :: worker
    type(c_ptr), value :: data, site
    type(layout_t), intent(in) :: layout
    integer(c_intptr_t), intent(in) :: strides(*)
    type(c_ptr), intent(in) :: to(*)
    integer(c_size_t), value :: to_count
    real(c_double), value :: timeout
    type(moorings_handle), intent(out) :: handle
  end function

  integer(c_int) function c_iput(worker, data, layout, strides, to, to_count, site, timeout, &
      request) bind(c, name="moorings_iput")
    import
    type(moorings_worker), value :: worker
    type(c_ptr), value :: data, site
    type(layout_t), intent(in) :: layout
    integer(c_intptr_t), intent(in) :: strides(*)
    type(c_ptr), intent(in) :: to(*)
    integer(c_size_t), value :: to_count
    real(c_double), value :: timeout
    type(moorings_request), intent(out) :: request
  end function

  integer(c_int) function c_ifetch(handle, timeout, request) bind(c, name="moorings_ifetch")
    import
    type(moorings_handle), value :: handle
    real(c_double), value :: timeout
    type(moorings_request), intent(out) :: request
  end function

  integer(c_int) function c_wait(request, timeout, array) bind(c, name="moorings_wait")
    import
    type(moorings_request), value :: request
    real(c_double), value :: timeout
    type(c_ptr), value :: array
  end function

  integer(c_int) function c_fetch_into(handle, data, layout, strides, timeout) &
      bind(c, name="moorings_fetch_into")
    import
    type(moorings_handle), value :: handle
    type(c_ptr), value :: data
    type(layout_t), intent(in) :: layout
    integer(c_intptr_t), intent(in) :: strides(*)
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_describe(handle, layout) bind(c, name="moorings_describe")
    import
    type(moorings_handle), value :: handle
    type(layout_t), intent(out) :: layout
  end function

  pure integer(c_size_t) function c_value_id_length(handle) &
      bind(c, name="moorings_value_id_length")
    import
    type(moorings_handle), value :: handle
  end function

  integer(c_int) function c_value_id(handle, id) bind(c, name="moorings_value_id")
    import
    type(moorings_handle), value :: handle
    type(id_t), intent(out) :: id
  end function

  integer(c_int) function c_fetch(handle, timeout, array) bind(c, name="moorings_fetch")
    import
    type(moorings_handle), value :: handle
    real(c_double), value :: timeout
    type(array_t), intent(out) :: array
  end function

  integer(c_int) function c_fetch_slice(handle, start, stop, timeout, array) &
      bind(c, name="moorings_fetch_slice")
    import
    type(moorings_handle), value :: handle
    integer(c_int64_t), value :: start, stop
    real(c_double), value :: timeout
    type(array_t), intent(out) :: array
  end function

  integer(c_int) function c_fetch_slab(handle, rank, start, stop, step, timeout, array) &
      bind(c, name="moorings_fetch_slab")
    import
    type(moorings_handle), value :: handle
    integer(c_size_t), value :: rank
    integer(c_int64_t), intent(in) :: start(*), stop(*), step(*)
    real(c_double), value :: timeout
    type(array_t), intent(out) :: array
  end function

  subroutine c_unpin(pin) bind(c, name="moorings_unpin")
    import
    type(moorings_pin), value :: pin
  end subroutine

  subroutine c_drop(handle) bind(c, name="moorings_drop")
    import
    type(moorings_handle), value :: handle
  end subroutine

  integer(c_int) function c_send(worker, to, tag, body, timeout) &
      bind(c, name="moorings_send_tagged")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: to(*)
    type(tag_t), intent(in) :: tag
    type(body_t), intent(in) :: body
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_recv(worker, sender, tag, timeout, message) &
      bind(c, name="moorings_recv_from")
    import
    type(moorings_worker), value :: worker
    type(c_ptr), value :: sender
    type(tag_t), intent(in) :: tag
    real(c_double), value :: timeout
    type(message_t), intent(out) :: message
  end function

  integer(c_int) function c_flush(worker, timeout) bind(c, name="moorings_flush")
    import
    type(moorings_worker), value :: worker
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_dumps(worker, body, terms, timeout, ticket) &
      bind(c, name="moorings_dumps")
    import
    type(moorings_worker), value :: worker
    type(body_t), intent(in) :: body
    type(terms_t), intent(in) :: terms
    real(c_double), value :: timeout
    type(ticket_t), intent(out) :: ticket
  end function

  integer(c_int) function c_dumps_short(worker, body, terms, timeout, ticket) &
      bind(c, name="moorings_dumps_short")
    import
    type(moorings_worker), value :: worker
    type(body_t), intent(in) :: body
    type(terms_t), intent(in) :: terms
    real(c_double), value :: timeout
    type(ticket_t), intent(out) :: ticket
  end function

  integer(c_int) function c_loads(worker, data, nbytes, timeout, message) &
      bind(c, name="moorings_loads")
    import
    type(moorings_worker), value :: worker
    integer(c_int8_t), intent(in) :: data(*)
    integer(c_size_t), value :: nbytes
    real(c_double), value :: timeout
    type(message_t), intent(out) :: message
  end function

  integer(c_int) function c_decline(worker, data, nbytes, timeout) bind(c, name="moorings_decline")
    import
    type(moorings_worker), value :: worker
    integer(c_int8_t), intent(in) :: data(*)
    integer(c_size_t), value :: nbytes
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_cancel(worker, data, nbytes, timeout) bind(c, name="moorings_cancel")
    import
    type(moorings_worker), value :: worker
    integer(c_int8_t), intent(in) :: data(*)
    integer(c_size_t), value :: nbytes
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_publish(worker, name, body, timeout) bind(c, name="moorings_publish")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: name(*)
    type(body_t), intent(in) :: body
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_lookup(worker, name, timeout, message) bind(c, name="moorings_lookup")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: timeout
    type(message_t), intent(out) :: message
  end function

  integer(c_int) function c_unpublish(worker, name, timeout) bind(c, name="moorings_unpublish")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_save(worker, directory, prefix, timeout) bind(c, name="moorings_save")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: directory(*)
    type(c_ptr), value :: prefix
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_load(worker, directory, timeout) bind(c, name="moorings_load")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: directory(*)
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_published(worker, prefix, timeout, names) &
      bind(c, name="moorings_published")
    import
    type(moorings_worker), value :: worker
    type(c_ptr), value :: prefix
    real(c_double), value :: timeout
    type(names_t), intent(out) :: names
  end function
end interface
