"""A host falls silent just before another is expelled, and so may be named as a new backup."""

import json
import time

import pytest

from faults import Saved, keepers, paused
from support import MB, SETTLE_SECONDS, await_empty, command, eventually

pytestmark = pytest.mark.slow

# What promise 1 allows, and half of the time until the silent host is expelled too.
NEW_BACKUP_SECONDS = 15
PUTS_ON_EACH_HOST = 9  # enough for each of its backups to get some


def open_tickets(cluster, connect, lost, apart_from):
    """For values that `lost` keeps: the other keeper, the id, the seed and the only holder."""
    made = []
    for node in cluster.nodes:
        worker = connect(node)
        for _ in range(PUTS_ON_EACH_HOST):
            saved = Saved.put(worker, MB // 4)
            with saved.handle as handle:
                hosts = set(keepers(handle, cluster))
                if lost in hosts and apart_from not in hosts:
                    (other,) = hosts - {lost}
                    made.append((other, handle.id, saved.seed, worker.dumps(handle)))
    time.sleep(SETTLE_SECONDS)
    return made


def with_two_copies(asked, apart_from):
    listed = json.loads(command("ls", "--json", "--limit", "1000", node=asked).stdout)["values"]
    return {
        value["id"]
        for value in listed
        if not value["under_replicated"] and not apart_from & {value["owner"], *value["backups"]}
    }


@pytest.mark.parametrize("silent_index", range(1, 5))
def test_values_get_their_second_copy_and_tickets_load_while_it_is_silent(
    start, connect, silent_index
):
    """Any host may be the one that is named, so each has its turn."""
    cluster = start(5)
    lost, silent = cluster.nodes[0], cluster.nodes[silent_index]
    well = [node for node in cluster.nodes if node not in (lost, silent)]
    made = open_tickets(cluster, connect, lost, apart_from=silent)
    ids = {id for _, id, _, _ in made}
    assert ids
    readers = {node: connect(node) for node in well}
    lost.kill()
    with paused(silent.pid):
        command("expel", lost.id, node=well[0])  # so that it surely comes just after the pause
        eventually(
            lambda: ids <= with_two_copies(well[0], {lost.id, silent.id}), NEW_BACKUP_SECONDS
        )
        loaded = []
        for keeper, _, seed, ticket in made:
            reader = next(reader for node, reader in readers.items() if node is not keeper)
            loaded.append((keeper, Saved(reader.loads(ticket, timeout=5), seed)))
    for keeper, saved in loaded:
        with paused(keeper.pid), saved.handle:  # only the new copy can answer
            saved.check()
    await_empty(readers[well[0]])
