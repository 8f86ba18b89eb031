"""A thread that keeps MPI moving while an `isend` has not been waited for.

MPI moves a message only while its sender is in MPI, and no wait in Moorings is. That goes for a
long message, and for a short one that is the first on its connection.

The thread makes no call on a request, since the program may be waiting for that very one.
"""

from __future__ import annotations

import atexit
import functools
import queue
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

from mpi4py import MPI

PAUSE_SECONDS = 0.001
# Of a probe that should find nothing, since one that finds a message need not move any other.
UNUSED_TAG = 32767


class _Mover(threading.Thread):
    def __init__(self) -> None:
        super().__init__(name="moorings-isend", daemon=True)
        self.requests = queue.SimpleQueue[weakref.ref[MPI.Request]]()
        self._in_mpi = threading.Lock()
        self._has_stopped = False

    def run(self) -> None:
        while True:
            request = self.requests.get()
            if request():  # A request that has been waited for is false.
                time.sleep(PAUSE_SECONDS)
                with self._in_mpi:
                    if self._has_stopped:
                        return
                    MPI.COMM_SELF.Iprobe(0, UNUSED_TAG)
                self.requests.put(request)

    def stop(self, *_: Any) -> None:
        # A forked child has no such thread, and may find the lock taken.
        if self.is_alive():
            with self._in_mpi:
                self._has_stopped = True


@functools.cache
def start() -> Callable[[weakref.ref[MPI.Request]], None] | None:
    """Gives the native call that hands it a request, or `None` if MPI allows no such thread."""
    if MPI.Query_thread() < MPI.THREAD_MULTIPLE:
        return None
    mover = _Mover()
    # Finalizing begins by deleting these attributes. At exit, mpi4py does that after Python ends.
    MPI.COMM_SELF.Set_attr(MPI.Comm.Create_keyval(delete_fn=mover.stop), None)
    atexit.register(mover.stop)
    mover.start()
    return mover.requests.put
