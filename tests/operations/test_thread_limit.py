"""A node shares its limit on threads with its user's programs, which may use them all up."""

import contextlib
import errno
import fcntl
import platform
import struct
import subprocess
import threading

import pytest

import moorings
from moorings_check import disk
from support import MB, MOORINGS, arbiter, eventually, free_port
from support.faults import Saved, paused

MEMORY = 16 * MB
CLONE, CLONE3 = {"x86_64": 56, "aarch64": 220}[platform.machine()], 435


class ThreadLimit(disk.Disk):
    """Refuses new threads as `ulimit -u` would, which does not bind root."""

    def __init__(self, directory):
        super().__init__(directory)
        self._calls, self.is_reached = [CLONE, CLONE3, CLONE3], False

    def _answer(self, listener, question):
        (id,) = struct.unpack_from("Q", question)
        error, flags = (-errno.EAGAIN, 0) if self.is_reached else (0, disk._CONTINUE)
        fcntl.ioctl(listener, disk._SEND, struct.pack("QqiI", id, 0, error, flags))


@pytest.fixture
def voter(tmp_path):
    with arbiter(tmp_path, "--copies=1") as voter:
        yield voter


@pytest.fixture
def add_host(tmp_path, voter):
    """Gives a node's process and a worker. From then on that node can start no thread."""
    with contextlib.ExitStack() as stack:

        def add(advertised="127.0.0.1", join=voter.listen):
            limit, port = ThreadLimit(tmp_path), free_port()
            words = [MOORINGS, "node", f"--listen=127.0.0.1:{port}", f"--join={join}"]
            words += [f"--advertise={advertised}:{port}", f"--socket={tmp_path}/{port}"]
            words += [f"--memory={MEMORY}", f"--spill-directory={tmp_path}/spill", "--copies=1"]
            threading.Thread(target=limit.serve, daemon=True).start()
            node = subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=limit.enter)
            stack.enter_context(node)
            stack.callback(node.kill)
            assert node.stdout.readline()
            worker = stack.enter_context(moorings.connect(f"{tmp_path}/{port}"))
            limit.is_reached = True
            return node, worker

        yield add


@pytest.mark.parametrize("need", ["long pull", "disk", "host name"])
def test_values_move_between_nodes_that_can_start_no_thread(add_host, need):
    first, a = add_host()
    second, b = add_host("localhost" if need == "host name" else "127.0.0.1")
    value = Saved.put(b, 8 * MB if need == "long pull" else MB).hand(b, a)
    if need == "disk":
        b.create(MEMORY - MB // 2, "u1")
    value.check()
    assert first.poll() is second.poll() is None


def test_a_node_that_can_start_no_thread_looks_for_the_log_by_name(add_host, voter):
    node, worker = add_host(join=f"{voter.listen},localhost:{free_port()}")
    value = Saved.put(worker, MB)
    with paused(voter.pid), pytest.raises(moorings.Error):
        worker.lookup("anything", timeout=3)

    def publishes():
        assert node.poll() is None
        with contextlib.suppress(moorings.Unavailable):
            worker.publish("kept", value.handle)
            return True

    eventually(publishes)
