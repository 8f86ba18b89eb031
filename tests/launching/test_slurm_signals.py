"""Slurm's `--signal=INT` and `HUP`, under a real Slurm. `scancel` sends what those would."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support import MOORINGS, ROOT, eventually, leave_out
from support.checkpointed_jobs import Job, saved_day
from support.slurm import Slurm, output
from support.toolchain import need

MODEL = """
import signal, time, moorings
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP, signal.SIGINT])
worker = moorings.connect()
print("has begun", flush=True)
signal.sigwait([signal.SIGINT])
time.sleep(2)
worker.publish("sst", worker.put(bytes(1 << 16)))
"""
RUN = f"{MOORINGS} run --directory=/run/local --memory=64MiB --checkpoint=saves"
AS_ROOT = "env OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"
JOBS = {
    "srun": f"{RUN} -- srun -N1 -n1",
    "local": f"srun -N1 -n1 {RUN} --hosts=2 --",
    "mpirun": f"{AS_ROOT} {RUN} --host-list=c1,c2 -- srun --overlap --mem=0 -N1 -n1",
}


def warn_jobs(top):
    Slurm(top)
    (top / "model.py").write_text(MODEL)
    for name, words in JOBS.items():
        (folder := top / name).mkdir()
        (said := folder / "said").touch()
        script = f"exec env MOORINGS_SAVE_PATIENCE=0 {words} {sys.executable} ../model.py"
        options = "--parsable", "-N2", f"--chdir={folder}", f"--output={said}"
        job = output("sbatch", *options, f"--wrap={script}")
        eventually(lambda said=said: "has begun" in said.read_text(), 90, said.read_text)
        output("scancel", "--signal=HUP", job)
        output("scancel", "--signal=INT", job)
        eventually(lambda: not output("squeue", "--noheader"), 90, said.read_text)


@pytest.mark.slow
def test_the_nodes_outlast_a_sighup_and_a_sigint_to_every_step(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:/usr/sbin:/sbin")
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "tests"), prepend=os.pathsep)
    need("ip", "mpirun", "munged", "sbatch", "slurmctld", "slurmd")
    alone = "unshare --net --mount --uts --pid --kill-child --mount-proc".split()
    if subprocess.run([*alone, "true"]).returncode:
        leave_out("needs root")
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    subprocess.run([*alone, sys.executable, __file__, tmp_path], env=ours, check=True)
    unsaved = [it for it in JOBS if not any(tmp_path.glob(f"{it}/saves/save-*"))]
    assert not unsaved, "".join(f"{it}: {(tmp_path / it / 'said').read_text()}" for it in unsaved)


def test_a_warning_during_the_last_save_does_not_end_it(tmp_path):
    in_a_job = ["env", "--default-signal=INT", "SLURM_JOB_ID=1"]
    with Job(folder := tmp_path / "saves", tmp_path / "said", before=in_a_job) as job:
        folder.rename(tmp_path / "moved")
        folder.touch()
        job.end_until_it_says("OTHER_DIR")
        job.send_signal(signal.SIGINT)
        folder.unlink()
        job.end()
    assert saved_day(folder) == 1


if __name__ == "__main__":
    assert os.getpid() == 1, "this changes the host's name and network"
    warn_jobs(Path(sys.argv[1]))
