"""A node that dies after the `moorings` command has been replaced under its job."""

import os
import socket
import subprocess
import sys
import time
import venv

import psutil

import moorings
from support import MOORINGS, demand, eventually


def test_a_job_tells_of_a_death_though_its_command_has_been_replaced(tmp_path):
    venv.create(tmp_path, symlinks=True)
    (command := tmp_path / "bin/moorings").symlink_to(MOORINGS)
    words = [tmp_path / "bin/python", "-m", "moorings.run", "--hosts=2", "--expel-after=3"]
    words += ["--memory=64MiB", "sh", "-c", "echo $MOORINGS_NODES; cat"]
    variables, pipe = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, subprocess.PIPE
    with subprocess.Popen(words, env=variables, stdin=pipe, stdout=pipe, text=True) as job:
        stays, dies = job.stdout.readline().strip().split(os.pathsep)
        command.unlink()
        command.symlink_to("/bin/false")  # The nodes would refuse another release's.
        with moorings.connect(stays) as worker, socket.socket(socket.AF_UNIX) as probe:
            worker.publish("day", 1)
            probe.connect(dies)
            psutil.Process(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)).kill()
            eventually(lambda: len(worker.stats()["hosts"]) == 1)
            time.sleep(6)
            demand(not (absent := worker.stats()["absent"]), absent)
