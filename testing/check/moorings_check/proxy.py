"""The network in front of one node: it cuts, delays, slows, loses and corrupts, without root."""

import asyncio
import random
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import cast

from . import loss
from .aims import Aims
from .plan import Plan
from .record import Clock, Fault, Log

LISTEN_PORT, PROXY_PORT = 7001, 7000
DELAY_S = 0.15
SLOW_BYTES_PER_S = 12.5e6
SLOW_QUEUE_BYTES = 256 << 10
LOST_SHARE = 0.05
CORRUPT_EVERY_S = 0.1
QUEUE_LIMIT_BYTES = 16 << 20
ARBITER = -1  # in place of a host's number
AIM_POLL_S = 0.005
KINDS = ("cut", "cut-direct", "cut-arbiter", "delay", "corrupt", "slow", "lossy")


def blocks(fault: Fault, source: int, target: int) -> bool:
    if ARBITER in (source, target):
        return (fault.arbiter or fault.kind == "cut-arbiter") and max(source, target) in fault.hosts
    outward = fault.one_way != "in" and fault.faces(source, target)
    inward = fault.one_way != "out" and fault.faces(target, source)
    return fault.kind in ("cut", "cut-direct") and (outward or inward)


class End(asyncio.Protocol):
    """One side of a proxied connection. What it reads goes from `source` to `target`."""

    def __init__(self, proxy: "Proxy", source: int, target: int):
        self.proxy, self.source, self.target = proxy, source, target
        self.transport: asyncio.Transport | None = None
        self.other: End | None = None
        self.queue: deque[tuple[float, bytes | None]] = deque()  # None is the end of the stream
        self.queued_bytes = 0
        self.full = self.lossy = False
        self.timer: asyncio.TimerHandle | None = None
        self.weather()

    def weather(self) -> None:
        faults = self.proxy.active
        cuts = [fault for fault in faults if blocks(fault, self.source, self.target)]
        ends = {self.source, self.target}
        kinds = {f.kind for f in faults if ends & set(f.hosts) and ARBITER not in ends}
        self.blocked, self.doomed = bool(cuts), any(fault.reset for fault in cuts)
        self.delay_s = DELAY_S if "delay" in kinds else 0
        self.corrupting, self.slow = "corrupt" in kinds, "slow" in kinds
        if self.transport and not self.transport.is_closing() and self.lossy != ("lossy" in kinds):
            self.lossy, stream = not self.lossy, self.transport.get_extra_info("socket")
            if self.lossy:
                loss.begin(stream, LOST_SHARE)
            elif loss.end(stream):
                self.proxy.log("lost-packets")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.proxy.ends.add(self)
        self.weather()

    def data_received(self, data: bytes) -> None:
        if self.corrupting:
            data = self.proxy.corrupt(data)
        self.queued_bytes += len(data)
        due = self.proxy.clock.now() + self.delay_s if self.delay_s else 0
        if self.slow:
            due = self.proxy.take_turn(self.source, self.target, len(data)) + self.delay_s
        self.queue.append((due, data))
        self.forward()

    def connection_lost(self, error: Exception | None) -> None:
        self.queue.append((0, None))
        self.forward()

    def pause_writing(self) -> None:
        self.full = True

    def resume_writing(self) -> None:
        self.full = False
        if self.other:
            self.other.forward()

    def forward(self) -> None:
        other = self.other
        while self.queue and other and other.transport and not (self.blocked or other.full):
            due, data = self.queue[0]
            if due and (wait_s := due - self.proxy.clock.now()) > 0:
                self.timer = self.timer or self.proxy.loop.call_later(wait_s, self.wake)
                break
            self.queue.popleft()
            if data is None:
                other.transport.close()
                self.proxy.ends.discard(self)
            else:
                self.queued_bytes -= len(data)
                if not other.transport.is_closing():
                    other.transport.write(data)
        limit_bytes = SLOW_QUEUE_BYTES if self.slow else QUEUE_LIMIT_BYTES
        if self.transport and self.queued_bytes > limit_bytes:
            self.transport.pause_reading()
        elif self.transport:
            self.transport.resume_reading()

    def wake(self) -> None:
        self.timer = None
        self.forward()

    def abort(self) -> None:
        for end in (self, self.other):
            if end and end.transport:
                end.queue.clear()
                end.transport.abort()
                self.proxy.ends.discard(end)


class Accepted(End):
    def __init__(self, proxy: "Proxy", destination: tuple[str, int]):
        super().__init__(proxy, proxy.host, proxy.host)
        self.destination = destination

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        caller = transport.get_extra_info("peername")[0]
        self.source = self.proxy.hosts_at.get(caller, 0)  # or else it is the check's own knock
        super().connection_made(transport)
        self.task = self.proxy.loop.create_task(self.connect(caller))

    async def connect(self, caller: str) -> None:
        other = End(self.proxy, self.target, self.source)
        other.other = self
        try:
            await self.proxy.loop.create_connection(
                lambda: other, *self.destination, local_addr=(caller, 0)
            )
        except OSError:
            self.abort()
            return
        self.other = other
        other.weather()
        self.forward()


class Proxy:
    def __init__(self, plan: Plan, host: int, clock: Clock, log: Log):
        self.plan, self.host, self.clock, self.log = plan, host, clock, log
        self.rng = random.Random(f"{plan.seed} proxy {host}")
        self.ends: set[End] = set()
        self.active: list[Fault] = []
        self.corrupted_at = 0.0
        self.busy_until: dict[tuple[int, int], float] = {}
        self.loop = asyncio.new_event_loop()

    def take_turn(self, source: int, target: int, nbytes: int) -> float:
        """When these bytes have crossed a slow link, which this proxy's connections share."""
        begins = max(self.clock.now(), self.busy_until.get((source, target), 0))
        self.busy_until[source, target] = begins + nbytes / SLOW_BYTES_PER_S
        return self.busy_until[source, target]

    def corrupt(self, data: bytes) -> bytes:
        """Flips one bit now and then, far more readily in bulk data than in small messages."""
        now = self.clock.now()
        if now < self.corrupted_at + (CORRUPT_EVERY_S if len(data) > 4096 else 5 * CORRUPT_EVERY_S):
            return data
        self.corrupted_at = now
        self.log("corrupted", len(data))
        changed = bytearray(data)
        changed[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
        return bytes(changed)

    def change(self, fault: Fault, begins: bool) -> None:
        self.active = [f for f in self.active if f is not fault] + [fault] * begins
        for end in list(self.ends):
            was_doomed = end.doomed
            end.weather()
            if was_doomed and not end.blocked:
                end.abort()
            else:
                end.forward()

    def begin(self, fault: Fault, leader: Callable[[], int | None]) -> None:
        if fault.at_leader:
            if (host := leader()) is None:
                self.loop.call_later(AIM_POLL_S, self.begin, fault, leader)
                return
            fault.hosts = self.plan.hit_with(fault, host)
        self.change(fault, True)
        self.loop.call_later(self.clock.seconds_until(fault.end), self.change, fault, False)

    async def serve(self, ip: str, aims: Aims) -> None:
        node = (ip, LISTEN_PORT)
        await self.loop.create_server(lambda: Accepted(self, node), ip, PROXY_PORT, backlog=1024)
        for fault in self.plan.faults:
            if fault.kind in KINDS:
                wait_s = self.clock.seconds_until(fault.start)
                self.loop.call_later(wait_s, self.begin, fault, partial(aims.host_of, fault))
        await asyncio.Event().wait()

    def run(self, ips: dict[int, str], aims: Aims) -> None:
        self.hosts_at = {ip: host for host, ip in ips.items()}
        self.loop.run_until_complete(self.serve(ips[self.host], aims))
