"""Rewrites the linker scripts that put the functions of a handoff side by side.

    make build && .venv/bin/python scripts/order_functions.py

It profiles a small `counts` with `perf`. A list that is out of date only costs some of the gain.
See journal/decisions/pages-of-a-handoff.md.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
COMMAND = Path(sys.executable).with_name("moorings")
SCRIPTS = {
    ROOT / "python/moorings/_native.abi3.so": ROOT / "crates/python/hot.ld",
    COMMAND: ROOT / "crates/cli/hot.ld",
}
LOAD = (
    "bench counts --nodes 8 --workers 40 --handles 12000 --values 400 --rate 5000 --puts 15 "
    "--exchanges 2 --floor-rate 1 --idle-floor 0.2 --watch-rate 0 --memory 1GB --duration 20"
)
LEAST_SAMPLES = 8
SHARE_OF_SAMPLES = 0.97


def pattern_of(symbol: str) -> str:
    """Without the hash, which differs between builds."""
    return re.sub(r"17h[0-9a-f]{16}E.*", "17h*", symbol).replace("$", "?")


def output_of(*command: str | Path) -> list[list[str]]:
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return [line.split() for line in printed.splitlines()]


def hot_patterns(profile: str, binary: Path) -> list[str]:
    """Those with the most samples for their size come first."""
    sizes: Counter[str] = Counter()
    for _, size, _, symbol in (row for row in output_of("nm", "-S", binary) if len(row) == 4):
        sizes[pattern_of(symbol)] += int(size, 16)
    rows = output_of("perf", "script", "-i", profile, "-F", "ip,sym,dso", "--no-demangle")
    samples = Counter(pattern_of(row[1]) for row in rows if row[-1] == f"({binary})")
    known = [it for it, count in samples.items() if count >= LEAST_SAMPLES and sizes[it]]
    hot, left = [], SHARE_OF_SAMPLES * samples.total()
    for pattern in sorted(known, key=lambda it: sizes[it] / samples[it]):
        if left > 0:
            hot.append(pattern)
            left -= samples[pattern]
    return hot


def main() -> None:
    with tempfile.NamedTemporaryFile() as profile:
        record = ["perf", "record", "-q", "-F", "10000", "--all-user", "-o", profile.name]
        subprocess.run([*record, COMMAND, *LOAD.split()], check=False)
        for binary, script in SCRIPTS.items():
            lines = "".join(f"*(.text.{it})\n" for it in hot_patterns(profile.name, binary))
            script.write_text(
                "/* Written by scripts/order_functions.py. */\n"
                f"SECTIONS {{ .text.hot : {{\n{lines}}} }} INSERT BEFORE .text;\n"
            )


if __name__ == "__main__":
    main()
