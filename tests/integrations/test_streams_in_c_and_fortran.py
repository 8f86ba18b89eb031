"""Streams cross between the languages."""

import numpy as np
import pytest

from support.toolchain import PROGRAMS


@pytest.mark.parametrize("source", ["doubler.c", "doubler.f90"])
def test_a_program_reads_one_stream_and_resumes_another(tools, cluster, a, tmp_path, source):
    build = tools.compile_c if source.endswith(".c") else tools.compile_fortran
    with a.writer("in", cursors=["x"]) as out:
        for step in 10, 20, 30:
            out.append(a.put(np.full(3, float(step))), step=step)
    with a.writer("out", keep=5, cursors=["y"]) as out:
        out.append(a.put(np.zeros(3)), step=10)

    printed = tools.run(build(PROGRAMS / source, tmp_path), node=cluster.nodes[2])

    assert printed.splitlines() == ["T 10 T", "1 -1", "2 1", "1 2"]
    reader = a.reader("out", cursor="y", hold=5)
    *arrays, last = reader
    assert [(it.step, it.body.fetch()[0]) for it in arrays] == [(10, 0), (20, 40), (30, 60)]
    assert (last.step, last.body) == (None, (b"30", []))
    assert a.reader("in", cursor="x").state == (b"30", [])
    assert not a.remove_cursor("out", "zz")
