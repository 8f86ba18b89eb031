! The calls on a step's fields, once for each kind.

  subroutine write_field_bool(writer, name, array, lower, extents, fill_value, c_order, stat)
    logical(c_bool), intent(in), target :: array(..)
    logical(c_bool), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_bool(item, name, array, lower, step, timeout, stat)
    logical(c_bool), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_int8(writer, name, array, lower, extents, fill_value, c_order, stat)
    integer(c_int8_t), intent(in), target :: array(..)
    integer(c_int8_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_int8(item, name, array, lower, step, timeout, stat)
    integer(c_int8_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_int16(writer, name, array, lower, extents, fill_value, c_order, stat)
    integer(c_int16_t), intent(in), target :: array(..)
    integer(c_int16_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_int16(item, name, array, lower, step, timeout, stat)
    integer(c_int16_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_int32(writer, name, array, lower, extents, fill_value, c_order, stat)
    integer(c_int32_t), intent(in), target :: array(..)
    integer(c_int32_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_int32(item, name, array, lower, step, timeout, stat)
    integer(c_int32_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_int64(writer, name, array, lower, extents, fill_value, c_order, stat)
    integer(c_int64_t), intent(in), target :: array(..)
    integer(c_int64_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_int64(item, name, array, lower, step, timeout, stat)
    integer(c_int64_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_float32(writer, name, array, lower, extents, fill_value, c_order, stat)
    real(c_float), intent(in), target :: array(..)
    real(c_float), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_float32(item, name, array, lower, step, timeout, stat)
    real(c_float), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_float64(writer, name, array, lower, extents, fill_value, c_order, stat)
    real(c_double), intent(in), target :: array(..)
    real(c_double), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_float64(item, name, array, lower, step, timeout, stat)
    real(c_double), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_complex64(writer, name, array, lower, extents, fill_value, c_order, stat)
    complex(c_float_complex), intent(in), target :: array(..)
    complex(c_float_complex), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_complex64(item, name, array, lower, step, timeout, stat)
    complex(c_float_complex), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_read_field.inc"
  end subroutine

  subroutine write_field_complex128(writer, name, array, lower, extents, fill_value, c_order, stat)
    complex(c_double_complex), intent(in), target :: array(..)
    complex(c_double_complex), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_write_field.inc"
  end subroutine

  subroutine read_field_complex128(item, name, array, lower, step, timeout, stat)
    complex(c_double_complex), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_read_field.inc"
  end subroutine
