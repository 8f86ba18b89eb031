! The part of moorings_fetch_into that is the same for every kind.
type(moorings_handle), intent(in) :: handle
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
include "moorings_elements.inc"
call fetch_into(handle, elements, dtype, timeout, stat)
