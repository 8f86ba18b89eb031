"""The benchmark and the checker are packages of their own, which no wheel includes."""

import importlib.metadata
import importlib.util
import json
import runpy
import sys
import urllib.parse
from collections.abc import Iterator
from pathlib import Path


def _checkouts() -> Iterator[Path]:
    """The one that this package lies in, and the one that pip installed it from."""
    yield Path(__file__).parents[2]
    for installed in importlib.metadata.distributions(name="moorings"):
        url = json.loads(installed.read_text("direct_url.json") or "{}").get("url", "")
        if url.startswith("file://"):
            yield Path(urllib.parse.unquote(url.removeprefix("file://")))


def run(command: str, folder: str) -> None:
    """Runs the command's package: the installed one, or else that in a checkout's `folder`."""
    package = f"moorings_{command}"
    if not importlib.util.find_spec(package):
        found = [root / folder for root in _checkouts() if (root / folder / package).is_dir()]
        if not found:
            sys.exit(
                f"moorings {command}: this needs the package moorings-{command}, which comes with "
                f"the source; in a checkout of Moorings, run `pip install ./{folder}`"
            )
        sys.path.append(str(found[0]))
    runpy.run_module(package, run_name="__main__", alter_sys=True)
