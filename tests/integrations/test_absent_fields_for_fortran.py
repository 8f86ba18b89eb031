"""A field that Python leaves out is never taken for the next one."""

import numpy as np
import pytest

from support import demand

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


def test_a_none_does_not_move_later_handles_up(second_field, cluster, a):
    sst, ice = a.put(np.full(1000, 1.0)), a.put(np.full(1000, 3.0))
    said = second_field(a, cluster.nodes[1], [sst, None, ice])
    assert said
    demand(said != "3", said)
