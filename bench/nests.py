"""What a container costs by the size of its nest. python bench/nests.py [SHAPE ...]

A shape is `wide-N`, one container of N small values, or `deep-N`, a chain of N containers. Each is
measured on a fresh cluster of four hosts, and gives one line of JSON, in milliseconds:

    put        the container's put, or all the puts of the chain
    handoff    from `send` until a worker on another host, which held none of it, has received it
    dumps      making an open ticket
    loads      loading that on another host
    addressed  making a ticket for one worker on another host, and its loading it
    fetch      the outermost container's
    drop       the last holder's call
    free       from that call until the cluster stores nothing
"""

import contextlib
import json
import sys
import time

import moorings

SHAPES = ("wide-1", "wide-1000", "wide-100000", "deep-10000")
PUTS_AT_ONCE = 500
# For the bookkeeping of one step to be over before the next is timed.
SETTLE_SECONDS = 1.5


def small_values(worker, count):
    handles: list[moorings.Handle] = []
    while left := min(count - len(handles), PUTS_AT_ONCE):
        saving = [worker.put_async(b"small") for _ in range(left)]
        handles += [future.result() for future in saving]
    return handles


def measure(shape, size, a, b, c, d):
    times = {}

    @contextlib.contextmanager
    def timed(step):
        time.sleep(SETTLE_SECONDS)
        began = time.perf_counter()
        yield
        times[step] = round(1000 * (time.perf_counter() - began), 2)

    inner = small_values(a, size if shape == "wide" else 1)
    with timed("put"):
        outer = a.put(inner)
        for _ in range(size - 1 if shape == "deep" else 0):
            outer = a.put([outer])
    del inner
    with timed("handoff"):
        a.send(b.id, outer)
        received = b.recv().body
    outer.drop()
    with timed("dumps"):
        ticket = b.dumps(received)
    received.drop()
    with timed("loads"):
        loaded = c.loads(ticket)
    with timed("addressed"):
        last = d.loads(c.dumps(loaded, to=d.id))
    loaded.drop()
    with timed("fetch"):
        contents = last.fetch()
    del contents
    with timed("free"):
        began = time.perf_counter()
        last.drop()
        times["drop"] = round(1000 * (time.perf_counter() - began), 2)
        while d.stats()["values"]:
            time.sleep(0.01)
    return times


if __name__ == "__main__":
    for name in sys.argv[1:] or SHAPES:
        shape, size = name.split("-")
        # Nothing is carried, so that every step handles the same kind of handle.
        with (
            moorings.LocalCluster(hosts=4, carry_limit=1) as cluster,
            contextlib.ExitStack() as stack,
        ):
            workers = [stack.enter_context(moorings.connect(n.address)) for n in cluster.nodes]
            print(json.dumps({"shape": name} | measure(shape, int(size), *workers)), flush=True)
