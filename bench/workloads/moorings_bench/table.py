"""The figures as text. The last line sums the run up."""

import math
from collections.abc import Iterator

from . import phases
from .payload import MB
from .timing import PERCENTILES

_WAITS = {
    "exchange_ms": "exchange",
    "lost_ms": "lost in a step",
    "handoff_ms": "any handoff",
    "loaded_floor_ms": "floor, loaded",
    "idle_floor_ms": "floor, idle",
    "load_put_ms": "load's puts",
    "load_fetch_ms": "load's remote fetches",
    "reread_ms": "fetched again",
    "drop_to_free_ms": "last drop to free",
}


def heading(result: dict) -> str:
    machines, options = result["machines"], result["options"]
    first = machines[0]
    link = f"round trip up to {result['round_trip_ms']:.2f} ms" if len(machines) > 1 else "loopback"
    kind = "native" if options["native"] else "Python"
    kind += ", aiming" if options.get("aimed") else ""
    kind += ", fused" if options.get("fused") else ""
    return (
        f"{options['workload']}: {result['workers']} {kind} workers on {result['hosts']} hosts, "
        f"seed {options['seed']}\n{len(machines)} x {first['cores']} cores ({first['cpu']}), "
        f"{first['memory_gb']} GB, Linux {first['kernel']}, {link}\n"
    )


def gate_line(gate: dict) -> str:
    return (
        f"{'passed' if gate['passed'] else 'MISSED'}: after {gate['after_s']:.1f} s, "
        f"{gate['values_left']} values left and {gate['largest_store_bytes'] / MB:.0f} MB "
        "in the largest store"
    )


def errors_line(errors: dict) -> str:
    return ", ".join(f"{count} {name}" for name, count in errors.items()) or "none"


def wait_rows(result: dict) -> Iterator[str]:
    yield f"{'ms':38}{'count':>8}{'failed':>7}" + "".join(f"{name:>10}" for name in PERCENTILES)
    for key, title in _WAITS.items():
        for label, row in result.get(key, {}).items():
            cells = "".join(f"{row[name]:10.2f}" for name in PERCENTILES)
            yield f"{title + ': ' + label:38}{row['count']:8}{row['unfinished']:7}{cells}"


def _facts(r: dict) -> Iterator[tuple[str, str]]:
    cores, bookkeeping = r["cores"], r["bookkeeping_per_handoff"]
    yield "p99 by tenth of the run", " ".join(f"{ms:.1f}" for ms in r["p99_by_tenth_of_run_ms"])
    rate = f"{r['handoffs_per_s']:,.0f}"
    if "offered_per_s" in r:
        rate += f" of {r['offered_per_s']:,.0f} offered"
        rate += f", at worst {r['worst_send_lateness_ms']:.0f} ms late"
    yield "handoffs/s", f"{rate} (the nodes counted {r['handoffs_per_s_by_nodes']:,.0f})"
    if "puts_per_s" in r:
        yield "puts/s", f"{r['puts_per_s']:.0f}"
        yield (
            "fetches/s",
            f"{r['fetches_per_s']:.0f}, of them {r['remote_fetches_per_s']:.0f} remote",
        )
        yield "handles held", "{:,} at the start, {:,} at the end".format(*r["handles_held"])
        yield "node memory a handle", f"{r['node_bytes_per_handle']:.0f} bytes"
    if "put_bytes_per_s" in r:
        yield "put and fetched", f"{r['put_bytes_per_s'] / 1e6:.0f} MB/s"
    if "cpu_s_per_gib" in r:
        yield "CPU for a GiB", f"{r['cpu_s_per_gib']:.2f} s, of nodes and workers"
        yield "stores' mean fill", f"{r['mean_fill']:.0%}, spare copies included"
        yield (
            "longest 1 MB wait",
            "{ms:.0f} ms, from {at_s:.2f} s".format(**r["longest_small_wait"]),
        )
        yield "huge values put at", ", ".join(f"{at_s:.2f} s" for at_s in r["huge_values_at_s"])
    for name, sizes in r.get("kept_bytes", {}).items():
        yield f"{name.removesuffix('_bytes')} MB", " ".join(f"{size / MB:.0f}" for size in sizes)
    yield "values stored", "{:,} at the start, {:,} at the end".format(*r["values"])
    yield (
        "bookkeeping a handoff",
        "{messages:.3f} messages, {bytes:.1f} bytes".format(**bookkeeping),
    )
    yield "cores a node", "{each_node:.3f}, the busiest {busiest_node:.3f}".format(**cores)
    yield (
        "cores in all",
        (
            "{all_nodes:.1f} nodes, {all_workers:.1f} workers, {all_programs:.1f} every program"
        ).format(**cores),
    )
    for kind in ("private", "shared"):
        megabytes = [sample[f"{kind}_bytes"] / MB for sample in r["memory_over_time"]]
        shown = megabytes[:: math.ceil(len(megabytes) / 12)]
        yield f"nodes' {kind} MB", " ".join(f"{size:.0f}" for size in shown)
    yield "fullest store", f"{r['fullest_store']:.0%} of its memory, spare copies included"
    if r["late_starts"]["count"]:
        late = "{count} exchanges, by up to {worst_ms:.0f} ms, while worker {worker} was busy"
        yield "started late", late.format(**r["late_starts"])
    if "worst_surviving_wait_ms" in r:
        yield "worst surviving wait", f"{r['worst_surviving_wait_ms']:.0f} ms"
    yield "errors", errors_line(r["errors"])
    yield "memory gate", gate_line(r["gate"])


def _summary(r: dict) -> str:
    def p99s(key: str) -> str:
        return "/".join(f"{row['p99']:.2f}" for row in r.get(key, {}).values()) or "-"

    if "cpu_s_per_gib" in r:
        small = next(iter(r["exchange_ms"].values()))
        return (
            f"full: {r['cpu_s_per_gib']:.2f} CPU s/GiB | "
            f"1 MB p99 {small['p99']:.1f} ms, longest {small['max']:.0f} | "
            f"{r['mean_fill']:.0%} full | {sum(r['errors'].values())} errors | "
            f"gate {'passed' if r['gate']['passed'] else 'MISSED'}"
        )
    return (
        f"{r['options']['workload']}: p99 {p99s('exchange_ms')} ms | "
        f"any handoff {p99s('handoff_ms')} | "
        f"floor loaded {p99s('loaded_floor_ms')} idle {p99s('idle_floor_ms')} | "
        f"{r['handoffs_per_s']:.0f} handoffs/s{'' if r.get('rate_held', True) else ' NOT HELD'} | "
        f"{r['cores']['each_node']:.3f} cores/node, {r['cores']['all_programs']:.1f} busy | "
        f"{sum(r['errors'].values())} errors | "
        f"gate {'passed' if r['gate']['passed'] else 'MISSED'}"
    )


def table(result: dict) -> str:
    facts = [f"{name:26}{text}" for name, text in _facts(result)]
    rows = [*wait_rows(result), *phases.lines(result)]
    return "\n".join([heading(result), *rows, "", *facts, "", _summary(result)])
