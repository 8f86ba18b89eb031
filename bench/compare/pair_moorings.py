"""The pair on Moorings: a put, a handoff and a fetch."""

import multiprocessing
from typing import Any

from pair import Consumer, Work, main, produce

import moorings

TIMEOUT_S = 300


def consume(work: Work, address: str) -> None:
    consumer = Consumer(work)
    with moorings.connect(address, name="consumer") as worker:
        worker.send("producer", "ready")
        for _ in work.plan():
            with worker.recv(timeout=TIMEOUT_S).body as handle:
                ended = consumer.read(handle.fetch())
            worker.send("producer", ended)


def run(work: Work, fused: bool = False, poll: bool = False, **aim: Any) -> dict:
    def exchange(array) -> float:
        if fused:
            worker.send("consumer", worker.put_async(array, **aim))
        else:
            with worker.put(array, **aim) as handle:
                worker.send("consumer", handle)
        return worker.recv(timeout=TIMEOUT_S).body

    with (
        moorings.LocalCluster(work.hosts, memory=work.store_bytes, poll=poll) as cluster,
        moorings.connect(cluster.nodes[0].address, name="producer") as worker,
    ):
        far = cluster.nodes[work.consumer_host].address
        spawn = multiprocessing.get_context("spawn")
        (other := spawn.Process(target=consume, args=(work, far), daemon=True)).start()
        worker.recv(timeout=TIMEOUT_S)
        waits = produce(work, exchange)
        other.join()
        return waits


if __name__ == "__main__":
    main(run)
