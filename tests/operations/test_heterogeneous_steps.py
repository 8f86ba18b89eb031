"""A cluster for each task of a heterogeneous job is refused."""

import os
import subprocess
import sys
import tempfile

import pytest

from support import MOORINGS, ROOT, demand, leave_out
from support.toolchain import need

PROGRAM = """
import pathlib, subprocess, sys
from support import eventually
from support.slurm import Slurm, output

folder, moorings, is_plain = pathlib.Path(sys.argv[1]), sys.argv[2], sys.argv[3] == "True"
Slurm(folder)
options, group = ("-n2", "") if is_plain else ("-n2 : -n2", "--het-group=1")
run = f"{moorings} run --directory=/run/local --memory=32MiB echo has run"
(folder / "job").write_text(f"#!/bin/sh\\nsrun {group} {run}\\n")
subprocess.check_call(["sbatch", "--output=said", *options.split(), "job"], cwd=folder)
eventually(lambda: not output("squeue", "--noheader"), 60)
print((folder / "said").read_text())
"""
UNSHARE = "unshare --net --mount --uts --pid --kill-child --mount-proc".split()


def scene(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", PROGRAM, folder, MOORINGS, str(control)]
        said = subprocess.check_output(words, cwd=ROOT / "tests", env=ours, text=True)
    if "has run" in said:
        return f"{said.count('has run')} tasks each got a cluster"
    assert "its own cluster" in said, said
    return None


@pytest.mark.slow
def test_a_cluster_for_each_task_of_a_heterogeneous_job_is_refused():
    need("sbatch")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = scene()
    demand(not wrong, wrong)
