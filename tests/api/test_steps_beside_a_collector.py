"""Bug 3362: a rank with no step lets the others' steps differ."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import moorings
from support import demand


def scene(*workers, control=False):
    def gather(rank, call):
        team = moorings.Team(workers[rank], [it.id for it in workers])
        tile, at, step = ([rank], rank - 1, rank) if rank else (None, None, 1 if control else None)
        try:
            if call == "put_global":
                got = team.put_global(tile, at, 2, step=step, timeout=10)
            else:
                plan = team.plan(at, 1 if rank else None, None if rank else np.s_[:], timeout=10)
                got = plan.run(tile, out=None if rank else np.zeros(2, int), step=step, timeout=10)
        except moorings.Refused:
            return None
        return None if rank else f"{call} joined steps {got[...]}"

    with ThreadPoolExecutor(3) as pool:
        got = [list(pool.map(gather, range(3), [call] * 3)) for call in ("put_global", "run")]
    return [each[0] for each in got if each[0]]


def test_steps_are_compared_though_the_collector_gives_none(a, b, c):
    wrong = scene(a, b, c)
    demand(not wrong, wrong)
