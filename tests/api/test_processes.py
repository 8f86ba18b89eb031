"""Forks, exits, signals and the GIL."""

import multiprocessing
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import moorings
from support import MB, SETTLE_SECONDS, await_empty, await_stats, noise, run_child, script, takes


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
