"""A checkpoint's directory as the earlier release left it, with two saves of version 1."""

import subprocess
import sys
import zlib

import pytest

from support import MOORINGS, WrongAnswer, demand

MODEL = """
import moorings
with moorings.connect() as worker:
    day = max(map(int, worker.published()), default=0)
    worker.publish(str(day + 1), b"sst")
    worker.unpublish(str(day))
"""


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3567")
def test_an_upgraded_run_keeps_only_two_saves(tmp_path):
    def run_two_jobs():
        words = [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={tmp_path}"]
        for _ in range(2):
            subprocess.run([*words, sys.executable, "-c", MODEL], check=True)

    run_two_jobs()
    for manifest in tmp_path.glob("*/manifest.json"):
        _first, _lineage, rest = manifest.read_bytes().split(b"\n", 2)
        line = b'{"format": "moorings-save", "version": 1, "crc32": %d,\n' % zlib.crc32(rest)
        manifest.write_bytes(line + rest)
    run_two_jobs()
    saves = sorted(tmp_path.glob("save-*"))
    demand(len(saves) == 2, saves)
