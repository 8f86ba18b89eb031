"""Node processes on this machine, which never outlive whoever launched them."""

from __future__ import annotations

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import warnings
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from .. import _native
from ..errors import Error, Refused, Unavailable
from ._node_command import START_SECONDS, executable, flags

# The kernel allows a socket's path 107 bytes.
LONGEST_DIRECTORY = 70
# An arbiter is refused, or refuses others, unless it has these in common with the nodes.
SHARED_SETTINGS = {
    "secret_file",
    "expel_after",
    "copies",
    "backups",
    "no_backups",
    "encrypt_values",
}
WATCH_SECONDS = 0.1
STOPPED = "this cluster has been stopped; start a new one"
NOT_HANDED_OVER = (
    "these hosts have stopped with what may be the last copies of some values, since no host that "
    "stays, answers and has room took them"
)


class Founder(NamedTuple):
    """The LocalCluster of this process that founded a cluster."""

    stop: weakref.finalize[Any, Any]
    ids: set[str]

    def has_ended_cluster(self, members: Path) -> bool:
        """Whether it has stopped with most votes, as a node with its socket in `members` says.

        If the votes have moved, as by `moorings recover`, the cluster goes on without its founder.
        """
        for address in [] if self.stop.alive else members.glob("*.sock"):
            with contextlib.suppress(Error):
                status = json.loads(_native.status(str(address), 5))
                voters = [status["arbiters"].get(it, it) for it in status["voters"]]
                return len(self.ids.intersection(voters)) * 2 > len(voters)
        return False


class Supervisor:
    """The parent of a cluster's nodes. It stops them once this object is gone, if not before.

    A cluster and each of its nodes refer to this, and it to none of them. With no cycle, it goes at
    the moment that the last of them does.

    It kills the nodes, unless it `hands_over` their values to a cluster that outlives them.
    They try only briefly once that cluster's `founder` has ended it.
    """

    def __init__(self, hands_over: bool = False, founder: Founder | None = None) -> None:
        parent = None if len(tempfile.gettempdirb()) <= LONGEST_DIRECTORY else "/tmp"
        self.directory = directory = Path(tempfile.mkdtemp(prefix="moorings-", dir=parent))
        self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        script = Path(__file__).with_name("_supervisor.py")
        arguments = (script, os.getpid(), directory, "hand-over" if hands_over else "kill")
        with theirs:
            self._process = process = subprocess.Popen(
                [sys.executable, "-I", "-S", *map(str, arguments)],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                # Ctrl-C at a prompt is meant for the running call, not for the cluster.
                start_new_session=True,
            )
        ending = (os.getpid(), self._requests, process, directory, hands_over, founder)
        self.stop: weakref.finalize[Any, Any] = weakref.finalize(self, _stop, *ending)
        """Returns whether it stopped the nodes."""
        self.ids: set[str] = set()
        """Those with which its nodes have joined, and where its arbiter listens."""

    @property
    def has_lost_values(self) -> bool:
        return self._process.returncode == 1

    def keep_secret(self, secret: str) -> Path:
        path = self.directory / "secret"
        path.touch(0o600)
        path.write_text(secret)
        return path

    def order(self, order: object, *files: int) -> None:
        if self._requests.fileno() < 0:
            raise Refused(STOPPED)
        socket.send_fds(self._requests, [json.dumps(order).encode()], files)


def _stop(
    launcher: int,
    requests: socket.socket,
    supervisor: subprocess.Popen[bytes],
    directory: Path,
    hands_over: bool,
    founder: Founder | None,
) -> bool:
    if os.getpid() != launcher:
        return False
    if has_ended := founder is not None and founder.has_ended_cluster(directory):
        with contextlib.suppress(OSError):
            requests.send(b'"ended"')
    if has_ended or not hands_over:
        _native.expect_end_of_cluster(str(directory))
    # Unlike closing, this is felt even while forked children have the socket too.
    requests.shutdown(socket.SHUT_WR)
    requests.close()
    supervisor.wait()
    shutil.rmtree(directory, ignore_errors=True)
    if supervisor.returncode == 1 and not has_ended:
        warnings.warn(NOT_HANDED_OVER, RuntimeWarning, 4)
    return True


class LocalNode:
    """One node of a `LocalCluster`, or its arbiter."""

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

    def __init__(
        self, supervisor: Supervisor, name: str, host: str, logs: Path, flags: list[str]
    ) -> None:
        self._supervisor = supervisor
        self._join = ""
        self._flags = flags
        self._stdout: socket.socket | None = None
        self.address = str(supervisor.directory / f"{name}.sock")
        self.host = host
        self.listen = f"{self.host}:0"
        self.id = ""
        self.log = logs / f"{name}.log"

    def __repr__(self) -> str:
        state = f"pid {self.pid}" if self.running else "stopped"
        return f"<LocalNode {self.id} at {self.address}, {state}>"

    @property
    def running(self) -> bool:
        """Whether the process exists, even if it is paused."""
        if not (stdout := self._stdout):
            return False
        hang_up = select.poll()
        hang_up.register(stdout, select.POLLRDHUP)
        return not hang_up.poll(0)

    def kill(self) -> None:
        """Ends the node at once, like a power cut: nobody is told. Its workers are expelled."""
        if self.running:
            end_at_once(self.pid)
        self._forget()

    def restart(self, *, repaired: bool = True) -> None:
        """Kills the node if it is running, and starts an empty one at the same address.

        Returns once the values have their backups again, and warns if they can't. With
        `repaired=False` it returns as soon as the node has joined.
        """
        self.kill()
        self._launch()
        self._await_joined(time.monotonic() + START_SECONDS)
        if repaired:
            self._await_ready()

    def _prove_dead(self, if_late: Callable[[], object]) -> None:
        """By a successor at its address, which leaves as soon as it has joined, however late."""
        # One that stopped in order has told the cluster itself, and removed its socket.
        if os.path.exists(self.address):
            try:
                self.restart(repaired=False)
            except Unavailable:
                if_late()
                self._await_joined(None)
            os.kill(self.pid, signal.SIGTERM)

    def _found(self, voters: int) -> None:
        self._launch("--found", f"--voters={voters}")
        self._await_joined(time.monotonic() + START_SECONDS)
        self._join = self.listen

    def _words(self, *founding: str) -> list[str]:
        words = [executable(), "node", "--listen", self.listen, "--socket", self.address]
        words += [*(founding or ["--join", self._join]), "--exit-with-stdin", "--print-joined"]
        return words + self._flags

    def _launch(self, *founding: str) -> None:
        self._stdout, theirs = socket.socketpair()
        with theirs, open(self.log, "ab") as log:
            self._supervisor.order({"start": self._words(*founding)}, theirs.fileno(), log.fileno())

    def _read_line(self, timeout: float | None) -> Any:
        assert self._stdout
        self._stdout.settimeout(timeout)
        try:
            with self._stdout.makefile("rb", buffering=0) as stdout:
                line = stdout.readline()
        except TimeoutError:
            raise Unavailable(self._explain(f"did not join within {START_SECONDS} s")) from None
        finally:
            self._stdout.settimeout(None)
        if not line:
            raise Refused(self._explain(f"could not start from {executable()}"))
        return json.loads(line)

    def _await_ready(self) -> None:
        """Call it after `_await_joined`. The node itself gives up on a repair that has stalled."""
        if warning := self._read_line(None)["warning"]:
            warnings.warn(f"don't restart another node yet: {warning}", RuntimeWarning, 3)

    def _await_joined(self, deadline: float | None) -> None:
        timeout = None if deadline is None else max(deadline - time.monotonic(), 0.001)
        joined = self._read_line(timeout)
        if (release := joined.get("release", "0.1")) != _native.VERSION:
            raise Refused(
                f"{executable()} is Moorings {release}, and this package is {_native.VERSION}; "
                "install the same release for both"
            )
        self.id, self.listen, self.pid = str(joined["node"]), joined["listen"], joined["pid"]
        self.page, self._secret_file = joined["page"], Path(joined["secret_file"])
        self._supervisor.ids.add(self.id)

    def _explain(self, what: str) -> str:
        return f"the node on {self.host} {what}. It said:\n{self._log_tail()}"

    def _log_tail(self) -> str:
        try:
            return self.log.read_text(errors="replace")[-2000:]
        except FileNotFoundError:
            return ""

    def _forget(self) -> None:
        if self._stdout:
            self._stdout.close()
        self._stdout = None


class KeptArbiter(LocalNode):
    """An arbiter that its supervisor replaces whenever it ends. This stands for the latest."""

    def __init__(self, first: LocalNode) -> None:
        vars(self).update(vars(first))
        self._record = first._supervisor.directory / "arbiter.json"
        self._latest: dict[str, Any] = {"node": first.id, "pid": first.pid}
        files = {"address": self.address, "log": str(self.log), "record": str(self._record)}
        self._supervisor.order({"keep": {"words": self._words(), **files}})
        self._forget()

    @property
    def id(self) -> str:  # type: ignore[override]
        """A successor has the last one's until it has joined."""
        return str(self._look()["node"])

    @property
    def pid(self) -> int:  # type: ignore[override]
        return int(self._look()["pid"])

    @property
    def running(self) -> bool:
        return self._supervisor.stop.alive and os.path.exists(f"/proc/{self.pid}")

    @property
    def _is_recovering(self) -> bool:
        return not self.running or self._look().get("has_joined") is False

    def kill(self) -> None:
        if self.running:
            end_at_once(self.pid)

    def restart(self, *, repaired: bool = True) -> None:
        self.kill()
        deadline = time.monotonic() + START_SECONDS
        while self._is_recovering:
            if not self._supervisor.stop.alive:
                raise Refused(STOPPED)
            if time.monotonic() > deadline:
                raise Unavailable(self._explain(f"did not join within {START_SECONDS} s"))
            time.sleep(0.02)

    def _look(self) -> dict[str, Any]:
        with contextlib.suppress(FileNotFoundError):
            lines = [json.loads(line) for line in self._record.read_bytes().split(b"\n")[:-1]]
            told = {name: value for line in lines for name, value in line.items()}
            self._latest |= told | {"has_joined": "node" in told}
        return self._latest


def end_at_once(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
    deadline = time.monotonic() + START_SECONDS
    while os.path.exists(f"/proc/{pid}") and time.monotonic() < deadline:
        time.sleep(0.002)


def found_on_arbiter(
    supervisor: Supervisor, host: str, logs: Path, settings: dict[str, Any]
) -> LocalNode:
    """Starts a new cluster's only voter. `settings` are those that its nodes will have."""
    shared = {name: value for name, value in settings.items() if name in SHARED_SETTINGS}
    arbiter = LocalNode(supervisor, "arbiter", host, logs, ["--arbiter", *flags(shared)])
    arbiter._found(voters=1)
    supervisor.ids.add(arbiter.listen)
    return arbiter
