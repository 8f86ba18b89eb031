"""A stop gives up though full hosts go on taking turns."""

import subprocess
import time

import pytest

import moorings
from support import MOORINGS
from support.open_bugs import demand_soon

pytestmark = pytest.mark.slow


def test_a_stop_gives_up_though_two_full_hosts_take_turns(start):
    cluster = start(1, memory="8MiB", copies=1)
    address = f"{cluster.directory}/leaver"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            with moorings.connect(address) as worker:
                worker.publish("days", [worker.put(bytes(1 << 20)) for _ in range(56)])
            leaver.terminate()
            time.sleep(5)
            cluster.add_node()
            # This cuts its patience from 60 s to 2 s.
            leaver.stdin.close()
            demand_soon(lambda: leaver.poll() is not None, 13, "the node still runs")
        finally:
            leaver.kill()
