"""`moorings run` under Slurm. Most cases for a real one are in slurm_jobs.py."""

import os
import re
import subprocess
import sys
import tempfile

import pytest

from support import MB, MOORINGS, ROOT, WrongAnswer, command, demand, leave_out
from support.toolchain import PROGRAMS, need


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
        "tests/launching/slurm_jobs.py",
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


# A cluster for each task of a heterogeneous job is refused.

HETEROGENEOUS_JOB = """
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


def run_a_heterogeneous_job(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", HETEROGENEOUS_JOB, folder, MOORINGS, str(control)]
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
    wrong = run_a_heterogeneous_job()
    demand(not wrong, wrong)


# In a Slurm job, the nodes that mpirun starts leave their hosts free for the job's own steps.

JOB_WITH_A_HOST_LIST = """
import pathlib, sys
from support.slurm import Slurm

print(Slurm(pathlib.Path(sys.argv[1])).batch("-N2 --ntasks-per-node=4", sys.argv[2]))
"""


def run_with_a_host_list(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    ours |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    run = f"{MOORINGS} run --directory=/run/local --memory=32MiB"
    hosts = "" if control else '--host-list "$SLURM_JOB_NODELIST"'
    # Without --immediate it would wait until the job's time limit.
    script = f"{run} {hosts} -- srun --immediate=5 echo has run || true"
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", JOB_WITH_A_HOST_LIST, folder, script]
        said = subprocess.check_output(words, cwd=ROOT / "tests", env=ours, text=True)
    assert "has run" in said or "nodes are busy" in said, said
    return None if "has run" in said else said


@pytest.mark.slow
def test_a_jobs_step_runs_beside_nodes_that_mpirun_started():
    need("sbatch")
    need("mpirun")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = run_with_a_host_list()
    demand(not wrong, wrong)


# A job with `--no-kill` goes on after it has lost a host, and may then start a cluster.

JOB_THAT_LOSES_A_HOST = """
import contextlib, pathlib, subprocess, sys
from support import eventually
from support.slurm import Slurm

folder, moorings, is_plain, seconds = pathlib.Path(sys.argv[1]), *sys.argv[2:]
Slurm(folder)
lose = "" if is_plain == "True" else "scontrol update nodename=c3 state=down reason=lost"
(folder / "job").write_text(f'''#!/bin/sh
{lose}
srun -N2 -n2 echo a step runs
{moorings} run --directory=/run/local --memory=32MiB echo has run
echo it ended with $?
''')
(said := folder / "said").touch()
subprocess.check_call(["sbatch", "--output=said", "-N3", "--no-kill", "job"], cwd=folder)
eventually(lambda: "a step runs" in said.read_text(), 60, said.read_text)
with contextlib.suppress(AssertionError):
    eventually(lambda: "it ended" in said.read_text(), int(seconds))
print(said.read_text())
"""


def run_after_losing_a_host(control=False, seconds=20):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    with tempfile.TemporaryDirectory() as folder:
        words = [
            *UNSHARE,
            sys.executable,
            "-c",
            JOB_THAT_LOSES_A_HOST,
            folder,
            MOORINGS,
            str(control),
        ]
        said = subprocess.check_output([*words, str(seconds)], cwd=ROOT / "tests", env=ours)
    return None if b"has run" in said else said.decode()


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 4044", strict=True, raises=WrongAnswer)
def test_a_job_that_has_lost_a_host_starts_nodes_on_the_rest():
    need("sbatch")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    wrong = run_after_losing_a_host()
    demand(not wrong, wrong)


# In a Slurm job, the default memory goes by the job's share, however the nodes are started.


def run_with_a_share_of_memory(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    ours |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    ways = [""] if control else ["--hosts=2", "--host-list=c1,c2"]
    rank = f"{sys.executable} {PROGRAMS}/rank_and_node.py"
    script = "\n".join(f"{MOORINGS} run --directory=/run/local {way} -- {rank}" for way in ways)
    with tempfile.TemporaryDirectory() as folder:
        words = [*UNSHARE, sys.executable, "-c", JOB_WITH_A_HOST_LIST, folder, script]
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
    wrong = run_with_a_share_of_memory()
    demand(not wrong, wrong)
