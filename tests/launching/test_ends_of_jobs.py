"""A job that its batch system warns or ends is saved, whichever signal that uses."""

import contextlib
import os
import pty
import select
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pytest

from launching.test_run import HOSTS, launched, python
from launching.test_run import hosts as hosts
from launching.test_slurm import UNSHARE
from support import MOORINGS, ROOT, all_processes, demand, eventually, leave_out
from support.checkpointed_jobs import at_terminal, saved_day
from support.toolchain import PROGRAMS, need

MODEL = """
    import os, signal, sys, time, moorings, numpy
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGURG, lambda *_: sys.exit(99))
    worker = moorings.connect()
    worker.publish("ocean", (7, [worker.put(numpy.full(1 << 17, 7))]))
    print(os.getpid(), flush=True)
    while True:
        time.sleep(0.02)
"""
SEQUENCES = {
    "LSF's run limit": ["USR2", "INT", "TERM"],
    "LSF's limit on CPU time": ["XCPU", "INT", "TERM"],
    "LSF's limit on swap": ["QUIT", "INT", "TERM"],
    "LSF's bkill": ["INT", "TERM"],
    "LSF's -wa URG": ["URG"],
    "PBS's qdel": ["TERM"],
    "Flux's time limit": ["ALRM"],
    "a closed terminal": ["HUP"],
    "Slurm's --signal=34": ["RTMIN"],
}


@contextlib.contextmanager
def job(folder, *words, **options):
    """Gives the launcher and the model."""
    with launched("--memory=64MiB", f"--checkpoint={folder}", *words, **options) as launcher:
        assert (pid := launcher.stdout.readline()), launcher.stderr.read()
        yield launcher, psutil.Process(int(pid))


def signal_all(find, names):
    """The later signals come during the save."""
    for name in names:
        for process in find():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.Signals[f"SIG{name}"])
        time.sleep(0.03)


def family(launcher):
    return [*(top := psutil.Process(launcher.pid)).children(recursive=True), top]


@pytest.mark.parametrize("sequence", SEQUENCES)
def test_signals_to_every_process_end_in_a_save(tmp_path, sequence):
    with job(tmp_path / "saves", "--hosts=2", *python(MODEL), cwd=tmp_path) as (launcher, _):
        signal_all(lambda: family(launcher), SEQUENCES[sequence])
        said = launcher.communicate(timeout=60)[1]
    assert "saved 1 name" in said and saved_day(tmp_path / "saves") == 7, said


def test_so_do_they_on_hosts_that_mpirun_has_reached(tmp_path, hosts):
    base, folder = hosts[-1].parent, tmp_path / "saves"
    # The last of the hosts is this one.
    where = ["--host-list", f"{HOSTS[0]},{HOSTS[1]},localhost", *hosts[2:]]

    def everyone():
        """What mpirun starts on other hosts is no descendant of it."""
        folders = {str(base / host) for host in HOSTS}
        found = all_processes("environ")
        remote = [it for it in found if (it.info["environ"] or {}).get("TMPDIR") in folders]
        return [*remote, *family(launcher)]

    with job(folder, *where, *python(MODEL), cwd=tmp_path) as (launcher, _):
        signal_all(everyone, ["USR2", "XCPU", "QUIT", "INT", "TERM"])
        said = launcher.communicate(timeout=60)[1]
    assert "has stopped" not in said and saved_day(folder) == 7, said


@pytest.mark.parametrize(
    "number, in_a_script, kept_as",
    [
        (signal.SIGTERM, False, "save-000001"),
        # Intel Fortran exits with the same code when a check fails.
        (signal.SIGXCPU, True, "aside-000001"),
        (signal.SIGSEGV, False, None),
        (signal.SIGKILL, False, None),
        # As from its own watchdog.
        (signal.SIGALRM, False, None),
        (signal.SIGRTMIN, False, None),
        # As srun ends the ranks beside one that has crashed.
        (signal.SIGTERM, True, None),
    ],
)
def test_a_signal_to_the_model_alone_is_saved_unless_it_may_be_a_crash(
    tmp_path, number, in_a_script, kept_as
):
    words = ["sh", "-c", '"$@"; exit $?', "sh"] * in_a_script + python(MODEL)
    with job(tmp_path / "saves", "--hosts=2", *words, cwd=tmp_path) as (launcher, model):
        model.send_signal(number)
        assert launcher.wait(60) == 128 + number
    assert [it.name for it in tmp_path.glob("saves/*-*")] == [kept_as] * bool(kept_as)
    assert not kept_as or saved_day(tmp_path / "saves" / kept_as) == 7


def test_a_stray_sigurg_neither_ends_a_job_nor_has_its_crash_saved(tmp_path):
    words = "--memory=64MiB", "--hosts=2", f"--checkpoint={tmp_path}"
    with launched(
        *words, *python(MODEL.replace("lambda *_: sys.exit(99)", "signal.SIG_DFL"))
    ) as it:
        while not select.select([it.stdout], [], [], 0.005)[0]:
            it.send_signal(signal.SIGURG)
        assert (pid := it.stdout.readline()), it.stderr.read()
        signal_all(lambda: family(it), ["URG"])
        time.sleep(3)
        os.kill(int(pid), signal.SIGKILL)
        assert it.wait(60) == 128 + signal.SIGKILL
    assert not any(tmp_path.glob("save-*"))


def test_ctrl_c_at_a_terminal_saves_nothing(tmp_path):
    keyboard, terminal = pty.openpty()
    words = [*at_terminal(terminal), MOORINGS, "run", f"--checkpoint={tmp_path}", *python(MODEL)]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as launcher:
        assert launcher.stdout.readline()
        os.write(keyboard, b"\x03")
        assert launcher.wait(60) == 128 + signal.SIGINT
    os.close(keyboard)
    os.close(terminal)
    assert not any(tmp_path.glob("save-*"))


def test_a_start_that_hangs_can_be_ended(tmp_path):
    (srun := tmp_path / "srun").write_text(
        f"#!/bin/sh\n[ $1 = --version ] || {{ : >{tmp_path}/begun; exec sleep 3; }}"
    )
    srun.chmod(0o755)
    words = f"--launcher={srun}", f"--checkpoint={tmp_path}/saves", sys.executable
    with launched(*words, env=os.environ | {"SLURM_JOB_NUM_NODES": "2"}) as launcher:
        eventually((tmp_path / "begun").exists)
        launcher.terminate()
        assert launcher.wait(60) == 128 + signal.SIGTERM


# The nodes outlast a signal to all of a job's steps, so a command that ends well is saved.

MODEL_THAT_HEEDS_SIGINT = """
import signal, time, moorings
for warning in signal.SIGINT, signal.SIGTERM:
    signal.signal(warning, signal.default_int_handler)
worker = moorings.connect()
worker.publish("sst", worker.put(bytes(1 << 20)))
try:
    print("run 1", flush=True)
    time.sleep(240)
except KeyboardInterrupt:
    print("the model ends with 0")
"""


def warn_by_sigint(control=False):
    run = f"-- srun -N1 -n1 {sys.executable} -c {shlex.quote(MODEL_THAT_HEEDS_SIGINT)}"
    said = unless_saved(run, "TERM" if control else "INT")
    assert not said or "the model ends with 0" in said, said
    return said


@pytest.mark.slow
def test_a_job_that_ends_well_after_a_sigint_to_its_steps_is_saved():
    wrong = warn_by_sigint()
    demand(not wrong, wrong)


# A job that a rank has submitted hears Slurm's warning, as any other does.

WARNED_JOB = """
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
        words = [*UNSHARE, sys.executable, "-c", WARNED_JOB, folder, submit, warning]
        subprocess.check_call(words, cwd=ROOT / "tests", env=ours | {"MOORINGS_SAVE_PATIENCE": "0"})
        return None if any(Path(folder).glob("saves/save-*")) else Path(folder, "said").read_text()


def warn_a_chained_job(control=False):
    run = f"--hosts=2 -- srun -N1 -n1 {sys.executable} {PROGRAMS}/count_runs.py catch"
    by_a_rank = rf"""sbatch -N2 --wrap "srun sh -c '[ \$SLURM_PROCID != 0 ] || {SUBMIT}'" """
    return unless_saved(run, "USR1", SUBMIT if control else by_a_rank)


@pytest.mark.slow
def test_a_job_that_a_rank_submitted_hears_the_warning():
    wrong = warn_a_chained_job()
    demand(not wrong, wrong)


# Slurm's warning goes to every step, and Open MPI's daemons are one.

OPEN_MPI_5 = ROOT / ".tools" / "open-mpi-5" / "bin"
MODEL_UNDER_OPEN_MPI = """
import signal, time, moorings
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
moorings.connect().publish("day", 1)
print("has begun", flush=True)
signal.sigtimedwait([signal.SIGUSR1], 5)
time.sleep(4)
"""
JOB_UNDER_OPEN_MPI = """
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


def warn_under_open_mpi(control=False):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    ours |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    ours |= {"PATH": f"{OPEN_MPI_5}:{ours['PATH']}", "MOORINGS_SAVE_PATIENCE": "0"}
    run = f"{MOORINGS} run --directory=/run/local --memory=32MiB --checkpoint=saves"
    script = f"exec {run} --host-list=c1,c2 -- srun -N1 -n1 {sys.executable} model.py"
    with tempfile.TemporaryDirectory() as folder:
        words = [
            *UNSHARE,
            sys.executable,
            "-c",
            JOB_UNDER_OPEN_MPI,
            folder,
            script,
            MODEL_UNDER_OPEN_MPI,
        ]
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
    wrong = warn_under_open_mpi()
    demand(not wrong, wrong)
