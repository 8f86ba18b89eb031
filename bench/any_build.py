"""Runs this checkout's benchmark on whichever Moorings the interpreter has installed.

    ../before/.venv/bin/python bench/any_build.py counts

So an older build's nodes and library are measured by today's benchmark, and not by their own.
"""

import importlib.util
import runpy
import sys
from pathlib import Path

import moorings

PACKAGE = Path(__file__).resolve().parents[1] / "python" / "moorings" / "bench"

if __name__ == "__main__":
    print(f"measuring {Path(moorings.__file__).parent}", file=sys.stderr)
    spec = importlib.util.spec_from_file_location("todays_bench", PACKAGE / "__init__.py")
    assert spec
    sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    runpy.run_module(spec.name, run_name="__main__")
