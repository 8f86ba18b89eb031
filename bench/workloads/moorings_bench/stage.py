"""Where a run takes place: its nodes, and what the operating system says about them."""

import contextlib
import os
import platform
import socket
import struct
from argparse import Namespace
from collections.abc import Iterator
from pathlib import Path

import moorings

from .team import Failed, Team

MACHINE_STATES = ("programs", "kernel", "interrupts", "disk", "stolen", "idle")
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class Node:
    """A node on this machine, seen through /proc."""

    def __init__(self, address: str, pid: int) -> None:
        self.address, self.pid = address, pid
        self._proc = Path(f"/proc/{pid}")
        arenas = list(filter(_is_arena, (self._proc / "fd").iterdir()))
        if not arenas:
            raise Failed(f"found no shared memory in node {pid}, so its memory can't be judged")
        self._arena = arenas[0]

    def private_bytes(self) -> int:
        status = (self._proc / "status").read_text()
        return int(status.partition("RssAnon:")[2].split()[0]) << 10

    def shared_bytes(self) -> int:
        """The pages that the kernel has allocated to the node's store, mapped or not."""
        return self._arena.stat().st_blocks * 512


def _is_arena(descriptor: Path) -> bool:
    try:
        return os.readlink(descriptor).startswith("/memfd:moorings-arena")
    except FileNotFoundError:
        return False


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / _TICKS_PER_S


def queued_seconds(pid: int) -> float:
    """For how long a process's first thread has been ready to run, and has had no core."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9


def machine_seconds() -> list[float]:
    """What the whole machine's cores have spent in each of `MACHINE_STATES`."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, disk, irq, softirq, steal = ticks
    return [n / _TICKS_PER_S for n in (user + nice, system, irq + softirq, disk, steal, idle)]


def busy_seconds() -> float:
    """Of the whole machine, so that a figure shows whether other programs were running."""
    programs, kernel, interrupts, _, stolen, _ = machine_seconds()
    return programs + kernel + interrupts + stolen


def cores_of_hosts(hosts: int) -> list[list[int]]:
    """This process's cores, in equal shares. Hosts have one in common if there are too few."""
    cores = sorted(os.sched_getaffinity(0))
    each = max(len(cores) // hosts, 1)
    return [[cores[(host * each + n) % len(cores)] for n in range(each)] for host in range(hosts)]


def _pid_behind(address: str) -> int:
    with socket.socket(socket.AF_UNIX) as probe:
        try:
            probe.connect(address)
        except OSError as error:
            raise Failed(f"no node answers at {address}: {error}") from None
        return struct.unpack("3i", probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]


def _machine() -> dict:
    names = [
        line.partition(":")[2].strip()
        for line in Path("/proc/cpuinfo").read_text().splitlines()
        if line.startswith("model name")
    ]
    return {
        "cpu": names[0] if names else platform.machine(),
        "cores": len(os.sched_getaffinity(0)),
        "memory_gb": round(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30),
        "kernel": platform.release(),
        "python": platform.python_version(),
        "load_before": os.getloadavg()[0],
    }


class Stage:
    """Hosts are numbered from 0, in the order of the ranks that have them."""

    def __init__(self, options: Namespace, team: Team, nodes: list[Node], machine: dict) -> None:
        self.team = team
        counts = team.share(len(nodes))
        self.rank_of_host = [rank for rank, count in enumerate(counts) for _ in range(count)]
        self.hosts = len(self.rank_of_host)
        self.local_hosts = dict(enumerate(nodes, start=sum(counts[: team.rank])))
        self.machines = team.gather(machine)
        struck = options.fault_hosts if options.fault else 0
        self.victims = set(range(self.hosts - struck, self.hosts))
        if self.hosts < 3 + struck:
            raise Failed("the benchmark needs three hosts, and one more for a fault on each")

    def address_of(self, worker: int) -> str:
        return self.local_hosts[worker % self.hosts].address

    def local_workers(self, workers: int) -> list[int]:
        return [worker for worker in range(workers) if worker % self.hosts in self.local_hosts]

    def healthy_nodes(self) -> dict[int, Node]:
        return {host: node for host, node in self.local_hosts.items() if host not in self.victims}


@contextlib.contextmanager
def open_stage(options: Namespace) -> Iterator[Stage]:
    machine = _machine()
    team = Team(options.rank, options.of, options.coordinator)
    options.seed = team.broadcast(options.seed)
    if options.node:
        yield Stage(options, team, [Node(at, _pid_behind(at)) for at in options.node], machine)
        return
    # Hosts that fail together share a rack. Otherwise they have both copies of some values.
    racked = options.fault_hosts if options.fault and options.fault_hosts > 1 else 0
    settings = {"memory": options.memory, **options.set}
    all_cores = os.sched_getaffinity(0)
    if options.workload == "bound":  # A node counts its cores when it starts.
        os.sched_setaffinity(0, cores_of_hosts(options.nodes)[0])
    with moorings.LocalCluster(max(options.nodes - racked, 1), **settings) as cluster:
        os.sched_setaffinity(0, all_cores)
        for _ in range(racked):
            cluster.add_node(rack="struck")
        yield Stage(options, team, [Node(n.address, n.pid) for n in cluster.nodes], machine)
