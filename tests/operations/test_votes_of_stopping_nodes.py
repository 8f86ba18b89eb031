"""Voters that are asked to stop while nobody can take their votes."""

import os
import signal
import time

import pytest

from support import eventually
from support.faults import paused


def test_the_log_outlives_two_stops_while_the_third_voter_is_paused(start, connect):
    stays, *going = start(3, voters=3, memory="64MiB").nodes
    worker = connect(stays)
    with paused(stays.pid):
        time.sleep(0.5)
        for node in going:
            os.kill(node.pid, signal.SIGTERM)
        time.sleep(3.5)
    eventually(lambda: not any(node.running for node in going))
    assert not worker.published(timeout=8)


@pytest.mark.parametrize("voters", [1, 3])
def test_a_stop_keeps_no_vote_for_nodes_that_have_ended(start, voters):
    last, *ended = start(3, voters=voters, memory="64MiB", expel_after=120).nodes
    for node in ended:
        node.kill()
    os.kill(last.pid, signal.SIGTERM)
    eventually(lambda: not last.running, 30)
