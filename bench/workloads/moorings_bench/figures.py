"""Turns the record of a run into its figures."""

import math
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Iterable

from . import full, phases
from .frees import from_last_drops
from .options import FULL_LOADS
from .payload import KB, MB, size_name
from .plan import DIRECT, NEIGHBOUR, Wait
from .run import LARGE_VALUE, RECLAIM_LIMIT_S, SIZES, Record
from .stage import Stage
from .timing import summarise

HELD_SHARE = 0.99  # Of the offered rate.
SIZE_CLASSES = (10 * KB, 100 * KB, MB)


def figures(options: Namespace, stage: Stage, record: Record) -> dict:
    def survives(wait: Wait) -> bool:
        return all(
            w % stage.hosts not in stage.victims for w in (wait.exchange.producer, *wait.path)
        )

    players = [pair for machine in record.machines for pair in machine["players"]]
    exchanges = [wait for wait in record.exchanges if survives(wait)]
    found = {
        "workers": record.workers,
        "round_trip_ms": 1e3 * max(m["drift"]["round_trip_s"] for m in record.machines),
        "exchange_ms": _by_label(exchanges),
        "loaded_floor_ms": _by_label(record.loaded_floor),
        "idle_floor_ms": _by_label(record.idle_floor),
        "errors": sum((Counter(player["errors"]) for _, player in players), Counter()),
        **_handoffs(options, players, record.machines[0]["samples"]),
        **_resources(record.machines),
        **_where_the_time_goes(options, record),
        **_memory_back(options, record.machines),
        **_causes_of_waiting(stage, players, record.machines[0]["samples"]),
    }
    if options.workload in FULL_LOADS:
        found |= _puts_and_fetches(options, stage.hosts, players)
    if options.workload == "ensemble":
        if lost := sum(player["sent_less_received"] for _, player in players):
            found["errors"]["messages lost" if lost > 0 else "messages repeated"] = abs(lost)
    if record.handoff_waits_s:
        found["handoff_ms"] = {"send to recv": summarise(record.handoff_waits_s)}
    if options.workload == "steps":
        slowest: dict = defaultdict(float)
        for wait in exchanges:
            slowest[wait.exchange.start] = max(slowest[wait.exchange.start], wait.seconds)
        found["slowest_of_each_step_ms"] = [1e3 * seconds for seconds in slowest.values()]
        found["exchange_ms"]["slowest of a step"] = summarise(slowest.values())
    if options.workload == "bytes":
        done = sum(wait.exchange.size for wait in exchanges if wait.seconds < math.inf)
        found["put_bytes_per_s"] = done / options.duration
    if options.workload == "full":
        found |= full.figures(options, exchanges, found["cores"], record.machines[0]["samples"])
    if options.keep:
        rereads = sorted(tuple(reread) for _, player in players for reread in player["rereads"])
        found["reread_ms"] = _grouped((size_name(size), seconds) for size, seconds in rereads)
        stats = [sample["stats"] for sample in record.machines[0]["samples"]]
        found["kept_bytes"] = {name: [each[name] for each in stats] for name in SIZES}
    if options.fault:
        found["worst_surviving_wait_ms"] = summarise(wait.seconds for wait in exchanges)["max"]
    found["p99_by_tenth_of_run_ms"] = [
        summarise(w.seconds for w in exchanges if w.exchange.start * 10 // options.duration == i)[
            "p99"
        ]
        for i in range(10)
    ]
    return found


def _where_the_time_goes(options: Namespace, record: Record) -> dict:
    found = {}
    if options.workload == "counts":
        if direct := [it for it in record.passages if it.kind == DIRECT]:
            found["each direct exchange"] = phases.of_single_exchanges(direct)
    elif options.workload == "full":
        for kind in (DIRECT, full.LONG, full.HUGE):
            if passed := [it for it in record.passages if it.kind == kind]:
                found[f"each {kind} exchange"] = phases.of_single_exchanges(passed)
    elif neighbours := [it for it in record.passages if it.kind == NEIGHBOUR]:
        found["until hosts had ended"] = phases.of_steps(neighbours)
    return {"phases": found, "machine_time": phases.of_machines(record.machines)}


def _causes_of_waiting(stage: Stage, players: list, samples: list[dict]) -> dict:
    """Waits that these cause are counted like any other. This only says where to look."""
    late = [
        (seconds, index)
        for index, player in players
        for seconds in player.get("late_starts", ())
        if index % stage.hosts not in stage.victims
    ]
    seconds, worker = max(late, default=(0.0, None))
    return {
        "fullest_store": max(sample["fullest_store"] for sample in samples),
        "late_starts": {"count": len(late), "worst_ms": 1e3 * seconds, "worker": worker},
    }


def _grouped(pairs: Iterable[tuple[str, float]]) -> dict:
    groups = defaultdict(list)
    for label, seconds in pairs:
        groups[label].append(seconds)
    return {label: summarise(group) for label, group in groups.items()}


def _by_label(waits: list[Wait]) -> dict:
    ordered = sorted(waits, key=lambda wait: (wait.exchange.size, wait.exchange.kind))
    return _grouped((full.label(wait), wait.seconds) for wait in ordered)


def _handoffs(options: Namespace, players: list, samples: list[dict]) -> dict:
    marks = [player["marks"] for _, player in players]
    achieved = sum(end[0] - start[0] for start, end, *_ in marks) / options.duration
    first, last = samples[0]["stats"], samples[-1]["stats"]
    # A lost host takes its counters with it.
    counted = math.nan if options.fault else last["handoffs"] - first["handoffs"] or math.nan
    found = {
        "handoffs_per_s": achieved or counted / options.duration,
        "handoffs_per_s_by_nodes": counted / (samples[-1]["at_s"] - samples[0]["at_s"]),
        "handles_held": [sum(mark[i][1] for mark in marks) for i in (0, 1)],
        "handles_listed": [first["handles"], last["handles"]],
        "values": [first["values"], last["values"]],
        "bookkeeping_per_handoff": {
            what: (last[f"bookkeeping_{what}"] - first[f"bookkeeping_{what}"]) / counted
            for what in ("messages", "bytes")
        },
    }
    if options.workload in FULL_LOADS:
        found["offered_per_s"] = options.rate
        found["rate_held"] = achieved >= HELD_SHARE * options.rate
        found["worst_send_lateness_ms"] = 1e3 * max(player["lateness_s"] for _, player in players)
    return found


def _resources(machines: list[dict]) -> dict:
    node_cores, worker_cores, machine_cores = [], 0.0, 0.0
    for machine in machines:
        first, last = machine["samples"][0], machine["samples"][-1]
        seconds = last["at_s"] - first["at_s"]
        used = zip(first["node_cpu_s"], last["node_cpu_s"], strict=True)
        node_cores += [(after - before) / seconds for before, after in used]
        worker_cores += (last["worker_cpu_s"] - first["worker_cpu_s"]) / seconds
        machine_cores += (last["machine_cpu_s"] - first["machine_cpu_s"]) / seconds
    over_time = [
        {
            "at_s": round(samples[0]["at_s"], 1),
            "private_bytes": sum(sample["private_bytes"] for sample in samples),
            "shared_bytes": sum(sample["shared_bytes"] for sample in samples),
            "handles": samples[0]["stats"]["handles"],
            "values": samples[0]["stats"]["values"],
        }
        for samples in zip(*(machine["samples"] for machine in machines), strict=True)
    ]
    at_rest = sum(machine["private_bytes_at_rest"] for machine in machines)
    last = over_time[-1]
    return {
        "cores": {
            "each_node": sum(node_cores) / len(node_cores),
            "busiest_node": max(node_cores),
            "all_nodes": sum(node_cores),
            "all_workers": worker_cores,
            "all_programs": machine_cores,
        },
        "node_private_bytes_at_rest": at_rest,
        "node_bytes_per_handle": (last["private_bytes"] - at_rest) / (last["handles"] or math.nan),
        "memory_over_time": over_time,
    }


def _memory_back(options: Namespace, machines: list[dict]) -> dict:
    frees = from_last_drops(free for machine in machines for free in machine["frees"])
    # A silent host may delay the values that it could hold, so only the end counts after a fault.
    on_time = bool(options.fault) or all(seconds <= RECLAIM_LIMIT_S for _, seconds in frees)
    gate = merge_gates([machine["gate"] for machine in machines])
    return {
        "drop_to_free_ms": _grouped(
            (f"{'over' if size > LARGE_VALUE else 'up to'} {size_name(LARGE_VALUE)}", seconds)
            for size, seconds in frees
        ),
        "gate": gate | {"passed": gate["passed"] and on_time},
    }


def merge_gates(gates: list[dict]) -> dict:
    worst = {name: max(gate[name] for gate in gates) for name in gates[0]}
    return worst | {"passed": all(gate["passed"] for gate in gates)}


def _size_class(size: int) -> str:
    return "up to " + size_name(next(limit for limit in SIZE_CLASSES if size <= limit))


def _puts_and_fetches(options: Namespace, hosts: int, players: list) -> dict:
    """A fetch is remote if it is its host's first of a value that is not kept there."""
    puts = sorted(tuple(put) for _, player in players for put in player["puts"])
    fetches = sorted(
        (at_s, index % hosts, owner % hosts, offset, size, seconds)
        for index, player in players
        for offset, size, owner, at_s, seconds in player["fetches"]
    )
    seen, remote, count = set(), [], 0
    for at_s, host, owner_host, offset, size, seconds in fetches:
        if 0 <= at_s < options.duration:
            count += 1
            if host != owner_host and (host, offset, size) not in seen:
                remote.append((size, seconds))
        seen.add((host, offset, size))
    not_the_backup = (hosts - 2) / (hosts - 1)
    return {
        "puts_per_s": len(puts) / options.duration,
        "fetches_per_s": count / options.duration,
        "remote_fetches_per_s": not_the_backup * len(remote) / options.duration,
        "load_put_ms": _grouped((_size_class(size), s) for size, s in puts),
        "load_fetch_ms": _grouped((_size_class(size), s) for size, s in sorted(remote)),
    }
