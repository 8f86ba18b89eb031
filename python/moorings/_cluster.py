"""A cluster of real node processes on this machine."""

from __future__ import annotations

import contextlib
import ipaddress
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

from . import _native, _notebook
from ._node_command import (
    ANNOUNCE_AGAIN_SECONDS,
    START_SECONDS,
    announce_death,
    executable,
    flags,
    in_background,
)
from .errors import Error, Refused, Unavailable

# 127.0.0.1 is left to everything else, so that a firewall rule can single out one node.
FIRST_HOST = ipaddress.IPv4Address("127.0.0.2")
# The kernel allows a socket's path 107 bytes.
LONGEST_DIRECTORY = 70
WATCH_SECONDS = 0.1

_clusters: weakref.WeakSet[LocalCluster] = weakref.WeakSet()
# Kept, so that a program with one cluster need remember nothing of it but addresses.
_newest: LocalCluster | None = None


class Supervisor:
    """The parent of a cluster's nodes. It stops them once this object is gone, if not before.

    A cluster and each of its nodes refer to this, and it to none of them. With no cycle, it goes at
    the moment that the last of them does.
    """

    def __init__(self, directory: Path, grace_seconds: float) -> None:
        self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        script = Path(__file__).with_name("_supervisor.py")
        arguments = (script, os.getpid(), directory, grace_seconds)
        with theirs:
            process = subprocess.Popen(
                [sys.executable, "-I", "-S", *map(str, arguments)],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                # Ctrl-C at a prompt is meant for the running call, not for the cluster.
                start_new_session=True,
            )
        self.stop = weakref.finalize(self, _stop, os.getpid(), self._requests, process, directory)
        """Returns whether it stopped the nodes."""

    def spawn(self, command: list[str], stdout: int, stderr: int) -> None:
        if self._requests.fileno() < 0:
            raise Refused("this cluster has been stopped; start a new one")
        socket.send_fds(self._requests, [json.dumps(command).encode()], [stdout, stderr])


def _stop(
    launcher: int, requests: socket.socket, supervisor: subprocess.Popen[bytes], directory: Path
) -> bool:
    if os.getpid() != launcher:
        return False
    # Unlike closing, this is felt even while forked children have the socket too.
    requests.shutdown(socket.SHUT_WR)
    requests.close()
    supervisor.wait()
    shutil.rmtree(directory, ignore_errors=True)
    return True


class LocalNode:
    """One node of a `LocalCluster`."""

    address: str
    """The socket that its workers connect to. A restart keeps it."""
    host: str
    """Its own loopback IP address."""
    listen: str
    """The host and port at which other nodes reach it."""
    log: Path
    """The file that its log goes to."""
    id: str
    """Its name in the cluster. A restart gives it a new one."""
    pid: int
    page: str | None
    """The URL of its web page, if it serves one."""

    def __init__(self, cluster: LocalCluster, index: int, flags: list[str]) -> None:
        self._supervisor = cluster._supervisor
        self._registry = cluster.registry
        self._flags = flags
        self._stdout: socket.socket | None = None
        self.address = str(cluster.directory / f"node-{index}.sock")
        self.host = str(FIRST_HOST + index)
        self.listen = f"{self.host}:0"
        self.id = ""
        self.log = cluster._log_directory / f"node-{index}.log"

    def __repr__(self) -> str:
        state = f"pid {self.pid}" if self.running else "stopped"
        return f"<LocalNode {self.id} at {self.address}, {state}>"

    @property
    def running(self) -> bool:
        """Whether the process exists, even if it is paused."""
        try:
            while self._stdout and self._stdout.recv(4096, socket.MSG_DONTWAIT):
                pass
        except BlockingIOError:
            return True
        return False

    def kill(self) -> None:
        """Ends the node at once, like a power cut: nobody is told. Its workers are expelled."""
        if self.running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)
            deadline = time.monotonic() + START_SECONDS
            while os.path.exists(f"/proc/{self.pid}") and time.monotonic() < deadline:
                time.sleep(0.002)
        self._forget()

    def restart(self) -> None:
        """Kills the node if it is running, and starts an empty one at the same address."""
        self.kill()
        self._launch()
        self._await_joined(time.monotonic() + START_SECONDS)

    def _launch(self) -> None:
        command = [executable(), "node", "--listen", self.listen, "--socket", self.address]
        command += ["--registry", self._registry, "--exit-with-stdin", *self._flags]
        self._stdout, theirs = socket.socketpair()
        with theirs, open(self.log, "ab") as log:
            self._supervisor.spawn(command, theirs.fileno(), log.fileno())

    def _await_joined(self, deadline: float) -> None:
        assert self._stdout
        self._stdout.settimeout(max(deadline - time.monotonic(), 0.001))
        try:
            with self._stdout.makefile("rb") as stdout:
                line = stdout.readline()
        except TimeoutError:
            raise Unavailable(self._explain(f"did not join within {START_SECONDS} s")) from None
        finally:
            self._stdout.settimeout(None)
        if not line:
            raise Refused(self._explain(f"could not start from {executable()}"))
        joined = json.loads(line)
        if (release := joined.get("release", "0.1")) != _native.VERSION:
            raise Refused(
                f"{executable()} is Moorings {release}, and this package is {_native.VERSION}; "
                "install the same release for both"
            )
        self.id, self.listen, self.pid = str(joined["node"]), joined["listen"], joined["pid"]
        self.page, self._secret_file = joined["page"], Path(joined["secret_file"])

    def _explain(self, what: str) -> str:
        return f"the node on {self.host} {what}. It said:\n{self.log.read_text()[-2000:]}"

    def _forget(self) -> None:
        if self._stdout:
            self._stdout.close()
        self._stdout = None


class LocalCluster:
    """Starts `hosts` nodes on this machine, and returns once they all know each other.

    `memory` is bytes for each host. By default the hosts share half of the machine's memory, and
    use only what their values need. `registry` is a URL such as `etcd://127.0.0.1:2379`; the
    default is a temporary directory. Logs are kept only if `log_directory` is given. The secret is
    `secret_file`, or a new one, or with a `registry` the one in `~/.config/moorings/secret`.

    The other settings are the flags of `moorings node`, such as `expel_after=30` (seconds),
    `carry_limit` (bytes), `window` and `ticket_ttl` (seconds), `encrypt_values=True`, `copies=3`
    and `spill_directory`, which the nodes can share. With `http=True` or a port, the first node
    serves the cluster's page, at `nodes[0].page`.

    The cluster stops at the end of a `with` block, on `close`, or when this process ends in any
    way. It leaves no process, socket or shared memory behind. A newer cluster also stops it, if
    that comes from running the same notebook cell again, or once nothing refers to it or its nodes.
    """

    nodes: list[LocalNode]
    registry: str
    secret_file: Path
    """What another node needs in order to join."""
    directory: Path
    """Where the sockets are, until the cluster stops."""
    _cell_run: _notebook.CellRun | None

    def __init__(
        self,
        hosts: int = 3,
        *,
        memory: int | str | None = None,
        registry: str | None = None,
        log_directory: str | os.PathLike[str] | None = None,
        **settings: Any,
    ) -> None:
        global _newest
        if hosts < 1:
            raise Refused(f"a cluster needs at least one host, not {hosts}")
        self._cell_run = _notebook.current_run()
        for older in list(_clusters):
            # A notebook's `Out` would keep it for good, if the cell had displayed it.
            if self._cell_run and self._cell_run.repeats(older._cell_run):
                older.close()
        self.nodes = []
        self._settings: dict[str, Any] = {"memory": memory, "nodes_here": hosts, **settings}
        parent = None if len(tempfile.gettempdir()) <= LONGEST_DIRECTORY else "/tmp"
        self.directory = Path(tempfile.mkdtemp(prefix="moorings-", dir=parent))
        self._log_directory = Path(log_directory or self.directory)
        self.registry = registry or f"file://{self.directory}/registry"
        # A given registry may outlive the cluster, so then the nodes use the user's lasting secret.
        if not registry and not settings.get("secret_file"):
            self._settings["secret_file"] = secret = self.directory / "secret"
            secret.touch(0o600)
            secret.write_text(os.urandom(32).hex())
        # A registry that outlives the cluster should hear that the nodes have left.
        self._supervisor = Supervisor(self.directory, grace_seconds=5 if registry else 0)
        try:
            self._log_directory.mkdir(parents=True, exist_ok=True)
            page = {"http": self._settings.pop("http", None)}
            self._add_nodes([self._settings | page] + [self._settings] * (hosts - 1))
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
        """Stops every node. In a forked child it does nothing."""
        if self._supervisor.stop():
            for node in self.nodes:
                node._forget()

    def _add_nodes(self, settings: list[dict[str, Any]]) -> list[LocalNode]:
        deadline = time.monotonic() + START_SECONDS
        added = [LocalNode(self, len(self.nodes) + i, flags(s)) for i, s in enumerate(settings)]
        for node in added:
            node._launch()
        for node in added:
            node._await_joined(deadline)
        self.nodes += added
        # An older node may have been paused or cut off on purpose, so only the new ones are asked.
        await_acquainted(added, deadline)
        return added


def is_any_running() -> bool:
    return any(cluster._supervisor.stop.alive for cluster in list(_clusters))


@contextlib.contextmanager
def announcing_deaths(cluster: LocalCluster, say: Callable[[str], object]) -> Iterator[None]:
    """For a launcher that restarts no node: tells the others whenever one's process ends."""
    stopping = threading.Event()

    def tell_of(dead: LocalNode, alive: list[LocalNode]) -> bool:
        return any(stopping.is_set() or announce_death(dead.listen, it.address) for it in alive)

    def watch() -> None:
        alive = list(cluster.nodes)
        untold: list[LocalNode] = []
        while not stopping.wait(ANNOUNCE_AGAIN_SECONDS if untold else WATCH_SECONDS):
            for node in [node for node in alive if not node.running]:
                alive.remove(node)
                untold.append(node)
                say(f"the node on {node.host} has stopped, and its workers are expelled")
            untold = [node for node in untold if not tell_of(node, alive)]

    in_background(watch)
    try:
        yield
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


def known_to(node: LocalNode) -> Iterable[str]:
    try:
        return json.loads(_native.status(node.address, 5))["hosts"]
    except Refused as refusal:
        raise Refused(f"the node from {executable()} refuses this package: {refusal}") from None
    except Error:
        return ()
