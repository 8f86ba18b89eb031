"""What a worker does with values: every way there is to make one, hand it on and let it go."""

import copy
import math
import os
import pickle
from typing import Any

import moorings

from . import values
from .client import FAILED, Client, Held
from .plan import Plan

RELAY_SHARE = 0.35
RELAY_NOTE_S = 2.0  # a relay is recorded this often, and not at every hop
RELAY_MOST_NOTES = 10  # so that relays can't pile up on a cluster that is too slow for them
TICKET_TTL_S = 6
AT_ONCE = -1  # in place of a wait before a value is used
# Hosts pass the first two on in a tree, and the last in a chain.
BROADCAST_BYTES = [1 << 20, 6 << 20, values.BALLAST_BYTES]
STYLES = ["array", "array", "bytes", "object", "async", "draft"]
TICKET_KINDS = ["addressed", "open", "pickled", "reusable", "expiring", "cancelled"]


class Load:
    def __init__(self, client: Client, plan: Plan):
        self.client, self.plan, self.log, self.rng = client, plan, client.log, client.rng
        self.finishing = False
        # Stand-ins whose first use has failed, by their pickles. Letting one go would spend it.
        self.unloaded: dict[bytes, Any] = {}
        self.kept: dict[int, tuple[str, Any]] = {}
        self.mean_hops = max(1.0, plan.handoffs_per_s / (plan.puts_per_s * RELAY_SHARE))

    def start_something(self) -> None:
        if self.rng.random() < RELAY_SHARE:
            self.start_relay()
        else:
            starts = [self.start_exchange, self.start_ticket, self.start_nested]
            self.rng.choices(starts, [5, 3, 1])[0]()

    def make(self, style: str | None = None, inner: tuple[Held, ...] = ()) -> Held | None:
        return self.client.put(self.some_size(), style or self.rng.choice(STYLES), inner)

    def some_size(self) -> int:
        return int(math.exp(self.rng.uniform(math.log(1 << 10), math.log(1 << 20))))

    def linger_s(self) -> float:
        """Mostly short, but some handles outlast an expulsion or the loss of several hosts."""
        longest = self.rng.choices([0, 2, 20, 120], [30, 40, 22, 8])[0]
        return 0 if self.finishing else self.rng.uniform(0, longest)

    def hand_over(self, held: Held, peers: set[str], wait_s: float = 0) -> None:
        for peer in peers:
            self.client.send(peer, "value", held.packed(), wait_s, key=held.key)
        self.client.drop(held)

    def some_peers(self, held: Held) -> set[str]:
        """Mostly its consumers, if it has any. Otherwise they expect what never comes."""
        if held.aimed_at and self.client.aims.random() < 0.8:
            return set(held.aimed_at)
        return {self.client.pick_peer() for _ in range(self.rng.choice([1, 1, 1, 2, 3]))}

    def start_exchange(self) -> None:
        if self.plan.fused and self.rng.random() < self.plan.fused:
            self.client.put_and_send(self.some_size(), self.client.pick_peer())
        elif held := self.make():
            if self.rng.random() < 0.3:
                self.client.read(held)  # from now on a small value is carried
            self.hand_over(held, self.some_peers(held))

    def start_broadcast(self) -> None:
        """One peer on each host fetches it at the same moment, so that they pass it on."""
        if held := self.client.put(self.rng.choice(BROADCAST_BYTES), "array"):
            self.log("broadcast")
            by_host = {slot % self.plan.hosts: peer for slot, peer in self.client.peers.items()}
            for peer in by_host.values():
                self.client.send(peer, "value", held.packed(), AT_ONCE, key=held.key)
            self.client.drop(held)

    def make_nest(self) -> Held | None:
        held = self.make()
        for _ in range(self.rng.choice([1, 1, 2])):
            if inner := held:
                held = self.make("object", (inner,))
                self.client.drop(inner)
        return held

    def start_nested(self) -> None:
        if held := self.make_nest():
            self.hand_over(held, self.some_peers(held))

    def on_value(self, held: Held, wait_s: float) -> None:
        if wait_s == AT_ONCE:
            self.client.read(held)
            self.client.drop(held)
        else:
            self.client.later(wait_s or self.linger_s(), self.use, held)

    def use(self, held: Held, retries: int = 3) -> None:
        """Passes a handle on, or else fetches it, as a rule for the first time, and drops it."""
        forward = not self.finishing and self.rng.random() < 0.25
        if held.form != "object" and self.rng.random() < 0.15:
            self.client.read_rows(held)
        elif not forward or self.rng.random() < 0.5:
            data, inner = self.client.read(held)
            if data is None and retries and not self.finishing:
                self.client.later(4, self.use, held, retries - 1)  # it must come back with its host
                return
            for nested in inner:
                self.on_value(nested, 0)
            if data is not None and not self.finishing and self.rng.random() < 0.25:
                self.client.later(self.rng.uniform(1, 25), self.let_go, self.keep(held.key, data))
        self.hand_over(held, {self.client.pick_peer()} if forward else set())

    def keep(self, key: str, data: object) -> int:
        number = next(self.client.order)
        self.log("keep", number, key)
        self.kept[number] = key, data
        return number

    def let_go(self, number: int) -> None:
        key, data = self.kept.pop(number)
        wrong = values.difference(key, data)
        del data
        self.log("kept", number, key, wrong)

    def start_relay(self) -> None:
        carried = self.rng.random() < 0.2
        held = self.client.put(1024, "array") if carried else self.make("array")
        if held:
            if carried:
                self.client.read(held)
            self.log("relay", held.key)
            hops = 1 + int(self.rng.uniform(0, 2 * self.mean_hops))
            self.client.held.remove(held)
            self.on_relay(held.key, held.handle, hops, self.log.now(), 0)
            self.log("drop", held.key)

    def on_relay(self, key: str, handle: Any, hops: int, noted_at: float, notes: int) -> None:
        """The message is all that keeps the value alive, as each sender drops at once."""
        now = self.log.now()
        if abs(now - noted_at) > RELAY_NOTE_S:
            self.log("hop", key)
            # A clock that is far behind the last one says nothing of the relay's age.
            noted_at, notes = now, notes + (now > noted_at)
        if hops and notes < RELAY_MOST_NOTES and not self.finishing:
            peer = self.client.pick_peer()
            if self.client.send(peer, "relay", key, handle, hops - 1, noted_at, notes):
                handle.drop()
                return
        self.log("landed", key)
        self.use(self.client.hold(key, "array", handle))

    def start_ticket(self) -> None:
        if not (held := self.make_nest() if self.rng.random() < 0.25 else self.make()):
            return
        kind = self.rng.choice(TICKET_KINDS)
        peers = self.some_peers(held) if kind in ("addressed", "reusable") else set()
        peers = peers or {self.client.pick_peer()}
        if self.rng.random() < 0.2:
            for inner in self.client.read(held)[1]:
                self.client.drop(inner)
        ticket, data = self.issue(held, kind, sorted(peers) if kind == "addressed" else None)
        if data is not FAILED:
            self.deliver_ticket(ticket, data, peers)

    def issue(self, held: Held, kind: str, to: list[str] | None) -> tuple[dict[str, str], bytes]:
        ticket = {"id": os.urandom(6).hex(), "key": held.key, "kind": kind}
        ttl = TICKET_TTL_S if kind == "expiring" else None
        self.log("ticket", ticket["id"], held.key, kind, to, ttl)
        subject = {**ticket, "to": to}
        data = self.client.call(
            "dumps", subject, self._dumps, held, kind, to, ttl, timed=kind != "pickled"
        )
        self.log("issued", ticket["id"], data is not FAILED)
        self.client.drop(held)
        return ticket, data

    def _dumps(self, held: Held, kind: str, to: list[str] | None, ttl: float | None, timeout):
        if kind == "pickled":
            return pickle.dumps(held.packed())
        reusable = kind == "reusable"
        worker = self.client.worker
        return worker.dumps(held.packed(), to=to, reusable=reusable, ttl=ttl, timeout=timeout)

    def deliver_ticket(self, ticket: dict[str, str], data: bytes, peers: set[str]) -> None:
        kind = ticket["kind"]
        if kind in ("reusable", "cancelled"):
            self.client.later(self.rng.uniform(0, 12), self.cancel, ticket, data)
        if kind == "expiring" and self.rng.random() < 0.5:
            return  # only its deadline lets the value go
        for peer in peers:
            sent = self.client.send(peer, "ticket", ticket, data, "first")
            if not sent and kind == "open":
                self.cancel(ticket, data)
        stranger = self.client.pick_peer()
        if kind == "addressed" and stranger not in peers and self.rng.random() < 0.3:
            self.client.send(stranger, "ticket", ticket, data, "stranger")

    def cancel(self, ticket: dict[str, str], data: bytes) -> None:
        self.log("cancelling", ticket["id"])
        if self.client.call("cancel", ticket, self.client.worker.cancel, data) is not FAILED:
            self.log("cancelled", ticket["id"])

    def on_ticket(self, ticket: dict[str, str], data: bytes, turn: str) -> None:
        self.client.later(self.linger_s(), self.redeem, ticket, data, turn)

    def redeem(self, ticket: dict[str, str], data: bytes, turn: str, retries: int = 8) -> None:
        subject, timed = {**ticket, "turn": turn}, ticket["kind"] != "pickled"
        packed = self.client.call("loads", subject, self._loads, ticket, data, timed=timed)
        if packed is FAILED:
            # It must come back with either of its hosts, and a load that failed doesn't spend it.
            again = self.client.last_error not in (moorings.HandleExpired, moorings.BadHandle)
            if again and retries and not self.finishing:
                self.client.later(4, self.redeem, ticket, data, turn, retries - 1)
            return
        if packed[2].holder != self.client.worker.id:
            packed[2].drop()  # this worker is expelled, so `pickle.loads` connected another
            return
        held = self.client.hold(*packed)
        self.log("loaded", ticket["id"], turn)
        self.on_value(held, 0)
        if turn == "first" and not self.finishing and self.rng.random() < 0.3:
            self.client.later(self.rng.uniform(0, 4), self.redeem, ticket, data, "again")

    def _loads(self, ticket: dict[str, str], data: bytes, timeout):
        if ticket["kind"] != "pickled":
            return self.client.worker.loads(data, timeout=timeout)
        packed = self.unloaded.get(data) or pickle.loads(data)
        if isinstance(packed[2], moorings.Handle):
            return packed
        self.unloaded[data] = packed
        handle = copy.copy(packed[2])
        self.unloaded.pop(data)[2].drop()
        return *packed[:2], handle
