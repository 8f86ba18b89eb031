"""One worker process. Whenever it is expelled it tries its old handles, and connects again."""

import contextlib
import ctypes
import heapq
import os
import random
import signal
import threading
import time
from collections.abc import Callable

import moorings

from . import values
from .client import FAILED, TIMEOUT_S, Client, Held
from .crowd import Crowd
from .heirlooms import Heirlooms
from .load import Load
from .machine import node_pid
from .plan import FILL_S, FINISH_S, Plan
from .publishing import Publishing
from .record import Fault, Log

LONG_SILENCE_S = 20
BRIEFLY_S = 0.5
DRAFT_BYTES = 1 << 16


class Left(Exception):
    """The worker has closed."""


def run(plan: Plan, slot: int, address: str, log: Log) -> None:
    os.environ["MOORINGS_NODE"] = address
    rng = random.Random(f"{plan.seed} {slot} {int(max(0, log.now() - plan.begin))}")
    earlier: Life | None = None
    while log.now() < plan.end - 1:
        began = log.stamp()
        try:
            worker = moorings.connect(address, name=f"check-{slot}", timeout=TIMEOUT_S)
        except moorings.Error as error:
            log("fail", "connect", None, began, type(error).__name__, str(error))
            time.sleep(1)
            continue
        log("join", worker.id)
        life = Life(plan, slot, address, Client(worker, slot % plan.hosts, log, rng, plan.aimed))
        try:
            life.live(earlier)
        except Left:
            return
        except moorings.Expelled:
            life.try_old_handles(None)
        finally:
            life.over.set()
        if earlier:
            earlier.forget()
        earlier = life
    if earlier:
        earlier.forget()


class Life:
    def __init__(self, plan: Plan, slot: int, address: str, client: Client):
        self.plan, self.slot, self.address, self.client = plan, slot, address, client
        self.log, self.rng = client.log, client.rng
        self.load = Load(client, plan)
        self.crowd = Crowd(self.load)
        self.publishing = Publishing(self.load)
        self.heirlooms = Heirlooms(self.publishing, slot, self.log.folder)
        self.over = threading.Event()
        self.anchors: list[Held] = []
        self.draft: moorings.Draft | None = None
        self.awake_at = self.log.now()

    def live(self, earlier: "Life | None") -> None:
        threading.Thread(target=self.greet, daemon=True).start()
        if self.slot == self.first_slot_spared(self.client.host):
            threading.Thread(target=self.fill_host_in_turn, daemon=True).start()
        if earlier:
            for seconds in (0, 2, 8):
                self.client.later(seconds, earlier.try_old_handles, self.client.worker)
            self.client.later(9, earlier.forget)
        if self.log.now() < self.plan.stop:
            self.at(self.plan.begin - 2 * self.rng.random(), self.drop_anchors)
            self.at(self.plan.begin, self.tick, False)
            self.plan_own_faults()
            if self.plan.handles:
                self.at(self.plan.begin, self.crowd.tick)
            if self.plan.name_calls_per_s:
                self.at(self.plan.begin, self.publishing.tick, False)
            if self.plan.broadcasts_per_s:
                self.at(self.plan.begin, self.broadcast, False)
            if self.plan.heirlooms:
                self.at(self.plan.begin, self.heirlooms.make)
        self.serve(self.plan.stop)
        self.finish()
        if self.plan.name_calls_per_s:
            self.serve(self.plan.stop + FINISH_S / 2)
            self.publishing.remove_share(self.slot)
        self.serve(self.plan.stop + FINISH_S)
        self.log("sent", self.client.sent, False)
        self.serve(self.plan.end)
        self.leave(final=True)

    def at(self, moment: float, action: Callable[..., object], *arguments: object) -> None:
        self.client.later(moment - self.log.now(), action, *arguments)

    def serve(self, until: float) -> None:
        client, load = self.client, self.load
        handlers: dict[str, Callable[..., None]] = {
            "relay": load.on_relay,
            "value": load.on_value,
            "ticket": load.on_ticket,
        }
        while (now := self.notice_silence()) < until:
            due = client.agenda[0][0] if client.agenda else until
            if due <= now:
                self.do_next()
            for sender, kind, contents in client.receive(max(0, min(due, until, now + 1) - now)):
                if kind in handlers:
                    handlers[kind](*contents)
                else:
                    self.on_greeting(sender, kind, *contents)
            if load.finishing:
                self.crowd.finish()

    def do_next(self) -> None:
        _, _, action, arguments = heapq.heappop(self.client.agenda)
        action(*arguments)

    def notice_silence(self) -> float:
        """After a pause, the very first thing is to use handles that need no other host."""
        now = self.log.now()
        if now - self.awake_at > LONG_SILENCE_S:
            for held in self.anchors:
                self.client.read(held)
        self.awake_at = now
        return now

    def drop_anchors(self) -> None:
        """A carried value, a cached one and an open draft, all kept for as long as it lives."""
        for nbytes in (1 << 10, 1 << 19):
            if held := self.client.put(nbytes, "array"):
                self.anchors.append(held)
                data, _ = self.client.read(held)
                if data is not None:
                    self.load.keep(held.key, data)
        draft = self.client.call("put", None, self.client.worker.create, DRAFT_BYTES, "u1")
        self.draft = None if draft is FAILED else draft

    def tick(self, due: bool = True) -> None:
        if not self.load.finishing:
            mean_gap_s = self.plan.workers / self.plan.puts_per_s
            self.client.later(self.rng.expovariate(1 / mean_gap_s), self.tick)
            if due:
                self.load.start_something()
                if self.plan.handles:
                    self.crowd.start_value()
                if self.rng.random() < 0.02:
                    self.client.flush()

    def broadcast(self, due: bool = True) -> None:
        if not self.load.finishing:
            mean_gap_s = self.plan.workers / self.plan.broadcasts_per_s
            self.client.later(self.rng.expovariate(1 / mean_gap_s), self.broadcast)
            if due:
                self.load.start_broadcast()

    def finish(self) -> None:
        self.load.finishing = True
        for held in self.anchors[:]:
            self.anchors.remove(held)
            self.load.use(held)
        if self.heirlooms.path.exists():
            self.heirlooms.use()
        while self.client.agenda:
            self.do_next()
        self.forget_memory()

    def leave(self, final: bool) -> None:
        if not final:
            self.load.start_exchange()  # it must arrive although its sender exits at once
        self.log("sent", self.client.sent, False)
        self.log("leaving", self.client.heard, final)
        self.over.set()
        self.client.close()
        self.log("left")
        self.forget_memory()
        raise Left

    def greet(self) -> None:
        """Finds the neighbours by name. All else goes by id, so the record says who was meant."""
        self.over.wait(max(0, self.plan.begin - 3 + self.rng.random() - self.log.now()))
        while not self.over.is_set() and self.log.now() < self.plan.stop:
            for slot in self.plan.neighbours(self.slot) - set(self.client.peers):
                self.say_hello(slot, BRIEFLY_S)
            self.over.wait(10)

    def say_hello(self, slot: int, timeout_s: float) -> None:
        began = self.log.stamp()
        try:
            greeting = (None, began, "hello", (self.slot,))
            self.client.worker.send(f"check-{slot}", greeting, timeout=timeout_s)
            self.client.greeted[slot] = next(self.client.order)
        except moorings.Error as error:
            if self.over.is_set() or isinstance(error, moorings.Expelled):
                return  # the main thread knows, or is about to
            if isinstance(error, moorings.Timeout) and timeout_s < TIMEOUT_S:
                # No promise says that a name is found so soon. It gets as long as any other call.
                threading.Thread(target=self.say_hello, args=(slot, TIMEOUT_S), daemon=True).start()
            else:
                self.log("fail", "greet", [slot], began, type(error).__name__, str(error))

    def on_greeting(self, sender: str, kind: str, slot: int) -> None:
        self.client.meet(slot, sender)
        if kind == "hello":
            self.client.send(sender, "welcome", self.slot)

    def try_old_handles(self, successor: moorings.Worker | None) -> None:
        """Once expelled, always expelled, through a new worker too."""
        for held in [*self.anchors, *list(self.client.held)[:8]]:
            handle = held.handle
            uses: dict[str, tuple] = {"fetch": (handle.fetch,)}
            if held.form != "object":
                uses["fetch_rows"] = (handle.fetch_rows, 0, 1)
            if successor:
                uses["send"] = (successor.send, successor.id, (None, 0, "revived", (handle,)))
                uses["dumps"] = (successor.dumps, handle)
                uses["put"] = (successor.put, [handle])
            for name, (function, *arguments) in uses.items():
                try:
                    function(*arguments, timeout=TIMEOUT_S)
                    outcome = "worked"
                except moorings.Error as error:
                    outcome = type(error).__name__
                self.log("old", name, held.key, outcome)
        if self.draft:
            with contextlib.suppress(ValueError, moorings.Error):
                self.draft.array[:] = 0xEE  # if this reaches another value, its reader will see

    def forget_memory(self) -> None:
        self.draft = None
        for number in list(self.load.kept):
            self.load.let_go(number)

    def forget(self) -> None:
        self.forget_memory()
        self.anchors.clear()
        self.crowd.forget()
        self.client.held.clear()
        self.client.agenda.clear()
        self.client.worker.close()

    def plan_own_faults(self) -> None:
        """The faults that only the worker itself can time."""
        for fault in self.plan.faults:
            if fault.start < self.log.now():
                continue
            if fault.after_put and self.slot == self.first_slot_spared(fault.hosts[0]):
                self.at(fault.start, self.put_and_lose_host, fault)
            elif fault.slot != self.slot:
                continue
            elif fault.kind == "leave":
                self.at(fault.start, self.leave, False)
            elif fault.kind == "busy-worker":
                self.at(fault.start, self.hold_the_gil, int(fault.end - fault.start))
            else:
                self.at(fault.start - 3, self.take_ballast, fault.end - fault.start + 6)

    def first_slot_spared(self, host: int) -> int:
        hit = {fault.slot for fault in self.plan.faults}
        return next((slot for slot in self.plan.slots_on(host) if slot not in hit), host)

    def take_ballast(self, seconds: float) -> None:
        """Something large to die with, so that the operating system's count shows a leak."""
        if not self.load.finishing and (held := self.client.put(values.BALLAST_BYTES, "array")):
            self.load.on_value(held, seconds)

    def fill_host_in_turn(self) -> None:
        """In a thread of its own, since the worker's puts wait for the room too."""
        for start in self.plan.fills_of(self.client.host):
            if start > self.log.now() and not self.over.wait(start - self.log.now()):
                self.log("filling")
                with contextlib.suppress(moorings.Error):  # the main thread meets it too
                    self.take_all_room(start + FILL_S)

    def take_all_room(self, until: float) -> None:
        drafts, nbytes = [], values.BALLAST_BYTES
        while self.log.now() < until:
            try:
                drafts.append(self.client.worker.create(nbytes, "u1", timeout=0.05))
            except moorings.StoreFull:
                if nbytes == DRAFT_BYTES:
                    self.log("full")
                nbytes = max(nbytes // 8, 1 << 10)

    def hold_the_gil(self, seconds: int) -> None:
        start = self.log.now()
        self.log("busy")  # the fault is recorded at its end, which a lost host never reaches
        ctypes.PyDLL(None).sleep(seconds)
        self.log.fault(
            Fault("busy-worker", start, self.log.now(), [self.client.host], slot=self.slot)
        )

    def put_and_lose_host(self, planned: Fault) -> None:
        pid = node_pid(self.address)
        host = self.client.host
        far = [peer for slot, peer in self.client.peers.items() if slot % self.plan.hosts != host]
        self.client.flush()
        held = self.client.put(values.BALLAST_BYTES, "array")
        if held:
            self.load.hand_over(held, set(far[:3]), wait_s=2)
            self.client.flush()
        if pid and self.log.now() < planned.start + 3:
            self.log.fault(Fault("kill-node", self.log.now(), hosts=[host], after_put=bool(held)))
            os.kill(pid, signal.SIGKILL)
