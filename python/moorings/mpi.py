"""Handles in MPI messages, through mpi4py.

    with moorings.mpi.connect(MPI.COMM_WORLD) as team:
        handle = team.bcast(team.put(field, to=range(team.size)) if team.rank == 0 else None)

mpi4py's own `bcast` pickles a handle once for all ranks, and a pickle keeps its value alive only
until the first has loaded it. Here each message is a ticket addressed to all who will receive it.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Self

import numpy
from mpi4py import MPI

from . import _values, _worker
from ._native import Handle
from ._worker import Worker
from .errors import BadMessage, Error, Refused

__all__ = ["Team", "connect"]

# `connect`, `send`, `recv` and `bcast` make the same MPI calls as the Fortran module does.
ID_BYTES = 80
# What a rank contributes to a collective when it has failed, so that the others don't hang.
FAILED = b""


def connect(
    comm: MPI.Intracomm = MPI.COMM_WORLD,
    address: str | os.PathLike[str] | None = None,
    *,
    name: str | None = None,
    timeout: float | None = None,
) -> Team:
    """Makes each rank of `comm` a new worker, as `moorings.connect` would. It is collective.

    If any rank can't connect, it raises its own error and the others raise `Refused`.
    """
    if comm.Is_inter():
        raise Refused("this is an intercommunicator; connect the result of its Merge()")
    id, table = "", bytearray(ID_BYTES * comm.size)
    try:
        worker = _worker.connect(address, name=name, timeout=timeout)
        id = worker.id
    finally:
        comm.Allgather([id.ljust(ID_BYTES).encode(), MPI.BYTE], [table, MPI.BYTE])
    ids = [table[at : at + ID_BYTES].decode().rstrip() for at in range(0, len(table), ID_BYTES)]
    if not all(ids):
        worker.close()
        raise Refused(f"rank {ids.index('')} could not connect to its node; see its error")
    return Team(comm, worker, ids)


class Team:
    """A communicator whose ranks each have a worker. `connect` makes one.

    The methods are those of mpi4py, for any picklable object with handles in it. The sender may
    drop its handles as soon as a call returns. Whoever receives, the root of a collective too, gets
    handles of its own. A rank that can't send in a collective still takes part and then raises its
    error; those who expected something from it raise `Refused`.
    """

    def __init__(self, comm: MPI.Intracomm, worker: Worker, ids: Sequence[str]) -> None:
        self.comm = comm
        self.worker = worker
        self.ids = tuple(ids)
        """Each rank's worker."""
        self.rank: int = comm.rank
        self.size: int = comm.size

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes this rank's worker. What it has sent stays alive for its receivers."""
        self.worker.close()

    def put(self, value: object, *, to: int | Iterable[int] = ()) -> Handle:
        """`worker.put`, with the rank or ranks that will fetch the value. It is not collective."""
        ranks = [to] if isinstance(to, int | numpy.integer) else to
        ids = [self._id(rank) for rank in ranks if rank != MPI.PROC_NULL]
        # Not through `worker.put`, which would name this line as the value's origin.
        return self.worker._put((*_values.pack(value), _worker._site(), ids), None)

    def send(self, obj: object, dest: int, tag: int = 0) -> None:
        self.comm.Send([self._ticket(obj, dest), MPI.BYTE], dest, tag)

    def isend(self, obj: object, dest: int, tag: int = 0) -> MPI.Request:
        """Waits for `dest`'s node to hold the handles, but not for `dest` to receive."""
        return self.comm.Isend([self._ticket(obj, dest), MPI.BYTE], dest, tag)

    def recv(
        self, source: int = MPI.ANY_SOURCE, tag: int = MPI.ANY_TAG, status: MPI.Status | None = None
    ) -> Any:
        status = MPI.Status() if status is None else status
        message = self.comm.Mprobe(source, tag, status)
        ticket = bytearray(status.Get_count(MPI.BYTE))
        message.Recv([ticket, MPI.BYTE], status)
        return None if source == MPI.PROC_NULL else self._load(ticket)

    def sendrecv(
        self,
        obj: object,
        dest: int,
        sendtag: int = 0,
        *,
        source: int = MPI.ANY_SOURCE,
        recvtag: int = MPI.ANY_TAG,
        status: MPI.Status | None = None,
    ) -> Any:
        request = self.isend(obj, dest, sendtag)
        try:
            return self.recv(source, recvtag, status)
        finally:
            request.Wait()

    def bcast(self, obj: object = None, root: int = 0) -> Any:
        def exchange(ticket: bytes | bytearray) -> list[bytes | bytearray]:
            nbytes = numpy.array(len(ticket), numpy.int64)
            self.comm.Bcast([nbytes, MPI.COUNT], root)
            if nbytes:
                ticket = ticket if self.rank == root else bytearray(int(nbytes))
                self.comm.Bcast([ticket, MPI.BYTE], root)
            return [ticket]

        def make() -> bytes:
            return self.worker.dumps(obj, to=self.ids) if self.rank == root else b""

        return self._collective(make, exchange)[0]

    def gather(self, obj: object, root: int = 0) -> list[Any] | None:
        received = self._collective(
            lambda: self._ticket(obj, root), lambda ticket: self.comm.gather(ticket, root) or []
        )
        return received if self.rank == root else None

    def allgather(self, obj: object) -> list[Any]:
        return self._collective(lambda: self.worker.dumps(obj, to=self.ids), self.comm.allgather)

    def scatter(self, objs: Iterable[object] | None = None, root: int = 0) -> Any:
        tickets = [FAILED] * self.size

        def make() -> bytes:
            if self.rank == root:
                parts = [] if objs is None else list(objs)
                if len(parts) != self.size:
                    raise Refused(f"scatter needs {self.size} objects, not {len(parts)}")
                for rank, part in enumerate(parts):
                    tickets[rank] = self._ticket(part, rank)
            return b""

        return self._collective(make, lambda _: [self.comm.scatter(tickets, root)])[0]

    def _ticket(self, obj: object, dest: int) -> bytes:
        if dest == MPI.PROC_NULL:
            return b""
        return self.worker.dumps(obj, to=self._id(dest))

    def _id(self, rank: int) -> str:
        if not 0 <= rank < self.size:
            raise Refused(f"{rank} is not a rank of a communicator of size {self.size}")
        return self.ids[rank]

    def _collective(
        self, make: Callable[[], bytes], exchange: Callable[[bytes], Sequence[bytes | bytearray]]
    ) -> list[Any]:
        own = FAILED
        try:
            own = make()
        finally:
            tickets = exchange(own)
            # Even after a failure, or these would keep their values until this worker leaves.
            received = self._load_all(tickets)
        if len(received) < len(tickets):
            raise Refused("another rank could not send its part; see its error")
        return received

    def _load(self, ticket: bytes | bytearray) -> Any:
        """Nobody else has the ticket, so this rank gives up its share of one that it can't read."""
        try:
            return self.worker.loads(ticket)
        except BadMessage:
            with contextlib.suppress(Error):
                self.worker._decline(ticket)
            raise

    def _load_all(self, tickets: Sequence[bytes | bytearray]) -> list[Any]:
        """Raises the first failure only after the last load, since nobody else has the tickets."""
        received: list[Any] = []
        failures: list[Exception] = []
        for ticket in filter(None, tickets):
            try:
                received.append(self._load(ticket))
            except Exception as error:
                failures.append(error)
        if failures:
            # The traceback keeps this frame, and so whatever it still has.
            del received[:], failures[1:]
            raise failures.pop()
        return received
