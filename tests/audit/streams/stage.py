"""A cluster, its clients and the faults. It needs a network namespace of its own."""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import moorings
from moorings._launch._cluster import status_of
from support import WARM_POOL_BYTES, command, eventually, shared_bytes
from support.faults import leader, paused
from support.network import cut_off, heal
from support.recoveries import force_recovery

from .. import record
from . import FIELDS, LIVE, QUEUE, RANKS, TERMS

WRITERS = [("threads", QUEUE), ("tasks", QUEUE), ("model", LIVE)]
READERS = [("trainer", QUEUE)] * 3 + [
    (role, stream) for role in ("counter", "plot") for stream in (QUEUE, LIVE)
]
TEAM = [(f"rank-{rank}", FIELDS) for rank in range(RANKS)]
TEAMS_READERS = [("counter", FIELDS), ("plot", FIELDS)]
EXPEL_AFTER = 5
PATIENCE = 90
ENVIRONMENT = os.environ | {
    "PYTHONPATH": str(Path(__file__).parents[2]),
    "OPENBLAS_NUM_THREADS": "1",
}


class Stage:
    def __init__(self, folder, cluster, seed, biggest, has_team=False):
        self.streams = [QUEUE, LIVE] + [FIELDS] * has_team
        self.writers = WRITERS + TEAM * has_team
        self.jobs = self.writers + READERS + TEAMS_READERS * has_team
        self.folder, self.cluster, self.biggest = folder, cluster, biggest
        self.chance, self.placing = random.Random(seed), random.Random(seed)
        self.lives = (f"{seed}.{life}" for life in itertools.count())
        (folder / "record").mkdir()
        self.recorder = record.Recorder(folder / "record")
        self.clients, self.is_done = {}, threading.Event()

    def run(self, faults):
        keeper = threading.Thread(target=self.keep_clients)
        keeper.start()
        try:
            self.await_progress()
            for fault in faults:
                with self.recorder.call("fault", kind=fault):
                    getattr(self, fault)()
                self.await_progress()
            self.finish()
        finally:
            self.is_done.set()
            keeper.join()
            for client in self.clients.values():
                client.kill()
                client.wait()

    def launch(self, role, stream):
        node = self.placing.choice([it for it in self.cluster.nodes if it.running])
        who = next(self.lives)
        self.recorder.note("launch", who=who, role=role, stream=stream, node=node.id)
        words = self.folder, node.address, role, stream, who, str(self.biggest)
        with open(self.folder / "clients.log", "a") as log:
            module = sys.executable, "-m", "audit.streams.client"
            return subprocess.Popen([*module, *words], stderr=log, env=ENVIRONMENT)

    def keep_clients(self):
        while not self.is_done.wait(0.1):
            for slot, job in enumerate(self.jobs):
                if slot not in self.clients or self.clients[slot].poll():
                    self.clients[slot] = self.launch(*job)

    def connect(self):
        return moorings.connect(next(it for it in self.cluster.nodes if it.running).address)

    def await_progress(self):
        """Until every cursor has done an item that was appended after this began."""
        began, cursors = record.now(), sum(len(TERMS[it]["cursors"]) for it in self.streams)

        def has_progressed():
            events = [it for it in record.read(self.folder / "record") if it.start > began]
            new = {(it.stream, it.number) for it in events if it.op == "append" and it.ok}
            written = {it.step for it in events if it.op == "write" and it.step > it.resumed}
            new |= {(FIELDS, it.number) for it in events if it.op == "read" and it.step in written}
            done = [it for it in events if it.op == "done" and (it.stream, it.number) in new]
            time.sleep(0.5)
            return len({(it.stream, it.cursor) for it in done if it.ok}) == cursors

        eventually(has_progressed, PATIENCE, lambda: "that the streams flow")

    def span(self):
        """Sometimes long enough for an expulsion."""
        return self.chance.choice([0.5, 1.5, 2.5, EXPEL_AFTER + 4])

    def some_node(self):
        return self.chance.choice(self.cluster.nodes)

    def some_client(self):
        return self.clients[self.chance.randrange(len(self.clients))]

    def await_repairs(self):
        """The promises allow for one lost host at a time."""

        def is_sound():
            told = [status_of(node) for node in self.cluster.nodes]
            troubles = "under_replicated", "absent", "repairs", "missing_voters", "undescribed"
            return all(
                len(it.get("hosts", ())) == len(told) and not any(map(it.get, troubles))
                for it in told
            )

        eventually(is_sound, PATIENCE)

    def kill_clients(self):
        for _ in range(6):
            self.some_client().kill()
            time.sleep(0.3)

    def pause_client(self, client=None):
        with contextlib.suppress(ProcessLookupError), paused((client or self.some_client()).pid):
            time.sleep(self.span())

    def some_rank(self):
        return self.clients[self.jobs.index(self.chance.choice(TEAM))]

    def kill_rank(self):
        self.some_rank().kill()

    def pause_rank(self):
        self.pause_client(self.some_rank())

    def replace_counter(self):
        """Its predecessor is only slow."""
        job = "counter", self.chance.choice(self.streams)
        slot = self.jobs.index(job)
        old = self.clients[slot]
        old.send_signal(signal.SIGSTOP)
        self.clients[slot] = self.launch(*job)
        time.sleep(self.chance.choice([0, 1.5]))
        old.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            old.wait(5)
        old.kill()
        old.wait()

    def kill_node(self, node=None):
        node = node or self.some_node()
        node.kill()
        time.sleep(self.span())
        node.restart()

    def pause_node(self, node=None):
        with paused((node or self.some_node()).pid):
            time.sleep(self.span())
        self.await_repairs()

    def cut_node(self, node=None):
        node = node or self.some_node()
        everyone = filter(None, [*self.cluster.nodes, self.cluster.arbiter])
        cut_off([node], [it for it in everyone if it is not node])
        time.sleep(self.span())
        heal()
        self.await_repairs()

    def cut_link(self):
        one, other = self.chance.sample(self.cluster.nodes, 2)
        cut_off([one], [other])
        time.sleep(self.span())
        heal()
        self.await_repairs()

    def kill_leader(self):
        self.kill_node(leader(self.cluster))

    def pause_leader(self):
        self.pause_node(leader(self.cluster))

    def cut_leader(self):
        self.cut_node(leader(self.cluster))

    def stop_node(self):
        """It drains itself first."""
        node = self.some_node()
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda: not node.running, PATIENCE)
        node.restart()

    def fill_stores(self):
        with contextlib.ExitStack() as stack:
            for node in self.cluster.nodes:
                worker = stack.enter_context(moorings.connect(node.address))
                for size in 4 << 20, 1 << 18, 1 << 15:
                    with contextlib.suppress(
                        moorings.StoreFull, moorings.NotSaved, moorings.Timeout
                    ):
                        for _ in range(40):
                            stack.enter_context(worker.put(bytes(size), timeout=0.5))
            time.sleep(self.span())

    def doubt(self):
        """It needs three hosts that all vote and keep a copy."""
        survivor, *dead = self.chance.sample(self.cluster.nodes, 3)
        self.recorder.note("doubt", dead=[node.id for node in dead])
        for node in dead:
            node.kill()
        force_recovery(survivor, dead)
        time.sleep(2)
        command("recover", "--accept", node=survivor)
        for node in dead:
            node.restart(repaired=False)
        self.await_repairs()

    def await_exits(self, slots):
        eventually(lambda: all(self.clients[it].poll() == 0 for it in slots), PATIENCE)

    def finish(self):
        """The writers close. One more dies, and then one more ends each stream."""
        (self.folder / "over").touch()
        self.await_exits(range(len(self.writers)))
        readers = range(len(self.writers), len(self.clients))
        with self.connect() as worker:

            def open_writer(stream):
                with self.recorder.call("open_writer", stream=stream):
                    return worker.writer(stream, **TERMS[stream], timeout=PATIENCE)

            def are_told():
                return all(
                    (self.folder / f"told-{self.clients[it].pid}").exists() for it in readers
                )

            for told in self.folder.glob("told-*"):
                told.unlink()
            for stream in self.streams:
                open_writer(stream)
            eventually(are_told, PATIENCE, lambda: "that every reader has had PeerGone")
            time.sleep(0.5)
            self.recorder.note("ending")
            for stream in self.streams:
                open_writer(stream).close(timeout=PATIENCE)
            self.await_exits(readers)
            self.look_at_remains(worker)

    def look_at_remains(self, worker):
        """And then at what a load gives back of them."""
        with self.recorder.call("save"):
            worker.save(self.folder / "save")
        self.remove_remains(worker, "remains")
        worker.load(self.folder / "save")
        self.remove_remains(worker, "loaded")

    def remove_remains(self, worker, op):
        for stream in self.streams:
            with worker.reader(stream, cursor="sum") as reader, worker.reader(stream) as plot:
                newest = plot.read(timeout=PATIENCE).number
                self.recorder.note(op, stream=stream, state=reader.state[:3], newest=newest)
        del reader, plot
        # Each newest item and each state is a body with two handles, or one for each rank, at most.
        for most in sum(2 * (1 + (RANKS if it == FIELDS else 2)) for it in self.streams), 0:
            with contextlib.suppress(AssertionError):
                eventually(lambda most=most: worker.stats()["values"] <= most, 15)
            self.recorder.note("memory", count=worker.stats()["values"], most=most)
            for stream in self.streams:
                worker.unpublish(stream)

    def weigh(self):
        """As the operating system counts it, once all have gone."""

        def fullest():
            return max(map(shared_bytes, self.cluster.nodes))

        with contextlib.suppress(AssertionError):
            eventually(lambda: fullest() <= WARM_POOL_BYTES, 15)
        self.recorder.note("memory", count=fullest(), most=WARM_POOL_BYTES)
