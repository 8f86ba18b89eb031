"""Jobs of `moorings run --checkpoint`, each of which adds a day to a run."""

import contextlib
import os
import signal
import subprocess
import sys

import psutil

import moorings
from support import MOORINGS, eventually
from support.toolchain import PROGRAMS

MODEL = PROGRAMS / "one_more_day.py"


class Job(subprocess.Popen):
    """Its command publishes the next day, and exits with 0 when its input ends."""

    def __init__(
        self, folder, output, *options, tiles=(6, 1 << 15), before=(), cwd=None, program=MOORINGS
    ):
        words = [*before, program, "run", "--memory=64MiB", f"--checkpoint={folder}"]
        words += [*(options or ["--hosts=2"]), sys.executable, MODEL, *map(str, tiles)]
        self.output, pipe = output, subprocess.PIPE
        with output.open("w") as errors:
            super().__init__(words, stdin=pipe, stdout=pipe, stderr=errors, text=True, cwd=cwd)
        self.day = int(self.stdout.readline() or 0)

    def said(self):
        return self.output.read_text()

    def family(self):
        return psutil.Process(self.pid).children(recursive=True)

    def node(self, number):
        return next(it for it in self.family() if f"node-{number}.sock" in " ".join(it.cmdline()))

    def end(self, code=0):
        self.stdin.close()
        assert self.wait(200) == code, self.said()

    def end_until_it_says(self, text):
        self.stdin.close()
        eventually(lambda: text in self.said() or self.poll() is not None, 60, self.said)


def at_terminal(descriptor):
    """Words before a command, by which Ctrl-C at that terminal reaches it."""
    takes_it = f'exec 9<{os.ttyname(descriptor)}; exec "$@"'
    return ["env", "--default-signal=INT", "setsid", "sh", "-c", takes_it, "sh"]


def saved_day(folder):
    with moorings.LocalCluster(2, memory="256MiB") as cluster:
        with moorings.connect(cluster.nodes[0].address) as worker:
            worker.load(folder)
            day, tiles = worker.lookup("ocean")
            assert all((tile.fetch() == day).all() for tile in tiles)
            return day


class SteeredJob(subprocess.Popen):
    """Its model outlasts warnings, and publishes a day when it is asked to."""

    def __init__(self, folder, script=None, *, hosts=2, before=(), **variables):
        words = [*before, MOORINGS, "run", "--memory=64MiB", f"--checkpoint={folder}"]
        words += [f"--hosts={hosts}", "--", *(["bash", "-c", script, "-"] if script else [])]
        self.output, pipe = folder.parent.with_name(f"said-{os.urandom(4).hex()}"), subprocess.PIPE
        with self.output.open("w") as errors:
            super().__init__(
                [*words, sys.executable, PROGRAMS / "days_on_request.py"],
                stdin=pipe,
                stdout=pipe,
                stderr=errors,
                text=True,
                env=os.environ | variables,
                start_new_session=True,
            )
        assert self.stdout.readline() == "ready\n", self.said()

    said, family, node, end = Job.said, Job.family, Job.node, Job.end

    def __exit__(self, *error):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, signal.SIGKILL)
        super().__exit__(*error)

    def publish(self, day):
        print(day, file=self.stdin, flush=True)
        assert (line := self.stdout.readline()) == f"{day}\n", line + self.said()

    def warn(self, number=signal.SIGTERM, send=os.kill):
        send(self.pid, number)
        assert self.stdout.readline() == f"{number.name}\n"

    def await_saying(self, text, times=1):
        eventually(lambda: self.said().count(text) >= times, 60, self.said)
