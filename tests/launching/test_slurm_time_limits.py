"""A job's end under a real Slurm. `scancel` sends what the time limit does."""

import os
import subprocess
import sys
from pathlib import Path

from support import MOORINGS, ROOT, demand, eventually, leave_out
from support.slurm import Slurm, output
from support.toolchain import PROGRAMS, need


def warn_and_end_a_job(folder):
    Slurm(folder)
    (said := folder / "said").touch()
    run = f"{MOORINGS} run --directory=/run/local --memory=64MiB --checkpoint={folder}/saves"
    script = f"exec {run} -- srun -N1 -n1 {sys.executable} {PROGRAMS}/count_runs.py linger"
    job = output("sbatch", "--parsable", "-N2", f"--output={said}", f"--wrap={script}")
    eventually(lambda: "run 1" in said.read_text(), 90, said.read_text)
    output("scancel", "--batch", "--signal=USR1", job)
    eventually(lambda: "warned" in said.read_text(), 60, said.read_text)
    output("scancel", job)
    eventually(lambda: not output("squeue", "--noheader"), 90)


def test_a_warned_job_is_saved_when_slurm_ends_it(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:/usr/sbin:/sbin")
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "tests"), prepend=os.pathsep)
    need("ip", "munged", "sbatch", "slurmctld", "slurmd")
    alone = "unshare --net --mount --uts --pid --kill-child --mount-proc".split()
    if subprocess.run([*alone, "true"]).returncode:
        leave_out("needs root")
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    subprocess.run([*alone, sys.executable, __file__, tmp_path], env=ours, check=True)
    demand(any(tmp_path.glob("saves/save-*")), (tmp_path / "said").read_text())


if __name__ == "__main__":
    assert os.getpid() == 1, "this changes the host's name and network"
    warn_and_end_a_job(Path(sys.argv[1]))
