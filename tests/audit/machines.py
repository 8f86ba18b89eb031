"""The stage on separate machines, each of which is one host. The first has the arbiters too.

All go through the same plan, meet before and after each fault, and do their own part of it. They
meet at a hub on the first machine, on a port that no cut touches. It also gives them one clock,
carries the workers' cards and tickets, and gathers the records.
"""

import collections
import contextlib
import os
import subprocess
import threading
import time
from multiprocessing.managers import BaseManager

from support import eventually
from support.network import shell

from . import record
from .stage import ARBITERS, Stage

HUB_PORT = 7500
PORTS = collections.defaultdict(lambda: "7400", {ARBITERS: "7100-7102"})
# The number of our routing rules, and of their table, whose only route leads nowhere.
TABLE = 7400


class Hub:
    def __init__(self, machines, folder):
        self.folder, self.barrier, self.lock = folder, threading.Barrier(machines), threading.Lock()
        self.mail, self.news = [[] for _ in range(machines)], None

    def time(self):
        return time.monotonic()

    def meet(self, rank, news):
        """Gives the first machine's news to all."""
        if rank == 0:
            self.news = news
        self.barrier.wait(180)
        news = self.news
        self.barrier.wait(180)
        return news

    def swap(self, rank, parcels):
        with self.lock:
            for to, *parcel in parcels:
                self.mail[to].append(parcel)
            mine, self.mail[rank] = self.mail[rank], []
        return mine

    def store(self, rank, name, data):
        (self.folder / f"from-{rank}").mkdir(exist_ok=True)
        (self.folder / f"from-{rank}" / name).write_bytes(data)


class Line(BaseManager):
    """Only those who have the secret are served."""


class Machine(Stage):
    def __init__(self, folder, run, rank, addresses, secret):
        self.rank, self.addresses, self.secret = rank, addresses, secret
        line, hub = Line((addresses[0], HUB_PORT), secret), Hub(len(addresses), folder)
        Line.register("hub", lambda: hub)
        if rank == 0:
            threading.Thread(target=line.get_server().serve_forever, daemon=True).start()

        def connect():
            with contextlib.suppress(ConnectionError):
                line.connect()
                return line.hub()

        self.hub = eventually(connect, 180)
        self.meet()
        self.first_comparison = self.compare_clocks()
        record.set_clock(self.first_comparison[1])
        super().__init__(folder, run)
        self.here = [rank, ARBITERS] if rank == 0 else [rank]
        self.archivists = []  # The machines share no directory.

    def meet(self, news=None):
        return self.hub.meet(self.rank, news)

    def compare_clocks(self):
        """The shortest round trip, and how far the hub's clock was ahead in the middle of it."""
        probes = []
        for _ in range(50):
            asked, theirs, answered = time.monotonic(), self.hub.time(), time.monotonic()
            probes.append((answered - asked, theirs - (asked + answered) / 2))
        return min(probes)

    def lay_network(self):
        self.clear_network()
        shell(f"""
            ip link add audit-sink type veth peer name audit-drain
            ip link set audit-sink arp off up
            ip link set audit-drain up
            ip link set audit-drain address 02:00:00:00:00:01
            ip route add default dev audit-sink src {self.addresses[self.rank]} table {TABLE}
        """)
        places = {host: (address, []) for host, address in enumerate(self.addresses)}
        return {ARBITERS: places[0], **places}

    def clear_network(self):
        script = f"while ip rule del pref {TABLE}; do :; done; ip link del audit-sink"
        subprocess.run(["sh", "-c", script], stderr=subprocess.DEVNULL)

    def rerouting_commands(self, source, target, is_dropped):
        assert {source, target} != {0, ARBITERS}, "these two are on one machine"
        rule = f"pref {TABLE} to {self.places[target][0]} table {TABLE}"
        ends = [f"ipproto tcp dport {PORTS[target]}"] * (source != ARBITERS)
        ends += [f"ipproto tcp sport {PORTS[source]}"] * (target != ARBITERS)
        return [f"ip rule {'add' if is_dropped else 'del'} {rule} {end}" for end in ends]

    def start_clients(self):
        super().start_clients()
        threading.Thread(target=self.carry, daemon=True).start()

    def carry(self):
        """Keeps each machine's folder as if all shared it: a card goes to all, a letter to one."""
        carried, others = {}, [host for host in self.hosts if host != self.rank]
        boxes = [slot for slot in self.loaders if self.host_of_slot(slot) != self.rank]
        cards = [f"slot-{slot}" for slot in self.loaders if slot not in boxes]
        cards += [f"crowd/slot-{slot}" for slot in self.crowd if slot in self.clients]
        while not self.is_done.wait(0.1):
            parcels = []
            for card in cards:
                with contextlib.suppress(FileNotFoundError):
                    if (id := os.readlink(f"{self.folder}/{card}")) != carried.get(card):
                        carried[card] = id
                        parcels += [(to, card, id) for to in others]
            for slot in boxes:
                for letter in list((self.folder / f"post-{slot}").iterdir()):
                    name = f"post-{slot}/{letter.name}"
                    parcels.append((self.host_of_slot(slot), name, letter.read_bytes()))
                    letter.unlink()
            for name, content in self.hub.swap(self.rank, parcels):
                parcel = self.folder / "parcel"
                (parcel.symlink_to if isinstance(content, str) else parcel.write_bytes)(content)
                parcel.rename(self.folder / name)

    def finish(self):
        super().finish()
        (first_trip, first_lead), (trip, lead) = self.first_comparison, self.compare_clocks()
        self.recorder.note("clock", skew=abs(lead - first_lead) + max(trip, first_trip) / 2)
        for path in self.record.iterdir() if self.rank else ():
            self.hub.store(self.rank, path.name, path.read_bytes())
        self.meet()
        # The hub ends with the first machine, and its last answers must get out.
        time.sleep(1 + (self.rank > 0))

    def close(self):
        super().close()
        self.clear_network()
