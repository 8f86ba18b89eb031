"""Runs this checkout's benchmark on whichever Moorings the interpreter has installed.

    ../before/.venv/bin/python bench/any_build.py counts

So an older build's nodes and library are measured by this benchmark, and not by their own.
"""

import runpy
import sys
from pathlib import Path

import moorings

if __name__ == "__main__":
    print(f"measuring {Path(moorings.__file__).parent}", file=sys.stderr)
    sys.path.insert(0, str(Path(__file__).resolve().parent / "workloads"))
    runpy.run_module("moorings_bench", run_name="__main__")
