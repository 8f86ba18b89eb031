! Arrays that span hosts. See docs/guide/global-arrays.md.

  !> Makes a team of the workers with these ids, by rank. moorings_mpi_connect does this itself.
  !> Give a new `name`, the same on every rank, to a team that is made again.
  subroutine moorings_team_up(worker, ids, team, stat, name)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: ids(:)
    type(moorings_ranks), intent(out) :: team
    integer, intent(out), optional :: stat
    character(*), intent(in), optional :: name
    character(:, c_char), allocatable, target :: name_text
    type(c_ptr) :: name_start
    type(moorings_message), target :: names
    type(c_ptr), allocatable :: starts(:)

    call all_to_c(ids, names%text, starts)
    call to_c(name, name_text, name_start)
    call report(c_team_up(worker, starts, size(ids, kind=c_size_t), name_start, team%members), stat)
  end subroutine

  !> The shape of the array that moorings_read would fill.
  function moorings_global_shape(global, stat) result(extents)
    type(moorings_message), intent(in), target :: global
    integer, intent(out), optional :: stat
    integer(c_int64_t), allocatable :: extents(:)
    type(layout_t) :: layout

    call report(c_describe_global(body_of(global), layout), stat)
    extents = shape_in_fortran(layout)
  end function

  !> Collective. This rank has field(lower:upper), and wants field(wanted_lower:wanted_upper). Either
  !> may be empty. The field ends where its last tiles do, unless `extents` is its shape. With `gaps`,
  !> what no rank has may be wanted too, and moorings_run takes a `fill_value`. With `c_order`, ranks
  !> in Python give their indices in reverse.
  subroutine moorings_plan(team, lower, upper, wanted_lower, wanted_upper, plan, extents, gaps, &
      c_order, timeout, stat)
    class(moorings_ranks), intent(in) :: team
    integer, intent(in) :: lower(:), upper(:), wanted_lower(:), wanted_upper(:)
    type(moorings_plan_t), intent(out) :: plan
    integer, intent(in), optional :: extents(:)
    logical, intent(in), optional :: gaps, c_order
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(box_t), allocatable :: whole
    type(box_t) :: has, wants

    plan%c_order = is_set(c_order)
    if (size(lower) == size(upper)) has = box_of(lower, upper - lower + 1, plan%c_order)
    if (size(wanted_lower) == size(wanted_upper)) &
      wants = box_of(wanted_lower, wanted_upper - wanted_lower + 1, plan%c_order)
    if (present(extents)) whole = box_of(spread(1, 1, size(extents)), extents, plan%c_order)
    call report(c_plan(team%members, has, wants, whole, logical(is_set(gaps), c_bool), &
      seconds(timeout), plan%routes), stat)
  end subroutine

  !> Forgets a plan, as closing its worker does. It is not collective.
  subroutine moorings_free_plan(plan)
    type(moorings_plan_t), intent(in) :: plan
    call c_free_plan(plan%routes)
  end subroutine

  include "moorings_global_kinds.inc"

  subroutine put_global(team, tile, lower, extents, global, root, fill, c_order, timeout, stat)
    class(moorings_ranks), intent(in) :: team
    type(section_t), intent(in) :: tile
    integer, intent(in) :: lower(:), extents(:)
    type(moorings_message), intent(out) :: global
    integer, intent(in), optional :: root
    type(c_ptr), intent(in) :: fill
    logical, intent(in) :: c_order
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(message_t) :: lent
    integer(c_int) :: taker

    taker = 0
    if (present(root)) taker = int(root, c_int)
    call report(c_put_global(team%members, turned(tile, c_order), box_of(lower, extents, c_order), &
      fill, taker, c_null_ptr, seconds(timeout), lent), stat)
    call unpack_message(lent, global)
  end subroutine

  integer(c_int) function read_global(global, section, lower, step, timeout) result(status)
    type(moorings_message), intent(in), target :: global
    type(section_t), intent(in) :: section
    integer, intent(in), optional :: lower(:), step(:)
    real(c_double), intent(in), optional :: timeout
    integer(c_int64_t), allocatable :: from(:), by(:)
    type(layout_t) :: layout
    type(section_t) :: into
    integer :: rank

    status = c_describe_global(body_of(global), layout)
    if (status /= moorings_ok) return
    into = turned(section, layout%order == order_c)
    if (.not. (present(lower) .or. present(step))) then
      status = c_read(body_of(global), into=into, timeout=seconds(timeout))
      return
    end if
    rank = into%layout%rank
    allocate(from(rank), by(rank), source=1_c_int64_t)
    if (present(lower)) from = lower
    if (present(step)) by = step
    if (any([size(from), size(by)] /= rank) .or. any(by < 1)) then
      status = c_refuse("give lower and step one positive number for each index" // c_null_char)
    else if (layout%order == order_c) then
      status = c_read(body_of(global), from(rank:1:-1) - 1, (by(rank:1:-1)), into, seconds(timeout))
    else
      status = c_read(body_of(global), from - 1, by, into, seconds(timeout))
    end if
  end function

  !> Two packed arrays may be the compiler's copies of one, as of `cells%t`. A repeat needs the tile
  !> as it was, so a try that fails puts `out` back. The library sees to any overlap that shows.
  subroutine run(plan, tile, out, item_bytes, fill, timeout, stat)
    type(moorings_plan_t), intent(in) :: plan
    type(section_t), intent(in) :: tile, out
    integer, intent(in) :: item_bytes
    type(c_ptr), intent(in) :: fill
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(section_t) :: into
    integer(c_int8_t), pointer, contiguous :: bytes(:)
    integer(c_int8_t), allocatable :: before(:)
    integer(c_int64_t) :: given, wanted, apart
    integer(c_int) :: status

    given = packed_bytes(tile, item_bytes)
    wanted = packed_bytes(out, item_bytes)
    apart = transfer(out%data, 0_c_intptr_t) - transfer(tile%data, 0_c_intptr_t)
    into = turned(out, plan%c_order)
    if (present(stat) .and. min(given, wanted) > 0 .and. &
        (apart >= given .or. -apart >= wanted)) then
      call c_f_pointer(out%data, bytes, [wanted])
      allocate (before, source=bytes)
      status = c_run(plan%routes, turned(tile, plan%c_order), into, fill, c_null_ptr, &
        seconds(timeout))
      if (status /= moorings_ok) bytes = before
    else
      status = c_run(plan%routes, turned(tile, plan%c_order), into, fill, c_null_ptr, &
        seconds(timeout))
    end if
    call report(status, stat)
  end subroutine

  !> It is 0 if the section has gaps, or its size is unknown.
  integer(c_int64_t) function packed_bytes(section, item_bytes) result(nbytes)
    type(section_t), intent(in) :: section
    integer, intent(in) :: item_bytes
    integer :: axis

    nbytes = item_bytes
    do axis = 1, section%layout%rank
      if (section%layout%shape(axis) > 1 .and. section%strides(axis) /= nbytes) nbytes = 0
      nbytes = nbytes * max(section%layout%shape(axis), 0_c_int64_t)
    end do
  end function

  !> It points into `message`.
  type(body_t) function body_of(message) result(body)
    type(moorings_message), intent(in), target :: message

    body = body_t()
    if (allocated(message%text)) body%nbytes = len(message%text, c_size_t)
    if (allocated(message%handles)) body%handle_count = size(message%handles, kind=c_size_t)
    if (body%nbytes > 0) body%data = c_loc(message%text(1:1))
    if (body%handle_count > 0) body%handles = c_loc(message%handles)
  end function

  !> An unknown size stays -1, for the library to refuse on every rank.
  type(section_t) function section_of(elements, dtype) result(section)
    type(elements_t), intent(in) :: elements
    integer(c_int), intent(in) :: dtype

    section%data = transfer(elements%start, c_null_ptr)
    section%layout = layout_of(elements, dtype)
    section%strides = elements%strides
    if (elements%extents(max(elements%rank, 1)) == -1) section%layout%shape(1) = -1
  end function

  !> The same memory, with its indices in reverse if it is to be in C order.
  type(section_t) function turned(section, c_order)
    type(section_t), intent(in) :: section
    logical, intent(in) :: c_order
    integer :: rank

    turned = section
    if (.not. c_order) return
    rank = section%layout%rank
    turned%layout%order = order_c
    turned%layout%shape(:rank) = section%layout%shape(rank:1:-1)
    turned%strides(:rank) = section%strides(rank:1:-1)
  end function

  !> Its rank is -1 if the arguments disagree, for the library to refuse on every rank.
  type(box_t) function box_of(lower, extents, c_order) result(box)
    integer, intent(in) :: lower(:), extents(:)
    logical, intent(in) :: c_order
    integer :: rank

    box = box_t()
    rank = size(lower)
    if (size(extents) /= rank .or. rank > max_rank) return
    box%rank = int(rank, c_int)
    if (all(extents > 0)) box%offset(:rank) = lower - 1
    box%shape(:rank) = max(extents, 0)
    if (c_order) box%offset(:rank) = box%offset(rank:1:-1)
    if (c_order) box%shape(:rank) = box%shape(rank:1:-1)
  end function

  pure logical function is_set(flag)
    logical, intent(in), optional :: flag
    is_set = .false.
    if (present(flag)) is_set = flag
  end function
