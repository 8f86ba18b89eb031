"""A launcher replaces an arbiter that has ended, and recovers the log when that is safe."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

import moorings
from operations.test_run import hosts as hosts
from operations.test_run import launched, python
from support import MB, MOORINGS, arbiter_of, eventually
from support.faults import Saved, paused
from support.toolchain import PROGRAMS

RING = [sys.executable, PROGRAMS / "ring_of_days.py"]


@pytest.fixture(params=["one machine", "three hosts"])
def where(request):
    """The options, and the pattern of the sockets if MOORINGS_NODES does not list them."""
    if request.param == "one machine":
        return ["--hosts=3"], []
    *_, here = options = request.getfixturevalue("hosts")
    # The last of the hosts is this one.
    return ["--host-list=ahoy,belay,localhost", *options[2:]], [here.parent / "*/*/node.sock"]


def ask(job):
    print(file=job.stdin, flush=True)
    assert (day := job.stdout.readline()), job.stderr.read()
    return int(day)


def kill_arbiter(launcher):
    (arbiter := arbiter_of(launcher)).kill()
    arbiter.wait(30)


def load(folder):
    with moorings.LocalCluster(2) as cluster, moorings.connect(cluster.nodes[0].address) as worker:
        names = {name: worker.lookup(name) for name in worker.load(folder)}
        return {name: (day, set(field.fetch())) for name, (day, field) in names.items()}


def test_a_busy_job_outlives_its_arbiters_and_is_saved(where, tmp_path):
    options, sockets = where
    with launched(*options, "--memory=256MiB", f"--checkpoint={tmp_path}", *RING, *sockets) as job:
        assert job.stdout.readline() == "0\n", job.stderr.read()
        for _ in range(2):
            ask(job)
            kill_arbiter(job)
        ask(job)
        output, errors = job.communicate("", timeout=120)
    assert job.returncode == 0 and "another is started" in errors, errors
    day = int(output)
    assert load(tmp_path) == {f"ocean/{rank}": (day, {day}) for rank in range(3)}


ONE_DAY = """
    import moorings, numpy
    with moorings.connect() as worker:
        worker.publish("ocean", (7, worker.put(numpy.full(1 << 15, 7))))
    print(flush=True)
    input()
"""


def test_a_job_is_saved_though_its_arbiter_dies_as_it_ends(where, tmp_path):
    with launched(*where[0], "--memory=64MiB", f"--checkpoint={tmp_path}", *python(ONE_DAY)) as job:
        assert job.stdout.readline(), job.stderr.read()
        kill_arbiter(job)
        errors = job.communicate("\n", timeout=120)[1]
    assert job.returncode == 0 and load(tmp_path) == {"ocean": (7, {7})}, errors


def test_the_recovery_waits_for_a_silent_host_and_keeps_what_only_that_knows(start, connect, capfd):
    cluster = start(3, copies=1, expel_after=60)
    here, _, silent = cluster.nodes
    writer, reader, first = connect(silent), connect(here), cluster.arbiter.id
    writer.publish("state", writer.put(b"day 7" * MB))
    said = []
    with paused(silent.pid):
        cluster.arbiter.kill()
        eventually(lambda: said.append(capfd.readouterr().err) or silent.id in "".join(said), 60)
        assert cluster.arbiter.running and reader.stats()["leader"] is None
    assert reader.lookup("state", timeout=30).fetch() == b"day 7" * MB
    eventually(lambda: cluster.arbiter.id != first)
    assert reader.stats()["voters"] == [cluster.arbiter.id]


def test_a_successor_that_dies_before_it_has_recovered_is_replaced_too(start, connect):
    cluster = start(2)
    saved = Saved.put(worker := connect(cluster.nodes[0]), MB)
    worker.publish("day", 7)
    cluster.arbiter.kill()
    eventually(lambda: cluster.arbiter.running)
    time.sleep(1)
    cluster.arbiter.restart()
    assert worker.lookup("day", timeout=30) == 7
    saved.check()
    connect(cluster.add_node(), "newcomer")
    last = cluster.arbiter.pid
    cluster.close()
    assert not cluster.arbiter.running and not psutil.pid_exists(last)


def test_an_arbiter_that_is_stopped_in_order_is_replaced_and_gets_its_vote_back(start, connect):
    cluster = start(2)
    worker, first = connect(cluster.nodes[0]), cluster.arbiter.id
    os.kill(cluster.arbiter.pid, signal.SIGTERM)
    eventually(lambda: worker.stats()["voters"] == [cluster.arbiter.id] != [first], 60)
    worker.publish("day", 7, timeout=30)


def test_up_outlives_its_arbiter():
    with contextlib.ExitStack() as stack:
        up = subprocess.Popen([MOORINGS, "up", "--json", "--hosts=2"], stdout=subprocess.PIPE)
        stack.enter_context(up)
        stack.callback(up.terminate)
        address = json.loads(up.stdout.readline())["nodes"][0]["address"]
        worker = stack.enter_context(moorings.connect(address))
        worker.publish("day", 7)
        kill_arbiter(up)
        worker.publish("day", worker.lookup("day", timeout=30) + 1, timeout=30)
        assert worker.lookup("day") == 8 and up.poll() is None
