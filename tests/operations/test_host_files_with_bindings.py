"""A list of cores in a host file is no list of hosts."""

import subprocess
import tempfile
from pathlib import Path

from support import MOORINGS, demand


def scene(control=False):
    # Grid Engine's file, and MPICH's.
    for line in "{0} 2 all.q@{0} 0,0:0,1\n", "{0}:2 binding=user:0,2\n":
        line = line.rpartition(" ")[0] + "\n" if control else line
        with tempfile.TemporaryDirectory() as folder:
            mpirun, asked, hosts = (Path(folder, name) for name in ("mpirun", "asked", "hosts"))
            mpirun.write_text(f'#!/bin/sh\n[ "$1" = --version ] || echo "$2" >{asked}\nexit 1\n')
            mpirun.chmod(0o755)
            hosts.write_text(line.format("ebb") + line.format("flood"))
            options = f"--hostfile={hosts}", f"--launcher={mpirun}", "--interface=lo"
            subprocess.run([MOORINGS, "run", *options, "true"], capture_output=True, timeout=60)
            if (started := asked.read_text().strip()) != "ebb,flood":
                return f"{hosts.read_text()!r} starts nodes on {started!r}"
    return None


def test_the_cores_in_a_host_file_are_not_taken_for_hosts():
    wrong = scene()
    demand(not wrong, wrong)
