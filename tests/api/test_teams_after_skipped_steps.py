"""Bug 3726: the teams after a skipped step work if they have names."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import demand


def put(team, value, timeout=8, step=None):
    """The root's array as a list, None on another rank, or the error as text."""
    try:
        array = team.put_global([value], team.rank, team.size, step=step, timeout=timeout)
    except moorings.Error as error:
        return repr(error)
    return None if array is None else array[...].tolist()


def scene(cluster, a, b, control=False):
    ids = [a.id, b.id]

    def days(worker, *numbers):
        teams = (moorings.Team(worker, ids, name=f"day {day}") for day in numbers)
        return [put(next(teams), day, 1 if day == 1 else 60) for day in numbers]

    with ThreadPoolExecutor(1) as pool:
        root = pool.submit(days, a, 1, 2, 3)
        _skipped = moorings.Team(b, ids, name="day 1")
        time.sleep(2 if control else 0.3)
        days(b, 2, 3)
    got = root.result()[1:]
    return got != [[2, 2], [3, 3]] and f"the root got {got}"


def test_the_teams_after_a_skipped_step_work(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)


@pytest.mark.parametrize("skipper", [0, 1])
def test_they_do_if_the_calls_give_their_steps(a, b, skipper):
    ids = [a.id, b.id] if skipper else [b.id, a.id]

    def team(worker, day):
        return moorings.Team(worker, ids, name=f"day {day}")

    skipped, second = team(b, 1), team(b, 2)
    assert "Timeout" in put(second, 2, 0.2, step=2)
    b.send(a, "behind its news")
    a.recv(timeout=60)
    assert "Timeout" in put(team(a, 1), 1, 0.2, step=1)
    with ThreadPoolExecutor(1) as pool:
        for day in 2, 3:
            other = pool.submit(put, second if day == 2 else team(b, day), day, 60, day)
            got = [put(team(a, day), day, 60, day), other.result()]
            demand(got[:: 1 if skipper else -1] == [[day, day], None], f"they got {got}")
            skipped = None  # noqa: F841


def test_an_equal_step_does_not_join_one_field_to_another(a, b):
    ids, heat, salt = [a.id, b.id], 15, 35
    _spare, first = moorings.Team(b, ids), moorings.Team(b, ids)
    assert "Timeout" in put(first, heat, 0.2, step=1)
    b.send(a, "behind its news")
    a.recv(timeout=60)
    assert "Timeout" in put(moorings.Team(a, ids), heat, 0.2, step=1)
    with ThreadPoolExecutor(1) as pool:
        repeat = pool.submit(put, first, heat, 60, step=1)
        assert "more teams" in put(moorings.Team(a, ids), salt, 60, step=1)
    assert "more teams" in repeat.result()
