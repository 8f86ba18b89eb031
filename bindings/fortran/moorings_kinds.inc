! moorings_put and moorings_fetch, once for each kind.

  subroutine put_bool(worker, array, handle, c_order, site, timeout, stat, to)
    logical(c_bool), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_bool(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    logical(c_bool), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int8(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int8_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_int8(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int8_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int16(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int16_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_int16(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int16_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int32(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int32_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_int32(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int32_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int64(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int64_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_int64(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int64_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_float32(worker, array, handle, c_order, site, timeout, stat, to)
    real(c_float), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_float32(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    real(c_float), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_float64(worker, array, handle, c_order, site, timeout, stat, to)
    real(c_double), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_float64(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    real(c_double), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_complex64(worker, array, handle, c_order, site, timeout, stat, to)
    complex(c_float_complex), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_complex64(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    complex(c_float_complex), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_complex128(worker, array, handle, c_order, site, timeout, stat, to)
    complex(c_double_complex), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_put.inc"
  end subroutine

  subroutine fetch_complex128(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    complex(c_double_complex), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_fetch.inc"
  end subroutine
