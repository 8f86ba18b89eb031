"""`watch` keeps to its timeout while nobody can say who has a name."""

import contextlib
import time

import moorings
from support import demand
from support.faults import paused


def test_watch_by_name_keeps_to_its_timeout_with_no_leader(start, connect):
    cluster = start(2, expel_after=8)
    watcher = connect(cluster.nodes[0])
    connect(cluster.nodes[1], "member")
    with paused(cluster.arbiter.pid):
        began = time.monotonic()
        with contextlib.suppress(moorings.Timeout, moorings.Unavailable):
            watcher.watch("member", timeout=0.5)
        took = time.monotonic() - began
    demand(took < 5, took)
