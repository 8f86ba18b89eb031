! The part of moorings_read_field that is the same for every kind.
type(moorings_item), intent(in) :: item
character(*), intent(in) :: name
integer, intent(in), optional :: lower(:), step(:)
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
include "moorings_elements.inc"
call report(read_field(item, trim(name) // c_null_char, section_of(elements, dtype), lower, step, &
  timeout), stat)
