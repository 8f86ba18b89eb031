"""A rank that has raised in one plan or writer leaves no rank waiting for it in another."""

import contextlib
import os
import random

import numpy as np
import pytest

import moorings
from arrays.test_teams import on_each
from moorings import PeerGone, Refused, Tile
from streams.test_streams import drain
from support.open_bugs import begin

# No call comes near this, unless it hangs.
SECONDS = 40


def teams_of(*workers, name=""):
    return [moorings.Team(worker, [it.id for it in workers], name=name) for worker in workers]


def join(workers):
    size = len(workers)
    return on_each(range(size), lambda n: moorings.Team.join(workers[n], "model", n, size))


def writers_of(teams, name):
    return on_each(teams, lambda it: it.writer(name, when_full="drop", timeout=SECONDS))


def chain_of(teams):
    """Each rank's neighbours are the one before it and the one after."""
    return on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[max(0, it.rank - 1) : it.rank + 2]))


def write_and_flush(writer, fields=None):
    writer.write(fields or {}, timeout=SECONDS)
    writer.flush(timeout=SECONDS)


WRONG = {"sst": Tile(np.ones(2), 0, 1)}


def test_a_death_that_a_writer_finds_ends_the_wait_in_a_plan(a, b, c):
    teams = teams_of(a, b, c)
    plans, writers = chain_of(teams), writers_of(teams, "s")
    waiting = begin(lambda: plans[0].run([0], timeout=SECONDS))
    c.close()
    with pytest.raises(PeerGone, match="rank 2"):
        write_and_flush(writers[1])
    assert isinstance(waiting.exception(), PeerGone)


def test_a_death_that_one_team_finds_ends_those_that_have_that_worker_and_no_other(a, b, c):
    first, second = chain_of(teams_of(a, b, c)), chain_of(teams_of(a, b, c, name="second"))
    pair = chain_of(teams_of(a, b))
    c.close()
    with pytest.raises(PeerGone, match="rank 2"):
        first[1].run([1], timeout=SECONDS)
    with pytest.raises(PeerGone, match="rank 2"):
        second[0].run([0], timeout=SECONDS)
    assert on_each([0, 1], lambda n: pair[n].run([n], timeout=SECONDS).tolist()) == [[0, 1]] * 2


def test_a_run_that_a_rank_had_finished_before_it_heard_of_a_death_still_finishes(a, b, c):
    teams = teams_of(a, b, c)
    plans = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[:2] if it.rank < 2 else None))
    writers = writers_of(teams, "s")
    with pytest.raises(moorings.Timeout, match="message"):
        plans[0].run([0], timeout=2)
    assert plans[1].run([1], timeout=SECONDS).tolist() == [0, 1]
    c.close()
    with pytest.raises(PeerGone):
        write_and_flush(writers[1])
    assert plans[0].run([0], timeout=SECONDS).tolist() == [0, 1]


@pytest.mark.parametrize("how", ["wrong tile", "exception", "unpublished"])
def test_a_writers_failure_ends_its_teams_other_writers_but_not_its_plans(a, b, c, how):
    teams = teams_of(a, b, c)
    plans, hourly, daily = chain_of(teams), writers_of(teams, "hourly"), writers_of(teams, "daily")
    strangers = writers_of(teams_of(a, b, c, name="other"), "other")
    if how == "unpublished":
        a.unpublish("daily")
    for writer in daily[:2]:
        writer.write({}, timeout=SECONDS)
    waiting = [begin(write_and_flush, it) for it in hourly[:2]]
    with pytest.raises((Refused, ZeroDivisionError)), daily[2]:
        assert how != "exception" or 1 / 0
        write_and_flush(daily[2], WRONG if how == "wrong tile" else {})
    for error in (it.exception() for it in waiting):
        assert isinstance(error, PeerGone if how == "exception" else Refused)
        assert '"daily"' in str(error)
    assert on_each(range(3), lambda n: len(plans[n].run([n], timeout=SECONDS))) == [2, 3, 2]
    again = [writers_of(teams, name) for name in ("hourly", "daily")]
    del hourly, daily
    for writers in *again, strangers:
        assert on_each(writers, write_and_flush) == [None] * 3


def test_a_writer_that_is_closed_replaced_or_never_opened_ends_no_other(a, b):
    teams = teams_of(a, b)
    kept, closed, replaced = (writers_of(teams, name) for name in ("kept", "closed", "replaced"))
    assert on_each(closed, lambda it: it.close(timeout=SECONDS)) == [None] * 2
    successors = writers_of(teams, "replaced")
    assert all(isinstance(it, Refused) for it in on_each(replaced, write_and_flush))
    assert all(isinstance(it, Refused) for it in on_each(teams, lambda it: it.writer("no cursor")))
    del closed, replaced
    for writers in kept, successors:
        assert on_each(writers, write_and_flush) == [None] * 2


def test_ranks_whose_run_has_failed_can_still_close_their_writer(a, b):
    teams = teams_of(a, b)
    plans, writers = chain_of(teams), on_each(teams, lambda it: it.writer("s", cursors=["x"]))

    def fail_and_close(rank):
        writers[rank].write({}, step=0, timeout=SECONDS)
        with pytest.raises(Refused):
            plans[rank].run([0], step=rank, timeout=SECONDS)
        writers[rank].close(timeout=SECONDS)

    assert on_each([0, 1], fail_and_close) == [None] * 2
    assert drain(a.reader("s", cursor="x")) == [{}]


@pytest.mark.parametrize("then", ["joins again", "closes"])
def test_a_rank_that_goes_on_from_a_failed_run_ends_the_wait_in_a_writer(a, b, then):
    teams = join([a, b])
    plans, writers = chain_of(teams), writers_of(teams, "s")
    waiting = begin(write_and_flush, writers[0])
    for _ in range(2):
        with pytest.raises(Refused):
            plans[1].run([1, 1], timeout=SECONDS)
    if then == "closes":
        pytest.raises(Refused, writers[1].close, timeout=SECONDS)
    else:
        pytest.raises(moorings.Timeout, moorings.Team.join, b, "model", 1, 2, timeout=0.1)
    assert isinstance(waiting.exception(), Refused)


def test_a_rank_that_joins_again_after_its_writer_has_ended_ends_the_wait_in_a_plan(a, b, c):
    teams = join([a, b, c])
    plans, writers = chain_of(teams), writers_of(teams, "s")
    waiting = begin(lambda: plans[0].run([0], timeout=SECONDS))
    with pytest.raises(ZeroDivisionError), writers[2]:
        _ = 1 / 0
    with pytest.raises(PeerGone):
        write_and_flush(writers[1])
    with pytest.raises(moorings.Timeout):
        moorings.Team.join(b, "model", 1, 3, timeout=0.1)
    assert isinstance(waiting.exception(), PeerGone)


def test_a_rank_that_drops_a_joined_team_unused_has_gone(a, b):
    team = join([a, b])[0]
    with pytest.raises(PeerGone, match="rank 1"):
        team.plan(0, 1, np.s_[:], timeout=SECONDS)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "6"))))
def test_ranks_that_mix_plans_and_writers_all_join_again_whatever_befalls_one(
    cluster, connect, seed
):
    size, rng = 5, random.Random(seed)
    calls = rng.choices(["run", "hourly", "hourly", "daily"], k=24)
    victim, moment = rng.randrange(size), rng.randrange(len(calls))
    fault = ["leaves", "wrong tile", "raises"][seed % 3]

    def live(team, is_doomed, kept):
        plan = team.plan(team.rank, 1, np.s_[max(0, team.rank - 1) : team.rank + 2])
        writers = {it: team.writer(it, when_full="drop") for it in ("hourly", "daily")}
        kept += [team, plan, writers]
        for number, call in enumerate(calls):
            is_wrong = is_doomed and number == moment
            if is_wrong and fault != "wrong tile":
                if fault == "raises":
                    writers["daily"].__exit__(ZeroDivisionError)
                return team.worker.close()
            elif call == "run":
                plan.run([0] * (1 + is_wrong), timeout=SECONDS)
            else:
                writers[call].write(WRONG if is_wrong else {}, timeout=SECONDS)
        for writer in writers.values():
            writer.close(timeout=SECONDS)

    def rank(number):
        worker, kept = connect(cluster.nodes[number % 3]), []
        with contextlib.suppress(PeerGone, Refused):
            live(moorings.Team.join(worker, "model", number, size), number == victim, kept)
        worker = worker if worker.alive else connect(cluster.nodes[0])
        live(moorings.Team.join(worker, "model", number, size, timeout=2 * SECONDS), False, kept)

    assert on_each(range(size), rank) == [None] * size
