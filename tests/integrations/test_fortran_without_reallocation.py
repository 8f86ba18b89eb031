"""A model's `-fno-realloc-lhs` reaches the modules too, and must not crash them."""

import subprocess

import numpy as np

from support import demand

SOURCE = """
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


def test_no_reallocation_on_assignment_works_or_is_refused(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(SOURCE)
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
