"""The nodes outlast a signal to all of a job's steps, so a command that ends well is saved."""

import shlex
import sys

import pytest

from support import demand

from .test_warnings_in_chained_jobs import unless_saved

MODEL = """
import signal, time, moorings
for warning in signal.SIGINT, signal.SIGTERM:
    signal.signal(warning, signal.default_int_handler)
worker = moorings.connect()
worker.publish("sst", worker.put(bytes(1 << 20)))
try:
    print("run 1", flush=True)
    time.sleep(240)
except KeyboardInterrupt:
    print("the model ends with 0")
"""


def scene(control=False):
    run = f"-- srun -N1 -n1 {sys.executable} -c {shlex.quote(MODEL)}"
    said = unless_saved(run, "TERM" if control else "INT")
    assert not said or "the model ends with 0" in said, said
    return said


@pytest.mark.slow
def test_a_job_that_ends_well_after_a_sigint_to_its_steps_is_saved():
    wrong = scene()
    demand(not wrong, wrong)
