"""Ctrl-C reaches all of a command's own group."""

import os
import pty
import subprocess
import sys
import time

from support import MOORINGS, demand


def scene(control=False):
    source = f"import os; {control} or os.setpgrp(); os.system('echo; exec sleep 9')"
    words = [
        "setsid",
        "--ctty",
        "env",
        "--default-signal=INT",
        MOORINGS,
        "run",
        "--hosts=2",
        "--memory=32MiB",
    ]
    ours, theirs = pty.openpty()
    try:
        with subprocess.Popen(
            [*words, sys.executable, "-c", source], stdin=theirs, stdout=subprocess.PIPE
        ) as job:
            assert job.stdout.readline()
            began = time.monotonic()
            os.write(ours, b"\x03")
    finally:
        os.close(ours)
        os.close(theirs)
    return "the job ran to its end" if time.monotonic() - began > 7 else None


def test_ctrl_c_reaches_all_of_a_commands_own_group():

    wrong = scene()
    demand(not wrong, wrong)
