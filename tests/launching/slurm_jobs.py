"""Jobs in a real Slurm. test_slurm.py runs this file, in namespaces of its own."""

import os
import re
import sys

import pytest

from support import MB, MOORINGS, ROOT, demand, eventually, leave_out
from support.slurm import Slurm, output
from support.toolchain import PROGRAMS

RUN = f"{MOORINGS} run --directory=/run/local"
BY_MPIRUN = f"env OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 {RUN} --host-list=c1,c2"
RANK = f"{sys.executable} {PROGRAMS}/rank_and_node.py"
COUNT_RUNS = PROGRAMS / "count_runs.py"


@pytest.fixture(scope="module")
def slurm(tmp_path_factory):
    assert os.getpid() == 1, "this changes the host's name and network; run test_slurm.py"
    return Slurm(tmp_path_factory.mktemp("slurm"))


def ranks(said):
    """Each one's host, the number of nodes that it sees, and whether it has MOORINGS_NODE."""
    return sorted(re.findall(r"^rank on (\w+) sees (\d+) nodes, told (\w+)", said, re.MULTILINE))


@pytest.mark.parametrize(
    "options, each",
    [
        ("--nodes=2 --ntasks-per-node=3", 3),
        ("--nodes=2 --gpus-per-node=2", 1),
        ("--nodes=2 --gpus=4 --ntasks-per-gpu=1", 2),
        ("--nodes=2 --gpus-per-node=2 --cpus-per-gpu=2", 1),
        ("--nodes=2 --ntasks-per-node=2 --gpus-per-task=1", 2),
        ("--nodes=2 --gres=gpu:2 --mem-per-gpu=500", 1),
        ("--nodes=2 --exclusive --mem=0 --hint=nomultithread --distribution=cyclic", 1),
    ],
)
def test_every_rank_of_a_job_has_its_node(slurm, options, each):
    said = slurm.batch(options, f"{RUN} -- srun {RANK}")
    assert ranks(said) == [(host, "2", "True") for host in ("c1", "c2") for _ in range(each)], said


def test_the_ranks_have_the_jobs_gpus(slurm):
    said = slurm.batch("-N2 --gpus-per-node=2", f"{RUN} -- srun printenv CUDA_VISIBLE_DEVICES")
    assert said.splitlines().count("0,1") == 2


def test_what_a_script_sets_for_its_own_steps_leaves_the_nodes_all_its_processors(slurm):
    settings = "SRUN_CPUS_PER_TASK=1 SLURM_EXACT=1 SLURM_DISTRIBUTION=plane=2 SLURM_LABELIO=1"
    settings += " SLURM_MEM_PER_CPU=100 SLURM_TIMELIMIT=1 SLURM_HOSTFILE=none SLURM_GPUS=1"
    script = f"export {settings}\n{RUN} -- scontrol --oneliner show step"
    said = slurm.batch("--nodes=2 --ntasks-per-node=4 --cpus-per-task=1", script)
    (step,) = (line.split() for line in said.splitlines() if "Name=moorings" in line)
    assert {"CPUs=8", "Nodes=2", "Tasks=2", "TimeLimit=UNLIMITED"} <= set(step)


@pytest.mark.parametrize(
    "job, before, step, is_told",
    [
        ("--export=NONE", "", "", True),
        ("", "SRUN_EXPORT_ENV=HOME", "", True),
        ("", "", "--export=NONE", False),
    ],
)
def test_ranks_find_their_node_whatever_is_exported(slurm, job, before, step, is_told):
    said = slurm.batch(f"--nodes=2 {job}", f"{before} {RUN} -- srun {step} {RANK}")
    assert ranks(said) == [(host, "2", str(is_told)) for host in ("c1", "c2")], said


def test_only_an_old_slurm_has_the_jobs_own_steps_overlap(slurm, tmp_path):
    (old := tmp_path / "srun").write_text(
        '#!/bin/sh\n[ "$1" = --version ] && echo slurm 21.08.8 || exec srun "$@"\n'
    )
    old.chmod(0o755)
    show = "sh -c 'echo overlap is ${SLURM_OVERLAP:-off}'"
    said = slurm.batch("--nodes=1", f"{RUN} --launcher={old} -- {show}\n{RUN} -- {show}")
    assert re.findall(r"overlap is (\w+)", said) == ["1", "off"]


def memory_by_host(said):
    return {host: int(n) // MB for host, n in re.findall(r"rank on (\w+) .* room (\d+)", said)}


def test_each_part_of_a_heterogeneous_job_has_nodes_sized_for_it(slurm):
    options = "-N1 -n2 --mem=1000 --gpus-per-node=1 : -N2 -n2 --cpus-per-task=2 --mem=600"
    said = slurm.batch(options, f"{RUN} -- srun --het-group=0,1 {RANK}")
    assert ranks(said) == [(host, "3", "True") for host in ("c1", "c1", "c2", "c3")], said
    assert memory_by_host(said) == {"c1": 500, "c2": 300, "c3": 300}


def test_each_node_takes_half_of_what_the_job_has_on_its_host(slurm):
    said = slurm.batch("--nodes=2 --ntasks=5 --mem-per-cpu=200", f"{RUN} -- srun {RANK}")
    assert memory_by_host(said) == {"c1": 400, "c2": 100}


def test_more_memory_than_the_job_has_is_warned_of(slurm):
    said = slurm.batch("--mem=200", f"{RUN} --memory=1GiB true")
    assert "above the 200.0 MiB that this job has" in said


def test_ranks_that_are_passed_no_variables_are_told_of_a_local_clusters_node(slurm):
    said = slurm.batch("-N1", f"{RUN} --hosts=2 --memory=64MiB -- srun --export=NONE /usr/bin/env")
    assert "SLURM_PROCID=0" in said
    demand("MOORINGS_NODE=" in said, "the rank is told of no node")


def test_a_rank_can_submit_the_next_job(slurm, tmp_path):
    (tmp_path / "next").write_text(f"#!/bin/sh\nexec {RUN} -- srun echo has run\n")
    submit = f"sbatch -N2 --output={tmp_path}/output {tmp_path}/next"
    slurm.batch("-N2", f"{RUN} -- srun sh -c '[ $SLURM_PROCID != 0 ] || {submit}'")
    eventually(lambda: not output("squeue", "--noheader"), 90)
    said = (tmp_path / "output").read_text()
    demand("its own cluster" not in said, said)
    assert "has run" in said


def test_a_cluster_for_each_task_is_refused(slurm):
    said = slurm.batch("--ntasks=2", f"srun {RUN} true", code=125)
    assert "its own cluster" in said


@pytest.mark.parametrize("whom", [["--batch"], []], ids=["B:USR1", "USR1"])
def test_a_job_that_is_warned_saves_and_the_next_goes_on_with_other_hosts(slurm, tmp_path, whom):
    """scancel sends what `--signal` would, for which Slurm looks only every 30 s."""
    run = f"{RUN} --checkpoint={tmp_path}/saves -- srun -N1 -n1 {sys.executable} {COUNT_RUNS}"
    (said := tmp_path / "output").touch()
    job = output("sbatch", "--parsable", "-N3", f"--output={said}", f"--wrap=exec {run} wait")
    eventually(lambda: "run 1" in said.read_text(), 90, said.read_text)
    output("scancel", *whom, "--signal=USR1", job)
    eventually(lambda: "saved 1 name" in said.read_text(), 90, said.read_text)
    assert "run 2" in slurm.batch("-N2", f"{run} 0")


def submitted(folder, options, script):
    """Gives a job that has published, and its output."""
    eventually(lambda: not output("squeue", "--noheader"), 60)
    (said := folder / "output").touch()
    job = output("sbatch", "--parsable", *options.split(), f"--output={said}", f"--wrap={script}")
    eventually(lambda: "run 1" in said.read_text(), 90, said.read_text)
    return job, said


@pytest.mark.parametrize("ending", ["wait", "catch"])
def test_a_warning_to_the_steps_is_heard_for_nodes_that_are_none(slurm, tmp_path, ending):
    run = f"{RUN} --hosts=2 --checkpoint={tmp_path}/saves -- srun {sys.executable} {COUNT_RUNS}"
    job, said = submitted(tmp_path, "-N1", f"exec {run} {ending}")
    output("scancel", "--signal=USR1", job)
    eventually(lambda: "saved 1 name" in said.read_text(), 90, said.read_text)


def test_a_job_that_is_warned_and_then_ended_by_slurm_is_saved(slurm, tmp_path):
    """scancel sends what the time limit would, for which Slurm looks only every 30 s."""
    run = f"{RUN} --checkpoint={tmp_path}/saves -- srun -N1 -n1 {sys.executable} {COUNT_RUNS}"
    job, said = submitted(tmp_path, "-N3", f"exec {run} linger")
    output("scancel", "--batch", "--signal=USR1", job)
    eventually(lambda: "warned" in said.read_text(), 90, said.read_text)
    output("scancel", job)
    eventually(lambda: "saved 1 name" in said.read_text(), 40, said.read_text)
    assert "run 2" in slurm.batch("-N2", f"{run} 0")


@pytest.mark.parametrize("version", [4, 5, "4 with an agent", "MPICH"])
def test_nodes_that_mpirun_started_outlast_the_jobs_sigterm_until_they_are_saved(
    slurm, tmp_path, monkeypatch, version
):
    if version == 5:
        if not (programs := ROOT / ".tools" / "open-mpi-5" / "bin").exists():
            leave_out("needs Open MPI 5, which `make test` installs with micromamba")
        monkeypatch.setenv("PATH", f"{programs}:{os.environ['PATH']}")
    elif version == "MPICH":
        if not (programs := ROOT / ".tools" / "mpich" / "bin").exists():
            leave_out("needs MPICH, which `make test` installs with micromamba")
        monkeypatch.setenv("PATH", f"{programs}:{os.environ['PATH']}")
    elif version == "4 with an agent":
        monkeypatch.setenv("OMPI_MCA_orte_launch_agent", "env OCEAN=1 orted")
    run = f"{BY_MPIRUN} --checkpoint={tmp_path}/saves -- {sys.executable} {COUNT_RUNS}"
    job, said = submitted(tmp_path, "-N2", f"exec env MOORINGS_SAVE_PATIENCE=0 {run} catch")
    output("scancel", job)
    eventually(lambda: not output("squeue", "--noheader"), 90, said.read_text)
    demand(any(tmp_path.glob("saves/save-*")), said.read_text())
    assert "has stopped" not in said.read_text()


def test_a_python_that_cannot_be_open_mpis_agent_is_refused_a_checkpoint(slurm, tmp_path):
    (prefix := tmp_path / "my python").symlink_to(sys.prefix)
    run = BY_MPIRUN.replace(f"{MOORINGS} run", f"'{prefix}/bin/python' -m moorings.run")
    said = slurm.batch("-N2", f"{run} --checkpoint={tmp_path}/saves -- true || echo code $?")
    assert "code 125" in said and "so that srun starts them" in said, said


@pytest.mark.parametrize(
    "fault",
    [
        f"{sys.executable} {PROGRAMS}/kill_own_node.py",
        "mount --bind -o ro $0 $0",
        "srun -N2 -n2 -w c2,c3 mount --bind -o ro $0 $0",
        "mount -t tmpfs none $0",
    ],
    ids=[
        "the first node dies",
        "the first host can't write",
        "the others can't write",
        "the first host loses its mount",
    ],
)
def test_any_host_that_can_makes_the_last_save(slurm, tmp_path, fault):
    folder, count = tmp_path / "saves", f"srun -N1 -n1 -w c2 {sys.executable} {COUNT_RUNS} 0"
    tiles = f"srun -N1 -n1 -w c3 {sys.executable} {PROGRAMS}/one_more_day.py 12 30000"
    run = f"{RUN} --checkpoint={folder} --"
    slurm.batch("-N3", f"{run} sh -ec '{count}; {tiles}; {fault}' {folder}")
    assert "run 2" in slurm.batch("-N3", f"srun umount -q {folder} || true; {run} {count}")


def test_a_lost_mount_does_not_bring_a_jobs_last_name_back(slurm, tmp_path):
    folder, count = tmp_path / "saves", f"{sys.executable} {COUNT_RUNS} 0"
    run = f"{RUN} --checkpoint={folder} --"
    remove = f"{MOORINGS} unpublish runs; mount -t tmpfs none {folder}"
    said = slurm.batch(
        "-N2", f"{run} {count}; {run} sh -ec '{remove}'; umount {folder}; {run} {count}"
    )
    assert said.count("run 1") == 2, said


SHUT_DOWN = """
import socket, moorings, psutil
with moorings.connect() as worker, socket.socket(socket.AF_UNIX) as probe:
    worker.publish("sst", worker.put(bytes(1 << 20)))
    probe.connect(str(worker.address))
    node = psutil.Process(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED))
for process in node.parent(), node:
    process.terminate()
node.wait(40)
"""


def test_a_sigterm_to_one_host_of_a_checkpointed_job_hands_its_values_over(slurm, tmp_path):
    (program := tmp_path / "shut_down.py").write_text(SHUT_DOWN)
    run = f"{RUN} --copies=1 --checkpoint={tmp_path}/saves"
    said = slurm.batch("-N2", f"{run} -- srun -N1 -n1 -w c2 {sys.executable} {program}")
    assert "saved 1 name and 1 value" in said


def test_a_checkpoint_that_the_hosts_do_not_share_is_refused_at_the_start(slurm):
    said = slurm.batch("-N2", f"{RUN} --checkpoint=/run/local/saves echo has begun", code=125)
    assert "a directory that all hosts share" in said and "has begun" not in said
