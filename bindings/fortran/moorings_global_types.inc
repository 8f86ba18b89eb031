! The declarations for arrays that span hosts. See docs/guide/global-arrays.md.

public :: moorings_team_up, moorings_put_global, moorings_read, moorings_global_shape
public :: moorings_plan, moorings_run, moorings_free_plan
public :: moorings_team_join, moorings_plan_blocks, moorings_run_blocks, moorings_block

type, bind(c) :: number_t
  integer(c_int64_t) :: number = 0
end type

!> Workers that make the same collective calls in the same order. A moorings_team is one of these.
type, public :: moorings_ranks
  type(number_t), private :: members
end type

!> Moves a field from one decomposition to another.
type, public :: moorings_plan_t
  private
  type(number_t) :: routes
  logical :: c_order = .false.
end type

type, bind(c) :: section_t
  type(c_ptr) :: data
  type(layout_t) :: layout
  integer(c_int64_t) :: strides(max_rank)
end type

!> Where an array or a section lies. `moorings_block` gives one.
type, public :: moorings_block_t
  private
  type(section_t) :: section
end type

type, bind(c) :: box_t
  integer(c_int) :: rank = -1
  integer(c_int64_t) :: offset(max_rank) = 0, shape(max_rank) = 0
end type

!> call moorings_put_global(team, array, lower, extents, global [, root, fill_value, c_order,
!>                          timeout, stat])
!>
!> Collective. `array` is this rank's tile, whose first element is at `lower` in an array of shape
!> `extents`. On `root`, `global` is that array: send or publish its handles with its text.
interface moorings_put_global
  module procedure global_bool, global_int8, global_int16, global_int32, global_int64, &
    global_float32, global_float64, global_complex64, global_complex128
end interface

!> call moorings_read(global, array [, lower, step, timeout, stat])
!>
!> Fills an array or a section with all of a global array, or with the part that starts at `lower`.
!> One in C order has its shape reversed.
interface moorings_read
  module procedure read_bool, read_int8, read_int16, read_int32, read_int64, &
    read_float32, read_float64, read_complex64, read_complex128
end interface

!> call moorings_run(plan, tile, out [, fill_value, timeout, stat])
!>
!> Collective. Gives the parts of `tile` to the ranks that want them, and fills `out`.
interface moorings_run
  module procedure run_bool, run_int8, run_int16, run_int32, run_int64, &
    run_float32, run_float64, run_complex64, run_complex128
end interface

!> moorings_block(pointer)
!>
!> Where a pointer's array or section lies, for moorings_run_blocks. The pointer may then be used again.
!> A mere target is not taken, since gfortran 12 would then give the wrong address for `cells%t`.
interface moorings_block
  module procedure block_bool, block_int8, block_int16, block_int32, block_int64, &
    block_float32, block_float64, block_complex64, block_complex128
end interface

interface
  integer(c_int) function c_team_join(worker, name, rank, size, timeout, team) &
      bind(c, name="moorings_team_join")
    import
    type(moorings_worker), value :: worker
    type(c_ptr), value :: name
    integer(c_int), value :: rank, size
    real(c_double), value :: timeout
    type(number_t), intent(out) :: team
  end function

  integer(c_int) function c_team_up(worker, ids, count, name, team) &
      bind(c, name="moorings_team_up_named")
    import
    type(moorings_worker), value :: worker
    type(c_ptr), intent(in) :: ids(*)
    integer(c_size_t), value :: count
    type(c_ptr), value :: name
    type(number_t), intent(out) :: team
  end function

  integer(c_int) function c_put_global(team, tile, place, fill, root, site, timeout, global) &
      bind(c, name="moorings_put_global")
    import
    type(number_t), value :: team
    type(section_t), intent(in) :: tile
    type(box_t), intent(in) :: place
    type(c_ptr), value :: fill, site
    integer(c_int), value :: root
    real(c_double), value :: timeout
    type(message_t), intent(out) :: global
  end function

  integer(c_int) function c_describe_global(global, layout) bind(c, name="moorings_describe_global")
    import
    type(body_t), intent(in) :: global
    type(layout_t), intent(out) :: layout
  end function

  integer(c_int) function c_read(global, start, step, into, timeout) bind(c, name="moorings_read")
    import
    type(body_t), intent(in) :: global
    integer(c_int64_t), intent(in), optional :: start(*), step(*)
    type(section_t), intent(inout) :: into
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_plan(team, has, has_count, wants, wants_count, whole, periodic, &
      fills_gaps, timeout, plan) bind(c, name="moorings_plan_blocks")
    import
    type(number_t), value :: team
    type(box_t), intent(in) :: has(*), wants(*)
    integer(c_size_t), value :: has_count, wants_count
    type(box_t), intent(in), optional :: whole
    integer(c_int32_t), value :: periodic
    logical(c_bool), value :: fills_gaps
    real(c_double), value :: timeout
    type(number_t), intent(out) :: plan
  end function

  integer(c_int) function c_run(plan, tile, into, fill, site, timeout) bind(c, name="moorings_run")
    import
    type(number_t), value :: plan
    type(section_t), intent(in) :: tile
    type(section_t), intent(inout) :: into
    type(c_ptr), value :: fill, site
    real(c_double), value :: timeout
  end function

  integer(c_int) function c_run_blocks(plan, tiles, tile_count, into, into_count, fill, site, &
      timeout) bind(c, name="moorings_run_blocks")
    import
    type(number_t), value :: plan
    type(section_t), intent(in) :: tiles(*)
    type(section_t), intent(inout) :: into(*)
    integer(c_size_t), value :: tile_count, into_count
    type(c_ptr), value :: fill, site
    real(c_double), value :: timeout
  end function

  subroutine c_free_plan(plan) bind(c, name="moorings_free_plan")
    import
    type(number_t), value :: plan
  end subroutine
end interface
