"""Bug 3371: a strided part of one column in C order is put in Fortran's."""

import numpy as np
import pytest

from integrations.test_empty_parts_for_fortran import SOURCE
from moorings._pickling import in_fortran_order
from support import demand


def test_a_strided_part_of_a_column_keeps_c_order(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(SOURCE)
    program, count = tools.compile_fortran(source, tmp_path, flags=["-O0"]), 0
    column, index = np.ones((50, 1)), np.s_[:2, :: 1 if count else 2]
    parts, wanted = [column[index], a.put(column)[index]], [1, 2]
    shapes = []
    for part in parts:
        a.publish("floats", a.put(part))
        shapes.append([*map(int, tools.run(program, node=cluster.nodes[1]).split())])
    demand(shapes == [wanted] * 2, shapes)


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("shape", [(50, 1), (1, 50), (50, 3), (3, 50), (4, 4)], ids=str)
def test_every_row_or_column_that_is_cut_from_an_array_has_its_order(shape, order):
    whole = np.ones(shape, order=order)
    cuts = [np.s_[:stop:step] for stop in (0, 1, 2, None) for step in (1, 2, 99, -1, -99)]
    parts = (whole[rows, columns] for rows in cuts for columns in cuts)
    assert {in_fortran_order(part) for part in parts if part.size != 1} == {order == "F"}
