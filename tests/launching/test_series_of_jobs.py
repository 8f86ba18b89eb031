"""A run of an MPI model, in jobs that a real Slurm ends in many ways.

No job that is warned or ended loses a step that it had published, a crash takes the run back to the
save before, and the output has every step. For a longer series, run this file with a seed and a
number of jobs, as root, and with `tests` in PYTHONPATH.
"""

import contextlib
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

from launching.test_slurm import UNSHARE
from support import MOORINGS, ROOT, all_processes, eventually, leave_out, slurm
from support.network import shell
from support.slurm import output
from support.toolchain import MPI_SETTINGS, PROGRAMS, need

# LSF leaves no more, and Slurm usually three times as much.
KILL_WAIT_SECONDS = 10
MODEL = f"{sys.executable} {PROGRAMS}/model_with_a_reader.py"
COMMANDS = {
    "srun": "srun -K --mpi=pmix -N2 -n2 {}",
    "mpirun": "mpirun --map-by node -n 2 {}",
    "script": "bash -c 'srun -K --mpi=pmix -N2 -n2 {}; code=$?; echo has ended; exit $code'",
}
ENDINGS = ["warning", "warning to the steps", "scancel", "requeue", "crash"] * 2 + ["time limit"]
HANDLERS = ["none", "raises", "publishes", "hangs"]
LOSSES = [None, None, "before", "during"]
SETTINGS = MPI_SETTINGS | {
    "SLURM_PMIX_TMPDIR": "/run/local",
    "PMIX_MCA_gds": "hash",
    "OMPI_MCA_btl": "tcp,self",
    "OMPI_MCA_oob_tcp_if_include": "eth0",
    "OMPI_MCA_orte_tmpdir_base": "/run/local",
}


class Scene(NamedTuple):
    command: str
    handler: str
    ending: str
    loss: str | None = None
    """When the second host falls silent: before the save, or during it."""
    hosts: int = 3


SHORT_SERIES = [
    Scene("script", "publishes", "warning"),
    Scene("mpirun", "none", "crash"),
    Scene("srun", "hangs", "scancel"),
]


class Run:
    def __init__(self, folder, is_hurried):
        self.is_hurried = is_hurried
        slurm.CONFIGURATION["KillWait"] = 30 if is_hurried else KILL_WAIT_SECONDS
        slurm.Slurm(folder)
        os.chdir(folder)
        os.environ |= SETTINGS
        Path("steps").touch()
        # The next job must begin at one of these.
        self.next_steps = {0}

    def notes(self):
        return [
            (it.split()[0], int(it.split()[1])) for it in Path("steps").read_text().splitlines()
        ]

    def start(self, scene, last):
        before, run = len(self.notes()), f"{MOORINGS} run --directory=/run/local --memory=64MiB"
        command = COMMANDS[scene.command].format(f"{MODEL} {scene.handler} {last}")
        options = "--parsable", f"--nodelist=c[1-{scene.hosts}]", "--output=said"
        script = f"exec {run} --checkpoint=saves -- {command}"
        job = output("sbatch", *options, "--open-mode=truncate", f"--wrap={script}")
        eventually(lambda: len(self.notes()) > before + 3, 120, self.said)
        _, began = self.notes()[before]
        assert began in self.next_steps, f"it began at {began}, and not at {self.next_steps}"
        return job, began

    def said(self):
        return Path("said").read_text()

    def add_job(self, scene, delay_seconds=0):
        job, began = self.start(scene, 10**6)
        time.sleep(delay_seconds)
        if scene.loss == "before":
            cut_off_second_host()
        end(job, scene.ending)
        ended_at, is_cut, is_cancelled = time.monotonic(), scene.loss == "before", False
        while is_launcher_running():
            if scene.loss and not is_cut and any(Path("saves").glob("partial-*")):
                is_cut = cut_off_second_host()
            # The time limit follows a warning.
            is_late = time.monotonic() > ended_at + (60 if self.is_hurried else 5)
            if is_late and "warning" in scene.ending and not is_cancelled:
                is_cancelled = not output("scancel", job)
            if self.is_hurried and "saved" in self.said().partition("saved meanwhile")[2]:
                kill_all("moorings.run", "hangs")  # As Slurm would, 25 s later.
            assert time.monotonic() < ended_at + 200, self.said()
            time.sleep(0.005)
        if is_cut:
            shell("ip netns exec h1 nft delete table inet cut")
        output("scancel", job)
        eventually(lambda: not output("squeue", "--noheader"), 200, self.said)
        Path("crash").unlink(missing_ok=True)
        # A publish may have taken effect without returning.
        _, last = self.notes()[-1]
        self.next_steps = {began} if scene.ending == "crash" else {last, last + 1}
        print(f"{scene}: steps {began} to {last}\n{self.said()}", flush=True)

    def finish(self):
        last = max(step for _, step in self.notes()) + 5
        self.start(Scene("srun", "none", "exit"), last)
        eventually(lambda: not output("squeue", "--noheader"), 120, self.said)
        written = set(Path("output").read_text().splitlines())
        assert written == {f"{step} True" for step in range(1, last + 1)}


def end(job, ending):
    if ending == "crash":
        return Path("crash").touch()
    output(
        *{
            "warning": ["scancel", "--batch", "--signal=USR1", job],
            "warning to the steps": ["scancel", "--signal=USR1", job],
            "scancel": ["scancel", job],
            "requeue": ["scontrol", "requeue", job],
            "time limit": ["scontrol", "update", f"JobId={job}", "EndTime=now+1seconds"],
        }[ending]
    )


def cut_off_second_host():
    """Only Slurm's own daemons still reach it, so that the next job need not wait."""
    shell("""
        cut="ip netns exec h1 nft add"
        $cut table inet cut
        $cut chain inet cut in '{ type filter hook input priority 0; }'
        $cut chain inet cut out '{ type filter hook output priority 0; }'
        $cut rule inet cut in iif eth0 ip saddr 10.9.0.1-10.9.0.3 drop
        $cut rule inet cut out oif eth0 ip daddr 10.9.0.1-10.9.0.3 drop
    """)
    return True


def kill_all(*words):
    """Those with one of these arguments. Only the test's own processes are in its namespace."""
    for process in all_processes("cmdline"):
        with contextlib.suppress(psutil.NoSuchProcess):
            if set(words) & set(process.info["cmdline"] or []):
                process.kill()


def is_launcher_running():
    return any("moorings.run" in (it.info["cmdline"] or []) for it in all_processes("cmdline"))


def series(seed, count):
    draw = random.Random(seed)
    for _ in range(count):
        command, handler, ending = map(draw.choice, (list(COMMANDS), HANDLERS, ENDINGS))
        # A job that loses a host before it is ended may as well have crashed.
        loss = None if ending in ("crash", "time limit") else draw.choice(LOSSES)
        yield Scene(command, handler, ending, loss, draw.choice([2, 3])), draw.random()


def in_namespaces(folder, *arguments):
    ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
    words = [*UNSHARE, sys.executable, __file__, "inside", folder, *arguments]
    return subprocess.run(words, env=ours | {"PYTHONPATH": str(ROOT / "tests")}).returncode


@pytest.mark.slow
def test_a_run_goes_on_from_a_warned_a_crashed_and_a_cancelled_job(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:/usr/sbin:/sbin")
    need("ip", "mpirun", "munged", "sbatch", "slurmctld", "slurmd")
    if subprocess.run([*UNSHARE, "true"]).returncode:
        leave_out("needs root")
    assert in_namespaces(tmp_path) == 0


def main(folder, *seed_and_count):
    if child := os.fork():  # Slurm would wait for any orphan that nobody reaps.
        while (ended := os.wait())[0] != child:
            pass
        sys.exit(bool(ended[1]))
    run = Run(Path(folder), is_hurried=not seed_and_count)
    short = [(it, 0) for it in SHORT_SERIES]
    for scene, delay_seconds in series(*map(int, seed_and_count)) if seed_and_count else short:
        run.add_job(scene, delay_seconds)
    run.finish()
    print("the run is right")


if __name__ == "__main__":
    if sys.argv[1] == "inside":
        assert os.getpid() == 1, "this changes the host's name and network"
        main(*sys.argv[2:])
    else:
        with tempfile.TemporaryDirectory() as top:
            sys.exit(in_namespaces(top, *sys.argv[1:]))
