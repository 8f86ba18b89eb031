"""An earlier cluster captures nobody after a later one is stopped."""

import contextlib
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

import moorings
from support import MOORINGS, demand


def scene(control=False):
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]

    def launch(name):
        words = [MOORINGS, "node", f"--listen=127.0.0.1:{port if name == 'seed' else 0}"]
        words += [
            f"--join=127.0.0.1:{port}",
            f"--socket={folder}/{name}",
            "--memory=32MiB",
            f"--state-directory={folder}/state",
            f"--secret-file={secret}",
        ]
        node = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(node.kill)
        return node

    def found(day, *names):
        nodes = [launch(name) for name in ("seed", *names)]
        deadline = time.monotonic() + 20
        while subprocess.run(
            [MOORINGS, "init", f"--node={folder}/seed"], capture_output=True
        ).returncode:
            assert time.monotonic() < deadline
        assert all(node.stdout.readline() for node in nodes)
        with moorings.connect(f"{folder}/seed") as worker:
            while len(worker.stats()["voters"]) < len(nodes):
                assert time.monotonic() < deadline
            worker.publish("day", day)
        return nodes

    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        (secret := Path(folder, "secret")).touch(0o600)
        secret.write_text("5a" * 32)
        seed, old = found(10, "old")
        old.send_signal(signal.SIGSTOP)
        seed.kill(), seed.wait()
        nodes = found(40, "a", "b")
        old.send_signal(signal.SIGCONT)
        time.sleep(3)
        for node in reversed(nodes):
            time.sleep(2 if node is nodes[0] else 0)
            node.kill() if control or node is nodes[0] else node.terminate()
            node.wait(70)
        # As with a wiped disk, so only the inviter can hold back.
        Path(folder, "seed.cluster").unlink()
        shutil.rmtree(f"{folder}/state")
        if not select.select([launch("seed").stdout], [], [], 6)[0]:
            return None
        with moorings.connect(f"{folder}/seed") as worker:
            return f"the new node joined the first cluster, and the day is {worker.lookup('day')}"


@pytest.mark.slow
def test_an_earlier_cluster_captures_nobody_after_a_later_one_is_stopped():
    wrong = scene()
    demand(not wrong, wrong)
