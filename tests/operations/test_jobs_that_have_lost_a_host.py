"""A job with `--no-kill` goes on after it has lost a host, and may then start a cluster."""

import os
import subprocess
import sys
import tempfile

import pytest

from support import MOORINGS, ROOT, WrongAnswer, demand, leave_out
from support.toolchain import need

from .test_heterogeneous_steps import UNSHARE

PROGRAM = """
import contextlib, pathlib, subprocess, sys
from support import eventually
from support.slurm import Slurm

folder, moorings, is_plain, seconds = pathlib.Path(sys.argv[1]), *sys.argv[2:]
Slurm(folder)
lose = "" if is_plain == "True" else "scontrol update nodename=c3 state=down reason=lost"
(folder / "job").write_text(f'''#!/bin/sh
{lose}
srun -N2 -n2 echo a step runs
{moorings} run --directory=/run/local --memory=32MiB echo has run
echo it ended with $?
''')
(said := folder / "said").touch()
subprocess.check_call(["sbatch", "--output=said", "-N3", "--no-kill", "job"], cwd=folder)
eventually(lambda: "a step runs" in said.read_text(), 60, said.read_text)
with contextlib.suppress(AssertionError):
    eventually(lambda: "it ended" in said.read_text(), int(seconds))
print(said.read_text())
"""


def scene(control=False, seconds=20):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", PROGRAM, folder, MOORINGS, str(control)]
        said = subprocess.check_output([*words, str(seconds)], cwd=ROOT / "tests", env=ours)
    return None if b"has run" in said else said.decode()


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 4044", strict=True, raises=WrongAnswer)
def test_a_job_that_has_lost_a_host_starts_nodes_on_the_rest():
    need("sbatch")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = scene()
    demand(not wrong, wrong)
