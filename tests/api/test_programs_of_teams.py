"""Bug 4063: ranks that make the same teams never get a mixed array, whatever they skip."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import moorings

TIMEOUT = 0.2
DAYS = 1, 2, 3


class Program(NamedTuple):
    skipper: int | None  # This rank makes the first day's teams, and no call in them.
    keeps_teams: bool
    fields: tuple[int, ...]  # Each has a team for each day.
    gives_steps: bool
    delays: tuple[float, float]  # Before each rank's first call, in timeouts.


PROGRAMS = [
    Program(*choices)
    for choices in itertools.product(
        [None, 0, 1],
        [False, True],
        [(100,), (100, 200)],
        [False, True],
        [(0, 0), (0.5, 0), (0, 0.5), (1.5, 0), (0, 1.5)],
    )
]


def play(program, worker, ids):
    """What each call gave this rank: an array as a list, None, or an error as text."""
    kept, got = [], []
    for day, field in itertools.product(DAYS, program.fields):
        team = moorings.Team(worker, ids)
        kept += [team] * program.keeps_teams
        if (day, team.rank) == (1, program.skipper):
            continue
        if not got:
            time.sleep(program.delays[team.rank] * TIMEOUT)
        step = day if program.gives_steps else None
        timeout = TIMEOUT if day == 1 else 60 if program.skipper is None else 2 * TIMEOUT
        try:
            array = team.put_global([field + day], team.rank, 2, step=step, timeout=timeout)
            got.append(None if array is None else array[...].tolist())
        except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
            got.append(repr(error))
    return got


def test_ranks_that_make_the_same_teams_never_mix_them(cluster):
    def root_of(program):
        with (
            moorings.connect(cluster.nodes[0].address) as a,
            moorings.connect(cluster.nodes[1].address) as b,
            ThreadPoolExecutor(2) as ranks,
        ):
            return list(ranks.map(lambda it: play(program, it, [a.id, b.id]), [a, b]))[0]

    with ThreadPoolExecutor(24) as pool:
        results = dict(zip(PROGRAMS, pool.map(root_of, PROGRAMS), strict=True))
    for program, got in results.items():
        assert all(it[0] == it[1] for it in got if isinstance(it, list)), (program, got)
        if program.skipper is None:
            right = [[field + day] * 2 for day in DAYS[1:] for field in program.fields]
            assert got[len(program.fields) :] == right, program
