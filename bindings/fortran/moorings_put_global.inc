! The part of moorings_put_global that is the same for every kind.
class(moorings_ranks), intent(in) :: team
integer, intent(in) :: lower(:), extents(:)
type(moorings_message), intent(out) :: global
integer, intent(in), optional :: root
logical, intent(in), optional :: c_order
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
type(c_ptr) :: fill
include "moorings_elements.inc"
fill = c_null_ptr
if (present(fill_value)) fill = c_loc(fill_value)
call put_global(team, section_of(elements, dtype), lower, extents, global, root, fill, &
  is_set(c_order), timeout, stat)
