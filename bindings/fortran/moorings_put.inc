! The part of moorings_put that is the same for every kind.
type(moorings_worker), intent(in) :: worker
type(moorings_handle), intent(out) :: handle
logical, intent(in), optional :: c_order
character(*), intent(in), optional :: site, to(:)
real(c_double), intent(in), optional :: timeout
integer, intent(out), optional :: stat
type(elements_t) :: elements
integer(c_ptrdiff_t) :: subscripts(max_rank)
integer :: axis

! Only addresses can be trusted. gfortran 12 does not pack an associate name or a transpose for a
! `contiguous` argument, and `is_contiguous` and `pack` misread a pointer to components.
elements%element_bytes = storage_size(array) / 8
elements%rank = rank(array)
elements%extents(:rank(array)) = shape(array, c_int64_t)
if (all(elements%extents > 0)) then
  subscripts = 0
  elements%start = c_address(array, subscripts)
  do axis = 1, rank(array)
    if (elements%extents(axis) == 1) cycle
    subscripts(axis) = 1
    elements%strides(axis) = c_address(array, subscripts) - elements%start
    subscripts(axis) = 0
  end do
end if
call put(worker, elements, dtype, handle, c_order, site, timeout, stat, to)
