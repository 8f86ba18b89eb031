"""The command line. With no flags, each workload has its full size."""

import argparse
import json
import os
import re
import secrets

from .frees import native_worker
from .payload import GB, KB, MB
from .scale import ROWS

FULL_LOADS = ("counts", "ensemble")
_DEFAULTS: dict[str, dict] = {
    "counts": {"nodes": 60, "workers": 1000, "memory": 4 * GB, "duration": 30.0},
    "ensemble": {"nodes": 60, "workers": 1000, "memory": 6 * GB, "duration": 30.0},
    "bytes": {"nodes": 8, "workers": None, "memory": 5 * GB, "duration": 60.0},
    "full": {"nodes": 8, "workers": None, "memory": 3 * GB, "duration": 32.0},
    "steps": {"nodes": 60, "workers": 1000, "memory": GB, "duration": 30.0},
    "burst": {"nodes": 4, "workers": 512, "memory": 4 * GB, "duration": 30.0, "period": 1.0},
    "bound": {"nodes": 4, "memory": GB, "duration": 10.0, "warm_up": 1.0, "rate": 200.0},
    "output": dict(nodes=4, workers=512, memory=2 * GB, duration=30.0, size=206 * KB, period=1.0),
    "queue": {"nodes": 4, "workers": 64, "memory": GB, "duration": 10.0, "size": KB},
    "stream": dict(nodes=4, workers=16, memory=2 * GB, duration=20.0, size=16 * MB, period=0.5),
    "puts": {"nodes": 4, "workers": 128, "memory": GB, "duration": 10.0, "size": KB},
    "handoffs": {"nodes": 4, "workers": 128, "memory": GB, "duration": 10.0, "chains": 1},
    "relay": {"nodes": 8, "workers": 24, "memory": GB, "duration": 10.0},
    "scale": {"memory": 256 * MB, "duration": 10.0},
    "sizes": {"nodes": 8, "workers": None, "memory": 3 * GB, "duration": 0.0},
}


def _size(text: str) -> int:
    if not (match := re.fullmatch(r"([\d.]+) ?([KMG]?)(?:I?B)?", text.upper())):
        raise argparse.ArgumentTypeError(f"{text!r} is not a size like 64KB, 256MB or 2GB")
    return int(float(match[1]) * {"": 1, "K": KB, "M": MB, "G": GB}[match[2]])


def _setting(text: str) -> tuple:
    name, _, value = text.partition("=")
    if value in ("false", "null") and name != "backups":
        # It would reach no node, so a name that is wrong would pass unnoticed.
        raise argparse.ArgumentTypeError(f"{text} changes nothing; leave it out for the default")
    try:
        return name.replace("-", "_"), json.loads(value)
    except ValueError:
        return name.replace("-", "_"), value


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("moorings bench", description=__doc__)
    add = parser.add_argument
    add("workload", choices=list(_DEFAULTS))
    # Gains output that a script can parse; there is nothing to measure. Off, since people read the
    # default. Turn it on in scripts. No journal entry is about it.
    add("--json", action="store_true", help="print JSON instead of a table")
    add(
        "--save",
        type=os.path.expanduser,
        metavar="FILE",
        help="write the JSON to this file as well",
    )
    # Gains one transfer in place of two: 1 MB between machines took 20.6 ms, not 38.0, in one run.
    # Off, since the default times a program that does not know its consumer. Turn it on to time one
    # that does. See journal/decisions/aimed-puts.md.
    add("--aimed", action="store_true", help="each timed exchange's put names its consumers")
    # Gains one transfer, and the wait for each put. Off, since the plain figure comes first. Turn
    # it on to time a program that sends futures. See journal/decisions/burst.md.
    add("--fused", action="store_true", help="burst: send each put's future, and do not wait")
    # Gains workers fast enough to load the nodes: `relay` reached 2.66 million handoffs a second.
    # Off, since users write Python. Turn it on to find the nodes' limit.
    # See journal/runs/baseline.md.
    add("--native", action="store_true", help="Rust workers instead of Python")
    add("--seed", type=int, default=secrets.randbits(32), help="default: a new one for each run")

    add = parser.add_argument_group("size of the run").add_argument
    add("--nodes", type=int, help="of the local cluster (60; 4 or 8 for the smaller loads)")
    add("--memory", type=_size, help="of each local node")
    add("--set", type=_setting, action="append", default=[], metavar="NAME=VALUE",
        help="a setting of the local nodes, such as window=0.1")  # fmt: skip
    add("--workers", type=int, help="in all (1000; burst 512, puts and handoffs 128, relay 24)")
    add("--duration", type=float, help="timed seconds (a headline run has 300)")
    add("--warm-up", type=float, help="seconds of load before them (3; 15 for ensemble)")
    add("--exchanges", type=float, help="timed ones a second, of each kind (40; 20 for ensemble)")

    add = parser.add_argument_group("counts and ensemble").add_argument
    add("--rate", type=float, help="handoffs a second (200 for each worker); bound: of each rank")
    add("--handles", type=int, help="live handles (3000 for each worker)")
    add("--values", type=int, default=30_000, help="live values")
    add("--puts", type=float, default=460.0, help="puts a second, and remote fetches")

    add = parser.add_argument_group("other workloads").add_argument
    add("--bytes-per-s", type=_size, default=463_000_000, help="bytes: the rate of puts")
    add("--keep", type=float, default=0.0, metavar="SECONDS",
        help="bytes: hold each value this long, and then fetch it again")  # fmt: skip
    add("--largest", type=_size, default=2 * GB, help="bytes, full, sizes: the largest value")
    add("--period", type=float, help="steps, burst: seconds from one to the next (2; 1)")
    add("--size", type=_size, help="steps, burst, puts: of each value (1MB; 1KB for puts)")
    add(
        "--chains",
        type=int,
        help="started by each worker (relay 256, or 2048 if native; handoffs 1)",
    )
    add("--ranks-in", default="python", metavar="python|asyncio|PROGRAM",
        help="stream: what writes; bench/compare has programs in C and Fortran")  # fmt: skip
    add("--shared-size", type=_size, default=256 * MB, help="sizes: the value that all fetch")
    add("--rounds", type=int, default=3, help="sizes, scale's all-to-all: repeats")
    add("--row", action="append", choices=list(ROWS), help="scale: only this; may be repeated")

    add = parser.add_argument_group("measuring").add_argument
    add("--idle-floor", type=float, help="seconds (a tenth of the duration, from 3 to 30)")
    add(
        "--floor-rate",
        type=float,
        default=40.0,
        help="the floor's exchanges a second, of each kind",
    )
    add("--watch-rate", type=float, default=4.0, help="values a second followed until freed")
    add("--timed-share", type=float,
        help="of handoffs, timed from send to recv (0.02, and less beyond 50 s)")  # fmt: skip
    add("--sample-every", type=float, help="seconds between samples of memory (10; 1 for full)")

    add = parser.add_argument_group("a fault on the last host").add_argument
    add("--fault", choices=["kill", "pause", "lose"],
        help="lose: you will cut off the last rank's machine yourself")  # fmt: skip
    add("--fault-hosts", type=int, default=1, metavar="N", help="strike so many of the last hosts")
    add("--fault-at", type=float, help="seconds into the timed part (a third of it)")
    add("--racks", type=int, metavar="N",
        help="burst: host i is in rack i mod N, and the last host's whole rack goes")  # fmt: skip
    add("--told-after", type=float, metavar="SECONDS",
        help="output: the model hears of the loss so much later (from the store)")  # fmt: skip
    # Gains no speed: it is the harder fault, since rank 0 appends the steps. Off, since a loss as a
    # rule strikes another host. See journal/runs/two-questions-of-scale.md.
    add("--reversed", action="store_true", help="output: the team's rank 0 is on the last host")
    add("--pause-for", type=float, default=10.0, help="seconds, too few to be expelled")

    add = parser.add_argument_group(
        "existing nodes: run the same command on each machine"
    ).add_argument
    add("--node", action="append", metavar="SOCKET", help="a node on this machine; may be repeated")
    add("--rank", type=int, default=0, help="this machine's number; rank 0 prints the result")
    add("--of", type=int, default=1, metavar="N", help="how many machines there are")
    add("--coordinator", metavar="HOST:PORT", help="where rank 0 listens")
    return parser


def parse(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = _parser()
    options = parser.parse_args(arguments)
    if options.workload == "handoffs":
        options.native = True
        if options.fault or options.of > 1:
            parser.error("handoffs runs on one machine, and has no faults; use counts for those")
    if options.of > 1 and not (options.node and options.coordinator):
        parser.error("--of needs --node and --coordinator")
    if options.aimed and (options.native or options.workload == "sizes"):
        parser.error("--aimed is for the exchanges of Python workers; leave it out")
    if options.fused and options.workload != "burst":
        parser.error("--fused is for burst; leave it out")
    if options.workload == "bound" and (options.native or options.fault or options.aimed):
        parser.error("bound takes no --native, --fault or --aimed")
    if options.told_after is not None and not (options.workload == "output" and options.fault):
        parser.error("--told-after is for output with a fault; leave it out")
    steps_together = options.workload in ("burst", "output")
    is_varied = options.native or options.fault or options.aimed or options.of > 1
    if options.workload in ("queue", "stream") and is_varied:
        parser.error(f"{options.workload} runs on one machine, in Python, with no faults or aim")
    if options.workload == "puts" and (options.native or options.fault):
        parser.error("puts has no native workers and no faults; use counts for those")
    if steps_together and (options.native or options.fault in ("pause", "lose")):
        parser.error(
            f"{options.workload} has no native workers, and no fault but kill; use counts for those"
        )
    if options.fault_hosts != 1 and (
        options.fault_hosts < 1 or steps_together or options.fault == "lose"
    ):
        parser.error("--fault-hosts is at least 1, and is not for burst, output or --fault lose")
    if options.racks is not None and not (
        options.workload == "burst" and options.node and options.racks >= 3
    ):
        parser.error("--racks is for burst on existing nodes, which are in three racks or more")
    if options.workload == "puts" and (options.aimed or options.of > 1):
        parser.error("puts runs on one machine, and has no consumers to aim at")
    if options.workload == "scale" and (
        options.node or options.native or options.fault or options.aimed
    ):
        parser.error(
            "scale starts its own nodes, and takes no --node, --native, --fault or --aimed"
        )
    if options.workload == "scale" and options.nodes is not None and options.nodes < 3:
        parser.error("scale needs at least 3 nodes")
    if options.row and options.workload != "scale":
        parser.error("--row is for scale; leave it out")
    if options.keep and (options.native or options.workload != "bytes"):
        parser.error("--keep is for bytes with Python workers; leave it out")
    if options.native and not os.path.exists(native_worker("play")[0]):
        parser.error("the native workers are missing; run `make build`, and use .venv/bin/moorings")
    if options.native and options.workload == "sizes":
        parser.error("sizes has no native workers; leave out --native")
    if options.native and options.workload == "relay" and options.fault:
        parser.error("relay takes --native or --fault, but not both")
    if options.workload in ("ensemble", "full") and (options.native or options.fault):
        parser.error(
            f"{options.workload} has no native workers and no faults; use counts for those"
        )
    if options.fault == "lose" and options.of == 1:
        parser.error("--fault lose needs several machines; use --fault kill on one")

    def default(**values) -> None:
        vars(options).update({k: v for k, v in values.items() if getattr(options, k) is None})

    default(**_DEFAULTS[options.workload])
    default(chains=2048 if options.native else 256)
    if steps_together:
        default(idle_floor=options.duration / 3)
    default(period=2.0, size=MB)
    default(idle_floor=min(max(options.duration / 10, 3), 30), fault_at=options.duration / 3)
    default(timed_share=1 / max(options.duration, 50))
    if options.workload in FULL_LOADS:
        default(rate=200.0 * options.workers, handles=3000 * options.workers)
    if options.workload == "ensemble":  # It has all its handles once the first are dropped.
        default(warm_up=options.handles / options.rate, exchanges=20.0)
    if options.workload == "full":  # Its stores must fill first. No value's last drop is followed.
        default(warm_up=10.0, exchanges=20.0 * options.nodes, sample_every=1.0)
        options.watch_rate = 0
    default(sample_every=10.0)
    if options.keep:  # The values that are followed must be dropped when their exchanges end.
        options.watch_rate = 0
    default(warm_up=3.0 + options.keep, exchanges=40.0)
    options.set = dict(options.set)
    return options
