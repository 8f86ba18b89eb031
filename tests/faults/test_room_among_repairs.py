"""Several groups that need a new keeper, on hosts that have just enough room between them."""

import functools
import itertools
import time

import pytest

from support import MB, await_stats, eventually
from support.faults import Saved, declare_dead, kept_by
from support.open_bugs import demand_soon, publish_on, side_by_side, start_in_turn

pytestmark = pytest.mark.slow

ORDERS = list(itertools.permutations(range(3)))[:4]


def fill_tightly(start, connect, order, small):
    """Gives a worker, a host whose larger group fits on only one other, and the handles."""

    def put_on(owner, backup, size):
        worker, aim = connect(owner), connect(backup)
        return kept_by([owner, backup], lambda: worker.put(bytes(size), to=aim.id), 120)

    *rest, x = sorted(start(4, memory="32MiB").nodes, key=lambda node: node.id)
    a, b, c = (rest[place] for place in order)
    held = put_on(a, x, small), put_on(a, c, 14 * MB), put_on(b, x, 15 * MB)
    await_stats(worker := connect(a), values=3, stored_bytes=2 * (small + 29 * MB))
    return worker, x, held


def demand_a_repair(worker, node):
    node.kill()
    demand_soon(lambda: not worker.stats()["under_replicated"], 10, "values lack a backup")


@pytest.mark.parametrize(("small", "may_jam"), [(4 * MB, True), (2 * MB, False)])
def test_a_host_that_status_calls_replaceable_is_replaced(start, connect, small, may_jam):
    def attempt(order):
        worker, node, _held = fill_tightly(start, connect, order, small)
        assert (node.id in worker.stats()["irreplaceable"]) == may_jam
        if not may_jam:
            demand_a_repair(worker, node)

    side_by_side(attempt, ORDERS)


def test_repairs_make_way_for_each_other(start, connect):
    def attempt(order):
        worker, node, _held = fill_tightly(start, connect, order, 4 * MB)
        demand_a_repair(worker, node)

    side_by_side(attempt, ORDERS)


def lay_out(start, connect, places, stores=(32, 32, 32, 32), **settings):
    """Gives a worker of the second host, the nodes, and what each name means."""
    nodes, values = start_in_turn(start, [{"memory": it * MB} for it in stores], **settings), {}
    for number, (owner, backup, megabytes) in enumerate(places):
        values[str(number)] = bytes([number + 1]) * (megabytes * MB)
        publish_on(nodes[owner], nodes[backup], str(number), values[str(number)])
    return connect(nodes[1]), nodes, values


@pytest.mark.parametrize("job", [{}, {"job_memory": 32 * MB}], ids=["overdraft", "moves"])
@pytest.mark.parametrize("second", [0, 2])
def test_a_death_after_groups_have_made_way_loses_nothing(start, connect, second, job):
    worker, nodes, values = lay_out(start, connect, [(0, 2, 4), (2, 0, 15), (1, 3, 15)], **job)
    nodes[3].kill()
    demand_soon(lambda: not worker.stats()["under_replicated"], 25, "values lack a backup")
    handles = {name: worker.lookup(name) for name in values}
    nodes[second].kill()
    assert all(handles[name].fetch() == value for name, value in values.items())


def test_two_groups_change_places_to_make_way(start, connect):
    # The first host has room if the 6 MB left the second for the third, and its 16 followed.
    places = [(0, 1, 6), (1, 3, 10), (0, 2, 16)]
    worker, nodes, _ = lay_out(start, connect, places, stores=(24, 27, 24, 32))
    demand_a_repair(worker, nodes[3])


def test_a_host_makes_way_for_two_groups_of_another(start, connect):
    # The first host has room if the 6 MB left the second for the third, and both its 8 followed.
    places = [(0, 1, 6), (1, 3, 19), (0, 2, 8), (2, 0, 8)]
    worker, nodes, _ = lay_out(start, connect, places, stores=(25, 37, 26, 40))
    demand_a_repair(worker, nodes[3])


def lose_a_keeper_beside_a_full_host(start, connect, **third):
    """Gives a worker of that host, the cluster, and handles to a value that fits nowhere."""
    cluster = start(2, memory=64 * MB)
    owner, backup = cluster.nodes
    publish_on(owner, backup, "field", b"\1" * 20 * MB)
    worker = connect(cluster.add_node(memory=32 * MB, **third))
    held = worker.lookup("field"), worker.create(24 * MB, "u1")
    backup.kill()
    return worker, cluster, held


def test_a_value_that_fits_nowhere_overdraws_a_host_and_outlives_its_owner(start, connect):
    worker, cluster, (handle, _draft) = lose_a_keeper_beside_a_full_host(start, connect)
    eventually(lambda: cluster.nodes[2].id in handle.hosts, 30)
    assert worker.stats()["hosts"][cluster.nodes[2].id]["used_bytes"] >= 44 * MB
    cluster.nodes[0].kill()
    assert handle.fetch() == b"\1" * 20 * MB


def test_a_repair_takes_no_memory_that_its_job_lacks(start, connect):
    worker, cluster, held = lose_a_keeper_beside_a_full_host(start, connect, job_memory=56 * MB)
    eventually(lambda: worker.stats()["under_replicated"], 30)
    time.sleep(5)
    status = worker.stats()
    assert status["under_replicated"] == 1
    assert status["hosts"][cluster.nodes[2].id]["used_bytes"] < 32 * MB
    cluster.add_node()
    eventually(lambda: len(held[0].hosts) == 2 and not worker.stats()["under_replicated"], 30)


def test_groups_are_shuffled_in_a_job_with_no_memory_to_spare(start, connect):
    """The small group must fill the second host, so that a larger one can leave that."""
    sizes = [{"memory": size * MB, "job_memory": size * MB} for size in (38, 27, 25, 18)]
    first, second, third, doomed = nodes = start_in_turn(start, sizes)
    workers = {node: connect(node) for node in nodes}

    def put_on(owner, backup, size):
        put = functools.partial(Saved.put, workers[owner], size * MB, 30, workers[backup].id)
        return kept_by([owner, backup], put, 120)

    held = [put_on(first, doomed, 17), put_on(third, second, 16), put_on(first, third, 6)]
    doomed.kill()
    declare_dead(doomed.id, first)
    eventually(lambda: len({*held[0].handle.hosts} - {doomed.id}) == 2, 90)
    await_stats(workers[first], under_replicated=0)
    assert first.id in held[1].handle.hosts, "no other host has room for both large values"
    for saved in held:
        saved.check(timeout=30)
