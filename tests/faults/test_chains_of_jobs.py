"""Jobs follow one another in one directory, and each meets a fault at about the time of its save.

After each, the directory must load, the run must not have gone back, and a job whose values
survived must have saved them. The disk has room for only two saves and one that is set aside.
"""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from support import MOORINGS, eventually
from support.checkpointed_jobs import Job, saved_day
from support.network import isolated, shell

TILES = (64, 1 << 15)
SAVE_MIB = 16


def tell(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Chain:
    def __init__(self, seed, tmp_path):
        self.random, self.tmp_path, self.day = random.Random(seed), tmp_path, 0
        self.disk = tmp_path / "disk"
        self.disk.mkdir()
        shell(f"mount -t tmpfs -o size={SAVE_MIB * 7 // 2}M none {self.disk}")
        self.folder = self.disk / "saves"

    def start(self):
        output = self.tmp_path / f"said-{self.random.random()}"
        job = Job(self.folder, output, "--hosts=3", tiles=TILES)
        assert job.day == self.day + 1, job.said()
        return job

    def add_job(self, fault):
        self.job = job = self.start()
        self.node = job.node(self.random.randrange(3))
        self.socket = next(it for it in self.node.cmdline() if it.endswith(".sock"))
        self.everyone = [psutil.Process(job.pid), *job.family()]
        fault(self)
        if fault is Chain.kill_the_job:
            job.wait()
            assert (day := saved_day(self.folder)) in (self.day, job.day)
            assert job.returncode or day == job.day
            self.day = day
        elif fault is Chain.be_overtaken:
            job.end(125)
            (aside,) = self.folder.glob("aside-*")
            assert (saved_day(aside), saved_day(self.folder)) == (job.day, self.day)
            shutil.rmtree(aside)
        else:
            assert job.wait(200) in (0, 128 + signal.SIGUSR1), job.said()
            self.day += 1
            assert saved_day(self.folder) == self.day, job.said()
        job.stdout.close()

    def approach_the_save(self):
        self.job.stdin.close()
        time.sleep(self.random.uniform(0, 0.08))

    def warn(self):
        self.approach_the_save()
        tell(self.everyone, signal.SIGUSR1)

    def terminate_all(self):
        tell(self.everyone, signal.SIGTERM)
        assert self.job.stdout.readline() == "SIGTERM\n"
        self.approach_the_save()

    def kill_a_node(self):
        self.approach_the_save()
        tell([self.node], signal.SIGKILL)

    def kill_the_job(self):
        self.approach_the_save()
        self.job.kill()
        # Its save can outlive it, but not its nodes.
        eventually(lambda: not os.path.exists(self.socket), 60)
        with open(self.folder / "moorings.lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)

    def kill_the_writers(self):
        self.job.stdin.close()
        until = time.monotonic() + self.random.uniform(0.1, 1)
        while time.monotonic() < until:
            with contextlib.suppress(psutil.NoSuchProcess):
                tell(set(self.job.family()) - set(self.everyone), signal.SIGKILL)

    def pause(self):
        self.approach_the_save()
        tell(some := self.random.choice([[self.node], self.everyone]), signal.SIGSTOP)
        time.sleep(self.random.uniform(0, 2))
        tell(some, signal.SIGCONT)

    def fill_the_disk(self):
        self.approach_the_save()
        until = time.monotonic() + self.random.uniform(0.1, 1)
        with open(self.disk / "filler", "wb", buffering=0) as filler:
            while time.monotonic() < until:
                with contextlib.suppress(OSError):
                    filler.write(bytes(1 << 20))
            filler.truncate(0)

    def save_meanwhile(self):
        with subprocess.Popen([MOORINGS, "save", f"--node={self.socket}", self.folder]):
            self.approach_the_save()

    def be_overtaken(self):
        tell(self.everyone, signal.SIGSTOP)
        for _ in range(2):
            with self.start() as successor:
                successor.end()
            self.day += 1
        tell(self.everyone, signal.SIGCONT)


FAULTS = [
    Chain.warn,
    Chain.terminate_all,
    Chain.kill_a_node,
    Chain.kill_the_job,
    Chain.kill_the_writers,
    Chain.pause,
    Chain.fill_the_disk,
    Chain.save_meanwhile,
    Chain.be_overtaken,
]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
@isolated
def test_a_run_never_goes_back_and_every_job_that_survives_is_saved(seed, tmp_path):
    chain = Chain(seed, tmp_path)
    chain.add_job(Chain.approach_the_save)
    for fault in chain.random.sample(2 * FAULTS, 2 * len(FAULTS)):
        print("day", chain.day, fault.__name__, flush=True)
        chain.add_job(fault)
