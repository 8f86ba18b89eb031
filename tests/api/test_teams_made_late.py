"""Bug 3361: a second team that is made late is mixed with the first."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import moorings
from support import demand

SST, SALT = 15, 35


def scene(a, b, control=False):
    """Each rank puts one field in a thread, and the other itself, with a team for each."""
    ids, arrays, is_late = [a.id, b.id], [], threading.Event()

    def put(team, field):
        if (team.rank, field) == (0, SST):
            is_late.wait(10)  # This thread is slow to begin.
        with contextlib.suppress(moorings.Timeout, moorings.PeerGone):
            array = team.put_global([field], team.rank, 2, timeout=6)
            if array is not None:
                arrays.append(array[...].tolist())

    def put_both(worker):
        with ThreadPoolExecutor(1) as pool:
            first = moorings.Team(worker, ids)
            second = moorings.Team(worker, ids) if control else None
            output = pool.submit(put, first, SST)
            if worker is b:
                wait([output], 2)  # This rank has other work first.
                is_late.set()
            put(second or moorings.Team(worker, ids), SALT)
            output.result()

    def rank(worker):
        try:
            put_both(worker)
        except moorings.Refused as error:
            arrays.append(str(error))
            put_both(worker)

    with ThreadPoolExecutor(2) as ranks:
        list(ranks.map(rank, [a, b]))
    return sorted(arrays, key=str) != [[SST, SST], [SALT, SALT]] and f"they got {arrays}"


def test_a_rank_may_make_its_second_team_late(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
