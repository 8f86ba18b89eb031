"""A task that reads a chunk of a global array prefers a host that has it.

The scheduler looks inside its tasks, since an annotation would be lost when Dask fuses them.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from dask.task_spec import DataNode, Task

from .. import Error
from ._pickles import own_worker


async def tell_host(dask_worker: Any) -> None:
    with contextlib.suppress(Error, OSError, RuntimeError):  # It is only a hint.
        host = "n" + own_worker().id.partition("-w")[2].partition(".")[0]
        await dask_worker.scheduler.moorings_host(worker=dask_worker.address, host=host)


class Locality:
    def __init__(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self.hosts: dict[str, str] = {}
        """The node of each Dask worker."""
        scheduler.handlers["moorings_host"] = lambda worker, host: self.hosts.update({worker: host})

    def steer(self, keys: Iterable[Any]) -> None:
        chunks = sys.modules.get("moorings._chunks")
        if not chunks or not getattr(chunks, "live", None):
            return
        workers: dict[str, set[str]] = {}
        for worker, host in self.hosts.items():
            workers.setdefault(host, set()).add(worker)
        for task in filter(None, map(self.scheduler.tasks.get, keys)):
            is_placed = task.worker_restrictions or task.host_restrictions
            if task.dependencies or is_placed or task.resource_restrictions:
                continue
            hosts = next((chunk.hosts for chunk in _found(chunks.Chunk, task.run_spec)), ())
            if near := set().union(*(workers.get(host, ()) for host in hosts)):
                task.worker_restrictions, task.loose_restrictions = near, True


def _found(kind: type, node: Any) -> Iterator[Any]:
    if isinstance(node, kind):
        yield node
    elif isinstance(node, DataNode):
        yield from _found(kind, node.value)
    elif isinstance(node, Task) or type(node) is dict:
        for inner in node.args if isinstance(node, Task) else node.values():
            yield from _found(kind, inner)
