"""What a fetch on the same host costs at each size, and why: sleeps, and the letting go."""

import resource
import statistics
import time

import moorings

KB, MB = 1 << 10, 1 << 20
# On each side of every size at which a worker changes how it waits.
SIZES = [256 * KB - 1, 256 * KB, MB, 4 * MB, 4 * MB + 1, 64 * MB - 1, 64 * MB, 2048 * MB]
ROUNDS = 400


def measure(handle):
    """Microseconds to fetch and to let go of the result, and the fetch's sleeps and page faults."""
    before = resource.getrusage(resource.RUSAGE_THREAD)
    began = time.perf_counter()
    fetched = handle.fetch()
    got = time.perf_counter()
    del fetched
    ended = time.perf_counter()
    after = resource.getrusage(resource.RUSAGE_THREAD)
    sleeps, faults = after.ru_nvcsw - before.ru_nvcsw, after.ru_minflt - before.ru_minflt
    return 1e6 * (got - began), 1e6 * (ended - got), sleeps, faults


with (
    moorings.LocalCluster(2, memory=3072 * MB, carry_limit=1) as cluster,
    moorings.connect(cluster.nodes[0].address) as worker,
):
    handles = [worker.put(bytes(size)) for size in SIZES]
    print(f"{'bytes':>12}{'fetch, µs':>12}{'let go, µs':>12}{'sleeps':>8}{'faults':>8}")
    for handle in handles:
        fetch, release, sleeps, faults = zip(*(measure(handle) for _ in range(ROUNDS)), strict=True)
        times = f"{statistics.median(fetch):12.1f}{statistics.median(release):12.1f}"
        print(f"{handle.nbytes:12}{times}{sum(sleeps) / ROUNDS:8.2f}{sum(faults) / ROUNDS:8.2f}")
