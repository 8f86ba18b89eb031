"""The shape of a run, and its faults, all drawn from the seed before it starts."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

from .record import Fault

FINISH_S = 10  # after the load stops, for what is under way to arrive
IDLE_S = 30  # then, for memory to come back and the nodes to fall idle
HEIRLOOM_S = 0.3  # more, for each that a worker must first use
WARM_UP_S = 8
FILL_S = 3  # so short that a full host excuses no error and no wait
FILL_EVERY_S = 10
SLOW_DISK_S = 3  # for each read, write or freeing
STAGGER_S = 10  # the most by which one series of episodes starts after another


@dataclass
class Plan:
    seed: int
    hosts: int
    workers: int
    puts_per_s: float
    handoffs_per_s: float
    handles: int  # held by the crowd
    forwards_per_s: float  # the crowd's handoffs
    begin: float
    stop: float
    copies: int = 2
    voters: int | None = None  # of the hosts; None is one arbiter
    aimed: float = 0  # the share of puts that name their consumers
    fused: float = 0  # the share of exchanges that send the future of their put
    fills: bool = False
    spill_directory: Path | None = None
    name_calls_per_s: float = 0  # about published names
    broadcasts_per_s: float = 0
    heirlooms: int = 0  # open tickets, and as many names, for each worker
    probes: bool = False
    racks: int = 0
    faults: list[Fault] = field(default_factory=list)

    @property
    def end(self) -> float:
        return self.stop + FINISH_S + HEIRLOOM_S * self.heirlooms + IDLE_S

    def postpone(self, seconds: float) -> None:
        self.begin += seconds
        self.stop += seconds
        for fault in self.faults:
            fault.start += seconds
            fault.end += seconds

    def slots_on(self, host: int) -> range:
        return range(host, self.workers, self.hosts)

    def hit_with(self, fault: Fault, host: int) -> list[int]:
        return list(range(host % self.racks, self.hosts, self.racks)) if fault.with_rack else [host]

    def rack_of_each(self) -> list[int]:
        return [host % self.racks for host in range(self.hosts)]

    def fills_of(self, host: int) -> list[float]:
        """When it is to have no room. The hosts take turns."""
        turns = range(WARM_UP_S, int(self.stop - self.begin) - FILL_EVERY_S, FILL_EVERY_S)
        starts = [self.begin + at for at in turns[host :: self.hosts] if self.fills]
        # A disk matters only while memory is short.
        for fault in (f for f in self.faults if f.kind.startswith("disk-") and host in f.hosts):
            is_damage = fault.kind == "disk-damage"
            starts += [fault.start - FILL_S - 1] if is_damage else [fault.start, fault.start + 8]
        return sorted(starts)

    def is_under(self, kind: str, host: int, at: float) -> bool:
        return any(f.kind == kind and host in f.hosts and f.overlaps(at, at) for f in self.faults)

    def neighbours(self, slot: int) -> set[int]:
        """A dozen or so slots, one step of them on the same host. The relation is mutual."""
        steps = random.Random(self.seed).sample(range(1, self.workers), min(5, self.workers - 1))
        around = {
            (slot + way * step) % self.workers
            for step in [1, self.hosts, *steps]
            for way in (1, -1)
        }
        return around - {slot}


@dataclass(frozen=True)
class Episode:
    """Faults of one or two hosts, timed from 0. It lasts until the cluster owes a full recovery."""

    lasts_s: float
    faults: Callable[[int, int, list[int]], list[Fault]]
    needs: str = ""


def _isolate(seconds: float, host: int) -> list[Fault]:
    return [Fault("cut", 0, seconds, [host], arbiter=True)]


def _at_leader(kind: str, start: float, end: float) -> Fault:
    return Fault(kind, start, end, at_leader=True)


def part(start: float, end: float, one: int, other: int, everyone: list[int]) -> list[Fault]:
    """Leaves two hosts with no third that reaches both. Any other pair has at least a detour."""
    rest = [host for host in everyone if host not in (one, other)]
    return [
        Fault("cut", start, end, [one], [other]),
        Fault("cut-direct", start, end, [one], rest[::2]),
        Fault("cut-direct", start, end, [other], rest[1::2]),
    ]


EPISODES = {
    "restart": Episode(26, lambda a, b, _: [Fault("kill-node", 0, 6, [a], after_put=True)]),
    "lose-in-turn": Episode(
        80,
        lambda a, b, _: [
            Fault("kill-node", 0, 60, [a], after_put=True),
            Fault("kill-node", 53, 60, [b], after_put=True),
        ],
    ),
    "lose-two": Episode(57, lambda a, b, _: [Fault("kill-node", 0, 40, [h]) for h in (a, b)]),
    # A drained host has no copy that matters, so a second host may go at the same moment.
    "drain": Episode(
        34,
        lambda a, b, _: [
            Fault("drain", 0, 14, [a]),
            Fault("stop-node", 8, 14, [a]),
            Fault("kill-node", 8, 14, [b]),
        ],
    ),
    "pause-host-29": Episode(46, lambda a, b, _: [Fault("pause-host", 0, 29, [a])]),
    "pause-host-33": Episode(50, lambda a, b, _: [Fault("pause-host", 0, 33, [a])]),
    "isolate": Episode(29, lambda a, b, _: _isolate(12, a), "proxies"),
    "isolate-long": Episode(57, lambda a, b, _: _isolate(40, a), "proxies"),
    "isolate-two": Episode(69, lambda a, b, _: _isolate(38, a) + _isolate(52, b), "proxies"),
    "one-way": Episode(
        29,
        lambda a, b, _: [Fault("cut", 0, 12, [a], one_way="out" if a < b else "in")],
        "proxies",
    ),
    "partial": Episode(32, lambda a, b, everyone: part(0, 15, a, b, everyone), "proxies"),
    "corrupt": Episode(27, lambda a, b, _: [Fault("corrupt", 0, 10, [a])], "proxies"),
    "arbiter-outage": Episode(
        66, lambda a, b, everyone: [Fault("cut-arbiter", 0, 60, everyone)], "arbiter"
    ),
    "arbiter-for-one": Episode(
        46,
        lambda a, b, everyone: [Fault("cut-arbiter", 0, 40, [h for h in everyone if h != a])],
        "arbiter",
    ),
    # Neither is expelled or restarted before the second dies, so only an early repair helps.
    "lose-two-apart": Episode(
        37, lambda a, b, _: [Fault("kill-node", 0, 20, [a]), Fault("kill-node", 10, 20, [b])]
    ),
    # Both keep their leases, so no expulsion ever settles it.
    "partial-long": Episode(62, lambda a, b, everyone: part(0, 45, a, b, everyone), "proxies"),
    "detour": Episode(
        42, lambda a, b, _: [Fault("cut-direct", 0, 40, [a], [b], reset=a < b)], "proxies"
    ),
    "detour-one-way": Episode(
        22, lambda a, b, _: [Fault("cut-direct", 0, 20, [a], [b], one_way="out")], "proxies"
    ),
    "disk-full": Episode(20, lambda a, b, _: [Fault("disk-full", 0, 15, [a])], "disks"),
    "disk-slow": Episode(20, lambda a, b, _: [Fault("disk-slow", 0, 15, [a])], "disks"),
    # Damage lies hidden until it is read, so it is always the same host's, and never a last copy.
    "disk-damage": Episode(12, lambda a, b, _: [Fault("disk-damage", 4, 4, [0])], "disks"),
    # It still reaches the arbiter, and what it held must be freed before the cut heals.
    "stranded": Episode(72, lambda a, b, _: [Fault("cut", 0, 55, [a])], "proxies"),
    # The check's clock stands still meanwhile, so this is short.
    "suspend": Episode(20, lambda a, b, everyone: [Fault("suspend", 0, 0.2, everyone)]),
    "slow": Episode(40, lambda a, b, _: [Fault("slow", 0, 30, [a])], "proxies"),
    # The slow host may be a repair's source, or its newcomer.
    "slow-and-lose": Episode(
        40, lambda a, b, _: [Fault("slow", 0, 34, [a]), Fault("kill-node", 8, 20, [b])], "proxies"
    ),
    # A put that did not wait for its backup has sent little of it by the time of the kill.
    "slow-and-restart": Episode(
        26,
        lambda a, b, _: [Fault("slow", 0, 5, [a]), Fault("kill-node", 1, 7, [a], after_put=True)],
        "proxies",
    ),
    "starve": Episode(40, lambda a, b, _: [Fault("starve", 0, 30, [a])]),
    "lossy": Episode(40, lambda a, b, _: [Fault("lossy", 0, 30, [a])], "proxies"),
    "pause-arbiter": Episode(
        46, lambda a, b, everyone: [Fault("pause-arbiter", 0, 40, everyone)], "arbiter"
    ),
    "kill-leader": Episode(26, lambda *_: [_at_leader("kill-node", 0, 6)], "voters"),
    # The second is the first one's successor.
    "kill-leaders": Episode(
        37, lambda *_: [_at_leader("kill-node", start, 20) for start in (0, 10)], "voters"
    ),
    "pause-leader-29": Episode(46, lambda *_: [_at_leader("pause-host", 0, 29)], "voters"),
    "pause-leader-33": Episode(50, lambda *_: [_at_leader("pause-host", 0, 33)], "voters"),
    "isolate-leader": Episode(29, lambda *_: [_at_leader("cut", 0, 12)], "voters"),
    "isolate-leader-long": Episode(57, lambda *_: [_at_leader("cut", 0, 40)], "voters"),
}


def _pause_in_elections(seconds: float) -> Episode:
    """The last election falls just before the host's 30 s are up."""

    def faults(host: int, *_: object) -> list[Fault]:
        elections = [_at_leader("pause-host", start, start + 3) for start in (6, 16)]
        return [
            Fault("pause-host", 0, seconds, [host]),
            *elections,
            _at_leader("kill-node", 27, 45),
        ]

    return Episode(65, faults, "voters")


# These run only when they are named, as the audit's pass `log` does.
SCENES = {
    "stop-each": Episode(80, lambda a, b, everyone: [Fault("stop-each", 0, 60, everyone)]),
    "kill-each": Episode(80, lambda a, b, everyone: [Fault("kill-each", 0, 60, everyone)]),
    "lose-rack": Episode(
        60, lambda a, b, _: [Fault("kill-node", 0, 40, [a], with_rack=True)], "racks"
    ),
    "isolate-rack": Episode(
        60, lambda a, b, _: [Fault("cut", 0, 40, [a], arbiter=True, with_rack=True)], "racks"
    ),
    "pause-host-30": Episode(47, lambda a, b, _: [Fault("pause-host", 0, 30.2, [a])]),
    "elections-29": _pause_in_elections(29),
    "elections-30": _pause_in_elections(30.2),
    "elections-42": _pause_in_elections(42),
    # The operator recovers 40 s before the end: while the leases last, or after they have run out.
    "lose-voters": Episode(75, lambda *_: [_at_leader("lose-voters", 0, 50)], "voters"),
    "lose-voters-long": Episode(105, lambda *_: [_at_leader("lose-voters", 0, 80)], "voters"),
}
EPISODES |= SCENES

# For each: the kind of fault, how long it lasts, and the share of the workers that it hits.
WORKER_FAULTS = {
    "crash": ("kill-worker", 0, 0.05),
    "leave": ("leave", 0, 0.02),
    "pause-29": ("pause-worker", 29, 0.01),
    "pause-33": ("pause-worker", 33, 0.01),
    "busy": ("busy-worker", 130, 0.005),
}
NAMES = [*WORKER_FAULTS, "join", "delay", *EPISODES]


def needs(name: str) -> str:
    return EPISODES[name].needs if name in EPISODES else "proxies" if name == "delay" else ""


def draw_faults(plan: Plan, names: list[str], series: int = 1) -> None:
    """In one series, no episode can excuse what another exposes. In several, they overlap."""
    rng = random.Random(plan.seed)
    episodes = [name for name in names if name in EPISODES]
    if "join" in names:
        plan.faults.append(Fault("absent", -inf, plan.begin + WARM_UP_S - 3, [plan.hosts - 1]))
    if series == 1:
        _draw_rounds(plan, rng, episodes)
    else:
        episodes = [name for name in episodes if not _needs_every_host(name)]
        for first in range(series):
            _draw_series(plan, rng, episodes, list(range(first, plan.hosts, series)))
    if "delay" in names:
        for start in range(int(plan.begin) + 2, int(plan.stop) - 6, 10):
            plan.faults.append(Fault("delay", start, start + 6, [rng.randrange(plan.hosts)]))
    for name, (kind, seconds, share) in WORKER_FAULTS.items():
        if name in names:
            for _ in range(max(1 if seconds else 2, round(share * plan.workers))):
                _draw_worker_fault(plan, rng, kind, seconds)


def _needs_every_host(name: str) -> bool:
    return name in ("suspend", "pause-arbiter", *SCENES) or needs(name) == "voters"


def _draw_rounds(plan: Plan, rng: random.Random, names: list[str]) -> None:
    """Each episode once, in a shuffled order, and then each again."""
    start = plan.begin + WARM_UP_S
    while any(start + EPISODES[name].lasts_s <= plan.stop for name in names):
        for name in rng.sample(names, len(names)):
            if start + EPISODES[name].lasts_s <= plan.stop:
                start = _draw_episode(plan, rng, name, start, list(range(plan.hosts)))


def _draw_series(plan: Plan, rng: random.Random, names: list[str], hosts: list[int]) -> None:
    """Episodes of these hosts alone, each picked at random."""
    start = plan.begin + WARM_UP_S + rng.uniform(0, STAGGER_S)
    while fitting := [name for name in names if start + EPISODES[name].lasts_s <= plan.stop]:
        start = _draw_episode(plan, rng, rng.choice(fitting), start, hosts)


def _draw_episode(
    plan: Plan, rng: random.Random, name: str, start: float, hosts: list[int]
) -> float:
    """Returns when it is over."""
    one, other = rng.sample(hosts, 2)
    for fault in EPISODES[name].faults(one, other, list(range(plan.hosts))):
        fault.start += start
        fault.end += start
        if fault.with_rack:
            fault.hosts, fault.at_leader = plan.hit_with(fault, one), bool(plan.voters)
        if fault.kind == "cut":
            fault.reset = rng.random() < 0.5
            # With no arbiter, a host that is cut off from the others has lost the log too.
            fault.arbiter |= bool(plan.voters) and fault.others is None and not fault.one_way
        plan.faults.append(fault)
    return start + EPISODES[name].lasts_s


def _draw_worker_fault(plan: Plan, rng: random.Random, kind: str, seconds: float) -> None:
    """Picks a worker whose host is well meanwhile, so that nothing else explains its fate."""
    first = plan.begin + WARM_UP_S
    last = plan.stop - 20
    seconds = min(seconds, max(35, (last - first) / 2))
    for _ in range(1000 if first + seconds < last else 0):
        slot, start = rng.randrange(plan.workers), rng.uniform(first, last - seconds)
        host = slot % plan.hosts
        clashes = (
            fault.slot == slot
            or fault.slot is None
            and fault.kind not in ("delay", "cut-arbiter", "pause-arbiter", "cut-direct")
            and host in fault.hosts
            and fault.overlaps(start - 6, start + seconds + 3)
            for fault in plan.faults
        )
        if not any(clashes):
            plan.faults.append(Fault(kind, start, start + seconds, [host], slot=slot))
            return
