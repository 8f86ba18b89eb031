"""`moorings up`: a whole cluster on this machine, until Ctrl-C."""

import argparse
import contextlib
import json
import os
import signal
import sys
import warnings

from . import Error, LocalCluster
from ._launch._cluster import announcing_deaths
from ._launch._local_node import NOT_HANDED_OVER
from ._launch._node_command import add_options
from ._launch._stderr import write_line


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="moorings up", description="Starts a cluster on this machine. Ctrl-C stops it."
    )
    add = parser.add_argument
    add("--hosts", type=int, default=3, metavar="N", help="how many nodes (default: 3)")
    # Gains output that a script can parse; there is nothing to measure. Off, since people read the
    # default. Turn it on in scripts. No journal entry is about it.
    add("--json", action="store_true", help="print the nodes as one line of JSON")
    add("--memory", metavar="SIZE", help="for each node (default: they share half the machine's)")
    add("--join", metavar="A,B,C", help="add the nodes to this cluster, and found no new one")
    add("--secret-file", metavar="FILE", help="default: a new one, or with --join your own")
    add_options(add)
    return parser.parse_args()


def describe(cluster: LocalCluster, as_json: bool) -> str:
    page = cluster.nodes[0].page
    if as_json:
        nodes = [
            {"node": node.id, "address": node.address, "listen": node.listen, "pid": node.pid}
            for node in cluster.nodes
        ]
        joining = {"join": cluster.join, "secret_file": cluster.secret_file}
        return json.dumps({"nodes": nodes, "page": page, **joining}, default=str)
    return "\n".join(
        [
            f"{'NODE':<6}{'PID':<9}{'LISTEN':<19}ADDRESS",
            *(f"{n.id:<6}{n.pid:<9}{n.listen:<19}{n.address}" for n in cluster.nodes),
            "",
            *([f"Watch it at {page}"] if page else []),
            "The cluster is up, and Ctrl-C stops it. To use it from another shell:",
            f"  export MOORINGS_NODE={cluster.nodes[0].address}",
        ]
    )


def say(text: str) -> None:
    write_line(f"moorings up: {text}")


def warn_of_too_few(hosts: int, copies: int | None) -> None:
    if hosts == 1 and copies != 1:
        say("puts will need a second host, or --no-backups")
    elif hosts < (copies or 0):
        say(f"puts will need {copies} hosts, or fewer --copies")


def give_up(cluster: LocalCluster) -> None:
    """Has the nodes end at once, with no handover."""
    for node in filter(lambda it: it.running, cluster.nodes):
        with contextlib.suppress(ProcessLookupError):
            os.kill(node.pid, signal.SIGQUIT)


def quit_with(cluster: LocalCluster) -> None:
    give_up(cluster)
    raise KeyboardInterrupt


def leave(cluster: LocalCluster) -> None:
    """Takes the nodes out of a cluster that goes on."""
    for stop in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop, lambda *_: say("still handing values over; Ctrl-\\ gives them up"))
    signal.signal(signal.SIGQUIT, lambda *_: give_up(cluster))
    with warnings.catch_warnings(action="ignore"):
        cluster.close()
    if cluster._supervisor.has_lost_values:
        sys.exit(f"moorings up: {NOT_HANDED_OVER}")


def main() -> None:
    settings = vars(parse_arguments())
    as_json = settings.pop("json")
    for stop in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop, signal.default_int_handler)
    for warning in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(warning, signal.SIG_IGN)
    try:
        with LocalCluster(**settings) as cluster, contextlib.ExitStack() as stack:
            if settings["join"]:
                stack.callback(leave, cluster)
                signal.signal(signal.SIGQUIT, lambda *_: quit_with(cluster))
            else:
                warn_of_too_few(settings["hosts"], settings["copies"])
            ended = stack.enter_context(announcing_deaths(cluster, say))
            print(describe(cluster, as_json), flush=True)
            ended.wait()
            sys.exit(1)
    except KeyboardInterrupt:
        pass
    except (Error, OSError) as error:
        sys.exit(f"moorings up: {error}")


if __name__ == "__main__":
    main()
