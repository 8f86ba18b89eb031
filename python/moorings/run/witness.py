"""Tells whether a signal that the launcher got has reached the command too.

A sender may signal the launcher alone, its process group, or each of the job's processes, and the
signal does not say which. So two idle children block every signal, and what is pending for them
shows it. One is in the launcher's group, and the other stands for any process that is not.
"""

import contextlib
import os
import signal
import subprocess
import time
from typing import NamedTuple

from .processes import has
from .signals import masked

# A batch system that signals each process in turn may come to the launcher first.
SPREAD_SECONDS = 0.25
POLL_SECONDS = 0.005


class Reach(NamedTuple):
    """Who has had a signal, beside the launcher."""

    its_group: bool = False
    others: bool = False

    def includes(self, process: int) -> bool:
        return self.its_group if os.getpgid(process) == os.getpgrp() else self.others


class Witnesses:
    def __init__(self) -> None:
        self._pair = [start_idle(None), start_idle(0)]
        # A pending signal can't be taken back, so a pair is replaced once it has had any.
        self._heard: dict[int, Reach] = {}

    @property
    def pids(self) -> set[int]:
        return {it.pid for it in self._pair}

    def reach_of(self, number: int) -> Reach:
        """For a signal that the launcher has just had."""
        deadline = time.monotonic() + SPREAD_SECONDS
        while not all(self._look(number)) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
        if any(reach := self._look(number)):
            self._renew()
        self._heard.pop(number, None)
        return reach

    def _look(self, number: int) -> Reach:
        before = self._heard.get(number, Reach())
        pairs = zip(before, self._pair, strict=True)
        return Reach(*(had or has(it.pid, "ShdPnd", number) for had, it in pairs))

    def _renew(self) -> None:
        with contextlib.suppress(OSError):  # At the limit on processes, the old ones must do.
            fresh = [start_idle(None), start_idle(0)]
            self._heard = {it: self._look(it) for it in signal.sigpending()}
            self.close()
            self._pair = fresh

    def close(self) -> None:
        for witness in self._pair:
            witness.kill()
            witness.communicate()


def start_idle(group: int | None) -> subprocess.Popen[bytes]:
    """It ends with its input, and so with the launcher. A shell would clear the mask."""
    with masked(signal.SIG_BLOCK, signal.valid_signals()):
        return subprocess.Popen(
            ["cat"],
            env={"PATH": f"{os.defpath}:{os.environ.get('PATH', '')}"},
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            process_group=group,
        )
