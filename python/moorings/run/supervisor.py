"""Runs one host's node until the launcher says stop, or a signal does.

The node's values end with it, so nothing that a network can do stops it. Silence from the launcher
counts as its end only once the srun or mpirun that started this process has ended too.

Started by srun or mpirun as `python -m moorings.run.supervisor HOST PORT DIRECTORY [INTERFACE]`.
"""

import contextlib
import itertools
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any, NoReturn

from .._launch._node_command import executable, in_background, make_log_directory
from ..errors import Error, Refused
from .channel import LEAVE, PING, PROVE, STOP, SUSPEND, Channel, address_of, say
from .checkpoints import note_warning, own_release, run_native
from .launchers import TOKEN_VARIABLE
from .signals import WARNINGS, masked

# For the mourner. No launcher forwards it.
SECRET_VARIABLE = "MOORINGS_JOB_SECRET"
CALL_SECONDS = 20
# Linux tries a call ever more seldom, and a host must be back as soon as a cut heals.
# But a congested link needs longer, so these take turns.
DIAL_SECONDS = (0.5, 0.5, 2)
# Well within the time for which the launcher, at the end, waits to tell each supervisor so.
ANSWER_SECONDS = 3
PING_SECONDS = 1
# How long the launcher's port must refuse, or its host be out of reach, for an orphan to stop.
REFUSED_SECONDS = 5
UNREACHABLE_SECONDS = 900
STOP_SIGNALS = signal.SIGHUP, signal.SIGINT, signal.SIGTERM
HOST = socket.gethostname()
PARENT = os.getppid()


class Stopped(Exception):
    """The job is over."""


class Launcher:
    """The supervisor's connection to the launcher."""

    _secret: str

    def __init__(self, host: str, port: int, token: str, node: str) -> None:
        self._address, self._node = (host, port), node
        self.node: subprocess.Popen[bytes] | None = None
        self.wants_proof = self._is_suspended = False
        self._mourner: subprocess.Popen[bytes] | None = None
        self.channel = call(self._address, token, 0, CALL_SECONDS)

    def introduce(self, hello: dict[str, Any]) -> dict[str, Any]:
        """Gives what the node is to start with, of which the secret replaces the token."""
        self.channel.send(hello)
        answer = self.receive()
        self._secret = answer["secret"]
        return answer

    def receive(self) -> Any:
        if (message := self.channel.receive()) == STOP:
            raise Stopped
        if message == LEAVE:
            leave()
        self.wants_proof |= message == PROVE
        if self.node and message == (PING if self._is_suspended else SUSPEND):
            self._is_suspended = not self._is_suspended
            self.node.send_signal(signal.SIGSTOP if self._is_suspended else signal.SIGCONT)
        if "save" in message and not in_background(self._save, message):
            self.channel.send({"saved": 1})
        return message

    def _save(self, order: dict[str, str]) -> None:
        """The launcher has tried its own host already."""
        code = 1 if order["from"] == HOST else run_native(order["verb"], self._node, order["save"])
        with contextlib.suppress(OSError):
            self.channel.send({"saved": code})

    def call_again(self, why: OSError) -> None:
        """Whoever breaks the connection must not thereby stop the node, and lose its values."""
        self.channel.stream.close()
        while True:
            try:
                self.channel = call(
                    self._address, self._secret, REFUSED_SECONDS, UNREACHABLE_SECONDS
                )
                return say(f"{HOST} has reconnected to the launcher: {why}")
            except OSError:
                if os.getppid() != PARENT:
                    raise Stopped from None
                time.sleep(0.1)

    def start_mourner(self, output: IO[bytes], listen: str) -> None:
        """It outlives this process, unless the job is over."""
        words = [sys.executable, "-P", "-m", "moorings.run.mourner", *map(str, self._address)]
        # It inherits the mask, and so outlasts a signal to all of this host's processes.
        with masked(signal.SIG_BLOCK, signal.valid_signals()):
            self._mourner = subprocess.Popen(
                [*words, listen, str(os.getpid()), os.path.dirname(self._node)],
                env=os.environ | {SECRET_VARIABLE: self._secret},
                stdin=output,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )

    def stop_mourner(self) -> None:
        if self._mourner:
            self._mourner.kill()

    def await_mourner(self) -> None:
        """A batch system may kill whatever a supervisor leaves behind."""
        if self._mourner:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._mourner.wait(ANSWER_SECONDS)


def call(
    address: tuple[str, int], secret: str, refused_seconds: float, unreachable_seconds: float
) -> Channel:
    began = unrefused_at = time.monotonic()
    dial_seconds = itertools.cycle(DIAL_SECONDS)
    while True:
        channel, has_answered = Channel(socket.socket(), secret, accepted=False), False
        try:
            channel.stream.settimeout(next(dial_seconds))
            channel.stream.connect(address)
            channel.stream.settimeout(CALL_SECONDS)
            has_answered = True
            channel.shake_hands()
            return channel
        except OSError as error:
            channel.stream.close()
            now = time.monotonic()
            if not isinstance(error, ConnectionRefusedError):
                unrefused_at = now
            elif now - unrefused_at >= refused_seconds:
                raise
            if has_answered and isinstance(error, TimeoutError):
                began = now  # It is only paused.
            elif now - began >= unreachable_seconds:
                raise
        time.sleep(0.1)


@contextlib.contextmanager
def node(
    directory: Path, secret: str, flags: list[str], logs: str | None
) -> Iterator[subprocess.Popen[bytes]]:
    (directory / "secret").touch(0o600)
    (directory / "secret").write_text(secret)
    words = [executable(), "node", "--exit-with-stdin", f"--socket={directory}/node.sock", *flags]
    words.append(f"--secret-file={directory}/secret")
    environment = {"MOORINGS_LOG": "info" if logs else "warn"} | os.environ
    if logs:
        make_log_directory(logs)
    pipe = subprocess.PIPE
    with (
        open(f"{logs}/{HOST}.log", "ab") if logs else contextlib.nullcontext() as log,
        subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=log, env=environment) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def prove_dead(successor: contextlib.AbstractContextManager[subprocess.Popen[bytes]]) -> None:
    """By a node at the dead one's address, which leaves as soon as it has joined."""
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGPWR])  # The node inherits the mask.
    with contextlib.suppress(Error, OSError), successor as process:
        assert process.stdout
        process.stdout.readline()
        process.send_signal(signal.SIGPWR)
        process.wait()


def serve(
    launcher: Launcher, output: IO[bytes], heard: set[int], prove: Callable[[str], bool]
) -> None:
    def wait(seconds: float | None, *others: IO[bytes]) -> list[Any]:
        """Says what is ready, once it has seen to an order from the launcher."""
        stream, has_unread = launcher.channel.stream, launcher.channel.has_unread
        watched: list[socket.socket | IO[bytes]] = [stream, *others]
        ready = select.select(watched, [], [], 0 if has_unread else seconds)[0]
        if has_unread or stream in ready:
            launcher.receive()
        return ready

    while output not in wait(None, output):
        pass
    if not (line := output.readline()):
        raise Refused("the node could not start; it says why above, or in its log")
    joined = json.loads(line)
    launcher.start_mourner(output, joined["listen"])
    launcher.channel.send(joined)
    watched, is_proving = [output], False
    while True:
        if launcher.wants_proof and not is_proving:
            is_proving = prove(joined["listen"])
        launcher.channel.stream.settimeout(ANSWER_SECONDS)
        try:
            ping = {**PING, "host": HOST, "sigterm": signal.SIGTERM in heard}
            launcher.channel.send(ping if watched else {"dead": joined["listen"]})
            launcher.receive()
            if output in wait(PING_SECONDS, *watched) and not output.readline():
                # Ending now could make mpirun end the other hosts' supervisors too.
                say(f"the node on {HOST} has stopped, and its workers are expelled")
                watched.clear()
        except OSError as error:
            launcher.call_again(error)


def leave(*_: object) -> NoReturn:
    # A host that shuts down may send several, and the node has yet to hand over.
    for stop in STOP_SIGNALS:
        signal.signal(stop, lambda *_: None)
    sys.exit()


def hand_over(launcher: Launcher, process: subprocess.Popen[bytes], output: IO[bytes]) -> None:
    """Has the node give what only it keeps to the hosts that stay, unless the job ends first."""
    process.send_signal(signal.SIGPWR)
    process.send_signal(signal.SIGCONT)
    watched: list[socket.socket | IO[bytes]] = [output]
    if (stream := launcher.channel.stream).fileno() >= 0:
        watched.append(stream)
    while output not in (ready := select.select(watched, [], [])[0]) or output.readline():
        try:
            while stream in ready or launcher.channel.has_unread:
                ready.clear()
                if launcher.channel.receive() == STOP:
                    return launcher.stop_mourner()
        except OSError:
            watched = [output]


def hear_warnings(numbers: set[int], directory: Path) -> set[int]:
    """Gives a set of those that have come, which grows."""
    heard: set[int] = set()

    def note(number: int, _: object) -> None:
        heard.add(number)
        note_warning(directory)

    for number in numbers:
        signal.signal(number, note)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, numbers)
    return heard


def keep_node(launcher: Launcher, directory: Path, interface: str | None) -> None:
    address = address_of(interface) if interface else launcher.channel.stream.getsockname()[0]
    try:
        directory.mkdir(mode=0o700)
    except FileExistsError:
        raise Refused(
            f"another of the job's nodes has {directory}. Either the list of hosts has this one "
            "under two names, or hosts share that disk; give a --directory that each has to itself"
        ) from None
    except OSError as error:
        raise Refused(f"{error}; give a --directory that each host has to itself") from None
    with contextlib.ExitStack() as stack:
        stack.callback(launcher.await_mourner)
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        slurm_name = os.environ.get("SLURMD_NODENAME")
        hello = {"host": HOST, "address": address, "slurm_name": slurm_name}
        settings = launcher.introduce(hello)
        own_release()
        # A batch system may send any of them to all of a job. The node inherits the mask.
        outlasted = WARNINGS if settings.pop("outlasts_warnings") else set()
        signal.pthread_sigmask(signal.SIG_BLOCK, outlasted)
        launcher.node = process = stack.enter_context(node(directory, **settings))
        output = process.stdout
        assert output
        # Only now, or the node would too. This process has to pass a suspension on.
        signal.signal(signal.SIGTSTP, signal.SIG_IGN)
        heard = hear_warnings(outlasted, directory)

        def prove(listen: str) -> bool:
            others = [it for it in settings["flags"] if not it.startswith(("--listen=", "--http"))]
            flags = [*others, f"--listen={listen}", "--print-joined"]
            successor = node(directory, settings["secret"], flags, settings["logs"])
            return in_background(prove_dead, successor)

        try:
            serve(launcher, output, heard, prove)
        except Stopped:
            launcher.stop_mourner()
            raise
        except SystemExit:
            hand_over(launcher, process, output)
            raise


def main(host: str, port: str, directory: str, interface: str | None = None) -> None:
    # A batch system sends these to all of a job, to warn it. The node ignores them too.
    for warning in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(warning, signal.SIG_IGN)
    for stop in STOP_SIGNALS:
        signal.signal(stop, leave)
    token = os.environ.pop(TOKEN_VARIABLE)
    try:
        launcher = Launcher(host, int(port), token, f"{directory}/node.sock")
    except OSError as error:
        say(f"{HOST} can't reach the launcher at {host}:{port} ({error}); try --interface")
        sys.exit(1)
    with contextlib.suppress(Stopped, ConnectionError):
        try:
            keep_node(launcher, Path(directory), interface)
        except (Error, OSError) as error:
            launcher.channel.send({"host": HOST, "failure": str(error)})


if __name__ == "__main__":
    main(*sys.argv[1:])
