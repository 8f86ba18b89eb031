"""The machines of one run. They share data as JSON lines through rank 0, and compare clocks."""

import json
import socket
import time
from dataclasses import dataclass

JOIN_TIMEOUT_S = 120
CLOCK_PROBES = 25


class Failed(Exception):
    """The run can't go on. The message says why."""


@dataclass(frozen=True)
class Clock:
    """At the local time `at`, rank 0's clock was `offset` ahead, to within half of `round_trip`."""

    at: float
    offset: float
    round_trip: float


class _Line:
    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(None)
        self.connection = connection
        self.reader = connection.makefile("rb")

    def write(self, data) -> None:
        self.connection.sendall(json.dumps(data).encode() + b"\n")

    def read(self):
        if not (line := self.reader.readline()):
            raise ConnectionError("another machine of this run stopped; see its output")
        return json.loads(line)


class Team:
    """Every rank makes the same calls in the same order. A team of one uses no network."""

    def __init__(self, rank: int, size: int, coordinator: str) -> None:
        self.rank, self.size = rank, size
        self.ip = "127.0.0.1"  # Where the other ranks can reach this one.
        self._lines: dict[int, _Line] = {}
        if size > 1:
            host, _, port = coordinator.rpartition(":")
            (self._admit if rank == 0 else self._join)((host, int(port)))
            self.ip = next(iter(self._lines.values())).connection.getsockname()[0]

    def _admit(self, address: tuple[str, int]) -> None:
        with socket.create_server(address, backlog=self.size) as listener:
            listener.settimeout(JOIN_TIMEOUT_S)
            while len(self._lines) < self.size - 1:
                try:
                    line = _Line(listener.accept()[0])
                except TimeoutError:
                    missing = sorted(set(range(1, self.size)) - set(self._lines))
                    raise Failed(f"ranks {missing} never joined") from None
                self._lines[line.read()] = line

    def _join(self, address: tuple[str, int]) -> None:
        deadline = time.monotonic() + JOIN_TIMEOUT_S
        while not self._lines:
            try:
                self._lines[0] = _Line(socket.create_connection(address, JOIN_TIMEOUT_S))
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise Failed(f"rank 0 is not listening on {address}") from None
                time.sleep(0.2)
        self._lines[0].write(self.rank)

    def forget(self, rank: int) -> None:
        """Carries on without a machine that is about to be lost."""
        self._lines.pop(rank, None)

    def gather(self, data) -> list:
        """Rank 0 gets each rank's data, with None for a forgotten rank. The others get []."""
        if self.rank != 0:
            self._lines[0].write(data)
            return []
        lines = map(self._lines.get, range(1, self.size))
        return [data] + [line and line.read() for line in lines]

    def broadcast(self, data):
        """Everyone gets rank 0's data."""
        if self.rank != 0:
            return self._lines[0].read()
        for line in self._lines.values():
            line.write(data)
        return data

    def share(self, data) -> list:
        """Everyone gets each rank's data. Nobody returns until all have called."""
        return self.broadcast(self.gather(data))

    def compare_clocks(self) -> Clock:
        """Rank 0 serves one rank at a time, and each keeps its probe with the shortest trip."""
        if self.rank == 0:
            for line in self._lines.values():
                line.write(None)
                for _ in range(CLOCK_PROBES):
                    line.read()
                    line.write(time.monotonic())
            return Clock(time.monotonic(), 0.0, 0.0)
        line, probes = self._lines[0], []
        line.read()
        for _ in range(CLOCK_PROBES):
            asked = time.monotonic()
            line.write(None)
            theirs = line.read()
            trip = time.monotonic() - asked
            probes.append(Clock(asked, theirs - (asked + trip / 2), trip))
        return min(probes, key=lambda probe: probe.round_trip)

    def agree_on_start(self, delay_s: float) -> tuple[float, Clock]:
        """The same moment on every machine, each by its own clock."""
        clock = self.compare_clocks()
        return self.broadcast(time.monotonic() + delay_s) - clock.offset, clock

    def drift_since(self, before: Clock, origin: float) -> dict:
        """How to turn seconds since `origin` here into rank 0's: add `shift + slope * seconds`."""
        after = self.compare_clocks()
        slope = (after.offset - before.offset) / (after.at - before.at)
        return {
            "shift": slope * (origin - before.at),
            "slope": slope,
            "round_trip_s": max(before.round_trip, after.round_trip),
        }
