"""Starts the nodes that a job needs, runs its command, and clears up."""

import argparse
import contextlib
import os
import signal
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple, NoReturn

from .. import Error, LocalCluster
from .._launch._cluster import announcing_deaths
from .._launch._local_node import KeptArbiter
from .._launch._node_command import add_options, own_release
from . import checkpoints, launchers
from .channel import say
from .command import Command
from .early_saves import EarlySaves
from .job import Job
from .lookout import listening_for_warning
from .signals import WARNINGS

# As for `env` and `timeout`, so that it can be told from the command's own failures.
NO_CLUSTER = 125


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="moorings run",
        usage="%(prog)s [options] -- COMMAND ...",
        description="Starts a node on each of the job's hosts, runs COMMAND once with "
        "MOORINGS_NODE set, and stops the nodes. In a Slurm allocation the hosts are the "
        "allocation's; otherwise there is just this machine, unless a list is given.",
    )
    add = parser.add_argument_group("where").add_mutually_exclusive_group().add_argument
    add("--hosts", type=int, metavar="N", help="N nodes, all on this machine")
    add("--host-list", metavar="A,B,C[1-9]", help="a node on each of these, started with mpirun")
    add("--hostfile", metavar="FILE", help="the same, from an MPI host file or $PBS_NODEFILE")
    add = parser.add_argument_group("across hosts").add_argument
    add("--interface", metavar="NAME", help="the network to use, such as ib0")
    add("--directory", default="/tmp", metavar="DIR", help="for sockets; each host's own (/tmp)")
    add("--launcher", metavar="COMMAND", help="the srun or mpirun to use, with options of yours")
    add = parser.add_argument_group("the nodes").add_argument
    add("--memory", metavar="SIZE", help="for each node (default: half of what the host has)")
    add_options(add)
    parser.add_argument(
        "--checkpoint",
        metavar="DIR",
        help="load the published names from here at the start, if they are there, and save them "
        "when COMMAND exits with 0 or is ended by a batch system's signal",
    )
    parser.add_argument("command", nargs=argparse.REMAINDER, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.command[:1] == ["--"]:
        del options.command[0]
    if not options.command:
        parser.error("give a command, as in `moorings run -- python model.py`")
    return options


def node_settings(options: argparse.Namespace, hosts: int) -> dict[str, Any]:
    if hosts == 1 and options.copies != 1:
        say("one host, so there are NO BACKUPS: each value has one copy, lost if the node dies")
    names = (
        "memory",
        "reserve",
        "spill_directory",
        "encrypt_values",
        "poll",
        "expel_after",
        "carry_limit",
        "ticket_ttl",
        "http",
        "log_directory",
    )
    copies = options.copies if hosts > 1 else 1
    return {name: getattr(options, name) for name in names} | {"copies": copies}


class Nodes(NamedTuple):
    variables: dict[str, str]
    """For the command's environment."""
    page: str | None
    arbiter: KeptArbiter
    savers: Callable[[], Iterable[checkpoints.Saver]]
    are_a_step: bool
    """Of Slurm's, so that they hear its warning."""
    set_suspended: Callable[[bool], None] = lambda _: None
    """The nodes of a LocalCluster need not be told."""


@contextlib.contextmanager
def cluster(options: argparse.Namespace) -> Iterator[Nodes]:
    if launcher := launchers.choose(options):
        settings = node_settings(options, launcher.hosts)
        by_srun = options.host_list is None and options.hostfile is None
        outlasts_warnings = options.checkpoint is not None
        with Job(
            launcher, options.directory, options.interface, settings, outlasts_warnings
        ) as job:
            variables = launchers.variables_for_ranks(job.node, options.command)
            variables |= launcher.for_command
            yield Nodes(variables, job.page, job.arbiter, job.savers, by_srun, job.set_suspended)
    else:
        hosts = 1 if options.hosts is None else options.hosts
        settings = node_settings(options, hosts)
        settings["job_memory"] = launchers.job_memory().get(os.environ.get("SLURMD_NODENAME", ""))
        with LocalCluster(hosts, **settings) as local, announcing_deaths(local, say):
            sockets = [node.address for node in local.nodes]
            variables = launchers.variables_naming(sockets[0])
            variables["MOORINGS_NODES"] = os.pathsep.join(sockets)
            assert isinstance(local.arbiter, KeptArbiter)
            yield Nodes(
                variables,
                local.nodes[0].page,
                local.arbiter,
                lambda: (checkpoints.saver_here(it.address) for it in local.nodes if it.running),
                are_a_step=False,
            )


def give_up(number: int, _: object) -> NoReturn:
    sys.exit(128 + number)


def run(options: argparse.Namespace) -> int:
    checkpoint = None if options.checkpoint is None else checkpoints.Checkpoint(options.checkpoint)
    own_release()
    # The nodes inherit the mask, and so outlast a signal to the whole job until they are saved.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, WARNINGS if checkpoint else ())
    with cluster(options) as nodes:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        if nodes.page:
            say(f"watch it at {nodes.page}")
        if checkpoint:
            return run_and_save(options.command, nodes, checkpoint)
        with Command(options.command, nodes.variables, nodes.set_suspended) as command:
            return command.run()


def run_and_save(words: list[str], nodes: Nodes, checkpoint: checkpoints.Checkpoint) -> int:
    checkpoint.load(node := nodes.variables["MOORINGS_NODE"])
    with contextlib.ExitStack() as stack:
        early = EarlySaves(checkpoint.folder, nodes.savers)
        stack.callback(early.abandon)
        with contextlib.nullcontext() if nodes.are_a_step else listening_for_warning(node):
            command = Command(words, nodes.variables, nodes.set_suspended, early)
            code, verdict = stack.enter_context(command).run(), command.verdict()
        if verdict == "save" or checkpoints.was_node_warned(node):
            if command.warn_survivors():
                await_survivors(command, early, nodes.arbiter, checkpoint.patience_seconds)
            early.finish()
            checkpoint.save(nodes.savers, nodes.arbiter)
        elif verdict == "in doubt":
            say(f"the command ended with {code}, as if warned, but no warning came from outside")
            checkpoint.save(nodes.savers, nodes.arbiter, is_in_doubt=True)
        else:
            say(f"the command ended with {code} and no warning had come, so nothing is saved")
        return code


def await_survivors(
    command: Command, early: EarlySaves, arbiter: KeptArbiter, seconds: float
) -> None:
    """A script dies of a warning at once, while its model may need time to publish."""
    say(f"the command has ended, but processes of its own go on; they have {seconds:g} s to end")
    failures = early.failures

    def needs_salvage() -> bool:
        """Nothing can be published then, and an early save can't help."""
        nonlocal failures
        has_failed, failures = early.failures > failures, early.failures
        if checkpoints.state_of_log(arbiter, is_first_try=True) == "lost":
            return True
        return has_failed and checkpoints.state_of_log(arbiter, is_first_try=False) == "in doubt"

    if command.await_survivors(seconds, needs_salvage) and command.code == 0:
        early.let_finish()  # It has the command's last names, and another might come too late.
    elif command.warn_survivors():
        say(f"some are still running; {checkpoints.PATIENCE_VARIABLE} says how long they may")


def main() -> int:
    options = parse_arguments()
    # While it is ignored, the kernel reaps every child and reports nothing.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    for number in WARNINGS:
        # What `nohup` has set aside stays so, for the command too.
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, give_up)
    try:
        return run(options)
    except (Error, OSError) as error:
        say(str(error))
        return NO_CLUSTER


if __name__ == "__main__":
    sys.exit(main())
