"""Both keepers fall silent, and the first is expelled and back before the second is expelled."""

import time

import pytest

from faults import Saved, keepers, paused
from support import MB, SETTLE_SECONDS, await_empty, command, eventually

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("holder", ["worker", "open ticket"])
@pytest.mark.parametrize("returning", [0, 1], ids=["owner", "backup"])
def test_a_value_is_never_called_lost_while_a_member_has_it(start, connect, returning, holder):
    cluster = start(6)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, MB)
    hosts = keepers(saved.handle, cluster)
    back, last = hosts[returning], hosts[1 - returning]
    well = next(node for node in reversed(cluster.nodes) if node not in hosts)
    reader = connect(well)
    if holder == "worker":
        saved = saved.hand(writer, reader)
    else:
        with saved.handle:
            ticket = writer.dumps(saved.handle)
    time.sleep(SETTLE_SECONDS)
    with paused(last.pid):
        with paused(back.pid):
            command("expel", back.id, node=well)
        eventually(lambda: rejoined(reader, cluster))
        time.sleep(SETTLE_SECONDS)
        command("expel", last.id, node=well)
        if holder == "open ticket":
            saved = Saved(reader.loads(ticket, timeout=10), saved.seed)
        with saved.handle:
            saved.check()
        last.kill()
    await_empty(reader)


def rejoined(worker, cluster):
    """A host that was expelled has a new id."""
    return set(worker.stats()["hosts"]) - {node.id for node in cluster.nodes}
