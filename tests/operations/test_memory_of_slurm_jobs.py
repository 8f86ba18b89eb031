"""In a Slurm job, the default memory goes by the job's share, however the nodes are started."""

import os
import re
import subprocess
import sys
import tempfile

import pytest

from support import MB, MOORINGS, ROOT, demand, leave_out
from support.toolchain import PROGRAMS, need

from .test_heterogeneous_steps import UNSHARE
from .test_host_lists_under_slurm import PROGRAM


def scene(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    ours |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    ways = [""] if control else ["--hosts=2", "--host-list=c1,c2"]
    rank = f"{sys.executable} {PROGRAMS}/rank_and_node.py"
    script = "\n".join(f"{MOORINGS} run --directory=/run/local {way} -- {rank}" for way in ways)
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", PROGRAM, folder, script]
        said = subprocess.check_output(words, cwd=ROOT / "tests", env=ours, text=True)
    rooms = zip(ways, map(int, re.findall(r"room (\d+)", said)), strict=True)
    too_large = {way: room // MB for way, room in rooms if room > 600 * MB}
    return f"the job has 1200 MiB on a host, and a node has {too_large}" if too_large else None


@pytest.mark.slow
def test_nodes_that_srun_does_not_start_are_sized_for_the_job_too():
    need("sbatch")
    need("mpirun")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = scene()
    demand(not wrong, wrong)
