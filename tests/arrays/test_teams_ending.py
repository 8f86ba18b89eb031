"""An error that the ranks might not share ends their team on every rank, and a new one works."""

import asyncio
import contextlib
import gc
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import numpy as np
import pytest

import moorings
import moorings.aio
from arrays.test_repeated_calls import SECONDS, all_to_all, fill_store
from arrays.test_teams import on_each, rows_to_columns, transposes
from arrays.test_teams_out_of_step import SIDE, leave_unfinished, put_day, teams_of
from support import await_empty, command, demand
from support.faults import paused
from support.open_bugs import demand_soon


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
        # A rank that has yet to hear of the refusal may first find that another has let go.
        for sender, receiver in itertools.permutations((a, b, c), 2):
            sender.send(receiver, "behind its news")
            receiver.recv(timeout=SECONDS)
        errors = on_each(teams_of(a, b, c), lambda it, n=day, t=timeout: put_day(it, n, t))
        assert set(kinds(errors)) <= {"Timeout", "PeerGone", "Refused"}
    assert all("more teams" in str(it) for it in errors), errors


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


# Bug 3545: a wrong `put_global` succeeds on every rank but its root.


def test_a_roots_wrong_fill_value_fails_the_call_on_every_rank(start, connect):
    workers = [*map(connect, start(2, memory="64MiB").nodes)]

    def outcomes(worker):
        team, seen = moorings.Team(worker, [each.id for each in workers]), []
        for roots_fill_value in 0, np.nan:
            tile, fill_value = (np.ones(3), np.nan) if team.rank else (None, roots_fill_value)
            try:
                team.put_global(tile, 0, 4, fill_value=fill_value, timeout=10)
                seen.append("made")
            except (moorings.Refused, moorings.PeerGone):
                seen.append("refused")
        return seen

    with ThreadPoolExecutor(2) as threads:
        root, other = threads.map(outcomes, workers)
    demand(root == other and root[1] == "made", f"the root saw {root}, and the other rank {other}")


@pytest.mark.parametrize("root", [0, 2])
def test_different_records_fail_the_call_on_every_rank(a, b, c, root):
    def rank(team):
        def put(name):
            return team.put_global(np.ones(1, [(name, "f8")]), team.rank, 3, root=root, timeout=60)

        with pytest.raises(moorings.Refused, match="dtype"):
            put("salt" if team.rank == 1 else "sst")
        return put("sst")

    assert on_each(teams_of(a, b, c), rank)[root][...]["sst"].tolist() == [1, 1, 1]
    await_empty(a)


@pytest.mark.parametrize("then", ["repeats", "lets go", "closes"])
def test_no_rank_waits_for_good_for_a_root_that_has_timed_out(a, b, c, then):
    def put(team, timeout=60):
        tile = None if team.rank == 2 else [1]
        return team.put_global(tile, team.rank, 3, root=2, fill_value=7, timeout=timeout)

    teams = teams_of(a, b, c)
    with contextlib.suppress(moorings.Timeout):
        put(teams[2], 0.2)
    with ThreadPoolExecutor(2) as threads:
        calls = [threads.submit(put, team) for team in teams[:2]]
        assert not wait(calls, 0.5).done
        if then == "repeats":
            assert put(teams[2])[...].tolist() == [1, 1, 7]
        c.close() if then == "closes" else teams.pop()
    wanted = type(None) if then == "repeats" else moorings.PeerGone
    assert [type(call.exception()) for call in calls] == [wanted] * 2


# Bug 4141: ranks that make the same teams again after an error go on under new names.

TRIES = 5


def tries(attempt, workers):
    """Each rank's result, or its last error. The last rank is at fault, in its first try only."""
    ids = [worker.id for worker in workers]

    def rank(worker):
        for number in range(TRIES):
            try:
                return attempt(worker, ids, number == 0 and worker is workers[-1], f"try {number}")
            except (moorings.Error, OSError) as error:
                last = repr(error)
        return last

    with ThreadPoolExecutor(len(workers)) as pool:
        return list(pool.map(rank, workers))


def test_two_teams_can_be_made_again_after_a_run_has_failed(a, b, c):
    def attempt(worker, ids, is_at_fault, name):
        heat, salt = (moorings.Team(worker, ids, name=name) for _ in range(2))
        halo = np.s_[max(heat.rank - 1, 0) : heat.rank + 1]
        plan = heat.plan(heat.rank, 1, halo, timeout=3)
        if is_at_fault:
            time.sleep(0.5)  # Rank 0 is no neighbour, so its run ends meanwhile.
        plan.run(np.ones(2 if is_at_fault else 1), step=1, timeout=3)
        plan = salt.plan(salt.rank, 1, halo, timeout=3)
        return plan.run(np.array([salt.rank]), step=1, timeout=3).tolist()

    got = tries(attempt, [a, b, c])
    demand(got == [[0], [0, 1], [1, 2]], f"the ranks got {got}")


def test_a_team_can_be_made_again_after_an_error_before_its_first_call(a, b):
    def attempt(worker, ids, is_at_fault, name):
        team = moorings.Team(worker, ids, name=name)
        if is_at_fault:
            time.sleep(0.5)
            raise OSError("the input could not be read")
        array = team.put_global([7], team.rank, 2, step=1, timeout=3)
        return None if array is None else array[...].tolist()

    got = tries(attempt, [a, b])
    demand(got == [[7, 7], None], f"the ranks got {got}")


def test_a_spare_that_goes_with_a_failed_team_joins_no_field_to_another(a, b, c):
    """The calls are those of the first test. But the last rank's second team is a spare."""
    ids, heat, salt = [a.id, b.id, c.id], 100, 200

    def run(team, tile, delay=0):
        halo = np.s_[max(team.rank - 1, 0) : team.rank + 1]
        plan = team.plan(team.rank, 1, halo, timeout=3)
        time.sleep(delay)
        return plan.run(np.array(tile), step=1, timeout=3).tolist()

    def rank(worker):
        for number in range(2):
            first, second = moorings.Team(worker, ids), moorings.Team(worker, ids)
            with suppress(moorings.Error):
                if number:
                    return run(first, [salt if worker is c else heat])
                run(first, [heat] * (2 if worker is c else 1), 0.5 * (worker is c))
                run(second, [salt])

    with ThreadPoolExecutor(3) as pool:
        got = list(pool.map(rank, [a, b, c]))
    assert all(len(set(it)) == 1 for it in got if it), got


def test_two_teams_can_be_made_again_if_each_has_its_plan_before_any_run(a, b, c):
    def attempt(worker, ids, is_at_fault, _):
        teams = moorings.Team(worker, ids), moorings.Team(worker, ids)
        rank = teams[0].rank
        halo = np.s_[max(rank - 1, 0) : rank + 1]
        heat, salt = (team.plan(rank, 1, halo, timeout=60) for team in teams)
        if is_at_fault:
            time.sleep(0.5)
        heat.run(np.ones(2 if is_at_fault else 1), step=1, timeout=60)
        # It needs every rank, so none ends while another has to begin again.
        teams[1].put_global([rank], rank, 3, step=1, timeout=60)
        return salt.run(np.array([rank]), step=1, timeout=60).tolist()

    assert tries(attempt, [a, b, c]) == [[0], [0, 1], [1, 2]]


# A team ends after one rank has run a plan that another has yet to get.


def run_early(workers):
    teams = [moorings.Team(each, [it.id for it in workers]) for each in workers]

    def plan(rank, timeout=30):
        own = slice(rank * 100, rank * 100 + 100)
        return teams[rank].plan((own.start, 0), (100, 300), np.s_[:, own], timeout=timeout)

    with pytest.raises(moorings.Timeout):
        plan(2, timeout=2)
    with ThreadPoolExecutor() as pool:
        plans = list(pool.map(plan, [0, 1]))
    with pytest.raises(moorings.Timeout):
        plans[1].run(np.ones((100, 300)), timeout=2)


def test_a_rank_lets_go_of_the_parts_of_a_plan_that_it_never_got(a, b, c):
    run_early([a, b, c])
    gc.collect()
    with pytest.raises(moorings.Timeout):
        c.recv(timeout=1)
    demand_soon(lambda: not a.stats()["values"], 15, "a part is still stored")


# Bug 3911: a rank whose own put has failed blames another.

LONG_SIDE = 100_000


def run(plan, timeout):
    return on_each([plan], lambda it: it.run(np.ones(LONG_SIDE), timeout=timeout))[0]


def test_a_rank_whose_put_fails_in_a_run_raises_that_error(start, connect):
    nodes = start(3, memory="64MiB").nodes
    teams = teams_of(*(connect(nodes[host]) for host in (0, 0, 1)))
    plans = on_each(teams, lambda it: it.plan(it.rank * LONG_SIDE, LONG_SIDE, np.s_[:]))
    command("drain", node=nodes[0])
    # Rank 1 comes upon rank 0's failed part. Rank 0 only hears that the team has ended.
    while isinstance(first := run(plans[0], 0.5), moorings.Timeout) and "message" not in str(first):
        pass
    second = run(plans[1], 30)
    errors = [run(plans[2], 30), second, run(plans[0], 30)]
    assert [type(it) for it in errors] == [moorings.Refused, moorings.NotSaved, moorings.NotSaved]
    assert all("drained" in str(it) for it in errors)


# Bug 3416: a kept spare team leaves every rank waiting.
@pytest.mark.parametrize("spares", [(0, 1, 0), (1, 0, 0), (0, 1, 2)], ids=str)
def test_a_kept_spare_team_is_refused_on_every_rank(a, b, c, spares):
    _kept = make_spares((a, b, c), spares)
    for error in on_each(teams_of(a, b, c), lambda it: put_day(it, 0)):
        demand(isinstance(error, moorings.Refused) and "more teams" in str(error), repr(error))


# Bug 3419: a timeout in one team has a sound second team refused.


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
