"""Bugs 4022, 4122 and 4123: a handle in `initargs` is dropped before the last child starts."""

import os
import subprocess
import sys
import tempfile
import textwrap

import pytest

from support import WrongAnswer, demand
from support.open_bugs import run_apart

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
