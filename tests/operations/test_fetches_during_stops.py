"""A stop whose mail is stuck, while other hosts fetch from it."""

import json
import subprocess
import time
from types import SimpleNamespace

from support import MOORINGS, demand
from support.faults import paused
from support.open_bugs import publish_on


def test_fetches_are_no_progress_for_mail_that_is_stuck(start, connect):
    cluster = start(2, memory="64MiB")
    backup, third = cluster.nodes
    address, reader = f"{cluster.directory}/leaver", connect(third)
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--memory=64MiB"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            owner = SimpleNamespace(
                address=address, id=json.loads(leaver.stdout.readline())["node"]
            )
            for day in range(20):
                publish_on(owner, backup, str(day), bytes(100_000))
            silent = cluster.add_node()
            sender, receiver = connect(owner), connect(silent)
            with paused(silent.pid):
                sender.send(receiver.id, "tide")
                sender.stats()
                # That gives it 2 s of patience.
                leaver.stdin.close()
                for day in range(20):
                    reader.lookup(str(day)).fetch()
                    time.sleep(0.4)
                demand(leaver.poll() is not None, "the stop still waits after 8 s")
        finally:
            leaver.kill()
