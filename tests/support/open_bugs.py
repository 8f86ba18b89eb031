"""For tests that are expected to fail. Only the bug raises `WrongAnswer`, and never its scene."""

import contextlib
import gc
import json
import os
import resource
import signal
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import moorings
from support import RECLAIM_SECONDS, WrongAnswer, command
from support.faults import kept_by
from support.network import shell


@contextlib.contextmanager
def must_not_raise(*errors):
    try:
        yield
    except errors as error:
        raise WrongAnswer(repr(error)) from error


def demand_soon(condition, seconds, answer):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise WrongAnswer(f"after {seconds} s, {answer}")
        time.sleep(0.1)


def demand_empty(worker):
    demand_soon(lambda: not worker.stats()["values"], RECLAIM_SECONDS, "values are still stored")


def let_loose_values_go(asked, held=0):
    """Waits until only `held` values are stored, or for so long that the rest must be held too."""

    def count():
        return json.loads(command("status", "--json", node=asked).stdout)["values"]

    deadline = time.monotonic() + RECLAIM_SECONDS
    while count() > held and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)


def begin(call, *arguments):
    """Gives the future of a call that may not end until the test closes its worker."""
    pool = ThreadPoolExecutor(1)
    future = pool.submit(call, *arguments)
    pool.shutdown(wait=False)
    return future


def side_by_side(attempt, cases):
    """Tries a race at several moments. A wrong answer counts for more than a missed scene."""
    with ThreadPoolExecutor(len(cases)) as pool:
        futures = [pool.submit(attempt, case) for case in cases]
    for future in sorted(futures, key=lambda it: not isinstance(it.exception(), WrongAnswer)):
        future.result()


def run_apart(source, *arguments, seconds=120, python=sys.executable):
    """Runs a program that may crash or hang, and ends its children. Gives its code and output."""
    words = [python, "-uc", textwrap.dedent(source), *map(str, arguments)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, process_group=0) as program:
        resource.prlimit(program.pid, resource.RLIMIT_CORE, (0, 0))
        with contextlib.suppress(subprocess.TimeoutExpired):
            program.wait(seconds)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(program.pid, signal.SIGKILL)
        return program.wait(), program.stdout.read()


def publish_on(owner, backup, name, value):
    """Publishes a handle to a value that these two nodes keep."""
    with moorings.connect(owner.address) as worker, moorings.connect(backup.address) as aim:
        worker.publish(name, kept_by([owner, backup], lambda: worker.put(value, to=aim.id)))


@contextlib.contextmanager
def raising_once(error):
    """The handler of the first SIGUSR1 raises this. One must come."""
    errors = [error]

    def handler(*_):
        if errors:
            raise errors.pop()

    before = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, before)
        assert not errors, "no signal came"


class SignalsWhenLoaded:
    def __reduce__(self):
        return signal.raise_signal, (signal.SIGUSR1,)


def narrow_the_link_to(node, mbit):
    """For a LocalCluster in an isolated test."""
    shell(f"""
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 65536
        tc filter add dev lo parent 1: protocol ip u32 match ip dst {node.host}/32 flowid 1:1
    """)


def start_in_turn(start, each, **settings):
    """Gives the nodes of a new cluster that joined one by one, each with its own settings."""
    cluster = start(1, **settings, **each[0])
    for own in each[1:]:
        cluster.add_node(**own)
        time.sleep(0.3)
    return cluster.nodes
