"""Slurm's warning goes to every step, and Open MPI's daemons are one."""

import os
import subprocess
import sys
import tempfile

import pytest

from support import MOORINGS, ROOT, demand, leave_out
from support.toolchain import need

from .test_heterogeneous_steps import UNSHARE

OPEN_MPI_5 = ROOT / ".tools" / "open-mpi-5" / "bin"
MODEL = """
import signal, time, moorings
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
moorings.connect().publish("day", 1)
print("has begun", flush=True)
signal.sigtimedwait([signal.SIGUSR1], 5)
time.sleep(4)
"""
PROGRAM = """
import os, pathlib, sys
from support import eventually, slurm

if child := os.fork():  # Slurm would wait for any orphan that nobody reaps.
    while (ended := os.wait())[0] != child:
        pass
    sys.exit(bool(ended[1]))
folder, script, model, *whom = sys.argv[1:]
slurm.CONFIGURATION["ProctrackType"] = "proctrack/pgid"
slurm.Slurm(folder := pathlib.Path(folder))
(folder / "model.py").write_text(model)
(said := folder / "said").touch()
options = "--parsable", "-N2", f"--chdir={folder}", f"--output={said}"
job = slurm.output("sbatch", *options, f"--wrap={script}")
eventually(lambda: "has begun" in said.read_text(), 90, said.read_text)
slurm.output("scancel", "--signal=USR1", *whom, job)
eventually(lambda: not slurm.output("squeue", "--noheader"), 90, said.read_text)
print(said.read_text())
"""


def scene(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    ours |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    ours |= {"PATH": f"{OPEN_MPI_5}:{ours['PATH']}", "MOORINGS_SAVE_PATIENCE": "0"}
    run = f"{MOORINGS} run --directory=/run/local --memory=32MiB --checkpoint=saves"
    script = f"exec {run} --host-list=c1,c2 -- srun -N1 -n1 {sys.executable} model.py"
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", PROGRAM, folder, script, MODEL]
        words += ["--batch"] * control
        said = subprocess.check_output(words, cwd=ROOT / "tests", env=ours, text=True)
    return None if "saved 1 name" in said else said


@pytest.mark.slow
def test_a_job_is_saved_after_a_sigusr1_to_its_steps():
    need("sbatch")
    if not OPEN_MPI_5.exists():
        leave_out("needs Open MPI 5, which `make test` installs with micromamba")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = scene()
    demand(not wrong, wrong)
