"""The future of a put does no work until somebody looks at it."""

from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from queue import Queue

import pytest

import moorings
from support import await_empty, script
from support.faults import paused


def by_callback(future):
    future.add_done_callback((settled := Queue()).put)
    return settled.get(timeout=60).result()


LOOKS = [
    lambda future: future.result(60),
    lambda future: future.exception(60) or future.result(0),
    lambda future: wait([future], 60).done.pop().result(0),
    lambda future: next(as_completed([future], 60)).result(0),
    lambda future: future.cancel() or future.result(60),
    by_callback,
]


def test_futures_that_are_only_sent_start_no_thread(cluster, b):
    source = """
        import os, sys, moorings
        worker = moorings.connect(sys.argv[1])
        worker.send(sys.argv[2], worker.put(b"tide"))
        threads = os.listdir("/proc/self/task")
        worker.send(sys.argv[2], worker.put_async(b"tide"))
        worker.flush()
        assert set(os.listdir("/proc/self/task")) <= set(threads)
    """
    with script(source, cluster.nodes[0].address, b.id) as sender:
        assert sender.wait(60) == 0
    assert [b.recv().body.fetch() for _ in range(2)] == [b"tide"] * 2
    await_empty(b)


def test_the_first_look_sees_a_put_that_has_ended_and_its_handle_is_the_only_hold(a, b):
    a.send(b, future := a.put_async(bytes(1 << 20)))
    a.flush()
    assert future.done()
    for handle in future.result(0), b.recv().body:
        handle.drop()
    await_empty(a)


@pytest.mark.parametrize("has_ended", [False, True])
def test_threads_that_look_first_at_once_all_get_one_handle(cluster, a, b, has_ended):
    with ThreadPoolExecutor(len(LOOKS)) as pool:
        for _ in range(50):
            with paused(*(node.pid for node in cluster.nodes[1:] if not has_ended)):
                future = a.put_async(b"tide")
                if has_ended:
                    a.send(b, future)
                    a.flush()
                looks = [pool.submit(look, future) for look in LOOKS]
                assert future.done() == has_ended
            assert all(look.result() is future.result() for look in looks)


def test_a_put_that_failed_unseen_gives_its_error_at_the_first_look(start, connect):
    node = start(1, copies=2).nodes[0]
    sender, receiver = connect(node), connect(node)
    sender.send(receiver, future := sender.put_async(b"tide"))
    sender.flush()
    assert isinstance(future.exception(60), moorings.NotSaved)


def test_a_container_that_comes_back_before_its_future_is_read_keeps_its_nest(cluster, a):
    source = """
        import sys, moorings
        model, relay = moorings.connect(sys.argv[1]), moorings.connect(sys.argv[2])
        with model.put(b"sea" * 100_000) as inner:
            future = model.put_async([inner])
        model.send(relay, future)
        with relay.recv(timeout=60).body as seen:
            relay.send(model, seen)
        with model.recv(timeout=60).body as returned:
            future.result(60).drop()
            assert returned.fetch()[0].fetch() == b"sea" * 100_000
    """
    with script(source, *(node.address for node in cluster.nodes[:2])) as program:
        assert program.wait(120) == 0
    await_empty(a)
