"""Follows a sample of values from their last drop until `moorings why` no longer finds them."""

import json
import math
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from multiprocessing.connection import Connection

import moorings

COMMAND = os.path.join(os.path.dirname(sys.executable), "moorings")
GIVE_UP_S = 20
FIRST_GAP_S = 0.02
GAP_SHARE = 0.25  # Each later gap is this share of the wait so far, and so is the overestimate.


def native_worker(kind: str) -> list[str]:
    """The command that runs one. Release 0.1 has its native workers inside `moorings`."""
    if moorings.__version__.startswith("0.1."):
        return [COMMAND, f"bench-{kind}"]
    return [f"{COMMAND}-bench", kind]


class Frees:
    """Made before the fork. Workers call `watch`, and one process of its own runs `follow`."""

    def __init__(self) -> None:
        self._reader, self._writer = os.pipe()

    def watch(self, value: str, size: int, last_drop_s: float) -> None:
        """Each holder calls this as it really lets go, however late. The latest call counts."""
        os.write(self._writer, json.dumps([value, size, last_drop_s]).encode() + b"\n")

    def fileno(self) -> int:
        """Where a native worker writes the lines that `watch` would."""
        return self._writer

    def close(self) -> None:
        os.write(self._writer, b"null\n")

    def follow(self, address: str, parent: Connection) -> None:
        """Takes the origin from the parent, and answers with what `from_last_drops` takes."""
        origin = parent.recv()
        followers: dict[str, _Follower] = {}
        with open(self._reader) as requests:
            while request := json.loads(requests.readline()):
                value, size, drop_s = request
                if value not in followers:
                    followers[value] = _Follower(address, value, size, origin)
                followers[value].note_drop(drop_s)
        parent.send([follower.outcome() for follower in followers.values()])


class _Follower:
    """Asks about one value, one question at a time, however many holders report their drops.

    Each `why` calls every host, so a question for each holder would be a load of its own.
    """

    def __init__(self, address: str, value: str, size: int, origin: float) -> None:
        self._address, self._value, self._size, self._origin = address, value, size, origin
        self._drop_s = -math.inf
        # A value that could not be followed must fail the gate, and not be left out of it.
        self._wait_s = math.inf
        self._dropped_again = threading.Event()
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None

    def note_drop(self, drop_s: float) -> None:
        with self._lock:
            if drop_s <= self._drop_s:
                return
            self._drop_s, self._wait_s = drop_s, math.inf
            self._dropped_again.set()
            if not self._thread:
                self._thread = threading.Thread(target=self._follow)
                self._thread.start()

    def outcome(self) -> tuple[str, float, int, float]:
        if thread := self._thread:
            thread.join()
        return self._value, self._drop_s, self._size, self._wait_s

    def _follow(self) -> None:
        wait_s = math.inf
        while True:
            with self._lock:
                if not self._dropped_again.is_set():
                    self._wait_s, self._thread = wait_s, None
                    return
                self._dropped_again.clear()
                dropped = self._origin + self._drop_s
            wait_s = self._wait_for_free(dropped)

    def _wait_for_free(self, dropped: float) -> float:
        """Gives up at once if there is a later drop."""
        gap_s = dropped + FIRST_GAP_S - time.monotonic()
        while not self._dropped_again.wait(gap_s):
            gone = _is_gone(self._address, self._value)
            waited_s = time.monotonic() - dropped
            if gone:
                return waited_s
            if waited_s > GIVE_UP_S:
                break
            gap_s = max(FIRST_GAP_S, GAP_SHARE * waited_s)
        return math.inf


def from_last_drops(waits: Iterable[tuple]) -> list[tuple[int, float]]:
    """(size, seconds) for each value, from whichever machine let go of it last."""
    in_order = sorted(waits, key=lambda wait: wait[1])
    return sorted({value: (size, seconds) for value, _, size, seconds in in_order}.values())


def _is_gone(address: str, value: str) -> bool:
    command = [COMMAND, "why", value, "--node", address, "--json"]
    answer = subprocess.run(command, capture_output=True, text=True, check=False)
    return answer.returncode == 0 and not json.loads(answer.stdout)["stored"]
