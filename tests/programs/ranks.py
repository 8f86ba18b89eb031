"""The ranks of one scene of tests/languages/test_mpi.py: ranks.py SCENE NODE..."""

import os
import signal
import sys
import time

import numpy as np
import pytest
from mpi4py import MPI

import moorings
import moorings.mpi

scene, *nodes = sys.argv[1:]
comm = MPI.COMM_WORLD
rank, size = comm.rank, comm.size
right, left = (rank + 1) % size, (rank - 1) % size
node = nodes[rank % len(nodes)]
# Long enough that a wrongly released value would have been freed.
SETTLE_SECONDS = 1.5


def field(number):
    return np.arange(50_000.0) + number


def check(handle, number):
    with handle:
        np.testing.assert_array_equal(handle.fetch(), field(number))


def point_to_point(team):
    put = team.worker.put
    with put(field(rank)) as handle:
        request = team.isend({"sst": handle}, right, tag=5)
    time.sleep(SETTLE_SECONDS)
    status = MPI.Status()
    check(team.recv(status=status)["sst"], left)
    assert (status.source, status.tag) == (left, 5)
    request.Wait()
    comm.Barrier()
    # So long that MPI buffers none of it.
    _, handle = team.sendrecv((bytes(1 << 20), team.put(field(rank), to=left)), left, source=right)
    check(handle, right)
    assert (
        team.sendrecv(team.put(b"edge", to=MPI.PROC_NULL), MPI.PROC_NULL, source=MPI.PROC_NULL)
        is None
    )
    with pytest.raises(moorings.Refused, match="not a rank"):
        team.send(put(b"lost"), size)


def fetched_first(team):
    """Every rank sends before any receives, which works only while MPI buffers the messages."""
    edges = [team.put(np.full(2000, 10.0 * rank + side)) for side in range(8)]
    team.worker.fetch_many(edges)
    assert all(edge.carried for edge in edges)
    team.send(edges, right)
    for side, edge in enumerate(team.recv(left)):
        with edge:
            np.testing.assert_array_equal(edge.fetch(), np.full(2000, 10.0 * left + side))


def collectives(team):
    put = team.worker.put
    for root in range(size):
        if rank == (root + 1) % size:
            time.sleep(SETTLE_SECONDS)
        check(team.bcast(put(field(root)) if rank == root else None, root), root)
    check(team.scatter((put(field(i)) for i in range(size)), root=1), rank)
    gathered = team.gather(put(field(rank)), root=2)
    assert len(gathered) == size if rank == 2 else gathered is None
    for handles in gathered or [], team.allgather(put(field(rank))):
        for number, handle in enumerate(handles):
            check(handle, number)


def failures(team):
    with pytest.raises(moorings.Unavailable if rank == 1 else moorings.Refused):
        moorings.mpi.connect(comm, "/no/node" if rank == 1 else node)
    with team.worker.put(b"x") as handle:
        if rank == 1:
            handle.drop()
        for collective in team.allgather, lambda handle: team.bcast(handle, root=1):
            with pytest.raises(moorings.HandleDropped if rank == 1 else moorings.Refused):
                collective(handle)
        with pytest.raises(moorings.Refused):
            team.scatter([handle])
    assert team.allgather(rank) == list(range(size))


def refused_by_mpi(team):
    with team.put(field(rank)) as handle:
        for send in team.send, team.isend, team.sendrecv:
            for body in handle, (handle, bytes(100_000)):
                pytest.raises(MPI.Exception, send, body, right, -5)
                pytest.raises(OverflowError, send, body, right, 2**40)
        team.comm = MPI.Intracomm()
        for call in team.allgather, team.gather, lambda it: team.bcast(it, rank):
            pytest.raises(MPI.Exception, call, handle)
        pytest.raises(MPI.Exception, team.scatter, [handle] * size, rank)


def long_isends(team):
    """They take no room in any store, which the last would not fit."""
    requests = [team.isend(bytes(1 << 20), right) for _ in range(8)]
    assert team.worker.stats()["values"] == 0
    comm.Barrier()
    assert all(team.recv(left) == bytes(1 << 20) for _ in requests)
    MPI.Request.Waitall(requests)
    for body in bytes(5000), bytes(range(256)) * 4000, bytes(17 << 20):
        request = team.isend((body, team.put(field(rank))), right)
        received, handle = team.recv(left)
        assert received == body
        check(handle, left)
        request.wait()
    request = team.isend((bytes(5000), Unloadable()), right)
    pytest.raises(moorings.BadMessage, team.recv, left)
    request.wait()


def named_teams(team):
    """The team that `connect` gave is unused, and holds up no other."""
    for name in None, None, "again":
        own = moorings.Team(team.worker, team.ids, name=name)
        assert own.plan(rank, 1, np.s_[:]).run([rank]).tolist() == list(range(size))


class Unloadable:
    def __reduce__(self):
        return int, ("not a number",)


def one_bad_part(team):
    """The parts after it must not stay held."""
    with pytest.raises(moorings.BadMessage):
        team.allgather(Unloadable() if rank == 1 else team.put(field(rank)))


def unreadable(team):
    """What a rank can't read must not stay held."""
    with pytest.raises(moorings.BadMessage):
        team.sendrecv((team.put(field(rank)), Unloadable()), right, source=left)
    with pytest.raises(moorings.BadMessage):
        team.allgather((team.put(field(rank)), Unloadable()))


def sender_leaves(team):
    """Nobody loads until the sender's worker has gone, and the last rank never does."""
    if rank == 0:
        handle = team.worker.put(field(7))
        requests = [team.isend(handle, dest) for dest in range(1, size)]
        team.close()
    comm.Barrier()
    time.sleep(SETTLE_SECONDS)
    if rank == 0:
        MPI.Request.Waitall(requests)
    elif rank < size - 1:
        check(team.recv(0), 7)
    else:
        comm.Recv(bytearray(1000), 0)
        team.close()


class Warned(BaseException):
    pass


def warn(*_):
    raise Warned


def once_warned(victim, call):
    """The victim is signalled while it waits in `call`. The others make theirs afterwards."""
    signal.signal(signal.SIGUSR1, warn)
    pid = comm.bcast(os.getpid(), victim)
    comm.Barrier()
    if rank != victim:
        time.sleep(0.4)
        if left == victim:
            os.kill(pid, signal.SIGUSR1)
        time.sleep(0.2)
        return call()
    with pytest.raises(Warned):
        call()


class Warns:
    """Signals the rank that loads it, the first time."""

    def __reduce__(self):
        return warn_first_time, ()


def warn_first_time(times=[]):  # noqa: B006
    times.append(signal.signal(signal.SIGUSR1, warn))
    if len(times) == 1:
        signal.raise_signal(signal.SIGUSR1)


def interrupted_wait(team):
    def exchange():
        if rank == 1:
            check(team.recv(0), 1)
        for day in (1, 2) if rank == 0 else ():
            team.send(team.put(field(day)), 1)

    once_warned(1, exchange)
    for day in (1, 2) if rank == 1 else ():
        check(team.recv(0), day)


def interrupted_load(team):
    """The message waits for a `recv` that matches it, and goes before the later ones."""
    team.send((team.put(field(1)), Warns()), right, tag=5)
    team.send(team.put(field(2)), right, tag=5)
    team.send(team.put(field(3)), right, tag=6)
    with pytest.raises(Warned):
        team.recv(left)
    check(team.recv(left, 6), 3)
    status = MPI.Status()
    check(team.recv(tag=5, status=status)[0], 1)
    assert (status.source, status.tag) == (left, 5)
    check(team.recv(left), 2)


def interrupted_send(team):
    """It is too long for MPI to buffer. It can't be taken back, so it must return."""
    signal.signal(signal.SIGUSR1, warn)
    pid, is_sent = comm.bcast(os.getpid()), False
    if rank == 0:
        with pytest.raises(Warned):
            team.send(bytes(1 << 20), 1)
            is_sent = True
            time.sleep(10)
        assert is_sent
    elif rank == 1:
        comm.Probe(0)
        os.kill(pid, signal.SIGUSR1)
        time.sleep(0.2)
        assert team.recv(0) == bytes(1 << 20)


def interrupted_collectives(team):
    """The rank stays in step, and lets go of what it was sent."""
    for call in (
        lambda: team.bcast((team.put(field(0)), bytes(5000)) if rank == 0 else None),
        lambda: team.scatter(team.put(field(0)) for _ in range(size)),
        lambda: team.gather(team.put(field(0)), root=1),
        lambda: team.allgather(team.put(field(0))),
    ):
        once_warned(1, call)
        check(team.bcast(team.put(field(7))), 7)
    with pytest.raises(Warned):
        team.allgather((team.put(field(rank)), Warns()))


def interrupted_connect(team):
    ids = once_warned(1, lambda: moorings.mpi.connect(comm, node).ids)
    if ids:
        team.worker.watch(ids[1]).result(10)


def mixed(team):
    """The same steps as ranks.f90."""
    put = team.worker.put
    for root in range(size):
        if rank == (root + 1) % size:
            time.sleep(SETTLE_SECONDS)
        body = (b"analysis", [put(field(root))]) if rank == root else None
        text, [handle] = team.bcast(body, root)
        assert text == b"analysis"
        check(handle, root)
    check(team.sendrecv(put(field(rank)), right, 5, source=left), left)
    comm.Send(team.worker.dumps(put(field(rank)), to=team.ids[right]), right, 6)
    check(team.recv(left, 6), left)
    request = team.isend((b"long" * 5000, [put(field(rank))]), right, 7)
    text, [handle] = team.recv(left, 7)
    request.wait()
    assert text == b"long" * 5000
    check(handle, left)
    for name in None, "again":
        own = moorings.Team(team.worker, team.ids, name=name)
        assert own.plan(rank, 1, np.s_[:]).run(np.array([rank], "i")).sum() == sum(range(size))
    with pytest.raises(moorings.Refused, match="could not send"):
        team.bcast(root=0)
    # Fortran can't read a dict. It gives up its own share, and not that of the rank that is late.
    if rank == 3:
        time.sleep(SETTLE_SECONDS)
    check(team.bcast({"sst": put(field(2))} if rank == 2 else None, 2)["sst"], 2)


def too_large(team):
    """With a lower limit than MPI's own. Each part alone would fit in a collective."""
    moorings.mpi.MOST_BYTES = 1_000_000
    part = team.put(field(rank)), bytes(400_000)
    for call in (
        lambda: team.send([part[0], bytes(1_000_000)], right),
        lambda: team.bcast([part[0], bytes(1_000_000)]),
        lambda: team.scatter([part] * size),
        lambda: team.gather(part),
        lambda: team.allgather(part),
    ):
        with pytest.raises(moorings.Refused, match="in one call|could not send its part"):
            call()
    assert team.allgather(bytes(900_000 if rank == 0 else 1))[0] == bytes(900_000)


def over_2_gib(team):
    try:
        assert len(team.bcast(bytes(2**31) if rank == 0 else None)) == 2**31
    except moorings.Refused as error:
        assert MPI.VERSION < 4 and ("`put` what is large" if rank == 0 else "send") in str(error)
    assert team.bcast(rank) == 0


with moorings.mpi.connect(comm, node) as team:
    globals()[scene](team)
    # Before the workers close, which would hide a leak.
    comm.Barrier()
    deadline = time.monotonic() + 15
    while team.worker.alive and team.worker.stats()["values"]:
        assert time.monotonic() < deadline, "a value has leaked"
        time.sleep(0.1)
    comm.Barrier()
print(f"rank {rank} passed\n", end="")
