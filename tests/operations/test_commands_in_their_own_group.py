"""A job whose command leaves the process group of `moorings run`."""

import os
import pty
import signal
import subprocess

from support import MOORINGS


def test_ctrl_c_reaches_a_command_that_has_its_own_process_group():
    ours, theirs = pty.openpty()
    words = ["setsid", "--ctty", "env", "--default-signal=INT", MOORINGS, "run", "--hosts=1"]
    words += ["timeout", "60", "sh", "-c", "echo; exec sleep 60"]
    with subprocess.Popen(words, stdin=theirs, stdout=subprocess.PIPE) as job:
        try:
            assert job.stdout.readline()
            os.write(ours, b"\x03")
            assert job.wait(8) == 128 + signal.SIGINT
        finally:
            job.terminate()
            os.close(ours)
            os.close(theirs)
