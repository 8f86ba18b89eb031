"""A burst costs a node work in proportion to its size, so that it goes on renewing its lease.

Each test takes the node's processor time, which others' load hardly changes, and compares it
with the time for one look through its tables, or for the puts that filled them.
"""

import asyncio
import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import moorings
import moorings.aio
from api.test_put_again import all_carried
from support import await_stats, command, eventually, script
from support.faults import paused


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
        with contextlib.suppress(moorings.StoreFull):
            while True:
                held.append(filler.put(bytes(4096), timeout=0.5))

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
