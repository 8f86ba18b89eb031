"""Two of three voters stop, while the one that stays is paused."""

import os
import signal
import time

import pytest

import moorings
from support import eventually
from support.faults import leader, paused
from support.open_bugs import must_not_raise, side_by_side


@pytest.mark.slow
def test_the_last_voter_leaves_its_vote_to_an_heir_that_has_just_woken(start, connect):
    def attempt(_):
        cluster = start(3, memory="64MiB", voters=3, copies=3)
        stays = leader(cluster)
        (worker := connect(stays)).publish("step", 7)
        leaving = [node for node in cluster.nodes if node is not stays]
        with paused(stays.pid):
            for node in leaving:
                os.kill(node.pid, signal.SIGTERM)
                time.sleep(0.1)
            time.sleep(4)
        eventually(lambda: not any(node.running for node in leaving))
        with must_not_raise(moorings.Unavailable):
            assert worker.published(timeout=6) == ["step"]

    side_by_side(attempt, range(8))
