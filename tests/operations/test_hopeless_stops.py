"""A stop gives up though full hosts go on taking turns."""

import math
import subprocess
import time

import pytest

import moorings
from support import MOORINGS, demand

pytestmark = pytest.mark.slow


def test_a_stop_gives_up_though_two_full_hosts_take_turns(start, connect):
    cluster = start(1, memory="8MiB", copies=1)
    watcher = connect(cluster.nodes[0])
    address = f"{cluster.directory}/leaver"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            with moorings.connect(address) as worker:
                worker.publish("days", [worker.put(bytes(1 << 20)) for _ in range(56)])
            [host] = watcher.stats()["hosts"].keys() - {cluster.nodes[0].id}
            leaver.terminate()
            time.sleep(5)
            cluster.add_node()
            # This cuts its patience from 60 s to 2 s.
            leaver.stdin.close()
            least, since = math.inf, time.monotonic()
            while leaver.poll() is None:
                demand(time.monotonic() < since + 13, "after 13 s with no progress, it still runs")
                # A small group may yet fit, and that is progress.
                left = watcher.stats()["hosts"].get(host, {}).get("stored_bytes", least)
                if left < least:
                    least, since = left, time.monotonic()
                time.sleep(0.1)
        finally:
            leaver.kill()
