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


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3419")
def test_a_timeout_in_one_team_leaves_the_next_team_working(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)


def test_a_second_team_goes_on_once_the_late_rank_has_come_to_the_first(a, b):
    ids = [a.id, b.id]
    first = [moorings.Team(it, ids) for it in (a, b)]
    with ThreadPoolExecutor(3) as pool:
        salt = pool.submit(put, moorings.Team(a, ids), 35, 60)
        wait([salt], 0.5)
        assert isinstance(put(first[1], 15, 2), moorings.Timeout)
        early = put(second := moorings.Team(b, ids), 35, 0.5)
        assert list(pool.map(put, first, [15, 15], [60, 60])) == [[15, 15], None]
        if early is not None:
            assert isinstance(early, moorings.Timeout) and put(second, 35, 60) is None
    assert salt.result() == [35, 35]


@pytest.mark.parametrize(
    "end, error", [("closes", "PeerGone"), ("lets go", "Refused"), ("is given up on", "Refused")]
)
def test_the_wait_for_a_team_in_doubt_ends_if_it_can_no_longer_be_used(a, b, end, error):
    ids = [a.id, b.id]
    ahead = [moorings.Team(b, ids) for _ in range(2)]
    assert isinstance(put(ahead[1], 1, 0.2), moorings.Timeout)
    b.send(a, "behind its news")
    a.recv(timeout=60)
    assert isinstance(put((first := [moorings.Team(a, ids)])[0], 1, 0.2), moorings.Timeout)
    assert "more teams" in str(put(second := moorings.Team(a, ids), 2, 0.5))
    with ThreadPoolExecutor(1) as pool:
        wait([waiting := pool.submit(put, second, 2, 60)], 0.2)
        {"closes": b.close, "lets go": lambda: ahead.pop(0)}.get(end, first.clear)()
    assert type(waiting.result()).__name__ == error
