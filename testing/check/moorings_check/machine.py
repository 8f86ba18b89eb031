"""What the operating system says of a node, and child processes that never outlive the check."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
import struct
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

STARVED_SHARE = 0.5
_PR_SET_PDEATHSIG = 1
_libc = ctypes.CDLL(None)


def moorings_command() -> str:
    beside = Path(sys.executable).with_name("moorings")
    return str(beside) if beside.exists() else shutil.which("moorings") or "moorings"


def node_pid(address: str) -> int | None:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(1)
        try:
            connection.connect(address)
        except OSError:
            return None
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return struct.unpack("3i", credentials)[0]


def arena_paths(pid: int) -> list[str]:
    paths = {}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        try:
            if "moorings-arena" in os.readlink(descriptor):
                paths[descriptor.stat().st_ino] = str(descriptor)
        except FileNotFoundError:
            continue  # a connection closed meanwhile
    return list(paths.values())


def allocated_bytes(paths: list[str]) -> int:
    return sum(os.stat(path).st_blocks * 512 for path in paths)


class Starvation:
    """Tells an overloaded machine from a fault of the store. It excuses nothing."""

    def __init__(self) -> None:
        self.waited_ns: dict[Path, int] = {}
        self.read_ns = time.monotonic_ns()

    def share(self, pid: int) -> float:
        """Of the time since the last call, the most that one of its threads waited for a core."""
        before, since_ns = self.waited_ns, self.read_ns
        self.waited_ns, self.read_ns = {}, time.monotonic_ns()
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                self.waited_ns[thread] = int((thread / "schedstat").read_text().split()[1])
        waits_ns = (ns - before.get(thread, ns) for thread, ns in self.waited_ns.items())
        return round(min(1, max(waits_ns, default=0) / (self.read_ns - since_ns)), 2)


def die_with_parent() -> None:
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def fork(function: Callable[..., object], *arguments: object) -> int:
    if pid := os.fork():
        return pid
    status = 1
    try:
        die_with_parent()
        function(*arguments)
        status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)
