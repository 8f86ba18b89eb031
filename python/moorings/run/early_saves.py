"""Saves that don't wait for the command, since it may be stuck until the SIGKILL.

The cluster may yet go on, so these declare no host dead and salvage nothing.
"""

import contextlib
import itertools
import os
import subprocess
import time
from collections.abc import Callable, Iterable

from ..errors import Error
from .channel import say
from .checkpoints import IMPATIENT, POLL_SECONDS, SET_ASIDE, Saver, start_native
from .signals import pause

# Most commands end sooner, and LSF leaves 10 s in all.
FIRST_AFTER_SECONDS = 2
# If no SIGKILL comes, the pause between two saves grows, as this part of the time so far.
PAUSE_PART = 1 / 8


class EarlySaves:
    def __init__(self, folder: str, savers: Callable[[], Iterable[Saver]]) -> None:
        self._folder, self._savers = folder, savers
        self._process: subprocess.Popen[bytes] | None = None
        self._began_at: float | None = None
        self._next_at, self._has_started, self._is_urgent = 0.0, False, False
        self.failures = 0

    @property
    def pids(self) -> set[int]:
        return {self._process.pid} if self._process else set()

    def tend(self) -> None:
        """The first call starts the clock. A save of names that have not changed writes nothing."""
        now = time.monotonic()
        if self._began_at is None:
            self._began_at, self._next_at = now, now + FIRST_AFTER_SECONDS
        if self._process and (code := self._process.poll()) is not None:
            self.abandon()
            self.failures += code != 0
            rest_seconds = max(1, PAUSE_PART * (now - self._began_at))
            self._next_at, self._is_urgent = now + (0 if self._is_urgent else rest_seconds), False
            if code == SET_ASIDE:  # So would every other be.
                self._next_at = float("inf")
        if not self._process and now >= self._next_at:
            if not self._has_started:
                say("the command still runs after a SIGTERM, so its names are saved meanwhile")
            self._next_at = now + FIRST_AFTER_SECONDS
            self.renew()

    def renew(self) -> None:
        """Begins one now. One that is under way gives way to it, unless that has the same names."""
        self._has_started = True
        if self._process and self._process.stdin:
            self._is_urgent = True
            with contextlib.suppress(BrokenPipeError):
                os.write(self._process.stdin.fileno(), b"?")
            return
        nodes = itertools.cycle(dict.fromkeys(node for node, _ in self._savers()))
        if node := next(itertools.islice(nodes, self.failures, None), None):
            with contextlib.suppress(Error, OSError):  # It is tried again.
                self._process = start_native(
                    ["save", "--early", IMPATIENT], node, self._folder, subprocess.PIPE
                )

    def finish(self) -> None:
        """The command has ended. A save under way gives up, unless it has the last names."""
        if self._process and self._process.stdin:
            self._process.stdin.close()
        self.let_finish()

    def let_finish(self) -> None:
        while self._process and self._process.poll() is None:
            pause(POLL_SECONDS)
        self.abandon()

    def abandon(self) -> None:
        if self._process:
            with self._process:
                self._process.kill()
        self._process = None
