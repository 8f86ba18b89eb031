"""`moorings bench bytes --keep` on Ray: the same plan, bytes and checks, in actors."""

import json
import math
import queue
import sys
import threading
import time
from collections import deque
from pathlib import Path

from on_ray import local_cluster, ray
from payload import Payload
from timing import sleep_until

PATIENCE_S = 40


@ray.remote(num_cpus=0, enable_task_events=False)
class Worker:
    def __init__(self, work: dict, largest: int) -> None:
        self.work, self.payload = work, Payload(work["seed"], largest)
        self.arrivals: queue.SimpleQueue = queue.SimpleQueue()
        self.found: dict = {"exchanges": [], "rereads": [], "errors": []}

    def ready(self) -> None:
        self.payload.check(ray.get(ray.put(self.payload.array(0, 1 << 20))), 0, 1 << 20)

    def start(self, origin: float, puts: list, expected: int) -> None:
        self.origin = origin
        job = (lambda: self.produce(puts)) if puts else (lambda: self.consume(expected))
        self.thread = threading.Thread(target=job, daemon=True)
        self.thread.start()

    def produce(self, puts: list) -> None:
        for start, size, offset, consumer in puts:
            sleep_until(self.origin + start)
            try:
                boxed = [ray.put(self.payload.array(offset, size))]
            except ray.exceptions.RayError as error:
                self.found["errors"].append(type(error).__name__)
                continue
            consumer.deliver.remote(boxed, start, size, offset)
            del boxed

    @ray.method(num_returns=0)
    def deliver(self, boxed: list, start: float, size: int, offset: int) -> None:
        self.arrivals.put((boxed.pop(), start, size, offset))

    def consume(self, expected: int) -> None:
        kept: deque = deque()
        while expected or kept:
            if kept and (kept[0][0] <= time.monotonic() or not expected):
                began, size = time.monotonic(), kept[0][2]
                if self.read(*kept.popleft()[1:]) and self.is_timed(began - self.origin):
                    self.found["rereads"].append((size, time.monotonic() - began))
                continue
            try:
                wait_s = max(kept[0][0] - time.monotonic(), 0) if kept else PATIENCE_S
                reference, start, size, offset = self.arrivals.get(timeout=wait_s)
            except queue.Empty:
                expected *= bool(kept)
                continue
            expected -= 1
            if self.read(reference, size, offset):
                if self.is_timed(start):
                    self.found["exchanges"].append((size, time.monotonic() - self.origin - start))
                kept.append((time.monotonic() + self.work["keep_s"], reference, size, offset))
            del reference

    def read(self, reference, size: int, offset: int) -> bool:
        try:
            self.payload.check(ray.get(reference, timeout=PATIENCE_S), offset, size)
        except ray.exceptions.RayError as error:
            self.found["errors"].append(type(error).__name__)
            return False
        return True

    def is_timed(self, at_s: float) -> bool:
        return 0 <= at_s < self.work["duration_s"]

    def is_done(self) -> bool:
        return not self.thread.is_alive()

    def findings(self) -> dict:
        return self.found


def run(work: dict) -> dict:
    hosts, plan = work["hosts"], work["plan"]
    with local_cluster(hosts, work["workers"], work["memory_bytes"]):
        largest = max(size for _, size, *_ in plan)
        actors = [
            Worker.options(resources={f"host{i % hosts}": 1}).remote(work, largest)
            for i in range(work["workers"])
        ]
        ray.get([actor.ready.remote() for actor in actors])
        origin = time.monotonic() + 1 - plan[0][0]
        for index, actor in enumerate(actors):
            puts = [(*put, actors[to]) for *put, source, to in plan if source == index]
            actor.start.remote(origin, puts, sum(to == index for *_, to in plan))
        sleep_until(deadline := origin + work["duration_s"])
        while not all(ray.get([actor.is_done.remote() for actor in actors])):
            if time.monotonic() > deadline + PATIENCE_S:
                break
            time.sleep(0.5)
        parts = ray.get([actor.findings.remote() for actor in actors])
    found = {key: [item for part in parts for item in part[key]] for key in parts[0]}
    for size in {size for _, size, *_ in plan}:
        due = sum(start >= 0 and each == size for start, each, *_ in plan)
        done = sum(each == size for each, _ in found["exchanges"])
        found["exchanges"] += [(size, math.inf)] * (due - done)
    return found


if __name__ == "__main__":
    print(json.dumps(run(json.loads(Path(json.loads(sys.argv[1])["file"]).read_text()))))
