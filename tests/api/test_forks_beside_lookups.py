"""Bug 3722: a fork beside a lookups import hangs."""

import subprocess
import sys
import tempfile
from pathlib import Path

from support import demand

MODEL = """
import dataclasses, time
time.sleep(1)  # As if it imported a large library.
@dataclasses.dataclass
class Settings:
    step: int
"""
PUBLISH = """
import sys, model, moorings
moorings.connect(sys.argv[1]).publish("settings", model.Settings(600))
"""
FORK = """
import os, signal, sys, threading, time, moorings, numpy
thread = threading.Thread(target=moorings.connect(sys.argv[1]).lookup, args=["settings"])
thread.start()
while "model" not in sys.modules:
    time.sleep(0.01)
if sys.argv[2] == "True":
    thread.join()
if not (child := os.fork()):
    signal.alarm(5)
    os._exit(moorings.connect(sys.argv[1]).lookup("settings").step != 600)
print(os.waitpid(child, 0)[1])
"""


def scene(cluster, a, b, control=False):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "model.py").write_text(MODEL)
        for source in PUBLISH, FORK:
            words = [sys.executable, "-c", source, cluster.nodes[0].address, str(control)]
            status = subprocess.check_output(words, cwd=directory, timeout=60)
    assert int(status) in (0, 14)
    return int(status) and "the child hung"


def test_a_child_that_is_forked_beside_a_lookup_can_look_up(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
