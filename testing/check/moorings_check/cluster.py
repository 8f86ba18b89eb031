"""A cluster on this machine, each node on a loopback address of its own, and what befalls it."""

import contextlib
import itertools
import json
import os
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from math import inf
from pathlib import Path

from . import disk, machine
from .aims import Aims
from .host import Host, drain_host
from .plan import SLOW_DISK_S, Plan
from .proxy import ARBITER, LISTEN_PORT, PROXY_PORT, Proxy
from .record import Clock, Fault, Log

MOST_HOSTS = 1000
HOSTS_IN_A_SUBNET = 250
ARBITER_LAST_PART = 254
FEW_HOSTS = 64  # more start together, and have proxies only for faults of the network
START_WITHIN_S = 60
SEEDS_AMONG_MANY = 5
LEADER_WITHIN_S = 5
AIM_SLACK_S = 0.05
RECOVER_BEFORE_S = 40  # the lost voters' return, so that they are expelled first
DAMAGED_SHARE = 0.3  # of the 64 KiB stretches, so that many values are spoilt only in the middle
OWN_KILL_WITHIN_S = 3.5  # a worker that is to kill its node just after a put has this long


@dataclass
class Cluster:
    plan: Plan
    folder: Path
    clock: Clock
    command: str
    memory_bytes: int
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
        """The proxies, the arbiter and the nodes, with no load."""
        self.log = Log(self.folder, self.clock, None)
        self.nodes: dict[int, subprocess.Popen] = {}
        self.loads: dict[int, int] = {}
        self.ended: set[int] = set()  # the pids of nodes that were meant to end
        self.paused: set[int] = set()
        self.subnet = 1 + os.getpid() // 256 % 250, os.getpid() % 256
        with tempfile.TemporaryDirectory(prefix="moorings-check-") as scratch:
            self.scratch = Path(scratch)
            with contextlib.ExitStack() as self.cleanup:
                self.start()
                yield
                for node in self.nodes.values():  # or the last would try to repair all the others
                    node.kill()

    def ip(self, host: int) -> str:
        block, place = (
            (0, ARBITER_LAST_PART - 1) if host == ARBITER else divmod(host, HOSTS_IN_A_SUBNET)
        )
        return f"127.{self.subnet[0] + block}.{self.subnet[1]}.{place + 1}"

    def ips(self) -> dict[int, str]:
        return {host: self.ip(host) for host in (ARBITER, *range(self.plan.hosts))}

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
        are_few = self.plan.hosts <= FEW_HOSTS
        start_s = self.plan.hosts / (4 if are_few else 20)
        self.plan.postpone(self.clock.now() + 8 + start_s + self.plan.workers / 200)
        suspensions = (fault for fault in self.plan.faults if fault.kind == "suspend")
        self.clock.suspensions.extend((fault.start + fault.end) / 2 for fault in suspensions)
        if self.plan.racks:
            self.log("racks", self.plan.rack_of_each())
        self.aims = Aims(self.plan.faults)
        places = [*([] if self.plan.voters else [ARBITER]), *range(self.plan.hosts)]
        for host in places if self.proxies else []:
            self.fork(self.run_proxy, host)
        for host in places if self.proxies else []:
            await_port(self.ip(host), PROXY_PORT)
        late = [fault.hosts[0] for fault in self.plan.faults if fault.kind == "absent"]
        # A few start one by one, so that the seed also fixes which hosts begin by sharing values.
        founder, *rest = (host for host in places if host not in late)
        for batch in [[founder], *([[host] for host in rest] if are_few else [rest])]:
            for host in batch:
                self.launch_node(host, founds=host == founder)
            for host in batch:
                self.await_node(host)

    def run_load(self, host: int) -> None:
        arguments = (self.address(host), self.memory_bytes, self.command, self.folder)
        Host(self.plan, host, *arguments, self.clock).run()

    def run_proxy(self, host: int) -> None:
        log = Log(self.folder, self.clock, None if host == ARBITER else host)
        Proxy(self.plan, host, self.clock, log).run(self.ips(), self.aims)

    def reached_at(self, host: int) -> str:
        return f"{self.ip(host)}:{PROXY_PORT if self.proxies else LISTEN_PORT}"

    def launch_node(self, host: int, founds: bool = False, in_turn: bool = False) -> None:
        # A stop waits for its mail to a dead host, and so may outlast its fault.
        if former := self.nodes.get(host):
            former.kill()
            former.wait()
        few = self.plan.hosts if self.plan.hosts <= FEW_HOSTS else SEEDS_AMONG_MANY
        seeds = range(few) if self.plan.voters else [ARBITER]
        settings = {
            "listen": f"{self.ip(host)}:{LISTEN_PORT}",
            "advertise": self.reached_at(host),
            "socket": self.address(host),
            "copies": self.plan.copies,
            "secret-file": self.scratch / "secret",
            "flaw": self.flaw,
        }
        if founds:
            settings["voters"] = self.plan.voters or 1
        else:
            settings["join"] = ",".join(map(self.reached_at, seeds))
        if host != ARBITER:
            settings |= {"memory": self.memory_bytes, "spill-directory": self.plan.spill_directory}
            settings["rack"] = self.plan.racks and f"rack{host % self.plan.racks}"
        command = [self.command, "node", *(f"--{k}={v}" for k, v in settings.items() if v)]
        command += ["--found"] * founds + ["--arbiter"] * (host == ARBITER)
        # Any other fault must not wait for the last one's repairs.
        command += ["--print-joined"] * (not in_turn)
        prepare = self.give_a_faulty_disk(host) or machine.die_with_parent
        self.nodes[host] = self.spawn(
            name_of(host), command, stdout=subprocess.PIPE, preexec_fn=prepare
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

    def await_node(self, host: int, in_turn: bool = False) -> None:
        output = self.nodes[host].stdout
        assert output
        if not (select.select([output], [], [], START_WITHIN_S)[0] and (line := output.readline())):
            sys.exit(f"A node did not start. See {self.folder}/{name_of(host)}.log")
        if in_turn and (warning := json.loads(line)["warning"]):
            self.log("warned", host, warning)
        if host != ARBITER:
            self.log("up", host)

    def aim(self, fault: Fault) -> None:
        """Asks until some node names a leader that is running."""
        deadline = time.monotonic() + LEADER_WITHIN_S
        running = self.running_hosts()
        for asked in itertools.cycle(running):
            leader = next(iter(self.voters_according_to(asked)), None)
            if leader is not None and leader in running:
                fault.hosts = self.plan.hit_with(fault, leader)
                return self.aims.aim(fault, leader)
            if time.monotonic() > deadline:
                break
        sys.exit(f"The log had no leader for {LEADER_WITHIN_S} s. See the logs in {self.folder}")

    def running_hosts(self) -> list[int]:
        return [h for h, node in self.nodes.items() if node.poll() is None and h not in self.paused]

    def voters_according_to(self, asked: int) -> list[int]:
        """The leader first. With no leader, none."""
        command = [self.command, "status", "--json", "--node", self.address(asked)]
        try:
            status = json.loads(subprocess.check_output(command, timeout=LEADER_WITHIN_S))
        except subprocess.SubprocessError:
            return []
        at = {self.reached_at(host): host for host in self.nodes}
        hosts = {id: at[host["address"]] for id, host in status["hosts"].items()}
        ids = dict.fromkeys([status["leader"], *status["voters"]])
        return [hosts[id] for id in ids if id in hosts] if status["leader"] in hosts else []

    def steps(self) -> list[tuple[float, int, Callable[[Fault], None], Fault]]:
        steps: list[tuple[float, int, Callable[[Fault], None], Fault]] = []
        for fault in self.plan.faults:
            if fault.at_leader:
                steps.append((fault.start, -1, self.aim, fault))
            if fault.kind in ("kill-node", "stop-node"):
                moment = fault.start + OWN_KILL_WITHIN_S * fault.after_put
                steps.append((moment, 0, self.end_nodes, fault))
            elif fault.kind in ("kill-each", "stop-each"):
                steps.append((fault.start, 0, self.restart_each, fault))
            elif fault.kind == "lose-voters":
                steps.append((fault.start, 0, self.lose_voters, fault))
            elif fault.kind == "pause-host":
                steps.append((fault.start, 0, self.pause_host, fault))
            elif fault.kind == "pause-arbiter":
                steps.append((fault.start, 0, self.pause_arbiter, fault))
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
            if fault.kind in ("kill-node", "stop-node", "absent", "lose-voters"):
                steps.append((fault.end, 1, self.launch_nodes, fault))
                steps.append((fault.end, 2, self.await_nodes, fault))
        return steps

    def log_fault(self, fault: Fault) -> None:
        """For those that the proxies inject, and for a host that has yet to join."""
        if fault.at_leader:
            fault = replace(fault, start=self.clock.now(), slack_s=AIM_SLACK_S)
        self.log.fault(replace(fault, end=inf) if fault.kind == "absent" else fault)

    def note_if_dead(self, host: int) -> bool:
        node = self.nodes[host]
        if node.poll() is not None and node.pid not in self.ended:
            self.log("node-ended", host, node.returncode)
        self.ended.add(node.pid)
        return node.returncode is not None

    def end_nodes(self, fault: Fault) -> None:
        for host in fault.hosts:
            if not self.note_if_dead(host):
                death = Fault(fault.kind, self.clock.now(), hosts=[host], in_turn=fault.in_turn)
                self.log.fault(replace(death, at_leader=fault.at_leader and host == fault.hosts[0]))
                node = self.nodes[host]
                node.send_signal(signal.SIGKILL if fault.kind == "kill-node" else signal.SIGTERM)

    def launch_nodes(self, fault: Fault) -> None:
        for host in fault.hosts:
            self.launch_node(host)

    def await_nodes(self, fault: Fault) -> None:
        for host in fault.hosts:
            self.await_node(host)

    def restart_each(self, fault: Fault) -> None:
        """It waits for nothing but each one's ready line."""
        kind = "kill-node" if fault.kind == "kill-each" else "stop-node"
        order = random.Random(f"{self.plan.seed} {fault.start - self.plan.begin:.0f}")
        for host in order.sample(fault.hosts, len(fault.hosts)):
            self.end_nodes(Fault(kind, 0, hosts=[host], in_turn=True))
            self.nodes[host].wait(START_WITHIN_S)
            self.launch_node(host, in_turn=True)
            self.await_node(host, in_turn=True)
            time.sleep(0.001)  # the record's times are rounded

    def lose_voters(self, fault: Fault) -> None:
        """The leader and enough others die at once, and an operator recovers without them."""
        voters = self.voters_according_to(fault.hosts[0])
        fault.hosts, start = voters[: len(voters) // 2 + 1], self.clock.now()
        self.end_nodes(Fault("kill-node", 0, hosts=fault.hosts))
        self.clock.sleep_until(fault.end - RECOVER_BEFORE_S)
        recovered_at = self.clock.now()
        command = [self.command, "recover", "--node", self.address(self.running_hosts()[0])]
        without = f"--without={','.join(map(self.reached_at, fault.hosts))}"
        for flags in (["--force", without], ["--accept"]):
            done = subprocess.run([*command, *flags], capture_output=True, timeout=START_WITHIN_S)
            if done.returncode:
                self.log("not-recovered", done.stderr.decode())
        everyone = list(range(self.plan.hosts))
        self.log.fault(
            Fault("pause-arbiter", start, self.clock.now(), everyone, recovered_at=recovered_at)
        )

    def pause_host(self, fault: Fault) -> None:
        host, start = fault.hosts[0], self.clock.now()
        os.killpg(self.loads[host], signal.SIGSTOP)
        self.nodes[host].send_signal(signal.SIGSTOP)
        self.paused.add(host)

        def resume() -> None:
            end = self.clock.now()
            os.killpg(self.loads[host], signal.SIGCONT)
            self.nodes[host].send_signal(signal.SIGCONT)
            self.paused.remove(host)
            self.log.fault(Fault(fault.kind, start, end, [host], at_leader=fault.at_leader))

        timer = threading.Timer(fault.end - fault.start, resume)
        self.cleanup.callback(timer.cancel)
        timer.start()

    def pause_arbiter(self, fault: Fault) -> None:
        start = self.clock.now()
        self.nodes[ARBITER].send_signal(signal.SIGSTOP)
        self.clock.sleep_until(fault.end)
        self.nodes[ARBITER].send_signal(signal.SIGCONT)
        self.log.fault(Fault(fault.kind, start, self.clock.now(), fault.hosts))

    def suspend(self, fault: Fault) -> None:
        """As a batch scheduler does, in any order. The arbiter and the network run on."""
        pids = [-pid for pid in self.loads.values()]
        pids += [node.pid for host, node in self.nodes.items() if host != ARBITER]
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


def name_of(host: int) -> str:
    return "arbiter" if host == ARBITER else f"node{host}"


def await_port(ip: str, port: int) -> None:
    deadline = time.monotonic() + START_WITHIN_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((ip, port), 1):
            return
        time.sleep(0.05)
    sys.exit(f"Nothing listens on {ip}:{port}")
