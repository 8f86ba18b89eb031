"""Draws the nodes' private memory over each recorded hour on 60 machines."""

import json
from pathlib import Path

from matplotlib.figure import Figure

RESULTS = Path(__file__).resolve().parent / "results/machines"
HOURS = {
    "1ced004": ("glibc", "#cccccc"),
    "535651b": ("glibc, bounded pools", "#999999"),
    "b112802": ("glibc, small caches", "#555555"),
    "d6a9e72": ("jemalloc", "#1b6ca8"),
}

figure = Figure(figsize=(8, 3.2), layout="constrained")
each, total = figure.subplots(1, 2)
for commit, (label, colour) in HOURS.items():
    run = json.loads((RESULTS / f"{commit}-counts-60-hour.json").read_text())
    samples, at_rest = run["memory_over_time"], run["node_private_bytes_at_rest"]
    minutes = [s["at_s"] / 60 for s in samples]
    grown = [(s["private_bytes"] - at_rest) / s["handles"] for s in samples]
    each.plot(minutes, grown, color=colour, label=f"{commit}: {label}")
    total.plot(minutes, [s["private_bytes"] / 2**20 for s in samples], color=colour)
each.axhline(128, color="#b03030", linestyle=":")
each.set_ylabel("bytes a handle, above rest")
total.set_ylabel("private MB of all 60 nodes")
for axes in (each, total):
    axes.set_xlabel("minute")
    axes.spines[["top", "right"]].set_visible(False)
figure.legend(loc="outside upper center", ncols=2, frameon=False)
figure.savefig(RESULTS / "memory.png", dpi=100)
