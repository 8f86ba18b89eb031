"""Follows the guides that need compilers or mpirun, as a reader would.

A block whose first line is a comment that names a file is saved as that file. A `sh` block is run,
and its output must end with the `text` block that comes next.
"""

import re

import pytest

from support import ROOT, await_empty
from support.toolchain import need

TOOLS = {
    "c-and-fortran.md": ["cc", "cmake", "gfortran", "pkg-config"],
    "global-arrays.md": ["gfortran", "mpifort", "mpirun", "pkg-config"],
    "mpi.md": ["gfortran", "mpifort", "mpirun", "pkg-config"],
}


@pytest.mark.parametrize("page", TOOLS)
def test_guide(page, tools, cluster, a, tmp_path):
    need(*TOOLS[page])
    text = (ROOT / "docs/guide" / page).read_text(encoding="utf-8")
    outputs = []
    for language, code in re.findall(r"^```(\w+)\n(.*?)^```", text, re.MULTILINE | re.DOTALL):
        if language == "sh":
            outputs.append(tools.run("bash", "-ec", code, node=cluster.nodes[1], cwd=tmp_path))
        elif language == "text":
            assert outputs[-1].endswith(code)
        else:
            (tmp_path / re.match(r"(?:#|//|!) (\S+)\n", code)[1]).write_text(code)
    assert outputs
    await_empty(a)
