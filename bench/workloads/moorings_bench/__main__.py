"""Exits with 1 if the run missed its memory gate, or met an error that no fault explains."""

import json
import resource
import sys
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from . import bound, burst, output, queues, scale, single_handoffs, sizes, small_puts, streams
from .figures import figures
from .options import parse
from .run import Run
from .stage import open_stage
from .table import table
from .team import Failed
from .timing import for_json

_WITH_THEIR_OWN_RUNS = {
    "bound": bound,
    "burst": burst,
    "handoffs": single_handoffs,
    "output": output,
    "puts": small_puts,
    "queue": queues,
    "sizes": sizes,
    "stream": streams,
}


def main() -> int:
    options = parse()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if options.workload == "scale":
        rows = scale.run(options)
        _report(options, {"rows": rows}, lambda _: scale.table(rows))
        return 0 if scale.has_passed(rows) else 1
    with open_stage(options) as stage:
        if load := _WITH_THEIR_OWN_RUNS.get(options.workload):
            found, as_text = load.run(options, stage), load.table
        else:
            record = Run(options, stage).perform()
            found, as_text = figures(options, stage, record) if options.rank == 0 else {}, table
    if options.rank != 0:
        return 0
    _report(options, {"machines": stage.machines, "hosts": stage.hosts, **found}, as_text)
    are_excused = options.fault and options.workload != "burst"  # That leaves those out itself.
    return 0 if found["gate"]["passed"] and (are_excused or not found["errors"]) else 1


def _report(options: Namespace, found: dict, as_text: Callable[[dict], str]) -> None:
    settings = {name: value for name, value in vars(options).items() if name != "save"}
    result = {"options": settings, **found}
    as_json = json.dumps(for_json(result), indent=1)
    if options.save:
        Path(options.save).write_text(as_json + "\n")
    print(as_json if options.json else as_text(result))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (Failed, ConnectionError) as failure:
        sys.exit(f"moorings bench: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
