"""With tests on PYTHONPATH: unshare -rn python -m audit.streams FOLDER FAULT..."""

import argparse
import collections
import sys
from pathlib import Path

import moorings
from support.network import shell

from .. import record
from ..stage import lose_packets
from . import saves, teams
from .judge import objections, of_dropping
from .stage import EXPEL_AFTER, Stage


def main():
    parser = argparse.ArgumentParser(prog="audit.streams", description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="a new one, for the record and the logs")
    add("faults", nargs="*", help="methods of the stage; with none, it judges an earlier record")
    add("--seed", type=int, default=1)
    add("--hosts", type=int, default=4)
    add("--voters", type=int, help="by default there is an arbiter")
    add("--copies", type=int, default=2)
    add("--memory", default="256MiB")
    add("--biggest", type=int, default=1 << 20, help="the bytes of the largest values")
    add("--spill", action="store_true")
    add("--loss", type=float, default=0, help="the share of all packets that is lost")
    add("--team", action="store_true", help="a team writes a third stream")
    add("--saves", action="store_true", help="save all the time, and check each save")
    options = parser.parse_intermixed_args()
    folder = options.folder.resolve()
    if options.faults:
        shell("ip link set lo up")
        (folder / "spill").mkdir(parents=True)
        settings = {it: getattr(options, it) for it in ("hosts", "voters", "copies", "memory")}
        settings |= {"spill_directory": folder / "spill"} if options.spill else {}
        with moorings.LocalCluster(
            expel_after=EXPEL_AFTER, log_directory=folder / "logs", **settings
        ) as cluster:
            kind = saves.SavingStage if options.saves else Stage
            stage = kind(folder, cluster, options.seed, options.biggest, options.team)
            lose_packets(options.loss)
            stage.run(options.faults)
            stage.weigh()
        if options.saves:
            with (
                moorings.LocalCluster(hosts=2, memory=options.memory) as later,
                moorings.connect(later.nodes[0].address) as worker,
            ):
                stage.read_out_saves(worker, record.read(folder / "record"))
    events = record.read(folder / "record")
    outcomes = collections.Counter(f"{it.op} {it.error or ''}".strip() for it in events)
    print(dict(sorted(outcomes.items())))
    rules = objections, of_dropping, teams.objections, saves.objections
    found = [it for rule in rules for it in rule(events)]
    print("\n".join(found[:20]) or "Every promise held.")
    return bool(found)


sys.exit(main())
