"""The work on Ray: one actor for each worker, and one raylet and object store for each host."""

import contextlib
import os
import tempfile
import time

os.environ.update(
    RAY_USAGE_STATS_ENABLED="0",
    RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0",  # Keeps every address on loopback.
    RAY_enable_metrics_collection="0",
    RAY_task_events_report_interval_ms="0",
    RAY_worker_num_grpc_internal_threads="1",  # Ray's own advice for a large machine.
)

import ray
from player import FETCH_TIMEOUT_S, GRACE_S, HANDOFF, Player, Work, main
from ray.cluster_utils import Cluster
from timing import sleep_until


class RayPlayer(Player):
    def meet(self, actors: list) -> None:
        self.deliver_to = [actor.deliver for actor in actors]
        self.kept: list = []

    def put(self, array, note):
        reference = ray.put(array)
        if note[0] == HANDOFF and not os.environ.get("OWNERS_LET_GO"):
            # Otherwise Ray loses most values that pass the same workers again: see the README.
            self.kept.append(reference)
        return reference

    def send(self, to, handle, note):
        # Ray would fetch a reference that is itself an argument. One inside a list only travels.
        self.deliver_to[to].remote([handle], note)

    def fetch(self, handle):
        return ray.get(handle, timeout=FETCH_TIMEOUT_S)


@ray.remote(num_cpus=0, enable_task_events=False)
class Actor:
    """Ray wraps each method of an actor for tracing, so the player is kept outside the class."""

    def __init__(self, index: int, work: Work) -> None:
        self.player = RayPlayer(index, work)

    def call(self, method: str, *arguments):
        return getattr(self.player, method)(*arguments)

    @ray.method(num_returns=0)
    def deliver(self, boxed: list, note: tuple) -> None:
        self.player.receive(boxed[0], note)


@contextlib.contextmanager
def local_cluster(hosts: int, workers: int, store_bytes: int):
    """An actor asks for the resource `host0`, or the like, to be placed there."""
    with tempfile.TemporaryDirectory(prefix="ray-", ignore_cleanup_errors=True) as scratch:
        os.environ["RAY_TMPDIR"] = scratch
        cluster = Cluster()
        try:
            for host in range(hosts):
                cluster.add_node(
                    num_cpus=-(-workers // hosts),
                    object_store_memory=store_bytes,
                    resources={f"host{host}": workers},
                    node_ip_address="127.0.0.1",
                    include_dashboard=False,
                )
            ray.init(address=cluster.address, logging_level="ERROR")
            yield
        finally:
            ray.shutdown()
            cluster.shutdown()


def run(work: Work) -> list[dict]:
    with local_cluster(work.hosts, work.workers, store_bytes=1 << 30):
        return play(work)


def play(work: Work) -> list[dict]:
    actors = [
        Actor.options(resources={f"host{i % work.hosts}": 1}).remote(i, work)
        for i in range(work.workers)
    ]
    ray.get([actor.call.remote("meet", actors) for actor in actors])
    ray.get([actor.call.remote("prepare") for actor in actors])
    origin = time.monotonic() + 2
    ray.get([actor.call.remote("start", origin) for actor in actors])
    sleep_until(origin + work.end_s + GRACE_S)
    return ray.get([actor.call.remote("finish") for actor in actors])


if __name__ == "__main__":
    main(run)
