"""A job that a rank has submitted hears Slurm's warning, as any other does."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support import MOORINGS, ROOT, demand, leave_out
from support.toolchain import PROGRAMS, need

from .test_heterogeneous_steps import UNSHARE

PROGRAM = """
import pathlib, subprocess, sys
from support import eventually
from support.slurm import Slurm, output

folder, submit, warning = pathlib.Path(sys.argv[1]), *sys.argv[2:]
Slurm(folder)
(said := folder / "said").touch()
subprocess.check_call(submit, shell=True, cwd=folder)
eventually(lambda: "run 1" in said.read_text(), 90, said.read_text)
output("scancel", f"--signal={warning}", "--name=job")
eventually(lambda: not output("squeue", "--noheader"), 90, said.read_text)
"""
SUBMIT = "sbatch -N2 --job-name=job --output=said job"


def unless_saved(run, warning, submit=SUBMIT):
    """Sends a job's steps what `--signal` would. Gives its output, unless it then saved."""
    need("sbatch")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    with tempfile.TemporaryDirectory() as folder:
        options = "--directory=/run/local --memory=32MiB --checkpoint=saves"
        Path(folder, "job").write_text(f"#!/bin/sh\nexec {MOORINGS} run {options} {run}\n")
        words = [*UNSHARE, sys.executable, "-c", PROGRAM, folder, submit, warning]
        subprocess.check_call(words, cwd=ROOT / "tests", env=ours | {"MOORINGS_SAVE_PATIENCE": "0"})
        return None if any(Path(folder).glob("saves/save-*")) else Path(folder, "said").read_text()


def scene(control=False):
    run = f"--hosts=2 -- srun -N1 -n1 {sys.executable} {PROGRAMS}/count_runs.py catch"
    by_a_rank = rf"""sbatch -N2 --wrap "srun sh -c '[ \$SLURM_PROCID != 0 ] || {SUBMIT}'" """
    return unless_saved(run, "USR1", SUBMIT if control else by_a_rank)


@pytest.mark.slow
def test_a_job_that_a_rank_submitted_hears_the_warning():
    wrong = scene()
    demand(not wrong, wrong)
