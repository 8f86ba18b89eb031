"""Ranks in C and Fortran join one in Python, and run plans that wrap and have many blocks."""

import numpy as np
import pytest

import moorings
from support.toolchain import PROGRAMS

SOURCE = r"""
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
    (source := tmp_path / "main.c").write_text(SOURCE)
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
