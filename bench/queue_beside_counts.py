"""Runs `moorings bench counts`, and a queue on four of its nodes while it is timed.

Any arguments are for `counts`. Each load sees the other's values, so no memory gate is shown.
"""

import json
import subprocess
import sys

import moorings

HOSTS, QUEUES_HOSTS = 60, 4
COUNTS_SECONDS, QUEUES_SECONDS = 10, 12


def start(workload: str, nodes: list, *words: str) -> subprocess.Popen:
    addresses = [f"--node={node.address}" for node in nodes]
    command = [sys.executable, "-m", "moorings_bench", workload, "--json", *addresses, *words]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


with moorings.LocalCluster(HOSTS, memory="4G") as cluster:
    counts = start("counts", cluster.nodes, f"--duration={COUNTS_SECONDS}", *sys.argv[1:])
    next(line for line in counts.stderr or () if "running for" in line)
    queue = start(
        "queue", cluster.nodes[-QUEUES_HOSTS:], f"--duration={QUEUES_SECONDS}", "--warm-up=0"
    )
    outputs = [it.communicate() for it in (queue, counts)]
    of_queue, of_counts = (json.loads(out or sys.exit(errors)) for out, errors in outputs)
print(f"queue: {of_queue['items_per_s']:.0f} items a second")
held = "held" if of_counts["rate_held"] else "NOT HELD"
print(f"counts: {of_counts['handoffs_per_s']:.0f} a second, {held}, errors {of_counts['errors']}")
