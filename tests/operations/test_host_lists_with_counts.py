"""Hosts with counts on one line are all read or refused."""

import subprocess
import tempfile
from pathlib import Path

from support import MOORINGS, demand


def scene(control=False):
    for entries in ["ebb slots=2", "flood slots=2"], ["ebb 4", "flood 4"]:
        hosts = ("," if control else " ").join(entries)
        with tempfile.TemporaryDirectory() as folder:
            mpirun, asked = Path(folder, "mpirun"), Path(folder, "asked")
            mpirun.write_text(f'#!/bin/sh\n[ "$1" = --version ] || echo "$2" >{asked}\nexit 1\n')
            mpirun.chmod(0o755)
            words = [
                MOORINGS,
                "run",
                f"--host-list={hosts}",
                f"--launcher={mpirun}",
                "--interface=lo",
                "true",
            ]
            done = subprocess.run(words, capture_output=True, text=True, timeout=60)
            if not asked.exists():
                assert "host" in done.stderr, done.stderr
            elif (started := asked.read_text().strip()) != "ebb,flood":
                return f"{hosts!r} starts nodes on {started!r}"
    return None


def test_hosts_with_counts_on_one_line_are_all_read_or_refused():

    wrong = scene()
    demand(not wrong, wrong)
