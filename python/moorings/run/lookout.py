"""Hears Slurm's warning for nodes that are not one of its steps.

Without `B:`, --signal goes only to a job's steps. So this is a step, which does nothing else.
"""

import contextlib
import os
import select
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .._launch._node_command import START_SECONDS
from . import launchers
from .channel import STOP_SECONDS, say
from .checkpoints import WARNED
from .signals import WARNINGS

# It ends with its input, and so with the launcher.
SCRIPT = f"""trap ': >"$0"' {" ".join(map(str, sorted(WARNINGS)))}; echo; read _; exit 0"""


@contextlib.contextmanager
def listening_for_warning(node: str) -> Iterator[None]:
    """Afterwards there is a mark beside the node, if a warning has come."""
    host = os.environ.get("SLURMD_NODENAME")
    is_a_step = "SLURM_STEP_ID" in os.environ and not launchers.is_in_batch_script()
    # A step hears for itself, and under an older Slurm one more would hold up the job's own.
    if not host or is_a_step or not launchers.can_overlap_unasked():
        yield
        return
    words = ["srun", *launchers.step_options(1), f"--nodelist={host}", "--quiet", "--chdir=/"]
    with subprocess.Popen(
        [*words, "/bin/sh", "-c", SCRIPT, Path(node).with_name(WARNED)],
        env=launchers.environment_for_step(),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as step:
        try:
            assert step.stdout
            if not (select.select([step.stdout], [], [], START_SECONDS)[0] and step.stdout.read(1)):
                say("could not start a step to hear Slurm's warning, so give --signal a `B:`")
            yield
            with contextlib.suppress(subprocess.TimeoutExpired):
                step.communicate(timeout=STOP_SECONDS)
        finally:
            step.kill()
