"""Draws the recorded runs at full load, each beside its floors."""

import json
from pathlib import Path

from matplotlib.figure import Figure

RESULTS = Path(__file__).resolve().parent / "results/one-machine"
MARKS = {
    "exchange": ("Moorings", "o", "#1b6ca8"),
    "floor": ("plain sockets, loaded", "s", "#777777"),
    "idle": ("plain sockets, idle", "|", "#777777"),
}
P99 = 3  # Its place in a wait.

lines = (RESULTS / "n-headline.jsonl").read_text()
runs = sorted(map(json.loads, lines.splitlines()), key=lambda r: r["commit"] != "1f32ede")
figure = Figure(figsize=(8, 2.8), layout="constrained")
axes = figure.subplots()
for key, (label, marker, colour) in MARKS.items():
    axes.plot([r[key][0][P99] for r in runs], range(len(runs)), marker, color=colour, label=label)
labels = [f"{r['commit']}, {r['exchange'][0][0] // 40} s, {r['stolen']:.2%} stolen" for r in runs]
axes.set_yticks(range(len(runs)), [text.replace("1f32ede", "baseline") for text in labels])
axes.set(xscale="log", xlabel="p99 wait of a 1 MB exchange at full load, ms")
axes.set_xticks([2, 5, 10, 20, 50])
axes.minorticks_off()
axes.xaxis.set_major_formatter("{x:g}")
axes.invert_yaxis()
axes.grid(axis="y", color="#eeeeee")
axes.spines[["top", "right"]].set_visible(False)
figure.legend(loc="outside upper right", ncols=3, frameon=False)
figure.savefig(RESULTS / "exchange.png", dpi=100)
