  ! A team's steps: see docs/guide/streams.md.

  !> Collective. As moorings_open_writer, for one item at each step. It closes any other team's writer
  !> of that stream. Flush, close or abort it as any writer.
  subroutine moorings_open_team_writer(team, name, writer, keep, drops, cursors, stays_open, resume, &
    timeout, stat)
    class(moorings_ranks), intent(in) :: team
    character(*), intent(in) :: name
    type(moorings_writer), intent(out) :: writer
    integer, intent(in), optional :: keep
    logical, intent(in), optional :: drops, stays_open, resume
    character(*), intent(in), optional :: cursors(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(terms_with_texts), target :: own

    call make_terms(keep, drops, cursors, stays_open, resume, own)
    call report(c_open_team_writer(team%members, trim(name) // c_null_char, own%terms, &
      seconds(timeout), writer), stat)
  end subroutine

  !> Every rank begins and ends every step. This waits while two are on their way, and after
  !> moorings_timeout or moorings_unavailable has done nothing. Any other failure, here or before the
  !> step has ended, ends the writer on every rank.
  subroutine moorings_begin_step(writer, step, timeout, stat)
    type(moorings_writer), intent(in) :: writer
    integer, intent(in), optional :: step
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat

    if (present(step)) then
      call report(c_begin_step(writer, int(step, c_int64_t), seconds(timeout)), stat)
    else
      call report(c_begin_step(writer, timeout=seconds(timeout)), stat)
    end if
  end subroutine

  !> Sends the step on its way. After moorings_timeout or moorings_unavailable, repeat only this call.
  subroutine moorings_end_step(writer, timeout, stat)
    type(moorings_writer), intent(in) :: writer
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_end_step(writer, c_null_ptr, seconds(timeout)), stat)
  end subroutine

  subroutine write_int32(writer, name, value, stat)
    type(moorings_writer), intent(in) :: writer
    character(*), intent(in) :: name
    integer(c_int32_t), intent(in) :: value
    integer, intent(out), optional :: stat
    call report(c_write_integer(writer, trim(name) // c_null_char, int(value, c_int64_t)), stat)
  end subroutine

  subroutine write_int64(writer, name, value, stat)
    type(moorings_writer), intent(in) :: writer
    character(*), intent(in) :: name
    integer(c_int64_t), intent(in) :: value
    integer, intent(out), optional :: stat
    call report(c_write_integer(writer, trim(name) // c_null_char, value), stat)
  end subroutine

  subroutine write_float32(writer, name, value, stat)
    type(moorings_writer), intent(in) :: writer
    character(*), intent(in) :: name
    real(c_float), intent(in) :: value
    integer, intent(out), optional :: stat
    call report(c_write_real(writer, trim(name) // c_null_char, real(value, c_double)), stat)
  end subroutine

  subroutine write_float64(writer, name, value, stat)
    type(moorings_writer), intent(in) :: writer
    character(*), intent(in) :: name
    real(c_double), intent(in) :: value
    integer, intent(out), optional :: stat
    call report(c_write_real(writer, trim(name) // c_null_char, value), stat)
  end subroutine

  subroutine write_text(writer, name, value, stat)
    type(moorings_writer), intent(in) :: writer
    character(*), intent(in) :: name
    character(*), intent(in) :: value
    integer, intent(out), optional :: stat
    call report(c_write_text(writer, trim(name) // c_null_char, value, len(value, c_size_t)), &
      stat)
  end subroutine

  !> The names of the fields of an item that is a team's step.
  subroutine moorings_item_fields(item, names, timeout, stat)
    type(moorings_item), intent(in) :: item
    type(moorings_name), allocatable, intent(out) :: names(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(names_t) :: lent

    call report(c_item_fields(item, seconds(timeout), lent), stat)
    call unpack_names(lent, names)
  end subroutine

  !> The shape of the array that moorings_read_field would fill.
  function moorings_field_shape(item, name, timeout, stat) result(extents)
    type(moorings_item), intent(in) :: item
    character(*), intent(in) :: name
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    integer(c_int64_t), allocatable :: extents(:)
    type(layout_t) :: layout

    call report(c_describe_field(item, trim(name) // c_null_char, seconds(timeout), layout), stat)
    extents = shape_in_fortran(layout)
  end function

  integer(c_int) function read_field(item, name, section, lower, step, timeout) result(status)
    type(moorings_item), intent(in) :: item
    character(*, c_char), intent(in) :: name
    type(section_t), intent(in) :: section
    integer, intent(in), optional :: lower(:), step(:)
    real(c_double), intent(in), optional :: timeout
    integer(c_int64_t), allocatable :: from(:), by(:)
    type(layout_t) :: layout
    type(section_t) :: into

    status = c_describe_field(item, name, seconds(timeout), layout)
    if (status == moorings_ok) status = aim_read(layout, section, lower, step, into, from, by)
    if (status == moorings_ok) status = c_read_field(item, name, from, by, into, seconds(timeout))
  end function

  subroutine value_int32(item, name, value, timeout, stat)
    type(moorings_item), intent(in) :: item
    character(*), intent(in) :: name
    integer(c_int32_t), intent(out) :: value
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: long
    integer(c_int) :: status

    value = 0
    status = c_read_integer(item, trim(name) // c_null_char, seconds(timeout), long)
    if (long > huge(value) .or. long + 1 < -huge(value)) then
      status = c_refuse("that value needs an integer of 64 bits" // c_null_char)
    else
      value = int(long, c_int32_t)
    end if
    call report(status, stat)
  end subroutine

  subroutine value_int64(item, name, value, timeout, stat)
    type(moorings_item), intent(in) :: item
    character(*), intent(in) :: name
    integer(c_int64_t), intent(out) :: value
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_read_integer(item, trim(name) // c_null_char, seconds(timeout), value), stat)
  end subroutine

  subroutine value_float64(item, name, value, timeout, stat)
    type(moorings_item), intent(in) :: item
    character(*), intent(in) :: name
    real(c_double), intent(out) :: value
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_read_real(item, trim(name) // c_null_char, seconds(timeout), value), stat)
  end subroutine

  subroutine value_text(item, name, value, timeout, stat)
    type(moorings_item), intent(in) :: item
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: value
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(message_t) :: lent
    type(moorings_message) :: message

    call report(c_read_text(item, trim(name) // c_null_char, seconds(timeout), lent), stat)
    call unpack_message(lent, message)
    call move_alloc(message%text, value)
  end subroutine

  include "moorings_step_kinds.inc"
