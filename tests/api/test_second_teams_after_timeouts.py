"""Bug 3419: a timeout in one team has a sound second team refused."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import moorings
from support import WrongAnswer, demand


def put(team, day, timeout=10):
    """The root's array as a list, None on another rank, or the error."""
    try:
        array = team.put_global([day], team.rank, team.size, timeout=timeout)
    except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
        return error.with_traceback(None)
    return None if array is None else array[...].tolist()


def scene(a, b, control=False):
    ids = [a.id, b.id]
    first = [moorings.Team(it, ids) for it in (a, b)]
    second = moorings.Team(b, ids) if control else None
    with ThreadPoolExecutor(2) as pool:
        salt = pool.submit(put, moorings.Team(a, ids), 35)
        wait([salt], 0.5)
        assert isinstance(put(first[1], 15, 3), moorings.Timeout)
        put(second or moorings.Team(b, ids), 35)
        # Rank 0 comes to the first team at last, and rank 1 repeats its call.
        heat, _ = pool.map(put, first, [15, 15])
    got = [heat, salt.result()]
    return got != [[15, 15], [35, 35]] and f"they got {got}"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3419")
def test_a_timeout_in_one_team_leaves_the_next_team_working(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
