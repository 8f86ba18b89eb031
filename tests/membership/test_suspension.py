"""A job that a batch scheduler stops and continues loses nothing by that."""

import ast
import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import moorings
from launching.test_run import descendants, launched, python
from launching.test_run import hosts as hosts
from support import MB, eventually, is_gone, script
from support.faults import paused

EXPEL_AFTER_SECONDS = 3
# Longer than any limit of a node's with that setting, of which the wait for room is the longest.
SUSPENDED_SECONDS = 22

# Every kind of call, all the time, so that most are under way at any moment.
JOB = """
    import asyncio, concurrent.futures, sys, threading, time
    import numpy as np, moorings, moorings.aio

    over = threading.Event()
    addresses = sys.argv[1:]
    timeout = 10

    def exchange(a, b, nbytes, timeout):
        array = np.frombuffer(np.random.bytes(nbytes), np.uint8)
        with a.put(array, timeout=timeout) as handle:
            a.send(b.id, handle, timeout=timeout)
        a.flush(timeout=timeout)
        with b.recv(timeout=timeout).body as handle:
            assert np.array_equal(handle.fetch(timeout=timeout), array)

    def columns(a, b):
        array = np.asfortranarray(np.random.random((10_000, 20)))
        with a.put_async(array).result() as handle:
            ticket = a.dumps(handle, to=b.id, ttl=timeout, timeout=timeout)
        with b.loads(ticket, timeout=timeout) as handle:
            assert np.array_equal(handle.fetch_rows(5, 50, timeout=timeout), array[5:50])

    def ticket(a, b):
        with a.put(bytes(100_000), timeout=timeout) as handle:
            ticket = a.dumps(handle, ttl=timeout, timeout=timeout)
        time.sleep(0.1)
        b.loads(ticket, timeout=timeout).drop()

    def newcomer(a, b):
        name = str(time.monotonic())
        with moorings.connect(addresses[0], name=name, timeout=timeout) as new:
            b.send(name, 1, timeout=timeout)
            assert new.recv(timeout=timeout).body == 1

    def stats(a, b):
        assert all(host["reachable"] for host in a.stats(timeout=timeout)["hosts"].values())

    def wait_for_message(a, b):
        threading.Timer(1, a.send, (b.id, 1)).start()
        b.recv(timeout=timeout)

    def published(a, b):
        with a.put(bytes(100_000), timeout=timeout) as handle:
            a.publish("latest", handle, timeout=timeout)
        b.lookup("latest", timeout=timeout).drop()

    def sends_in_line(a, b):
        # The receiver is slow, so one send waits for it, and the others for that one.

        def receive():
            time.sleep(0.5)
            for _ in range(600):
                b.recv(timeout=timeout)

        async def send():
            async with await moorings.aio.connect(addresses[0], timeout=timeout) as sender:
                sends = (sender.send(b.id, bytes(60_000), timeout=timeout) for _ in range(600))
                await asyncio.gather(asyncio.to_thread(receive), *sends)

        asyncio.run(send())

    def repeat(index, work, *arguments):
        a, b = (moorings.connect(addresses[(index + n) % len(addresses)]) for n in (0, 1))
        while not over.wait(0.002):
            work(a, b, *arguments)

    works = [(exchange, n, limit) for n in (100, 1 << 20, 20 << 20) for limit in (timeout, None)]
    works += [(columns,), (ticket,), (newcomer,), (stats,), (wait_for_message,)]
    works += [(published,), (sends_in_line,)]
    with concurrent.futures.ThreadPoolExecutor(len(works)) as pool:
        runs = [pool.submit(repeat, index, *work) for index, work in enumerate(works)]
        time.sleep(1)
        input("running\\n")
        over.set()
    print([repr(run.exception()) for run in runs if run.exception()])
"""

WAITING_FOR_ROOM = """
    import sys, threading, moorings

    worker = moorings.connect(sys.argv[1])
    first = worker.put(bytes(40 << 20))
    threading.Thread(target=lambda: (input("running\\n"), first.drop())).start()
    worker.put(bytes(40 << 20))
    print([])
"""


def suspend(job, pids):
    assert job.stdout.readline() == "running\n"
    time.sleep(0.5)
    with paused(*pids):
        time.sleep(SUSPENDED_SECONDS)
    time.sleep(2)


def failures_of(job):
    return job.communicate("\n", timeout=60)[0].strip()


@pytest.mark.slow
@pytest.mark.heavy  # On busy cores its threads queue for the GIL until a send times out.
@pytest.mark.both_shapes
def test_a_job_that_is_suspended_with_its_nodes_resumes_with_no_failed_call(start):
    nodes = start(3, expel_after=EXPEL_AFTER_SECONDS).nodes
    small = start(2, expel_after=EXPEL_AFTER_SECONDS, memory=64 * MB, voters=None).nodes
    with (
        script(JOB, *(node.address for node in nodes)) as job,
        script(WAITING_FOR_ROOM, small[0].address) as waiting,
    ):
        assert waiting.stdout.readline() == "running\n"
        suspend(job, [job.pid, waiting.pid, *(node.pid for node in nodes + small)])
        assert (failures_of(job), failures_of(waiting)) == ("[]", "[]")


@pytest.mark.slow
def test_workers_that_are_suspended_alone_are_expelled(start, connect):
    nodes = start(3, expel_after=EXPEL_AFTER_SECONDS).nodes
    onlooker = connect(nodes[0])
    with script(JOB, *(node.address for node in nodes)) as job:
        assert job.stdout.readline() == "running\n"
        with paused(job.pid):
            eventually(lambda: onlooker.stats()["workers"] == 1)
        time.sleep(1)
        failures = ast.literal_eval(failures_of(job))
    assert len(failures) >= 10 and all(text.startswith("Expelled") for text in failures)


@pytest.mark.slow
def test_a_host_that_is_stopped_alone_survives_no_pause_of_over_the_limit(start, connect):
    """Its peers would go by its lease, and wait a little longer."""
    limit = 9
    nodes = start(7, expel_after=limit).nodes
    stopped = nodes[4:]
    handles = [connect(node).put(bytes(100_000)) for node in stopped]
    with paused(*(node.pid for node in stopped)):
        time.sleep(limit)
    for handle in handles:
        with pytest.raises(moorings.Expelled):
            handle.fetch(timeout=20)


SLEEPER = """
    import sys, moorings
    handle = moorings.connect(sys.argv[1]).put(bytes(100_000))
    print("ready")
    input()
    try:
        print(len(handle.fetch(timeout=10)))
    except moorings.Expelled:
        print("expelled")
"""


@pytest.mark.slow
def test_a_worker_is_expelled_though_its_node_was_stopped_for_part_of_its_pause(start):
    limit = 6
    node = start(2, expel_after=limit).nodes[0]
    with script(SLEEPER, node.address) as worker:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            time.sleep(1)
            with paused(node.pid):
                time.sleep(3)
            time.sleep(limit - 3)
        if worker.communicate("\n")[0] != "expelled\n":
            pytest.fail("a pause of over the limit is survived")


@pytest.mark.slow
def test_a_worker_that_is_paused_before_its_heartbeat_thread_has_run_is_expelled(start):
    program = """
        import os, signal, sys, moorings
        # So that a new thread waits for its turn.
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        input()
        worker = moorings.connect(sys.argv[1])
        os.kill(os.getpid(), signal.SIGSTOP)
        print(worker.alive)
    """
    node = start(2, expel_after=6).nodes[0]
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(script(program, node.address)) for _ in range(4)]
        for worker in workers:
            print(file=worker.stdin, flush=True)
        for worker in workers:
            os.waitpid(worker.pid, os.WUNTRACED)
        with paused(node.pid):
            time.sleep(3)
        time.sleep(5)
        for worker in workers:
            worker.send_signal(signal.SIGCONT)
        assert [worker.stdout.readline() for worker in workers] == ["False\n"] * 4


@pytest.mark.slow
def test_a_worker_is_blamed_for_no_more_of_its_nodes_stop_than_it_was_paused_for(start):
    node = start(2, expel_after=6).nodes[0]
    with script(SLEEPER, node.address) as worker, contextlib.ExitStack() as pause:
        assert worker.stdout.readline() == "ready\n"
        with paused(node.pid):
            time.sleep(2.5)
            pause.enter_context(paused(worker.pid))
            time.sleep(1.5)
        time.sleep(3.5)
        pause.close()
        assert worker.communicate("\n")[0] == "100000\n"


@pytest.mark.slow
def test_a_suspended_worker_may_go_on_after_its_node_and_that_after_another(start):
    own, other = start(2, expel_after=6).nodes
    with script(SLEEPER, own.address) as worker:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            with paused(own.pid):
                with paused(other.pid):
                    time.sleep(5)
                time.sleep(1.5)
            time.sleep(2)
        assert worker.communicate("\n")[0] == "100000\n"


@pytest.mark.slow
def test_a_worker_is_expelled_though_it_goes_on_before_its_node(start):
    node = start(2, expel_after=6).nodes[0]
    with script(SLEEPER, node.address) as worker, contextlib.ExitStack() as pause:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            time.sleep(4)
            pause.enter_context(paused(node.pid))
            time.sleep(3)
        time.sleep(0.2)
        pause.close()
        time.sleep(1)
        if worker.communicate("\n")[0] != "expelled\n":
            pytest.fail("a pause of over the limit is survived")


@pytest.mark.slow
def test_its_calls_wait_until_that_node_has_judged_it(start):
    """The message has come already, and the node's own lease has not run out."""
    program = """
        import sys, moorings
        worker = moorings.connect(sys.argv[1])
        worker.send(worker, "received")
        worker.stats()
        print("ready")
        for timeout in (0.2, 10):
            input()
            try:
                print(worker.recv(timeout=timeout).body)
            except moorings.Unavailable:
                print("Unavailable")
            except moorings.Expelled:
                print("Expelled")
    """
    node = start(2, expel_after=9).nodes[0]
    with script(program, node.address) as worker, contextlib.ExitStack() as pause:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            print(file=worker.stdin, flush=True)
            time.sleep(6)
            pause.enter_context(paused(node.pid))
            time.sleep(4)
        assert worker.stdout.readline() == "Unavailable\n"
        pause.close()
        assert worker.communicate("\n")[0] == "Expelled\n"


@pytest.mark.slow
def test_a_worker_is_expelled_though_the_host_that_ran_on_has_been_stopped_since(start):
    own, other = start(2, expel_after=9).nodes
    with script(SLEEPER, own.address) as worker:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            with paused(own.pid):
                time.sleep(4)
                with paused(other.pid):
                    time.sleep(1.5)
            time.sleep(6.5)
        assert worker.communicate("\n")[0] == "expelled\n"


@pytest.mark.slow
@pytest.mark.parametrize(("hosts", "last_is_late"), [(1, False), (2, False), (2, True)])
def test_a_worker_that_is_suspended_first_may_go_on_before_its_node(start, hosts, last_is_late):
    """It is paused for over the limit, and its node for less. No host runs for half of it."""
    own, *others = start(hosts, expel_after=6, copies=1).nodes
    with script(SLEEPER, own.address) as worker, contextlib.ExitStack() as rest:
        assert worker.stdout.readline() == "ready\n"
        with contextlib.ExitStack() as pause:
            with paused(worker.pid):
                time.sleep(3)
                pause.enter_context(paused(own.pid))
                for other in others:
                    rest.enter_context(paused(other.pid))
                time.sleep(3.5)
            if not last_is_late:
                rest.close()
            time.sleep(0.2)
        assert worker.communicate("\n")[0] == "100000\n"


@pytest.mark.slow
def test_a_workers_silence_does_not_count_while_no_host_runs(start):
    """Bug 800. It is also a suspension, whose processes stop and go on within a second."""
    node = start(1, expel_after=6, copies=1).nodes[0]
    with script(SLEEPER, node.address) as worker:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            time.sleep(1)
            with paused(node.pid):
                time.sleep(5)
            time.sleep(1)
        assert worker.communicate("\n")[0] == "100000\n"


HASTY = """
    import sys, moorings
    handle = moorings.connect(sys.argv[1]).put(bytes(100_000))
    print("ready")
    input()
    try:
        print(len(handle.fetch(timeout=0.25)))
    except moorings.Timeout:
        print("timeout")
"""


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="bug 1572")
def test_a_short_fetch_does_not_wait_for_a_host_that_is_still_suspended(start):
    own, other = start(2, expel_after=9, copies=1).nodes
    with script(HASTY, own.address) as worker, contextlib.ExitStack() as rest:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            time.sleep(5)
            rest.enter_context(paused(other.pid))
            with paused(own.pid):
                time.sleep(4.5)
            # So the fetch is the first thing that it does.
            print(file=worker.stdin, flush=True)
        result = worker.stdout.readline()
    assert result in ("100000\n", "timeout\n")
    if result == "timeout\n":
        pytest.fail("the fetch times out")


# No call fails because a job's hosts are suspended some seconds apart.
@pytest.mark.xfail(strict=False, raises=moorings.Unavailable, reason="bug 3210")
def test_a_lookup_outlasts_a_log_that_is_suspended_13_s_before_its_host(cluster, a):
    a.publish("day", 7)
    with ThreadPoolExecutor(1) as pool, paused(cluster.arbiter.pid):
        looking = pool.submit(a.lookup, "day")
        time.sleep(13)
        with paused(*(node.pid for node in cluster.nodes)):
            time.sleep(1)
    assert looking.result() == 7


# A suspension that reaches a launcher reaches its nodes, so they expel nobody for it.

EXPEL_AFTER = 3
MODEL = """
    import moorings
    handle = moorings.connect().put(bytes(1 << 20))
    print(flush=True)
    input()
    print(len(handle.fetch(timeout=20)))
"""
WITH_ITS_OWN_CLUSTER = f"""
    import moorings
    with moorings.LocalCluster(2, memory="64MiB", expel_after={EXPEL_AFTER}) as cluster:
        handle = moorings.connect(cluster.nodes[0].address).put(bytes(1 << 20))
        print(flush=True)
        input()
        print(len(handle.fetch(timeout=20)))
"""
OPTIONS = "--memory=64MiB", f"--expel-after={EXPEL_AFTER}"


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED


def outlasts_a_suspension(launcher, send, number):
    assert launcher.stdout.readline()
    send(launcher.pid, number)
    eventually(lambda: is_stopped(psutil.Process(launcher.pid)))
    time.sleep(EXPEL_AFTER + 2)
    send(launcher.pid, signal.SIGCONT)
    output, errors = launcher.communicate("\n", timeout=60)
    assert (launcher.returncode, output) == (0, f"{1 << 20}\n"), errors


@pytest.mark.parametrize(
    "send, number",
    [(os.killpg, signal.SIGTSTP), (os.kill, signal.SIGTSTP), (os.killpg, signal.SIGSTOP)],
    ids=["Ctrl-Z", "LSF", "Grid Engine"],
)
def test_a_job_on_one_machine_goes_on(send, number):
    with launched("--hosts=2", *OPTIONS, *python(MODEL), process_group=0) as launcher:
        outlasts_a_suspension(launcher, send, number)


def test_a_job_on_several_hosts_goes_on(hosts):
    # The last of the hosts is this one.
    where = ["--host-list", "ahoy,belay,localhost", *hosts[2:]]
    with launched(*where, *OPTIONS, *python(MODEL), process_group=0) as launcher:
        outlasts_a_suspension(launcher, os.killpg, signal.SIGTSTP)


def test_a_program_with_its_own_cluster_goes_on():
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(python(WITH_ITS_OWN_CLUSTER), process_group=0, **pipes) as program:
        try:
            outlasts_a_suspension(program, os.killpg, signal.SIGTSTP)
        finally:
            program.kill()


@pytest.mark.parametrize("where", ["one machine", "several hosts"])
def test_a_launcher_that_is_killed_while_suspended_leaves_no_node(request, where):
    words = ["--hosts=1"]
    if where == "several hosts":
        words = ["--host-list", "localhost", *request.getfixturevalue("hosts")[2:]]
    with launched(*words, *OPTIONS, *python(MODEL), process_group=0) as launcher:
        assert launcher.stdout.readline()
        started = descendants(launcher)
        (node,) = (it for it in started if "--memory=64MiB" in it.cmdline())
        os.killpg(launcher.pid, signal.SIGTSTP)
        eventually(lambda: is_stopped(node))
        os.killpg(launcher.pid, signal.SIGKILL)
        eventually(lambda: all(is_gone(process.pid) for process in started), 30)
