"""A value that has lost a keeper gets another, whatever else the hosts are doing."""

import collections
import contextlib
import itertools
import json
import math
import os
import random
import signal
import subprocess
import threading
import time

import pytest

import moorings
from moorings_check import disk
from support import MB, MOORINGS, arbiter, await_stats, command, demand, eventually
from support.faults import Saved, declare_dead, keepers, kept_by, paused
from support.open_bugs import demand_soon, publish_on, side_by_side, start_in_turn

REPAIR_SECONDS = 40


def await_repair(worker, short=0):
    def is_repaired():
        return worker.stats()["under_replicated"] <= short

    eventually(is_repaired, REPAIR_SECONDS, lambda: worker.stats()["repairs"])


def lose(node, witness):
    node.kill()
    command("expel", node.id, "--dead", node=witness)


@contextlib.contextmanager
def repeatedly(*actions):
    def repeat(action):
        while not stopping.wait(0.002):
            action()

    stopping = threading.Event()
    threads = [threading.Thread(target=repeat, args=(action,)) for action in actions]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stopping.set()
        for thread in threads:
            thread.join()


def test_a_repair_gets_the_room_of_spares_while_fetches_make_more(start, connect):
    cluster = start(2, memory=256 * MB)
    writer = connect(cluster.nodes[0])
    large = [Saved.put(writer, 8 * MB) for _ in range(3)]
    sources = [connect(cluster.add_node(memory=256 * MB)) for _ in range(2)]
    reader = connect(cluster.add_node(memory=32 * MB))
    small = []
    while len(small) < 48:
        saved = Saved.put(sources[0], MB, to=sources[1])
        if keepers(saved.handle, cluster) == cluster.nodes[2:4]:
            small.append(saved.hand(sources[0], reader))
    for saved in small:
        saved.check()
    # Drafts fill the other two, so that only the reader's host has room.
    drafts = [source.create(200 * MB, "u1") for source in sources]
    with repeatedly(lambda: random.choice(small).handle.fetch(timeout=20)):
        lose(cluster.nodes[1], cluster.nodes[0])
        eventually(lambda: cluster.nodes[4] in keepers(large[0].handle, cluster), REPAIR_SECONDS)
    del drafts


def test_a_repair_gets_room_on_a_host_that_spills_while_puts_go_on(start, connect, tmp_path):
    cluster = start(2, memory=64 * MB, spill_directory=tmp_path)
    writer = connect(cluster.nodes[0])
    large = Saved.put(writer, 24 * MB)
    busy = [connect(cluster.add_node()) for _ in range(2)]
    large = large.hand(writer, busy[0])
    alive = collections.deque(maxlen=200)

    def put():
        for worker in busy:
            alive.append(worker.put(bytes(MB), to=[other.id for other in busy], timeout=30))

    for _ in range(50):
        put()
    with repeatedly(put):
        lose(cluster.nodes[1], cluster.nodes[0])
        eventually(lambda: len(keepers(large.handle, cluster)) == 2, REPAIR_SECONDS)
    lose(cluster.nodes[0], cluster.nodes[2])
    large.check(timeout=30)


def test_a_worker_may_fetch_a_small_value_that_its_full_host_is_to_repair(start, connect):
    cluster = start(2, memory=64 * MB)
    writer = connect(cluster.nodes[0])
    small = [Saved.put(writer, 16 << 10) for _ in range(4)]
    # Its job has no more memory, so the repair can't overdraw it.
    reader = connect(cluster.add_node(memory=8 * MB, job_memory=8 * MB))
    small = [saved.hand(writer, reader) for saved in small]
    own = [Saved.put(reader, MB, to=writer) for _ in range(8)]
    lose(cluster.nodes[1], cluster.nodes[0])
    eventually(lambda: writer.stats()["repairs"], REPAIR_SECONDS)
    for saved in small + own:
        saved.check()


def test_a_repair_ends_on_a_host_whose_tickets_share_one_values_bytes(start, connect):
    cluster = start(2, memory=64 * MB)
    writer = connect(cluster.nodes[0])
    saved = Saved.put(writer, MB)
    worker = connect(cluster.add_node(memory=2 * MB))
    small = Saved.put(worker, 16 << 10)
    small.check()
    for _ in range(128):
        worker.dumps(small.handle, timeout=10)
    lose(cluster.nodes[1], cluster.nodes[0])
    eventually(lambda: len(keepers(saved.handle, cluster)) == 2, REPAIR_SECONDS)


def test_both_copies_leave_one_rack_when_the_other_answers_again(start, connect):
    cluster = start(2, memory=64 * MB, carry_limit=1, rack="east")
    west = [cluster.add_node(rack="west")]
    east = cluster.nodes[:2]
    worker = connect(east[0])
    eventually(lambda: len(worker.stats()["hosts"]) == 3)
    saved = Saved.put(worker, MB, timeout=30)
    eventually(lambda: keepers(saved.handle, cluster)[1:] == west, REPAIR_SECONDS)
    with paused(west[0].pid):
        eventually(lambda: keepers(saved.handle, cluster) == east, REPAIR_SECONDS)
    eventually(lambda: keepers(saved.handle, cluster)[1:] == west, REPAIR_SECONDS)
    assert keepers(Saved.put(worker, MB).handle, cluster)[1:] == west


def test_values_on_a_hung_disk_do_not_hold_up_the_repair_of_another_group(tmp_path):
    with contextlib.ExitStack() as stack:
        join = stack.enter_context(arbiter(tmp_path)).listen

        def start(name, memory, *words, **options):
            words = [
                MOORINGS,
                "node",
                "--listen=127.0.0.1:0",
                f"--socket={tmp_path}/{name}",
                *words,
            ]
            words += [f"--join={join}", f"--memory={memory}"]
            node = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE, **options))
            stack.callback(node.kill)
            node.id, node.address = json.loads(node.stdout.readline())["node"], f"{tmp_path}/{name}"
            return node, stack.enter_context(moorings.connect(node.address))

        faulty = disk.Disk(tmp_path / "disk")
        threading.Thread(target=faulty.serve, daemon=True).start()
        sick, here = start(
            "a", 16 * MB, f"--spill-directory={tmp_path}/disk", preexec_fn=faulty.enter
        )
        doomed, there = start("b", 64 * MB)
        eventually(lambda: len(here.stats()["hosts"]) == 2)
        # The first host's group is the older, and so is repaired first.
        spilled = [Saved.put(here, 3 * MB) for _ in range(2)]
        here.create(16 * MB - MB // 2, "u1")
        # A backup that came while that draft still had its room would go to the disk.
        eventually(lambda: here.stats()["hosts"][sick.id]["used_bytes"] < MB)
        sound = [Saved.put(there, MB).hand(there, here) for _ in range(5)]
        assert here.stats()["spilled_bytes"] == 6 * MB
        faulty.delay_s = lambda: math.inf
        stack.callback(setattr, faulty, "delay_s", lambda: 0)
        lose(doomed, sick)
        await_stats(here, under_replicated=len(spilled + sound))

        _, reader = start("c", 64 * MB)
        await_repair(reader, short=len(spilled))
        faulty.delay_s = lambda: 0
        await_repair(reader)


def fill_evenly(start, connect, hosts, kept, memory, each=MB):
    """Each host aims all its puts at the next, which makes the groups as large as they can be."""
    cluster = start(hosts, memory=memory, carry_limit=1)
    workers = [connect(node) for node in cluster.nodes]
    held = []
    for index, worker in enumerate(workers):
        neighbour = (index + 1) % hosts
        wanted = [cluster.nodes[index], cluster.nodes[neighbour]]

        def has_a_group(worker=worker, to=workers[neighbour], wanted=wanted):
            with Saved.put(worker, 8, to=to).handle as handle:
                return keepers(handle, cluster) == wanted

        eventually(has_a_group, REPAIR_SECONDS)
        for _ in range(kept // 2 // each):
            while (
                keepers((saved := Saved.put(worker, each, to=workers[neighbour])).handle, cluster)
                != wanted
            ):
                saved.handle.drop()
            held.append(saved if index == 0 else saved.hand(worker, workers[0]))
    await_stats(workers[0], stored_bytes=hosts * kept)
    return cluster, workers[0], held


def test_the_room_that_the_guide_asks_for_is_enough_for_a_repair(start, connect):
    hosts, kept = 6, 8 * MB
    memory = kept + kept // 2 + kept // (hosts - 2)
    cluster, reader, held = fill_evenly(start, connect, hosts, kept, memory)
    assert reader.stats()["irreplaceable"] == []
    lose(cluster.nodes[2], cluster.nodes[0])
    await_repair(reader)
    lose(cluster.nodes[3], cluster.nodes[0])
    for saved in held:
        saved.check()


@pytest.mark.slow
def test_a_hosts_copies_are_repaired_onto_many_hosts_that_have_little_room_each(start, connect):
    """The guide asks for a sixth of what is kept, and a sixteenth of the store."""
    cluster, reader, held = fill_evenly(start, connect, 8, kept=16 * MB, memory=20 * MB)
    lose(cluster.nodes[2], cluster.nodes[0])
    await_repair(reader)
    lose(cluster.nodes[3], cluster.nodes[0])
    for saved in held:
        saved.check()


def test_status_says_when_the_room_adds_up_but_no_host_has_enough_for_a_group(start, connect):
    cluster, reader, _ = fill_evenly(start, connect, 6, kept=8 * MB, memory=11 * MB, each=4 * MB)
    assert set(reader.stats()["irreplaceable"]) == {node.id for node in cluster.nodes}
    assert "no room to repair the loss of" in command("status", node=cluster.nodes[0]).stdout


def two_keepers_and_a_third(start, connect, count, size, **third):
    cluster = start(2, memory=32 * MB)
    worker = connect(cluster.nodes[0])
    held = [worker.put(bytes(size)) for _ in range(count)]
    node = cluster.add_node(**third)
    eventually(lambda: node.id in worker.stats()["hosts"])
    return cluster, worker, held


def fetch_elsewhere(handle, giver, reader):
    handle = reader.loads(giver.dumps(handle, to=reader.id))
    return handle, handle.fetch()


def assert_is_replaceable(cluster, reader):
    eventually(lambda: reader.stats()["irreplaceable"] == [])
    lose(cluster.nodes[0], cluster.nodes[2])
    await_repair(reader)


@pytest.mark.parametrize("has_disk", [False, True])
def test_status_counts_no_room_that_fetched_arrays_take(start, connect, tmp_path, has_disk):
    """Bug 1042. A disk makes up for that, until the arrays have taken all of the memory."""
    spill = {"spill_directory": tmp_path} if has_disk else {}
    cluster, worker, _held = two_keepers_and_a_third(start, connect, 8, MB, memory=16 * MB, **spill)
    reader, arrays = connect(cluster.nodes[2]), []
    for _ in range(17 if has_disk else 12):
        with worker.put(bytes(MB)) as handle:
            theirs, array = fetch_elsewhere(handle, worker, reader)
            theirs.drop()
        arrays.append(array)
    await_stats(reader, values=8)
    assert set(reader.stats()["irreplaceable"]) == {node.id for node in cluster.nodes[:2]}
    del arrays[: 5 if has_disk else 6]
    assert_is_replaceable(cluster, reader)


@pytest.mark.parametrize("keeps_arrays", [False, True])
def test_status_needs_no_second_room_for_what_a_host_has_fetched(start, connect, keeps_arrays):
    cluster, worker, held = two_keepers_and_a_third(start, connect, 12, MB, memory=16 * MB)
    reader = connect(cluster.nodes[2])
    _fetched = [fetch_elsewhere(handle, worker, reader)[: 1 + keeps_arrays] for handle in held]
    assert_is_replaceable(cluster, reader)


@pytest.mark.parametrize(
    ("size", "has_disk", "fits"),
    [(4096, False, True), (4200, False, False), (20_000, True, True), (16_000, True, False)],
)
def test_status_counts_whole_pages_and_no_disk_for_small_values(
    start, connect, tmp_path, size, has_disk, fits
):
    """Bug 1042."""
    spill = {"spill_directory": tmp_path} if has_disk else {}
    cluster, _, _held = two_keepers_and_a_third(start, connect, 750, size, memory=4 * MB, **spill)
    reader = connect(cluster.nodes[2])
    if fits:
        assert_is_replaceable(cluster, reader)
    else:
        assert set(reader.stats()["irreplaceable"]) == {node.id for node in cluster.nodes[:2]}


@pytest.mark.parametrize("size", [20_000, 16_000])
def test_status_needs_no_second_room_for_small_values_that_a_host_has_read(start, connect, size):
    """Bug 1300. The larger values are just over the carry limit."""
    cluster, worker, held = two_keepers_and_a_third(start, connect, 600, size, memory=16 * MB)
    reader = connect(cluster.nodes[2])
    worker.publish("state", held)
    theirs = reader.lookup("state")
    for handle in theirs:
        handle.fetch()
    warned = reader.stats()["irreplaceable"]
    lose(cluster.nodes[0], cluster.nodes[2])
    await_repair(reader)
    assert not warned, "the repair found room"


def test_status_counts_no_room_for_carried_values(start, connect):
    """The third host has room for 1,024, and fetches 600 of the 900."""
    cluster, worker, held = two_keepers_and_a_third(start, connect, 900, 16_000, memory=16 * MB)
    reader = connect(cluster.nodes[2])
    theirs = reader.loads(worker.dumps(held[600:] + held[300:600], to=reader.id))
    for handle in theirs:
        handle.fetch()
    for handle in held[600:]:
        handle.drop()
    await_stats(reader, values=900 - sum(handle.carried for handle in theirs))
    assert_is_replaceable(cluster, reader)


# Repairing a value in a cluster in which only one host of many has room for it.
@pytest.mark.slow
def test_a_repair_finds_the_one_host_with_room_within_10_s(start, connect):
    owner, *rest = sorted(start(26, memory="8MiB").nodes, key=lambda node: int(node.id[1:]))
    handle = connect(owner).put(bytes(4 * MB))
    (backup,) = (node for node in rest if node.id in handle.hosts)
    empty, *full = (node for node in rest if node is not backup)
    _drafts = [connect(node).create(6 * MB, "u1") for node in full]
    backup.kill()
    demand_soon(lambda: empty.id in handle.hosts, 10, "the value lacks a backup")


# Repairing a value while a fetch of it waits for room on a full host.
@pytest.mark.slow
def test_a_repair_goes_round_a_full_host_that_is_fetching_the_value(start, connect):
    def attempt(order):
        cluster = start(2, memory="256MiB")
        owner, backup = sorted(cluster.nodes, key=lambda node: node.id)[::order]
        with connect(owner) as maker:
            made = [maker.put(bytes(size * MB)) for size in (21, 21, 1)]
            cluster.add_node()
            reader = connect(cluster.add_node(memory="32MiB"))
            maker.send(reader.id, made)
        *ballast, handle = reader.recv(timeout=10).body
        _kept = reader.fetch_many(ballast)
        ballast.clear()
        await_stats(reader, values=1)
        _fetching = handle.fetch_async()
        backup.kill()
        demand_soon(lambda: not reader.stats()["under_replicated"], 10, "the value lacks a backup")

    side_by_side(attempt, [1, -1] * 3)


# Repairing a value that is larger than the memory of a host which is busy spilling.
@pytest.mark.slow
def test_a_repair_goes_round_a_spilling_host_that_is_too_small(start, connect, tmp_path):
    def attempt(order):
        cluster = start(2, memory="256MiB")
        owner, backup = sorted(cluster.nodes, key=lambda node: node.id)[::order]
        handle = connect(owner).put(bytes(10 * MB))
        cluster.add_node()
        producer = connect(cluster.add_node(memory="8MiB", spill_directory=tmp_path))
        kept = [producer.put(bytes(MB // 4)) for _ in range(40)]

        def is_repaired():
            kept.append(producer.put(bytes(MB // 4)))
            return backup.id not in handle.hosts

        backup.kill()
        demand_soon(is_repaired, 10, "the value lacks a backup")

    side_by_side(attempt, [1, -1] * 3)


# Repairs that compete for the room that drafts have left.
@pytest.mark.slow
def test_status_warns_of_repairs_that_may_jam_beside_drafts(start, connect):
    def put_on(owner, backup, size):
        worker, aim = connect(owner), connect(backup)
        return kept_by([owner, backup], lambda: worker.put(bytes(size), to=aim.id), 120)

    def attempt(order):
        *rest, x = sorted(start(4, memory="32MiB").nodes, key=lambda node: node.id)
        a, b, c = (rest[place] for place in order)
        _held = put_on(a, x, 4 * MB), put_on(b, x, 15 * MB)
        await_stats(worker := connect(a), values=2, stored_bytes=38 * MB)
        _drafts = [connect(node).create(14 * MB, "u1") for node in (a, c)]
        if x.id not in worker.stats()["irreplaceable"]:
            x.kill()
            demand_soon(lambda: not worker.stats()["under_replicated"], 10, "values lack a backup")

    side_by_side(attempt, [(0, 1, 2), (0, 2, 1), (2, 0, 1)])


# Several groups that need a new keeper, on hosts that have just enough room between them.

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


@pytest.mark.slow
@pytest.mark.parametrize(("small", "may_jam"), [(4 * MB, True), (2 * MB, False)])
def test_a_host_that_status_calls_replaceable_is_replaced(start, connect, small, may_jam):
    def attempt(order):
        worker, node, _held = fill_tightly(start, connect, order, small)
        assert (node.id in worker.stats()["irreplaceable"]) == may_jam
        if not may_jam:
            demand_a_repair(worker, node)

    side_by_side(attempt, ORDERS)


@pytest.mark.slow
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


@pytest.mark.slow
@pytest.mark.parametrize("job", [{}, {"job_memory": 32 * MB}], ids=["overdraft", "moves"])
@pytest.mark.parametrize("second", [0, 2])
def test_a_death_after_groups_have_made_way_loses_nothing(start, connect, second, job):
    worker, nodes, values = lay_out(start, connect, [(0, 2, 4), (2, 0, 15), (1, 3, 15)], **job)
    nodes[3].kill()
    demand_soon(lambda: not worker.stats()["under_replicated"], 25, "values lack a backup")
    handles = {name: worker.lookup(name) for name in values}
    nodes[second].kill()
    assert all(handles[name].fetch() == value for name, value in values.items())


@pytest.mark.slow
def test_two_groups_change_places_to_make_way(start, connect):
    # The first host has room if the 6 MB left the second for the third, and its 16 followed.
    places = [(0, 1, 6), (1, 3, 10), (0, 2, 16)]
    worker, nodes, _ = lay_out(start, connect, places, stores=(24, 27, 24, 32))
    demand_a_repair(worker, nodes[3])


@pytest.mark.slow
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


@pytest.mark.slow
def test_a_value_that_fits_nowhere_overdraws_a_host_and_outlives_its_owner(start, connect):
    worker, cluster, (handle, _draft) = lose_a_keeper_beside_a_full_host(start, connect)
    eventually(lambda: cluster.nodes[2].id in handle.hosts, 30)
    assert worker.stats()["hosts"][cluster.nodes[2].id]["used_bytes"] >= 44 * MB
    cluster.nodes[0].kill()
    assert handle.fetch() == b"\1" * 20 * MB


@pytest.mark.slow
def test_a_repair_takes_no_memory_that_its_job_lacks(start, connect):
    worker, cluster, held = lose_a_keeper_beside_a_full_host(start, connect, job_memory=56 * MB)
    eventually(lambda: worker.stats()["under_replicated"], 30)
    time.sleep(5)
    status = worker.stats()
    assert status["under_replicated"] == 1
    assert status["hosts"][cluster.nodes[2].id]["used_bytes"] < 32 * MB
    cluster.add_node()
    eventually(lambda: len(held[0].hosts) == 2 and not worker.stats()["under_replicated"], 30)


@pytest.mark.slow
def test_groups_are_shuffled_in_a_job_with_no_memory_to_spare(start, connect):
    """The small group must fill the second host, so that a larger one can leave that."""
    sizes = [{"memory": size * MB, "job_memory": size * MB} for size in (38, 27, 25, 18)]
    first, second, third, doomed = nodes = start_in_turn(start, sizes)
    workers = {node: connect(node) for node in nodes}

    def put_all():
        """All or none: left for a second, the first backup moves to where the next must go."""
        held = []
        for owner, backup, size in (first, doomed, 17), (third, second, 16), (first, third, 6):
            held.append(Saved.put(workers[owner], size * MB, 30, workers[backup].id))
            if held[-1].handle.hosts != [owner.id, backup.id]:
                return None
        return held

    held = eventually(put_all, 120)
    doomed.kill()
    declare_dead(doomed.id, first)
    eventually(lambda: len({*held[0].handle.hosts} - {doomed.id}) == 2, 90)
    await_stats(workers[first], under_replicated=0)
    assert first.id in held[1].handle.hosts, "no other host has room for both large values"
    for saved in held:
        saved.check(timeout=30)


# Repairs while another node's stop waits for its mail.
@pytest.mark.slow
def test_a_repair_goes_round_a_node_that_is_stopping(start, connect):
    cluster = start(4, memory="256MiB")
    workers = [connect(node) for node in cluster.nodes[1:]]
    _held = [worker.put(bytes(100_000)) for worker in workers for _ in range(9)]
    leaving, silent = cluster.add_node(), cluster.add_node(memory="16MiB")
    sender, receiver = connect(leaving), connect(silent)
    with paused(silent.pid):
        sender.send(receiver.id, "tide")
        os.kill(leaving.pid, signal.SIGTERM)
        eventually(lambda: not sender.alive)
        time.sleep(3)
        cluster.nodes[0].kill()
        demand_soon(lambda: not workers[0].stats()["under_replicated"], 10, "values lack a backup")
        assert leaving.running


# Status must not say that there is no room for a repair that then finds room.
@pytest.mark.slow
def test_a_cluster_that_is_sized_by_the_guide_gets_no_false_warning(start, connect):
    cluster = start(6, memory=(64 << 30) // 1000)
    workers, kept = list(map(connect, cluster.nodes)), []
    for worker in workers * 129:
        kept.append(worker.put(bytes(200_000)))
        time.sleep(0.003)
    named = workers[0].stats()["irreplaceable"]
    if victim := next((node for node in cluster.nodes[1:] if node.id in named), None):
        victim.kill()
        time.sleep(8)
        status = workers[0].stats()
        is_overdrawn = any(it["used_bytes"] > it["memory_bytes"] for it in status["hosts"].values())
        demand(status["under_replicated"] or is_overdrawn, f"there was room, but it named {named}")
