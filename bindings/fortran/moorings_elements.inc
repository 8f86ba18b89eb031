! Ends the declarations, and finds where the `elements` of `array` lie.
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
  if (rank(array) == 2) elements%is_of_parents = described_bytes(array) /= elements%element_bytes
  do axis = 1, rank(array)
    if (elements%extents(axis) == 1) cycle
    subscripts(axis) = 1
    elements%strides(axis) = c_address(array, subscripts) - elements%start
    subscripts(axis) = 0
  end do
end if
