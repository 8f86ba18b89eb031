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

  !> Makes a team of the workers that are waiting under `name`, once one has joined as each of `size`
  !> ranks, which count from 0. A later join as the same rank displaces this one.
  subroutine moorings_team_join(worker, name, rank, size, team, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name
    integer, intent(in) :: rank, size
    type(moorings_ranks), intent(out) :: team
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(:, c_char), allocatable, target :: name_text
    type(c_ptr) :: name_start

    call to_c(name, name_text, name_start)
    call report(c_team_join(worker, name_start, int(rank, c_int), int(size, c_int), &
      seconds(timeout), team%members), stat)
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
  !> in Python give their indices in reverse. `periodic` lists the dimensions that wrap round, where
  !> what is wanted may pass either edge, and 0 is the point before the first.
  subroutine moorings_plan(team, lower, upper, wanted_lower, wanted_upper, plan, extents, gaps, &
      c_order, timeout, stat, periodic)
    class(moorings_ranks), intent(in) :: team
    integer, intent(in) :: lower(:), upper(:), wanted_lower(:), wanted_upper(:)
    type(moorings_plan_t), intent(out) :: plan
    integer, intent(in), optional :: extents(:), periodic(:)
    logical, intent(in), optional :: gaps, c_order
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat

    call make_plan(team, column(lower), column(upper), column(wanted_lower), column(wanted_upper), &
      extents, plan, periodic, gaps, c_order, timeout, stat)
  end subroutine

  !> The same for any number of boxes. Each is a column of the bounds, as in lower(:, n).
  subroutine moorings_plan_blocks(team, lower, upper, wanted_lower, wanted_upper, extents, plan, &
      periodic, gaps, c_order, timeout, stat)
    class(moorings_ranks), intent(in) :: team
    integer, intent(in) :: lower(:, :), upper(:, :), wanted_lower(:, :), wanted_upper(:, :)
    integer, intent(in) :: extents(:)
    type(moorings_plan_t), intent(out) :: plan
    integer, intent(in), optional :: periodic(:)
    logical, intent(in), optional :: gaps, c_order
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat

    call make_plan(team, lower, upper, wanted_lower, wanted_upper, extents, plan, periodic, gaps, &
      c_order, timeout, stat)
  end subroutine

  subroutine make_plan(team, lower, upper, wanted_lower, wanted_upper, extents, plan, periodic, &
      gaps, c_order, timeout, stat)
    class(moorings_ranks), intent(in) :: team
    integer, intent(in) :: lower(:, :), upper(:, :), wanted_lower(:, :), wanted_upper(:, :)
    integer, intent(in), optional :: extents(:), periodic(:)
    type(moorings_plan_t), intent(out) :: plan
    logical, intent(in), optional :: gaps, c_order
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(box_t), allocatable :: whole, has(:), wants(:)
    integer(c_int32_t) :: axes
    integer :: n, rank

    plan%c_order = is_set(c_order)
    call find_boxes(lower, upper, plan%c_order, has)
    call find_boxes(wanted_lower, wanted_upper, plan%c_order, wants)
    if (present(extents)) whole = box_of(spread(1, 1, size(extents)), extents, plan%c_order)
    axes = 0
    rank = min(size(wanted_lower, 1), max_rank)
    if (present(periodic)) then
      do n = 1, size(periodic)
        ! The last bit is no axis of any field, so the library refuses it on every rank.
        if (periodic(n) < 1 .or. periodic(n) > rank) then
          axes = ibset(axes, 31)
        else
          axes = ibset(axes, merge(rank - periodic(n), periodic(n) - 1, plan%c_order))
        end if
      end do
    end if
    call report(c_plan(team%members, has, size(has, kind=c_size_t), wants, &
      size(wants, kind=c_size_t), whole, axes, logical(is_set(gaps), c_bool), seconds(timeout), &
      plan%routes), stat)
  end subroutine

  !> If the bounds disagree, it gives one box that the library refuses on every rank.
  subroutine find_boxes(lower, upper, c_order, boxes)
    integer, intent(in) :: lower(:, :), upper(:, :)
    logical, intent(in) :: c_order
    type(box_t), allocatable, intent(out) :: boxes(:)
    integer :: n

    if (any(shape(lower) /= shape(upper))) then
      allocate (boxes(1))
      return
    end if
    allocate (boxes(size(lower, 2)))
    do n = 1, size(boxes)
      boxes(n) = box_of(lower(:, n), upper(:, n) - lower(:, n) + 1, c_order)
    end do
  end subroutine

  pure function column(numbers)
    integer, intent(in) :: numbers(:)
    integer :: column(size(numbers), 1)
    column(:, 1) = numbers
  end function

  !> Collective. As moorings_run, with a moorings_block for each of the plan's boxes, in their order.
  !> To fill one in reverse, as across the fold of a tripolar grid, give a section such as a(n:1:-1, j).
  subroutine moorings_run_blocks(plan, tiles, out, fill_value, timeout, stat)
    type(moorings_plan_t), intent(in) :: plan
    type(moorings_block_t), intent(in) :: tiles(:), out(:)
    class(*), intent(in), optional, target :: fill_value
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(section_t) :: from(size(tiles)), into(size(out))
    type(c_ptr) :: fill
    integer :: n

    do n = 1, size(tiles)
      from(n) = turned(tiles(n)%section, plan%c_order)
    end do
    do n = 1, size(out)
      into(n) = turned(out(n)%section, plan%c_order)
    end do
    fill = c_null_ptr
    if (present(fill_value) .and. size(out) > 0) fill = element_of(fill_value, into(1)%layout%dtype)
    call report(c_run_blocks(plan%routes, from, size(from, kind=c_size_t), into, &
      size(into, kind=c_size_t), fill, c_null_ptr, seconds(timeout)), stat)
  end subroutine

  !> It is null unless the value has that type.
  type(c_ptr) function element_of(value, dtype) result(start)
    class(*), intent(in), target :: value
    integer(c_int), intent(in) :: dtype

    start = c_null_ptr
    select type (value)
    type is (logical(c_bool))
      if (dtype == dtype_bool) start = c_loc(value)
    type is (integer(c_int8_t))
      if (dtype == dtype_int8) start = c_loc(value)
    type is (integer(c_int16_t))
      if (dtype == dtype_int16) start = c_loc(value)
    type is (integer(c_int32_t))
      if (dtype == dtype_int32) start = c_loc(value)
    type is (integer(c_int64_t))
      if (dtype == dtype_int64) start = c_loc(value)
    type is (real(c_float))
      if (dtype == dtype_float32) start = c_loc(value)
    type is (real(c_double))
      if (dtype == dtype_float64) start = c_loc(value)
    type is (complex(c_float_complex))
      if (dtype == dtype_complex64) start = c_loc(value)
    type is (complex(c_double_complex))
      if (dtype == dtype_complex128) start = c_loc(value)
    end select
  end function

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

    status = c_describe_global(body_of(global), layout)
    if (status == moorings_ok) status = aim_read(layout, section, lower, step, into, from, by)
    if (status == moorings_ok) status = c_read(body_of(global), from, by, into, seconds(timeout))
  end function

  !> The library's arguments for a read. For the whole array, `from` and `by` stay unallocated, and so are absent.
  integer(c_int) function aim_read(layout, section, lower, step, into, from, by) result(status)
    type(layout_t), intent(in) :: layout
    type(section_t), intent(in) :: section
    integer, intent(in), optional :: lower(:), step(:)
    type(section_t), intent(out) :: into
    integer(c_int64_t), allocatable, intent(out) :: from(:), by(:)
    integer :: rank

    status = moorings_ok
    into = turned(section, layout%order == order_c)
    if (.not. (present(lower) .or. present(step))) return
    rank = into%layout%rank
    allocate(from(rank), by(rank), source=1_c_int64_t)
    if (present(lower)) from = lower
    if (present(step)) by = step
    if (any([size(from), size(by)] /= rank) .or. any(by < 1)) then
      status = c_refuse("give lower and step one positive number for each index" // c_null_char)
    else if (layout%order == order_c) then
      from = from(rank:1:-1)
      by = by(rank:1:-1)
    end if
    from = from - 1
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
