"""Added hosts that are closed after a founder that had all the votes, and no arbiter."""

import pytest

import moorings
from support.open_bugs import begin, demand_soon


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:these hosts have stopped")
def test_added_hosts_close_soon_once_all_voters_are_closed(start):
    first = start(3, voters=3, copies=1)
    added = start(1, join=first.join, secret_file=first.secret_file, copies=1)
    with moorings.connect(added.nodes[0].address) as worker:
        worker.publish("day", worker.put(bytes(1 << 20)))
    first.close()
    closing = begin(added.close)
    try:
        demand_soon(closing.done, 15, "the added hosts are still closing")
    finally:
        added.nodes[0].kill()
        closing.result(90)
