"""Many workers, very large values, and bursts that keep a node busy."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

import moorings
import moorings.aio
from handoffs.test_carried_values import all_carried
from support import (
    CORES,
    MB,
    WARM_POOL_BYTES,
    available_memory,
    await_empty,
    await_stats,
    command,
    eventually,
    need_memory,
    noise,
    note_left_out,
    script,
    shared_bytes,
)
from support.faults import paused, until_full

ROUNDS = 11
BLOCK = 64 * MB


def await_memory(nodes, before, seconds=15):
    def growth():
        return [shared_bytes(node) - then for node, then in zip(nodes, before, strict=True)]

    eventually(lambda: max(growth()) <= WARM_POOL_BYTES, seconds, growth)


def field(rank, step):
    return noise(1000 << (rank + step) % 11, seed=[rank, step])


def exchange_with_neighbours(address, rank, ranks, everyone):
    """Each field goes through a relay, on one host, to a reader on yet another."""
    with moorings.connect(address, name=f"rank-{rank}") as worker:
        following = f"rank-{(rank + 1) % ranks}"
        everyone.wait(120)
        for step in range(ROUNDS):
            worker.send(following, ("relay", step, worker.put(field(rank, step))))
        for _ in range(2 * ROUNDS):
            task, step, handle = worker.recv(timeout=120).body
            with handle:
                if task == "relay":
                    worker.send(following, ("read", step, handle))
                else:
                    assert np.array_equal(handle.fetch(), field((rank - 2) % ranks, step))


@pytest.mark.heavy
def test_a_thousand_workers_on_sixty_nodes(start, connect):
    ranks = min(1000, 64 * CORES, available_memory() // (24 * MB))
    nodes = start(max(ranks * 60 // 1000, 3), carry_limit=10_000).nodes
    if ranks < 1000:
        note_left_out(f"1,000 workers on 60 nodes: ran {ranks} on {len(nodes)}, to fit the machine")
    observer = connect(nodes[0])
    before = [shared_bytes(node) for node in nodes]

    context = multiprocessing.get_context("fork")
    everyone = context.Barrier(ranks)
    workers = [
        context.Process(
            target=exchange_with_neighbours,
            args=(nodes[rank % len(nodes)].address, rank, ranks, everyone),
            daemon=True,
        )
        for rank in range(ranks)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * ranks

    await_stats(observer, values=0, used_bytes=0, handles=0, workers=1, expelled=0)
    assert observer.stats()["handoffs"] == 2 * ROUNDS * ranks
    await_memory(nodes, before)


def fill_with_noise(array):
    for start in range(0, len(array), BLOCK):
        array[start : start + BLOCK] = noise(min(BLOCK, len(array) - start), start)


def is_that_noise(array):
    blocks = ((start, array[start : start + BLOCK]) for start in range(0, len(array), BLOCK))
    return all(np.array_equal(block, noise(len(block), start)) for start, block in blocks)


def mappings(pid):
    """Each one's addresses, its place in its file, and the bytes of it that were touched lately."""
    pattern = r"(?ms)^(\w+)-(\w+) \S+ (\w+) \S+ (\d+) .*?^Referenced: +(\d+) kB"
    for *places, inode, touched in re.findall(pattern, Path(f"/proc/{pid}/smaps").read_text()):
        start, end, offset = (int(place, 16) for place in places)
        yield range(start, end), (int(inode), offset), int(touched) << 10


def place_of(pid, address):
    """The file behind an address, and the offset in it. Private memory has file 0."""
    for addresses, (inode, offset), _ in mappings(pid):
        if address in addresses:
            return inode, offset + address - addresses.start


def bytes_touched_by(action, inode, *pids):
    """What these processes read or write of a mapped file meanwhile, by the marks on its pages."""
    for pid in pids:
        Path(f"/proc/{pid}/clear_refs").write_text("1")
    action()
    return sum(touched for pid in pids for _, place, touched in mappings(pid) if place[0] == inode)


@pytest.mark.heavy
def test_two_gigabytes_reach_a_third_host_whose_second_reader_makes_no_copy(start, connect):
    size = 2048 * MB
    need_memory(5 * size)
    nodes = start(3, memory=3072 * MB).nodes
    writer = connect(nodes[0])
    before = [shared_bytes(node) for node in nodes]
    array = np.empty(size, np.uint8)
    fill_with_noise(array)
    original = writer.put(array)
    checksum = int(array.view(np.uint64).sum())
    del array

    (third,) = (node for node in nodes if shared_bytes(node) < size)
    reader = connect(third)
    writer.send(reader.id, original)
    handle = reader.recv(timeout=10).body
    fetched = handle.fetch()
    assert len(fetched) == size and is_that_noise(fetched)

    program = """
        import sys, psutil, moorings
        array = moorings.connect(sys.argv[1], name="second").recv().body.fetch()
        print(array.view("u8").sum())
        memory = psutil.Process().memory_info()
        print(memory.rss - memory.shared)
        print(array.ctypes.data)
        input()
    """
    with script(program, third.address) as second:
        reader.send("second", handle)
        assert int(second.stdout.readline()) == checksum
        assert int(second.stdout.readline()) < 200 * MB
        place = place_of(second.pid, int(second.stdout.readline()))
        assert place == place_of(os.getpid(), fetched.ctypes.data)
        assert place[0] in {inode for _, (inode, _), _ in mappings(third.pid)} - {0}
        assert size <= shared_bytes(third) < size + 200 * MB

    # Neither the worker nor its node so much as reads the bytes. A read would show.
    store = place[0], os.getpid(), third.pid
    assert handle.fetch().ctypes.data == fetched.ctypes.data
    assert bytes_touched_by(handle.fetch, *store) == 0
    assert bytes_touched_by(fetched.max, *store) > size // 2

    del original, handle, fetched
    await_empty(writer)
    await_memory(nodes, before)


@pytest.mark.heavy
def test_a_value_over_four_gigabytes(start, connect):
    size = 4096 * MB + 12_345
    need_memory(3 * size + 1024 * MB)
    nodes = start(3, memory=5120 * MB).nodes
    writer = connect(nodes[0])
    before = [shared_bytes(node) for node in nodes]
    draft = writer.create(size, np.uint8)
    fill_with_noise(draft.array)
    original = draft.seal()

    (third,) = (node for node in nodes if shared_bytes(node) < size)
    reader = connect(third)
    writer.send(reader.id, original)
    with reader.recv(timeout=10).body as handle:
        assert handle.nbytes == size
        assert np.array_equal(handle.fetch_rows(4096 * MB, size), noise(12_345, 4096 * MB))
        assert len(handle.fetch()) == size and is_that_noise(handle.fetch())

    del draft, original
    await_empty(writer)
    await_memory(nodes, before)


@pytest.mark.heavy
@pytest.mark.xfail(strict=False, reason="bug 155")
def test_sixty_nodes_that_restart_together_on_two_cores_do_not_keep_each_other_busy(start):
    """How the cores are shared decides it, so it often passes."""
    nodes, cores = start(60, memory="16MiB").nodes, os.sched_getaffinity(0)
    for node in nodes:
        node.kill()

    def restart(node):
        node.restart(repaired=False)
        for thread in psutil.Process(node.pid).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, sorted(cores)[:2])

    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(restart, nodes))
    time.sleep(10)
    assert sum(node.log.read_text().count("had stalled") for node in nodes) < len(nodes)


@pytest.mark.heavy
def test_sixty_nodes_come_to_rest_once_they_have_restarted_together_on_two_cores(start):
    nodes, cores = start(60, memory="16MiB").nodes, os.sched_getaffinity(0)

    def restart(node):
        os.sched_setaffinity(0, sorted(cores)[:2])  # Of this thread, and so of the node.
        node.restart(repaired=False)

    def processor_seconds():
        return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in nodes)

    def spent_once_settled():
        time.sleep(4)
        before = processor_seconds()
        time.sleep(6)
        return processor_seconds() - before

    at_rest = spent_once_settled()
    assert at_rest < 4, "nodes that keep each other busy on two cores take 12"
    for node in nodes:
        node.kill()
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(restart, nodes))
    assert spent_once_settled() < at_rest * 1.5


# A burst costs a node work in proportion to its size, so that it goes on renewing its lease.
#
# Each test takes the node's processor time, which others' load hardly changes, and compares it with
# the time for one look through its tables, or for the puts that filled them.


def loop_seconds(node):
    """The processor time of the node's main thread."""
    with open(f"/proc/{node.pid}/schedstat") as counts:
        return int(counts.read().split()[0]) / 1e9


def cost(node, work):
    before = loop_seconds(node)
    work()
    return loop_seconds(node) - before


def cost_of_a_pass(node):
    return cost(node, lambda: command("ls", "--limit=1", node=node))


def many_values(worker, count):
    batches = ([worker.put_async(bytes(8)) for _ in range(1000)] for _ in range(count // 1000))
    return [put.result() for batch in batches for put in batch]


def test_those_who_list_the_values_together_share_one_look(start, connect):
    (node,) = start(1, copies=1, memory="256MiB").nodes
    worker = connect(node)
    held = many_values(worker, 100_000)
    one = cost_of_a_pass(node)

    def ask_together():
        with ThreadPoolExecutor(100) as pool:
            with paused(node.pid):
                words = ("ls", "--limit=1", "--json")
                answers = [pool.submit(command, *words, node=node) for _ in range(100)]
                time.sleep(2)
            listed = {json.loads(it.result().stdout)["values"][0]["id"] for it in answers}
            assert listed <= {handle.id for handle in held}

    assert cost(node, ask_together) < 30 * one


CROWD = """
import sys, time, moorings
with moorings.connect(sys.argv[1]) as maker:
    crowd, handle = [moorings.connect(sys.argv[1]) for _ in range(200)], maker.put(b"tide")
    for worker in crowd:
        maker.send(worker, handle)
print("ready", flush=True)
time.sleep(600)
"""


def test_workers_that_leave_together_share_one_pass_over_the_holds(start, connect):
    (node,) = start(1, copies=1, memory="256MiB").nodes
    keeper = connect(node)
    held = many_values(keeper, 100_000)
    one_pass = cost_of_a_pass(node)

    def leave_together():
        with paused(node.pid):
            crowd.kill()
            crowd.wait()
        await_stats(keeper, workers=1, handles=len(held))

    with script(CROWD, node.address) as crowd:
        assert crowd.stdout.readline()
        assert cost(node, leave_together) < 15 * one_pass


def test_puts_that_wait_on_a_full_host_cost_no_more_than_others(start, connect):
    (node,) = start(1, copies=1, memory=20_000 * 4096).nodes
    filler, held = connect(node), []

    def fill():
        for _ in range(39):
            held.extend(put.result() for put in [filler.put_async(bytes(4096)) for _ in range(500)])
        held.extend(until_full(lambda _: filler.put(bytes(4096), timeout=0.5)))

    async def put_more():
        async with await moorings.aio.connect(node.address) as worker:
            puts = (worker.put(bytes(4096), timeout=1) for _ in range(5000))
            assert all(
                isinstance(outcome, moorings.Error)
                for outcome in await asyncio.gather(*puts, return_exceptions=True)
            )

    filling = cost(node, fill)
    assert cost(node, lambda: asyncio.run(put_more())) < 2 * filling


def test_a_long_list_comes_in_pages_and_misses_nothing(start, connect):
    nodes = start(2, carry_limit=0).nodes
    workers = list(map(connect, nodes))
    puts = [workers[n % 2].put_async(bytes(1 + n % 3)) for n in range(5000)]
    held = [put.result() for put in puts]
    for n, handle in enumerate(held[:4500]):
        workers[n % 2].dumps(handle, reusable=True)

    def listed(limit):
        return json.loads(command("ls", "--json", f"--limit={limit}", node=nodes[0]).stdout)

    whole, most = listed(10**6), listed(4100)
    assert sorted(value["id"] for value in whole["values"]) == sorted(h.id for h in held)
    sizes = [value["nbytes"] for value in whole["values"]]
    assert sizes == sorted(sizes, reverse=True)
    assert [value["id"] for value in most["values"]] == [v["id"] for v in whole["values"][:4100]]
    assert len({ticket["id"] for ticket in whole["tickets"]}) == len(whole["tickets"]) == 4500
    assert len(most["tickets"]) == 4100


def test_a_list_can_be_longer_than_a_frame(start, connect):
    (node,) = start(1, copies=1, memory="256MiB").nodes
    maker, *holders = (connect(node) for _ in range(5))
    held = many_values(maker, 100_000)
    for holder in holders:
        maker.send(holder, held)
        maker.flush()
    text = command("ls", "--json", "--limit=100000", node=node).stdout
    assert len(text) > 64 << 20
    assert text.count('"under_replicated"') == 100_000


def test_carried_values_are_put_again_a_thousand_at_a_time(start, connect):
    nodes = start(2).nodes
    worker = connect(nodes[0])
    read = all_carried(worker, 3000)
    await_stats(worker, values=0)
    with ThreadPoolExecutor() as pool:
        with paused(nodes[1].pid):
            saving = pool.submit(worker.dumps, read, timeout=60)
            eventually(lambda: worker.stats()["values"] >= 1024, 20)
            assert worker.stats()["values"] == 1024
        assert len(worker.loads(saving.result())) == 3000
