"""How to start one process on each of a job's hosts, and to tell the job's ranks of their node."""

import argparse
import os
import re
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from .._native import path_as_typed
from ..errors import Refused
from .channel import say
from .host_lists import host_names, slurm_names, text_of

# The token travels in the environment, because anyone on a host can read command lines.
# Open MPI passes it on for its prefix. Version 4 refuses `-x` beside a job's `mca_base_env_list`.
TOKEN_VARIABLE = "OMPI_MOORINGS_JOB_TOKEN"
# The first with --overlap.
OLDEST_SLURM = (20, 11)
# Before this, two steps share processors only if both ask to.
SLURM_WITH_ONE_SIDED_OVERLAP = (22, 5)
# srun reads most of its options from variables too, which a job sets for its own steps. So the
# nodes' srun gets only those that say which job this is, and how to reach Slurm and the hosts.
OF_SLURM = re.compile(r"(SLURMD?|SRUN)_")
OF_THE_ALLOCATION = re.compile(
    r"SLURM_(CONF|CONF_SERVER|JWT|SACK_\w+|CLUSTER_NAME|WORKING_CLUSTER|HET_SIZE|CONTAINER|SPANK_\w+"
    r"|JOB_?ID|JOB_NODELIST|JOB_CPUS_PER_NODE|NODE_ALIASES)(_HET_GROUP_\d+)?"
)
# A job sets these for each run of its model. The nodes' mpirun would then kill them all.
TIME_LIMITS = re.compile(r"MPIEXEC_TIMEOUT(_SIGNAL)?|I_MPI_(JOB|MPIEXEC)_TIMEOUT(_SIGNAL)?")
OPEN_MPI_4_FILE = Path(__file__).with_name("open-mpi.conf")
# What starts the daemon on each host, in Open MPI 4 and 5.
LAUNCH_AGENTS = {"OMPI_MCA_orte_launch_agent": "orted", "PRTE_MCA_prte_launch_agent": "prted"}


class Launcher(NamedTuple):
    program: list[str]
    parts: list[list[str]]
    """The options for each part of the job. Only a heterogeneous one has several."""
    hosts: int
    environment: dict[str, str]
    memory: dict[str, int]
    """The bytes that the job has on each host, by Slurm's name for it."""
    for_command: dict[str, str] = {}
    """The variables that let the job's command run beside the nodes."""

    def words(self, command: list[str]) -> list[str]:
        return self.program + [word for part in self.parts for word in [":", *part, *command]][1:]


def choose(options: argparse.Namespace) -> Launcher | None:
    """None if everything is to run on this machine."""
    saves = options.checkpoint is not None
    if options.host_list is not None:
        return mpirun(options.launcher, options.host_list.splitlines(), saves)
    if options.hostfile is not None:
        text = text_of(path_as_typed(options.hostfile).read_bytes())
        return mpirun(options.launcher, text.splitlines(), saves)
    if options.hosts is None and "SLURM_JOB_NUM_NODES" in os.environ:
        if is_one_of_several_tasks():
            raise Refused(
                "each of srun's tasks would get its own cluster; "
                "write `moorings run -- srun ...` and not `srun moorings run ...`"
            )
        return srun(options.launcher)
    return None


def is_one_of_several_tasks() -> bool:
    """A job that a rank submits inherits the variables of that rank's step, but is in none."""
    return int(os.environ.get("SLURM_STEP_NUM_TASKS", 1)) > 1 and not is_in_batch_script()


def is_in_batch_script() -> bool:
    """The parent of a task is its slurmstepd, which has the step in its title."""
    task, job = (os.environ.get(it, "0") for it in ("SLURM_TASK_PID", "SLURM_JOB_ID"))
    try:
        stat = Path(f"/proc/{task}/stat").read_bytes()
        parent = int(stat.rpartition(b")")[2].split()[1])
        return b".batch]" in Path(f"/proc/{parent}/cmdline").read_bytes()
    except OSError:  # /proc may hide other users' processes.
        rows = output("scontrol", "listpids", job) if shutil.which("scontrol") else ""
        return any(row.split()[:3] == [task, job, "batch"] for row in rows.splitlines())


def srun(program: str | None) -> Launcher:
    words = words_of(program or "srun")
    if (version := slurm_version(words[0])) < OLDEST_SLURM:
        raise Refused(
            f"this is Slurm {version[0]}.{version[1]:02}, "
            "and the nodes need 20.11 or later to run beside "
            'your steps; start them with mpirun, by --host-list "$SLURM_JOB_NODELIST"'
        )
    for_command = {}
    if version < SLURM_WITH_ONE_SIDED_OVERLAP:
        say("before Slurm 22.05 your steps need --overlap too, so SLURM_OVERLAP is set for them")
        for_command["SLURM_OVERLAP"] = "1"
    groups = range(int(os.environ.get("SLURM_HET_SIZE", 0)))
    counts = [int(os.environ[f"SLURM_JOB_NUM_NODES{it}"]) for it in suffixes_of_parts()]
    parts = [step_options(hosts) for hosts in counts]
    for group in groups:
        parts[group].insert(0, f"--het-group={group}")
    environment = environment_for_step()
    return Launcher(words, parts, sum(counts), environment, job_memory(), for_command)


def suffixes_of_parts() -> list[str]:
    groups = range(int(os.environ.get("SLURM_HET_SIZE", 0)))
    return [f"_HET_GROUP_{group}" for group in groups] or [""]


def job_memory() -> dict[str, int]:
    """It is empty outside a Slurm job."""
    jobs = (os.environ.get(f"SLURM_JOB_ID{it}") for it in suffixes_of_parts())
    return memory_of([job for job in jobs if job])


def slurm_version(program: str) -> tuple[int, int]:
    found = re.match(r"slurm\S* (\d+)\.(\d+)", output(program, "--version"))
    return (int(found[1]), int(found[2])) if found else SLURM_WITH_ONE_SIDED_OVERLAP


def can_overlap_unasked() -> bool:
    return bool(shutil.which("srun")) and slurm_version("srun") >= SLURM_WITH_ONE_SIDED_OVERLAP


def environment_for_step() -> dict[str, str]:
    return {
        name: value
        for name, value in os.environ.items()
        if not OF_SLURM.match(name) or OF_THE_ALLOCATION.fullmatch(name)
    }


def step_options(hosts: int) -> list[str]:
    words = [f"--nodes={hosts}", f"--ntasks={hosts}", "--ntasks-per-node=1", "--job-name=moorings"]
    # The nodes may use all that the job has, and take none of it from the job's own steps.
    words += ["--overlap", "--whole", "--mem=0", "--cpu-bind=none", "--gres=none", "--mpi=none"]
    # The cluster outlives the loss of a host, so the step must too.
    return [*words, "--kill-on-bad-exit=0", "--wait=0", "--no-kill", "--export=ALL"]


def memory_of(jobs: list[str]) -> dict[str, int]:
    """Slurm's variables say only what was asked for, which may be by the processor or the GPU."""
    memory: dict[str, int] = {}
    for job in jobs:
        try:
            records = output("scontrol", "--details", "--oneliner", "show", "job", job)
        except OSError:
            records = ""
        # The id of an array's last job also stands for all the others.
        record = "".join(it for it in records.splitlines() if it.startswith(f"JobId={job} "))
        if not (shares := re.findall(r" Nodes=(\S+) CPU_IDs=\S* Mem=(\d+)", record)):
            say("scontrol does not say how much memory this job has, so consider giving --memory")
        for hosts, mib in shares:
            # It is 0 where Slurm does not count memory.
            memory |= dict.fromkeys(slurm_names(hosts) if int(mib) else [], int(mib) << 20)
    return memory


def mpirun(program: str | None, lines: Iterable[str], outlasts_warnings: bool) -> Launcher:
    words, names = words_of(program or "mpirun"), host_names(lines)
    version = output(words[0], "--version")
    environment = {it: value for it, value in os.environ.items() if not TIME_LIMITS.fullmatch(it)}
    if "Open MPI" in version or "OpenRTE" in version:
        options = ["--host", ",".join(names), "--map-by", "node", "--bind-to", "none"]
        if outlasts_warnings:
            environment |= shielded_agents()
    else:  # Hydra, of MPICH and its relatives, passes on all variables, and outlasts SIGTERM.
        options = ["-hosts", ",".join(names), "-ppn", "1"]
        # A job binds its ranks, but a node has many threads.
        environment |= {"HYDRA_BINDING": "none", "I_MPI_PIN": "off"}
    for_command = {}
    if "SLURM_JOB_ID" in os.environ:  # Its daemons are then a step, which would hold up the job's.
        environment["SLURM_OVERLAP"] = "1"
        if not can_overlap_unasked():
            for_command["SLURM_OVERLAP"] = "1"
    parts = [[*options, "-n", str(len(names))]]
    return Launcher(words, parts, len(names), environment, job_memory(), for_command)


def shielded_agents() -> dict[str, str]:
    if " " in sys.executable:  # Open MPI splits its agent at blanks.
        if "SLURM_JOB_ID" not in os.environ:  # Nothing else can start the nodes.
            return {}
        raise Refused(
            f"the blank in {sys.executable!r} would make Open MPI end the nodes at the job's "
            "SIGTERM, before the last save; leave out the list of hosts, so that srun starts them"
        )
    shield = f"{sys.executable} -P -m moorings.run.shield"
    return {it: f"{shield} {os.environ.get(it) or daemon}" for it, daemon in LAUNCH_AGENTS.items()}


def variables_naming(node: str) -> dict[str, str]:
    """Whatever else they are told, srun and Open MPI pass on those with their own prefixes."""
    return dict.fromkeys(["MOORINGS_NODE", "SLURM_MOORINGS_NODE", "OMPI_MOORINGS_NODE"], node)


def variables_for_ranks(node: str, command: list[str]) -> dict[str, str]:
    """What makes the srun or mpirun in a job's command tell ranks on other hosts of their node."""
    variables = variables_naming(node)

    def extend(name: str, addition: str, default: str = "", separator: str = ",") -> None:
        variables[name] = separator.join(filter(None, [os.environ.get(name, default), addition]))

    # The rest is for programs that read MOORINGS_NODE themselves.
    for name in "SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV":
        if (exported := os.environ.get(name, "ALL").upper()) == "NONE":
            variables[name] = "MOORINGS_NODE"
        elif exported != "ALL":
            extend(name, "MOORINGS_NODE")
    extend("PMIX_MCA_pmdl_ompi_include_envars", "MOORINGS_NODE", "OMPI_*,OPAL_*")  # Open MPI 5
    # Open MPI 4 has the list and `-x`, and refuses both together. Only a file can add to `-x`.
    if os.environ.get(listed := "OMPI_MCA_mca_base_env_list"):
        extend(listed, "MOORINGS_NODE", separator=os.environ.get(f"{listed}_delimiter", ";"))
    elif not any("mca_base_env_list" in word for word in command):
        extend("OMPI_MCA_mca_base_envar_file_prefix", str(OPEN_MPI_4_FILE))
    return variables


def words_of(program: str) -> list[str]:
    try:
        first, *rest = shlex.split(program)
    except ValueError:
        raise Refused(f"--launcher {program!r} is no command; check its quotes") from None
    return [str(path_as_typed(first)) if first.startswith("~") else first, *rest]


def output(*words: str) -> str:
    return subprocess.run(
        words, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace"
    ).stdout
