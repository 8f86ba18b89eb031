"""A node whose terminal closes."""

import contextlib
import signal
import subprocess
import time

import moorings
from support import MOORINGS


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
