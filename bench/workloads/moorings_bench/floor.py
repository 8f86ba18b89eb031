"""The floor: a 1 MB exchange between plain processes, with nothing but a copy and TCP.

A lane is six processes on different hosts. The producer copies the bytes once, sends them to the
backup and waits for its answer. It then tells the consumer, directly or through three relays. The
consumer asks the producer for the bytes, reads them and checks them as a Moorings worker does.
"""

import mmap
import socket
import struct
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection

import numpy as np

from .crew import Crew
from .payload import MB, Payload, offsets
from .plan import DIRECT, RELAYED, Exchange
from .stage import Stage
from .timing import sleep_until, starts

LANES = 8
PRODUCER, BACKUP, RELAY_1, RELAY_2, RELAY_3, CONSUMER = ROLES = range(6)
# Whom each role connects to. The producer's line to the consumer carries the bytes as well.
CALLS = {
    PRODUCER: (BACKUP, RELAY_1, CONSUMER),
    RELAY_1: (RELAY_2,),
    RELAY_2: (RELAY_3,),
    RELAY_3: (CONSUMER,),
}
NOTE = struct.Struct("qq")  # An exchange's number and where its bytes start: the "handle".


class Floor:
    def __init__(self, stage: Stage, payload: Payload) -> None:
        self.stage = stage
        places = [(lane, role) for lane in range(LANES) for role in ROLES]
        here = [place for place in places if self._host(*place) in stage.local_hosts]
        self.crew = Crew(here, lambda place, parent: _play(place, stage.team.ip, payload, parent))
        addresses = stage.team.share(list(self.crew.hear().items()))
        self.crew.tell({tuple(place): tuple(at) for part in addresses for place, at in part})
        self.crew.hear()

    def _host(self, lane: int, role: int) -> int:
        """Lanes are spread over the hosts that no fault is aimed at."""
        hosts = [h for h in range(self.stage.hosts) if h not in self.stage.victims]
        return hosts[(lane * len(hosts) // LANES + role) % len(hosts)]

    def plan(self, rng: np.random.Generator, rate: float, begin: float, end: float) -> list:
        """`rate` direct exchanges a second and as many relayed ones, taking the lanes in turn."""
        moments = starts(rng, 2 * rate, begin, end)
        plan = []
        for i, (start, offset) in enumerate(zip(moments, offsets(rng, len(moments)), strict=True)):
            lane = i % LANES
            kind = RELAYED if i // LANES % 2 else DIRECT
            path = (self._host(lane, CONSUMER),)
            plan.append(Exchange(kind, start, MB, offset, self._host(lane, PRODUCER), (path,)))
        return plan

    def start(self, plan: list[Exchange], origin: float) -> None:
        self.crew.tell((plan, origin))

    def finishes(self) -> list:
        """When each exchange ended, as (number, consumer's host, seconds since the origin)."""
        heard = self.crew.hear().items()
        return [(n, self._host(*place), at) for place, ends in heard for n, at in ends]


def _play(place: tuple[int, int], ip: str, payload: Payload, parent: Connection) -> None:
    lane, role = place
    lines = _connect(lane, role, ip, parent)
    # On a page, as a fetched value is. Left to malloc, the floor moved by a third between builds.
    buffer = np.frombuffer(mmap.mmap(-1, MB, mmap.MAP_PRIVATE), np.uint8)
    buffer[:] = 1
    parent.send(None)
    while True:
        plan, origin = parent.recv()
        mine = list(enumerate(plan))[lane::LANES]
        ends = []
        for number, exchange in mine:
            if role == PRODUCER:
                sleep_until(origin + exchange.start)
                _produce(number, exchange, payload, buffer, lines)
            elif role == BACKUP:
                read_exactly(lines[PRODUCER], buffer)
                lines[PRODUCER].sendall(b"!")
            elif role == CONSUMER:
                _consume(RELAY_3 if exchange.kind == RELAYED else PRODUCER, payload, buffer, lines)
                ends.append((number, time.monotonic() - origin))
            elif exchange.kind == RELAYED:
                before = PRODUCER if role == RELAY_1 else role - 1
                lines[role + 1].sendall(read_exactly(lines[before], bytearray(NOTE.size)))
        parent.send(ends)


def _produce(number: int, exchange: Exchange, payload: Payload, buffer, lines: dict) -> None:
    buffer[:] = payload.array(exchange.offset, MB)
    lines[BACKUP].sendall(buffer)
    lines[BACKUP].recv(1)
    first = RELAY_1 if exchange.kind == RELAYED else CONSUMER
    lines[first].sendall(NOTE.pack(number, exchange.offset))
    lines[CONSUMER].recv(1)
    lines[CONSUMER].sendall(buffer)


def _consume(told_by: int, payload: Payload, buffer, lines: dict) -> None:
    _, offset = NOTE.unpack(read_exactly(lines[told_by], bytearray(NOTE.size)))
    lines[PRODUCER].sendall(b"?")
    payload.check(read_exactly(lines[PRODUCER], buffer), offset, MB)


def _connect(lane: int, role: int, ip: str, parent: Connection) -> dict[int, socket.socket]:
    lines = {}
    with listen(ip) as listener:
        parent.send(listener.getsockname())
        addresses = parent.recv()
        for other in CALLS.get(role, ()):
            lines[other] = dial(addresses[lane, other])
            lines[other].sendall(bytes([role]))
        for _ in range(sum(role in called for called in CALLS.values())):
            line = listener.accept()[0]
            lines[line.recv(1)[0]] = line
    return lines


def read_exactly(line: socket.socket, buffer):
    rest = memoryview(buffer)
    while rest:
        if not (count := line.recv_into(rest, 0, socket.MSG_WAITALL)):
            raise ConnectionError("the other end of a plain socket closed")
        rest = rest[count:]
    return buffer


def _open() -> socket.socket:
    """Where BBR is the default, it paces bursts and now and then stalls one. That is no floor."""
    line = socket.socket()
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return line


def listen(ip: str) -> socket.socket:
    listener = _open()
    listener.bind((ip, 0))
    listener.listen()
    return listener


def dial(address: Sequence) -> socket.socket:
    line = _open()
    line.connect(tuple(address))
    return line
