"""A node that stops just after its workers have loaded open tickets."""

import os
import signal
import time

import pytest

from support import eventually, script
from support.faults import paused
from support.open_bugs import demand_soon, side_by_side

PROGRAM = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1])
    tickets = [worker.dumps(worker.put(bytes(100_000))) for _ in range(50)]
    print()
    input()
    for ticket in tickets:
        worker.loads(ticket).drop()
"""


@pytest.mark.slow
def test_a_stop_ends_the_tickets_that_its_workers_have_loaded(start, connect):
    def attempt(_):
        owner, backup = start(2, memory="64MiB").nodes
        with script(PROGRAM, owner.address) as program:
            program.stdout.readline()
            with paused(backup.pid):
                program.communicate("\n", 10)
                os.kill(owner.pid, signal.SIGTERM)
                time.sleep(0.5)
        assert program.returncode == 0
        eventually(lambda: not owner.running)
        worker = connect(backup)
        demand_soon(lambda: not worker.stats()["values"], 10, "values are still stored")

    side_by_side(attempt, range(8))
