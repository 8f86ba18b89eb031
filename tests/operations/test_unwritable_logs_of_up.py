"""Up tells of each death though its log is full."""

import concurrent.futures
import json
import os
import signal
import subprocess

import moorings
from support import MOORINGS, demand


def scene(control=False):
    words = [MOORINGS, "up", "--json", "--hosts=3", "--memory=32MiB"]
    with (
        open("/dev/null" if control else "/dev/full", "w") as log,
        subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log) as up,
    ):
        try:
            first, *others = json.loads(up.stdout.readline())["nodes"]
            for node in others:
                with (
                    moorings.connect(first["address"]) as watcher,
                    moorings.connect(node["address"]) as doomed,
                ):
                    gone = watcher.watch(doomed.id)
                    os.kill(node["pid"], signal.SIGKILL)
                    if not concurrent.futures.wait([gone], 8).done:
                        return f"after 8 s the cluster has not been told that {node['node']} died"
        finally:
            up.terminate()
    return None


def test_up_tells_of_each_death_though_its_log_is_full():

    wrong = scene()
    demand(not wrong, wrong)
