"""What a failed host costs: the wait of ticket calls, and the values lost to a second death.

It uses only the public interface, so an older build's Python can run it too. Each run prints one
line of JSON.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import json
import math
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

import moorings

MB = 1 << 20
HOSTS = 6
VALUE_BYTES = 4 * MB
PROBE_BYTES = 100_000  # too large to be carried
PROBES_OF_EACH_KIND = 3
CALL_SECONDS = 60
FAULTS = ("killed", "paused", "cut")


class Network:
    """A relay in front of each node, so that hosts can be cut off without root.

    A host that is cut off still reaches the arbiter, so its renewals do not give it away.
    """

    def __init__(self, start, hosts, **settings):
        self._cut, self._pair, self._changed = set(), set(), threading.Condition()
        self._listeners = [socket.create_server((f"127.0.0.{2 + i}", 0)) for i in range(hosts)]
        first, *rest = ("{}:{}".format(*listener.getsockname()) for listener in self._listeners)
        self.cluster = start(1, advertise=first, **settings)
        in_thread(self._serve, self._listeners[0], self.cluster.nodes[0])
        for listener, address in zip(self._listeners[1:], rest, strict=True):
            in_thread(self._serve, listener, self.cluster.add_node(advertise=address))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    @contextlib.contextmanager
    def cut_off(self, *nodes):
        """They reach each other, and nobody else."""
        self._cut = {node.host for node in nodes}
        try:
            yield
        finally:
            self._heal()

    @contextlib.contextmanager
    def cut_between(self, one, other):
        self._pair = {one.host, other.host}
        try:
            yield
        finally:
            self._heal()

    def _heal(self):
        with self._changed:
            self._cut, self._pair = set(), set()
            self._changed.notify_all()

    def _is_open(self, ends):
        return ends != self._pair and (ends <= self._cut or not ends & self._cut)

    def _serve(self, listener, node):
        with contextlib.suppress(OSError):
            while True:
                in_thread(self._relay, *listener.accept(), node)

    def _relay(self, near, caller, node):
        host, port = node.listen.split(":")
        with near, contextlib.suppress(OSError), socket.create_connection((host, port)) as far:
            back = in_thread(self._pass_on, far, near, {caller[0], host})
            self._pass_on(near, far, {caller[0], host})
            back.join()

    def _pass_on(self, source, target, ends):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while True:
                data = source.recv(MB)
                with self._changed:
                    self._changed.wait_for(lambda: self._is_open(ends))
                if not data:
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def in_thread(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


@contextlib.contextmanager
def stopped(node):
    os.kill(node.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node.pid, signal.SIGCONT)


def keepers_by_value(node):
    words = [str(Path(sys.executable).with_name("moorings")), "ls", "--json", "--limit=1000000"]
    listed = json.loads(subprocess.check_output([*words, f"--node={node.address}"]))["values"]
    return {value["id"]: (value["owner"], *value["backups"]) for value in listed}


def hand(handle, sender, receiver):
    with handle:
        sender.send(receiver.id, handle)
    return receiver.recv(timeout=CALL_SECONDS).body


def fill(workers, holder, bytes_a_host):
    """Each worker puts fresh data, which `holder` is left holding. Gives it beside its handles."""
    count = bytes_a_host // VALUE_BYTES
    noise = np.frombuffer(os.urandom(VALUE_BYTES + count * len(workers)), np.uint8)
    stretches = (noise[offset : offset + VALUE_BYTES] for offset in itertools.count())
    pairs = zip(workers * count, stretches, strict=False)
    return [(hand(worker.put(data), worker, holder), data) for worker, data in pairs]


def choose_probes(workers, holder, candidates, asked):
    """The victim, and for each kind of ticket and each of its roles, a few handles."""
    plain = [(w, w.put(bytes(PROBE_BYTES))) for w in workers for _ in range(12)]
    nests = [(w, w.put([inner]), inner) for w, inner in plain for _ in range(3)]
    keepers = keepers_by_value(asked)
    # The last host to join may be nobody's backup.
    backed_up = collections.Counter(backup for _, backup in keepers.values())
    victim = max(candidates, key=lambda node: backed_up[node.id])

    def role(handle):
        owner, *backups = keepers[handle.id]
        return "owner" if victim.id == owner else "backup" if victim.id in backups else "neither"

    found: dict[Any, dict] = collections.defaultdict(dict)
    for worker, handle, *inner in plain + nests:
        if all(role(part) == role(handle) for part in inner):
            kind = f"{'container' if inner else 'plain'}, {role(handle)}"
            found[kind].setdefault(keepers[handle.id], (worker, handle))
    assert len(found) == 6, f"only {list(found)} turned up"
    chosen = {kind: list(each.values())[:PROBES_OF_EACH_KIND] for kind, each in found.items()}
    probes = [(kind, hand(h, w, holder)) for kind in sorted(chosen) for w, h in chosen[kind]]
    return victim, probes


def longest_wait(maker, loader, handle, until):
    """Makes, loads and cancels open tickets. A call that fails waits for ever."""
    longest = 0.0

    def timed(call, argument):
        nonlocal longest
        began = time.monotonic()
        result = call(argument, timeout=CALL_SECONDS)
        longest = max(longest, time.monotonic() - began)
        return result

    try:
        while time.monotonic() < until:
            timed(loader.loads, timed(maker.dumps, handle)).drop()
            timed(maker.cancel, timed(maker.dumps, handle))
            time.sleep(0.05)
    except moorings.Error as error:
        print(repr(error), file=sys.stderr)
        return math.inf
    return round(longest, 2)


def seconds_to_replace(victim, asked, ids, until):
    """A look can take 2 s while a host is silent, so this is too high by up to that."""
    began = time.monotonic()
    while time.monotonic() < until:
        keepers = keepers_by_value(asked)
        if all(len(set(keepers.get(id, ())) - {victim.id}) == 2 for id in ids):
            return round(time.monotonic() - began, 1)
        time.sleep(0.2)
    return math.inf


def ticket_waits(start, fault, bytes_a_host, seconds=40):
    """The longest wait of each kind of call, from before the fault until after any expulsion."""
    with contextlib.ExitStack() as stack:
        settings = {"memory": 4 * bytes_a_host + 256 * MB}
        network = stack.enter_context(Network(start, HOSTS, **settings)) if fault == "cut" else None
        nodes = (network.cluster if network else start(HOSTS, **settings)).nodes
        workers = [stack.enter_context(moorings.connect(node.address)) for node in nodes]
        maker, loader = workers[:2]
        time.sleep(2)
        victim, probes = choose_probes(workers, maker, nodes[2:], nodes[0])
        held = [handle for handle, _ in fill(workers, maker, bytes_a_host)]
        workers[nodes.index(victim)].close()
        time.sleep(2)

        until = time.monotonic() + 1 + seconds
        with concurrent.futures.ThreadPoolExecutor(len(probes)) as pool:
            waits = [(k, pool.submit(longest_wait, maker, loader, h, until)) for k, h in probes]
            time.sleep(1)
            if fault == "killed":
                victim.kill()
            else:
                stack.enter_context(network.cut_off(victim) if network else stopped(victim))
            replaced = seconds_to_replace(victim, nodes[0], [h.id for h in held], until)
        longest = {kind: max(w.result() for k, w in waits if k == kind) for kind, _ in waits}
        return {"longest_wait_s": longest, "replaced_after_s": replaced}


def two_deaths(start, bytes_a_host, gap_seconds=10):
    """Kills a host, and then the one that shared the most values with it. Reads every value."""
    nodes = start(HOSTS, memory=4 * bytes_a_host + 256 * MB).nodes
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(moorings.connect(node.address)) for node in nodes]
        time.sleep(2)
        held = fill(workers, workers[0], bytes_a_host)
        time.sleep(2)
        pairs = (frozenset(keepers) for keepers in keepers_by_value(nodes[0]).values())
        doomed, shared = collections.Counter(
            p for p in pairs if nodes[0].id not in p
        ).most_common()[0]
        first, second = (node for node in nodes if node.id in doomed)
        first.kill()
        time.sleep(gap_seconds)
        second.kill()

        def is_lost(value):
            handle, data = value
            try:
                assert np.array_equal(handle.fetch(timeout=10), data)
            except (moorings.Unavailable, moorings.ValueLost):
                return True
            return False

        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            lost = sum(pool.map(is_lost, held))
        return {"values": len(held), "kept_by_both": shared, "lost": lost}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=[*FAULTS, "two-deaths"])
    parser.add_argument("--mb", type=int, default=1024, help="put by each host (default: 1024)")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:

        def start(hosts, **settings):
            return stack.enter_context(moorings.LocalCluster(hosts, **settings))

        if options.scenario in FAULTS:
            figures = ticket_waits(start, options.scenario, options.mb * MB)
        else:
            figures = two_deaths(start, options.mb * MB)
    print(json.dumps(vars(options) | figures | {"load": round(os.getloadavg()[0])}))


if __name__ == "__main__":
    main()
