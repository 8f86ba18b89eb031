"""Workers whose memory the kernel has registered, or whose clocks and heartbeats are unusual."""

import ctypes
import ctypes.util
import mmap
import os
import struct
import subprocess
import sys

import numpy as np
import pytest

import moorings
from support import MB, eventually, leave_out, script
from support.faults import paused
from support.toolchain import C_FLAGS, PROGRAMS, need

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

    def queue_read(self, file):
        entry = struct.pack("BBHiQQI", READ_FIXED, 0, 0, file.fileno(), 0, *self.place)
        with mmap.mmap(self.fd, 64, offset=OFFSET_OF_ENTRIES) as entries:
            entries[: len(entry)] = entry
        with mmap.mmap(self.fd, 1024) as queue:
            struct.pack_into("I", queue, struct.unpack_from("I", self.parameters, 44)[0], 1)

    def read(self, file):
        self.queue_read(file)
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


def test_a_buffer_whose_ring_only_another_process_has_cannot_write_to_a_sealed_draft(a, tmp_path):
    (tmp_path / "twos").write_bytes(b"\2" * MB)
    draft = a.create(MB - 5, "u1")
    try:
        ring = Ring(draft.array)
    except OSError:
        pytest.skip("needs io_uring")
    enter = f"ctypes.CDLL(None).syscall({IO_URING_ENTER}, {ring.fd}, 1, 1, 1, None, None)"
    with open(tmp_path / "twos", "rb") as twos:
        ring.queue_read(twos)
        source = f"import ctypes; input(); {enter}"
        with script(source, pass_fds=[ring.fd, twos.fileno()]) as reader:
            os.close(ring.fd)
            handle = draft.seal()
            reader.communicate("\n", timeout=30)
    assert not handle.fetch().any()


def test_a_registered_buffer_cannot_write_to_the_value_that_gets_a_dropped_drafts_room(
    start, connect, tmp_path
):
    worker = connect(start(1, memory=64 * MB, copies=1).nodes[0])
    (tmp_path / "twos").write_bytes(b"\2" * MB)
    draft = worker.create(MB, "u1")
    try:
        ring = Ring(draft.array)
    except OSError:
        pytest.skip("needs io_uring")
    del draft
    eventually(lambda: all(host["used_bytes"] == 0 for host in worker.stats()["hosts"].values()))
    handles = [worker.put(np.ones(MB, "u1")) for _ in range(8)]
    with open(tmp_path / "twos", "rb") as twos:
        ring.read(twos)
    ring.close()
    assert all((handle.fetch() == 1).all() for handle in handles)


def test_beside_io_uring_a_seal_needs_no_room_or_memory_for_a_second_copy(start):
    program = f"""
        import ctypes, re, sys, moorings

        def megabytes(field):
            return int(re.search(field + r":\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

        ctypes.CDLL(None).syscall({IO_URING_SETUP}, 1, ctypes.create_string_buffer(120))
        draft = moorings.connect(sys.argv[1]).create(200 << 20, "u1")
        draft.array[:] = 1
        before = megabytes("VmHWM")
        handle = draft.seal()
        assert megabytes("VmHWM") < before + 20 and megabytes("RssAnon") < 100
        assert handle.fetch().all() and draft.array.all()
    """
    with script(program, start(1, memory=256 * MB, copies=1).nodes[0].address) as child:
        assert child.wait(60) == 0


@pytest.mark.parametrize(
    "array, change",
    [
        ("worker.put(np.ones(1 << 20)).fetch()", "del array"),
        ("worker.put(np.ones(10)).fetch()", "del array"),
        ("worker.create(1 << 20).array", "del array"),
        ("(draft := worker.create(1 << 20)).array", "draft.seal()"),
    ],
)
def test_ucx_hears_when_an_address_stops_meaning_its_pages(cluster, tmp_path, array, change):
    """Or MPI would use an old registration for the next array there, and send the old pages."""
    need("cc")
    if not (ucs := ctypes.util.find_library("ucs")):
        leave_out("needs UCX, which comes with Open MPI: see the packages in .ci/run")
    listener = tmp_path / "unmapped.so"
    words = ["cc", *C_FLAGS, "-shared", "-fPIC", PROGRAMS / "unmapped.c", "-o", listener]
    subprocess.run(words, check=True)
    program = f"""
        import ctypes, sys, numpy as np, moorings
        ctypes.CDLL("{ucs}", ctypes.RTLD_GLOBAL)
        cache = ctypes.CDLL("{listener}")
        assert cache.listen_to_ucx() == 0
        worker = moorings.connect(sys.argv[1])
        array = {array}
        cache.remember(ctypes.c_void_p(array.ctypes.data))
        assert cache.is_remembered()
        {change}
        print(cache.is_remembered())
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.communicate(timeout=60)[0] == "0\n"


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


def test_a_worker_does_not_take_its_childrens_boot_clock_for_its_own(cluster):
    program = """
        import ctypes, pathlib, sys
        CLONE_NEWTIME = 0x80
        try:
            assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0
            pathlib.Path("/proc/self/timens_offsets").write_text("boottime -30 0")
        except (AssertionError, OSError):
            print("unable")
            sys.exit()
        import moorings
        print(moorings.connect(sys.argv[1]).put(1, timeout=10).fetch())
    """
    with script(program, cluster.nodes[0].address) as process:
        said = process.communicate(timeout=60)[0]
    if said == "unable\n":
        pytest.skip("needs time namespaces")
    assert said == "1\n"


@pytest.mark.parametrize("folder", ["short", "long" * 40], ids=["short", "long"])
def test_a_worker_with_a_relative_address_finds_its_node_after_chdir(
    cluster, tmp_path, monkeypatch, folder
):
    (tmp_path / folder).mkdir()
    monkeypatch.chdir(tmp_path / folder)
    os.symlink(cluster.nodes[0].address, "node.sock")
    with moorings.connect("node.sock") as worker:
        monkeypatch.chdir("/")
        assert len(worker.workers()) == 1 and worker.stats()["values"] == 0
        moorings.connect(worker.address).close()
