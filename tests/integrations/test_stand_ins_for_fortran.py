"""C and Fortran can read any body that is only handles, in tuples and lists."""

import contextlib
import pickle

import numpy as np
import pytest

import moorings
from support import demand, eventually
from support.faults import keepers, paused

SOURCE = """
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
    (source := tmp_path / "main.f90").write_text(SOURCE)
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
