"""A checkpoint's directory as the earlier release left it, with two saves of version 1."""

import subprocess
import sys

from support import MOORINGS
from support.sample_save import turn_into_version_1

MODEL = """
import moorings
with moorings.connect() as worker:
    day = max(map(int, worker.published()), default=0)
    worker.publish(str(day + 1), b"sst")
    worker.unpublish(str(day))
"""


def test_an_upgraded_run_keeps_only_two_saves(tmp_path, a):
    folder = tmp_path / "saves"

    def run_two_jobs():
        words = [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}"]
        for _ in range(2):
            subprocess.run([*words, sys.executable, "-c", MODEL], check=True)

    run_two_jobs()
    for save in folder.glob("save-*"):
        turn_into_version_1(save)
    run_two_jobs()
    assert len(list(folder.glob("save-*"))) == 2
    assert a.load(folder) == ["4"] and a.load(folder / "aside-000001") == ["1"]
