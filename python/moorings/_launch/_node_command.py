"""`moorings node` as its launchers see it: where it is, and the flags that they pass on."""

from __future__ import annotations

import argparse
import functools
import os
import shutil
import signal
import socket
import subprocess
import sys
import sysconfig
import tempfile
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn

from .._native import path_as_typed
from ..errors import Refused

# How long a cluster's nodes may take to join.
START_SECONDS = 120
ANNOUNCE_AGAIN_SECONDS = 1

# Its first use is not thread-safe, and clusters may be started from several threads.
sysconfig.get_config_vars()


def executable() -> str:
    """The `moorings` command that was installed with this package."""
    places = [
        os.path.dirname(sys.executable),
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", "posix_user"),
        str(Path(__file__).parents[2] / "bin"),
    ]
    found = shutil.which("moorings", path=os.pathsep.join(places)) or shutil.which("moorings")
    if not found:
        raise Refused("the `moorings` command is missing; run `pip install .` or `make build`")
    return found


@functools.cache
def own_release() -> dict[str, Any]:
    """What has `subprocess` run the command as it was at the first call.

    The nodes would refuse one installed over it.
    """
    file = os.open(executable(), os.O_PATH)
    return {"executable": f"/proc/self/fd/{file}", "pass_fds": [file]}


def flags(settings: dict[str, Any]) -> list[str]:
    """Settings such as `expel_after=30`, as the words of a command line."""
    words = []
    for name, value in settings.items():
        flag = "--" + name.replace("_", "-")
        if name == "backups":
            words += [] if value else ["--no-backups"]
        elif value is True:
            words.append(flag)
        elif value is not None and value is not False:
            whole = isinstance(value, float) and value.is_integer()
            words.append(f"{flag}={int(value) if whole else value}")
    return words


def make_log_directory(path: str | os.PathLike[str]) -> Path:
    folder = path_as_typed(path).absolute()
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        why = "it is a file" if isinstance(error, FileExistsError) else error.strerror
        raise Refused(f"can't keep logs in {folder} ({why}); give another directory") from None
    return folder


def path_argument(text: str) -> Path:
    try:
        return path_as_typed(text)
    except Refused as error:
        raise argparse.ArgumentTypeError(error) from None


def announce_death(listen: str, through: str | Path) -> bool:
    """Tells the node at the socket `through` that the one which listened at `listen` has ended.

    It goes by the address, because a node that was expelled and came back has had several ids.
    Says whether that is settled. If not, ask again: a node drops the matter while it is paused,
    cut off or expelled, or the log has no leader.
    """
    words = ["moorings", "expel", "--dead", listen, f"--node={through}"]
    try:
        done = subprocess.run(
            words, stdin=subprocess.DEVNULL, capture_output=True, text=True, **own_release()
        )
    except OSError:
        return False
    return done.returncode == 0 or "is not another member" in done.stderr or is_in_use(listen)


def keep_announcing_death(
    listen: str, sockets: Callable[[], Iterable[str]], stopping: threading.Event
) -> bool:
    """Gives False if no socket is left to tell it through."""
    while through := list(sockets()):
        is_settled = any(stopping.is_set() or announce_death(listen, it) for it in through)
        if is_settled or stopping.wait(ANNOUNCE_AGAIN_SECONDS):
            return True
    return False


def is_in_use(listen: str) -> bool:
    """A later node at that address must not be taken for dead, even while it is paused."""
    host, _, port = listen.rpartition(":")
    try:
        with socket.create_connection((host.strip("[]"), int(port)), ANNOUNCE_AGAIN_SECONDS):
            return True
    except OSError:
        return False


def in_background(work: Callable[..., object], *arguments: object) -> bool:
    """Says whether there was a thread to be had."""
    # The new thread inherits the mask, so every signal is left for the main thread to wait for.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        threading.Thread(target=work, args=arguments, daemon=True).start()
    except (RuntimeError, MemoryError):
        return False
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    return True


def refuse_registry(_: str) -> NoReturn:
    raise argparse.ArgumentTypeError(
        "there is no registry any more: leave this out, or to add hosts to a running cluster, "
        "use `moorings up --join` or `moorings node --join`"
    )


def add_options(add: Callable[..., object]) -> None:
    """Gives `add_argument` the options that `moorings up` and `moorings run` have in common."""
    hidden = argparse.SUPPRESS
    add("--registry", type=refuse_registry, default=hidden, help=hidden)
    add("--copies", type=int, metavar="N", help="how many hosts keep each value (default: 2)")
    # Off: a put is quicker (1 GB in 248 ms, not about 635), but dies with its host. For one host,
    # or values that can be made again. See journal/decisions/warm-memory.md.
    add("--no-backups", action="store_const", dest="copies", const=1, help="the same as --copies 1")
    # Off: a first exchange of 1 GB is quicker (822 ms, not 1,033, in one run), but the memory never
    # goes back. For large values that come seldom. See journal/decisions/warm-memory.md.
    add("--reserve", metavar="SIZE", help="how much of its memory each node keeps ready for good")
    # Off: three times the memory could stay alive, but it needs a local disk, and is slower. For
    # data that can outgrow the memory. See journal/decisions/spilling.md.
    add("--spill-directory", metavar="DIR", help="on a local disk, for what memory can't hold")
    # Off: arrays become secret, but an exchange takes 1.10 to 1.41 times as long. For a network on
    # which others can listen. See journal/decisions/tls.md.
    add("--encrypt-values", action="store_true", help="encrypt arrays too, as all else is")
    # Off: an aimed exchange of 4 KB takes 0.20 ms and not 0.81, but each node takes two cores for
    # good. For hosts with cores to spare. See journal/decisions/polling.md.
    add("--poll", action="store_true", help="nodes and waiting workers spin, on spare cores")
    add("--expel-after", metavar="SECONDS", help="how long a worker or a node may be silent")
    add("--carry-limit", metavar="SIZE", help="the largest value that travels with its handle")
    # Off: lost tickets end by themselves (nothing to measure), but so do late ones. For when you
    # know how long a ticket can wait. See journal/decisions/a-load-is-a-check.md.
    add("--ticket-ttl", metavar="SECONDS", help="the default deadline of tickets and pickles")
    # Off: the cluster can be watched (a gain that was not measured), but it opens a port, and a
    # refresh holds a node with 100,000 values for 18 to 33 ms. For when someone is looking. See
    # journal/decisions/watching.md.
    add("--http", nargs="?", const=True, metavar="HOST:PORT", help="serve a page and /metrics")
    # Off: the logs outlast the cluster (nothing to measure), which otherwise leaves nothing behind.
    # For tracing a fault. See journal/decisions/local-cluster.md.
    add("--log-directory", metavar="DIR", help="keep the nodes' logs here")
