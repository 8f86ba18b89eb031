"""Pictures of the comparisons: a bar for each system's median, and a dot for every run."""

import math
import statistics
from pathlib import Path

from matplotlib.figure import Figure

OURS, OTHERS = "#1b6ca8", "#9aa5ad"
UNDER_LOAD = ("moorings", "ray", "dask")
NAMES = {
    "moorings": "Moorings",
    "aimed": "Moorings, aimed",
    "ray": "Ray",
    "mpi": "MPI",
    "sst": "ADIOS2 SST",
    "sockets": "One socket",
}


def _span(values: list[float]) -> str:
    return " to ".join(f"{end:,.0f}" for end in sorted({min(values), max(values)}))


def _panel(axes, title: str, unit: str, runs: dict[str, list[float]], names: list[str]) -> None:
    finite = [value for values in runs.values() for value in values if value < math.inf]
    edge = 1.3 * max(finite, default=1)
    for row, (system, values) in enumerate(runs.items()):
        median, drawn = statistics.median(values), [min(value, edge) for value in values]
        axes.barh(
            row,
            min(median, edge),
            color=OURS if system in ("moorings", "aimed") else OTHERS,
            height=0.6,
        )
        axes.plot(drawn, [row] * len(drawn), "o", color="black", markersize=3)
        text = f"{median:,.0f}" if median >= 100 else f"{median:.1f}"
        axes.annotate(text, (max(drawn), row), (7, 0), textcoords="offset points", va="center")
    axes.set_yticks(range(len(names)), names)
    axes.set_xlim(0, edge)
    axes.invert_yaxis()
    axes.set_title(title, loc="left", fontsize=11)
    axes.set_xlabel(unit)
    axes.xaxis.set_major_formatter("{x:,.10g}")
    axes.locator_params(axis="x", nbins=4)
    axes.spines[["top", "right"]].set_visible(False)


def draw(results: dict, path: Path) -> None:
    def each(part: str, read) -> dict[str, list[float]]:
        return {s: [float(read(r)) for r in results[part] if r["system"] == s] for s in UNDER_LOAD}

    names = [f"{s.title()} {results['versions'].get(s, '')}".strip() for s in UNDER_LOAD]
    loads = each("exchange", lambda run: run["work"]["handoffs_per_s"]).values()
    loaded = [
        f"{name}\nat {_span(load)} handoffs/s" for name, load in zip(names, loads, strict=True)
    ]
    figure = Figure(figsize=(11, 3.2), layout="constrained")
    left, right = figure.subplots(1, 2)
    p99s = each("exchange", lambda run: run["exchange_ms"]["p99"])
    _panel(left, "1 MB exchange under load (shorter is better)", "p99 wait, ms", p99s, loaded)
    rates = each("relay", lambda run: run["handoffs_per_s"])
    _panel(right, "Relay (longer is better)", "handoffs a second", rates, names)
    figure.supxlabel(
        f"Python on every side, on one machine with {results['cores']} cores. Bars are medians and "
        "dots are runs. Only Moorings keeps a backup of each value.",
        fontsize=9,
    )
    figure.savefig(path, dpi=130)


def draw_sizes(waits: dict[str, dict[int, dict[str, list[float]]]], caption: str, path: Path):
    """A row for each kind of exchange, and a column for each size, on a scale of its own."""
    rows, columns = len(waits), max(map(len, waits.values()))
    figure = Figure(figsize=(max(3.4 * columns, 11), 2.3 * rows + 0.6), layout="constrained")
    grid = figure.subplots(rows, columns, squeeze=False)
    for row, (kind, sizes) in zip(grid, waits.items(), strict=True):
        for axes, (size_mb, runs) in zip(row, sizes.items(), strict=True):
            size = f"{size_mb / 1024:g} GB" if size_mb >= 1024 else f"{size_mb} MB"
            _panel(axes, f"{size}: {kind}", "ms", runs, [NAMES[s] for s in runs])
    figure.supxlabel(caption, fontsize=9)
    figure.savefig(path, dpi=110)
