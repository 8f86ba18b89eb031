"""In a Slurm job, the nodes that mpirun starts leave their hosts free for the job's own steps."""

import os
import subprocess
import sys
import tempfile

import pytest

from support import MOORINGS, ROOT, demand, leave_out
from support.toolchain import need

from .test_heterogeneous_steps import UNSHARE

PROGRAM = """
import pathlib, sys
from support.slurm import Slurm

print(Slurm(pathlib.Path(sys.argv[1])).batch("-N2 --ntasks-per-node=4", sys.argv[2]))
"""


def scene(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    ours |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    run = f"{MOORINGS} run --directory=/run/local --memory=32MiB"
    hosts = "" if control else '--host-list "$SLURM_JOB_NODELIST"'
    # Without --immediate it would wait until the job's time limit.
    script = f"{run} {hosts} -- srun --immediate=5 echo has run || true"
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", PROGRAM, folder, script]
        said = subprocess.check_output(words, cwd=ROOT / "tests", env=ours, text=True)
    assert "has run" in said or "nodes are busy" in said, said
    return None if "has run" in said else said


@pytest.mark.slow
def test_a_jobs_step_runs_beside_nodes_that_mpirun_started():
    need("sbatch")
    need("mpirun")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = scene()
    demand(not wrong, wrong)
