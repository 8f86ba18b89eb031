"""Tells a job's supervisors to stop, if the launcher ends without having done so.

A supervisor can't tell a dead launcher from a firewall that refuses its calls, so it waits for an
order. This process shares the launcher's port, and gives that order once the launcher is gone.

Started as `python -m moorings.run.undertaker LISTENER PID`, where PID is srun or mpirun. Only the
launcher has the other end of its standard input, whose last line is the key that the supervisors
now call with.
"""

import contextlib
import os
import signal
import socket
import sys
import time
from pathlib import Path

from .._launch._node_command import in_background
from .channel import STOP, STOP_SECONDS, Channel


def started_at(pid: int) -> str | None:
    """None once the process has ended. It tells the process from a later one with its id."""
    with contextlib.suppress(OSError):
        state, *fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        return None if state == "Z" else fields[18]
    return None


def dismiss(channel: Channel) -> None:
    with channel.stream, contextlib.suppress(OSError):
        channel.shake_hands()
        channel.send(STOP)
        while True:  # To hang up on something unread would reset the connection, order and all.
            channel.receive()


def main(descriptor: str, supervisors: str) -> None:
    listener, pid = socket.socket(fileno=int(descriptor)), int(supervisors)
    birth = started_at(pid)
    key = sys.stdin.read().strip().rpartition("\n")[2]
    listener.settimeout(0.1)
    for harder in (signal.SIGTERM, signal.SIGKILL):
        deadline = time.monotonic() + STOP_SECONDS
        while time.monotonic() < deadline:
            if not birth or started_at(pid) != birth:
                return
            with contextlib.suppress(OSError):
                in_background(dismiss, Channel(listener.accept()[0], key, accepted=True))
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, harder)


if __name__ == "__main__":
    main(*sys.argv[1:])
