"""Starts one of Open MPI's daemons with warnings blocked, since it ends every node if it loses one.

A batch system sends those to all of a job's processes, when a save has yet to be made.
Started by mpirun as `python -m moorings.run.shield DAEMON ...`.
"""

import os
import signal
import sys

from .signals import WARNINGS

if __name__ == "__main__":
    for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored_by_python, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_BLOCK, WARNINGS)
    os.execvp(sys.argv[1], sys.argv[1:])
