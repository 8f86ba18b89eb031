"""A node's disk made full, slow or bad, from outside the node and with no privilege.

The kernel stops each of the node's reads and writes at an offset, whichever thread makes it, and
asks this process what to do (seccomp, Linux 5.5). So a node that touched the disk on its loop
would stall.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import platform
import random
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

BLOCK_BYTES = 4096
DAMAGE_EVERY_BYTES = 64 << 10

# seccomp, pread64, pwrite64 and fallocate.
_CALLS = {"x86_64": (317, 17, 18, 285), "aarch64": (277, 67, 68, 47)}
_RECEIVE, _SEND = 0xC0502100, 0xC0182101
_NO_NEW_PRIVILEGES, _SET_FILTER, _NEW_LISTENER, _CONTINUE = 38, 1, 8, 1
_LOAD, _JUMP_IF_EQUAL, _RETURN, _ALLOW, _ASK = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000
_libc = ctypes.CDLL(None, use_errno=True)


def files_of(pid: int, directory: Path) -> list[Path]:
    """They have no names, so they are reached through the node's descriptors."""
    found = []
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if Path(os.readlink(descriptor)).parent == directory.resolve():
                found.append(descriptor)
    return found


def used_bytes(pid: int, directory: Path) -> int:
    total = 0
    for file in files_of(pid, directory):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


def damage(pid: int, directory: Path, share: float = 1.0) -> int:
    """Spoils a block in that share of every 64 KiB that is on the disk. Returns how many."""
    count = 0
    for path in files_of(pid, directory):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
            # The node may have closed it meanwhile, and used the number again.
            if Path(os.readlink(f"/proc/self/fd/{file.fileno()}")).parent != directory.resolve():
                continue
            for offset in _places_with_data(file.fileno()):
                if random.random() < share:
                    count += bool(os.pwrite(file.fileno(), os.urandom(BLOCK_BYTES), offset))
            os.fsync(file.fileno())
    return count


def _places_with_data(descriptor: int) -> Iterator[int]:
    offset = 0
    with contextlib.suppress(OSError):  # There is no more.
        while True:
            yield (offset := os.lseek(descriptor, offset, os.SEEK_DATA))
            offset += DAMAGE_EVERY_BYTES


class Disk:
    """Stands between one node process and its spill directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.note: Callable[[str], object] = lambda _what: None
        self.is_full: Callable[[], bool] = lambda: False
        self.fails_reads: Callable[[], bool] = lambda: False
        self.is_bad_block: Callable[[int], bool] = lambda _offset: False
        self.forgets_writes: Callable[[], bool] = lambda: False
        self.delay_s: Callable[[], float] = lambda: 0.0
        self._seccomp, *self._calls = _CALLS[platform.machine()]
        self._ours, self._theirs = socket.socketpair()

    def enter(self) -> None:
        """For the node's process, before its program starts."""
        steps = [(_LOAD, 0, 0, 0)]
        steps += [(_JUMP_IF_EQUAL, 3 - index, 0, call) for index, call in enumerate(self._calls)]
        steps += [(_RETURN, 0, 0, _ALLOW), (_RETURN, 0, 0, _ASK)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *s) for s in steps))
        program = struct.pack("HP", len(steps), ctypes.addressof(code))
        _libc.prctl(_NO_NEW_PRIVILEGES, 1, 0, 0, 0)
        if (listener := _libc.syscall(self._seccomp, _SET_FILTER, _NEW_LISTENER, program)) < 0:
            raise OSError(ctypes.get_errno(), "the disk's faults need seccomp, and Linux 5.5")
        socket.send_fds(self._theirs, [b"!"], [listener])

    def serve(self) -> None:
        """Answers for the disk until the node has ended."""
        with self._ours, self._theirs:
            (listener,) = socket.recv_fds(self._ours, 1, 1)[1]
        waiting = select.poll()
        waiting.register(listener, select.POLLIN)
        while waiting.poll()[0][1] & select.POLLIN:
            with contextlib.suppress(OSError):  # The call was interrupted, or its process killed.
                self._answer(listener, fcntl.ioctl(listener, _RECEIVE, bytes(80)))
        os.close(listener)

    def _answer(self, listener: int, question: bytes) -> None:
        id, thread, _, call, _, _, *arguments = struct.unpack_from("QIIiIQQQQQ", question)
        descriptor, mode, length, offset = arguments

        def reply(error: int = 0) -> None:
            with contextlib.suppress(OSError):
                answer = struct.pack("QqiI", id, 0, -error, 0 if error else _CONTINUE)
                fcntl.ioctl(listener, _SEND, answer)

        def reply_late(began: float) -> None:
            while time.monotonic() < began + self.delay_s():
                time.sleep(0.01)
            reply()

        read, write, allocate = self._calls
        if Path(os.path.realpath(f"/proc/{thread}/fd/{descriptor}")).parent != self.directory:
            reply()
        elif self.is_full() and (call == write or call == allocate and mode == 0):
            self.note("disk-refused")
            reply(errno.ENOSPC)
        elif call == write and self.forgets_writes():
            fcntl.ioctl(listener, _SEND, struct.pack("QqiI", id, length, 0, 0))
        elif call == read and (self.fails_reads() or self.is_bad_block(offset)):
            self.note("disk-failed")
            reply(errno.EIO)
        elif self.delay_s():
            self.note("disk-delayed")
            threading.Thread(target=reply_late, args=(time.monotonic(),), daemon=True).start()
        else:
            reply()
