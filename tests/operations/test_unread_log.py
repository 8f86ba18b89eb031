"""A node's output may go to a pager, a terminal after Ctrl-S, or a stalled ssh."""

import contextlib
import os
import subprocess

import moorings
from support import FOUND, MB, MOORINGS, eventually
from support.faults import Saved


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
