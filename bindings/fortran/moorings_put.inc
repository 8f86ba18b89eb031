! The part of moorings_put that is the same for every kind.
type(moorings_worker), intent(in) :: worker
type(moorings_handle), intent(out) :: handle
logical, intent(in), optional :: c_order
character(*), intent(in), optional :: site, to(:)
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
type(c_ptr) :: data

data = c_null_ptr
if (size(array, kind=c_int64_t) > 0) data = c_loc(array)
call put(worker, data, dtype, shape(array, c_int64_t), handle, c_order, site, timeout, stat, to)
