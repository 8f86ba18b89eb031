"""What one handoff costs a Python worker, for several kinds of body.

The times are this thread's own processor time, so they leave out the nodes and any waiting.
"""

import collections
import dataclasses
import datetime
import statistics
import time

import numpy as np

import moorings

BATCH = 500
BATCHES = 101

Step = collections.namedtuple("Step", "number sst")


@dataclasses.dataclass
class Output:
    step: int
    variable: str
    mean: float
    data: moorings.Handle


BODIES = {
    "h": lambda handle, number: handle,
    "(h, 17)": lambda handle, number: (handle, number),
    '{"step": 3, "sst": h}': lambda handle, number: {"step": number, "sst": handle},
    "namedtuple": lambda handle, number: Step(number, handle),
    "dataclass": lambda handle, number: Output(number, "sst", 15.0, handle),
    "(h, np.int64)": lambda handle, number: (handle, np.int64(number)),
    "all three": lambda handle, number: Step(
        np.int64(number), Output(number, "sst", np.float64(15), handle)
    ),
    "(h, date)": lambda handle, number: (handle, datetime.date(2000, 1, 1)),
    "(h, small array)": lambda handle, number: (handle, np.arange(3)),
    "namedtuple of 200 floats": lambda handle, number: Step([number / 7] * 200, handle),
}


def microseconds_each(sender, receiver, bodies):
    start = time.thread_time()
    for body in bodies:
        sender.send("receiver", body)
    sending = time.thread_time() - start
    sender.flush()
    start = time.thread_time()
    received = [receiver.recv().body for _ in bodies]
    receiving = time.thread_time() - start
    assert repr(received) == repr(bodies)
    start = time.thread_time()
    del received
    dropping = time.thread_time() - start
    return [seconds * 1e6 / len(bodies) for seconds in (sending, receiving, dropping)]


def main():
    with moorings.LocalCluster(2) as cluster:
        sender = moorings.connect(cluster.nodes[0].address)
        receiver = moorings.connect(cluster.nodes[1].address, name="receiver")
        handles = [sender.put(np.random.random((8, 8))) for _ in range(BATCH)]
        print(f"{'median µs':<26}{'send':>7}{'recv':>7}{'drop':>7}{'all':>7}{'worst batch':>13}")
        for name, make in BODIES.items():
            bodies = [make(handle, number) for number, handle in enumerate(handles)]
            bodies = bodies[: BATCH // 10] if "200" in name else bodies
            runs = [microseconds_each(sender, receiver, bodies) for _ in range(BATCHES)]
            medians = [statistics.median(part) for part in zip(*runs, strict=True)]
            figures = "".join(f"{figure:7.2f}" for figure in [*medians, sum(medians)])
            print(f"{name:<26}{figures}{max(map(sum, runs)):13.2f}")


if __name__ == "__main__":
    main()
