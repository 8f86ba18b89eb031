"""A handle that a queue has accepted outlives a pause of its value's keepers."""

import contextlib
import multiprocessing
import time

import moorings
from support import await_empty, eventually
from support.faults import keepers, paused


def test_an_item_that_is_queued_while_its_keepers_are_paused_can_be_fetched_later(start, connect):
    cluster = start(4, expel_after=3, carry_limit=1)
    with connect(cluster.nodes[0]) as maker:
        made = maker.put(b"sst" * 10_000)
        away = keepers(made, cluster)
        producer = connect(next(node for node in cluster.nodes if node not in away))
        handle = producer.loads(maker.dumps(made, to=producer))

    def can_be_read():
        with contextlib.suppress(moorings.Unavailable):
            return handle[:3] == b"sst"  # A part leaves no copy on this host.

    with contextlib.closing(multiprocessing.get_context("spawn").Queue()) as queue:
        with paused(*(node.pid for node in away)):
            assert not can_be_read()
            queue.put(handle)
            time.sleep(3)
        eventually(can_be_read, 30)
        item = queue.get(timeout=30)
    handle.drop()
    with item:
        assert item.fetch() == b"sst" * 10_000
    await_empty(producer)
