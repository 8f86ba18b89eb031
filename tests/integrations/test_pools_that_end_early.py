"""A pool that ends leaves no ticket for what was unread, and ends no other."""

import multiprocessing
import os
import pickle
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool

import pytest

import moorings
from moorings import _unread
from support import SETTLE_SECONDS, await_empty, eventually
from support.open_bugs import run_apart

SECONDS = 60
VALUE = b"tide" * 10_000


@pytest.fixture(params=["fork", "spawn"])
def context(request):
    return multiprocessing.get_context(request.param)


def await_values(worker, count):
    eventually(lambda: worker.stats()["values"] == count, SECONDS)


def stall_a_child(parent):
    if os.getpid() != parent:
        time.sleep(SECONDS)


class Slow:
    """Keeps a child between taking its task from the pipe and loading the handles in it."""

    def __reduce__(self):
        return stall_a_child, (os.getpid(),)


class LastTask:
    def __init__(self):
        self.is_pickled = threading.Event()

    def __reduce__(self):
        self.is_pickled.set()
        return int, ()


@pytest.mark.parametrize("call", ["imap", "imap_unordered", "map_async"])
def test_tasks_that_no_child_has_loaded_are_let_go(a, context, call):
    kept, last = pickle.dumps(a.put(VALUE)), LastTask()
    with context.Pool(1) as pool:
        getattr(pool, call)(len, [*([Slow(), a.put(VALUE)] for _ in range(20)), last])
        assert last.is_pickled.wait(SECONDS)
    await_values(a, 1)
    assert pickle.loads(kept).fetch() == VALUE
    await_empty(a)


class Aside:
    """It keeps a pickle of its handle out of the task."""

    def __init__(self, handle):
        self.handle, self.last = handle, LastTask()

    def __reduce__(self):
        self.kept = pickle.dumps(vars(self).pop("handle"))
        return self.last.__reduce__()


def test_a_ticket_that_the_program_has_made_for_an_unread_task_holds(a, context):
    ticket, aside = a.dumps(a.put(VALUE)), Aside(a.put(VALUE))
    with context.Pool(1) as pool:
        pool.apply_async(print, (Slow(), a.put(VALUE), ticket, aside))
        assert aside.last.is_pickled.wait(SECONDS)
    await_values(a, 2)
    time.sleep(SETTLE_SECONDS)
    assert a.loads(ticket).fetch() == pickle.loads(aside.kept).fetch() == VALUE


def produce(address):
    return moorings.connect(address).put(VALUE)


def touch(path):
    path.touch()


def test_results_that_are_left_in_the_pipe_are_let_go(a, context, tmp_path):
    """A callback holds up the pool's reader until it has been told to end."""

    def dawdle(_):
        while pool._result_handler._state == "RUN":
            time.sleep(0.01)

    with context.Pool(1) as pool:
        pool.apply_async(produce, (a.address,), callback=dawdle)
        pool.map_async(produce, [a.address] * 30, chunksize=1)
        pool.apply_async(touch, (tmp_path / "done",))
        eventually((tmp_path / "done").exists, SECONDS)
    await_values(a, 0)


def test_a_task_is_forgotten_once_its_result_has_come(a, context):
    handle = a.put(VALUE)
    with context.Pool(2) as pool:
        assert all(pool.imap_unordered(bool, [handle] * 20)) and pool.apply(bool, (handle,))
        assert all(pool.map(bool, [handle] * 20, chunksize=3))
        assert vars(pool._task_handler)[_unread._NAME]._tickets == {}


def die_when(path):
    eventually(path.exists, SECONDS)
    os._exit(1)


def test_an_executor_that_breaks_lets_go_of_its_tasks(a, context, tmp_path):
    last = LastTask()
    with ProcessPoolExecutor(1, context) as executor:
        executor.submit(die_when, tmp_path / "now")
        unread = executor.submit(print, a.put(VALUE), last)
        assert last.is_pickled.wait(SECONDS)
        touch(tmp_path / "now")
        assert isinstance(unread.exception(SECONDS), BrokenProcessPool)
    del unread
    await_values(a, 0)


@pytest.mark.parametrize("ending", ["pool.terminate(); os._exit(0)", "pass"])
def test_the_program_may_end_with_its_pool(a, ending):
    source = f"""
        import multiprocessing, os, sys, time, moorings
        pool, worker = multiprocessing.get_context("fork").Pool(1), moorings.connect(sys.argv[1])
        pool.apply_async(time.sleep, (60,))
        pool.map_async(print, [worker.put(bytes(40_000)) for _ in range(20)], 1)
        time.sleep(0.5)
        {ending}
    """
    assert run_apart(source, a.address)[0] == 0
    await_values(a, 0)
