"""Bug 4141: ranks that make the same teams again after an error go on under new names."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

import moorings
from support import demand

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
