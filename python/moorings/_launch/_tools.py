"""The benchmark and the checker are packages of their own, which no wheel includes."""

import importlib.util
import runpy
import sys


def run(command: str, folder: str) -> None:
    """Runs the command's package, if it is installed. `make build` installs both.

    It looks nowhere else, since any other place may have become another user's.
    """
    package = f"moorings_{command}"
    if not importlib.util.find_spec(package):
        sys.exit(
            f"moorings {command}: this needs the package moorings-{command}, which comes with "
            f"the source; in a checkout of Moorings, run `pip install ./{folder}`"
        )
    runpy.run_module(package, run_name="__main__", alter_sys=True)
