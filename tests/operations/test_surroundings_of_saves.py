"""Saves whose disk is away or has no locks, and one whose installation changes under it."""

import os
import subprocess
import sys
import venv
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import MOORINGS, demand, eventually
from support.faults import paused
from support.toolchain import need

PUBLISH = "import os, moorings; moorings.connect().publish('day', 10)\n"


def job(saves, program, python=sys.executable):
    run = [python, "-m", "moorings.run", "--memory=64MiB", f"--checkpoint={saves}"]
    return [*run, "--hosts=1", "--", sys.executable, "-c", program]


def test_a_link_that_leads_nowhere_does_not_pass_for_having_no_save(a, tmp_path):
    (saves := tmp_path / "saves").symlink_to(tmp_path / "unmounted" / "ocean")
    with pytest.raises((moorings.Refused, moorings.Unavailable)):
        a.load(saves)


@pytest.mark.slow
def test_with_no_locks_a_job_that_starts_spares_a_save_under_way(tmp_path):
    need("strace")
    saves, ended = tmp_path / "saves", tmp_path / "ended"
    disk = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=flock,fsync"]
    disk.append("-einject=flock:error=ENOSYS")
    slow = [*disk, "-einject=fsync:delay_enter=1s"]
    saves.mkdir()
    with subprocess.Popen([*slow, *job(saves, f"{PUBLISH}open({str(ended)!r}, 'w')")]) as first:
        eventually(lambda: ended.exists() and any(saves.glob("partial-*")), 30)
        # Its next sync waits for strace.
        with paused(first.pid):
            subprocess.run([*disk, *job(saves, "raise SystemExit(1)")], timeout=60)
    demand(any(saves.glob("save-*")), f"the first job exited with {first.returncode}, unsaved")


def test_a_job_is_saved_though_its_command_was_uninstalled(tmp_path):
    saves, commands = tmp_path / "saves", tmp_path / "env" / "bin"
    venv.create(commands.parent, symlinks=True)
    (commands / "moorings").symlink_to(MOORINGS)
    packages = os.pathsep.join(str(Path(it.__file__).parents[1]) for it in (moorings, np))
    words = job(saves, f"{PUBLISH}os.remove({str(commands / 'moorings')!r})", commands / "python")
    environment = os.environ | {"PYTHONPATH": packages, "PATH": os.defpath}
    code = subprocess.run(words, env=environment, timeout=60).returncode
    assert not (commands / "moorings").exists()
    demand(any(saves.glob("save-*")), f"the job exited with {code}, unsaved")
