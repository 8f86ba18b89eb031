"""Forks, exits, imports and the GIL, beside a worker's calls and threads."""

import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import (
    MB,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    demand,
    installed_tool,
    noise,
    run_child,
    script,
    takes,
)
from support.open_bugs import run_apart
from support.toolchain import PROGRAMS


def test_importing_is_light():
    heavy = "{'numpy', 'subprocess', 'concurrent.futures', 'json'}"
    program = f"import sys, moorings; print({heavy} & set(sys.modules) or 'light')"
    assert subprocess.check_output([sys.executable, "-c", program]) == b"light\n"


def test_connect_finds_the_node_in_the_environment(cluster, monkeypatch):
    monkeypatch.setenv("MOORINGS_NODE", cluster.nodes[1].address)
    with moorings.connect() as worker:
        assert worker.address == cluster.nodes[1].address


@pytest.mark.parametrize("ending", ["pass", "os._exit(0)", "os.kill(os.getpid(), 9)"])
def test_what_was_sent_survives_the_senders_end(cluster, b, ending):
    program = f"""
        import os, sys, moorings
        worker = moorings.connect(sys.argv[1], name="brief")
        kept = worker.put(b"kept")
        for number in range(100):
            worker.send("b", worker.put(number))
        {ending}
    """
    with script(program, cluster.nodes[0].address) as sender:
        sender.wait(30)
    time.sleep(SETTLE_SECONDS)
    assert [b.recv(timeout=10).body.fetch() for _ in range(100)] == list(range(100))
    await_stats(b, values=0, workers=1, **({"expelled": 0} if ending == "pass" else {}))


def test_an_exit_with_a_thread_still_waiting_is_clean(cluster):
    program = """
        import sys, threading, time, moorings
        worker = moorings.connect(sys.argv[1])
        threading.Thread(target=worker.recv, daemon=True).start()
        futures = [worker.put_async(bytes(1 << 20)) for _ in range(20)]
    """
    with script(program, cluster.nodes[0].address, stderr=subprocess.STDOUT) as process:
        assert (process.communicate(timeout=30)[0], process.returncode) == ("", 0)


@pytest.mark.parametrize(
    "call",
    [
        "worker.recv()",
        "worker.send('nobody', 1)",
        "worker.put(bytes(40 << 20))",
        "[worker.send(worker.id, bytes(9999)) for _ in range(10**6)]",
    ],
)
def test_a_waiting_call_frees_the_gil_and_answers_ctrl_c(start, call):
    program = f"""
        import signal, sys, threading, moorings
        signal.signal(signal.SIGINT, signal.default_int_handler)
        worker = moorings.connect(sys.argv[1])
        kept = worker.put(bytes(40 << 20))
        threading.Timer(1.5, print, ["waiting"]).start()
        try:
            {call}
        except KeyboardInterrupt:
            print("interrupted")
        print(len(kept.fetch()))
    """
    with script(program, start(2, memory=64 * MB).nodes[0].address) as process:
        assert process.stdout.readline() == "waiting\n"
        process.send_signal(signal.SIGINT)
        with takes(at_most=1):
            assert process.stdout.readline() == "interrupted\n"
        assert int(process.stdout.readline()) == 40 * MB


def test_a_forked_child_cannot_harm_its_parents_handles(cluster, b):
    program = """
        import os, sys, time, moorings
        worker = moorings.connect(sys.argv[1], name="parent")
        handles = [worker.put(number) for number in range(3)]
        if os.fork() == 0:
            for use in [handles[0].fetch, lambda: worker.put(1), lambda: worker.recv(timeout=1)]:
                try:
                    use()
                except moorings.Error as error:
                    print("fork" in str(error))
            handles[0].drop()
            del handles[1]
            worker.close()
            own = moorings.connect(sys.argv[1])
            own.send("b", own.put_async("from the child").result())
            sys.exit()
        os.wait()
        time.sleep(1.5)
        print([handle.fetch() for handle in handles])
    """
    with script(program, cluster.nodes[0].address) as parent:
        assert parent.communicate(timeout=30)[0] == "True\nTrue\nTrue\n[0, 1, 2]\n"
    assert b.recv(timeout=10).body.fetch() == "from the child"
    await_empty(b)


def test_an_inherited_array_stays_right_and_hides_no_death(start, connect):
    node = start(2, memory=64 * MB).nodes[0]
    program = """
        import os, sys, moorings
        worker = moorings.connect(sys.argv[1])
        handle = worker.put(b"7" * (8 << 20))
        view = handle.fetch()
        if os.fork() == 0:
            input()
            print(view == b"7" * (8 << 20))
            os._exit(0)
        del view
        os.kill(os.getpid(), 9)
    """
    with script(program, node.address) as parent:
        parent.wait(30)
        worker = connect(node)
        await_stats(worker, values=0, workers=1)
        for _ in range(20):
            worker.put(noise(8 * MB))
        print(file=parent.stdin, flush=True)
        assert parent.stdout.readline() == "True\n"


def test_a_forked_child_cannot_write_to_its_parents_value_through_a_draft(cluster):
    program = """
        import os, sys, moorings
        draft = moorings.connect(sys.argv[1]).create(100_000, "u1")
        draft.array[:] = 7
        sealed, tell = os.pipe()
        if os.fork() == 0:
            os.read(sealed, 1)
            draft.array[:] = 8
            os._exit(0)
        handle = draft.seal()
        os.write(tell, b".")
        os.wait()
        print(set(handle.fetch().tolist()))
    """
    with script(program, cluster.nodes[0].address) as parent:
        assert parent.communicate(timeout=30)[0] == "{7}\n"


def total(handle):
    return int(handle.fetch().sum())


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_pool_loads_handles_without_being_told_to_connect(a, method):
    with multiprocessing.get_context(method).Pool(2) as pool:
        handles = [a.put(np.full(1000, number)) for number in range(8)]
        assert pool.map_async(total, handles).get(60) == list(range(0, 8000, 1000))
    del handles
    await_empty(a)


def send_both_ways_and_exit(address, queue):
    worker = moorings.connect(address)
    with worker.put(noise(4 * MB, 1)) as handle:
        worker.send("b", handle)
    with worker.put(noise(4 * MB, 2)) as handle:
        queue.put(worker.dumps(handle, to="b"))
    queue.put(worker.put(noise(4 * MB, 3)))


@pytest.mark.slow
@pytest.mark.both_shapes
def test_handles_left_unread_for_45_seconds_still_fetch(cluster, b):
    queue = multiprocessing.get_context("spawn").Queue()
    run_child(send_both_ways_and_exit, cluster.nodes[0].address, queue)
    time.sleep(45)
    handles = [b.recv(timeout=0).body, b.loads(queue.get(timeout=5)), queue.get(timeout=5)]
    for seed, handle in enumerate(handles, 1):
        assert np.array_equal(handle.fetch(), noise(4 * MB, seed))
        handle.drop()
    await_empty(b)


def test_holding_the_gil_is_not_silence_but_a_pause_is(start):
    program = """
        import ctypes, os, signal, sys, moorings
        handle = moorings.connect(sys.argv[1]).put(b"alive")
        ctypes.PyDLL(None).sleep(8)
        print(bytes(handle.fetch()))
        os.kill(os.getpid(), signal.SIGSTOP)
        try:
            handle.fetch()
        except moorings.Expelled:
            print("expelled")
    """
    with script(program, start(2, expel_after=5).nodes[0].address) as process:
        assert process.stdout.readline() == "b'alive'\n"
        time.sleep(8)
        os.kill(process.pid, signal.SIGCONT)
        assert process.stdout.readline() == "expelled\n"


# Bug 3722: a fork beside a lookups import hangs.

MODEL = """
import dataclasses, time
time.sleep(1)  # As if it imported a large library.
@dataclasses.dataclass
class Settings:
    step: int
"""
PUBLISH = """
import sys, model, moorings
moorings.connect(sys.argv[1]).publish("settings", model.Settings(600))
"""
FORK = """
import os, signal, sys, threading, time, moorings, numpy
thread = threading.Thread(target=moorings.connect(sys.argv[1]).lookup, args=["settings"])
thread.start()
while "model" not in sys.modules:
    time.sleep(0.01)
if sys.argv[2] == "True":
    thread.join()
if not (child := os.fork()):
    signal.alarm(5)
    os._exit(moorings.connect(sys.argv[1]).lookup("settings").step != 600)
print(os.waitpid(child, 0)[1])
"""


def scene(cluster, a, b, control=False):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "model.py").write_text(MODEL)
        for source in PUBLISH, FORK:
            words = [sys.executable, "-c", source, cluster.nodes[0].address, str(control)]
            status = subprocess.check_output(words, cwd=directory, timeout=60)
    assert int(status) in (0, 14)
    return int(status) and "the child hung"


def test_a_child_that_is_forked_beside_a_lookup_can_look_up(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)


# A child is never born waiting for a thread that only its parent has.


@pytest.mark.parametrize(
    "module, call",
    [
        ("moorings._core._values", "handle.fetch()"),
        ("moorings._fused", "worker.send(worker.id, len)"),
        ("moorings._pickling", "worker.dumps(len)"),
    ],
)
def test_a_fork_while_another_thread_makes_the_first_call(cluster, module, call):
    program = f"""
        import builtins, os, signal, sys, threading, moorings
        worker = moorings.connect(sys.argv[1])
        handle = worker.put(b"parent")
        real_import, is_inside, is_forked = __import__, threading.Event(), threading.Event()

        def slow_import(name, *rest):
            if name == {module!r} and not is_inside.is_set():
                is_inside.set()
                is_forked.wait()
            return real_import(name, *rest)

        builtins.__import__ = slow_import
        threading.Thread(target=lambda: {call}).start()
        assert is_inside.wait(10)
        if os.fork() == 0:
            signal.alarm(20)
            worker = moorings.connect(sys.argv[1])
            handle = worker.put(b"child")
            {call}
            os._exit(0)
        is_forked.set()
        print(os.wait()[1])
    """
    with script(program, cluster.nodes[0].address) as parent:
        assert parent.communicate(timeout=60)[0] == "0\n"


def test_a_fork_while_another_threads_first_fetch_imports_numpy(cluster, a):
    program = """
        import os, signal, sys, threading, moorings
        is_inside, is_forked = threading.Event(), threading.Event()

        def dawdle(event, arguments):
            if event == "import" and arguments[0].startswith("numpy.") and not is_inside.is_set():
                is_inside.set()
                is_forked.wait(30)

        def fetch():
            moorings.connect(sys.argv[1]).lookup("tide").fetch()

        sys.addaudithook(dawdle)
        threading.Thread(target=fetch).start()
        assert is_inside.wait(30)
        if os.fork() == 0:
            signal.alarm(5)
            fetch()
            os._exit(0)
        is_forked.set()
        print(os.wait()[1])
    """
    a.publish("tide", a.put(np.arange(9)))
    with script(program, cluster.nodes[0].address) as parent:
        assert parent.communicate(timeout=60)[0] == "0\n"


def test_no_future_enters_the_interpreter_in_the_middle_of_a_fork(cluster):
    """Its thread would take a lock without the GIL, which Python 3.11's child then waits for."""
    program = """
        import os, signal, sys, time

        def answer_at_the_last_moment():
            os.kill(node, signal.SIGCONT)
            time.sleep(1)
            print(future.done())

        os.register_at_fork(before=answer_at_the_last_moment)
        import moorings
        node, handle = int(sys.argv[2]), moorings.connect(sys.argv[1]).put(b"tide")
        os.kill(node, signal.SIGSTOP)
        while open(f"/proc/{node}/stat").read().split()[2] != "T":
            time.sleep(0.01)
        future = handle.fetch_async()
        if os.fork() == 0:
            os._exit(0)
        print(future.result(30) == b"tide")
    """
    node = cluster.nodes[0]
    with script(program, node.address, node.pid) as parent:
        assert parent.communicate(timeout=60)[0] == "False\nTrue\n"


def test_a_c_program_forks_while_its_threads_use_handles(tools, cluster, tmp_path):
    tools.run(tools.compile_c(PROGRAMS / "forker.c", tmp_path), node=cluster.nodes[0])


def test_a_child_that_is_forked_at_exit_keeps_its_array(tools, cluster, tmp_path):
    tools.run(tools.compile_c(PROGRAMS / "fork_at_exit.c", tmp_path), node=cluster.nodes[0])


@pytest.mark.parametrize("step", ["fill_copy", "_get_or_create_tracker_id"])
def test_a_fork_while_another_thread_makes_or_pickles_a_class(cluster, step):
    program = """
        import os, signal, sys, threading, moorings
        worker, step = moorings.connect(sys.argv[1]), sys.argv[2]
        is_inside, is_forked = threading.Event(), threading.Event()

        def instance():
            class Cell:
                depth = 7
            return Cell()

        def dawdle(frame, event, _):
            if event == "call" and frame.f_back.f_code.co_name == step:
                is_inside.set()
                is_forked.wait()

        def work(worker):
            return worker.loads(ticket).depth, worker.dumps(instance())

        def work_slowly():
            sys.setprofile(dawdle)
            work(worker)

        ticket = worker.dumps(instance())
        threading.Thread(target=work_slowly).start()
        assert is_inside.wait(10)
        if os.fork() == 0:
            signal.alarm(10)
            os._exit(work(moorings.connect(sys.argv[1]))[0] != 7)
        is_forked.set()
        print(os.wait()[1])
    """
    with script(program, cluster.nodes[0].address, step) as parent:
        assert parent.communicate(timeout=60)[0] == "0\n"


# A child that is forked in the middle of a call can connect by itself, or exit.

PRELUDE = """
        import os, signal, sys, threading, time
        import numpy as np
        import moorings

        def fork(work):
            if not (pid := os.fork()):
                signal.alarm(8)
                work()
                os._exit(0)
            return pid

        def judge(*children):
            codes = {os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in children}
            if -signal.SIGALRM in codes:
                print("a child hung")
            os._exit(any(codes))
"""


def demand_no_hang(source, *arguments, **options):
    code, said = run_apart(PRELUDE + source, *arguments, **options)
    demand("a child hung" not in said, said)
    assert code == 0


# The fork must fall in one of a few microseconds, which nothing outside can lengthen.
def test_a_child_that_is_forked_beside_the_first_put_of_an_array_can_put_one(cluster):
    source = """
        def put_and_fetch(worker):
            worker.put(np.ones((4, 4))).fetch()

        def attempt():
            signal.alarm(0)
            worker, children = moorings.connect(sys.argv[1]), []
            worker.put(b"first").fetch()
            (first := threading.Timer(0.005, put_and_fetch, [worker])).start()
            while first.is_alive() and len(children) < 20:
                children.append(fork(lambda: put_and_fetch(moorings.connect(sys.argv[1]))))
            judge(*children)

        import concurrent.futures  # So the first fork does the importing for all.
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            assert os.waitpid(fork(attempt), 0)[1] == 0
    """
    demand_no_hang(source, cluster.nodes[0].address)


def test_a_child_that_is_forked_between_two_pieces_of_an_awaited_put_can_exit(start):
    source = """
        import asyncio, moorings.aio

        async def main():
            worker = await moorings.aio.connect(sys.argv[1])
            await worker.put(bytes(1 << 20))
            os.waitpid(fork(int), 0)  # The first fork is slow.
            field = np.zeros(32 << 20)
            while True:
                threads = set(os.listdir("/proc/self/task"))
                put = asyncio.create_task(worker.put(field))
                while not put.done() and set(os.listdir("/proc/self/task")) <= threads:
                    await asyncio.sleep(0)
                if not put.done():
                    judge(fork(sys.exit))

        asyncio.run(main())
    """
    (node,) = start(1, copies=1, memory="1GiB").nodes
    # The copying threads may end before the fork, so there are many tries.
    for _ in range(30):
        demand_no_hang(source, node.address)


@pytest.mark.slow
def test_a_child_that_is_forked_beside_the_fetch_of_a_tensor_can_fetch_one(cluster):
    publish = """
        import sys, moorings, torch
        worker = moorings.connect(sys.argv[1])
        worker.publish("weights", worker.put(torch.ones(10_000)))
    """
    source = """
        is_importing, has_forked = threading.Event(), threading.Event()

        def hold_up_the_import(event, arguments):
            if event == "import" and arguments[0].startswith("torch."):
                if not is_importing.is_set():
                    is_importing.set()
                    has_forked.wait(10)

        sys.addaudithook(hold_up_the_import)
        future = moorings.connect(sys.argv[1]).lookup("weights").fetch_async()
        assert is_importing.wait(60)
        child = fork(lambda: moorings.connect(sys.argv[1]).lookup("weights").fetch(timeout=5))
        has_forked.set()
        judge(child)
    """
    python, address = installed_tool("libraries") / "bin" / "python", cluster.nodes[0].address
    assert run_apart(publish, address, python=python)[0] == 0
    demand_no_hang(source, address, python=python)


# The threads that complete futures, and any others that are at work when a program ends.


def test_a_callback_may_wait_for_another_future(a, b):
    results, has_ended = [], threading.Event()

    def restart(_):
        results.append(a.put_async(b"state").result(20).fetch_async().result(20))
        has_ended.set()

    a.watch(b).add_done_callback(restart)
    b.close()
    assert has_ended.wait(15) and results == [b"state"]


PROGRAM = """
    import sys, threading, time, moorings
    worker, has_begun = moorings.connect(sys.argv[1]), threading.Event()

    def stay_busy(*_):
        has_begun.set()
        while True:
            time.sleep(0.001)

    class SlowToLoad:
        def __reduce__(self):
            return stay_busy, ()

    class SlowToSave:
        __reduce__ = stay_busy

    class SlowToEnd:
        def __del__(self, sleep=time.sleep):
            sleep(0.2)

    def in_thread(call, *arguments):
        threading.Thread(target=call, args=arguments, daemon=True).start()

    # It is freed while the interpreter ends, by when the other thread has wanted the GIL.
    sys.modules["slow"] = SlowToEnd()
    exec(sys.argv[2])
    has_begun.wait()
"""

WORK = {
    "future": "worker.put(SlowToLoad()).fetch_async()",
    "callback": "w = moorings.connect(sys.argv[1]); "
    "worker.watch(w).add_done_callback(stay_busy); w.close()",
    "fetch": "in_thread(worker.put(SlowToLoad()).fetch)",
    "recv": "worker.send(worker, SlowToLoad()); in_thread(worker.recv)",
    "send": "in_thread(worker.send, worker, [SlowToSave()])",
}


@pytest.mark.parametrize("work", WORK)
def test_a_program_ends_well_while_a_call_runs_python_on_another_thread(cluster, work):
    with script(PROGRAM, cluster.nodes[0].address, WORK[work]) as program:
        assert program.wait(30) == 0


# Calls import much of the package when they first need it, while other threads run.

COLLECT_AT_EACH_INSTRUCTION = """
import gc, importlib, pathlib, sys
import asyncio, cloudpickle, concurrent.futures, numpy.ma

def collect(frame, event, _):
    name = frame.f_globals.get("__name__", "")
    if not name.startswith("moorings"):
        return None
    if name not in traced:
        traced.add(name)
        gc.freeze()  # Or each collection would look at all that is older than this module.
    frame.f_trace_opcodes = True
    gc.collect()
    return collect

traced = set()
sys.settrace(collect)
import moorings
package = pathlib.Path(moorings.__file__).parent
for path in sorted([*package.glob("_[a-z]*.py"), *package.glob("_[a-z]*/_[a-z]*.py")]):
    importlib.import_module(".".join(path.relative_to(package.parent).with_suffix("").parts))
assert "moorings._core._classes" in traced
"""


def test_each_module_imports_though_garbage_is_collected_between_any_two_instructions():
    subprocess.run([sys.executable, "-c", COLLECT_AT_EACH_INSTRUCTION], check=True, timeout=100)
