"""Every form of argument that Fortran has gives the elements that NumPy says it should."""

import numpy as np
import pytest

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
