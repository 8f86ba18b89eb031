"""The processes of one machine, forked from the benchmark so that a thousand start in a second."""

import contextlib
import ctypes
import gc
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterable
from multiprocessing.connection import Connection, Pipe
from typing import Any

from .team import Failed

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl
ANSWER_TIMEOUT_S = 600


class Crew:
    """Runs `job(key, parent)` in a process for each key. `parent` is a pipe to this object.

    Fork before this process has a worker or a thread of its own. The children never outlive it.
    """

    def __init__(
        self, keys: Iterable, job: Callable[[Any, Connection], None], pipe: Callable = Pipe
    ) -> None:
        self.pids: dict = {}
        self._pipes: dict = {}
        sys.stdout.flush()
        gc.freeze()  # Or each child's collector would copy every page that it inherits.
        for key in keys:
            ours, theirs = pipe()
            if (pid := os.fork()) == 0:
                _run_child(job, key, theirs)
            theirs.close()
            self.pids[key], self._pipes[key] = pid, ours

    def __enter__(self) -> "Crew":
        return self

    def __exit__(self, *_) -> None:
        self.kill(list(self.pids))

    def kill(self, keys: list) -> None:
        for key in keys:
            os.kill(self.pids[key], signal.SIGKILL)
        for key in keys:
            os.waitpid(self.pids.pop(key), 0)
            self._pipes.pop(key).close()

    def tell(self, data) -> None:
        for pipe in self._pipes.values():
            with contextlib.suppress(ConnectionError):  # `hear` reports the death.
                pipe.send(data)

    def hear(self) -> dict:
        """One answer from each process."""
        return {key: _answer(key, pipe) for key, pipe in self._pipes.items()}


def _answer(key, pipe: Connection):
    if not pipe.poll(ANSWER_TIMEOUT_S):
        raise Failed(f"process {key} was stuck for {ANSWER_TIMEOUT_S} s")
    try:
        answer = pipe.recv()
    except (EOFError, ConnectionError):
        raise Failed(f"process {key} died") from None
    if isinstance(answer, Failed):
        raise answer
    return answer


def _run_child(job, key, parent: Connection) -> None:
    try:
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        job(key, parent)
    except BaseException:
        parent.send(Failed(f"process {key} failed:\n{traceback.format_exc()}"))
    finally:
        os._exit(0)
