"""What Linux says of this host's processes. Any of them may end at any moment."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from typing import Literal

PR_SET_CHILD_SUBREAPER = 36
# Linux's flag for a wait that passes over the children of other threads.
WNOTHREAD = 0x20000000


def adopt_orphans() -> None:
    """From now on, a descendant whose parent ends becomes a child of this process."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def status(process: int, field: str, base: int) -> int:
    """It is 0 for one that has gone."""
    with contextlib.suppress(OSError), open(f"/proc/{process}/status", "rb") as lines:
        for name, _, value in (line.partition(b":") for line in lines):
            if name == field.encode():
                return int(value, base)
    return 0


def has(process: int, field: Literal["ShdPnd", "SigBlk", "SigIgn", "SigCgt"], number: int) -> bool:
    """Whether it has that signal pending, or blocks, ignores or catches it."""
    return bool(status(process, field, 16) >> (number - 1) & 1)


def ancestry(process: int) -> Iterator[int]:
    """Itself first."""
    while process:
        yield process
        process = status(process, "PPid", 10)


def reads_a_pipe(process: int) -> bool:
    """Other than this process's own input."""
    with contextlib.suppress(OSError):
        source = os.readlink(f"/proc/{process}/fd/0")
        return source.startswith("pipe:") and source != os.readlink("/proc/self/fd/0")
    return False


def children() -> set[int]:
    """Without those that other threads have started. The main thread gets the orphans."""
    found = set()
    for child in (it for it, parent in descendants().items() if parent == os.getpid()):
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT | WNOTHREAD)
            found.add(child)
    return found


def descendants() -> dict[int, int]:
    """Those of this process, each with its parent."""
    children: dict[int, list[int]] = {}
    for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
        children.setdefault(status(process, "PPid", 10), []).append(process)
    found, parents = {}, [os.getpid()]
    for parent in parents:
        for child in children.pop(parent, []):
            found[child] = parent
            parents.append(child)
    return found
