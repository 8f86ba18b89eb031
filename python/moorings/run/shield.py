"""Starts one of Open MPI's daemons with SIGTERM blocked, since it ends every node if it loses one.

Slurm sends that signal to all of a job's processes at its time limit, when a save may be under way.
SIGHUP, SIGINT, SIGUSR1 and SIGUSR2 are blocked too, since they may be its warning.
Started by mpirun as `python -m moorings.run.shield DAEMON ...`.
"""

import os
import signal
import sys

if __name__ == "__main__":
    for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored_by_python, signal.SIG_DFL)
    warnings = signal.SIGHUP, signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM, *warnings})
    os.execvp(sys.argv[1], sys.argv[1:])
