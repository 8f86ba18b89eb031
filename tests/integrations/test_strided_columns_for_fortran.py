"""Bug 3371: a strided part of one column in C order is put in Fortran's."""

import itertools

import numpy as np
import pytest

from integrations.test_empty_parts_for_fortran import SOURCE
from moorings._pickling import in_fortran_order
from support import WrongAnswer, demand

step_is_too_long = pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3729")


@pytest.mark.parametrize("of", ["handle", pytest.param("array", marks=step_is_too_long)])
def test_a_strided_part_of_a_column_keeps_c_order(tools, cluster, a, tmp_path, of):
    (source := tmp_path / "main.f90").write_text(SOURCE)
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
    (source := tmp_path / "main.f90").write_text(SOURCE)
    program = tools.compile_fortran(source, tmp_path, flags=["-O0"])
    grid = np.ones((50, 3))[:, 0].reshape(5, 10, order="F")
    for count in 2, 1, 0:
        a.publish("floats", a.put(grid[:, :count]))
        assert tools.run(program, node=cluster.nodes[1]).split() == ["5", str(count)]
