"""Bug 3419: a timeout in one team has a sound second team refused."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import moorings


def put(team, day, timeout=10):
    """The root's array as a list, None on another rank, or the error."""
    try:
        array = team.put_global([day], team.rank, team.size, timeout=timeout)
    except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
        return error.with_traceback(None)
    return None if array is None else array[...].tolist()


@pytest.mark.parametrize("names", [("heat", "salt"), (None, None)], ids=str)
def test_a_timeout_in_one_team_leaves_the_next_team_working_if_they_have_names(a, b, names):
    ids = [a.id, b.id]
    first = [moorings.Team(it, ids, name=names[0]) for it in (a, b)]
    with ThreadPoolExecutor(2) as pool:
        salt = pool.submit(put, moorings.Team(a, ids, name=names[1]), 35, 60)
        wait([salt], 0.5)
        assert isinstance(put(first[1], 15, 1), moorings.Error)
        put(moorings.Team(b, ids, name=names[1]), 35, 60)
        # Rank 0 comes to the first team at last, and rank 1 repeats its call.
        heat, _ = pool.map(put, first, [15, 15])
    got = [heat, salt.result()]
    if names[0]:
        assert got == [[15, 15], [35, 35]]
    else:  # Rank 0 has done just what one with a spare would.
        assert all(isinstance(it, moorings.Refused) and "a new name" in str(it) for it in got)


def test_a_second_team_goes_on_once_the_late_rank_has_come_to_the_first(a, b):
    ids = [a.id, b.id]
    first = [moorings.Team(it, ids) for it in (a, b)]
    with ThreadPoolExecutor(3) as pool:
        salt = pool.submit(put, moorings.Team(a, ids), 35, 60)
        wait([salt], 0.5)
        assert isinstance(put(first[1], 15, 0.5), moorings.Timeout)
        early = put(second := moorings.Team(b, ids), 35, 0.5)
        assert list(pool.map(put, first, [15, 15], [60, 60])) == [[15, 15], None]
        if early is not None:
            assert isinstance(early, moorings.Timeout) and put(second, 35, 60) is None
    assert salt.result() == [35, 35]


@pytest.mark.parametrize(
    "end, error", [("closes", "PeerGone"), ("lets go", "Refused"), ("keeps it", "Refused")]
)
def test_the_wait_for_a_rank_with_an_unused_team_ends(a, b, end, error):
    ids = [a.id, b.id]
    ahead = [moorings.Team(b, ids) for _ in range(2)]
    assert "an earlier team" in str(put(ahead[1], 1, 0.2))
    assert isinstance(put(first := moorings.Team(a, ids), 1, 0.2), moorings.Timeout)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(put, moorings.Team(a, ids), 2, 60)
        if end == "keeps it":
            # However short its tries are.
            while isinstance(outcome := put(ahead[1], 1, 0.01), moorings.Timeout):
                assert not waiting.done()
            assert isinstance(outcome, moorings.Refused)
        else:
            b.close() if end == "closes" else ahead.pop(0)
    assert [type(it).__name__ for it in (waiting.result(), put(first, 1))] == [error] * 2
