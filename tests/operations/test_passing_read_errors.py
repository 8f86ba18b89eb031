"""A block of a spill disk that fails for a while, when no program reads it."""

import subprocess
import threading
import time

import pytest

import moorings
from moorings_check.disk import Disk
from support import MB, MOORINGS
from support.open_bugs import must_not_raise


@pytest.mark.slow
def test_a_last_copy_that_nobody_needs_outlasts_a_read_error(start, tmp_path):
    cluster = start(1, memory=64 * MB, expel_after=4, copies=1)
    disk, address = Disk(tmp_path / "spills"), f"{cluster.directory}/small.sock"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={address}", "--memory=8MiB"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    words += [f"--spill-directory={disk.directory}", "--expel-after=4", "--copies=1"]
    threading.Thread(target=disk.serve, daemon=True).start()
    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=disk.enter) as node:
        try:
            assert node.stdout.readline()
            with moorings.connect(address) as worker:
                handles = [worker.put(bytes(MB)) for _ in range(16)]
                disk.is_bad_block = lambda offset: offset == 0
                time.sleep(13)
                disk.is_bad_block = lambda _: False
                with must_not_raise(moorings.ValueLost):
                    assert all(handle.fetch() == bytes(MB) for handle in handles)
        finally:
            node.kill()
