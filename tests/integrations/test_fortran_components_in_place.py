"""Bug 3547: a Fortran run in place on a component can't be repeated."""

import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import moorings
from support import ROOT, demand
from support.toolchain import need

SOURCE = """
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
        Path(folder, "main.f90").write_text(SOURCE.replace("FIELD", "cells%t"))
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
