"""Sole handles passed along long chains, as fast as the cluster takes them."""

import itertools
import subprocess
from time import monotonic

import numpy as np

import moorings

from .frees import native_worker
from .payload import KB, offsets
from .player import PATIENCE_S, Player
from .team import Failed

CHAIN_HOPS = 10_000


class RelayPlayer(Player):
    """A message is (handle, hops left, offset). A chain ends in a fetch, and a new one starts."""

    def __init__(self, *common, chains: int, seed: int) -> None:
        super().__init__(*common)
        rng = np.random.default_rng([seed, self.index])
        others = [to for i, to in enumerate(self.ids) if (i - self.index) % self.script.hosts]
        self.receivers = itertools.cycle([others[i] for i in rng.integers(len(others), size=4099)])
        self.offsets = itertools.cycle(offsets(rng, 4099))
        self.first_lengths = (1 + rng.integers(CHAIN_HOPS, size=chains)).tolist()

    def agenda(self) -> list[tuple]:
        return [(-self.script.warm_up_s, self.start_chain, hops) for hops in self.first_lengths]

    def start_chain(self, hops: int) -> None:
        offset = next(self.offsets)
        with self.worker.put(self.script.payload.array(offset, KB), timeout=PATIENCE_S) as handle:
            self.worker.send(next(self.receivers), (handle, hops - 1, offset))

    def take(self, messages: list) -> None:
        running = monotonic() - self.origin < self.script.load_ends_s
        send, receivers = self.worker.send, self.receivers
        for message in messages:
            body = message.body
            if type(body) is not tuple:
                self.pass_exchange_on(body)
                continue
            self.handoffs += 1
            handle, hops, offset = body
            try:
                if hops and running:
                    send(next(receivers), (handle, hops - 1, offset))
                else:
                    self.script.payload.check(handle.fetch(timeout=PATIENCE_S), offset, KB)
                    if running:
                        self.start_chain(CHAIN_HOPS)
            except moorings.Error as error:
                self.note_error(error)
            handle.drop()


class NativeRelay:
    """A native worker that runs chains. It hands on to those whose `index % hosts` differs."""

    def __init__(
        self, node: str, seed: int, index: int, workers: int, hosts: int, chains: int
    ) -> None:
        flags = {"node": node, "seed": seed, "index": index, "workers": workers, "hosts": hosts}
        flags |= {"chains": chains, "hops": CHAIN_HOPS}
        command = [*native_worker("relay"), *(f"--{k}={v}" for k, v in flags.items())]
        self.index, pipe = index, subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, bufsize=1)

    def tell(self, word: str) -> None:
        print(word, file=self.process.stdin)

    def hear(self) -> list[str]:
        assert self.process.stdout
        if not (words := self.process.stdout.readline().split()):
            raise Failed(f"native worker {self.index} stopped; see its message above")
        return words

    def count(self) -> list[int]:
        """The handoffs that it has received, and its errors."""
        self.tell("count")
        return list(map(int, self.hear()))

    def dismiss(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()

    def await_end(self) -> None:
        if self.process.wait():
            raise Failed(f"native worker {self.index} failed; see its message above")


class NativeRelayPlayer(Player):
    """Leaves the chains to a native worker on its host, and keeps only the timed exchanges."""

    def __init__(self, *common, chains: int, seed: int) -> None:
        super().__init__(*common)
        self.chains, self.seed = chains, seed

    def prepare(self) -> None:
        sizes = (self.script.workers, self.script.hosts, self.chains)
        self.native = NativeRelay(self.worker.address, self.seed, self.index, *sizes)
        self.native.hear()

    def agenda(self) -> list[tuple]:
        script, tell = self.script, self.native.tell
        return [(-script.warm_up_s, tell, "go"), (script.load_ends_s, tell, "stop")]

    def mark(self, _) -> None:
        self.handoffs, self.errors["native"] = self.native.count()
        super().mark(_)

    def let_go(self) -> None:
        self.mark(None)
        self.native.dismiss()
        self.native.await_end()
