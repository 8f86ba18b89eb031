"""An assimilation worker. It runs outside MPI, which would end the whole job at its death."""

import argparse
import os
import signal

import numpy as np
import ocean

import moorings


def serve(worker, message, fatal_cycle):
    task, handles = message.body
    match task:
        case "band", cycle, start, stop:
            # Only these rows cross the network.
            members = [state.fetch_rows(start, stop) for state in handles]
            if cycle == fatal_cycle:
                os.kill(os.getpid(), signal.SIGKILL)
            result = ocean.analyse(cycle, start, members)
        case "join", _:
            result = np.concatenate(worker.fetch_many(handles))
    with worker.put(result, to=message.sender) as answer:
        worker.send(message.sender, (task, answer))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--killed-in", type=int, metavar="CYCLE", help="SIGKILL itself in mid-task")
    options = parser.parse_args()
    worker = moorings.connect()
    print(worker.id, flush=True)
    while True:
        message = worker.recv()
        # An empty message only asks whether this worker is alive.
        if message.body:
            serve(worker, message, options.killed_in)
        del message


if __name__ == "__main__":
    main()
