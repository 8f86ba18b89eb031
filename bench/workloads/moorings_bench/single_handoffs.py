"""How many single handoffs one node passes a second, to and from other hosts."""

from argparse import Namespace
from time import monotonic

import numpy as np

import moorings

from .relay import NativeRelay
from .run import await_memory, say
from .stage import Stage, cpu_seconds
from .table import gate_line, heading
from .timing import sleep_until


def run(options: Namespace, stage: Stage) -> dict:
    node, *others = stage.local_hosts.values()
    count = 2 * options.workers

    def start(index: int) -> NativeRelay:
        """To the workers there are two hosts: the even ones', and all the rest."""
        host = others[index // 2 % len(others)] if index % 2 else node
        return NativeRelay(host.address, options.seed, index, count, 2, options.chains)

    def totals_at(moment: float) -> np.ndarray:
        sleep_until(moment)
        groups = ([node], others, [relay.process for relay in relays])
        cpu_s = [sum(cpu_seconds(process.pid) for process in group) for group in groups]
        for relay in relays:
            relay.tell("count")
        return np.array([monotonic(), sum(int(relay.hear()[0]) for relay in relays), *cpu_s])

    with moorings.connect(node.address) as observer:
        values_before = observer.stats()["values"]
        relays = [start(index) for index in range(count)]
        for relay in relays:
            relay.hear()
        say(stage, f"running for {options.duration:g} s, after {options.warm_up:g} s to warm up")
        for relay in relays:
            relay.tell("go")
        origin = monotonic() + options.warm_up
        before = totals_at(origin)
        seconds, handoffs, *cpu_s = (totals_at(origin + options.duration) - before).tolist()
        for relay in relays:
            relay.tell("stop")
        gate = await_memory(stage, observer, values_before, monotonic())
        errors = sum(relay.count()[1] for relay in relays)
        for relay in relays:
            relay.dismiss()
        for relay in relays:
            relay.await_end()
    cpu_us = [1e6 * part / max(handoffs, 1) for part in cpu_s]
    return {
        "workers": count,
        "handoffs_per_s": handoffs / seconds,
        "cpu_us_of_a_handoff": dict(zip(("node", "others", "workers"), cpu_us, strict=True)),
        "errors": {"native": errors} if errors else {},
        "gate": gate,
    }


def table(result: dict) -> str:
    cpu = "{node:.1f} node, {others:.1f} other nodes, {workers:.1f} workers"
    return (
        f"{heading(result)}\nmemory gate {gate_line(result['gate'])}\n\n"
        f"handoffs: {result['handoffs_per_s']:.0f} a second | "
        f"µs of CPU each: {cpu.format(**result['cpu_us_of_a_handoff'])} | "
        f"{sum(result['errors'].values())} errors | "
        f"gate {'passed' if result['gate']['passed'] else 'MISSED'}"
    )
