"""Bug 3417: a kept spare team mixes steps that overlap."""

from concurrent.futures import ThreadPoolExecutor, wait

import moorings
from support import demand


def put(team, day, timeout=10):
    """The root's array as a list, None on another rank, or the error."""
    try:
        array = team.put_global([day], team.rank, team.size, timeout=timeout)
    except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
        return error.with_traceback(None)
    return None if array is None else array[...].tolist()


def scene(a, b, control=False):
    ids = [a.id, b.id]
    _spare = None if control else moorings.Team(b, ids)
    teams, calls = [], []
    with ThreadPoolExecutor(4) as pool:
        for day in 1, 2:
            teams += [moorings.Team(it, ids) for it in (a, b)]
            calls += [pool.submit(put, team, day, 6) for team in teams[-2:]]
            wait(calls, 0.5)  # The next day is computed meanwhile.
    got = [call.result() for call in calls]
    return ([2, 1] in got or [1, 2] in got) and f"they got {got}"


def test_a_kept_spare_team_mixes_no_steps_that_overlap(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
