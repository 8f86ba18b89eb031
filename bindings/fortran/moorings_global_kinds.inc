! The calls on global arrays, once for each kind.

  subroutine global_bool(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    logical(c_bool), intent(in), target :: array(..)
    logical(c_bool), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_bool(global, array, lower, step, timeout, stat)
    logical(c_bool), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_read.inc"
  end subroutine

  subroutine run_bool(plan, tile, out, fill_value, timeout, stat)
    logical(c_bool), intent(in), target :: tile(..)
    logical(c_bool), intent(inout), target :: out(..)
    logical(c_bool), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_bool(tile), section_bool(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_bool(array) result(block)
    logical(c_bool), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_bool)
  end function

  type(section_t) function section_bool(array) result(section)
    logical(c_bool), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_bool)
  end function

  subroutine global_int8(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    integer(c_int8_t), intent(in), target :: array(..)
    integer(c_int8_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_int8(global, array, lower, step, timeout, stat)
    integer(c_int8_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_read.inc"
  end subroutine

  subroutine run_int8(plan, tile, out, fill_value, timeout, stat)
    integer(c_int8_t), intent(in), target :: tile(..)
    integer(c_int8_t), intent(inout), target :: out(..)
    integer(c_int8_t), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_int8(tile), section_int8(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_int8(array) result(block)
    integer(c_int8_t), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_int8)
  end function

  type(section_t) function section_int8(array) result(section)
    integer(c_int8_t), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_int8)
  end function

  subroutine global_int16(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    integer(c_int16_t), intent(in), target :: array(..)
    integer(c_int16_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_int16(global, array, lower, step, timeout, stat)
    integer(c_int16_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_read.inc"
  end subroutine

  subroutine run_int16(plan, tile, out, fill_value, timeout, stat)
    integer(c_int16_t), intent(in), target :: tile(..)
    integer(c_int16_t), intent(inout), target :: out(..)
    integer(c_int16_t), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_int16(tile), section_int16(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_int16(array) result(block)
    integer(c_int16_t), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_int16)
  end function

  type(section_t) function section_int16(array) result(section)
    integer(c_int16_t), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_int16)
  end function

  subroutine global_int32(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    integer(c_int32_t), intent(in), target :: array(..)
    integer(c_int32_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_int32(global, array, lower, step, timeout, stat)
    integer(c_int32_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_read.inc"
  end subroutine

  subroutine run_int32(plan, tile, out, fill_value, timeout, stat)
    integer(c_int32_t), intent(in), target :: tile(..)
    integer(c_int32_t), intent(inout), target :: out(..)
    integer(c_int32_t), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_int32(tile), section_int32(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_int32(array) result(block)
    integer(c_int32_t), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_int32)
  end function

  type(section_t) function section_int32(array) result(section)
    integer(c_int32_t), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_int32)
  end function

  subroutine global_int64(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    integer(c_int64_t), intent(in), target :: array(..)
    integer(c_int64_t), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_int64(global, array, lower, step, timeout, stat)
    integer(c_int64_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_read.inc"
  end subroutine

  subroutine run_int64(plan, tile, out, fill_value, timeout, stat)
    integer(c_int64_t), intent(in), target :: tile(..)
    integer(c_int64_t), intent(inout), target :: out(..)
    integer(c_int64_t), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_int64(tile), section_int64(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_int64(array) result(block)
    integer(c_int64_t), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_int64)
  end function

  type(section_t) function section_int64(array) result(section)
    integer(c_int64_t), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_int64)
  end function

  subroutine global_float32(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    real(c_float), intent(in), target :: array(..)
    real(c_float), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_float32(global, array, lower, step, timeout, stat)
    real(c_float), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_read.inc"
  end subroutine

  subroutine run_float32(plan, tile, out, fill_value, timeout, stat)
    real(c_float), intent(in), target :: tile(..)
    real(c_float), intent(inout), target :: out(..)
    real(c_float), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_float32(tile), section_float32(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_float32(array) result(block)
    real(c_float), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_float32)
  end function

  type(section_t) function section_float32(array) result(section)
    real(c_float), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_float32)
  end function

  subroutine global_float64(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    real(c_double), intent(in), target :: array(..)
    real(c_double), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_float64(global, array, lower, step, timeout, stat)
    real(c_double), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_read.inc"
  end subroutine

  subroutine run_float64(plan, tile, out, fill_value, timeout, stat)
    real(c_double), intent(in), target :: tile(..)
    real(c_double), intent(inout), target :: out(..)
    real(c_double), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_float64(tile), section_float64(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_float64(array) result(block)
    real(c_double), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_float64)
  end function

  type(section_t) function section_float64(array) result(section)
    real(c_double), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_float64)
  end function

  subroutine global_complex64(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    complex(c_float_complex), intent(in), target :: array(..)
    complex(c_float_complex), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_complex64(global, array, lower, step, timeout, stat)
    complex(c_float_complex), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_read.inc"
  end subroutine

  subroutine run_complex64(plan, tile, out, fill_value, timeout, stat)
    complex(c_float_complex), intent(in), target :: tile(..)
    complex(c_float_complex), intent(inout), target :: out(..)
    complex(c_float_complex), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_complex64(tile), section_complex64(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_complex64(array) result(block)
    complex(c_float_complex), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_complex64)
  end function

  type(section_t) function section_complex64(array) result(section)
    complex(c_float_complex), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_complex64)
  end function

  subroutine global_complex128(team, array, lower, extents, global, root, fill_value, c_order, &
      timeout, stat)
    complex(c_double_complex), intent(in), target :: array(..)
    complex(c_double_complex), intent(in), optional, target :: fill_value
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_put_global.inc"
  end subroutine

  subroutine read_complex128(global, array, lower, step, timeout, stat)
    complex(c_double_complex), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_read.inc"
  end subroutine

  subroutine run_complex128(plan, tile, out, fill_value, timeout, stat)
    complex(c_double_complex), intent(in), target :: tile(..)
    complex(c_double_complex), intent(inout), target :: out(..)
    complex(c_double_complex), intent(in), optional, target :: fill_value
    include "moorings_run.inc"
    call run(plan, section_complex128(tile), section_complex128(out), item_bytes, fill, timeout, stat)
  end subroutine

  type(moorings_block_t) function block_complex128(array) result(block)
    complex(c_double_complex), intent(inout), pointer :: array(..)
    include "moorings_elements.inc"
    block%section = section_of(elements, dtype_complex128)
  end function

  type(section_t) function section_complex128(array) result(section)
    complex(c_double_complex), intent(in), target :: array(..)
    include "moorings_elements.inc"
    section = section_of(elements, dtype_complex128)
  end function
