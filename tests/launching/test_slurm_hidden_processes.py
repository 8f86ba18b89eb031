"""Jobs under a real Slurm, on hosts whose /proc hides other users' processes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support import MOORINGS, ROOT, eventually, leave_out
from support.slurm import Slurm, output
from support.toolchain import need

# Without that capability or that group, not even root sees Slurm's daemons.
RUN = f"""#!/bin/sh -e
mount -t proc -o hidepid=2,gid=4321 proc /proc
exec setpriv --bounding-set=-sys_ptrace --inh-caps=-sys_ptrace \\
    {MOORINGS} run --directory=/run/local --memory=32MiB echo has run
"""


def run_jobs(folder):
    slurm = Slurm(folder)
    (folder / "run").write_text(RUN)
    (folder / "run").chmod(0o755)
    run = f"unshare --mount {folder}/run"
    said = slurm.batch("-N2", f"srun {run}", code=125)
    assert "its own cluster" in said and "has run" not in said, said
    (folder / "next").write_text(f"#!/bin/sh\nexec {run}\n")
    submit = f"sbatch -N2 --output={folder}/said {folder}/next"
    slurm.batch("-N2", f"srun sh -c '[ $SLURM_PROCID != 0 ] || {submit}'")
    eventually(lambda: not output("squeue", "--noheader"), 90)


@pytest.mark.slow
def test_a_rank_can_submit_the_next_job_where_slurms_daemons_are_hidden(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:/usr/sbin:/sbin")
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "tests"), prepend=os.pathsep)
    need("ip", "munged", "sbatch", "setpriv", "slurmctld", "slurmd")
    alone = "unshare --net --mount --uts --pid --kill-child --mount-proc".split()
    if subprocess.run([*alone, "true"]).returncode:
        leave_out("needs root")
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    subprocess.run([*alone, sys.executable, __file__, tmp_path], env=ours, check=True)
    assert "has run" in (tmp_path / "said").read_text()


if __name__ == "__main__":
    assert os.getpid() == 1, "this changes the host's name and network"
    run_jobs(Path(sys.argv[1]))
