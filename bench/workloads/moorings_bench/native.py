"""Rust workers (bench/native) in place of Python ones. They follow the same script and phases."""

import json
import os
import socket
from multiprocessing.connection import Connection
from typing import Any

from .counts import Load
from .crew import Crew
from .frees import native_worker
from .player import Script
from .stage import Stage
from .team import Failed


class _JsonConnection(Connection):
    def send(self, obj: Any) -> None:
        self.send_bytes(
            json.dumps({"failed": str(obj)} if isinstance(obj, Failed) else obj).encode()
        )

    def recv(self) -> Any:
        obj = json.loads(self.recv_bytes())
        return Failed(obj["failed"]) if isinstance(obj, dict) and "failed" in obj else obj


def _json_pipe() -> tuple[Connection, Connection]:
    ours, theirs = socket.socketpair()
    return _JsonConnection(ours.detach()), _JsonConnection(theirs.detach())


def _in_memory(name: str, data) -> int:
    descriptor = os.memfd_create(name)
    with open(descriptor, "wb", closefd=False) as file:
        file.write(data)
    return descriptor


def _handed_over(descriptor: int) -> str:
    """A path by which this process can open the file after it has become another program."""
    os.set_inheritable(descriptor, True)
    return f"/proc/self/fd/{descriptor}"


def _part(index: int, script: Script, load: Load | None) -> dict:
    """One worker's share of the script, as bench/native/src/script.rs reads it."""
    common = ("hosts", "workers", "warm_up_s", "duration_s", "load_ends_s")
    part = {name: getattr(script, name) for name in common}
    part |= {"index": index, "expected": script.expected[index]}
    part["starts"] = [
        exchange._asdict() | {"number": number, "watched": number in script.watched}
        for number, exchange in script.starts.get(index, ())
    ]
    if load:
        part["load"] = {name: getattr(load, name) for name in ("life_s", "mean_hold_s", "ring")}
        part["load"]["seed"] = load.seed % 2**64
        part["load"]["births"] = [birth._asdict() for birth in load.births[index]]
    return part


def native_crew(stage: Stage, script: Script, load: Load | None) -> Crew:
    """Each process becomes its native worker, so CPU is counted and faults strike as for Python."""
    payload = _in_memory("payload", script.payload.whole())

    def job(index: int, parent: Connection) -> None:
        part = _part(index, script, load) | {
            "node": stage.address_of(index),
            "payload": _handed_over(payload),
            "frees": _handed_over(script.frees.fileno()),
        }
        path = _handed_over(_in_memory("script", json.dumps(part).encode()))
        os.dup2(parent.fileno(), 0)
        command = [*native_worker("play"), path]
        os.execv(command[0], command)

    try:
        return Crew(stage.local_workers(script.workers), job, _json_pipe)
    finally:
        os.close(payload)
