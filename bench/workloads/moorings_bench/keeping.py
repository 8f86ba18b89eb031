"""The consumers of `bytes --keep`: they hold each value for a while, and then read it again."""

from collections import deque
from time import monotonic

import moorings

from .player import PATIENCE_S, Player


class KeepingPlayer(Player):
    tick_s = 0.02

    def __init__(self, *arguments, keep_s: float) -> None:
        super().__init__(*arguments)
        self.keep_s = keep_s
        self.kept: deque = deque()
        self.rereads: list[tuple[int, float]] = []

    def finish_with(self, handle: moorings.Handle, offset: int, size: int) -> None:
        self.kept.append((monotonic() + self.keep_s, handle, offset, size))

    def work(self, now_s: float) -> None:
        while self.kept and self.kept[0][0] <= monotonic():
            self.reread()

    def reread(self) -> None:
        _, handle, offset, size = self.kept.popleft()
        began = monotonic()
        try:
            with handle:
                self.script.payload.check(handle.fetch(timeout=PATIENCE_S), offset, size)
        except moorings.Error as error:
            self.note_error(error)
        if 0 <= began - self.origin < self.script.duration_s:
            self.rereads.append((size, monotonic() - began))

    def held(self) -> int:
        return len(self.kept)

    def let_go(self) -> None:
        while self.kept:
            self.reread()

    def findings(self) -> dict:
        return {"rereads": self.rereads}
