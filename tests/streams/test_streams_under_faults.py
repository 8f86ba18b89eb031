"""The promises of streams, while workers, hosts and leaders are killed and paused."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from audit import record
from audit.streams import QUEUE
from audit.streams.judge import objections
from audit.streams.stage import Stage
from moorings import PeerGone, Refused, Timeout, Unavailable
from support import await_empty, await_stats, command, eventually, noise, script
from support.faults import declare_dead, keepers, leader, paused
from support.recoveries import force_recovery

LONG = 90

HOLDER = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1])
    item = worker.reader("s", cursor="x").read()
    print(item.number)
    input()
    try:
        item.done()
    except moorings.Error as error:
        print(type(error).__name__)
"""


def fill(worker, count):
    with worker.writer("s", keep=count, cursors=["x"]) as out:
        for n in range(count):
            out.append(worker.put(noise(1000, n)))


def drain(worker):
    """The number and the attempt of each item that `fill` has left."""
    got = []
    with worker.reader("s", cursor="x") as reader:
        while item := reader.read(timeout=LONG):
            with item:
                assert (item.body.fetch() == noise(1000, item.number)).all()
            got.append((item.number, item.attempt))
    return got


def test_a_killed_readers_item_comes_back(cluster, a, b):
    fill(a, 2)
    with script(HOLDER, cluster.nodes[2].address) as holder:
        assert holder.stdout.readline() == "0\n"
    assert sorted(drain(b)) == [(0, 2), (1, 1)]


def test_a_paused_reader_that_is_expelled_cannot_do_what_another_has_done(start, connect):
    cluster = start(3, expel_after=5)
    a = connect(cluster.nodes[0])
    fill(a, 1)
    with script(HOLDER, cluster.nodes[2].address) as holder:
        assert holder.stdout.readline() == "0\n"
        with paused(holder.pid):
            assert drain(a) == [(0, 2)]
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "Expelled\n"


def test_a_worker_that_loses_its_name_loses_its_loans_and_its_writers(cluster, a, b):
    out = b.writer("s", cursors=["x"])
    out.append(b.put(noise(1000, 0)))
    item = b.reader("s", cursor="x").read(timeout=LONG)
    with moorings.connect(cluster.nodes[2].address, name="b", replace=True) as successor:
        for call in lambda: item.done(state=1), lambda: out.append(1), lambda: b.reader("s"):
            with pytest.raises(Refused, match="taken this one's name"):
                call()
        reader = successor.reader("s", cursor="x")
        with reader.read(timeout=LONG) as again:
            assert (again.number, again.attempt, reader.state) == (0, 2, None)
        with pytest.raises(PeerGone):
            reader.read(timeout=LONG)


def test_readers_get_what_a_killed_writer_had_confirmed_and_then_wait_for_its_successor(
    cluster, a, b
):
    source = """
        import sys, moorings
        worker = moorings.connect(sys.argv[1])
        out = worker.writer("s", keep=2, cursors=["x"])
        print([out.append(worker.put(step), step=step) for step in (1, 2)])
        input()
    """
    reader, plot = a.reader("s", cursor="x"), b.reader("s")
    with script(source, cluster.nodes[2].address) as writer:
        assert writer.stdout.readline() == "[0, 1]\n"
    for step in 1, 2:
        with reader.read(timeout=LONG) as item:
            assert item.body.fetch() == step
    assert plot.read(timeout=LONG).step == 2
    for each in reader, plot:
        with pytest.raises(PeerGone):
            each.read(timeout=LONG)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(reader.read, timeout=LONG)
        with b.writer("s", keep=2, resume=True) as out:
            assert [out.append(step, step=step) for step in (1, 2, 3)] == [None, None, 2]
        assert waiting.result().body == 3


@pytest.mark.parametrize("victim", [0, 1], ids=["owner", "backup"])
def test_items_and_states_outlive_their_writer_and_a_host(start, connect, victim):
    cluster = start(3, voters=3, carry_limit=1)
    with connect(cluster.nodes[0]) as writer:
        fill(writer, 5)
        with writer.reader("s", cursor="x") as reader:
            item = reader.read(timeout=LONG)
            item.done(state=item.body)
            dead = keepers(item.body, cluster)[victim]
    dead.kill()
    survivor = next(node for node in cluster.nodes if node.running)
    declare_dead(dead.id, survivor)
    worker = connect(survivor)
    assert (worker.reader("s", cursor="x").state.fetch() == noise(1000, 0)).all()
    assert drain(worker) == [(n, 1) for n in range(1, 5)]
    worker.unpublish("s")
    await_empty(worker)


def test_calls_that_time_out_for_want_of_a_log_take_effect_once(cluster, a, b):
    out, reader = a.writer("s", cursors=["x"]), b.reader("s", cursor="x")
    out.append("first")
    item, idle = reader.read(timeout=LONG), b.reader("s", cursor="x")
    with paused(leader(cluster).pid):
        for body in "second", "third":
            with pytest.raises(moorings.Unconfirmed, match="append goes on"):
                out.append(body, timeout=0)
        for call in out.flush, idle.read, lambda timeout: item.done(state=1, timeout=timeout):
            with pytest.raises(Timeout):
                call(timeout=0)
    item.done(state=1, timeout=LONG)
    out.close(timeout=LONG)
    idle.close()
    assert [(it.body, it.attempt, it.done())[:2] for it in reader] == [("second", 1), ("third", 1)]
    assert b.reader("s", cursor="x").state == 1


@pytest.mark.parametrize("has_handle", [False, True])
def test_a_done_whose_caller_gives_up_goes_on_and_the_next_read_has_its_state(
    cluster, a, b, has_handle
):
    fill(a, 2)
    reader, state = b.reader("s", cursor="x"), ("one", has_handle and b.put(noise(1000)))
    item = reader.read(timeout=LONG)
    with paused(leader(cluster).pid):
        with pytest.raises(Timeout), item:
            item.done(state=state, timeout=0)
        del item
    assert reader.read(timeout=LONG).number == 1
    assert reader.state[0] == "one"


def test_no_flush_returns_once_an_append_that_went_on_has_been_refused(cluster, a):
    out = a.writer("s", cursors=["x"])
    out.append("later", step=2)
    with paused(leader(cluster).pid), pytest.raises(moorings.Unconfirmed, match="append goes on"):
        out.append("earlier", step=1, timeout=0)
    for _ in range(2):
        with pytest.raises(Refused, match=r"has yet to be added.*must rise"):
            out.flush(timeout=LONG)


@pytest.mark.filterwarnings("ignore:don't restart another node yet")
def test_an_append_that_goes_on_outlasts_doubt(start, connect):
    cluster = start(3, voters=3, copies=3)
    survivor, *dead = cluster.nodes
    worker = connect(survivor)
    out, handle = worker.writer("s", cursors=["x"]), worker.put(noise(100_000))
    for node in dead:
        node.kill()
    with pytest.raises(moorings.Unconfirmed, match="append goes on"):
        out.append(handle, timeout=0)
    force_recovery(survivor, dead)
    for _ in range(2):
        with pytest.raises(moorings.Error, match="has yet to be added"):
            out.flush(timeout=LONG)
    command("recover", "--accept", node=survivor)
    for node in dead:
        node.restart()
    out.close(timeout=LONG)
    assert [(it.body.id, it.done()) for it in worker.reader("s", cursor="x")] == [(handle.id, None)]


def test_a_counter_that_is_killed_again_and_again_counts_each_item_once(cluster, a):
    source = """
        import sys, moorings
        worker = moorings.connect(sys.argv[1], name="counter", replace=True)
        reader = worker.reader("s", cursor="x")
        seen = reader.state or []
        for item in reader:
            seen.append(item.body.fetch())
            print(len(seen))
            item.done(state=seen)
    """

    def write():
        with a.writer("s", keep=4, cursors=["x"]) as out:
            for n in range(150):
                out.append(a.put(n), timeout=LONG)

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        for life, node in enumerate(itertools.cycle(cluster.nodes)):
            with script(source, node.address) as counter:
                if not all(counter.stdout.readline() for _ in range(5 + 3 * life)):
                    assert counter.wait(LONG) == 0
                    break
        writing.result()
    assert a.reader("s", cursor="x").state == list(range(150))
    await_stats(a, values=2)


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_busy_queue_does_each_item_once_although_its_leader_is_lost(start, connect, fault):
    cluster = start(4, voters=3, carry_limit=1)
    victim = leader(cluster)
    others = [node for node in cluster.nodes if node is not victim]
    appended, done, is_over = {}, [], threading.Event()

    def write(worker, out):
        with out:
            while not is_over.is_set():
                key = len(appended), worker.id
                with worker.put(key) as handle:
                    assert appended.setdefault(out.append(handle, timeout=LONG), key) == key

    def read(reader):
        while item := reader.read(timeout=LONG):
            with item, item.body as handle:
                done.append((item.number, handle.fetch()))

    def await_progress():
        goal = len(done) + 50
        eventually(lambda: len(done) >= goal or any(job.done() for job in jobs), LONG)

    workers = [connect(node) for node in others * 2]
    with ThreadPoolExecutor(12) as pool:
        writers = [worker.writer("s", cursors=["x"]) for worker in workers]
        jobs = [pool.submit(write, *pair) for pair in zip(workers, writers, strict=True)]
        jobs += [pool.submit(read, worker.reader("s", cursor="x")) for worker in workers]
        try:
            await_progress()
            if fault == "killed":
                victim.kill()
                declare_dead(victim.id, others[0])
            else:
                with paused(victim.pid):
                    first = victim.id
                    eventually(lambda: leader(cluster, others[0]).id != first, LONG)
                    time.sleep(0.5)
            await_progress()
        finally:
            is_over.set()
        for job in jobs:
            job.result()
    assert sorted(done) == sorted(appended.items())
    assert sorted(appended) == list(range(len(appended)))
    workers[0].unpublish("s")
    await_empty(workers[0])


@pytest.mark.filterwarnings("ignore:don't restart another node yet")
def test_after_doubt_loans_are_void_and_numbers_leap(start, connect):
    cluster = start(3, voters=3, copies=3)
    survivor, *dead = cluster.nodes
    worker = connect(survivor)
    out, reader = worker.writer("s", cursors=["x"]), worker.reader("s", cursor="x")
    out.append("before")
    item = reader.read(timeout=LONG)
    for node in dead:
        node.kill()
    force_recovery(survivor, dead)
    for call in item.done, reader.read, lambda: worker.reader("s"):
        with pytest.raises(Unavailable, match="in doubt"):
            call()
    command("recover", "--accept", node=survivor)
    with pytest.raises(Refused, match="no longer lent"):
        item.done()
    for node in dead:
        node.restart()
    assert out.append("after", timeout=LONG) > 2**31
    out.close()
    assert [(it.body, it.missed, it.done())[:2] for it in reader] == [("before", 0), ("after", 0)]


# One short run of `audit.streams`, whose judge must also object once its record is spoiled.


def first(events, op, **facts):
    fits = (it for it in events if it.op == op and it.ok and it.stream == QUEUE)
    return next(it for it in fits if facts.items() <= it.items())


def spoiled(events):
    """Each promise's number, with an event and a change to it that breaks that promise."""
    done = first(events, "done", cursor="work")
    read = first(events, "read", who=done.who, read=done.read)
    remains, append = first(events, "remains"), first(events, "append")
    count, total, missed = remains.state
    yield 1, first(events, "look"), {"is_whole": False}
    yield 2, append, {"key": "never read"}
    yield 3, first(reversed(events), "append"), {"end": 0}
    yield 4, remains, {"state": [count, total + 1, missed]}
    yield 4, read, {"attempt": read.attempt + 1}
    yield 5, read, {"is_end": True, "end": 0}
    yield 6, append, {"number": None, "error": "Timeout", "why": "nothing was added"}
    yield 7, next(it for it in events if it.op == "memory"), {"count": 100}
    yield 8, first(events, "loaded"), {"state": [count - 1, total, missed]}


@pytest.mark.slow
def test_every_promise_holds_while_clients_and_a_leader_fail(start, tmp_path):
    cluster = start(4, voters=3, memory="256MiB")
    faults = ["kill_clients", "replace_counter", "kill_leader"]
    Stage(tmp_path, cluster, seed=1, biggest=1 << 20).run(faults)
    events = record.read(tmp_path / "record")
    assert not objections(events)
    for promise, event, change in spoiled(events):
        others = [it for it in events if it is not event]
        wrong = [record.Event(**event | change), *([event] if "attempt" in change else [])]
        found = objections(sorted(others + wrong, key=lambda it: it.start))
        assert any(it.startswith(f"{promise}:") for it in found), (promise, change)
