"""Calls that are made while the interpreter ends."""

import subprocess
import sys

from support import demand

PROGRAM = """
import moorings, sys

class Model:
    def __init__(self):
        self.worker = moorings.connect(sys.argv[1])
        self.state = self.worker.put(b"sst")

    def __del__(self):
        self.state.drop()
        self.worker.close()
        print("closed")

model = Model()
"""


def test_a_finalizer_can_drop_and_close_at_exit(a):
    words = [sys.executable, "-c", PROGRAM, a.address]
    done = subprocess.run(words, capture_output=True, text=True, check=True, timeout=60)
    demand(done.stdout == "closed\n", done.stderr)
