"""Bug 3418: a late rank with a spare team mixes steps."""

from concurrent.futures import ThreadPoolExecutor

import moorings
from support import demand


def put(team, day, timeout=10, step=None):
    """The root's array as a list, None on another rank, or the error."""
    try:
        array = team.put_global([day], team.rank, team.size, step=step, timeout=timeout)
    except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
        return error.with_traceback(None)
    return None if array is None else array[...].tolist()


def scene(a, b, control=False):
    ids = [a.id, b.id]
    if not control:
        moorings.Team(b, ids)
    assert isinstance(put(moorings.Team(a, ids), 1, 0.5), moorings.Error)
    with ThreadPoolExecutor(1) as pool:
        root = pool.submit(put, moorings.Team(a, ids), 2)
        if put(moorings.Team(b, ids), 1, 5) is not None:
            put(moorings.Team(b, ids), 2)
    return root.result() == [2, 1] and f"the root got {root.result()}"


def test_a_late_rank_with_a_spare_team_mixes_no_steps(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)


def test_a_late_rank_with_a_spare_team_mixes_no_fields_of_one_step(a, b):
    ids, heat, salt = [a.id, b.id], 15, 35
    moorings.Team(b, ids)
    assert isinstance(put(moorings.Team(a, ids), heat, 0.2, step=1), moorings.Error)
    second = moorings.Team(a, ids)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(put, moorings.Team(b, ids), heat, step=1)
        demand((got := put(second, salt, step=1)) != [salt, heat], f"the root got {got}")
