"""A drain whose only target must spill, to a disk that hangs."""

import subprocess
import threading
from math import inf

import pytest

from moorings_check.disk import Disk
from support import MB, MOORINGS


@pytest.mark.slow
def test_a_drain_ends_though_its_targets_disk_hangs(start, connect, tmp_path):
    cluster = start(2, memory=128 * MB, expel_after=3)
    worker, disk = connect(cluster.nodes[0]), Disk(tmp_path / "spills")
    worker.publish("all", [worker.put(bytes(MB)) for _ in range(40)])
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={cluster.directory}/small.sock"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}", "--memory=8MiB"]
    words += [f"--spill-directory={disk.directory}", "--expel-after=3"]
    threading.Thread(target=disk.serve, daemon=True).start()
    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=disk.enter) as node:
        try:
            assert node.stdout.readline()
            disk.delay_s = lambda: inf
            subprocess.run([MOORINGS, "drain", "--node", cluster.nodes[0].address], timeout=18)
        finally:
            node.kill()
            disk.delay_s = lambda: 0
