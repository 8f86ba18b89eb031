! The part of moorings_put and moorings_iput that is the same for every kind.
type(moorings_worker), intent(in) :: worker
logical, intent(in), optional :: c_order
character(*), intent(in), optional :: site, to(:)
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
include "moorings_elements.inc"
