"""A cluster across a job's hosts, as the launcher sees it.

srun or mpirun starts a supervisor on each host, which calls back here and then starts its node.
The nodes join an arbiter that runs here. Each stops when the launcher says so, or the undertaker
for it. So no shared filesystem is needed, and nothing outlives the launcher for long.

What srun or mpirun forwards can be overheard, so they get only a token. It admits one caller for
each host, and those are told the cluster's secret. Every later call needs that secret.
"""

import contextlib
import functools
import ipaddress
import math
import os
import queue
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

from .._launch._local_node import WATCH_SECONDS, KeptArbiter, Supervisor, found_on_arbiter
from .._launch._node_command import (
    START_SECONDS,
    flags,
    in_background,
    keep_announcing_death,
    make_log_directory,
)
from .._native import path_as_typed
from ..errors import Refused, Unavailable
from .channel import LEAVE, PING, PROVE, STOP, STOP_SECONDS, SUSPEND, Channel, address_of, say
from .checkpoints import Saver, saver_here
from .launchers import TOKEN_VARIABLE, Launcher
from .signals import WARNINGS, masked, pause

# Callers that have yet to ask for the job by its name in TLS. Beyond this the oldest is cut off.
MOST_STRANGERS = 128
# A supervisor that is silent for so long is not waited for to save.
SILENT_SECONDS = 10
# A SIGTERM to the whole job reaches this host within so long of any other.
SIGTERM_SPREAD_SECONDS = 10
ONE_TOO_MANY = (
    "more callers have the job's token than the job has hosts; "
    "either --launcher starts too many processes, or someone has overheard it"
)


class Job:
    page: str | None

    def __init__(
        self,
        launcher: Launcher,
        parent: str,
        interface: str | None,
        settings: dict[str, Any],
        outlasts_warnings: bool = False,
    ) -> None:
        self._outlasts_warnings = outlasts_warnings
        self._launcher, self._interface, self._settings = launcher, interface, settings
        # The same on every host, so that one MOORINGS_NODE is right everywhere.
        self._directory = path_as_typed(parent).absolute() / f"moorings-{secrets.token_hex(6)}"
        self.node = str(self._directory / "node.sock")
        self._token, self._secret = secrets.token_hex(32), secrets.token_hex(32)
        # The token during the start, and then the secret.
        self._callers_key = self._token
        self._token_uses = threading.Semaphore(launcher.hosts)
        self._arbiter: KeptArbiter | None = None
        self._listener, self._is_over = socket.socket(), threading.Event()
        self._channels: set[Channel] = set()
        self._news: queue.Queue[tuple[Channel, dict[str, Any]]] = queue.Queue()
        self._supervisors: subprocess.Popen[bytes] | None = None
        self._undertaker: subprocess.Popen[bytes] | None = None
        # Where the nodes that have ended listened.
        self._dead: set[str] = set()
        self._pinged_at: dict[Channel, float] = {}
        # When each supervisor first told of a SIGTERM, and when this host's last had none.
        self._sigterm_at: dict[Channel, float] = {}
        self._no_sigterm_at = -math.inf
        self._is_suspended, self._telling = False, threading.Lock()

    def __enter__(self) -> Self:
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_nodes()
        if self._supervisors:
            for harder in (self._supervisors.terminate, self._supervisors.kill):
                try:
                    self._supervisors.wait(STOP_SECONDS)
                except subprocess.TimeoutExpired:
                    harder()
        if self._arbiter:
            self._arbiter._supervisor.stop()
        if self._undertaker:
            self._undertaker.kill()
            self._undertaker.communicate()
        with self._listener, contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)

    @property
    def arbiter(self) -> KeptArbiter:
        assert self._arbiter
        return self._arbiter

    @property
    def _is_log_lost(self) -> bool:
        return self._arbiter is not None and self._arbiter._is_recovering

    def savers(self) -> Iterator[Saver]:
        """This host, and then each other whose node runs. There is none once all have ended."""
        assert self._supervisors
        are_all_dead = len(self._dead) == self._launcher.hosts
        are_all_gone = self._supervisors.poll() is not None and not self._channels
        if not (self._is_over.is_set() or are_all_dead or are_all_gone):
            yield saver_here(self.node)
            for channel in filter(self._is_heard, list(self._channels)):
                yield self.node, functools.partial(self._save_through, channel)

    def _is_heard(self, channel: Channel) -> bool:
        return time.monotonic() < self._pinged_at.get(channel, -SILENT_SECONDS) + SILENT_SECONDS

    def _save_through(self, channel: Channel, verb: str, folder: str) -> int:
        with contextlib.suppress(OSError):
            channel.send({"save": folder, "verb": verb, "from": socket.gethostname()})
        while self._is_heard(channel):
            pause(0)
            with contextlib.suppress(queue.Empty):
                sender, news = self._news.get(timeout=WATCH_SECONDS)
                if sender is channel and "saved" in news:
                    if news["saved"] == 0:
                        say(f"another host has made the {verb.split()[0]} to {folder}")
                    return int(news["saved"])
        return 1

    def _start(self) -> None:
        deadline = time.monotonic() + START_SECONDS
        here = address_of(self._interface) if self._interface else ""
        self._listener.bind((here, 0))
        self._listener.listen(4096)
        start_thread(self._accept)
        self._start_supervisors(here or socket.gethostname(), self._listener.getsockname()[1])
        self._start_undertaker()
        hellos = self._hear_from_all("called back", deadline)
        # A host's own name often means loopback to it, so it goes by where the others reached it.
        reached_at = [channel.stream.getsockname()[0] for channel in hellos]
        own_address = min(reached_at, key=is_loopback)
        # The first serves the page, so it is this host if that is among them.
        in_order = sorted(hellos, key=lambda it: hellos[it]["host"] != socket.gethostname())
        settings = dict(self._settings)
        logs = (given := settings.pop("log_directory")) and str(make_log_directory(given))
        settings["join"] = self._start_arbiter(own_address, logs).listen
        self._tell_undertaker(self._secret)
        for channel in in_order:
            address = hellos[channel]["address"]
            listen = f"{own_address if is_loopback(address) else address}:0"
            # An mpirun may give every host this one's name in Slurm, or none.
            shares, host = self._launcher.memory, hellos[channel]["host"].partition(".")[0]
            memory = shares.get(host, shares.get(hellos[channel]["slurm_name"]))
            words = flags(settings | {"listen": listen, "job_memory": memory})
            order = {"secret": self._secret, "flags": words, "logs": logs}
            channel.send(order | {"outlasts_warnings": self._outlasts_warnings})
            settings["http"] = None
        self.page = self._hear_from_all("joined", deadline)[in_order[0]]["page"]
        self._callers_key = self._secret
        if not os.path.exists(self.node):
            say("this host has no node: start the workers on the job's hosts, with srun or mpirun")

    def _start_arbiter(self, address: str, logs: str | None) -> KeptArbiter:
        parent = Supervisor()
        # A SIGSTOP of this process alone leaves the hosts running, and they need the arbiter.
        parent.order("run on")
        settings = self._settings | {"secret_file": parent.keep_secret(self._secret)}
        folder = Path(logs or parent.directory)
        self._arbiter = KeptArbiter(found_on_arbiter(parent, address, folder, settings))
        return self._arbiter

    def set_suspended(self, is_suspended: bool) -> None:
        """Each answer to a ping says so too, since a supervisor may be calling again just now."""
        self._is_suspended = is_suspended
        for channel in list(self._channels):
            with contextlib.suppress(OSError):
                self._tell_state(channel)

    def _tell_state(self, channel: Channel) -> None:
        with self._telling:
            channel.send(SUSPEND if self._is_suspended else PING)

    def _stop_nodes(self) -> None:
        self._is_over.set()
        for channel in list(self._channels):
            with contextlib.suppress(OSError):
                channel.send(STOP)

    def _announce(self, dead: str) -> None:
        """Raises an OSError if it can't just now, so that whoever brought the news calls again."""
        if self._arbiter and dead not in self._dead:
            sockets = [self._arbiter.address]
            if not in_background(keep_announcing_death, dead, sockets.copy, self._is_over):
                raise BlockingIOError("could not start a thread")
            self._dead.add(dead)

    def _start_supervisors(self, host: str, port: int) -> None:
        # -P keeps the user's own modules, in the current directory, from shadowing ours.
        supervisor = [sys.executable, "-P", "-m", "moorings.run.supervisor"]
        arguments = [host, str(port), str(self._directory), *filter(None, [self._interface])]
        self._supervisors = subprocess.Popen(
            self._launcher.words([*supervisor, *arguments]),
            env=self._launcher.environment | {TOKEN_VARIABLE: self._token},
            # The input, the output and Ctrl-C are all the command's.
            stdin=subprocess.DEVNULL,
            stdout=sys.stderr,
            start_new_session=True,
        )

    def _start_undertaker(self) -> None:
        assert self._supervisors
        port = self._listener.fileno()
        words = [sys.executable, "-P", "-m", "moorings.run.undertaker"]
        # It inherits the mask, and so outlasts a signal to the whole job, even as it starts.
        with masked(signal.SIG_BLOCK, signal.valid_signals()):
            self._undertaker = subprocess.Popen(
                [*words, str(port), str(self._supervisors.pid)],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                pass_fds=[port],
                start_new_session=True,
            )
        self._tell_undertaker(self._token)

    def _tell_undertaker(self, key: str) -> None:
        assert self._undertaker and self._undertaker.stdin
        os.write(self._undertaker.stdin.fileno(), f"{key}\n".encode())

    def _hear_from_all(self, what: str, deadline: float) -> dict[Channel, dict[str, Any]]:
        assert self._supervisors
        heard: dict[Channel, dict[str, Any]] = {}
        while len(heard) < self._launcher.hosts:
            progress = f"{len(heard)} of {self._launcher.hosts} hosts have {what}"
            try:
                # The start may hang, and there is nothing to save yet.
                with masked(signal.SIG_UNBLOCK, WARNINGS):
                    channel, news = self._news.get(timeout=0.1)
            except queue.Empty:
                if (code := self._supervisors.poll()) is not None:
                    program = self._launcher.program[0]
                    raise Refused(f"{program} ended with code {code}, and {progress}") from None
                if time.monotonic() > deadline:
                    raise Unavailable(f"after {START_SECONDS} s, only {progress}") from None
                continue
            if "failure" in news:
                raise Refused(f"{news['host']}: {news['failure']}")
            heard[channel] = news
        return heard

    def _accept(self) -> None:
        """Until the job ends, since a supervisor whose connection breaks calls again."""
        strangers: list[Channel] = []
        while self._listener.fileno() >= 0:
            try:
                stream, key = self._listener.accept()[0], self._callers_key
                channel = Channel(stream, key, accepted=True)
            except (OSError, MemoryError):
                time.sleep(0.1)
                continue
            strangers = [it for it in strangers if it.stream.fileno() >= 0 and not it.was_named]
            if len(strangers) >= MOST_STRANGERS:
                with contextlib.suppress(OSError):
                    strangers.pop(0).stream.shutdown(socket.SHUT_RDWR)
            strangers.append(channel)
            if not in_background(self._serve, channel, key):
                channel.stream.close()  # A supervisor calls again.

    def _answer_ping(self, channel: Channel, ping: dict[Any, Any]) -> None:
        self._pinged_at[channel] = now = time.monotonic()
        if ping.get("sigterm"):
            since = self._sigterm_at.setdefault(channel, now)
            if self._no_sigterm_at > since + SIGTERM_SPREAD_SECONDS:
                return channel.send(LEAVE)
        elif ping.get("host") == socket.gethostname():
            self._no_sigterm_at = now
        self._tell_state(channel)

    def _serve(self, channel: Channel, key: str) -> None:
        with channel.stream, contextlib.suppress(OSError):
            channel.shake_hands()
            if key == self._token and not self._token_uses.acquire(blocking=False):
                caller = channel.stream.getpeername()[0]
                return self._news.put((channel, {"host": caller, "failure": ONE_TOO_MANY}))
            self._channels.add(channel)
            if self._is_over.is_set():
                channel.send(STOP)
            while True:
                match channel.receive():
                    case {"ping": True, **more}:
                        self._answer_ping(channel, more)
                    case {"dead": listen}:
                        self._announce(listen)
                        channel.send(PROVE if self._is_log_lost else PING)
                    case {"ended": listen}:  # From a mourner, which has then done its work.
                        self._announce(listen)
                        channel.send(STOP)
                    case dict(news):
                        self._news.put((channel, news))
        self._channels.discard(channel)
        self._pinged_at.pop(channel, None)


def start_thread(work: Callable[..., object], *arguments: object) -> None:
    if not in_background(work, *arguments):
        raise Unavailable("could not start a thread; raise this user's limit on processes")


def is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback
