! The puts and fetches, once for each kind.

  subroutine put_bool(worker, array, handle, c_order, site, timeout, stat, to)
    logical(c_bool), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_bool(worker, array, request, c_order, site, timeout, stat, to)
    logical(c_bool), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_bool(handle, array, timeout, stat)
    logical(c_bool), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_bool(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    logical(c_bool), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_bool
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int8(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int8_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_int8(worker, array, request, c_order, site, timeout, stat, to)
    integer(c_int8_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_int8(handle, array, timeout, stat)
    integer(c_int8_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_int8(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int8_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int8
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int16(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int16_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_int16(worker, array, request, c_order, site, timeout, stat, to)
    integer(c_int16_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_int16(handle, array, timeout, stat)
    integer(c_int16_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_int16(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int16_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int16
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int32(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int32_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_int32(worker, array, request, c_order, site, timeout, stat, to)
    integer(c_int32_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_int32(handle, array, timeout, stat)
    integer(c_int32_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_int32(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int32_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int32
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_int64(worker, array, handle, c_order, site, timeout, stat, to)
    integer(c_int64_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_int64(worker, array, request, c_order, site, timeout, stat, to)
    integer(c_int64_t), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_int64(handle, array, timeout, stat)
    integer(c_int64_t), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_int64(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    integer(c_int64_t), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_int64
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_float32(worker, array, handle, c_order, site, timeout, stat, to)
    real(c_float), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_float32(worker, array, request, c_order, site, timeout, stat, to)
    real(c_float), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_float32(handle, array, timeout, stat)
    real(c_float), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_float32(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    real(c_float), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_float32
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_float64(worker, array, handle, c_order, site, timeout, stat, to)
    real(c_double), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_float64(worker, array, request, c_order, site, timeout, stat, to)
    real(c_double), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_float64(handle, array, timeout, stat)
    real(c_double), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_float64(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    real(c_double), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_float64
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_complex64(worker, array, handle, c_order, site, timeout, stat, to)
    complex(c_float_complex), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_complex64(worker, array, request, c_order, site, timeout, stat, to)
    complex(c_float_complex), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_complex64(handle, array, timeout, stat)
    complex(c_float_complex), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_complex64(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    complex(c_float_complex), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex64
    include "moorings_fetch.inc"
  end subroutine

  subroutine put_complex128(worker, array, handle, c_order, site, timeout, stat, to)
    complex(c_double_complex), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    type(moorings_handle), intent(out) :: handle
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, handle=handle)
  end subroutine

  subroutine iput_complex128(worker, array, request, c_order, site, timeout, stat, to)
    complex(c_double_complex), intent(in), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    type(moorings_request), intent(out) :: request
    include "moorings_put.inc"
    call put(worker, elements, dtype, c_order, site, timeout, stat, to, request=request)
  end subroutine

  subroutine into_complex128(handle, array, timeout, stat)
    complex(c_double_complex), intent(inout), target :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_into.inc"
  end subroutine

  subroutine fetch_complex128(handle, array, pin, first, last, timeout, stat, lower, upper, step)
    complex(c_double_complex), intent(out), pointer :: array(..)
    integer(c_int), parameter :: dtype = dtype_complex128
    include "moorings_fetch.inc"
  end subroutine
