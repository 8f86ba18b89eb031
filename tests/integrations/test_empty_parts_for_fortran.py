"""A part of an array is put in that array's order, even if it is empty."""

import numpy as np

SOURCE = """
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
    (source := tmp_path / "main.f90").write_text(SOURCE)
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])
    a.publish("floats", a.put(np.ones((3, 100), order="F")[:, :0]))
    shape = tools.run(program, node=cluster.nodes[1]).split()
    assert shape == ["3", "0"]


def test_an_empty_part_of_a_handle_is_put_in_its_arrays_order(a):
    for order in "CF":
        part = a.put(np.ones((3, 100), order=order))[:0]
        assert a.put(part).fetch().strides == np.ndarray((0, 100), "f8", b"", order=order).strides
