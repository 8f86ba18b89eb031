"""A Fortran call that has timed out has done nothing, and can be repeated as it stands."""

from support import demand
from support.toolchain import PROGRAMS


def test_a_recv_that_is_repeated_after_a_timeout_keeps_its_tag(tools, cluster, a, tmp_path):
    program = tools.compile_fortran(PROGRAMS / "poll.f90", tmp_path)
    with tools.start(program, node=cluster.nodes[1]) as model:
        a.send("model", "salinity", tag=8)
        a.send("model", "temperature", tag=7)
        said, _ = model.communicate(timeout=60)
    assert model.returncode == 0
    demand(not said, f"waiting for the next temperature gave {said}")
