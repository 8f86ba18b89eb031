"""Bug 3372: empty reads of a global array and of fetch_parts lose Fortran's order."""

import numpy as np

import moorings
from integrations.test_empty_parts_for_fortran import SOURCE
from support import demand


def test_empty_reads_keep_fortran_order(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.f90").write_text(SOURCE)
    program, count = tools.compile_fortran(source, tmp_path, flags=["-O0"]), 0
    whole, index = a.put(np.ones((3, 50), order="F")), np.s_[:, :count]
    array = moorings.GlobalArray((3, 50), [((0, 0), whole)])
    parts, wanted = [array[index], *a.fetch_parts([(whole, index)])], [3, count]
    shapes = []
    for part in parts:
        a.publish("floats", a.put(part))
        shapes.append([*map(int, tools.run(program, node=cluster.nodes[1]).split())])
    demand(shapes == [wanted] * 2, shapes)
