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
from typing import Literal

from .. import _native
from .._launch._local_node import KeptArbiter
from .._launch._node_command import announce_death, in_background, own_release
from ..errors import Error, NotSaved, Refused
from .channel import say
from .signals import pause

WARNED = "warned"
# The command's exit code for a save that is whole, but beside a rival's.
SET_ASIDE = 3
# Those for a salvage that has written every name, or some.
SALVAGED = 0, 3
# A recovery that nothing holds up takes 4 s.
RECOVERY_SECONDS = 6
ANSWER_SECONDS = 10
PATIENCE_VARIABLE = "MOORINGS_SAVE_PATIENCE"
PATIENCE_SECONDS = 300
LONGEST_PAUSE_SECONDS = 30
LOOK_FOR_ABSENT_SECONDS = 2
POLL_SECONDS = 0.02
# A disk that hangs on one host must not keep the others from their turn. But it may be only slow,
# so this is for the first try alone.
IMPATIENT = "--longest-sync=90"

# Tries "save" or "salvage", with any options, to a folder, and gives the exit code.
Runner = Callable[[str, str], int]
# A live node's socket, and what goes through it.
Saver = tuple[str, Runner]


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
        self.folder = str(Path(*parts[:ups]).resolve().joinpath(*parts[ups:]))
        patience = os.environ.get(PATIENCE_VARIABLE) or PATIENCE_SECONDS
        try:
            self.patience_seconds = float(patience)
        except ValueError:
            raise Refused(f"{PATIENCE_VARIABLE} is {patience!r}; give it in seconds") from None

    def load(self, node: str) -> None:
        if not os.path.exists(node):
            raise Refused(
                "--checkpoint needs a node on this host; run it on one of the job's hosts"
            )
        if run_native("load", node, self.folder):
            raise Refused(f"could not use the checkpoint {self.folder}, so the command was not run")

    def save(
        self, savers: Callable[[], Iterable[Saver]], arbiter: KeptArbiter, is_in_doubt: bool = False
    ) -> None:
        """Only Ctrl-C stops it. A batch system's signals leave time in which it may finish.

        If the log is lost or in doubt, the names are salvaged first, as the SIGKILL may be near.
        """
        code = salvaged = None
        verb = "save --in-doubt" if is_in_doubt else "save"
        with making_do(arbiter.address):
            for tried, run in enumerate(self._tries(savers)):
                log = state_of_log(arbiter, is_first_try=tried == 0)
                if log in ("lost", "in doubt") and salvaged not in SALVAGED:
                    salvaged = run("salvage", self.folder)
                if log == "in doubt" and salvaged == 0:
                    break  # A silent host may yet come back, but a doubt stays.
                is_impatient = tried == 0 and len(list(savers())) > 1
                options = f" {IMPATIENT}" if is_impatient else ""
                if (code := run(verb + options, self.folder)) in (0, SET_ASIDE):
                    break
        if code == SET_ASIDE and is_in_doubt:
            return
        if code == SET_ASIDE:
            raise Refused("the command's names were set aside, and the next job will not have them")
        if code != 0 and salvaged in SALVAGED:
            raise NotSaved(
                "the command's names were only salvaged, so their latest changes may be missing. "
                f"No job goes on from {self.folder} until you keep or remove that salvage"
            )
        if code != 0:
            raise NotSaved(f"the command has ended, but its names were not saved to {self.folder}")

    def _tries(self, savers: Callable[[], Iterable[Saver]]) -> Iterator[Runner]:
        """Each live node in turn, and then so again until the patience has run out."""
        deadline, pause_seconds = None, 1
        while True:
            node = None
            for node, run in savers():  # noqa: B007
                yield run
            if node is None or (deadline and time.monotonic() >= deadline):
                return
            if deadline is None:
                deadline = time.monotonic() + self.patience_seconds
                say(
                    f"NOT SAVED yet. The nodes stay up for {self.patience_seconds:g} s, "
                    "while this tries again. Mend the cause, or run "
                    f"`moorings save --node={node} OTHER_DIR` "
                    "on one of the job's hosts, or `salvage` for `save` if a value is lost. "
                    "Ctrl-C gives up"
                )
            pause(max(0, min(pause_seconds, deadline - time.monotonic())))
            pause_seconds = min(2 * pause_seconds, LONGEST_PAUSE_SECONDS)


def state_of_log(arbiter: KeptArbiter, is_first_try: bool) -> Literal["sound", "lost", "in doubt"]:
    """A first try gives a recovery its time. It asks nothing, as that waits for any silent host."""
    deadline = time.monotonic() + (RECOVERY_SECONDS if is_first_try else 0)
    while arbiter._is_recovering:
        if time.monotonic() > deadline:
            return "lost"
        pause(POLL_SECONDS)
    if is_first_try:
        return "sound"
    try:
        status = json.loads(_native.status(arbiter.address, ANSWER_SECONDS))
    except (Error, OSError):
        return "lost"
    return "in doubt" if status["in_doubt"] else "sound"


@contextlib.contextmanager
def making_do(arbiter: str) -> Iterator[None]:
    """Ends what would hold up the last save, after which there is no cluster left to be wary for.

    Reading a name waits for an expelled keeper that no host can replace, unless that is dead. So it
    is declared so, if every name can do without it.
    """
    is_over = threading.Event()

    def watch() -> None:
        while not is_over.wait(LOOK_FOR_ABSENT_SECONDS):
            with contextlib.suppress(Error, OSError):
                status = json.loads(_native.status(arbiter, 30))
                doubts = "in_doubt", "unavailable_names", "names_unread", "undescribed"
                if status["absent"] and not any(status[it] for it in doubts):
                    announce_death(next(iter(status["absent"].values()))["address"], arbiter)

    in_background(watch)
    try:
        yield
    finally:
        is_over.set()


def saver_here(node: str) -> Saver:
    return node, lambda verb, folder: run_native(verb, node, folder, pause)


def start_native(verb: list[str], node: str, folder: str, stdin: int) -> subprocess.Popen[bytes]:
    words = ["moorings", verb[0], "--as-checkpoint", *verb[1:], f"--node={node}", "--", folder]
    return subprocess.Popen(words, stdin=stdin, stdout=sys.stderr, **own_release())


def run_native(
    verb: str, node: str, folder: str, wait: Callable[[float], None] = time.sleep
) -> int:
    try:
        if verb == "salvage":
            _native.status(node, ANSWER_SECONDS)  # It would wait for a paused node for good.
        process = start_native(verb.split(), node, folder, subprocess.DEVNULL)
    except (Error, OSError) as error:
        say(f"can't start `moorings {verb}`: {error}")
        return 1
    try:
        while process.poll() is None:
            wait(POLL_SECONDS)
    finally:
        process.kill()
    return process.returncode
