"""A cluster on this machine, each node on a loopback address of its own, and what befalls it."""

import contextlib
import os
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from math import inf
from pathlib import Path

from . import disk, machine
from .host import Host, drain_host
from .plan import SLOW_DISK_S, Plan
from .proxy import LISTEN_PORT, PROXY_PORT, REGISTRY_PORT, Proxy
from .record import Clock, Fault, Log

START_WITHIN_S = 60
ETCD_PORT = 7003
DAMAGED_SHARE = 0.3  # of the 64 KiB stretches, so that many values are spoilt only in the middle
OWN_KILL_WITHIN_S = 3.5  # a worker that is to kill its node just after a put has this long


@dataclass
class Cluster:
    plan: Plan
    folder: Path
    clock: Clock
    command: str
    memory_bytes: int
    etcd: str | None
    proxies: bool
    flaw: str | None

    def run(self) -> None:
        with self.running():
            for host in range(self.plan.hosts):
                self.loads[host] = self.fork(self.run_load, host)
            for moment, _, step, fault in sorted(self.steps(), key=lambda step: step[:2]):
                self.clock.sleep_until(moment)
                step(fault)
            for pid in self.loads.values():
                os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
            for host in self.nodes:
                self.note_if_dead(host)
            self.count_damage_found()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """The registry, the proxies and the nodes, with no load."""
        self.log = Log(self.folder, self.clock, None)
        self.nodes: dict[int, subprocess.Popen] = {}
        self.loads: dict[int, int] = {}
        self.ended: set[int] = set()  # the pids of nodes that were meant to end
        self.subnet = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
        with tempfile.TemporaryDirectory(prefix="moorings-check-") as scratch:
            self.scratch = Path(scratch)
            with contextlib.ExitStack() as self.cleanup:
                self.start()
                yield

    def ip(self, host: int) -> str:
        return f"{self.subnet}.{host + 1}"

    def address(self, host: int) -> str:
        return str(self.scratch / f"{host}.sock")

    def spawn(self, name: str, command: list[str], **options) -> subprocess.Popen:
        with open(self.folder / f"{name}.log", "ab") as log:
            options.setdefault("stdout", log)
            options.setdefault("preexec_fn", machine.die_with_parent)
            process = subprocess.Popen(command, stderr=log, **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def fork(self, function: Callable[..., object], *arguments: object) -> int:
        def in_own_group() -> None:
            os.setpgid(0, 0)
            function(*arguments)

        pid = machine.fork(in_own_group)
        self.cleanup.callback(os.waitpid, pid, 0)
        self.cleanup.callback(os.kill, pid, signal.SIGKILL)
        return pid

    def start(self) -> None:
        """Also moves the plan, which was timed from 0, to when the cluster is ready."""
        (self.scratch / "secret").touch(0o600)
        (self.scratch / "secret").write_text(os.urandom(32).hex())
        etcd = self.start_etcd() if self.etcd else None
        self.plan.postpone(self.clock.now() + 8 + self.plan.hosts / 4 + self.plan.workers / 200)
        suspensions = (fault for fault in self.plan.faults if fault.kind == "suspend")
        self.clock.suspensions.extend((fault.start + fault.end) / 2 for fault in suspensions)
        hosts = range(self.plan.hosts)
        for host in hosts if self.proxies else []:
            self.fork(self.run_proxy, host, etcd)
        for host in hosts if self.proxies else []:
            await_port(self.ip(host), REGISTRY_PORT if etcd else PROXY_PORT)
        late = [fault.hosts[0] for fault in self.plan.faults if fault.kind == "absent"]
        # One by one, so that the seed also fixes which hosts begin by sharing values.
        for host in (host for host in hosts if host not in late):
            self.launch_node(host)
            self.await_node(host)

    def run_load(self, host: int) -> None:
        arguments = (self.address(host), self.memory_bytes, self.command, self.folder)
        Host(self.plan, host, *arguments, self.clock).run()

    def run_proxy(self, host: int, etcd: tuple[str, int] | None) -> None:
        log = Log(self.folder, self.clock, host)
        Proxy(self.plan, host, self.clock, log).run(self.ip(host), etcd)

    def start_etcd(self) -> tuple[str, int]:
        clients, peers = (f"http://{self.ip(0)}:{port}" for port in (ETCD_PORT, ETCD_PORT + 1))
        settings = {
            "data-dir": self.scratch / "etcd",
            "listen-client-urls": clients,
            "advertise-client-urls": clients,
            "listen-peer-urls": peers,
            "initial-advertise-peer-urls": peers,
            "initial-cluster": f"default={peers}",
        }
        self.spawn("etcd", [str(self.etcd), *(f"--{k}={v}" for k, v in settings.items())])
        await_port(self.ip(0), ETCD_PORT)
        return self.ip(0), ETCD_PORT

    def launch_node(self, host: int) -> None:
        ip = self.ip(host)
        etcd = f"{ip}:{REGISTRY_PORT}" if self.proxies else f"{self.ip(0)}:{ETCD_PORT}"
        settings = {
            "listen": f"{ip}:{LISTEN_PORT}",
            "advertise": f"{ip}:{PROXY_PORT}" if self.proxies else None,
            "registry": f"etcd://{etcd}" if self.etcd else f"file://{self.scratch}/registry",
            "socket": self.address(host),
            "memory": self.memory_bytes,
            "copies": self.plan.copies,
            "secret-file": self.scratch / "secret",
            "flaw": self.flaw,
            "spill-directory": self.plan.spill_directory,
        }
        command = [self.command, "node", *(f"--{k}={v}" for k, v in settings.items() if v)]
        prepare = self.give_a_faulty_disk(host) or machine.die_with_parent
        self.nodes[host] = self.spawn(
            f"node{host}", command, stdout=subprocess.PIPE, preexec_fn=prepare
        )

    def give_a_faulty_disk(self, host: int) -> Callable[[], None] | None:
        """Returns what its node must do first, if the plan calls for that."""
        faults = (f for f in self.plan.faults if f.kind in ("disk-full", "disk-slow"))
        if not (self.plan.spill_directory and any(host in fault.hosts for fault in faults)):
            return None
        faulty, now = disk.Disk(self.plan.spill_directory), self.clock.now
        faulty.is_full = lambda: self.plan.is_under("disk-full", host, now())
        faulty.delay_s = lambda: SLOW_DISK_S * self.plan.is_under("disk-slow", host, now())
        faulty.note = Log(self.folder, self.clock, host)
        self.fork(faulty.serve)

        def prepare() -> None:
            machine.die_with_parent()
            faulty.enter()

        return prepare

    def await_node(self, host: int) -> None:
        output = self.nodes[host].stdout
        assert output
        if not (select.select([output], [], [], START_WITHIN_S)[0] and output.readline()):
            sys.exit(f"Node {host} did not start. See {self.folder}/node{host}.log")
        self.log("up", host)

    def steps(self) -> list[tuple[float, int, Callable[[Fault], None], Fault]]:
        steps: list[tuple[float, int, Callable[[Fault], None], Fault]] = []
        for fault in self.plan.faults:
            if fault.kind in ("kill-node", "stop-node"):
                moment = fault.start + OWN_KILL_WITHIN_S * fault.after_put
                steps.append((moment, 0, self.end_node, fault))
            elif fault.kind == "pause-host":
                steps.append((fault.start, 0, self.pause_host, fault))
            elif fault.kind == "suspend":
                steps.append((fault.start, 0, self.suspend, fault))
            elif fault.kind == "starve":
                steps.append((fault.start, 0, self.starve, fault))
            elif fault.kind == "disk-damage":
                steps.append((fault.start, 0, self.damage_disk, fault))
            elif fault.kind == "drain":
                steps.append((fault.start, 0, self.drain, fault))
            elif fault.slot is None:
                steps.append((fault.start, 0, self.log_fault, fault))
            if fault.kind in ("kill-node", "stop-node", "absent"):
                steps.append((fault.end, 1, lambda f: self.launch_node(f.hosts[0]), fault))
                steps.append((fault.end, 2, lambda f: self.await_node(f.hosts[0]), fault))
        return steps

    def log_fault(self, fault: Fault) -> None:
        """For those that the proxies inject, and for a host that has yet to join."""
        self.log.fault(replace(fault, end=inf) if fault.kind == "absent" else fault)

    def note_if_dead(self, host: int) -> bool:
        node = self.nodes[host]
        if node.poll() is not None and node.pid not in self.ended:
            self.log("node-ended", host, node.returncode)
        self.ended.add(node.pid)
        return node.returncode is not None

    def end_node(self, fault: Fault) -> None:
        host = fault.hosts[0]
        if not self.note_if_dead(host):
            self.log.fault(Fault(fault.kind, self.clock.now(), hosts=[host]))
            node = self.nodes[host]
            node.send_signal(signal.SIGKILL if fault.kind == "kill-node" else signal.SIGTERM)

    def pause_host(self, fault: Fault) -> None:
        host, start = fault.hosts[0], self.clock.now()
        os.killpg(self.loads[host], signal.SIGSTOP)
        self.nodes[host].send_signal(signal.SIGSTOP)
        time.sleep(fault.end - fault.start)
        end = self.clock.now()
        os.killpg(self.loads[host], signal.SIGCONT)
        self.nodes[host].send_signal(signal.SIGCONT)
        self.log.fault(Fault(fault.kind, start, end, [host]))

    def suspend(self, fault: Fault) -> None:
        """As a batch scheduler does, in any order. The registry and the network run on."""
        pids = [-pid for pid in self.loads.values()] + [node.pid for node in self.nodes.values()]
        for sign, moment in [(signal.SIGSTOP, fault.start), (signal.SIGCONT, fault.end)]:
            random.Random(moment).shuffle(pids)
            self.clock.sleep_until(moment)
            for pid in pids:
                os.kill(pid, sign)
        self.log.fault(fault)

    def starve(self, fault: Fault) -> None:
        """Lets the node run for a tenth of the time, as a quota would."""
        node = self.nodes[fault.hosts[0]]
        self.log.fault(fault)

        def throttle() -> None:
            while self.clock.now() < fault.end:
                os.kill(node.pid, signal.SIGSTOP)
                time.sleep(0.09)
                os.kill(node.pid, signal.SIGCONT)
                time.sleep(0.01)

        self.fork(throttle)

    def damage_disk(self, fault: Fault) -> None:
        assert self.plan.spill_directory
        self.log.fault(fault)
        disk.damage(self.nodes[fault.hosts[0]].pid, self.plan.spill_directory, DAMAGED_SHARE)

    def count_damage_found(self) -> None:
        for log in self.folder.glob("node*.log"):
            for _ in range(log.read_text().count("is damaged")):
                self.log("damage-found")

    def drain(self, fault: Fault) -> None:
        host = fault.hosts[0]
        with open(self.folder / "drain.log", "ab") as output:
            drain_host(host, self.address(host), self.command, self.log, output)


def await_port(ip: str, port: int) -> None:
    deadline = time.monotonic() + START_WITHIN_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((ip, port), 1):
            return
        time.sleep(0.05)
    sys.exit(f"Nothing listens on {ip}:{port}")
