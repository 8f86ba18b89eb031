"""A node that starts while the last voter waits for somebody to take its vote."""

import os
import select
import signal
import subprocess
import time

from support import MOORINGS, demand, eventually
from support.faults import paused


def test_the_last_voter_gives_its_vote_to_a_node_that_starts_while_it_waits(start, connect):
    cluster = start(3, voters=3, memory="64MiB")
    last, first, silent = cluster.nodes
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={last.listen}", "--memory=64MiB"]
    words += [f"--socket={cluster.directory}/new", f"--secret-file={cluster.secret_file}"]
    words.append("--print-joined")
    with paused(silent.pid):
        time.sleep(5)
        os.kill(first.pid, signal.SIGTERM)
        eventually(lambda: not first.running)
        os.kill(last.pid, signal.SIGTERM)
        time.sleep(0.5)
        assert last.running
        with subprocess.Popen(words, stdout=subprocess.PIPE) as new:
            has_joined = select.select([new.stdout], [], [], 8)[0]
            new.kill()
    demand(has_joined, "the node that could have taken the vote was turned away")
