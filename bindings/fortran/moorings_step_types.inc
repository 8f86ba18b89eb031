! A team's steps: the generic calls, and what moorings.h declares. moorings_steps.inc has the rest.

public :: moorings_open_team_writer, moorings_begin_step, moorings_write_field
public :: moorings_write_value, moorings_end_step
public :: moorings_item_fields, moorings_field_shape, moorings_read_field, moorings_read_value

!> call moorings_write_field(writer, name, array, lower, extents [, fill_value, c_order, stat])
!>
!> Copies a tile into the step, so `array` is free at once. Its first element is at `lower` in a field
!> of shape `extents`. A rank may give a field any number of tiles, or none.
interface moorings_write_field
  module procedure write_field_bool, write_field_int8, write_field_int16, &
    write_field_int32, write_field_int64, write_field_float32, &
    write_field_float64, write_field_complex64, write_field_complex128
end interface

!> call moorings_read_field(item, name, array [, lower, step, timeout, stat])
!>
!> As moorings_read, for one field of a team's step. Call it before the item is done.
interface moorings_read_field
  module procedure read_field_bool, read_field_int8, read_field_int16, &
    read_field_int32, read_field_int64, read_field_float32, &
    read_field_float64, read_field_complex64, read_field_complex128
end interface

!> call moorings_write_value(writer, name, value [, stat])
!>
!> Gives the step an integer, a real number or a text beside its fields. Only rank 0's counts.
interface moorings_write_value
  module procedure write_int32, write_int64, write_float32, write_float64, write_text
end interface

!> call moorings_read_value(item, name, value [, timeout, stat])
!>
!> `value` is an integer, a real(c_double), or an allocatable text.
interface moorings_read_value
  module procedure value_int32, value_int64, value_float64, value_text
end interface

interface
  integer(c_int) function c_open_team_writer(team, name, terms, timeout, writer) &
      bind(c, name="moorings_open_team_writer")
    import
    type(number_t), value :: team
    character(kind=c_char), intent(in) :: name(*)
    type(stream_terms_t), intent(in) :: terms
    real(c_double), value :: timeout
    type(moorings_writer), intent(out) :: writer
  end function

  integer(c_int) function c_begin_step(writer, step, timeout) &
      bind(c, name="moorings_begin_step")
    import
    type(moorings_writer), value :: writer
    integer(c_int64_t), intent(in), optional :: step
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_write_field(writer, name, tile, place, fill) &
      bind(c, name="moorings_write_field")
    import
    type(moorings_writer), value :: writer
    character(kind=c_char), intent(in) :: name(*)
    type(section_t), intent(in) :: tile
    type(box_t), intent(in) :: place
    type(c_ptr), value :: fill
  end function

  integer(c_int) function c_write_integer(writer, name, value) &
      bind(c, name="moorings_write_integer")
    import
    type(moorings_writer), value :: writer
    character(kind=c_char), intent(in) :: name(*)
    integer(c_int64_t), value :: value
  end function

  integer(c_int) function c_write_real(writer, name, value) &
      bind(c, name="moorings_write_real")
    import
    type(moorings_writer), value :: writer
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: value
  end function

  integer(c_int) function c_write_text(writer, name, value, length) &
      bind(c, name="moorings_write_characters")
    import
    type(moorings_writer), value :: writer
    character(kind=c_char), intent(in) :: name(*), value(*)
    integer(c_size_t), value :: length
  end function

  integer(c_int) function c_end_step(writer, site, timeout) &
      bind(c, name="moorings_end_step")
    import
    type(moorings_writer), value :: writer
    type(c_ptr), value :: site
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_item_fields(item, timeout, names) &
      bind(c, name="moorings_item_fields")
    import
    type(moorings_item), intent(in) :: item
    real(c_double), value :: timeout
    type(names_t), intent(out) :: names
  end function

  integer(c_int) function c_describe_field(item, name, timeout, layout) &
      bind(c, name="moorings_describe_field")
    import
    type(moorings_item), intent(in) :: item
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: timeout
    type(layout_t), intent(out) :: layout
  end function

  integer(c_int) function c_read_field(item, name, start, step, into, timeout) &
      bind(c, name="moorings_read_field")
    import
    type(moorings_item), intent(in) :: item
    character(kind=c_char), intent(in) :: name(*)
    integer(c_int64_t), intent(in), optional :: start(*), step(*)
    type(section_t), intent(inout) :: into
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_read_integer(item, name, timeout, value) &
      bind(c, name="moorings_read_integer")
    import
    type(moorings_item), intent(in) :: item
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: timeout
    integer(c_int64_t), intent(out) :: value
  end function

  integer(c_int) function c_read_real(item, name, timeout, value) &
      bind(c, name="moorings_read_real")
    import
    type(moorings_item), intent(in) :: item
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: timeout
    real(c_double), intent(out) :: value
  end function

  integer(c_int) function c_read_text(item, name, timeout, value) &
      bind(c, name="moorings_read_text")
    import
    type(moorings_item), intent(in) :: item
    character(kind=c_char), intent(in) :: name(*)
    real(c_double), value :: timeout
    type(message_t), intent(out) :: value
  end function
end interface
