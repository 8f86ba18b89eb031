"""Whatever a program does after a collective call has timed out, no two fields are mixed."""

import asyncio
import gc

import numpy as np
import pytest

import moorings
import moorings.aio
from api.test_teams import SECONDS, on_each
from support import await_empty
from support.faults import paused

SIDE = 9000


def teams_of(*workers, name=None):
    return [moorings.Team(worker, [it.id for it in workers], name=name) for worker in workers]


def put_day(team, day, timeout=SECONDS):
    tile = np.full(SIDE, day)
    return team.put_global(tile, team.rank * SIDE, team.size * SIDE, timeout=timeout)


def leave_unfinished(team, day):
    """A call whose put times out has not begun."""
    while True:
        with pytest.raises(moorings.Timeout) as raised:
            put_day(team, day, timeout=0.5)
        if "message" in str(raised.value):
            return


@pytest.mark.parametrize("with_the_late_rank", [False, True])
def test_a_new_team_gets_no_tile_that_was_meant_for_an_earlier_one(a, b, c, with_the_late_rank):
    first, late, last = teams_of(a, b, c)
    on_each([first, last], lambda team: leave_unfinished(team, 1))
    if with_the_late_rank:
        # A team that was never used would have the next refused.
        pytest.raises(moorings.Timeout, late.plan, 0, 1, None, timeout=0)
    teams = teams_of(a, b, c) if with_the_late_rank else teams_of(a, c)
    for day in 2, 3:
        field, *others = on_each(teams, lambda team, day=day: put_day(team, day))
        assert not any(others) and set(field[...]) == {day}


def test_an_unfinished_put_global_is_carried_on_only_with_the_same_tile(a, b):
    teams = teams_of(a, b)
    leave_unfinished(teams[1], 1)
    with pytest.raises(moorings.Refused, match="unfinished"):
        put_day(teams[1], 2, timeout=20)
    with pytest.raises(moorings.Refused, match="not a plain array"):
        put_day(teams[1], None, timeout=20)
    field, other = on_each(teams, lambda team: put_day(team, 1))
    assert other is None and set(field[...]) == {1}
    field.drop()
    await_empty(a)


def test_a_put_global_whose_backups_are_late_can_be_repeated(start, connect):
    own, backup = start(2).nodes
    teams = teams_of(connect(own), connect(own))
    on_each(teams, lambda team: put_day(team, 1))
    with paused(backup.pid):
        errors = on_each(teams, lambda team: put_day(team, 2, timeout=0.5))
    assert {type(error) for error in errors} <= {moorings.Timeout, moorings.Unavailable}, errors
    field, other = on_each(teams, lambda team: put_day(team, 2))
    assert other is None and set(field[...]) == {2}


def test_an_unfinished_plan_is_carried_on_only_with_the_same_boxes(a, b):
    teams = teams_of(a, b)
    with pytest.raises(moorings.Timeout):
        teams[0].plan(0, 1, slice(0, 1), timeout=1)
    with pytest.raises(moorings.Refused, match="unfinished"):
        teams[0].plan(0, 1, slice(1, 2), timeout=20)
    found = on_each(teams, lambda it: it.plan(it.rank, 1, slice(0, 1)).run([it.rank + 5]).item())
    assert found == [5, 5]


def test_two_fields_that_are_put_at_once_are_not_mixed(a, b):
    async def rank(worker):
        team = moorings.aio.Team(moorings.aio.Worker(worker), [a.id, b.id])

        def put(number, cut):
            start, stop = (0, cut, 10**6)[team.rank :][:2]
            return team.put_global(np.full(stop - start, number), start, 10**6, timeout=SECONDS)

        # The two ranks' puts end in opposite orders.
        return await asyncio.gather(put(1, 1), put(2, 10**6 - 1), return_exceptions=True)

    async def main():
        return await asyncio.gather(rank(a), rank(b))

    (field, refusal), (nothing, other_refusal) = asyncio.run(main())
    assert nothing is None and (field[...] == 1).all()
    assert all("another thread or task" in str(it) for it in (refusal, other_refusal))


def test_ranks_that_give_different_fill_values_are_refused(a, b):
    teams = teams_of(a, b)
    for error in on_each(teams, lambda it: it.put_global([1], it.rank, 3, fill_value=it.rank)):
        assert isinstance(error, moorings.Refused) and "fill value" in str(error)


@pytest.mark.parametrize("call", ["put_global", "run"])
def test_a_team_and_a_plan_that_are_given_up_let_go_of_what_had_come_for_them(a, b, c, call):
    teams = teams_of(a, b, c)
    plans = on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, None if it.rank else np.s_[:]))
    if call == "put_global":
        leave_unfinished(teams[2], 1)
    else:
        pytest.raises(moorings.Timeout, plans[2].run, np.ones(SIDE), timeout=1)
    c.send(a, "behind its tiles")
    a.recv(timeout=SECONDS)
    del teams, plans
    gc.collect()
    await_empty(a)


def test_an_unfinished_run_is_carried_on_only_by_its_own_plan(a, b):
    teams = teams_of(a, b)
    one, other = (on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[:])) for _ in range(2))
    pytest.raises(moorings.Timeout, one[0].run, [0], timeout=0.1)
    for call in lambda: other[0].run([0]), lambda: put_day(teams[0], 1):
        with pytest.raises(moorings.Refused, match="unfinished"):
            call()
    assert on_each([0, 1], lambda n: list(one[n].run([n], timeout=SECONDS))) == [[0, 1]] * 2


def test_letting_go_of_a_plan_whose_run_is_unfinished_ends_the_team(a, b):
    teams = teams_of(a, b)
    plans = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[:]))
    assert isinstance(on_each([0], lambda n: plans[n].run([0], timeout=0.1))[0], moorings.Timeout)
    del plans[0]
    a.send(b, "behind its news")
    b.recv(timeout=SECONDS)
    for error in on_each(teams, lambda it: put_day(it, 1)):
        assert isinstance(error, moorings.PeerGone) and "let go of a plan" in str(error)


def test_ranks_that_wait_in_a_circle_through_rank_0_are_refused(a, b, c):
    """Rank 0 waits for rank 1, which has passed that call by and waits for rank 2."""
    teams = teams_of(a, b, c)
    alone = on_each(teams, lambda it: it.plan(it.rank, 1, None))
    pair = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[1:] if it.rank else None))

    def rank(team):
        if team.rank != 1:
            return put_day(team, 1, 30)
        return [plans[1].run([1], timeout=30) for plans in (alone, pair)]

    for error in on_each(teams, rank):
        assert isinstance(error, moorings.Refused) and "another call" in str(error)


def test_a_rank_lets_go_of_a_tile_for_a_team_that_it_never_makes(a, b):
    team = moorings.Team(b, [a.id, b.id], name="skipped")
    leave_unfinished(team, 1)
    del team
    gc.collect()
    b.send(a, "behind its news")
    a.recv(timeout=SECONDS)
    await_empty(a)


def test_a_root_with_no_tile_can_give_the_fill_value(a, b):
    def put(team):
        return (
            team.put_global([1], 0, 2) if team.rank else team.put_global(None, 0, 2, fill_value=5)
        )

    assert on_each(teams_of(a, b), put)[0][...].tolist() == [1, 5]


@pytest.mark.parametrize("call", ["put_global", "run"])
def test_a_tile_that_comes_after_its_team_or_plan_was_given_up_is_let_go(a, b, call):
    teams = teams_of(a, b)
    if call == "put_global":
        # Rank 1 hears of the drop only when its tile has left.
        leave_unfinished(teams[1], 1)
        del teams[0]
    else:
        wanted = np.s_[:], None
        plans = on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, wanted[it.rank]))
        del plans[0]
        gc.collect()
        with pytest.raises(moorings.Timeout):
            plans.pop().run(np.ones(SIDE), timeout=1)
    gc.collect()
    b.send(a, "behind its tile")
    a.recv(timeout=SECONDS)
    await_empty(a)


def test_a_tile_that_is_sent_before_its_rank_hears_of_the_drop_is_let_go(cluster, a, b):
    teams = teams_of(a, b)
    on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, None if it.rank else np.s_[:]))
    with paused(cluster.nodes[0].pid):
        del teams[0]
        gc.collect()
        with pytest.raises(moorings.Timeout):
            teams.pop().put_global(np.ones(SIDE), SIDE, 2 * SIDE, timeout=4)
    gc.collect()
    await_empty(a)
