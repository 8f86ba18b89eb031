"""An error that the ranks might not share ends their team on every rank, and a new one works."""

import asyncio
import threading
import time

import numpy as np
import pytest

import moorings
import moorings.aio
from api.test_teams import on_each, rows_to_columns, transposes
from api.test_teams_out_of_step import SIDE, leave_unfinished, put_day, teams_of
from api.test_teams_repeats import SECONDS, all_to_all, fill_store
from support import await_empty
from support.faults import paused


def kinds(outcomes):
    return [type(each).__name__ for each in outcomes]


def test_one_full_store_ends_the_team_and_no_retry_mixes_steps(start, connect):
    workers = [*map(connect, start(3, memory="32MiB").nodes)]
    teams = teams_of(*workers)
    plans = on_each(teams, lambda it: rows_to_columns(it, 200))
    # Room for one of its two parts.
    spare = workers[1].create(400_000, "u1")
    hoard = fill_store(workers[1])
    del spare
    with pytest.raises(moorings.StoreFull):
        transposes(teams[1], plans[1], 0, 200, timeout=2)
    hoard.clear()
    for step in 0, 1:
        for error in on_each(teams, lambda it, n=step: transposes(it, plans[it.rank], n, 200, 20)):
            assert isinstance(error, moorings.Refused) or (step, error) == (0, True)
    await_empty(workers[0])
    again = on_each(teams_of(*workers), lambda it: transposes(it, rows_to_columns(it), 0))
    assert again == [True] * 3


@pytest.mark.parametrize(
    "wrong",
    [{"root": 2}, {"root": 1}, {"root": "0"}, {"timeout": np.nan}, {"timeout": "3"}],
    ids=str,
)
def test_any_wrong_argument_of_put_global_fails_that_call_on_every_rank(a, b, wrong):
    def put(team):
        options = {"timeout": SECONDS} | (wrong if team.rank else {})
        with pytest.raises((moorings.Refused, TypeError)):
            team.put_global(np.full(SIDE, 1), team.rank * SIDE, 2 * SIDE, **options)
        return put_day(team, 2, SECONDS)

    assert set(on_each(teams_of(a, b), put)[0][...]) == {2}


def test_a_failed_run_reaches_a_rank_that_waits_for_another_in_another_plan(a, b, c):
    teams = teams_of(a, b, c)
    first, second = all_to_all(teams), all_to_all(teams)

    def run(rank):
        time.sleep(0.3 * rank)
        return (first, second)[rank][rank].run(np.ones(SIDE), timeout=(SECONDS, np.nan)[rank])

    errors = [*on_each([0, 1], run), *on_each(teams, lambda it: put_day(it, 1, SECONDS))]
    assert kinds(errors) == ["Refused"] * 5 and all("NaN" in str(it) for it in errors)
    await_empty(a)


def make_spares(workers, counts):
    ids = [it.id for it in workers]
    return [moorings.Team(it, ids) for it, n in zip(workers, counts, strict=True) for _ in range(n)]


@pytest.mark.parametrize("spares", [(0, 1, 0), (1, 0, 0), (0, 1, 2)], ids=str)
def test_a_spare_team_that_is_kept_never_mixes_steps(a, b, c, spares):
    _kept = make_spares((a, b, c), spares)
    for day, timeout in enumerate([0.5, SECONDS, SECONDS]):
        errors = on_each(teams_of(a, b, c), lambda it, n=day, t=timeout: put_day(it, n, t))
        assert set(kinds(errors)) <= {"Timeout", "PeerGone", "Refused"}
    assert all("more teams" in str(it) for it in errors)


@pytest.mark.parametrize("spares", [(0, 1, 0), (1, 0, 0), (0, 1, 2)], ids=str)
@pytest.mark.parametrize("is_kept_at_first", [False, True])
def test_a_spare_team_fails_each_call_on_every_rank(a, b, c, spares, is_kept_at_first):
    kept = make_spares((a, b, c), spares)
    if is_kept_at_first:
        threading.Timer(0.5, kept.clear).start()
    else:
        kept.clear()
    for day in range(3):
        for error in on_each(teams_of(a, b, c), lambda it, day=day: put_day(it, day, SECONDS)):
            assert isinstance(error, moorings.Refused) and "more teams" in str(error)
            assert "a new name" in str(error)
    for day, teams in enumerate([teams_of(a, c, b), teams_of(a, b, c, name="new")], 3):
        field, *_ = on_each(teams, lambda it, day=day: put_day(it, day, SECONDS))
        assert set(field[...]) == {day}


def test_teams_with_names_may_be_used_in_any_order(a, b):
    def rank(worker):
        time.sleep(0.2 * (worker is a))
        teams = [moorings.Team(worker, [a.id, b.id], name=f"day {day}") for day in range(4)]
        return [put_day(teams[day], day, SECONDS) for day in (2, 0, 3)]

    assert [set(field[...]) for field in on_each([a, b], rank)[0]] == [{2}, {0}, {3}]


def test_an_unused_team_leaves_the_earlier_ones_working(a, b):
    teams = teams_of(a, b)
    plans = all_to_all(teams)
    moorings.Team(b, [a.id, b.id])
    assert kinds(on_each(teams_of(a, b), lambda it: put_day(it, 1))) == ["Refused"] * 2
    assert on_each(plans, lambda it: it.run(np.ones(SIDE), timeout=SECONDS).all()) == [True] * 2


def test_a_task_may_begin_a_later_team_first(a, b):
    async def rank(worker):
        teams = [moorings.aio.Team(moorings.aio.Worker(worker), [a.id, b.id]) for _ in range(3)]
        return await asyncio.gather(*(put_day(teams[day], day) for day in (2, 1, 0)))

    fields = on_each([a, b], lambda worker: asyncio.run(rank(worker)))[0]
    assert [set(field[...]) for field in fields] == [{2}, {1}, {0}]


def test_a_name_is_text(a):
    with pytest.raises(TypeError, match="name is text"):
        moorings.Team(a, [a.id], name=7)


def test_a_death_that_one_plan_finds_ends_the_wait_in_another(a, b, c):
    teams = teams_of(a, b, c)
    # Only rank 1 is a neighbour of rank 2, and only in the first plan.
    there = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[1:] if it.rank else None))
    back = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[:2] if it.rank < 2 else None))
    c.close()
    errors = on_each([0, 1], lambda n: [it[n].run([1], timeout=SECONDS) for it in (there, back)])
    assert kinds(errors) == ["PeerGone"] * 2 and all("rank 2" in str(it) for it in errors)


def test_a_death_is_found_while_a_rank_waits_for_a_late_one(a, b, c):
    teams = teams_of(a, b, c)
    c.close()
    with pytest.raises(moorings.PeerGone, match="rank 2"):
        put_day(teams[0], 1, SECONDS)


@pytest.mark.parametrize("how", ["closes", "lets go", "fails"])
def test_a_rank_that_finishes_first_fails_only_the_calls_that_it_has_not_made(a, b, c, how):
    chain = [np.s_[:2], np.s_[:], np.s_[1:]]
    plans = on_each(teams_of(a, b, c), lambda it: it.plan(it.rank, 1, chain[it.rank]))
    with pytest.raises(moorings.Timeout, match="message"):
        plans[1].run([1], timeout=2)
    assert list(plans[0].run([0], timeout=SECONDS)) == [0, 1]
    if how == "closes":
        a.close()
    elif how == "lets go":
        plans[0] = None
    else:
        pytest.raises(moorings.Refused, plans[0].run, [0, 0])
    time.sleep(0.2)

    def run(rank):
        return list(plans[rank].run([rank], timeout=SECONDS))

    assert on_each([1, 2], run) == [[0, 1, 2], [1, 2]]
    errors = on_each([1, 2], lambda rank: run(rank) and run(rank))
    assert kinds(errors) == ["Refused" if how == "fails" else "PeerGone"] * 2


@pytest.mark.parametrize("call", ["run", "put_global"])
def test_ranks_that_give_different_steps_are_refused(a, b, call):
    def rank(team):
        plan = team.plan(team.rank, 1, np.s_[:])
        make = plan.run if call == "run" else lambda it, **k: team.put_global(it, team.rank, 2, **k)
        make([7], step=7, timeout=SECONDS)
        return make([7 + team.rank], step=7 + team.rank, timeout=SECONDS)

    for error in on_each(teams_of(a, b), rank):
        assert isinstance(error, moorings.Refused) and "step 8" in str(error)


def test_two_runs_at_once_that_only_one_rank_refuses_end_the_team(a, b):
    async def main():
        teams = [moorings.aio.Team(moorings.aio.Worker(it), [a.id, b.id]) for it in (a, b)]
        early, late = await asyncio.gather(*(it.plan(it.rank, 1, np.s_[:]) for it in teams))
        both = asyncio.gather(early.run([1]), early.run([2]), return_exceptions=True)
        await asyncio.sleep(0.1)
        assert list(await late.run([1])) == [1, 1]
        assert kinds(await both) == ["ndarray", "Refused"]
        return await asyncio.gather(early.run([3]), late.run([2]), return_exceptions=True)

    assert kinds(asyncio.run(main())) == ["Refused"] * 2


def test_a_put_global_that_only_its_root_can_refuse_leaves_the_ranks_in_step(a, b):
    def put(team, day, fill_value):
        if team.rank == 0:
            return team.put_global(None, 0, 2, fill_value=fill_value, timeout=SECONDS)
        return team.put_global([day], 0, 2, timeout=SECONDS)

    teams = teams_of(a, b)
    for error in on_each(teams, lambda it: put(it, 1, 0.5)):
        assert isinstance(error, moorings.Refused) and "fill_value" in str(error)
    assert on_each(teams, lambda it: put(it, 2, 0))[0][...].tolist() == [2, 0]


def test_a_tile_that_fails_by_chance_in_a_repeat_ends_the_team(a, b):
    class Unreadable:
        def __array__(self, dtype=None, copy=None):
            raise OSError("the disk is away")

    teams = teams_of(a, b)
    leave_unfinished(teams[0], 1)
    with pytest.raises(moorings.Refused):
        teams[0].put_global(Unreadable(), 0, 2 * SIDE)
    for error in on_each(teams, lambda it: put_day(it, 1, SECONDS)):
        assert isinstance(error, moorings.Refused) and "the disk is away" in str(error)


def test_news_of_an_end_that_misses_a_worker_fails_no_flush(a, b):
    teams = teams_of(a, b)
    all_to_all(teams)
    a.flush()
    b.close()
    with pytest.raises(moorings.PeerGone):
        a.recv(sender=b.id, timeout=SECONDS)
    teams.clear()
    a.flush()
    time.sleep(0.3)  # For the news to come back.
    a.flush()


def test_a_flush_succeeds_after_letting_go_of_a_team_whose_other_rank_has_left(a, b):
    teams = teams_of(a, b)
    all_to_all(teams)
    b.close()
    with pytest.raises(moorings.PeerGone):
        a.recv(sender=b.id, timeout=SECONDS)
    a.put(b"").drop()  # Its answer comes behind the node's word that the rank has gone.
    teams.clear()
    a.flush()


def test_news_that_crosses_a_ranks_leaving_fails_no_flush(start, connect):
    here, there, _ = start(3).nodes
    a, b, witness = map(connect, (here, there, there))
    teams = teams_of(a, b)
    all_to_all(teams)
    b.flush()
    with paused(here.pid):
        b.close()
        pytest.raises(moorings.PeerGone, witness.recv, sender=b.id, timeout=SECONDS)
        teams.clear()
    a.flush()


def test_news_does_not_hide_the_loss_of_a_message_before_it(start, connect):
    here, there, _ = start(3).nodes
    a, b, witness = map(connect, (here, there, there))
    teams = teams_of(a, b)
    all_to_all(teams)
    b.flush()
    a.send(b.id, "in time")
    a.flush()
    with paused(here.pid):
        b.close()
        pytest.raises(moorings.PeerGone, witness.recv, sender=b.id, timeout=SECONDS)
        a.send(b.id, "too late", timeout=SECONDS)
        teams.clear()
    time.sleep(0.3)  # For both to come back.
    pytest.raises(moorings.PeerGone, a.flush)


def test_a_teams_message_does_not_keep_recv_from_waiting_for_a_names_next_holder(a, b):
    teams = teams_of(a, b)
    b.send(a, "ready")
    a.recv(sender="b", timeout=SECONDS)
    leave_unfinished(teams[1], 1)
    b.close()
    with pytest.raises(moorings.PeerGone):
        a.recv(sender="b", timeout=SECONDS)

    def restart():
        time.sleep(0.5)
        with moorings.connect(b.address, name="b") as successor:
            successor.send(a, "again")

    calls = [lambda: a.recv(sender="b", timeout=SECONDS).body, restart]
    assert on_each(calls, lambda call: call()) == ["again", None]
