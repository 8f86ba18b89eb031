"""A team's call that is repeated after each timeout, while only its backups lack room."""

import contextlib
import time

import numpy as np
import pytest

import moorings
from support import MB, WrongAnswer

pytestmark = pytest.mark.slow

# A put gives up on room after 20 s.
SOON_ENOUGH = 26


def test_a_repeated_put_global_raises_once_its_backup_has_found_no_room(start, connect):
    cluster = start(2, memory="16MiB")
    # Drafts, since backups would move to the new host and leave room.
    held = [connect(node).create(12 * MB, "u1") for node in cluster.nodes]
    worker = connect(cluster.add_node(memory="256MiB"))
    team, tile = moorings.Team(worker, [worker.id]), np.ones(MB)
    deadline = time.monotonic() + SOON_ENOUGH
    with pytest.raises(moorings.StoreFull):
        while time.monotonic() < deadline:
            with contextlib.suppress(moorings.Timeout):
                team.put_global(tile, (0,), tile.shape, timeout=1)
        raise WrongAnswer(f"it still times out, beside {len(held)} drafts that leave no room")


def test_it_raises_as_soon_if_its_put_fails_between_two_tries(start, connect):
    cluster = start(2, memory="16MiB")
    held = [connect(node).create(12 * MB, "u1") for node in cluster.nodes]
    worker = connect(cluster.add_node(memory="256MiB"))
    team, tile = moorings.Team(worker, [worker.id]), np.ones(MB)
    with pytest.raises(moorings.Timeout):
        team.put_global(tile, (0,), tile.shape, timeout=1)
    time.sleep(22)
    with pytest.raises(moorings.StoreFull):
        team.put_global(tile, (0,), tile.shape, timeout=10)
    assert len(held) == 2
