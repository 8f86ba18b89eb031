"""Tells the launcher that this host's node has ended, since its supervisor may have ended with it.

The launcher can't find that out for itself: a host that is cut off hangs up and refuses calls too.

Started by the supervisor as `python -m moorings.run.mourner HOST PORT LISTEN PID DIRECTORY`.
Its input is the node's output, which ends only when the node does.
"""

import contextlib
import os
import select
import shutil
import sys
import time

from .supervisor import ANSWER_SECONDS, REFUSED_SECONDS, SECRET_VARIABLE, UNREACHABLE_SECONDS, call


def main(host: str, port: str, listen: str, supervisor: str, directory: str) -> None:
    mourn(host, port, listen)
    # A supervisor that is killed with its node, as by mpirun, can't remove the secret.
    time.sleep(0.2)
    if os.getppid() != int(supervisor):
        shutil.rmtree(directory, ignore_errors=True)


def mourn(host: str, port: str, listen: str) -> None:
    secret = os.environ.pop(SECRET_VARIABLE)
    # What the node writes is the supervisor's to read.
    poller = select.poll()
    poller.register(sys.stdin, select.POLLHUP)
    poller.poll()
    while True:
        try:
            channel = call((host, int(port)), secret, REFUSED_SECONDS, UNREACHABLE_SECONDS)
        except OSError:
            return
        with channel.stream, contextlib.suppress(OSError):
            channel.stream.settimeout(ANSWER_SECONDS)
            channel.send({"ended": listen})
            channel.receive()
            return
        time.sleep(0.1)


if __name__ == "__main__":
    main(*sys.argv[1:])
