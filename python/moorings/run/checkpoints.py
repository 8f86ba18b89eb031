"""`--checkpoint`. The native command does the work, and prints what it did or why it failed."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from .._node_command import executable
from ..errors import NotSaved, Refused

WARNED = "warned"


def note_warning(beside_node: Path) -> None:
    """Without `B:`, Slurm's --signal goes only to a job's steps, of which the nodes are one."""
    with contextlib.suppress(OSError):
        (beside_node / WARNED).touch()


def was_node_warned(node: str) -> bool:
    return Path(node).with_name(WARNED).exists()


def load(folder: str, node: str) -> None:
    if not os.path.exists(node):
        raise Refused("--checkpoint needs a node on this host; run it on one of the job's hosts")
    if not succeeds("load", folder, node):
        raise Refused(f"could not use the checkpoint {folder}, so the command was not run")


def save(folder: str, node: str) -> None:
    # Only Ctrl-C stops it. After a SIGTERM, a batch system leaves time in which it may finish.
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGINT})
    if not succeeds("save", folder, node):
        raise NotSaved(f"the command has ended, but its names were not saved to {folder}")


def succeeds(verb: str, folder: str, node: str) -> bool:
    words = [executable(), verb, "--as-checkpoint", f"--node={node}", "--", folder]
    return subprocess.run(words, stdin=subprocess.DEVNULL, stdout=sys.stderr).returncode == 0
