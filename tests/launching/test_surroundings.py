"""A node whose terminal closes, whose log is not read, or whose threads are used up."""

import contextlib
import errno
import fcntl
import os
import platform
import signal
import struct
import subprocess
import threading
import time

import psutil
import pytest

import moorings
from moorings_check import disk
from support import FOUND, MB, MOORINGS, SETTLE_SECONDS, arbiter, eventually, free_port, noise
from support.faults import Saved, paused


def test_a_closed_terminal_loses_no_last_copy(start, connect):
    # The nodes would inherit what `nohup` has set.
    before = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        stays, goes = start(2, copies=1, memory="64MiB", expel_after=4).nodes
    finally:
        signal.signal(signal.SIGHUP, before)
    (worker := connect(goes)).publish("sst", worker.put(sst := noise(100_000)))
    os.kill(goes.pid, signal.SIGHUP)
    time.sleep(SETTLE_SECONDS)
    assert (connect(stays).lookup("sst", timeout=5).fetch(timeout=5) == sst).all()


# A node whose terminal closes.


@contextlib.contextmanager
def keeper(cluster, *wrapper):
    address = f"{cluster.directory}/keeper"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=16MiB"]
    with subprocess.Popen([*wrapper, *words], stdout=subprocess.PIPE) as node:
        try:
            assert node.stdout.readline()
            with moorings.connect(address) as worker:
                worker.publish("day", worker.put(bytes(1 << 20)))
            yield node
        finally:
            node.kill()


def test_a_hang_up_hands_last_copies_over(start, connect):
    cluster = start(1, copies=1)
    with keeper(cluster, "env", "--default-signal=HUP") as node:
        node.send_signal(signal.SIGHUP)
        assert node.wait(30) == 0
    assert connect(cluster.nodes[0]).lookup("day").fetch() == bytes(1 << 20)


def test_a_node_under_nohup_outlasts_a_hang_up(start):
    with keeper(start(1, copies=1), "nohup") as node:
        node.send_signal(signal.SIGHUP)
        time.sleep(2)
        assert node.poll() is None


# A node's output may go to a pager, a terminal after Ctrl-S, or a stalled ssh.
def test_a_node_whose_output_is_not_read_works_and_stops(tmp_path):
    unread, output = os.pipe()
    with open(unread, "rb"), open(output, "wb"):
        filler = os.open(f"/proc/self/fd/{output}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"!")
        os.close(filler)
        words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={tmp_path}/node"]
        words += [*FOUND, "--memory=16MiB", "--copies=1"]
        with subprocess.Popen(words, stdout=output, stderr=output) as node:
            try:
                eventually((tmp_path / "node").exists)
                with moorings.connect(f"{tmp_path}/node", timeout=10) as worker:
                    Saved.put(worker, MB).check()
                node.terminate()
                assert node.wait(20) == 0
            finally:
                node.kill()


def test_an_idle_host_takes_so_few_process_ids_that_two_thousand_fit_on_a_machine(start):
    """A machine often has 32,768, and a worker takes two."""
    node = psutil.Process(start(1, copies=1).nodes[0].pid)
    eventually(lambda: sum(it.num_threads() for it in [node, *node.children()]) <= 13)


# A node shares its limit on threads with its user's programs, which may use them all up.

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
