"""Follows a sample of values from their last drop until `moorings why` no longer finds them."""

import json
import math
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from multiprocessing.connection import Connection

import moorings

from .timing import sleep_until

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
        origin, threads, waits = parent.recv(), [], []
        last_drops: dict[str, float] = {}

        def follow_one(value: str, size: int, drop_s: float) -> None:
            def is_last() -> bool:
                return last_drops[value] == drop_s

            # A value that could not be followed must fail the gate, and not be left out of it.
            wait_s = math.inf
            try:
                wait_s = _wait_for_free(address, value, origin + drop_s, is_last)
            finally:
                if is_last():
                    waits.append((value, drop_s, size, wait_s))

        with open(self._reader) as requests:
            while request := json.loads(requests.readline()):
                value, _, drop_s = request
                last_drops[value] = max(drop_s, last_drops.get(value, drop_s))
                threads.append(threading.Thread(target=follow_one, args=request))
                threads[-1].start()
        for thread in threads:
            thread.join()
        parent.send(waits)


def from_last_drops(waits: Iterable[tuple]) -> list[tuple[int, float]]:
    """(size, seconds) for each value, from whichever machine let go of it last."""
    in_order = sorted(waits, key=lambda wait: wait[1])
    return sorted({value: (size, seconds) for value, _, size, seconds in in_order}.values())


def _wait_for_free(address: str, value: str, dropped: float, is_last: Callable[[], bool]) -> float:
    sleep_until(dropped + FIRST_GAP_S)
    while is_last():
        gone = _is_gone(address, value)
        waited_s = time.monotonic() - dropped
        if gone:
            return waited_s
        if waited_s > GIVE_UP_S:
            return math.inf
        time.sleep(max(FIRST_GAP_S, GAP_SHARE * waited_s))
    return math.nan


def _is_gone(address: str, value: str) -> bool:
    command = [COMMAND, "why", value, "--node", address, "--json"]
    answer = subprocess.run(command, capture_output=True, text=True, check=False)
    return answer.returncode == 0 and not json.loads(answer.stdout)["stored"]
