"""One host's share of the load: it keeps the workers running and watches the node's memory."""

import faulthandler
import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from . import disk, machine, probes, worker
from .plan import Plan
from .record import Clock, Fault, Log

SAMPLE_EVERY_S = 1.0
RESPAWN_AFTER_S = 2.0
HUNG_AFTER_S = 20
OBJECT_SITE = "the object published as "
DRAIN_WITHIN_S = 60

Keepers = dict[str, list[str]]  # values' ids, by their owner and backups


@dataclass
class Host:
    plan: Plan
    index: int
    address: str
    memory_bytes: int
    command: str
    folder: Path
    clock: Clock

    def run(self) -> None:
        self.log = Log(self.folder, self.clock, self.index)
        self.log("host", self.plan.hosts, self.memory_bytes, self.plan.stop, self.plan.copies)
        for fault in self.plan.faults:
            if fault.kind == "absent" and self.index in fault.hosts:
                self.clock.sleep_until(fault.end + 1)
        watchers = [machine.fork(self.watch_memory), machine.fork(self.watch_cluster)]
        if self.plan.probes:
            log = Log(self.folder, self.clock, self.index)
            arguments = self.index, self.plan.hosts, self.address, log
            watchers.append(machine.fork(probes.probe, *arguments))
        self.pids: dict[int, int] = {}
        self.start_at = dict.fromkeys(self.plan.slots_on(self.index), 0.0)
        self.paused: dict[int, Fault] = {}
        self.faults = [
            fault
            for fault in self.plan.faults
            if fault.kind in ("kill-worker", "pause-worker") and self.index in fault.hosts
        ]
        while (self.pids or self.start_at) and self.clock.now() < self.plan.end + HUNG_AFTER_S:
            self.tend_workers()
            self.inject_faults()
            time.sleep(0.05)
        for slot, pid in self.pids.items():
            self.log("hung", slot)
            os.kill(pid, signal.SIGABRT)  # it prints where it was
        for pid in watchers:
            os.kill(pid, signal.SIGKILL)
        self.log("done")

    def work(self, slot: int) -> None:
        faulthandler.enable()
        worker.run(self.plan, slot, self.address, Log(self.folder, self.clock, self.index, slot))

    def tend_workers(self) -> None:
        for slot, moment in list(self.start_at.items()):
            if moment <= self.clock.now():
                del self.start_at[slot]
                self.pids[slot] = machine.fork(self.work, slot)
        for slot, pid in list(self.pids.items()):
            ended, status = os.waitpid(pid, os.WNOHANG)
            if ended:
                if status:
                    self.log("died", slot, os.waitstatus_to_exitcode(status))
                self.replace(slot)

    def replace(self, slot: int) -> None:
        del self.pids[slot]
        if self.clock.now() < self.plan.stop:
            self.start_at[slot] = self.clock.now() + RESPAWN_AFTER_S

    def inject_faults(self) -> None:
        for fault in [fault for fault in self.faults if fault.start <= self.clock.now()]:
            self.faults.remove(fault)
            slot = fault.slot
            if slot is None or slot not in self.pids:
                continue
            pid, start = self.pids[slot], self.clock.now()
            if fault.kind == "kill-worker":
                self.log.fault(Fault(fault.kind, start, start, fault.hosts, slot=slot))
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
                self.replace(slot)
            else:
                os.kill(pid, signal.SIGSTOP)
                end = self.clock.now() + fault.end - fault.start
                self.paused[pid] = Fault(fault.kind, start, end, fault.hosts, slot=slot)
        for pid, fault in list(self.paused.items()):
            if fault.end <= self.clock.now():
                fault.end = self.clock.now()
                os.kill(pid, signal.SIGCONT)
                self.log.fault(self.paused.pop(pid))

    def watch_memory(self) -> None:
        log = Log(self.folder, self.clock, self.index)
        paths: list[str] = []
        pid, directory = None, self.plan.spill_directory
        starvation = machine.Starvation()
        while True:
            try:
                if not paths and (pid := machine.node_pid(self.address)):
                    paths = machine.arena_paths(pid)
                if paths:
                    log("memory", machine.allocated_bytes(paths))
                if pid and starvation.share(pid) > machine.STARVED_SHARE:
                    log("starved")
                if pid and directory:
                    log("disk", disk.used_bytes(pid, directory))
            except OSError:
                paths = []
            time.sleep(SAMPLE_EVERY_S)

    def watch_cluster(self) -> None:
        """The hosts take turns to list what is stored, so that some host always does."""
        log = Log(self.folder, self.clock, self.index)
        gap_s = 2 if self.plan.puts_per_s < 100 else 5
        moment = self.plan.begin + self.index * gap_s
        while True:
            self.clock.sleep_until(moment)
            began = log.stamp()
            if listing := self.list_values():
                log("listed", began, *summarise(listing["values"]))
                log("open", began, held_by_open_tickets(listing["values"]))
                if listing["published"]:
                    log("kept_names", began, [ticket["name"] for ticket in listing["published"]])
                    log("objects", objects_by_content(listing["values"]))
            while moment < self.clock.now():
                moment += self.plan.hosts * gap_s

    def list_values(self) -> Any:
        command = [self.command, "ls", "--json", "--limit", "10000000", "--node", self.address]
        try:
            output = subprocess.check_output(command, timeout=10, stderr=subprocess.DEVNULL)
        except subprocess.SubprocessError:
            return None
        return json.loads(output)


def drain_host(host: int, address: str, command: str, log: Log, output: IO | None = None) -> bool:
    log.fault(Fault("drain", log.now(), hosts=[host]))
    words = [command, "drain", "--node", address]
    try:
        subprocess.run(words, stdout=output, stderr=output, timeout=DRAIN_WITHIN_S, check=True)
    except subprocess.SubprocessError:
        log("drained", host, False)
        return False
    log("drained", host, True)
    return True


def summarise(listed: list[dict]) -> tuple[Keepers, dict[str, str], Keepers]:
    """The values' ids by their keepers, and a worker of each node, to tell which host it is.

    A value that is short of a copy has no keepers in the first part, so that nothing is taken to be
    repaired before it is. The last part names them, for whoever has to explain a verdict.
    """
    by_keepers: Keepers = {}
    short_of_a_copy: Keepers = {}
    worker_of = {}
    for value in listed:
        keepers = " ".join([value["owner"], *value["backups"]])
        if value["under_replicated"]:
            short_of_a_copy.setdefault(keepers, []).append(value["id"])
            keepers = ""
        by_keepers.setdefault(keepers, []).append(value["id"])
        worker_of.update({h["host"]: h["id"] for h in value["holders"] if h["kind"] == "worker"})
    return by_keepers, worker_of, short_of_a_copy


def held_by_open_tickets(listed: list[dict]) -> list[str]:
    return [v["id"] for v in listed if any(h["kind"] == "open_ticket" for h in v["holders"])]


def objects_by_content(listed: list[dict]) -> dict[str, str]:
    """For each value that a published name holds, the value that has that name's object."""
    holds = [(h["id"], v) for v in listed for h in v["holders"] if h["kind"] == "published"]
    objects = {ticket: v["id"] for ticket, v in holds if (v["site"] or "").startswith(OBJECT_SITE)}
    return {value["id"]: objects[ticket] for ticket, value in holds if ticket in objects}
