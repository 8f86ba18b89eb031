"""Workers whose memory the kernel has registered, or whose clocks and heartbeats are unusual."""

import ctypes
import mmap
import os
import struct
import subprocess
import sys

import numpy as np
import pytest

import moorings
from faults import paused
from support import MB, eventually

IO_URING_SETUP, IO_URING_ENTER, IO_URING_REGISTER = 425, 426, 427
READ_FIXED, OFFSET_OF_ENTRIES = 4, 0x10000000


def syscall(*arguments):
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    if (result := ctypes.CDLL(None, use_errno=True).syscall(*words)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class Ring:
    """An io_uring with one registered buffer."""

    def __init__(self, array):
        self.place = array.ctypes.data, array.nbytes
        self.parameters = ctypes.create_string_buffer(120)
        self.fd = syscall(IO_URING_SETUP, 1, self.parameters)
        syscall(IO_URING_REGISTER, self.fd, 0, struct.pack("QQ", *self.place), 1)

    def read(self, file):
        entry = struct.pack("BBHiQQI", READ_FIXED, 0, 0, file.fileno(), 0, *self.place)
        with mmap.mmap(self.fd, 64, offset=OFFSET_OF_ENTRIES) as entries:
            entries[: len(entry)] = entry
        with mmap.mmap(self.fd, 1024) as queue:
            struct.pack_into("I", queue, struct.unpack_from("I", self.parameters, 44)[0], 1)
        syscall(IO_URING_ENTER, self.fd, 1, 1, 1, 0, 0)

    def close(self):
        syscall(IO_URING_REGISTER, self.fd, 1, 0, 0)
        os.close(self.fd)


def test_a_registered_buffer_cannot_write_to_a_sealed_draft(a, b, tmp_path):
    (tmp_path / "twos").write_bytes(b"\2" * MB)
    draft = a.create(MB - 5, "u1")
    view = draft.array[:]
    view[:] = 1
    try:
        ring = Ring(view)
    except OSError:
        pytest.skip("needs io_uring")
    handle = draft.seal()
    with open(tmp_path / "twos", "rb") as twos:
        ring.read(twos)
    ring.close()
    a.send("b", handle)
    for copy in handle, b.recv(timeout=10).body:
        assert np.array_equal(copy.fetch(), np.ones(MB - 5, "u1"))


def test_a_late_answer_is_let_go_of_in_time_however_long_expulsion_takes(start, connect):
    node = start(2, memory=64 * MB, expel_after=7200).nodes[0]
    worker, watcher = connect(node), connect(node)
    handle = worker.put(bytes(16 * MB))
    with paused(node.pid):
        with pytest.raises(moorings.Timeout):
            handle.fetch(timeout=0.1)
        handle.drop()
    eventually(lambda: watcher.stats()["hosts"][node.id]["used_bytes"] < MB)


def test_a_worker_whose_boot_clock_is_ahead_has_its_nodes_lease(cluster):
    enter = ["unshare", "--map-current-user", "--time", "--boottime", "3600", "--fork"]
    if subprocess.run([*enter, "true"], capture_output=True).returncode:
        pytest.skip("needs time namespaces")
    program = "import sys, moorings; moorings.connect(sys.argv[1]).put(1, timeout=10).fetch()"
    words = [*enter, sys.executable, "-c", program, cluster.nodes[0].address]
    subprocess.run(words, check=True, timeout=60)
