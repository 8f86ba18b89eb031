"""Jobs of `moorings run --checkpoint`, each of which adds a day to a run."""

import os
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
