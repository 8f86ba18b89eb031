"""A pool holds its initializer's handles while it lasts, and leaves no ticket when it ends."""

import multiprocessing
import os
import pickle
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool

import numpy as np
import pytest

import moorings
from moorings._pools import _unread
from support import SETTLE_SECONDS, WrongAnswer, await_empty, demand, eventually, other_python
from support.open_bugs import demand_empty, demand_soon, run_apart

SOURCE = """
import multiprocessing, os, sys, numpy as np, moorings

def set_up(handle):
    global depth
    depth = handle.fetch()

def sound(place):
    return int(depth[place])

if __name__ == "__main__":
    handle = moorings.connect().put(np.arange(50_000))
    context = multiprocessing.get_context("spawn")
    with context.Pool(1, set_up, (handle,), maxtasksperchild=1) as pool:
        if sys.argv[1] == "False":
            handle.drop()
        try:
            print(pool.map_async(sound, range(3), 1).get(float(sys.argv[2])))
        except multiprocessing.TimeoutError:
            print("the pool hangs", flush=True)
            os._exit(0)  # Even `terminate` would hang.
"""


def scene(cluster, control=False, seconds=30):
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    with tempfile.NamedTemporaryFile("w", suffix=".py") as program:
        print(SOURCE, file=program, flush=True)
        words = [sys.executable, program.name, str(control), str(seconds)]
        got = subprocess.check_output(words, env=os.environ | settings, text=True, timeout=100)
    return got.strip() != "[0, 1, 2]" and got.strip()


def test_a_pool_holds_its_initializers_argument_for_later_children(cluster):
    wrong = scene(cluster, seconds=12)
    demand(not wrong, wrong)


PROGRAM = """
import contextlib, gc, multiprocessing, os, sys, time, numpy as np, moorings
from concurrent.futures import ProcessPoolExecutor

def keep(handle):
    global depth
    depth = handle

def sound(place):
    return int(depth.fetch()[place])

def run(pool, place):
    if isinstance(pool, ProcessPoolExecutor):
        return pool.submit(sound, place).result(20)
    return pool.apply_async(sound, (place,)).get(20)

def make(kind, handle):
    context = multiprocessing.get_context("spawn")
    if kind == "pool":
        return context.Pool(1, keep, (handle,), maxtasksperchild=1)
    return ProcessPoolExecutor(1, context, keep, (handle,), max_tasks_per_child=1)
"""


def run_program(tmp_path, python, main, *arguments):
    main = textwrap.indent(textwrap.dedent(main), "    ")
    (path := tmp_path / "program.py").write_text(f"{PROGRAM}\nif __name__ == '__main__':{main}")
    launch = "import os, sys; os.execv(sys.executable, [sys.executable, *sys.argv[1:]])"
    return run_apart(launch, path, *arguments, seconds=60, python=python)


@pytest.mark.parametrize("kind", ["pool", "executor"])
def test_it_is_held_after_a_drop_or_a_close_and_until_the_pool_ends(a, tmp_path, python, kind):
    main = """
        watcher = moorings.connect(sys.argv[1])
        for closes in False, True:
            worker = moorings.connect(sys.argv[1])
            handle = worker.put(np.arange(50_000))
            with make(sys.argv[2], handle) as pool:
                assert run(pool, 0) == 0
                worker.close() if closes else handle.drop()
                assert [run(pool, place) for place in (1, 2)] == [1, 2]
                if sys.argv[2] == "pool":  # A child that is ended as it starts loads no ticket.
                    pool.close()
                    pool.join()
            deadline = time.monotonic() + 15
            while watcher.stats()["values"]:
                assert time.monotonic() < deadline
                time.sleep(0.1)
    """
    assert run_program(tmp_path, python, main, a.address, kind)[0] == 0


def test_it_is_held_after_a_shutdown_that_does_not_wait(a, tmp_path):
    """Only newer Pythons start children after that."""
    main = """
        with moorings.connect(sys.argv[1]).put(np.arange(50_000)) as handle:
            pool = make("executor", handle)
            futures = [pool.submit(sound, place) for place in range(4)]
        pool.shutdown(wait=False)
        assert [future.result(50) for future in futures] == [0, 1, 2, 3]
    """
    assert run_program(tmp_path, other_python(), main, a.address)[0] == 0


def test_an_executor_that_is_collected_ends_its_futures_though_they_have_handles(a, tmp_path):
    """Newer Pythons break it when it can't replace a child, and say why in another argument."""
    main = """
        worker = moorings.connect(sys.argv[1])
        pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1)
        futures = [pool.submit(np.asarray, worker.put(np.arange(50_000))) for _ in range(4)]
        del pool
        for future in futures:
            future.exception(50)
    """
    assert run_program(tmp_path, other_python(), main, a.address)[0] == 0


def test_a_pool_goes_on_once_its_initializers_argument_is_void(start, tmp_path):
    main = """
        worker = moorings.connect(sys.argv[1])
        with make("pool", worker.put(np.arange(50_000))) as pool:
            assert run(pool, 0) == 0
            os.kill(int(sys.argv[2]), 9)
            for place in 1, 2:
                with contextlib.suppress(moorings.Error):
                    pool.apply_async(os.getpid).get(30)
            try:
                run(pool, 3)
            except moorings.Error:
                print("raised")
    """
    node = start(2, memory="64MiB").nodes[1]
    assert run_program(tmp_path, sys.executable, main, node.address, node.pid) == (0, "raised\n")


def test_an_executor_holds_it_until_it_has_all_its_children(a, tmp_path):
    main = """
        worker = moorings.connect(sys.argv[1])
        handle = worker.put(np.arange(50_000))
        context = multiprocessing.get_context("forkserver")
        with ProcessPoolExecutor(2, context, np.asarray, (handle,)) as executor:
            naps = [executor.submit(time.sleep, 1)]
            handle.drop()
            naps.append(executor.submit(time.sleep, 1))
            assert [nap.result(20) for nap in naps] == [None, None]
    """
    assert run_program(tmp_path, sys.executable, main, a.address)[0] == 0


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4122")
def test_an_executor_holds_it_before_its_first_task(a, tmp_path):
    main = """
        with moorings.connect(sys.argv[1]).put(np.arange(50_000)) as handle:
            executor = make("executor", handle)
        try:
            assert run(executor, 1) == 1
        except moorings.HandleDropped:
            os._exit(7)
        executor.shutdown()
    """
    code = run_program(tmp_path, sys.executable, main, a.address)[0]
    assert code in (0, 7)
    demand(not code, "submit raised HandleDropped")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4123")
def test_a_pool_holds_it_for_the_successor_of_a_child_that_died(a, tmp_path):
    main = """
        handle = moorings.connect(sys.argv[1]).put(np.arange(50_000))
        with multiprocessing.get_context("spawn").Pool(1, keep, (handle,)) as pool:
            assert run(pool, 0) == 0
            handle.drop()
            time.sleep(1)
            pool.apply_async(os._exit, (1,))
            try:
                assert run(pool, 1) == 1
            except moorings.HandleDropped:
                sys.exit(7)
    """
    code = run_program(tmp_path, sys.executable, main, a.address)[0]
    assert code in (0, 7)
    demand(not code, "the new child's handle raised HandleDropped")


# Bugs 4161 and 4162: what holding a pool's `initargs` does to a plain `drop`.


def test_a_drop_is_no_slower_for_the_handles_that_a_pool_was_given(a):
    def seconds_to_drop():
        copies = [handles[0].__copy__() for _ in range(1000)]
        began = time.thread_time()
        for copy in copies:
            copy.drop()
        return time.thread_time() - began

    handles = [a.put(np.ones(100)) for _ in range(2000)]
    before = seconds_to_drop()
    with multiprocessing.get_context("spawn").Pool(1, len, (handles,)) as pool:
        assert pool.apply(abs, (-1,)) == 1
        pool.close()
        pool.join()
    after = seconds_to_drop()
    demand(after < 0.1 + 10 * before, f"the drops took {after:.3f} s, and {before:.3f} s before")


def read_and_drop(handle):
    with handle:
        handle.fetch().sum()


def test_a_value_that_a_pools_lasting_children_have_dropped_can_be_freed(a):
    handle = a.put(np.ones(50_000))
    with multiprocessing.get_context("spawn").Pool(1, read_and_drop, (handle,)) as pool:
        assert pool.apply(abs, (-1,)) == 1
        handle.drop()
        demand_soon(lambda: not a.stats()["values"], 8, "the value is still stored")


# A pool that ends leaves no ticket for what was unread, and ends no other.

SECONDS = 60
# The handle of a ticket that was ended lingers for 3 s, and holds its value so long.
SECONDS_TO_FREE = 3 + SETTLE_SECONDS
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
    time.sleep(SECONDS_TO_FREE)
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


@pytest.mark.parametrize("wrap", [lambda it: it, lambda it: ("day", 1, it)], ids=["bare", "triple"])
def test_what_a_pools_generator_sends_elsewhere_holds(a, context, wrap):
    """The generator runs on the thread that pickles the pool's tasks."""
    reader, writer = context.Pipe(duplex=False)

    def days():
        writer.send(wrap(a.put(VALUE)))
        yield a.put(VALUE)

    with context.Pool(1) as pool:
        assert list(pool.imap(bool, days())) == [True]
    time.sleep(SECONDS_TO_FREE)
    got = reader.recv()
    assert (got[2] if type(got) is tuple else got).fetch() == VALUE


class Gate:
    """Keeps whoever unpickles it waiting for a file."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return await_file, (self.path,)


def await_file(path):
    eventually(path.exists, SECONDS)


def keep_queue(queue):
    global kept_queue
    kept_queue = queue


def pass_on(_gate, handle, _last, folder):
    kept_queue.put(handle)
    kept_queue.close()
    kept_queue.join_thread()
    touch(folder / "passed")
    die_when(folder / "end")


@pytest.mark.slow
@pytest.mark.parametrize("is_executor", [False, True], ids=["pool", "executor"])
def test_a_ticket_that_a_child_with_no_node_has_passed_on_holds(
    start, connect, context, tmp_path, is_executor
):
    node, other, _ = start(3, expel_after=3).nodes
    maker, queue, last = connect(node), context.Queue(), LastTask()
    task = Gate(tmp_path / "away"), maker.put(VALUE), last, tmp_path
    if is_executor:
        (pool := ProcessPoolExecutor(1, context, keep_queue, (queue,))).submit(pass_on, *task)
    else:
        (pool := context.Pool(1, keep_queue, (queue,))).apply_async(pass_on, task)
    with pool:
        assert last.is_pickled.wait(SECONDS)
        node.kill()
        reader = connect(other)
        touch(tmp_path / "away")
        await_file(tmp_path / "passed")
        if is_executor:
            touch(tmp_path / "end")
    time.sleep(SECONDS_TO_FREE)
    with queue.get(timeout=SECONDS) as handle:
        assert handle.fetch() == VALUE
    await_empty(reader)


class Breaks:
    """A result that breaks its executor, once the file is there."""

    def __init__(self, path):
        self.gate = Gate(path)

    def __reduce__(self):
        return int, (self.gate,)


def breaks(folder):
    touch(folder / "taken")
    await_file(folder / "submitted")
    return Breaks(folder / "done")


def break_with_a_result_in_the_pipe(executor, worker, folder):
    """The executor's queue has room for the two tasks behind the one that its child has taken."""
    last = LastTask()
    broken = executor.submit(breaks, folder)
    await_file(folder / "taken")
    executor.submit(produce, worker.address)
    executor.submit(touch_after, folder / "done", last)
    assert last.is_pickled.wait(SECONDS)
    touch(folder / "submitted")
    assert isinstance(broken.exception(SECONDS), BrokenProcessPool)


def touch_after(path, _last):
    touch(path)


def test_an_executor_that_breaks_lets_go_of_its_unread_results(a, context, tmp_path):
    with ProcessPoolExecutor(1, context) as executor:
        executor.submit(produce, a.address).result().drop()
        break_with_a_result_in_the_pipe(executor, a, tmp_path)
    await_values(a, 0)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 97")
def test_an_executor_that_breaks_before_its_first_handle_keeps_nothing(a, tmp_path):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        break_with_a_result_in_the_pipe(executor, a, tmp_path)
    demand_empty(a)
