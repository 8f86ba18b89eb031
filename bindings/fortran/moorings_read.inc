! The part of moorings_read that is the same for every kind.
type(moorings_message), intent(in) :: global
integer, intent(in), optional :: lower(:), step(:)
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
include "moorings_elements.inc"
call report(read_global(global, section_of(elements, dtype), lower, step, timeout), stat)
