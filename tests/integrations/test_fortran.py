"""The Fortran module, through tests/programs/peer.f90 and a program for every kind and rank."""

import math
import re
import subprocess

import numpy as np
import pytest

from support import await_empty, command
from support.toolchain import PROGRAMS, cross_published_names, in_shared_memory

# Each dtype's declaration, and its element number i.
KINDS = {
    "?": ("logical(c_bool)", "logical(mod(i, 3) == 0, c_bool)"),
    "i1": ("integer(int8)", "int(i, int8)"),
    "i2": ("integer(int16)", "int(i, int16)"),
    "i4": ("integer", "i"),
    "i8": ("integer(int64)", "int(i, int64)"),
    "f4": ("real", "real(i)"),
    "f8": ("double precision", "dble(i)"),
    "c8": ("complex", "cmplx(i, -i)"),
    "c16": ("complex(real64)", "cmplx(i, -i, real64)"),
}
LENGTHS = (2, 3, 4, 1, 1, 1, 2, 1, 1, 1, 1, 1, 1, 1, 2)
CASES = [(dtype, LENGTHS[:rank]) for dtype in KINDS for rank in (0, 1, 3)]
CASES += [("f8", LENGTHS[:rank]) for rank in range(2, 16)]
# In NumPy these are contiguous in both orders, and only their strides tell which was meant.
CASES += [("f4", (5, 1)), ("f4", (1, 1, 5))]


@pytest.fixture(scope="module")
def peer(tools, tmp_path_factory):
    return tools.compile_fortran(PROGRAMS / "peer.f90", tmp_path_factory.mktemp("peer"))


def counting(dtype, shape):
    i = np.arange(math.prod(shape))
    elements = {"?": i % 3 == 0, "c": i - 1j * i}.get(dtype[0], i)
    return elements.astype(dtype).reshape(shape, order="F")


def fortran_for(dtype, shape):
    """Puts `counting(dtype, shape)`, and then expects two values that look the same."""
    (declaration, element), lengths = KINDS[dtype], ",".join(map(str, shape))
    return f"""
      block
        {declaration} :: own{f"({lengths})" if shape else ""}, flat({math.prod(shape)})
        {declaration}, pointer :: fetched{f"({','.join(':' * len(shape))})" if shape else ""}
        flat = [({element}, i = 0, size(flat) - 1)]
        own = {"reshape(flat, shape(own))" if shape else "flat(1)"}
        call moorings_put(worker, own, handle)
        call moorings_send(worker, "a", handle)
        call moorings_recv(worker, message, 60d0)
        do i = 1, 2
          call moorings_fetch(message%handles(i), fetched, pin)
          if (any(shape(fetched) /= shape(own))) error stop "shape of {dtype} {shape}"
          if (any([fetched {".neqv." if dtype == "?" else "/="} own])) error stop "{dtype} {shape}"
        end do
      end block"""


def test_every_kind_and_rank_crosses_both_ways(tools, cluster, a, tmp_path):
    source = tmp_path / "kinds.f90"
    source.write_text(f"""
      use iso_c_binding, only: c_bool
      use iso_fortran_env
      use moorings
      type(moorings_worker) :: worker
      type(moorings_handle) :: handle
      type(moorings_message) :: message
      type(moorings_pin) :: pin
      call moorings_connect(worker)
      {"".join(fortran_for(*case) for case in CASES)}
      end
    """)
    with tools.start(tools.compile_fortran(source, tmp_path), node=cluster.nodes[2]) as process:
        for case in CASES:
            message, expected = a.recv(timeout=60), counting(*case)
            array = message.body.fetch()
            np.testing.assert_array_equal(array, expected, strict=True)
            assert array.flags.f_contiguous
            a.send(message.sender, [a.put(expected), a.put(expected.T)])
        assert process.wait(60) == 0


def test_threads_do_not_share_the_length_of_an_id_or_an_error(tools, cluster, tmp_path):
    source = tmp_path / "lengths.f90"
    source.write_text("""
      use moorings
      type(moorings_worker) :: worker
      type(moorings_handle) :: handle
      character(:), allocatable :: text
      integer :: stat
      call moorings_connect(worker)
      call moorings_put(worker, 1, handle)
      !$omp parallel num_threads(2)
      call show(moorings_id(worker), moorings_id(handle), moorings_last_error())
      !$omp end parallel
      call moorings_drop(handle)
      text = moorings_id(handle, stat)
      if (stat == 0 .or. len(text) /= 0) error stop "a dropped handle has an id"
      call moorings_refuse("too deep ", stat)
      if (moorings_last_error() // "." /= "too deep .") error stop "the error is cut or padded"
      contains
      subroutine show(one, other, error)
        character(*), intent(in) :: one, other, error
        if (scan(one // other, " " // char(0)) /= 0 .or. len(error) /= 0) error stop "padded"
      end subroutine
      end
    """)
    flags = ["-fopenmp", "-fdump-tree-original"]
    tools.run(tools.compile_fortran(source, tmp_path, flags=flags), node=cluster.nodes[0])
    # The race is rare, so this looks for its cause: the compiler's static variable for a length.
    code = "".join(path.read_text() for path in tmp_path.glob("*.original"))
    assert "show" in code and not re.findall(r"static .* slen\b.*", code)


def test_sections_expressions_and_slices(tools, peer, cluster, a):
    tools.run(peer, "sections", node=cluster.nodes[2])
    grid = counting("i4", (6, 5))
    _, handles = a.recv(timeout=60).body
    expected = [grid[1::2, 1:4], grid[2] * 2, grid[:, :0], grid.T, grid]
    for handle, array in zip(handles, expected, strict=True):
        np.testing.assert_array_equal(handle.fetch(), array, strict=True)
    assert handles[3].fetch().flags.c_contiguous
    assert "peer.f90:sections" in command("ls", "--json", node=cluster.nodes[0]).stdout


@pytest.mark.parametrize("host", range(3))
def test_a_section_is_fetched_along_any_index(tools, peer, cluster, a, host):
    field = counting("i4", (6, 5, 4))
    with tools.start(peer, "slabs", node=cluster.nodes[host]) as process:
        a.send("peer", [a.put(field), a.put(field.T)])
        assert process.wait(60) == 0


def test_neither_language_copies_what_it_fetches(tools, peer, cluster, a):
    field = counting("f8", (300, 400))
    with tools.start(peer, "in_place", node=cluster.nodes[0]) as process:
        a.send("peer", a.put(field))
        assert in_shared_memory(int(process.stdout.readline()), process.pid)
        array = a.recv(timeout=60).body.fetch()
        assert in_shared_memory(array.ctypes.data)
        np.testing.assert_array_equal(array, field, strict=True)
        process.communicate("\n", timeout=60)
        assert process.returncode == 0


def test_messages_and_tickets_cross_both_ways(tools, peer, cluster, a, b):
    with tools.start(peer, "bodies", node=cluster.nodes[2]) as process:
        one, two = a.put(b"one"), a.put(b"\1\2\3")
        a.send("peer", a.dumps(("step 3", [one, two]), to="peer"))
        assert process.wait(60) == 0
    first = a.recv(timeout=60)
    assert first.body == (f"{first.sender} ".encode(), [])
    assert a.recv(timeout=60).body == (one.id.encode(), [one])
    assert a.recv(timeout=60).body == (b"", [two])
    assert a.recv(timeout=60).body == (b"", [])
    ticket, _ = a.recv(timeout=60).body
    assert a.loads(ticket) == b.loads(ticket) == (b"step 3", [one, two])
    del one, two
    await_empty(a)


def test_published_names_cross_both_ways(tools, peer, cluster, a):
    cross_published_names(tools, peer, cluster, a, "from/fortran")


def test_a_failure_sets_stat_or_stops_the_program(tools, peer, cluster):
    with tools.start(peer, "misuse", node=cluster.nodes[2], stderr=subprocess.PIPE) as process:
        output, errors = process.communicate(timeout=60)
    assert "all as expected" in output, errors
    assert process.returncode != 0
    assert "moorings: this handle was dropped" in errors


def test_a_program_may_have_static_locals_and_the_module_says_that_it_may_not(
    tools, cluster, a, tmp_path
):
    source = tmp_path / "twice.f90"
    source.write_text("""
        use moorings
        implicit none
        type(moorings_worker) :: worker
        type(moorings_handle) :: handle
        integer :: i
        call moorings_connect(worker)
        do i = 1, 2
          call moorings_put(worker, i, handle, to=["a"])
          call moorings_send(worker, "a", handle, moorings_id(handle))
        end do
        call moorings_flush(worker)
        end
    """)
    program = tools.compile_fortran(source, tmp_path, flags=["-fno-automatic", "-w"])
    with tools.start(program, node=cluster.nodes[2], stderr=subprocess.PIPE) as process:
        assert "without -fno-automatic" in process.communicate(timeout=60)[1]

    tools.run("gfortran", "-c", *tools.pkg_config("--variable=fortran_module"), cwd=tmp_path)
    words = "-fno-automatic", source, "moorings.o", *tools.pkg_config("--libs"), "-o", program
    tools.run("gfortran", *words, cwd=tmp_path)
    tools.run(program, node=cluster.nodes[2])
    for number in 1, 2:
        text, [handle] = a.recv(timeout=60).body
        assert (text.decode(), handle.fetch()) == (handle.id, number)


def test_sections_are_put_without_waiting_and_fetched_in_place(tools, tmp_path, a):
    program = tools.compile_fortran(PROGRAMS / "requests.f90", tmp_path)
    tools.run(program, a.address)
    await_empty(a)
