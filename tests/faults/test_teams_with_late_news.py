"""Bug 3725: late news has a sound team refused."""

import time
from concurrent.futures import ThreadPoolExecutor

import moorings
from support import demand
from support.network import cut_off, heal, isolated


def put(team, value, timeout=8):
    """The root's array as a list, None on another rank, or the error as text."""
    try:
        array = team.put_global([value], team.rank, team.size, timeout=timeout)
    except moorings.Error as error:
        return repr(error)
    return None if array is None else array[...].tolist()


def scene(control=False):
    with moorings.LocalCluster(3, memory="64MiB") as cluster, ThreadPoolExecutor(4) as pool:
        a, b, c = (moorings.connect(node.address) for node in cluster.nodes)
        ids = [a.id, b.id, c.id]

        def in_turn(worker):
            return [put(moorings.Team(worker, ids), field) for field in (15, 35)]

        root, _ = pool.submit(in_turn, a), pool.submit(in_turn, b)
        first, second = moorings.Team(c, ids), moorings.Team(c, ids)
        pool.submit(put, second, 35)
        time.sleep(1)
        if not control:
            cut_off([cluster.nodes[1]], [cluster.nodes[2]])
        pool.submit(put, first, 15)
        time.sleep(0.1)
        if not control:
            heal()
        got = root.result()
    return got != [[15] * 3, [35] * 3] and f"the root got {got}"


@isolated
def test_a_team_whose_call_has_finished_is_no_spare(tmp_path):
    wrong = scene()
    demand(not wrong, wrong)
