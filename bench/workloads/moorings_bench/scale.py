"""The table of scale: what many hosts, names, handles and values cost, with nodes as processes."""

from argparse import Namespace
from collections.abc import Callable

from . import hoards, many_hosts

Figures = dict[str, float]

ROWS: dict[str, Callable[[Namespace], Figures]] = {
    "idle": many_hosts.idle,
    "failure": many_hosts.failure,
    "overload": many_hosts.overload,
    "names": many_hosts.names,
    "all-to-all": many_hosts.all_to_all,
    "release": lambda _: hoards.release(30_000, 1000),
    "repair": lambda _: hoards.repair(1_000_000),
}
# The sizes that a row has without `--nodes`. Two show how it grows.
_NODES = {
    "idle": (60, 512),
    "failure": (512,),
    "overload": (512,),
    "names": (512,),
    "all-to-all": (12, 120),
}


def run(options: Namespace) -> dict[str, Figures]:
    """Each row has a cluster of its own."""
    found = {}
    for row in options.row or ROWS:
        if row not in _NODES:
            found[row] = ROWS[row](options)
            continue
        for nodes in [options.nodes] if options.nodes else _NODES[row]:
            sized = Namespace(**vars(options) | {"nodes": nodes})
            found[f"{row}, {nodes} hosts"] = ROWS[row](sized)
    return found


def has_passed(rows: dict[str, Figures]) -> bool:
    return not any(row.get("errors") or row.get("live_hosts_expelled") for row in rows.values())


def table(rows: dict[str, Figures]) -> str:
    lines = []
    for name, row in rows.items():
        lines += [name, *(f"  {figure:<28}{value:>12.5g}" for figure, value in row.items())]
    return "\n".join(lines)
