"""Bug 3726: a skipped step has every later team refused."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import WrongAnswer, demand


def put(team, value, timeout=8):
    """The root's array as a list, None on another rank, or the error as text."""
    try:
        array = team.put_global([value], team.rank, team.size, timeout=timeout)
    except moorings.Error as error:
        return repr(error)
    return None if array is None else array[...].tolist()


def scene(cluster, a, b, control=False):
    ids = [a.id, b.id]

    def days(worker, *numbers):
        return [put(moorings.Team(worker, ids), day, 1 if day == 1 else 5) for day in numbers]

    with ThreadPoolExecutor(1) as pool:
        root = pool.submit(days, a, 1, 2, 3)
        _skipped = moorings.Team(b, ids)
        time.sleep(2 if control else 0.3)
        days(b, 2, 3)
    got = root.result()[1:]
    return got != [[2, 2], [3, 3]] and f"the root got {got}"


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3726")
def test_the_teams_after_a_skipped_step_work(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
