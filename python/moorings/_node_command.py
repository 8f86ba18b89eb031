"""`moorings node` as its launchers see it: where it is, and the flags that they pass on."""

from __future__ import annotations

import os
import shutil
import sys
import sysconfig
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .errors import Refused

# How long a cluster's nodes may take to join.
START_SECONDS = 120

# Its first use is not thread-safe, and clusters may be started from several threads.
sysconfig.get_config_vars()


def executable() -> str:
    """The `moorings` command that was installed with this package."""
    places = [
        os.path.dirname(sys.executable),
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", "posix_user"),
        str(Path(__file__).parents[1] / "bin"),
    ]
    found = shutil.which("moorings", path=os.pathsep.join(places)) or shutil.which("moorings")
    if not found:
        raise Refused("the `moorings` command is missing; run `pip install .` or `make build`")
    return found


def flags(settings: dict[str, Any]) -> list[str]:
    """Settings such as `expel_after=30`, as the words of a command line."""
    words = []
    for name, value in settings.items():
        flag = "--" + name.replace("_", "-")
        if name == "backups":
            words += [] if value else ["--no-backups"]
        elif value is True:
            words.append(flag)
        elif value is not None and value is not False:
            whole = isinstance(value, float) and value.is_integer()
            words.append(f"{flag}={int(value) if whole else value}")
    return words


def add_options(add: Callable[..., object]) -> None:
    """Gives `add_argument` the options that `moorings up` and `moorings run` have in common."""
    add("--no-backups", action="store_true", help="keep only one copy of each value")
    add("--encrypt-values", action="store_true", help="encrypt arrays too, as all else is")
    add("--expel-after", metavar="SECONDS", help="how long a worker or a node may be silent")
    add("--carry-limit", metavar="SIZE", help="the largest value that travels with its handle")
    add("--http", nargs="?", const=True, metavar="HOST:PORT", help="serve a page and /metrics")
    add("--log-directory", metavar="DIR", help="keep the nodes' logs here")
