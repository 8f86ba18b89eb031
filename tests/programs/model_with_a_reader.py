"""An MPI model that writes and publishes each step, beside a reader that is slower than it.

Its arguments are what it does when it is warned, and its last step. It notes in the file `steps`
where it began and what it has published, and crashes once there is a file `crash`.
"""

import os
import signal
import subprocess
import sys
import time

import numpy as np

import moorings

LENGTH = 20_000


def note(file, line):
    with open(file, "a") as log:
        log.write(f"{line}\n")


def read():
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)  # But it dies of a SIGTERM.
    for item in moorings.connect(name="output", replace=True).reader("ocean", cursor="output"):
        with item:
            time.sleep(0.1)
            note("output", f"{item.step} {(item.body['temp'][:] == item.step).all()}")


def run(handler, last):
    import moorings.mpi

    warnings = []
    handlers = {
        "none": signal.SIG_DFL,
        "raises": lambda *_: sys.exit("warned"),
        "publishes": lambda *_: warnings.append(True),
        "hangs": lambda *_: time.sleep(3600),
    }
    team = moorings.mpi.connect()
    for number in signal.SIGTERM, signal.SIGUSR1:
        signal.signal(number, handlers[handler])
    first, offset, shape = 0, LENGTH * team.rank, LENGTH * team.size
    if team.worker.published("state"):
        state = team.worker.lookup("state")
        first = state["step"]
        assert (state["temp"][:] == first).all()
    with team.writer("ocean", keep=4, cursors=["output"], resume=True) as out:
        if team.rank == 0:
            note("steps", f"began {first}")
            reader = subprocess.Popen([sys.executable, __file__, "read"])
        for step in range(first + 1, last + 1):
            temp = np.full(LENGTH, step)
            out.write({"temp": moorings.Tile(temp, (offset,), (shape,))}, step=step)
            state = {"step": step, "temp": team.put_global(temp, offset, shape)}
            out.flush()
            if team.rank == 0:
                team.worker.publish("state", state)
                note("steps", f"published {step}")
            elif os.path.exists("crash"):
                os.abort()
            if team.comm.allreduce(len(warnings)):
                break
    if team.rank == 0:
        reader.wait()


if __name__ == "__main__":
    read() if sys.argv[1] == "read" else run(sys.argv[1], int(sys.argv[2]))
