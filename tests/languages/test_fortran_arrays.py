"""Every form of array that Fortran has gives the elements that NumPy says it should."""

import contextlib
import itertools
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

import moorings
from moorings._pickling import in_fortran_order
from support import ROOT, WrongAnswer, demand
from support.toolchain import PROGRAMS, need

A = np.arange(1.0, 31).reshape(6, 5, order="F")
CUBE = np.arange(1.0, 61).reshape(3, 4, 5, order="F")

# What can stand for a variable, and so be pointed at.
SECTIONS = {
    "a": A,
    "a(2:4, 2:4)": A[1:4, 1:4],
    "a(:, 2:3)": A[:, 1:3],
    "a(::2, :)": A[::2],
    "a(6:1:-1, 5:1:-1)": A[::-1, ::-1],
    "a(three:three, :)": A[2:3],
    "cube(2, :, :)": CUBE[1],
    "cube(:, :, 3)": CUBE[:, :, 2],
    "cells%sst": A,
    "cells(1:5:2, :)%sst": A[::2],
    "any_cells%sst": A,
    "below_zero": A,
    "below_zero(-5:-3, :)": A[1:4],
    "a(:, three:2)": A[:, :0],
    "a(:, three:0)": A[:, :0],
    "a(three:1, :)": A[:0],
}
EXPRESSIONS = {
    "transpose(a)": A.T,
    "transpose(a(1:3, 1:3))": A[:3, :3].T,
    "transpose(a) - 1": A.T - 1,
    "(a(1:3, :))": A[:3],
    "a([3, 1], :)": A[[2, 0]],
    "aimag(z)": -A,
    "spread(a(:, 1), 1, 3)": np.tile(A[:, 0], (3, 1)),
    "reshape(a, [5, 6], order=[2, 1])": A.T,
    "matmul(transpose(a), a)": A.T @ A,
    "doubled(a(::2, :))": 2 * A[::2],
    "cshift(a, 1)": np.roll(A, -1, 0),
    "shifted": np.roll(A, -1, 0),
}
ROUTES = ["any_rank", "selected_rank", "any_shape"]
# These pass `x` on to moorings_put.
PROCEDURES = """
  subroutine any_rank(x)
    real(8), intent(in) :: x(..)
    call moorings_put(worker, x, handle)
  end subroutine

  subroutine selected_rank(x)
    real(8), intent(in) :: x(..)
    select rank (x)
    rank (2)
      call moorings_put(worker, x, handle)
    end select
  end subroutine

  subroutine any_shape(x)
    real(8), intent(in) :: x(0:, -9:)
    call moorings_put(worker, x, handle)
  end subroutine

  subroutine pointed(x)
    real(8), pointer, intent(in) :: x(:, :)
    call moorings_put(worker, x, handle)
  end subroutine

  subroutine put_amplitudes()
    call moorings_put(worker, amplitudes, handle)
  end subroutine

  subroutine send_pointed(x)
    type(moorings_handle), pointer, intent(in) :: x(:)
    call moorings_send(worker, "a", x)
  end subroutine

  subroutine any_size(x)
    real(8), intent(in) :: x(6, *)
    call moorings_put(worker, x, handle, stat=stat)
  end subroutine

  subroutine any_size_from_zero(x)
    real(8), intent(in) :: x(0:*)
    call moorings_put(worker, x, handle, stat=stat)
  end subroutine

  function doubled(x)
    real(8), intent(in) :: x(:, :)
    real(8) :: doubled(size(x, 1), size(x, 2))
    doubled = 2 * x
  end function
"""


@pytest.fixture
def run(tools, cluster, tmp_path):
    def run(statements):
        source = tmp_path / "forms.f90"
        source.write_text(f"""
          module routes
            use moorings
            type(moorings_worker) :: worker
            type(moorings_handle) :: handle
            type(moorings_pin) :: pin
            complex(8), pointer :: amplitudes(:, :)
            integer :: stat
          contains
            {PROCEDURES}
          end module

          use routes
          type :: cell
            real(8) :: depth, sst
            integer :: basin
            type(moorings_handle) :: handle
          end type
          real(8), target :: a(6, 5), cube(3, 4, 5)
          real(8), allocatable, target :: below_zero(:, :), shifted(:, :)
          real(8), pointer :: p(:, :), to_component(:, :)
          complex(8), target :: z(6, 5)
          type(cell), target :: cells(6, 5)
          class(cell), allocatable, target :: any_cells(:, :)
          type(moorings_handle), target :: handles(6)
          integer :: three

          three = 3 + command_argument_count()  ! Unknown to the compiler.
          a = reshape([(i, i = 1, size(a))], shape(a))
          cube = reshape([(i, i = 1, size(cube))], shape(cube))
          z = cmplx(a, -a, 8)
          cells%depth = -a
          cells%sst = a
          allocate(any_cells, source=cells)
          allocate(below_zero(-6:-1, -5:-1), source=a)
          shifted = cshift(a, 1)
          p => a
          to_component => a
          call moorings_connect(worker)
          do i = 1, 6
            call moorings_put(worker, i, handles(i))
          end do
          cells(:, 1)%handle = handles
          {chr(10).join(statements)}
          call moorings_flush(worker)
          end
        """)
        tools.run(tools.compile_fortran(source, tmp_path), node=cluster.nodes[2])

    return run


def ways_to_put(form):
    def puts(name):
        yield f"call moorings_put(worker, {name}, handle)"
        yield from (f"call {route}({name})" for route in ROUTES)

    yield from puts(form)
    yield from (f"associate (x => {form})\n{put}\nend associate" for put in puts("x"))
    if form in SECTIONS:
        # gfortran treats a pointer differently once it has seen it point at a component.
        name = "to_component" if "%" in form else "p"
        yield from (f"{name} => {form}\n{put}" for put in [*puts(name), f"call pointed({name})"])


def test_a_put_stores_the_elements_that_it_was_given(run, a):
    cases = [
        (way, array)
        for form, array in (SECTIONS | EXPRESSIONS).items()
        for way in ways_to_put(form)
    ]
    cases += [("associate (x => z%im)\ncall moorings_put(worker, x, handle)\nend associate", -A)]
    cases += [("call moorings_put(worker, transpose(a), handle, c_order=.true.)", A)]
    run(f'{way}\ncall moorings_send(worker, "a", handle)' for way, _ in cases)
    wrong = [way for way, array in cases if not np.array_equal(a.recv(timeout=60).body, array)]
    assert not wrong, "\n\n".join(wrong)


def test_a_section_with_gaps_is_packed_at_every_rank(run, a):
    shapes = [(3, *(1,) * (rank - 2), 2)[:rank] for rank in range(1, 16)]
    run(
        f"""block
          integer :: whole({",".join(map(str, shape))})
          whole = reshape([(i, i = 1, size(whole))], shape(whole))
          associate (x => whole(::2{",:" * (len(shape) - 1)}))
            call moorings_put(worker, x, handle)
          end associate
          call moorings_send(worker, "a", handle)
        end block"""
        for shape in shapes
    )
    for shape in shapes:
        whole = np.arange(1, np.prod(shape) + 1).reshape(shape, order="F")
        assert np.array_equal(a.recv(timeout=60).body, whole[::2])


def test_a_component_that_is_not_a_whole_number_of_its_own_size_apart(run, a):
    run(
        [
            """block
              type :: wave
                real(8) :: period
                complex(8) :: amplitude
              end type
              type(wave), target, save :: waves(6, 5)
              waves%amplitude = z
              amplitudes => waves%amplitude
              call put_amplitudes()
              call moorings_send(worker, "a", handle)
            end block"""
        ]
    )
    assert np.array_equal(a.recv(timeout=60).body, A - 1j * A)


def test_a_message_has_the_handles_that_it_was_given(run, a):
    forms = {
        "handles(::2)": [1, 3, 5],
        "handles(6:4:-1)": [6, 5, 4],
        "handles([4, 1])": [4, 1],
        "[handles(2), handles(5:)]": [2, 5, 6],
        "cells(2:4, 1)%handle": [2, 3, 4],
        "handles(three:2)": [],
        "handles(three:0)": [],
    }
    send = 'call moorings_send(worker, "a", {})'.format
    run(f"{send(form)}\nassociate (x => {form})\n{send('x')}\nend associate" for form in forms)
    for form, numbers in forms.items():
        for _ in "itself", "by another name":
            assert [int(each.fetch()) for each in a.recv(timeout=60).body[1]] == numbers, form


def test_a_message_has_the_handles_that_a_pointer_finds_in_components(run, a):
    run(
        [
            """block
              type(moorings_handle), pointer :: some(:)
              some => cells(2:4, 1)%handle
              call send_pointed(some)
            end block"""
        ]
    )
    assert [int(each.fetch()) for each in a.recv(timeout=60).body[1]] == [2, 3, 4]


def test_the_transpose_of_a_component_is_refused_or_right_and_never_another_component(run, a):
    forms = ["transpose(cells%sst)", "transpose(any_cells%sst)", "(transpose(cells%sst))"]
    run(
        f"""call moorings_put(worker, {form}, handle, stat=stat)
        if (stat == 0) call moorings_send(worker, "a", handle)
        if (stat /= 0) call moorings_send(worker, "a", text=moorings_last_error())"""
        for form in forms
    )
    for form in forms:
        if isinstance(got := a.recv(timeout=60).body, moorings.Handle):
            assert np.array_equal(got, A.T), form
        else:
            assert "in parentheses" in str(got) and form != forms[-1]


def test_a_field_that_is_a_components_transpose_is_refused_and_a_text_keeps_its_zeros(run, a):
    run(
        [
            """block
              type(moorings_ranks) :: team
              type(moorings_writer) :: out
              call moorings_team_join(worker, "model", 0, 1, team)
              call moorings_open_team_writer(team, "steps", out, cursors=["c"])
              call moorings_begin_step(out)
              call moorings_write_value(out, "date", "a" // achar(0) // "b" // achar(0))
              call moorings_end_step(out)
              call moorings_flush_writer(out)
              call moorings_begin_step(out)
              call moorings_write_field(out, "sst", transpose(cells%sst), [1, 1], [5, 6], stat=stat)
              if (stat == 0) call moorings_end_step(out)
              call moorings_close_writer(out, stat=stat)
            end block"""
        ]
    )
    with a.reader("steps", cursor="c") as reader:
        with reader.read(timeout=60) as item:
            assert item.body == {"date": "a\0b\0"}
        with contextlib.suppress(moorings.PeerGone):
            assert all(np.array_equal(item.body["sst"][...], A.T) for item in reader)


def test_an_array_of_unknown_size_is_refused_and_never_taken_for_empty(run):
    calls = [
        "any_size(a)",
        "any_size_from_zero(a)",
        # gfortran describes these just as it does the first two.
        "moorings_put(worker, a(:, three:1), handle, stat=stat)",
        'moorings_send(worker, "a", handles(three:1), stat=stat)',
        'moorings_publish(worker, "name", handles(three:1), stat=stat)',
    ]
    check = 'if (stat /= moorings_refused .or. index(moorings_last_error(), "unknown") == 0)'
    run(f"call {call}\n{check} &\nerror stop '{call}'" for call in calls)


@pytest.mark.xfail(strict=True, reason="bug 30")
def test_every_empty_section_can_be_put(run):
    run(["call moorings_put(worker, a(:, three:1), handle)"])


@pytest.mark.xfail(strict=True, reason="bug 1424")
def test_an_empty_expression_can_be_put(run):
    run(["call moorings_put(worker, pack(a, a < 0), handle)"])


def test_a_fetch_takes_an_empty_section_and_a_pointer_with_any_bounds(run):
    def fetch(bounds, shape):
        return f"""p => below_zero
          call moorings_fetch(handle, p, pin, {bounds})
          if (any(shape(p) /= {shape})) error stop "{bounds}" """

    run(
        [
            "call moorings_put(worker, a, handle)",
            fetch("first=2", [6, 4]),
            fetch("first=3, last=2", [6, 0]),
            fetch("first=3, last=1", [6, 0]),
            fetch("first=9, last=-4", [6, 0]),
            fetch("lower=[1, 3], upper=[6, 1]", [6, 0]),
            fetch("lower=[9, 2], upper=[0, 5], step=[2, 2]", [0, 2]),
        ]
    )


def test_a_message_can_be_replaced_by_the_one_that_it_names(run):
    run(
        [
            """block
              type(moorings_message) :: message
              call moorings_send(worker, moorings_id(worker), text="first", tag=7)
              call moorings_send(worker, moorings_id(worker), text="other", tag=8)
              call moorings_send(worker, moorings_id(worker), text="name", tag=7)
              call moorings_publish(worker, "name", text="published")
              call moorings_recv(worker, message, 60d0)
              call moorings_recv(worker, message, 60d0, sender=message%sender, tag=message%tag)
              if (message%text /= "name") error stop "it took another message"
              call moorings_lookup(worker, message%text, message)
              if (message%text /= "published") error stop "it found another name"
            end block"""
        ]
    )


def test_an_empty_draft_in_fortran_order_keeps_its_shape(run, a):
    a.publish("particles", a.create((3, 0), order="F").seal())
    run(
        [
            """block
              type(moorings_message) :: message
              call moorings_lookup(worker, "particles", message)
              call moorings_fetch(message%handles(1), p, pin)
              if (any(shape(p) /= [3, 0])) error stop "its shape is reversed"
            end block"""
        ]
    )


@pytest.mark.xfail(strict=True, reason="bug 429")
def test_a_fetch_takes_a_pointer_that_is_undefined(run):
    run(
        [
            """block
              use iso_c_binding
              type :: view
                real(8), pointer :: field(:, :)
              end type
              type(view), pointer :: fresh
              integer(c_int8_t), target, volatile :: used_memory(256)
              used_memory = 5
              call c_f_pointer(c_loc(used_memory), fresh)
              call moorings_put(worker, a, handle)
              call moorings_fetch(handle, fresh%field, pin)
              if (any(fresh%field /= a)) error stop "it has other elements"
            end block"""
        ]
    )


# Bug 3547: a Fortran run in place on a component can't be repeated.

COMPONENT_IN_PLACE = """
program shift
  use moorings
  implicit none
  type cell
    real(8) :: t, s
  end type
  type(moorings_worker) :: worker
  type(moorings_ranks) :: team
  type(moorings_plan_t) :: plan
  type(cell) :: cells(4)
  real(8) :: plain(4)
  character(moorings_id_bytes) :: ids(2)
  integer :: stat

  call moorings_connect(worker)
  ids(1) = moorings_id(worker)
  call get_command_argument(1, ids(2))
  call moorings_send(worker, ids(2), text="here")
  call moorings_team_up(worker, ids, team)
  call moorings_plan(team, [1], [4], [2], [5], plan)
  FIELD = [1, 2, 3, 4]
  call moorings_run(plan, FIELD, FIELD, timeout=0.1d0, stat=stat)
  if (stat /= moorings_timeout) error stop
  call moorings_send(worker, ids(2), text="timed out")
  call moorings_run(plan, FIELD, FIELD, timeout=10d0, stat=stat)
  if (stat /= moorings_ok) print "(a)", moorings_last_error()
  print "(4i1)", nint(FIELD)
end program
"""


def test_a_run_in_place_on_a_component_can_be_repeated(start, connect):
    need("gfortran")
    worker = connect(start(2, memory="64MiB").nodes[0])
    with tempfile.TemporaryDirectory() as folder:
        library, version = ROOT / "target/release/libmoorings.so", moorings.__version__.split(".")
        Path(folder, f"libmoorings.so.{version[0]}.{version[1]}").symlink_to(library)
        Path(folder, "main.f90").write_text(COMPONENT_IN_PLACE.replace("FIELD", "cells%t"))
        files = [ROOT / "bindings/fortran/moorings.f90", "main.f90", library]
        subprocess.run(["gfortran", *files, f"-Wl,-rpath,{folder}"], cwd=folder, check=True)
        with subprocess.Popen(
            [f"{folder}/a.out", worker.id],
            env=os.environ | {"MOORINGS_NODE": worker.address},
            stdout=subprocess.PIPE,
            text=True,
        ) as program:
            plan = moorings.Team(worker, [worker.recv(timeout=30).sender, worker.id]).plan(
                4, 1, None
            )
            worker.recv(timeout=30)
            plan.run(np.array([5.0]), timeout=30)
            answer, _ = program.communicate()
    assert program.returncode == 0
    demand(answer == "2345\n", repr(answer))


# A part of an array is put in that array's order, even if it is empty.

READS_A_PART = """
program main
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_message) :: message

  call moorings_connect(worker)
  call moorings_lookup(worker, "floats", message)
  print *, moorings_shape(message%handles(1))
end program
"""


def test_an_empty_part_of_an_array_in_fortran_order_keeps_its_shape(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(READS_A_PART)
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])
    a.publish("floats", a.put(np.ones((3, 100), order="F")[:, :0]))
    shape = tools.run(program, node=cluster.nodes[1]).split()
    assert shape == ["3", "0"]


def test_an_empty_part_of_a_handle_is_put_in_its_arrays_order(a):
    for order in "CF":
        part = a.put(np.ones((3, 100), order=order))[:0]
        assert a.put(part).fetch().strides == np.ndarray((0, 100), "f8", b"", order=order).strides


# Bug 3372: empty reads of a global array and of fetch_parts lose Fortran's order.
def test_empty_reads_keep_fortran_order(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(READS_A_PART)
    program, count = tools.compile_fortran(source, tmp_path, flags=["-O0"]), 0
    whole, index = a.put(np.ones((3, 50), order="F")), np.s_[:, :count]
    array = moorings.GlobalArray((3, 50), [((0, 0), whole)])
    parts, wanted = [array[index], *a.fetch_parts([(whole, index)])], [3, count]
    shapes = []
    for part in parts:
        a.publish("floats", a.put(part))
        shapes.append([*map(int, tools.run(program, node=cluster.nodes[1]).split())])
    demand(shapes == [wanted] * 2, shapes)


# Bug 3371: a strided part of one column in C order is put in Fortran's.

step_is_too_long = pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3729")


@pytest.mark.parametrize("of", ["handle", pytest.param("array", marks=step_is_too_long)])
def test_a_strided_part_of_a_column_keeps_c_order(tools, cluster, a, tmp_path, of):
    (source := tmp_path / "main.f90").write_text(READS_A_PART)
    program, column = tools.compile_fortran(source, tmp_path, flags=["-O0"]), np.ones((50, 1))
    a.publish("floats", a.put((a.put(column) if of == "handle" else column)[:2, ::2]))
    shape = tools.run(program, node=cluster.nodes[1]).split()
    demand(shape == ["1", "2"], shape)


@pytest.mark.parametrize("cuts", ["within the axes", pytest.param("all", marks=step_is_too_long)])
def test_every_row_or_column_that_is_cut_from_an_array_has_its_order(cuts):
    for shape, order in itertools.product([(50, 1), (1, 50), (50, 3), (3, 50), (4, 4)], "CF"):
        whole = np.ones(shape, order=order)
        slices = [np.s_[:stop:step] for stop in (0, 1, 2, None) for step in (1, 2, 3, 99, -1, -99)]
        for index in itertools.product(slices, slices):
            part = whole[index]
            is_within = all(abs(it.step) <= n for it, n in zip(index, shape, strict=True))
            is_bug_3902 = (shape, order, part.shape) == ((1, 50), "F", (0, 1))
            if len(set(part.shape)) > 1 or part.size > 1:
                if cuts == "all" or (is_within and not is_bug_3902):
                    demand(in_fortran_order(part) == (order == "F"), (shape, order, index))


def test_a_column_of_a_grid_that_was_reshaped_from_a_table_keeps_fortran_order(
    tools, cluster, a, tmp_path
):
    (source := tmp_path / "main.f90").write_text(READS_A_PART)
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])
    grid = np.ones((50, 3))[:, 0].reshape(5, 10, order="F")
    for count in 2, 1, 0:
        a.publish("floats", a.put(grid[:, :count]))
        assert tools.run(program, node=cluster.nodes[1]).split() == ["5", str(count)]


# Ranks in C and Fortran join one in Python, and run plans that wrap and have many blocks.

RANK_WITH_BLOCKS = r"""
#include <moorings.h>
#include <stdio.h>

int main(void) {
    moorings_worker worker;
    moorings_team team;
    moorings_plan_t plan;
    moorings_box has[] = {{1, {2}, {2}}, {1, {6}, {2}}};
    moorings_box wants = {1, {-3}, {6}}, whole = {1, {0}, {8}};
    double own[] = {2, 3, 6, 7}, got[6];
    moorings_layout two = {.dtype = MOORINGS_FLOAT64, .rank = 1, .shape = {2}}, six = two;
    six.shape[0] = 6;
    moorings_section tiles[] = {{own, two, {0}}, {own + 2, two, {0}}}, into = {got + 5, six, {-8}};
    if (moorings_connect(NULL, NULL, 60, &worker)
        || moorings_team_join(worker, "ice", 0, 2, 60, &team)
        || moorings_plan_blocks(team, has, 2, &wants, 1, &whole, 1, false, 60, &plan)
        || moorings_run_blocks(plan, tiles, 2, &into, 1, NULL, NULL, 60)) return 1;
    for (int n = 0; n < 6; n++) printf("%g ", got[n]);
    moorings_close(worker);
}
"""


def test_c_has_blocks_that_wrap(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.c").write_text(RANK_WITH_BLOCKS)
    with tools.start(tools.compile_c(source, tmp_path), node=cluster.nodes[1]) as child:
        team = moorings.Team.join(a, "ice", 1, 2, timeout=60)
        plan = team.plan_blocks([np.s_[:2], np.s_[4:6]], [np.s_[7:10]], shape=8, periodic=0)
        assert plan.run([[0.0, 1.0], [4.0, 5.0]], timeout=60)[0].tolist() == [7, 0, 1]
        assert child.stdout.read().split() == ["2", "1", "0", "7", "6", "5"]


READER = """
program main
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_message) :: field
  real :: part(2, 2)

  call moorings_connect(worker)
  call moorings_lookup(worker, "field", field)
  call moorings_read(field, part, lower=[2, 1])
  print *, nint(part)
end program
"""


def test_fortran_reads_a_field_of_a_teams_step(tools, cluster, a, tmp_path):
    field = np.arange(6, dtype="f4").reshape(2, 3)
    with moorings.Team(a, [a.id]).writer("ocean", cursors=["out"]) as out:
        out.write({name: moorings.Tile(field * n, (0, 0), (2, 3)) for n, name in enumerate("abc")})
    with a.reader("ocean", cursor="out") as reader, reader.read(timeout=60) as item:
        a.publish("field", item.body["c"])
    (source := tmp_path / "main.f90").write_text(READER)
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])
    assert tools.run(program, node=cluster.nodes[1]).split() == ["2", "4", "8", "10"]


FIELD_READER = """
program main
  use moorings
  type(moorings_worker) :: worker
  type(moorings_reader) :: input
  type(moorings_item) :: item
  integer :: field(3, 3, 3), step
  call moorings_connect(worker)
  call moorings_open_reader(worker, "steps", input, cursor="c")
  do step = 1, {}
    call moorings_next_item(input, item, timeout=60d0)
    call moorings_read_field(item, "f", field)
    print *, field
    call moorings_done(item)
  end do
end program
"""


def random_tiles(rng, field):
    """Slices, with empty ones among them. A tile whose rows are all alike may be broadcast."""
    cuts = [itertools.pairwise([0, *sorted(rng.integers(4, size=2)), 3]) for _ in range(3)]
    for box in itertools.product(*cuts):
        tile = field[tuple(slice(*span) for span in box)]
        if tile.size and (tile == tile[:1]).all() and rng.random() < 0.5:
            tile = np.broadcast_to(tile[:1], tile.shape)
        yield moorings.Tile(tile, [start for start, _ in box], field.shape)


def test_fortran_reads_a_field_in_its_models_order_however_it_is_tiled(tools, cluster, a, tmp_path):
    rng, cube = np.random.default_rng(1), np.arange(27, dtype="i4").reshape(3, 3, 3)
    rows = np.tile(cube[0], (3, 1, 1))
    steps = [(it, [*random_tiles(rng, it)]) for it in [cube, cube.copy("F"), rows] * 20]
    # One column, whose strides suggest the other order, among tiles that show theirs.
    column = cube.copy("F")[:, 2:, 2:]
    parts = [(cube[:, :2], (0, 0, 0)), (cube[:, 2:, :2], (0, 2, 0)), (column, (0, 2, 2))]
    steps.append((cube, [moorings.Tile(*part, cube.shape) for part in parts]))
    steps = [(field, tiles) for field, tiles in steps if any(it.array.size > 1 for it in tiles)]
    with moorings.Team(a, [a.id]).writer("steps", keep=100, cursors=["c"]) as out:
        for _, tiles in steps:
            out.write({"f": tiles})
    (source := tmp_path / "main.f90").write_text(FIELD_READER.format(len(steps)))
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])
    read = np.array(tools.run(program, node=cluster.nodes[1]).split(), int).reshape(-1, 27)
    assert read.tolist() == [field.ravel("K").tolist() for field, _ in steps]
    handles = [(offset, a.put(part)) for part, offset in parts]
    assert moorings.GlobalArray(cube.shape, handles)[...].flags.c_contiguous


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_fortran_folds_a_tripolar_grid_with_one_plan(tools, cluster, a, tmp_path, level):
    field = np.add.outer(100 * np.arange(1, 5), np.arange(1, 13)).astype("f4")
    expected = np.pad(np.vstack([field, field[-1, ::-1]]), [(0, 0), (1, 1)], "wrap")
    program = tools.compile_fortran(PROGRAMS / "fold.f90", tmp_path, flags=[level])
    with tools.start(program, node=cluster.nodes[1]) as child:
        team, has = moorings.Team.join(a, "ice", 0, 2, timeout=60), [np.s_[:, :3], np.s_[:, 6:9]]
        plan = team.plan_blocks(has, [np.s_[:, -1:13]], shape=(4, 12), periodic=1, timeout=60)
        [whole] = plan.run([field[box] for box in has], timeout=60)
        np.testing.assert_array_equal(whole, expected[:-1])
        team.plan(0, 6, None, timeout=60).run(np.arange(1, 7, dtype="f4"), timeout=60)
        team.plan(0, 1, None, timeout=60).run(np.float32([8]), timeout=60)
        with pytest.raises(moorings.Refused, match="periodic axis"):
            team.plan(0, 6, None, timeout=60)
        ice, row, cells, refused = ([*map(int, line.split())] for line in child.stdout)
    assert ice == [*expected[:, 3:8].flat, *expected[:, 9:14].flat]
    assert (row, refused) == ([6, 7, 8, 9, 10, 11, 12, 1], [1])
    assert cells == [8, 1, 2, 3, 9, 0, -1, -2, -3, -4]
