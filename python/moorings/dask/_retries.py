"""Calls that nobody waits for, and that are made again until the fault has passed."""

from __future__ import annotations

import queue
import threading
import time
from collections.abc import Callable

from .. import Error, Expelled, NotSaved, StoreFull, Timeout, Unavailable

# What fails with one of these may succeed later.
PASSING = NotSaved, StoreFull, Timeout, Unavailable
# The worker that was expelled held nothing of a ticket's, and the next will do as well.
PASSING_IN_A_LOAD = *PASSING, Expelled
RETRY_SECONDS = 0.5


def is_done(call: Callable[[], None]) -> bool:
    try:
        call()
    except Error as error:
        return not isinstance(error, PASSING_IN_A_LOAD)
    return True


class Retries:
    latest: Retries | None = None

    def __init__(self) -> None:
        self.new: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self.thread = threading.Thread(target=self._run, name="moorings-retries", daemon=True)
        self.thread.start()

    @classmethod
    def of_this_process(cls) -> queue.SimpleQueue[Callable[[], None]]:
        """A finalizer may put a call on it."""
        if not cls.latest or not cls.latest.thread.is_alive():  # As in a forked child.
            cls.latest = cls()
        return cls.latest.new

    @classmethod
    def add(cls, call: Callable[[], None]) -> None:
        cls.of_this_process().put(call)

    def _run(self) -> None:
        while True:
            calls = [self.new.get()]
            while calls := [call for call in calls if not is_done(call)]:
                time.sleep(RETRY_SECONDS)
                calls += [self.new.get() for _ in range(self.new.qsize())]
