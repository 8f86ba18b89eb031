"""Bug 3371: a strided part of one column in C order is put in Fortran's."""

import numpy as np
import pytest

from integrations.test_empty_parts_for_fortran import SOURCE
from support import WrongAnswer, demand


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3371")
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
