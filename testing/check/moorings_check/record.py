"""The record: one file of JSON lines `[time, kind, ...]` for each process. history.py reads it."""

import json
import os
import time
import uuid
from dataclasses import asdict, dataclass, field
from math import inf
from pathlib import Path

SUSPENSION_S = 60

_encode = json.JSONEncoder(separators=(",", ":")).encode


@dataclass(frozen=True)
class Clock:
    """The monotonic clock, moved once to read as Unix time. Later jumps don't affect it.

    It stands still while the whole job is suspended, so that a suspension can excuse nothing.
    """

    name: str
    offset_s: float
    started: float
    suspensions: list[float] = field(default_factory=list)  # when each begins, in order

    def now(self) -> float:
        now = time.monotonic() + self.offset_s
        for start in self.suspensions:
            now = max(min(now, start), now - SUSPENSION_S)
        return now

    def seconds_until(self, moment: float) -> float:
        suspended_s = sum(SUSPENSION_S for start in self.suspensions if start < moment)
        return moment + suspended_s - time.monotonic() - self.offset_s

    def sleep_until(self, moment: float) -> None:
        time.sleep(max(0.0, self.seconds_until(moment)))

    @staticmethod
    def of(folder: Path) -> "Clock":
        """The folder's clock, which a command that is started again finds as it was left."""
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        path = folder / f"clock-{boot}.json"
        if not path.exists():
            earlier = [json.loads(p.read_text())["started"] for p in folder.glob("clock-*.json")]
            started = min(earlier, default=time.time())
            clock = Clock(uuid.uuid4().hex[:8], time.time() - time.monotonic(), started)
            path.write_text(json.dumps(asdict(clock)))
        return Clock(**json.loads(path.read_text()))


@dataclass
class Fault:
    """One thing that was done to the cluster. testing/check/README.md lists the kinds."""

    kind: str
    start: float
    end: float = inf
    hosts: list[int] = field(default_factory=list)
    others: list[int] | None = None  # the far side of a cut; None is every other host
    arbiter: bool = False  # whether a cut also parts `hosts` from the arbiter, or there is none
    at_leader: bool = False  # `hosts` is whichever leads the log when it begins
    with_rack: bool = False  # it hits the rest of that host's rack too
    in_turn: bool = False  # a restart, after whose ready line the next host may go at once
    one_way: str | None = None  # "out" loses only what `hosts` send, "in" only what they hear
    slot: int | None = None
    after_put: bool = False
    reset: bool = False  # whether a cut breaks connections, or only holds their bytes back
    slack_s: float = 0.0  # how far start and end may be from the truth
    recovered_at: float | None = None  # when `recover` was begun, whose `--accept` ended this

    def overlaps(self, start: float, end: float) -> bool:
        return self.start - self.slack_s <= end and start <= self.end + self.slack_s

    def separates(self, one: int, other: int) -> bool:
        return self.faces(one, other) or self.faces(other, one)

    def faces(self, near: int, far: int) -> bool:
        is_far = far not in self.hosts if self.others is None else far in self.others
        return near in self.hosts and is_far


class Log:
    """Unbuffered, so that a process that is killed has recorded all that it did."""

    def __init__(self, folder: Path, clock: Clock, host: int | None, slot: int | None = None):
        name = f"host{host}-slot{slot}-{uuid.uuid4().hex[:8]}.jsonl"
        self.descriptor = os.open(folder / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self.folder, self.now = folder, clock.now
        self("process", clock.name, host, slot)

    def __call__(self, kind: str, *details: object) -> None:
        os.write(self.descriptor, (_encode([self.stamp(), kind, *details]) + "\n").encode())

    def stamp(self) -> float:
        return round(self.now(), 4)

    def fault(self, fault: Fault) -> None:
        self("fault", asdict(fault))
