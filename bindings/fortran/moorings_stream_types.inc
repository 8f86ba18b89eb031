! Streams: the types, and what moorings.h declares. moorings_streams.inc has the calls.

public :: moorings_open_writer, moorings_append, moorings_flush_writer, moorings_close_writer
public :: moorings_abort_writer, moorings_open_reader, moorings_next_item, moorings_item_body
public :: moorings_done, moorings_give_back, moorings_reader_state, moorings_close_reader
public :: moorings_remove_cursor

!> Adds items to a stream. `last_step` was the stream's highest when this was opened.
type, bind(c), public :: moorings_writer
  integer(c_int64_t), private :: number = 0
  logical(c_bool) :: has_last_step = .false.
  integer(c_int64_t) :: last_step = 0
end type

!> Borrows a stream's items.
type, bind(c), public :: moorings_reader
  integer(c_int64_t), private :: number = 0
end type

!> One item, on loan. It is not `found` at the end of the stream. Numbers count from 0.
type, bind(c), public :: moorings_item
  type(moorings_reader), private :: reader
  logical(c_bool) :: found = .false., has_step = .false.
  integer(c_int32_t) :: attempt = 0
  integer(c_int64_t) :: number = 0, step = 0, missed = 0
end type

type, bind(c) :: stream_terms_t
  integer(c_int32_t) :: keep = 0
  logical(c_bool) :: drops = .false.
  type(c_ptr) :: cursors = c_null_ptr
  integer(c_size_t) :: cursor_count = 0
  logical(c_bool) :: stays_open = .false., resume = .false.
end type

!> The `terms` point into the rest.
type :: terms_with_texts
  type(stream_terms_t) :: terms
  character(:, c_char), allocatable :: cursor_texts
  type(c_ptr), allocatable :: cursor_starts(:)
end type

interface
  integer(c_int) function c_open_writer(worker, name, terms, timeout, writer) &
    bind(c, name="moorings_open_writer")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: name(*)
    type(stream_terms_t), intent(in) :: terms
    real(c_double), value :: timeout
    type(moorings_writer), intent(out) :: writer
  end function

  integer(c_int) function c_append(writer, body, step, timeout, number) &
    bind(c, name="moorings_append")
    import
    type(moorings_writer), value :: writer
    type(body_t), intent(in) :: body
    integer(c_int64_t), intent(in), optional :: step
    real(c_double), value :: timeout
    integer(c_int64_t), intent(out) :: number
  end function

  integer(c_int) function c_flush_writer(writer, timeout) bind(c, name="moorings_flush_writer")
    import
    type(moorings_writer), value :: writer
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_close_writer(writer, timeout) bind(c, name="moorings_close_writer")
    import
    type(moorings_writer), value :: writer
    real(c_double), value :: timeout
  end function

  subroutine c_abort_writer(writer) bind(c, name="moorings_abort_writer")
    import
    type(moorings_writer), value :: writer
  end subroutine

  integer(c_int) function c_open_reader(worker, name, cursor, hold, timeout, reader) &
    bind(c, name="moorings_open_reader")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: name(*)
    type(c_ptr), value :: cursor
    integer(c_int32_t), value :: hold
    real(c_double), value :: timeout
    type(moorings_reader), intent(out) :: reader
  end function

  integer(c_int) function c_next_item(reader, timeout, item) bind(c, name="moorings_next_item")
    import
    type(moorings_reader), value :: reader
    real(c_double), value :: timeout
    type(moorings_item), intent(out) :: item
  end function

  integer(c_int) function c_item_body(item, timeout, message) bind(c, name="moorings_item_body")
    import
    type(moorings_item), intent(in) :: item
    real(c_double), value :: timeout
    type(message_t), intent(out) :: message
  end function

  integer(c_int) function c_done(item, state, timeout) bind(c, name="moorings_done")
    import
    type(moorings_item), intent(in) :: item
    type(body_t), intent(in), optional :: state
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_give_back(item) bind(c, name="moorings_give_back")
    import
    type(moorings_item), intent(in) :: item
  end function

  integer(c_int) function c_reader_state(reader, message) bind(c, name="moorings_reader_state")
    import
    type(moorings_reader), value :: reader
    type(message_t), intent(out) :: message
  end function

  integer(c_int) function c_close_reader(reader, timeout) bind(c, name="moorings_close_reader")
    import
    type(moorings_reader), value :: reader
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_remove_cursor(worker, name, cursor, timeout) &
    bind(c, name="moorings_remove_cursor")
    import
    type(moorings_worker), value :: worker
    character(kind=c_char), intent(in) :: name(*), cursor(*)
    real(c_double), value :: timeout
  end function
end interface
