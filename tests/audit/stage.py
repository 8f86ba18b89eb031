"""Real nodes in network namespaces, three arbiters, the clients, and all that can befall them.

It runs inside namespaces of its own. Every fault is recorded from before it starts until after it
has ended.
"""

import collections
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from moorings_check.machine import Starvation
from support import MOORINGS, eventually, shared_bytes
from support.faults import paused
from support.network import SWITCH, add_host, shell

from . import archive, crowd
from .client import NAMES
from .deputy import ROLES
from .record import Recorder, now

ARBITERS = "arbiters"
VOTERS = 3
# The last on each host is its deputy.
WORKERS_PER_HOST = 3
# Nobody has this hardware address, so what is sent to it vanishes without an error.
NOWHERE = "02:00:00:00:00:01"


def spoil(file, dice):
    size = os.fstat(file).st_size
    if dice.random() < 0.2:
        return os.ftruncate(file, dice.randrange(size))
    for _ in range(1 + size // (4 << 20)):
        # Writing in a hole would make a page that the node knows nothing of.
        with contextlib.suppress(OSError):
            os.pwrite(file, b"spoilt", os.lseek(file, dice.randrange(size - 8), os.SEEK_DATA))


def lose_packets(share, prefix=()):
    """From now on, of all that come to this network namespace, or to the prefix's."""
    if share:
        rule = f"numgen random mod 10000 < {round(share * 10000)} counter drop"
        chain = f"chain in {{ type filter hook input priority 0; {rule}; }}"
        shell(f"{' '.join(prefix)} nft 'table inet loss {{ {chain}; }}'")


class Stage:
    """It acts only on the places that are `here`. On one machine, that is all of them."""

    secret = None

    def __init__(self, record, run):
        self.record, self.run, self.random = record, run, random.Random(run.name)
        self.hosts, self.nodes, self.clients = list(range(run.hosts)), {}, {}
        self.here, self.arbiters, self.arbiter_ids = [*self.hosts, ARBITERS], {}, {}
        self.folder, self.recorder = Path("/run/audit"), Recorder(record)
        self.out, self.host_of, self.listing = collections.Counter(), {}, []
        self.dropped, self.rerouting = collections.Counter(), threading.Lock()
        self.is_done, self.disk_size = threading.Event(), "16g" if run.crowd else "4g"
        self.loaders = [
            s for s in range(run.hosts * WORKERS_PER_HOST) if (s + 1) % WORKERS_PER_HOST
        ]
        self.archivists = [] if run.is_basic else self.loaders[:: WORKERS_PER_HOST - 1]
        self.crowd = dict(enumerate(crowd.put_rates(run.crowd), crowd.FIRST_SLOT))

    @property
    def leads(self):
        return ARBITERS in self.here

    def meet(self, news=None):
        """Waits for the other machines, and gives the news of the one that leads."""
        return news

    def call(self, op, **facts):
        """Records something that all the machines do together."""
        return self.recorder.call(op, **facts) if self.leads else contextlib.nullcontext({})

    def lay_network(self):
        shell(f"""
            ip link set lo up
            ip link add switch address 02:00:00:00:00:fe type bridge
            ip address add {SWITCH}/24 dev switch
            ip link set switch up
        """)
        return {ARBITERS: (SWITCH, []), **{host: add_host(host) for host in self.hosts}}

    def start(self):
        shell(f"""
            mount -t tmpfs none /run
            mkdir {self.folder} {self.folder}/crowd
            ln -s '{self.record}' {self.folder}/record
        """)
        (self.folder / "secret").touch(0o600)
        (self.folder / "secret").write_bytes(self.secret or os.urandom(32).hex().encode())
        self.places = self.lay_network()
        self.seeds = [f"{self.places[ARBITERS][0]}:{7100 + number}" for number in range(VOTERS)]
        if self.leads:
            run = self.run
            facts = {it: getattr(run, it) for it in ("name", "hosts", "copies", "is_basic")}
            self.recorder.note("run", **facts)
            for number in range(VOTERS):
                self.launch_arbiter(number)
            eventually(lambda: len(list(self.folder.glob("arbiter-?"))) == VOTERS)
            self.command("init", f"--voters={VOTERS}", arbiter=0)
            self.await_arbiters(*self.arbiters)
        self.meet()
        for host in self.local(self.hosts):
            self.disk(host).mkdir()
            shell(f"mount -t tmpfs -o size={self.disk_size} none {self.disk(host)}")
            self.start_node(host)
        self.meet()
        for place in self.here:
            lose_packets(self.run.loss, self.places[place][1])
        self.start_clients()
        eventually(lambda: len(list(self.folder.glob("slot-*"))) == len(self.loaders), 60)
        chores = [self.watch, self.weigh] + [self.call_roll] * bool(self.crowd)
        eventually(lambda: crowd.write_roll(self.folder) == len(self.crowd), 60)
        (self.folder / "opening").write_text(str(self.meet(now())))
        (self.folder / "opening").rename(self.folder / "opened")
        self.watchers = [threading.Thread(target=each) for each in chores]
        for watcher in self.watchers:
            watcher.start()
        time.sleep(crowd.WARM_UP if self.crowd else 0)

    def close(self):
        self.is_done.set()

    def local(self, hosts):
        return [host for host in hosts if host in self.here]

    def disk(self, host):
        return self.folder / f"disk-{host}"

    def launch(self, name, prefix, *flags):
        words = [*prefix, MOORINGS, "node", *flags, f"--join={','.join(self.seeds)}"]
        words += [f"--socket={self.folder}/{name}", f"--secret-file={self.folder}/secret"]
        with open(self.record / f"{name}.log", "a") as log:
            words.append(f"--copies={self.run.copies}")
            return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log)

    def start_node(self, host):
        address, prefix = self.places[host]
        flags = [f"--listen={address}:7400", "--print-joined", *self.run.flags]
        flags += [f"--spill-directory={self.disk(host)}"] * self.run.spills
        self.nodes[host] = self.launch(f"node-{host}", prefix, *flags)
        assert self.nodes[host].stdout.readline(), f"node {host} did not start"

    def launch_arbiter(self, number):
        flags = ["--arbiter", f"--listen={self.seeds[number]}"]
        flags += [flag for flag in self.run.flags if flag == "--encrypt-values"]
        self.arbiters[number] = self.launch(f"arbiter-{number}", [], *flags)

    def await_arbiters(self, *numbers):
        for number in numbers:
            line = self.arbiters[number].stdout.readline()
            assert line, f"arbiter {number} did not start"
            self.arbiter_ids[number] = json.loads(line)["node"]

    def start_clients(self):
        if self.run.is_basic:
            (self.folder / "basic").touch()
        if self.run.has_giants:
            (self.folder / "giants").touch()
        for slot in self.archivists:
            (self.folder / "shared" / f"saves-{slot}").mkdir(parents=True)
        for slot in self.loaders:
            (self.folder / f"post-{slot}").mkdir()
        for slot in [*range(len(self.hosts) * WORKERS_PER_HOST), *self.crowd]:
            if self.host_of_slot(slot) in self.here:
                self.start_client(slot)

    def start_client(self, slot):
        arguments = self.folder, slot, self.host_of_slot(slot)
        if slot in self.crowd:
            self.clients[slot] = crowd.Forked(*arguments, self.crowd[slot])
            return
        module = "audit.client" if slot in self.loaders else "audit.deputy"
        words = [sys.executable, "-m", module, *map(str, (*arguments, self.run.load))]
        self.clients[slot] = subprocess.Popen(words)

    def host_of_slot(self, slot):
        """The crowd's busiest owner is on the last host."""
        if slot in self.crowd:
            return (slot - crowd.FIRST_SLOT - len(self.crowd)) % len(self.hosts)
        return slot // WORKERS_PER_HOST

    def slots(self, *hosts):
        return [slot for slot in self.clients if self.host_of_slot(slot) in hosts]

    def call_roll(self):
        while not self.is_done.wait(1):
            crowd.write_roll(self.folder)

    def command(self, *words, host=None, arbiter=None):
        """Asks a node that no fault touches, if there is one."""
        well = [each for each in self.nodes if not self.out[each]] or list(self.nodes)
        if arbiter is None:
            name = f"node-{random.choice(well) if host is None else host}"
        else:
            name = f"arbiter-{arbiter}"
        words = [MOORINGS, *words, f"--node={self.folder}/{name}"]
        return subprocess.run(words, capture_output=True, text=True, timeout=90, check=True).stdout

    def watch(self):
        """Machines take turns, and one whose only host has a fault leaves its turn out."""
        period, machines = 3 if self.crowd else 1.5, len(self.hosts) // len(self.nodes)
        first = min(self.nodes)

        def until_turn():
            return period if machines == 1 else (period * first - now()) % (period * machines)

        while not self.is_done.wait(until_turn()):
            if machines == 1 or not self.out[first]:
                with contextlib.suppress(subprocess.SubprocessError):
                    self.look()

    def look(self):
        start = now()
        status = json.loads(self.command("status", "--json"))
        host_at = {f"{self.places[host][0]}:7400": host for host in self.hosts}
        for id, host in status["hosts"].items():
            self.host_of[id] = host_at[host["address"]]
        self.recorder.note("status", start=start, status=status)
        start = now()
        listed = json.loads(self.command("ls", "--json", "--limit=1000000"))
        keepers = {
            value["id"]: [self.host_of.get(id) for id in (value["owner"], *value["backups"])]
            for value in listed["values"]
        }
        short = [value["id"] for value in listed["values"] if value["under_replicated"]]
        named = collections.defaultdict(list)
        for value in listed["values"]:
            for holder in value["holders"]:
                if holder["kind"] == "published":
                    named[holder["name"]].append(value["id"])
        self.recorder.note("ls", start=start, keepers=keepers, short=short, named=named)
        self.listing = list(keepers.values())
        if self.run.has_giants and keepers:
            self.listing = [keepers[max(listed["values"], key=lambda it: it["nbytes"])["id"]]]
        return listed

    def weigh(self):
        """Also notes how late it woke, which shows whether the machine itself stalled."""
        starvation = collections.defaultdict(Starvation)
        while not self.is_done.is_set():
            start = now()
            time.sleep(1)
            late, used, starved = now() - start - 1, {}, 0
            for host, node in list(self.nodes.items()):
                with contextlib.suppress(OSError):
                    used[host] = shared_bytes(SimpleNamespace(pid=node.pid))
                    starved = max(starved, starvation[host].share(node.pid))
            spilled = {host: shutil.disk_usage(self.disk(host)).used for host in self.nodes}
            self.recorder.note("memory", used=used, spilled=spilled, late=late, starved=starved)

    def finish(self):
        """The clients let go of everything but stay, since closing would hide a leaked hold."""
        everyone = (*self.nodes.values(), *self.clients.values(), *self.arbiters.values())
        for process in [each for each in everyone if each.poll()]:
            self.recorder.note("crash", why=f"{process.args} ended with {process.poll()}")
        with self.call("ending"):
            self.meet()
            (self.folder / "ending").touch()
            sizes, deadline = None, now() + 120
            own = self.record / f"{os.getpid()}.jsonl"
            files = [path for path in self.record.glob("*.jsonl") if path != own]
            while sizes != (sizes := [path.stat().st_size for path in files]):
                assert now() < deadline, "the clients are still busy"
                time.sleep(3)
            self.meet()
        if self.leads:
            self.sweep()
        self.meet()
        self.is_done.set()
        for watcher in self.watchers:
            watcher.join()
        if self.leads:
            self.look()
        self.meet()

    def sweep(self):
        for name in itertools.chain(NAMES, ROLES, *map(archive.names_of, self.archivists)):
            with (
                self.recorder.call("unpublish", name=name),
                contextlib.suppress(subprocess.CalledProcessError),
            ):
                self.command("unpublish", name)
        time.sleep(15)
        # A worker that was killed with a new ticket in its hands has lost it.
        with self.recorder.call("sweep") as got:
            got["left"] = left = self.look()
            for ticket in left["tickets"]:
                with contextlib.suppress(subprocess.CalledProcessError):
                    self.command("cancel", ticket["id"])
        time.sleep(18 if left["tickets"] else 2)

    def pick(self, count=1):
        return self.random.sample([host for host in self.hosts if not self.out[host]], count)

    def fellow_keepers(self):
        """The hosts that keep the most values together, or the largest giant, the owner first."""
        return list(self.meet(collections.Counter(map(tuple, self.listing)).most_common(1))[0][0])

    @contextlib.contextmanager
    def fault(self, kind, hosts=(), **facts):
        touched = [*hosts, *(facts["others"] if kind == "pair" else ())]
        self.out.update(touched)
        self.meet()
        with self.call("fault", kind=kind, hosts=list(hosts), **facts) as got:
            self.meet()
            yield got
            self.meet()
        self.meet()
        self.out.subtract(touched)

    @contextlib.contextmanager
    def dropping(self, routes):
        """Faults that overlap may drop the same route."""

        def change(step):
            lines = []
            with self.rerouting:
                for source, target in routes:
                    was_dropped = self.dropped[source, target] > 0
                    self.dropped[source, target] += step
                    if source in self.here and was_dropped != (self.dropped[source, target] > 0):
                        lines += self.rerouting_commands(source, target, not was_dropped)
                shell("\n".join(lines))

        change(1)
        yield
        change(-1)

    def rerouting_commands(self, source, target, is_dropped):
        entry = f"{self.places[target][0]} dev {'switch' if source == ARBITERS else 'eth0'}"
        change = f"replace {entry} lladdr {NOWHERE} nud permanent" if is_dropped else f"del {entry}"
        return [" ".join([*self.places[source][1], "ip neigh", change])]

    def routes(self, hosts, others, way="both"):
        out = [(host, other) for host in hosts for other in others]
        return out * (way != "in") + [pair[::-1] for pair in out] * (way != "out")

    @contextlib.contextmanager
    def cut(self, hosts, others=None, arbiters=False, way="both"):
        """`hosts` is the smaller side. With `others`, the rest still reach both."""
        kind = "cut" if others is None else "pair"
        others = [host for host in self.hosts if host not in hosts] if others is None else others
        with (
            self.fault(kind, hosts, others=others, arbiters=arbiters, way=way),
            self.dropping(self.routes(hosts, others + [ARBITERS] * arbiters, way)),
        ):
            yield

    def processes(self, hosts=(), slots=()):
        nodes = [self.nodes[host] for host in self.local(hosts)]
        return nodes + [self.clients[slot] for slot in slots if slot in self.clients]

    @contextlib.contextmanager
    def dead(self, *hosts, power=False):
        """Without power, the workers die too, and nothing tells the peers' sockets."""
        slots = self.slots(*hosts) if power else []
        others = [place for place in self.places if place not in hosts] if power else []
        with self.fault("dead", hosts) as got:
            with self.dropping(self.routes(hosts, others)):
                for process in self.processes(hosts, slots):
                    process.kill()
                yield got
            got.setdefault("known", now())
            self.meet()
            for host in self.local(hosts):
                self.nodes[host].wait()
                self.start_node(host)
            for slot in slots:
                self.start_client(slot)

    @contextlib.contextmanager
    def frozen(self, *hosts, workers=True):
        pids = [process.pid for process in self.processes(hosts, self.slots(*hosts) * workers)]
        with self.fault("frozen", hosts, workers=workers), paused(*pids):
            yield

    @contextlib.contextmanager
    def suspended(self, arbiters):
        """The whole job, in any order, as a batch scheduler does it."""
        processes = [*self.nodes.values(), *self.clients.values()]
        processes += self.arbiters.values() if arbiters else []
        self.random.shuffle(processes)
        with self.fault("suspended"), paused(*(process.pid for process in processes)):
            yield

    @contextlib.contextmanager
    def slow(self, host, mbit):
        ends = [("tc", f"v{host}"), (f"tc -n h{host}", "eth0")]
        limit = f"tbf rate {mbit}mbit burst 256k latency 50ms"
        with self.fault("slow", [host], mbit=mbit):
            shell("\n".join(f"{tc} qdisc add dev {device} root {limit}" for tc, device in ends))
            yield
            shell("\n".join(f"{tc} qdisc del dev {device} root" for tc, device in ends))

    @contextlib.contextmanager
    def full_disks(self, *hosts):
        """Each shrinks to what is on it, every second."""

        def shrink():
            while not is_over.wait(1):
                for disk in disks:
                    size = shutil.disk_usage(disk).used + 4096
                    shell(f"mount -o remount,size={size} {disk} 2>/dev/null || true")

        disks = [self.disk(host) for host in self.local(hosts)]
        is_over, thread = threading.Event(), threading.Thread(target=shrink, daemon=True)
        with self.fault("disk-full", hosts):
            thread.start()
            yield
            is_over.set()
            thread.join()
            shell("\n".join(f"mount -o remount,size={self.disk_size} {disk}" for disk in disks))

    def damage(self, host):
        """Overwrites a few bytes of each of its spill files, or cuts it short."""
        with self.fault("damage", [host]) as got:
            got["files"], dice = 0, random.Random(self.random.random())
            links = [Path(f"/proc/{node.pid}/fd").iterdir() for node in self.processes([host])]
            for link in itertools.chain(*links):
                with contextlib.suppress(OSError, ValueError):
                    if os.readlink(link).startswith(str(self.disk(host))):
                        with open(link, "r+b") as file:
                            spoil(file.fileno(), dice)
                        got["files"] += 1

    @contextlib.contextmanager
    def frozen_workers(self, *slots):
        pids = [process.pid for process in self.processes(slots=slots)]
        with self.fault("frozen-workers", slots=slots), paused(*pids):
            yield

    def end_workers(self, how, *slots):
        with self.fault("killed-worker" if how == signal.SIGKILL else "left", slots=slots):
            for process in self.processes(slots=slots):
                process.send_signal(how)
                process.wait(90)
        for slot in self.clients.keys() & slots:
            self.start_client(slot)

    @contextlib.contextmanager
    def no_arbiters(self, *hosts):
        with self.fault("no-arbiters", hosts), self.dropping(self.routes(hosts, [ARBITERS])):
            yield

    @contextlib.contextmanager
    def log_down(self, lost=False):
        """Every arbiter is paused. If they are `lost`, an operator recovers without them."""
        with self.fault("log-down"):
            if not lost:
                with paused(*(arbiter.pid for arbiter in self.arbiters.values())):
                    yield
                return
            self.kill_arbiters(*self.arbiters)
            yield
            if self.leads:
                self.command(
                    "recover", "--force", f"--without={','.join(self.arbiter_ids.values())}"
                )
                self.command("recover", "--accept")
                self.restart_arbiters(*self.arbiters)

    def kill_arbiters(self, *numbers):
        for number in numbers:
            self.arbiters[number].kill()
            self.arbiters[number].wait()

    def restart_arbiters(self, *numbers):
        for number in numbers:
            self.launch_arbiter(number)
        self.await_arbiters(*numbers)

    def leader(self):
        return json.loads(self.command("status", "--json"))["leader"]

    def kill_leader(self):
        with self.fault("log-down"):
            if not self.leads:
                return
            id = self.leader()
            (number,) = (number for number, its in self.arbiter_ids.items() if its == id)
            self.kill_arbiters(number)
            eventually(lambda: self.leader() not in (id, None), 60)
        self.restart_arbiters(number)
