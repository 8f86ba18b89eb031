"""A call with no timeout ends by itself, even if the host that it needs is never expelled."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import recovery

import moorings
from support import MB, await_empty
from support.faults import Saved, keepers

pytestmark = pytest.mark.slow

EXPEL_AFTER_SECONDS = 6
GIVE_UP_SECONDS = EXPEL_AFTER_SECONDS + 15


def seconds_until_it_gives_up(call):
    began = time.monotonic()
    with pytest.raises((moorings.Unavailable, moorings.Timeout)):
        call()
    return time.monotonic() - began


@pytest.fixture
def network(start):
    with recovery.Network(start, 4, expel_after=EXPEL_AFTER_SECONDS) as network:
        yield network


def test_every_call_about_a_ticket_gives_up_and_leaves_nothing(network, connect):
    cluster = network.cluster
    owner = connect(cluster.nodes[0])
    saved = Saved.put(owner, MB)
    hosts = keepers(saved.handle, cluster)
    third, _ = set(cluster.nodes) - set(hosts)
    worker = connect(third)
    saved = saved.hand(owner, worker)
    to_load, to_cancel = worker.dumps(saved.handle), worker.dumps(saved.handle)
    worker.send(owner.id, "so that the id is known")
    calls = [
        lambda: worker.loads(to_load),
        lambda: worker.cancel(to_cancel),
        lambda: worker.dumps(saved.handle),
        lambda: worker.dumps(saved.handle, to=owner.id),
    ]
    # Neither half of a cluster expels the other, while both reach the arbiter.
    with ThreadPoolExecutor(len(calls)) as pool, network.cut_off(*hosts):
        waits = list(pool.map(seconds_until_it_gives_up, calls, timeout=GIVE_UP_SECONDS + 10))
    assert min(waits) > GIVE_UP_SECONDS - 1
    saved.handle.drop()
    with worker.loads(to_load) as handle:
        Saved(handle, saved.seed).check()
    await_empty(worker)
