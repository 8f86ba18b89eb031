"""Bug 4141: ranks that make the same teams again after an error are refused for good."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
from support import WrongAnswer, demand

TRIES = 5


def tries(attempt, workers):
    """Each rank's result, or its last error. The last rank is at fault, in its first try only."""
    ids = [worker.id for worker in workers]

    def rank(worker):
        for number in range(TRIES):
            try:
                return attempt(worker, ids, number == 0 and worker is workers[-1])
            except (moorings.Error, OSError) as error:
                last = repr(error)
        return last

    with ThreadPoolExecutor(len(workers)) as pool:
        return list(pool.map(rank, workers))


@pytest.mark.xfail(reason="bug 4141", raises=WrongAnswer, strict=False)
def test_two_teams_can_be_made_again_after_a_run_has_failed(a, b, c):
    def attempt(worker, ids, is_at_fault):
        heat, salt = moorings.Team(worker, ids), moorings.Team(worker, ids)
        halo = np.s_[max(heat.rank - 1, 0) : heat.rank + 1]
        plan = heat.plan(heat.rank, 1, halo, timeout=3)
        if is_at_fault:
            time.sleep(0.5)  # Rank 0 is no neighbour, so its run ends meanwhile.
        plan.run(np.ones(2 if is_at_fault else 1), step=1, timeout=3)
        plan = salt.plan(salt.rank, 1, halo, timeout=3)
        return plan.run(np.array([salt.rank]), step=1, timeout=3).tolist()

    got = tries(attempt, [a, b, c])
    demand(got == [[0], [0, 1], [1, 2]], f"the ranks got {got}")


@pytest.mark.xfail(reason="bug 4141", raises=WrongAnswer, strict=False)
def test_a_team_can_be_made_again_after_an_error_before_its_first_call(a, b):
    def attempt(worker, ids, is_at_fault):
        team = moorings.Team(worker, ids)
        if is_at_fault:
            time.sleep(0.5)
            raise OSError("the input could not be read")
        array = team.put_global([7], team.rank, 2, step=1, timeout=3)
        return None if array is None else array[...].tolist()

    got = tries(attempt, [a, b])
    demand(got == [[7, 7], None], f"the ranks got {got}")
