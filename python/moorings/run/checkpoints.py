"""`--checkpoint`. The native command does the work, and prints what it did or why it failed.

The values end with the nodes, so those are not stopped while a try at saving could succeed.
"""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from .. import _native
from .._node_command import announce_death, in_background, own_release
from ..errors import Error, NotSaved, Refused
from .channel import say
from .signals import pause

WARNED = "warned"
# The command's exit code for a save that is whole, but beside a rival's.
SET_ASIDE = 3
PATIENCE_VARIABLE = "MOORINGS_SAVE_PATIENCE"
PATIENCE_SECONDS = 300
LONGEST_PAUSE_SECONDS = 30
LOOK_FOR_ABSENT_SECONDS = 2
POLL_SECONDS = 0.02

# A live node's socket, and what tries a save to a folder through it and gives the exit code.
Saver = tuple[str, Callable[[str], int]]


def note_warning(beside_node: Path) -> None:
    """Without `B:`, Slurm's --signal goes only to a job's steps, of which the nodes are one."""
    with contextlib.suppress(OSError):
        (beside_node / WARNED).touch()


def was_node_warned(node: str) -> bool:
    return Path(node).with_name(WARNED).exists()


class Checkpoint:
    def __init__(self, typed: str) -> None:
        if not typed:
            raise Refused("--checkpoint is empty; name a directory")
        parts = _native.path_as_typed(typed).absolute().parts
        # What `..` leads out of may be gone by the end. Other links can differ between hosts.
        ups = max((at + 1 for at, part in enumerate(parts) if part == ".."), default=1)
        self._folder = str(Path(*parts[:ups]).resolve().joinpath(*parts[ups:]))
        patience = os.environ.get(PATIENCE_VARIABLE) or PATIENCE_SECONDS
        try:
            self._patience_seconds = float(patience)
        except ValueError:
            raise Refused(f"{PATIENCE_VARIABLE} is {patience!r}; give it in seconds") from None

    def load(self, node: str) -> None:
        if not os.path.exists(node):
            raise Refused(
                "--checkpoint needs a node on this host; run it on one of the job's hosts"
            )
        if run_native("load", node, self._folder):
            raise Refused(
                f"could not use the checkpoint {self._folder}, so the command was not run"
            )

    def save(self, savers: Callable[[], Iterable[Saver]], arbiter: str) -> None:
        """Only Ctrl-C stops it. A batch system's signals leave time in which it may finish."""
        with making_do(arbiter) as had_doubt:
            codes = (save(self._folder) for save in self._tries(savers))
            code = next((code for code in codes if code in (0, SET_ASIDE)), None)
        if code == SET_ASIDE:
            raise Refused("the command's names were set aside, and the next job will not have them")
        if code is None:
            raise NotSaved(f"the command has ended, but its names were not saved to {self._folder}")
        if had_doubt.is_set():
            raise Refused(
                "the names were saved as a recovery had left them, so their latest changes may be "
                "missing; check them before the next job"
            )

    def _tries(self, savers: Callable[[], Iterable[Saver]]) -> Iterator[Callable[[str], int]]:
        """Each live node in turn, and then so again until the patience has run out."""
        deadline, pause_seconds = None, 1
        while True:
            node = None
            for node, save in savers():  # noqa: B007
                yield save
            if node is None or (deadline and time.monotonic() >= deadline):
                return
            if deadline is None:
                deadline = time.monotonic() + self._patience_seconds
                say(
                    f"NOT SAVED yet. The nodes stay up for {self._patience_seconds:g} s, "
                    "while this tries again. Mend the cause, or run "
                    f"`moorings save --node={node} OTHER_DIR` "
                    "on one of the job's hosts, or `salvage` for `save` if the log has no leader. "
                    "Ctrl-C gives up"
                )
            pause(max(0, min(pause_seconds, deadline - time.monotonic())))
            pause_seconds = min(2 * pause_seconds, LONGEST_PAUSE_SECONDS)


@contextlib.contextmanager
def making_do(arbiter: str) -> Iterator[threading.Event]:
    """Ends what would hold up the last save, after which there is no cluster left to be wary for.

    Reading a name waits for an expelled keeper that no host can replace, unless that is dead. So it
    is declared so, if every name can do without it. And names that are in doubt are still later
    than the last save's, so they are accepted, and the event says so.
    """
    is_over, had_doubt = threading.Event(), threading.Event()

    def watch() -> None:
        while not is_over.wait(LOOK_FOR_ABSENT_SECONDS):
            with contextlib.suppress(Error, OSError):
                status = json.loads(_native.status(arbiter, 30))
                doubts = "unavailable_names", "names_unread", "undescribed"
                if status["in_doubt"]:
                    had_doubt.set()
                    words = ["moorings", "recover", "--accept", f"--node={arbiter}"]
                    subprocess.run(words, capture_output=True, **own_release())
                elif status["absent"] and not any(status[it] for it in doubts):
                    announce_death(next(iter(status["absent"].values()))["address"], arbiter)

    in_background(watch)
    try:
        yield had_doubt
    finally:
        is_over.set()


def saver_here(node: str) -> Saver:
    return node, lambda folder: run_native("save", node, folder, pause)


def run_native(
    verb: str, node: str, folder: str, wait: Callable[[float], None] = time.sleep
) -> int:
    try:
        words = ["moorings", verb, "--as-checkpoint", f"--node={node}", "--", folder]
        process = subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=sys.stderr, **own_release()
        )
    except (Error, OSError) as error:
        say(f"can't start `moorings {verb}`: {error}")
        return 1
    try:
        while process.poll() is None:
            wait(POLL_SECONDS)
    finally:
        process.kill()
    return process.returncode
