"""Bug 3370: a sound published value is called lost after a second mending."""

import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import moorings
from support import demand, eventually


def keepers_of_the_field(cluster):
    words = "ls", "--json", "--node", cluster.nodes[-1].address
    said = subprocess.check_output([Path(sys.executable).with_name("moorings"), *words])
    fields = [it for it in json.loads(said)["values"] if it["nbytes"] == 800_000]
    field = min(fields, key=lambda it: it["age_s"])
    return [node for node in cluster.nodes if node.id in (field["owner"], *field["backups"])]


def lose(nodes, cluster, workers):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.restart(repaired=False)
    deadline = time.monotonic() + 20
    while any(set(it.stats()["hosts"]) != {node.id for node in cluster.nodes} for it in workers):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def scene(control=False):
    with moorings.LocalCluster(2, memory="64MiB", rack="doomed") as cluster:
        writer = moorings.connect(cluster.nodes[0].address)
        box, boxes = writer.put([writer.put(np.ones(100_000))]), []
        # They share a rack, so that their backups are on hosts that are free to die.
        workers = [moorings.connect(cluster.add_node(rack="spared").address) for _ in range(3)]
        first, second, reader = workers
        for worker in workers:
            writer.send(worker, box)
            boxes.append(worker.recv(timeout=10).body)
        copies = [each.fetch()[0].fetch() for each in boxes[:2]]
        lose(cluster.nodes[:2], cluster, workers)

        def publish_on_hosts_that_are_free_to_die():
            first.publish("state", boxes[0])
            keepers = keepers_of_the_field(cluster)
            return not set(keepers) & set(cluster.nodes[3:]) and keepers

        keepers = eventually(publish_on_hosts_that_are_free_to_die, 30)
        if not control:
            reader.lookup("state")
        lose(keepers, cluster, workers[1:])
        second.publish("state", boxes[1])
        with moorings.connect(cluster.nodes[0].address) as newcomer:
            assert (newcomer.lookup("state").fetch()[0].fetch() == copies[1]).all()
        try:
            reader.lookup("state").fetch()[0].fetch()
        except moorings.ValueLost as error:
            return f"the reader got {error!r}"
        finally:
            for worker in writer, *workers:
                worker.close()
    return None


def test_a_lookup_gives_the_second_publishers_copy_of_a_lost_value():
    wrong = scene()
    demand(not wrong, wrong)
