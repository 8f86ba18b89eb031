"""A cluster of real node processes on this machine."""

from __future__ import annotations

import contextlib
import ipaddress
import json
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

from .. import _native
from .._core import _notebook
from ..errors import Error, Refused, Unavailable
from ._local_node import (
    WATCH_SECONDS,
    Founder,
    KeptArbiter,
    LocalNode,
    Supervisor,
    found_on_arbiter,
)
from ._node_command import (
    START_SECONDS,
    executable,
    flags,
    in_background,
    keep_announcing_death,
    make_log_directory,
)

# 127.0.0.1 is left to everything else, so that a firewall rule can single out one node.
FIRST_HOST = ipaddress.IPv4Address("127.0.0.2")
ARBITER_HOST = "127.255.0.1"
# More would only wait for their turn, and take the cores from the log's leader meanwhile.
MOST_JOINING = 128
NO_REGISTRY = (
    "there is no registry any more: leave `registry=` out, or to add hosts to a running cluster, "
    "give `join=`, as in `join=other.join`"
)

_clusters: weakref.WeakSet[LocalCluster] = weakref.WeakSet()
# Kept, so that a program with one cluster need remember nothing of it but addresses.
_newest: LocalCluster | None = None


class LocalCluster:
    """Starts `hosts` nodes on this machine, and returns once they all know each other.

    `memory` is bytes for each host. By default the hosts share half of the machine's memory, and
    use only what their values need. Logs are kept only if `log_directory` is given. The secret is
    `secret_file`, or a new one.

    The cluster's log is kept by one `arbiter`, so any of the hosts may be lost. If the arbiter
    ends, another is started and recovers the log, unless you rehearse that yourself with
    `restart_arbiter=False`. With `voters=5` there is no arbiter, and up to that many of the hosts
    vote. With `join`, the nodes join a cluster that is already running, and the secret defaults to
    `~/.config/moorings/secret`.

    The other settings are the flags of `moorings node`, such as `expel_after=30` (seconds),
    `carry_limit` (bytes), `window` and `ticket_ttl` (seconds), `encrypt_values=True`, `copies=3`
    and `spill_directory`, which the nodes can share. With `http=True` or a port, the first node
    serves the cluster's page, at `nodes[0].page`. With `poll=True`, the nodes and their waiting
    workers spin instead of sleeping, which takes two cores for each node.

    The cluster stops at the end of a `with` block, on `close`, or when this process ends in any
    way. It leaves no process, socket or shared memory behind. A newer cluster also stops it, if
    that comes from running the same notebook cell again, or once nothing refers to it or its nodes.
    While this process is suspended, as by Ctrl-Z, so are the nodes.
    """

    nodes: list[LocalNode]
    arbiter: LocalNode | None
    """The only voter. None with `voters` or `join`."""
    join: str
    """The text for another node's `--join`."""
    secret_file: Path
    """What another node needs in order to join."""
    directory: Path
    """Where the sockets are, until the cluster stops."""
    _cell_run: _notebook.CellRun | None
    _has_joined: bool

    def __init__(
        self,
        hosts: int = 3,
        *,
        memory: int | str | None = None,
        voters: int | None = None,
        join: str | None = None,
        log_directory: str | os.PathLike[str] | None = None,
        restart_arbiter: bool = True,
        **settings: Any,
    ) -> None:
        global _newest
        if hosts < 1:
            raise Refused(f"a cluster needs at least one host, not {hosts}")
        if settings.pop("registry", None) is not None:
            raise Refused(NO_REGISTRY)
        if join and voters is not None:
            raise Refused(
                "`voters` is fixed when a cluster is founded, so leave it out with `join`"
            )
        self._cell_run = _notebook.current_run()
        # A notebook's `Out` would keep it for good, if the cell had displayed it.
        close_together(
            [
                older
                for older in list(_clusters)
                if self._cell_run and self._cell_run.repeats(older._cell_run)
            ]
        )
        self.nodes, self.arbiter, self.join = [], None, join or ""
        self._settings: dict[str, Any] = {"memory": memory, "nodes_here": hosts, **settings}
        self._voters, self._has_joined = voters, bool(join)
        self._supervisor = Supervisor(hands_over=bool(join), founder=founder_at(self.join))
        self.directory = self._supervisor.directory
        try:
            if not join and not settings.get("secret_file"):
                self._settings["secret_file"] = self._supervisor.keep_secret(os.urandom(32).hex())
            self._log_directory = make_log_directory(log_directory or self.directory)
            if not join and voters is None:
                first = found_on_arbiter(
                    self._supervisor, ARBITER_HOST, self._log_directory, self._settings
                )
                self.arbiter = KeptArbiter(first) if restart_arbiter else first
                self.join = self.arbiter.listen
            page = {"http": self._settings.pop("http", None)}
            self._add_nodes([self._settings | page] + [self._settings] * (hosts - 1))
            for node in self.nodes if join else []:
                node._await_ready()
            if voters:
                await_voters(self.nodes, min(voters, hosts), time.monotonic() + START_SECONDS)
            self.secret_file = self.nodes[0]._secret_file
        except BaseException:
            self.close()
            raise
        _clusters.add(self)
        _newest = self

    def __repr__(self) -> str:
        if not self._supervisor.stop.alive:
            return f"<LocalCluster of {len(self.nodes)} hosts, stopped>"
        page = (
            f", with its page at {self.nodes[0].page}" if self.nodes and self.nodes[0].page else ""
        )
        nodes = "".join(f"\n  nodes[{i}]: {node}" for i, node in enumerate(self.nodes))
        return f"<LocalCluster of {len(self.nodes)} hosts{page}{nodes}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def add_node(self, **settings: Any) -> LocalNode:
        """Starts one more node, with the cluster's settings and then these."""
        return self._add_nodes([self._settings | settings])[0]

    def close(self) -> None:
        """Stops every node. In a forked child it does nothing.

        With `join`, the nodes first hand over what only they keep, and this warns if they can't.
        """
        if self._supervisor.stop():
            for node in filter(None, [self.arbiter, *self.nodes]):
                node._forget()

    def _add_nodes(self, settings: list[dict[str, Any]]) -> list[LocalNode]:
        deadline = time.monotonic() + START_SECONDS
        added = [self._new_node(len(self.nodes) + i, it) for i, it in enumerate(settings)]
        joiners = added
        if self._voters is not None and not self.join:
            founder, *joiners = added
            founder._found(self._voters)
            self.join = founder.listen
        for place, node in enumerate(joiners):
            if place >= MOST_JOINING:
                joiners[place - MOST_JOINING]._await_joined(deadline)
            node._join = node._join or self.join
            node._launch()
        for node in joiners[-MOST_JOINING:]:
            node._await_joined(deadline)
        self.nodes += added
        if self._voters is not None:
            self._let_any_node_be_a_seed()
        # An older node may have been paused or cut off on purpose, so only the new ones are asked.
        await_acquainted(added, deadline)
        return added

    def _new_node(self, index: int, settings: dict[str, Any]) -> LocalNode:
        words = flags(settings | {"join": None})
        host = str(FIRST_HOST + index)
        node = LocalNode(self._supervisor, f"node-{index}", host, self._log_directory, words)
        node._join = settings.get("join") or ""
        return node

    def _let_any_node_be_a_seed(self) -> None:
        """Any of them may be the one that is left when another restarts."""
        before, self.join = self.join, ",".join(node.listen for node in self.nodes)
        for node in self.nodes:
            if node._join == before:
                node._join = self.join


def close_together(clusters: list[LocalCluster]) -> None:
    """Founders go first, so that the hosts added to them know that nobody is left."""
    for founder in [it for it in clusters if not it._has_joined]:
        founder.close()
    if added := [it for it in clusters if it._has_joined]:
        with ThreadPoolExecutor(len(added)) as pool:
            list(pool.map(LocalCluster.close, added))


def founder_at(join: str) -> Founder | None:
    """Of the cluster at those addresses, if this process has founded it."""
    for cluster in list(_clusters):
        listens = {node.listen for node in filter(None, [cluster.arbiter, *cluster.nodes])}
        stop = cluster._supervisor.stop
        if stop.alive and not cluster._has_joined and listens & set(join.split(",")):
            return Founder(stop, cluster._supervisor.ids)
    return None


def is_any_running() -> bool:
    return any(cluster._supervisor.stop.alive for cluster in list(_clusters))


@contextlib.contextmanager
def announcing_deaths(
    cluster: LocalCluster, say: Callable[[str], object]
) -> Iterator[threading.Event]:
    """For a launcher that restarts no host: tells the cluster whenever a node's process ends.

    Once the arbiter's and all of theirs have, it stops the cluster and sets the given event.
    """
    stopping, arbiter = threading.Event(), cluster.arbiter
    alive = list(cluster.nodes)

    def is_log_lost() -> bool:
        return isinstance(arbiter, KeptArbiter) and arbiter._is_recovering

    def listeners() -> list[str]:
        if is_log_lost():  # A recovery takes nobody's word, so only a successor will do.
            return []
        return [node.address for node in ([arbiter] if arbiter else alive)]

    def announce(node: LocalNode) -> None:
        def ask_operator() -> None:
            if not stopping.is_set():
                say(f"tell the cluster so, by `moorings expel {node.id} --dead`")

        if not keep_announcing_death(node.listen, listeners, stopping):
            try:
                node._prove_dead(if_late=ask_operator)
            except (Error, OSError):
                ask_operator()

    def watch() -> None:
        while not stopping.wait(WATCH_SECONDS):
            if not alive and is_log_lost():
                say("the arbiter and every host have stopped, so nothing is left of the cluster")
                cluster.close()
                return stopping.set()
            for node in [node for node in alive if not node.running]:
                # This thread may have been held up while the cluster was stopped.
                if not stopping.is_set() and in_background(announce, node):
                    alive.remove(node)
                    say(f"the node on {node.host} has stopped, and its workers are expelled")

    in_background(watch)
    try:
        yield stopping
    finally:
        stopping.set()


def await_acquainted(nodes: list[LocalNode], deadline: float) -> None:
    """A node that has joined and ended is not waited for: the cluster can do without it."""
    expected = {node.id for node in nodes}
    for node in nodes:
        while node.running and (missing := expected - set(known_to(node))):
            if time.monotonic() > deadline:
                raise Unavailable(node._explain(f"has not heard of {', '.join(sorted(missing))}"))
            time.sleep(0.02)


def await_voters(nodes: list[LocalNode], count: int, deadline: float) -> None:
    """Until then, the loss of the founder would stop the log."""
    for node in nodes:
        while node.running and len(status_of(node).get("voters", ())) < count:
            if time.monotonic() > deadline:
                raise Unavailable(node._explain(f"knows of fewer than {count} voters"))
            time.sleep(0.02)


def known_to(node: LocalNode) -> Iterable[str]:
    return _ask(node, _native.members)


def status_of(node: LocalNode) -> dict[str, Any]:
    """The node asks every other for it."""
    return _ask(node, _native.status)


def _ask(node: LocalNode, question: Callable[[str, float], str]) -> Any:
    try:
        return json.loads(question(node.address, 5))
    except Refused as refusal:
        raise Refused(f"the node from {executable()} refuses this package: {refusal}") from None
    except Error:
        return {}
