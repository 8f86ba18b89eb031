"""A team's steps cross between the languages."""

import sys

import numpy as np
import pytest

import moorings
from support import ROOT, WrongAnswer, await_empty, demand
from support.toolchain import PROGRAMS, need


@pytest.mark.parametrize("source", ["fields.c", "fields.f90"])
def test_a_rank_writes_steps_field_by_field_and_reads_them(tools, cluster, a, tmp_path, source):
    build = tools.compile_c if source.endswith(".c") else tools.compile_fortran
    counts, (i, j) = [3, 3, 5, 1, 3, 60, 60], np.ogrid[1:301, 1:201]
    with moorings.Team(a, [a.id]).writer("python's", when_full="drop") as out:
        rows = moorings.Tile(np.arange(6.0).reshape(2, 3), (0, 0), (2, 3))
        out.write({"rows": rows, "first": [{"x": (1, 2)}], "day": np.int32(-5)})

    with tools.start(build(PROGRAMS / source, tmp_path), node=cluster.nodes[2]) as child:
        team = moorings.Team.join(a, "model", 1, 2, timeout=60)
        with team.writer("ocean", keep=7, cursors=["own", "test"], timeout=60) as out:
            for step in range(1, 8):
                north = moorings.Tile(np.full((300, 100), 7.0), (0, 100), (300, 200))
                out.write({"f2": north}, step=step, timeout=60)
        with (
            pytest.raises(moorings.Refused, match="out of bounds"),
            team.writer("wrong", cursors=["test"], timeout=60) as out,
        ):
            out.write({})
        printed = child.communicate("\n", timeout=60)[0].splitlines()

    assert child.returncode == 0
    assert [" ".join(it.split()) for it in printed] == [
        "3 f3 300 200 0 102100005 102100007 0 0 7 7 0 10 1 tides",
        "0 1 2 3 4 5 -5",
    ]
    with a.reader("ocean", cursor="test") as reader:
        for (step, count), item in zip(enumerate(counts, 1), reader, strict=True):
            body = dict(item.body)
            assert [*map(body.pop, ("day", "time", "title"))] == [10 * step, step / 4, "tides"]
            for field in range(1, count + 1):
                south = 1e8 * step + 1e6 * field + 1e3 * j + i
                expected = np.where(j <= (3 if count > 9 else 100), south, -1)
                expected[:, 100:] = 7 if field == 2 else -1
                assert (body.pop(f"f{field}")[...] == expected).all()
            assert set(body) == ({"f2"} if count == 1 else set())
            item.done()
    with pytest.raises(moorings.PeerGone):
        a.reader("wrong", cursor="test").read(timeout=60)
    del item, body
    for name in a.published():
        a.unpublish(name)
    await_empty(a)


def test_a_models_output_survives_kills_and_a_stop_and_matches_a_serial_run(tools, tmp_path):
    need("cmake", "gfortran", "mpifort", "mpirun")
    example = ROOT / "examples" / "output"
    tools.run("cmake", "-S", example, "-B", tmp_path)
    tools.run("cmake", "--build", tmp_path)
    output = tools.run(sys.executable, example / "run.py", tmp_path / "model")
    assert output.count("killed zarr-") == 2 and "stopped the job" in output
    # The second job went on from a restart.
    assert output.count("starts with day") == 2 and output.count("starts with day 1\n") == 1
    assert "match the serial run bit for bit" in output


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6066")
def test_fortran_reads_a_steps_number_whatever_is_beside_it(tools, cluster, a, tmp_path):
    now = np.float64(0.5)
    with moorings.Team(a, [a.id]).writer("ocean", cursors=["out"]) as out:
        for beside in {}, {"start": now, "now": now}, {"depths": np.arange(3.0)}:
            out.write({"day": 7, "sst": moorings.Tile(np.zeros(3), 0, 3), **beside})
    program = tools.compile_fortran(PROGRAMS / "days_of_steps.f90", tmp_path)
    alone, *others = tools.run(program, node=cluster.nodes[1]).splitlines()
    assert alone == "7"
    demand(others == ["7", "7"], others)
