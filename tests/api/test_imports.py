"""Calls import much of the package when they first need it, while other threads run."""

import subprocess
import sys

COLLECT_AT_EACH_INSTRUCTION = """
import gc, importlib, pathlib, sys
import asyncio, cloudpickle, concurrent.futures, numpy.ma

def collect(frame, event, _):
    name = frame.f_globals.get("__name__", "")
    if not name.startswith("moorings"):
        return None
    if name not in traced:
        traced.add(name)
        gc.freeze()  # Or each collection would look at all that is older than this module.
    frame.f_trace_opcodes = True
    gc.collect()
    return collect

traced = set()
sys.settrace(collect)
import moorings
package = pathlib.Path(moorings.__file__).parent
for path in sorted([*package.glob("_[a-z]*.py"), *package.glob("_[a-z]*/_[a-z]*.py")]):
    importlib.import_module(".".join(path.relative_to(package.parent).with_suffix("").parts))
assert "moorings._core._classes" in traced
"""


def test_each_module_imports_though_garbage_is_collected_between_any_two_instructions():
    subprocess.run([sys.executable, "-c", COLLECT_AT_EACH_INSTRUCTION], check=True, timeout=100)
