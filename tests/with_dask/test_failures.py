"""What Dask keeps and frees when a task fails, or a value is lost or void."""

import os
import subprocess
import sys

import numpy as np
import pytest

from support import WrongAnswer, await_empty, demand
from support.open_bugs import run_apart

COPY_OF_A_VOID_RESULT = """
import sys
import numpy as np
import moorings, moorings.dask
from distributed import Client, Event, Nanny, Scheduler, SpecCluster, wait

def forecast():
    sst = moorings.current_worker().put(np.ones(50_000))
    Event("put").set()
    Event("go").wait()
    return sst

def total(sst):
    return sst.fetch().sum()

def on(node, **resources):
    options = {"nthreads": 1, "host": "127.0.0.1", "env": {"MOORINGS_NODE": node}}
    return {"cls": Nanny, "options": options | {"resources": resources}}

scheduler = {"cls": Scheduler, "options": {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}}
workers = {"struck": on(sys.argv[1], model=1), "sound": on(moorings.connect().address)}
with SpecCluster(workers, scheduler, silence_logs=50) as cluster, Client(cluster) as client:
    moorings.dask.attach(client)
    sst = client.submit(forecast, resources={"model": 1})
    Event("put").wait()
    print("running", flush=True)
    input()
    Event("go").set()
    wait(sst)
    if sys.argv[2] == "read":
        wait(client.submit(total, sst, workers=["sound"]))
    client.restart_workers(["struck"])
    again = client.submit(total, sst, workers=["sound"], pure=False)
    print(again.exception(60) or again.result())
"""


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3544")
def test_a_void_result_is_computed_again_though_another_worker_has_read_it(start, connect):
    sound, _, struck = start(3, memory="64MiB").nodes
    with subprocess.Popen(
        [sys.executable, "-c", COPY_OF_A_VOID_RESULT, struck.address, "read"],
        env=os.environ | {"MOORINGS_NODE": sound.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "running\n"
        struck.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "50000.0\n", answer.strip())


# Bug 3824: a failed Dask task keeps its arguments once `result()` has raised.

FAILED_FUTURE = """
import contextlib, gc, sys, time, numpy as np, moorings, moorings.dask
from distributed import Client

def forecast(state):
    raise FloatingPointError("the member has blown up")

def try_member():
    with worker.put(np.ones(50_000)) as state, contextlib.suppress(FloatingPointError):
        future = client.submit(forecast, state)
        future.exception() if sys.argv[1] == "True" else future.result()

worker = moorings.connect()
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    for _ in range(5):
        try_member()
    deadline = time.monotonic() + float(sys.argv[2])
    while (left := worker.stats()["values"]) and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)
    print(left)
"""


def fail_a_future(cluster, control=False, seconds=30):
    words = [sys.executable, "-c", FAILED_FUTURE, str(control), str(seconds)]
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    left = int(subprocess.check_output(words, env=os.environ | settings, timeout=100))
    return left and f"{left} values are still there after {seconds} s"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3824")
def test_the_arguments_of_a_task_whose_result_raised_are_freed(cluster):
    wrong = fail_a_future(cluster, seconds=10)
    demand(not wrong, wrong)


# Bug 3541: a task that is submitted again keeps the scheduler's void handles.

SUBMIT_AGAIN = (
    """
import os, subprocess, sys
import numpy as np
import moorings, moorings.dask
from distributed import Client, Event

SCHEDULER = """
    + '''"""
import distributed, sys
with distributed.LocalCluster(n_workers=1, threads_per_worker=2, dashboard_address="127.0.0.1:0",
                              env={"MOORINGS_NODE": sys.argv[1]}) as cluster:
    print(cluster.scheduler_address, flush=True)
    sys.stdin.read()
"""'''
    + """

def total(sst, _):
    return sst.fetch().sum()

worker = moorings.connect()
with subprocess.Popen(
    [sys.executable, "-c", SCHEDULER, worker.address],
    env=os.environ | {"MOORINGS_NODE": sys.argv[1]},
    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
) as scheduler, Client(scheduler.stdout.readline().strip()) as client:
    moorings.dask.attach(client)
    sst, gate = worker.put(np.ones(50_000)), client.submit(lambda: Event("go").wait())
    future = client.submit(total, sst, gate)
    while future.key not in client.run_on_scheduler(lambda dask_scheduler: [*dask_scheduler.tasks]):
        pass
    print("submitted", flush=True)
    input()
    future = client.submit(total, sst, gate, pure=sys.argv[2] == "pure")
    client.submit(abs, 1).result()
    Event("go").set()
    print(future.exception(60) or future.result())
"""
)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3541")
def test_a_task_can_be_submitted_again_after_the_schedulers_node_restarts(start, connect):
    clients, _, schedulers = start(3, memory="64MiB").nodes
    with subprocess.Popen(
        [sys.executable, "-c", SUBMIT_AGAIN, schedulers.address, "pure"],
        env=os.environ | {"MOORINGS_NODE": clients.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "submitted\n"
        schedulers.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "50000.0\n", answer.strip())


# Bug 4025: the values of a Dask result that died with its worker stay beside the new ones.

RESULTS_MADE_AGAIN = """
import gc, os, signal, sys, time, numpy as np, moorings, moorings.dask
from distributed import Client

def state(member):
    return moorings.current_worker().put(np.full(50_000, member))

def maker(handle):
    return os.getpid()

worker = moorings.connect()
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    states = client.map(state, range(4))
    for kills_left in range(0 if sys.argv[1] == "True" else 2, -1, -1):
        pid, *_ = client.gather(client.map(maker, states, pure=False))
        if kills_left:
            time.sleep(0.5)
            os.kill(pid, signal.SIGKILL)
    deadline = time.monotonic() + float(sys.argv[2])
    while (values := worker.stats()["values"]) > 4 and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)
    print(values)
"""


def make_results_again(cluster, control=False, seconds=40):
    words = [sys.executable, "-c", RESULTS_MADE_AGAIN, str(control), str(seconds)]
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    values = int(subprocess.check_output(words, env=os.environ | settings, timeout=100))
    return values != 4 and f"4 results keep {values} values after {seconds} s"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4025")
def test_a_result_that_is_made_again_lets_go_of_its_earlier_value(cluster):
    wrong = make_results_again(cluster, seconds=10)
    demand(not wrong, wrong)


# Bug 3704: a result with a lost value cannot be submitted.

LOST_VALUE_GIVEN_BACK = """
import sys, time, types, numpy as np, dask.array, moorings, moorings.dask
from distributed import Client

def read(handle):
    while True:
        try:
            return int(handle.fetch()[0])
        except moorings.Unavailable:
            time.sleep(0.1)
        except moorings.ValueLost:
            return "lost"

def make():
    return moorings.current_worker().put(np.full(50_000, 2))

def lose():
    print("ready", flush=True)
    input()
    assert read(west) == ("lost" if sys.argv[1] == "2" else 1)

worker = moorings.connect()
west = worker.lookup("west")
with Client(n_workers=2, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    held = client.scatter([[west, make()]])[0]
    lose()
    try:
        print(client.submit(lambda tiles: read(tiles[1]), held.result()).result())
    except TypeError as error:
        print(repr(error))
"""


def test_a_result_with_a_lost_handle_can_be_submitted_again(start, connect):
    cluster = start(2, memory="64MiB")
    doomed, model = list(cluster.nodes), connect(cluster.nodes[0])
    model.publish("west", model.put(np.ones(50_000, int)))
    cluster.add_node()
    with subprocess.Popen(
        [sys.executable, "-c", LOST_VALUE_GIVEN_BACK, str(len(doomed))],
        env=os.environ | {"MOORINGS_NODE": cluster.add_node().address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "ready\n"
        for node in doomed:
            node.kill()
        for node in doomed:
            node.restart(repaired=False)
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "2\n", answer.strip())
    await_empty(connect(cluster.nodes[-1]))


# Bug 3705: an actor's answer calls a sound value lost.

LOST_VALUE_IN_AN_ANSWER = """
import sys, time, types, numpy as np, dask.array, moorings, moorings.dask
from distributed import Client

def read(handle):
    while True:
        try:
            return int(handle.fetch()[0])
        except moorings.Unavailable:
            time.sleep(0.1)
        except moorings.ValueLost:
            return "lost"

def make():
    return moorings.current_worker().put(np.full(50_000, 2))

def lose():
    print("ready", flush=True)
    input()
    assert read(west) == ("lost" if sys.argv[1] == "2" else 1)

worker = moorings.connect()
west = worker.lookup("west")
with Client(n_workers=2, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)

    class Model:
        def keep(self, west):
            self.state = types.SimpleNamespace(west=west, east=make())

        def give(self):
            return self.state

    model = client.submit(Model, actor=True).result()
    model.keep(west).result()
    lose()
    print(read(model.give().result().east))
"""


def test_an_actors_answer_gives_a_sound_handle_beside_a_lost_one(start, connect):
    cluster = start(2, memory="64MiB")
    doomed, model = list(cluster.nodes), connect(cluster.nodes[0])
    model.publish("west", model.put(np.ones(50_000, int)))
    cluster.add_node()
    with subprocess.Popen(
        [sys.executable, "-c", LOST_VALUE_IN_AN_ANSWER, str(len(doomed))],
        env=os.environ | {"MOORINGS_NODE": cluster.add_node().address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "ready\n"
        for node in doomed:
            node.kill()
        for node in doomed:
            node.restart(repaired=False)
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "2\n", answer.strip())
    await_empty(connect(cluster.nodes[-1]))


# Bug 3546: one lost tile makes the others unreadable, once Dask has passed the array on.

LOST_TILE = """
import sys, numpy as np, moorings, moorings.dask
from distributed import Client

worker = moorings.connect()
tiles = [(0, worker.lookup("west")), (50_000, worker.put(np.ones(50_000)))]
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    field = client.scatter(moorings.GlobalArray(100_000, tiles[:: int(sys.argv[1])]))
    print("scattered", flush=True)
    input()
    while True:
        try:
            tiles[0][1].fetch()
            sys.exit("the tile was not lost")
        except moorings.Unavailable:
            continue
        except moorings.ValueLost:
            break
    try:
        print(field.result()[-1])
    except moorings.ValueLost as error:
        print(repr(error))
"""


def test_a_sound_tile_can_be_read_beside_a_lost_one_from_dask(start, connect):
    cluster = start(2, memory="64MiB")
    keepers, model = list(cluster.nodes), connect(cluster.nodes[0])
    model.publish("west", model.put(np.ones(50_000)))
    cluster.add_node()
    with subprocess.Popen(
        [sys.executable, "-c", LOST_TILE, "1"],
        env=os.environ | {"MOORINGS_NODE": cluster.add_node().address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "scattered\n"
        for node in keepers:
            node.kill()
        for node in keepers:
            node.restart(repaired=False)
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "1.0\n", answer.strip())
    await_empty(connect(cluster.nodes[-1]))


KILLED_AS_TASKS_ARE_SENT = """
import gc, os, signal, sys, threading, time
from pathlib import Path
import moorings, moorings.dask, numpy
from distributed import Client, LocalCluster

class SlowToPickle:
    def __getstate__(self):
        if threading.current_thread() is not threading.main_thread() and not sending.exists():
            sending.touch()
            time.sleep(2)

def first(handle, settings):
    return handle.fetch()[0]

os.environ["MOORINGS_NODE"], sending = sys.argv[1], Path(sys.argv[2])
worker = moorings.connect()
with LocalCluster(n_workers=2, dashboard_address=None, silence_logs=50) as dask:
    with Client(dask) as client:
        moorings.dask.attach(client)
        address, pid = client.run(os.getpid).popitem()
        there = {"workers": address, "allow_other_workers": True}
        # It falls behind with its reading, so that its death resets the connection.
        os.kill(pid, signal.SIGSTOP)
        earlier = client.submit(int, **there)
        time.sleep(1)
        handles = [worker.put(numpy.full(5000, n)) for n in range(5)]
        futures = client.map(first, handles, settings=SlowToPickle(), **there)
        for handle in handles:
            handle.drop()
        while not sending.exists():
            time.sleep(0.01)
        os.kill(pid, signal.SIGKILL)
        assert client.gather(futures) == [*range(5)]
        del futures, earlier
        deadline = time.monotonic() + 15
        while (left := worker.stats()["values"]) and time.monotonic() < deadline:
            time.sleep(1)
            gc.collect()
        print(left)
"""


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6226")
def test_the_arguments_that_were_on_their_way_to_a_killed_worker_are_freed(a, tmp_path):
    code, left = run_apart(KILLED_AS_TASKS_ARE_SENT, a.address, tmp_path / "sending", seconds=240)
    assert code == 0
    demand(left == "0\n", f"{left} values stay")
