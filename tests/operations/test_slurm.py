"""`moorings run` under Slurm. The cases for a real one are in slurm_jobs.py."""

import os
import subprocess
import sys

import pytest

from support import ROOT, command, leave_out
from support.toolchain import need


@pytest.mark.slow
def test_jobs_under_a_real_slurm(tmp_path, monkeypatch):
    """They share one, so they run in a pytest of their own."""
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:/usr/sbin:/sbin")
    need("ip", "munged", "sbatch", "slurmctld", "slurmd")
    words = "unshare --net --mount --uts --pid --kill-child --mount-proc".split()
    if subprocess.run([*words, "true"]).returncode:
        leave_out("needs root")
    words += [
        sys.executable,
        "-m",
        "pytest",
        f"--basetemp={tmp_path}/t",
        "tests/operations/slurm_jobs.py",
    ]
    # So that nothing leads to the Slurm of a job that these tests may be running in.
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    assert subprocess.run(words, cwd=ROOT, env=ours).returncode == 0


@pytest.mark.parametrize("version", ["slurm 17.11.13", "slurm-wlm 19.05.5", "slurm 20.02.7-1"])
def test_a_slurm_that_is_too_old_is_refused(tmp_path, monkeypatch, version):
    (srun := tmp_path / "srun").write_text(f"#!/bin/sh\necho {version}\n")
    srun.chmod(0o755)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("SLURM_JOB_NUM_NODES", "2")
    done = command("run", "--launcher=~/srun", "true", check=False)
    assert done.returncode == 125 and "20.11 or later" in done.stderr
