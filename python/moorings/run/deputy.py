"""Runs one host's node for as long as the launcher keeps its connection open.

Started by srun or mpirun as `python -m moorings.run.deputy HOST PORT DIRECTORY [INTERFACE]`.
"""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from .._node_command import announce_death, executable, in_background
from ..errors import Error, Refused
from .channel import Channel, address_of, say
from .launchers import SECRET_VARIABLE

CALL_SECONDS = 20
HOST = socket.gethostname()


@contextlib.contextmanager
def node(directory: Path, secret: str, flags: list[str], logs: str | None) -> Iterator[IO[bytes]]:
    """Gives the node's output."""
    (directory / "secret").touch(0o600)
    (directory / "secret").write_text(secret)
    words = [executable(), "node", "--exit-with-stdin", f"--socket={directory}/node.sock", *flags]
    words += [f"--registry=unix://{directory}/registry.sock", f"--secret-file={directory}/secret"]
    environment = {"MOORINGS_LOG": "info" if logs else "warn"} | os.environ
    if logs:
        os.makedirs(logs, exist_ok=True)
    pipe = subprocess.PIPE
    with (
        open(f"{logs}/{HOST}.log", "ab") if logs else contextlib.nullcontext() as log,
        subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=log, env=environment) as process,
    ):
        try:
            assert process.stdout
            yield process.stdout
        finally:
            process.kill()


def serve(launcher: Channel, registry: socket.socket, output: IO[bytes], directory: Path) -> None:
    """Returns when the launcher hangs up."""
    watched: list[socket.socket | IO[bytes]] = [launcher.stream, registry, output]
    listen: str | None = None
    announced: set[str] = set()
    while launcher.stream not in (ready := select.select(watched, [], [])[0]):
        if registry in ready:
            for dead in set(relay(registry.accept()[0], launcher)) - announced:
                announced.add(dead)
                # The node needs the registry, and so this loop, to act on it.
                in_background(announce_death, dead, directory / "node.sock")
        if output not in ready:
            continue
        if line := output.readline():
            launcher.send(joined := json.loads(line))
            listen = joined["listen"]
        elif listen:
            # Ending now could make mpirun end the other hosts' deputies too.
            say(f"the node on {HOST} has stopped, and its workers are expelled")
            launcher.send({"dead": listen})
            watched.remove(output)
        else:
            raise Refused("the node could not start; it says why above, or in its log")


def relay(caller: socket.socket, launcher: Channel) -> list[str]:
    """Gives the addresses of the nodes that the launcher knows to have ended."""
    with caller, caller.makefile("rb") as lines:
        if not (request := lines.readline()).endswith(b"\n"):
            return []
        launcher.send(json.loads(request))
        answer, dead = launcher.receive()
        with contextlib.suppress(OSError):  # The node may have stopped waiting.
            caller.sendall(json.dumps(answer).encode())
        return dead


def keep_node(launcher: Channel, directory: Path, secret: str, interface: str | None) -> None:
    address = address_of(interface) if interface else launcher.stream.getsockname()[0]
    try:
        directory.mkdir(mode=0o700)
    except OSError as error:
        raise Refused(f"{error}; give a --directory that each host has to itself") from None
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        registry = stack.enter_context(socket.socket(socket.AF_UNIX))
        registry.bind(f"{directory}/registry.sock")
        registry.listen(4096)
        launcher.send({"host": HOST, "address": address})
        output = stack.enter_context(node(directory, secret, **launcher.receive()))
        serve(launcher, registry, output, directory)


def call(host: str, port: int) -> socket.socket:
    stream = socket.socket()
    stream.settimeout(CALL_SECONDS)
    try:
        stream.connect((host, port))
    except OSError as error:
        say(f"{HOST} can't reach the launcher at {host}:{port} ({error}); try --interface")
        sys.exit(1)
    return stream


def main(host: str, port: str, directory: str, interface: str | None = None) -> None:
    # A batch system sends these to all of a job, to warn it. The node ignores them too.
    for warning in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(warning, signal.SIG_IGN)
    for stop in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(stop, lambda *_: sys.exit())
    secret = os.environ.pop(SECRET_VARIABLE)
    with contextlib.suppress(EOFError, ConnectionError):
        launcher = Channel(call(host, int(port)), secret, accepted=False)
        try:
            keep_node(launcher, Path(directory), secret, interface)
        except (Error, OSError) as error:
            launcher.send({"host": HOST, "failure": str(error)})


if __name__ == "__main__":
    main(*sys.argv[1:])
