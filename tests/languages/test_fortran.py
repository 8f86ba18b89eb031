"""The Fortran module, mostly through tests/programs/peer.f90."""

import contextlib
import math
import pickle
import re
import subprocess

import numpy as np
import pytest

import moorings
from support import await_empty, command, demand, eventually
from support.faults import keepers, paused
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


# A Fortran call that has timed out has done nothing, and can be repeated as it stands.
def test_a_recv_that_is_repeated_after_a_timeout_keeps_its_tag(tools, cluster, a, tmp_path):
    program = tools.compile_fortran(PROGRAMS / "poll.f90", tmp_path)
    with tools.start(program, node=cluster.nodes[1]) as model:
        a.send("model", "salinity", tag=8)
        a.send("model", "temperature", tag=7)
        said, _ = model.communicate(timeout=60)
    assert model.returncode == 0
    demand(not said, f"waiting for the next temperature gave {said}")


# A model's `-fpack-derived` reaches the modules too, and must not change what they put.

PUTS_UNDER_A_FLAG = """
program main
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_handle) :: handle
  real :: sst(6, 4) = 12

  call moorings_connect(worker)
  call moorings_put(worker, sst, handle)
  call moorings_send(worker, "a", handle, tag=7)
  call moorings_close(worker)
end program
"""


def test_packed_types_work_or_are_refused(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(PUTS_UNDER_A_FLAG)
    program = tools.compile_fortran(source, tmp_path, flags=["-fpack-derived", "-O0", "-Wno-error"])
    with tools.start(program, node=cluster.nodes[1], stderr=subprocess.PIPE) as child:
        _, complaint = child.communicate(timeout=60)
    if child.returncode:
        demand("-fpack-derived" in complaint, complaint)
        return
    message = a.recv(timeout=30)
    demand((message.tag, message.body.shape) == (7, (6, 4)), message)
    demand(np.all(message.body.fetch() == 12), message)


# A model's `-fno-realloc-lhs` reaches the modules too, and must not crash them.
def test_no_reallocation_on_assignment_works_or_is_refused(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(PUTS_UNDER_A_FLAG)
    program = tools.compile_fortran(
        source, tmp_path, flags=["-fno-realloc-lhs", "-O0", "-Wno-error"]
    )
    with tools.start(program, node=cluster.nodes[1], stderr=subprocess.PIPE) as child:
        _, complaint = child.communicate(timeout=60)
    if child.returncode:
        demand("-fno-realloc-lhs" in complaint, complaint)
        return
    message = a.recv(timeout=30)
    demand((message.tag, message.body.shape) == (7, (6, 4)), message)
    demand(np.all(message.body.fetch() == 12), message)


# C and Fortran can read any body that is only handles, in tuples and lists.

READS_FIELDS = """
program main
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_message) :: message
  real(8) :: field(1000)
  integer :: stat

  call moorings_connect(worker, name="model")
  print "(a)", moorings_id(worker)
  flush (6)
  call moorings_recv(worker, message, timeout=60d0, stat=stat)
  if (stat == moorings_ok) call moorings_fetch_into(message%handles(2), field, stat=stat)
  if (stat == moorings_ok) print "(i0)", nint(field(1))
  if (stat /= moorings_ok) print "(a)", moorings_last_error()
end program
"""


@pytest.fixture
def second_field(tools, tmp_path):
    """What Fortran reads through the second handle of a body, or its error."""
    (source := tmp_path / "main.f90").write_text(READS_FIELDS)
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])

    def ask(sender, node, body):
        with tools.start(program, node=node) as child:
            sender.send(child.stdout.readline().strip(), body)
            return child.stdout.readline().strip()

    return ask


def test_fortran_reads_a_handle_that_was_unpickled_during_a_pause(second_field, start, connect):
    cluster = start(4, expel_after=3, carry_limit=1)
    with connect(cluster.nodes[0]) as maker:
        made = maker.put(np.full(1000, 12.0))
        away, data = keepers(made, cluster), pickle.dumps(made)
    driver = connect(other := next(node for node in cluster.nodes if node not in away))
    with paused(*(node.pid for node in away)):
        handle = pickle.loads(data)

    def can_be_read():
        with contextlib.suppress(moorings.Unavailable):
            return handle.fetch()[0] == 12

    eventually(can_be_read, 30)
    said = second_field(driver, other, [driver.put(np.zeros(1000)), handle])
    assert said == "12"


def test_fortran_reads_a_list_of_handles_that_appears_twice(second_field, cluster, a):
    fields = [a.put(np.full(1000, 12.0))]
    said = second_field(a, cluster.nodes[1], (fields, fields))
    demand(said == "12", said)


def test_fortran_finds_a_repeated_list_among_others(second_field, cluster, a):
    none, fields, other = [(), []], ([(), a.put(np.full(1000, 12.0))],), [a.put(np.zeros(1000))]
    assert second_field(a, cluster.nodes[1], (["x"], none, fields, none, fields, other)) == "12"


def test_lists_that_repeat_each_other_without_bound_are_refused(second_field, cluster, a):
    nest = [a.put(np.zeros(1000))]
    for _ in range(20):
        nest = [nest] * 10
    assert "only Python" in second_field(a, cluster.nodes[1], nest)


def test_python_gets_one_object_for_a_list_that_appears_twice(a, b):
    fields, ring = [a.put(b"sst")], []
    ring.append([ring])
    a.send(b, [(), [[], fields], {"again": fields}, (pair := (1, fields)), pair, ()])
    a.send(b, [ring, ring])
    _, (_, first), named, pair, same, empty = b.recv(timeout=60).body
    assert first is named["again"] is pair[1] and pair is same and (first, empty) == (fields, ())
    ring, same = b.recv(timeout=60).body
    assert ring is same is ring[0][0]


# A field that Python leaves out is never taken for the next one.
def test_a_none_does_not_move_later_handles_up(second_field, cluster, a):
    sst, ice = a.put(np.full(1000, 1.0)), a.put(np.full(1000, 3.0))
    said = second_field(a, cluster.nodes[1], [sst, None, ice])
    assert said
    demand(said != "3", said)
