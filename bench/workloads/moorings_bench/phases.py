"""Where the time of an exchange goes: its phases, what the machines did, and who was last."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from .plan import Exchange, common_time
from .stage import MACHINE_STATES

PHASES = ("start", "put", "handoff", "fetch", "check")
SHARES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "last": 1.0}


class Passage(NamedTuple):
    """One exchange, as far as one consumer."""

    kind: str
    start: float
    producer_host: int
    consumer_host: int
    ends: list[float]  # Of each phase, in seconds since the scheduled start.


def passages(plan: list[Exchange], players: list, drifts: list[dict]) -> list[Passage]:
    """Matches the producers' and the consumers' stamps, for the timed exchanges that ended."""

    def stamps(key: str) -> Iterator[tuple[int, int, list[float]]]:
        for index, player in players:
            for number, *times in player.get(key, ()):
                yield number, index, [common_time(drifts, index, at) for at in times]

    produced = {number: times for number, _, times in stamps("produced")}
    found = []
    for number, consumer, times in stamps("consumed"):
        if (it := plan[number]).start >= 0 and number in produced:
            start = common_time(drifts, it.producer, it.start)
            hosts = it.producer % len(drifts), consumer % len(drifts)
            ends = [at - start for at in produced[number] + times]
            found.append(Passage(it.kind, it.start, *hosts, ends))
    return found


def _spread(seconds: np.ndarray) -> dict[str, float]:
    return {name: 1e3 * float(np.quantile(seconds, share)) for name, share in SHARES.items()}


def of_single_exchanges(passed: list[Passage]) -> dict:
    """Each phase's length, and its mean among the quickest 90%, the rest, and the slowest 1%."""
    passed = sorted(passed, key=lambda it: it.ends[-1])
    lengths = np.diff([it.ends for it in passed], prepend=0)
    lengths = np.column_stack([lengths, lengths.sum(axis=1)])
    tail, last = math.ceil(len(passed) / 10), math.ceil(len(passed) / 100)
    parts = {"up to p90": slice(-tail), "beyond": slice(-tail, None)}
    parts["last 1%"] = slice(-last, None)
    hosts = Counter(host for it in passed[-tail:] for host in (it.producer_host, it.consumer_host))
    return {
        "ms": {
            phase: _spread(each)
            | {name: 1e3 * float(each[part].mean()) for name, part in parts.items() if tail > 1}
            for phase, each in zip((*PHASES, "all"), lengths.T, strict=True)
        },
        "share_of_tail_by_host": {host: n / tail for host, n in hosts.most_common(4)},
    }


def of_steps(passed: list[Passage]) -> dict:
    """When so many of the hosts had ended each phase for all their ranks, in the median step."""
    ended: dict = defaultdict(lambda: np.zeros(len(PHASES)))
    for it in passed:
        for host, part in ((it.producer_host, slice(2)), (it.consumer_host, slice(2, None))):
            ends = ended[it.start, host]
            ends[part] = np.maximum(ends[part], it.ends[part])
    by_step: dict[float, dict] = defaultdict(dict)
    for (start, host), ends in ended.items():
        by_step[start][host] = ends
    steps = [np.array(list(hosts.values())) for hosts in by_step.values()]
    last = Counter(max(hosts, key=lambda host: hosts[host][-1]) for hosts in by_step.values())
    return {
        "ms": {
            phase: {
                name: float(np.median([_spread(step[:, column])[name] for step in steps]))
                for name in ("p50", "p90", "last")
            }
            for column, phase in enumerate(PHASES)
        },
        "share_of_tail_by_host": {host: n / len(steps) for host, n in last.most_common(4)},
    }


def of_machines(machines: list[dict]) -> dict:
    """Shares of the machines' time, and how many threads were waiting for a core, on average."""
    gains = [
        {key: np.subtract(last[key], first[key]) for key in ("machine_s", "queued_s", "at_s")}
        for first, *_, last in (machine["samples"] for machine in machines)
    ]
    spent = sum(gain["machine_s"] for gain in gains)
    queued = sum(gain["queued_s"] / gain["at_s"] for gain in gains)
    idle = MACHINE_STATES.index("idle")
    return {
        "shares": dict(zip(MACHINE_STATES, (spent / np.sum(spent)).tolist(), strict=True)),
        "queued_threads": dict(zip(("nodes", "workers"), np.ravel(queued).tolist(), strict=True)),
        "busy_share_of_each": [
            round(float(1 - gain["machine_s"][idle] / gain["machine_s"].sum()), 3) for gain in gains
        ],
    }


def lines(result: dict) -> Iterator[str]:
    for kind, found in result.get("phases", {}).items():
        columns = list(found["ms"][PHASES[0]])
        yield f"\n{'ms, ' + kind:28}" + "".join(f"{name:>10}" for name in columns)
        for phase, row in found["ms"].items():
            yield f"{phase:28}" + "".join(f"{row[name]:10.2f}" for name in columns)
        hosts = found["share_of_tail_by_host"].items()
        yield "hosts in the tail: " + ", ".join(f"{host} in {share:.0%}" for host, share in hosts)
    if machines := result.get("machine_time"):
        shares = ", ".join(f"{name} {share:.1%}" for name, share in machines["shares"].items())
        queued = "{nodes:.1f} nodes' loops, {workers:.1f} workers".format(
            **machines["queued_threads"]
        )
        yield f"\nmachines: {shares}\nthreads waiting for a core: {queued}"
