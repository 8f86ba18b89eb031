"""A job that only looks at the checkpoint of a running model."""

import subprocess
import sys

from support import MOORINGS, demand
from support.toolchain import PROGRAMS


def job(folder):
    return [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}", "--"]


def test_a_job_that_changes_nothing_is_no_rival(a, tmp_path):
    folder = tmp_path / "saves"
    model = [*job(folder), sys.executable, PROGRAMS / "one_more_day.py", "1", "1"]
    subprocess.run(model, input=b"", check=True)
    with subprocess.Popen(model, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as running:
        assert int(running.stdout.readline()) == 2
        subprocess.run([*job(folder), "true"], check=True)
    a.load(folder)
    demand(a.lookup("ocean")[0] == 2, f"day 1, and the model's job gave {running.returncode}")
