"""A child is never born waiting for a thread that only its parent has."""

import numpy as np
import pytest

from support import script
from support.toolchain import PROGRAMS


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
