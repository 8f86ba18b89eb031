"""`moorings check`: puts a cluster under load and faults, and judges it by the five promises."""

import argparse
import gc
import json
import os
import random
import resource
import shlex
import shutil
import sys
import tempfile
import tomllib
from pathlib import Path

from moorings._launch._node_command import path_argument

from . import loss, machine, plan, proxy
from .cluster import FEW_HOSTS, MOST_HOSTS, Cluster
from .history import History
from .host import Host, drain_host
from .judge import Judge
from .plan import Plan
from .record import Clock, Fault, Log

HAND_WRITTEN_SLACK_S = 2.0
HAND_WRITTEN_KINDS = {
    *("kill-node", "stop-node", "absent", "drain", "pause-host", "cut", "cut-arbiter"),
    *("kill-worker", "pause-worker", "corrupt", "delay", "clock-jump", "cut-direct"),
    *("slow", "starve", "lossy", "pause-arbiter"),
}


def size(text: str) -> int:
    digits = text.upper().rstrip("IB")
    unit = {"K": 10, "M": 20, "G": 30}.get(digits[-1], 0)
    return int(float(digits.rstrip("KMG")) * (1 << unit))


def parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    add = load.add_argument
    add("--hosts", type=int, default=6, help="in the whole cluster (6)")
    add("--workers", type=int, default=24, help="in the whole cluster (24)")
    add("--seconds", type=float, default=180, help="of load; ending takes 40 more (180)")
    add("--puts", type=float, default=40, help="new values a second in the whole cluster (40)")
    add("--handoffs", type=float, default=1000, help="relay hops a second in all (1000)")
    add("--handles", type=int, default=0, help="to keep alive, on as many puts again (0)")
    add("--forwards", type=float, default=0, help="handoffs a second of those handles (0)")
    add("--memory", type=size, default="512M", help="each node's (512M)")
    add("--copies", type=int, default=2, help="of each value: the nodes' own --copies (2)")
    add("--racks", type=int, nargs="?", const=3, default=0, metavar="N",
        help="host i is in rack i mod N, for a rack's faults (none; N is 3)")  # fmt: skip
    add("--aimed", type=float, default=0, help="the share of puts that name their consumers (0)")
    add(
        "--fused", type=float, default=0, help="the share of exchanges that send a put's future (0)"
    )
    add("--published", type=float, default=0, help="calls a second about published names (0)")
    add("--broadcasts", type=float, default=0, help="values a second that all hosts fetch (0)")
    add("--heirlooms", type=int, default=0, help="tickets and names to last the run, a worker (0)")
    # Gains a check of full hosts; how much more it finds was not measured. Off, since it changes
    # the load that a seed stands for. Turn it on, like --aimed, --published and --broadcasts, after
    # a change to what it exercises. See journal/decisions/aimed-puts.md.
    add("--fill", action="store_true", help="leave one host after another with no room for 3 s")
    binary = argparse.ArgumentParser(add_help=False)
    binary.add_argument("--binary", default=machine.moorings_command(), help="the moorings command")
    one = argparse.ArgumentParser(add_help=False)
    add = one.add_argument
    add("--host", type=int, required=True, help="this machine's number, from 0")
    add("--node", default=os.environ.get("MOORINGS_NODE"), help="its socket ($MOORINGS_NODE)")
    add("--record", type=path_argument, required=True, help="the folder to write to")
    verdict = argparse.ArgumentParser(add_help=False)
    # Gains output that a script can parse; there is nothing to measure. Off, since people read the
    # default. Turn it on in scripts. No journal entry is about it.
    verdict.add_argument("--json", action="store_true", help="print the verdict as JSON")

    top = argparse.ArgumentParser(prog="moorings check", description=__doc__)
    commands = top.add_subparsers(required=True)

    def command(function, *parents):
        new = commands.add_parser(
            function.__name__.split("_")[0], parents=parents, help=function.__doc__
        )
        new.set_defaults(command=function)
        return new.add_argument

    add = command(run_here, load, binary, verdict)
    add("--seed", type=int, default=random.randrange(1 << 20), help="picks the faults (random)")
    add("--faults", help=f"none, or some of {','.join(plan.NAMES)} (all that are possible)")
    add("--series", type=int, default=1, help="of episodes at once, each on its own hosts (1)")
    add("--record", type=path_argument, help="a new folder to keep the record and the logs in")
    add("--voters", type=int, help="how many hosts vote, with no arbiter (one arbiter votes)")
    # Gains the times of elections and expulsions. Off, since it adds 20 entries a second to the log
    # for each host. Turn it on after a change to the log. See journal/runs/checking-the-log.md.
    add("--probes", action="store_true", help="time calls about names, and expulsions")
    # Gains the disk's faults: one run met 2,915 refused writes and 204 damaged copies. Off, since
    # it needs a disk. Turn it on after a change to spilling. See journal/decisions/spilling.md.
    add("--spill-directory", type=path_argument, help="for the nodes; the disk's faults need it")
    # Gains proof that the check can fail; there is nothing to measure. Off, since it breaks a
    # safety rule. Turn it on only to test the check. See journal/decisions/checking.md.
    add("--flaw", help="a deliberate fault for a debug build of the node, to test the check")
    add = command(load_one_host, load, binary, one)
    add("--seed", type=int, default=0, help="the same on every machine (0)")
    add("--faults", default="none", help=f"some of {','.join(plan.WORKER_FAULTS)} (none)")
    command(drain_one_host, binary, one)
    add = command(judge_records, verdict)
    add("records", type=path_argument, nargs="+", help="folders, searched to any depth")
    add(
        "--faults",
        type=path_argument,
        help="a TOML file of the faults that were injected from outside",
    )
    return top


def make_plan(options: argparse.Namespace, names: list[str], series: int = 1) -> Plan:
    if options.hosts < 5 or options.workers < options.hosts:
        sys.exit("The check needs 5 hosts, so that two are a minority, and a worker for each.")
    if not 1 <= series <= options.hosts // 2:
        sys.exit(f"Each series needs two hosts, so --series goes from 1 to {options.hosts // 2}.")
    if options.racks and not 3 <= options.racks <= options.hosts:
        sys.exit(f"A rack must be a minority, so --racks goes from 3 to {options.hosts}.")
    shape = options.hosts, options.workers, options.puts, options.handoffs
    crowd = options.handles, options.forwards
    new = Plan(options.seed, *shape, *crowd, begin=0, stop=options.seconds, copies=options.copies)
    new.voters = getattr(options, "voters", None)
    new.aimed, new.fills = options.aimed, options.fill
    new.name_calls_per_s, new.broadcasts_per_s = options.published, options.broadcasts
    new.fused = options.fused
    new.heirlooms, new.racks = options.heirlooms, options.racks
    plan.draw_faults(new, names, series)
    return new


def fault_names(text: str | None, possible: list[str]) -> list[str]:
    usual = [name for name in possible if name not in plan.SCENES]
    names = usual if text is None else [] if text == "none" else text.split(",")
    if unknown := [name for name in names if name not in possible]:
        sys.exit(f"Can't inject {', '.join(unknown)} here. Choose from {', '.join(possible)}.")
    return names


def run_here(options: argparse.Namespace) -> int:
    """start a cluster on this machine, inject faults, and judge it (the default)"""
    if options.voters is not None and options.voters < 5:
        sys.exit("Some faults take two hosts at once, so the check needs --voters 5 or more.")
    if options.hosts > MOST_HOSTS:
        sys.exit(f"The check has addresses for {MOST_HOSTS} hosts on one machine.")
    lacking = "arbiter" if options.voters else "voters"
    possible = [name for name in plan.NAMES if plan.needs(name) != lacking]
    possible = [n for n in possible if options.spill_directory or plan.needs(n) != "disks"]
    possible = [name for name in possible if options.racks or plan.needs(name) != "racks"]
    if not loss.is_allowed():
        possible.remove("lossy")
        if "lossy" in (options.faults or "lossy"):
            note(f"For `lossy`, put this before the command: {shlex.join(loss.IN_OWN_NETWORK)}")
    names = fault_names(options.faults, possible)
    if "disk-damage" in names and any(n in plan.EPISODES and "disk" not in n for n in names):
        if options.faults:
            sys.exit("With disk-damage, one host's fault may take the last copy. Run it apart.")
        names.remove("disk-damage")
    folder = options.record or Path(tempfile.mkdtemp(prefix="moorings-record-"))
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        sys.exit(f"{folder} is not empty.")
    shape = f"{options.voters} voters" if options.voters else "one arbiter"
    note(f"Seed {options.seed}, {options.seconds:.0f} s of load, on {shape}. Record: {folder}")
    proxies = any(plan.needs(name) in ("proxies", "arbiter", "voters", "racks") for name in names)
    new = make_plan(options, names, options.series)
    new.spill_directory = options.spill_directory
    new.probes = options.probes
    if options.hosts > FEW_HOSTS:
        proxies = any(fault.kind in proxy.KINDS for fault in new.faults)
    settings = options.binary, options.memory, proxies, options.flaw
    Cluster(new, folder, Clock.of(folder), *settings).run()
    status = report([folder], [], options.json)
    if status == 0 and not options.record:
        shutil.rmtree(folder)
    return status


def open_record(options: argparse.Namespace) -> Clock:
    if not options.node:
        sys.exit("Give the node's socket with --node.")
    options.record.mkdir(parents=True, exist_ok=True)
    return Clock.of(options.record)


def load_one_host(options: argparse.Namespace) -> int:
    """run one machine's workers against its node, and write their record"""
    clock = open_record(options)
    new = make_plan(options, fault_names(options.faults, list(plan.WORKER_FAULTS)))
    new.postpone(clock.started + 5)
    new.faults = [fault for fault in new.faults if fault.start > clock.now()]
    if new.racks:
        Log(options.record, clock, options.host)("racks", new.rack_of_each())
    Host(
        new, options.host, options.node, options.memory, options.binary, options.record, clock
    ).run()
    return 0


def drain_one_host(options: argparse.Namespace) -> int:
    """drain one machine's node beside its load, and record whether that worked"""
    log = Log(options.record, open_record(options), options.host)
    return 0 if drain_host(options.host, options.node, options.binary, log) else 1


def judge_records(options: argparse.Namespace) -> int:
    """judge records that were written earlier"""
    listed = tomllib.loads(options.faults.read_text()).get("fault", []) if options.faults else []
    if any("registry" in fields or fields.get("kind") == "cut-registry" for fields in listed):
        sys.exit("There is no registry any more. In the list of faults, write `arbiter` for it.")
    faults = [Fault(**{"slack_s": HAND_WRITTEN_SLACK_S, **fields}) for fields in listed]
    if unknown := {fault.kind for fault in faults} - HAND_WRITTEN_KINDS:
        sys.exit(f"Unknown kinds of fault: {unknown}. Choose from {sorted(HAND_WRITTEN_KINDS)}.")
    return report(options.records, faults, options.json)


def report(folders: list[Path], faults: list[Fault], as_json: bool) -> int:
    gc.disable()  # a long record is millions of objects, and none is garbage
    history = History(folders, faults)
    if not history.values:
        sys.exit("The record has no values.")
    if len(history.corrections) > 1:
        offsets = [correction.at(history.begin) for correction in history.corrections.values()]
        spread_s = max(offsets) - min(offsets)
        note(f"Aligned {len(history.corrections)} clocks that were up to {spread_s:.3f} s apart.")
    verdict = Judge(history).judge()
    print(json.dumps({"clean": verdict.clean, **vars(verdict)}) if as_json else verdict)
    return 0 if verdict.clean else 1


def note(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def main(arguments: list[str]) -> int:
    if not arguments or arguments[0] not in ("run", "load", "drain", "judge", "-h", "--help"):
        arguments = ["run", *arguments]
    options = parser().parse_args(arguments)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    return options.command(options)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
