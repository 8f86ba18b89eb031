"""Bug 3545: a wrong `put_global` succeeds on every rank but its root."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
from support import WrongAnswer, demand


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3545")
def test_a_roots_wrong_fill_value_fails_the_call_on_every_rank(start, connect):
    workers = [*map(connect, start(2, memory="64MiB").nodes)]

    def outcomes(worker):
        team, seen = moorings.Team(worker, [each.id for each in workers]), []
        for roots_fill_value in 0, np.nan:
            tile, fill_value = (np.ones(3), np.nan) if team.rank else (None, roots_fill_value)
            try:
                team.put_global(tile, 0, 4, fill_value=fill_value, timeout=10)
                seen.append("made")
            except (moorings.Refused, moorings.PeerGone):
                seen.append("refused")
        return seen

    with ThreadPoolExecutor(2) as threads:
        root, other = threads.map(outcomes, workers)
    demand(root == other and root[1] == "made", f"the root saw {root}, and the other rank {other}")
