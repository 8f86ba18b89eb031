"""A local job's script can give mpirun a list of variables."""

import os
import subprocess
import tempfile
from pathlib import Path

from support import MOORINGS, demand
from support.toolchain import need


def scene(control=False):
    listed = "" if control else "--mca mca_base_env_list TIDE"
    variables = {
        "TIDE": "ebb",
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    }
    with tempfile.TemporaryDirectory() as folder:
        (job := Path(folder, "job")).write_text(
            f"mpirun --bind-to none {listed} -n 1 printenv TIDE"
        )
        words = [MOORINGS, "run", "--hosts=2", "--memory=32MiB", "sh", job]
        done = subprocess.run(
            words, env=os.environ | variables, capture_output=True, text=True, timeout=60
        )
    if "mixing these two methods" in done.stderr:
        return "mpirun refuses to start"
    assert done.stdout == "ebb\n", done.stderr
    return None


def test_a_local_jobs_script_can_give_mpirun_a_list_of_variables():
    need("mpirun")
    wrong = scene()
    demand(not wrong, wrong)
