! The part of moorings_run that is the same for every kind.
type(moorings_plan_t), intent(in) :: plan
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
type(c_ptr) :: fill
integer :: item_bytes

item_bytes = storage_size(out) / 8
fill = c_null_ptr
if (present(fill_value)) fill = c_loc(fill_value)
