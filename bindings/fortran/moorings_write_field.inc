! The part of moorings_write_field that is the same for every kind.
type(moorings_writer), intent(in) :: writer
character(*), intent(in) :: name
integer, intent(in) :: lower(:), extents(:)
logical, intent(in), optional :: c_order
integer, intent(out), optional :: stat
type(c_ptr) :: fill
include "moorings_elements.inc"
fill = c_null_ptr
if (present(fill_value)) fill = c_loc(fill_value)
call report(c_write_field(writer, trim(name) // c_null_char, &
  turned(section_of(elements, dtype), is_set(c_order)), box_of(lower, extents, is_set(c_order)), &
  fill), stat)
