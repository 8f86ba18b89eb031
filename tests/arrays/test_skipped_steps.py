"""A rank that skips a step, or keeps a spare team, joins no field to another."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import moorings
from support import demand, script


def put(team, value, timeout=8, step=None):
    """The root's array as a list, None on another rank, or the error as text."""
    try:
        array = team.put_global([value], team.rank, team.size, step=step, timeout=timeout)
    except moorings.Error as error:
        return repr(error)
    return None if array is None else array[...].tolist()


def skip_a_step(cluster, a, b, control=False):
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
    wrong = skip_a_step(cluster, a, b)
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


# Bug 4021: after a skipped step whose team is let go of, later teams with names work.

RANK = """
import json, sys, moorings

worker, got = moorings.connect(sys.argv[1]), []
print(worker.id)
ids = input().split()
for day in range(1, 7):
    team = moorings.Team(worker, ids, name=f"day {day}")
    if day == int(sys.argv[2]):
        kept = team if sys.argv[3] == "True" else None
        continue
    try:
        field = team.put_global([day], team.rank, 2, step=day, timeout=1 if day == 2 else 60)
        got.append(None if field is None else field[...].tolist())
    except moorings.Error as error:
        got.append(repr(error))
print(json.dumps(got))
input()
"""


def skip_a_step_and_rebind(cluster, control=False):
    """Rank 1 skips day 2. In the control it keeps that day's team."""
    with contextlib.ExitStack() as stack:
        ranks = [
            stack.enter_context(script(RANK, node.address, skipped, control))
            for node, skipped in zip(cluster.nodes, [0, 2], strict=False)
        ]
        ids = [rank.stdout.readline().strip() for rank in ranks]
        for rank in ranks:
            print(*ids, file=rank.stdin, flush=True)
        got = json.loads(ranks[0].stdout.readline())[2:]
    return got != [[day, day] for day in range(3, 7)] and f"the root got {got}"


def test_the_teams_after_a_skipped_step_work_though_its_team_was_let_go_of(cluster):
    wrong = skip_a_step_and_rebind(cluster)
    demand(not wrong, wrong)


# Bug 4063: a plain loop that skips one call joins later calls to the wrong ones.
@pytest.mark.parametrize(("fields", "gives_steps"), [([100], False), ([100, 200], True)])
def test_a_loop_that_skips_a_call_mixes_no_later_ones(a, b, fields, gives_steps):
    def days(worker):
        for day in 1, 2, 3, 4:
            for field in fields:
                team = moorings.Team(worker, [a.id, b.id])
                if (worker, day, field) != (b, 2, fields[0]):
                    yield put(team, field + day, 2, day if gives_steps else None)

    with ThreadPoolExecutor(2) as pool:
        got, _ = pool.map(list, [days(a), days(b)])
    arrays = [it for it in got if isinstance(it, list)]
    demand(all(own == other for own, other in arrays), arrays)


# Bug 4061: a spare team and a skipped step join one field to another.
HEAT, SALT = 100, 200


def test_a_spare_and_a_skipped_step_join_no_field_to_another(a, b):
    ids = [a.id, b.id]
    kept = [moorings.Team(b, ids)]

    def days(worker):
        for day in 1, 2, 3:
            for field in HEAT, SALT:
                kept.append(team := moorings.Team(worker, ids))
                if (worker, day) != (a, 1):
                    yield put(team, field + day, 0.4 if day == 1 else 2, day)

    with ThreadPoolExecutor(2) as pool:
        got, _ = pool.map(list, [days(a), days(b)])
    demand(all(it[0] == it[1] for it in got if isinstance(it, list)), got)


# Bug 3417: a kept spare team mixes steps that overlap.


def put_overlapping(team, day, timeout=10):
    """The root's array as a list, None on another rank, or the error."""
    try:
        array = team.put_global([day], team.rank, team.size, timeout=timeout)
    except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
        return error.with_traceback(None)
    return None if array is None else array[...].tolist()


def overlap_steps(a, b, control=False):
    ids = [a.id, b.id]
    _spare = None if control else moorings.Team(b, ids)
    teams, calls = [], []
    with ThreadPoolExecutor(4) as pool:
        for day in 1, 2:
            teams += [moorings.Team(it, ids) for it in (a, b)]
            calls += [pool.submit(put_overlapping, team, day, 6) for team in teams[-2:]]
            wait(calls, 0.5)  # The next day is computed meanwhile.
    got = [call.result() for call in calls]
    return ([2, 1] in got or [1, 2] in got) and f"they got {got}"


def test_a_kept_spare_team_mixes_no_steps_that_overlap(a, b):
    wrong = overlap_steps(a, b)
    demand(not wrong, wrong)


# Bug 3418: a late rank with a spare team mixes steps.


def put_late(team, day, timeout=10, step=None):
    """The root's array as a list, None on another rank, or the error."""
    try:
        array = team.put_global([day], team.rank, team.size, step=step, timeout=timeout)
    except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
        return error.with_traceback(None)
    return None if array is None else array[...].tolist()


def come_late_with_a_spare(a, b, control=False):
    ids = [a.id, b.id]
    if not control:
        moorings.Team(b, ids)
    assert isinstance(put_late(moorings.Team(a, ids), 1, 0.5), moorings.Error)
    with ThreadPoolExecutor(1) as pool:
        root = pool.submit(put_late, moorings.Team(a, ids), 2)
        if put_late(moorings.Team(b, ids), 1, 5) is not None:
            put_late(moorings.Team(b, ids), 2)
    return root.result() == [2, 1] and f"the root got {root.result()}"


def test_a_late_rank_with_a_spare_team_mixes_no_steps(a, b):
    wrong = come_late_with_a_spare(a, b)
    demand(not wrong, wrong)


def test_a_late_rank_with_a_spare_team_mixes_no_fields_of_one_step(a, b):
    ids, heat, salt = [a.id, b.id], 15, 35
    moorings.Team(b, ids)
    assert isinstance(put_late(moorings.Team(a, ids), heat, 0.2, step=1), moorings.Error)
    second = moorings.Team(a, ids)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(put_late, moorings.Team(b, ids), heat, step=1)
        demand((got := put_late(second, salt, step=1)) != [salt, heat], f"the root got {got}")
