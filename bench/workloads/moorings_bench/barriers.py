"""Where the ranks of `bound` wait for each other. They spin, as those of an MPI job do."""

import contextlib
import mmap

import numpy as np

from .floor import dial, listen
from .team import Team

LINE = 16  # Counters to a pair of cache lines.


class Barrier:
    """Each rank of a machine counts its arrivals in shared memory, and spins until all have."""

    def __init__(self, ranks: int) -> None:
        self._counts = np.frombuffer(mmap.mmap(-1, 8 * LINE * ranks), np.int64)[::LINE].data

    def wait(self, place: int) -> None:
        counts = self._counts
        mine = counts[place] = counts[place] + 1
        while min(counts) < mine:
            pass


class MachinesBarrier:
    """In round n each machine sends a byte to the one that is 2 ** n further on, over plain TCP."""

    def __init__(self, team: Team) -> None:
        rounds = range((team.size - 1).bit_length())
        with listen(team.ip) as listener:
            addresses = team.share(listener.getsockname())
            onward = [dial(addresses[(team.rank + 2**n) % team.size]) for n in rounds]
            for n, line in enumerate(onward):
                line.sendall(bytes([n]))
            callers = [listener.accept()[0] for _ in rounds]
        by_round = {line.recv(1)[0]: line for line in callers}
        self._rounds = [(onward[n], by_round[n]) for n in rounds]
        for line in callers:
            line.setblocking(False)

    def wait(self) -> None:
        for onward, caller in self._rounds:
            onward.sendall(b"\0")
            heard = None
            while heard is None:
                with contextlib.suppress(BlockingIOError):
                    heard = caller.recv(1)
            if not heard:
                raise ConnectionError("another machine of this run stopped; see its output")
