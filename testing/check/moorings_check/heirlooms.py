"""Open tickets and published names that are made before the faults, and used only after them all.

The rest of the load replaces a name within seconds, and forgets a ticket with its worker. These are
noted in a file, so they outlast any number of workers and nodes.
"""

import json
import os
from pathlib import Path

from .client import FAILED
from .publishing import Publishing

PREFIX = "heirloom/"


class Heirlooms:
    def __init__(self, publishing: Publishing, slot: int, folder: Path):
        self.publishing, self.load, self.log = publishing, publishing.load, publishing.log
        self.path = folder / f"heirlooms-{slot}.txt"

    def make(self) -> None:
        if self.path.exists():
            return
        with self.path.open("w", buffering=1) as file:
            for _ in range(self.load.plan.heirlooms):
                for kept in (self.make_ticket(), self.make_name()):
                    if kept:
                        print(json.dumps(kept), file=file)
                        self.log("heirloom")

    def make_ticket(self) -> list | None:
        load = self.load
        if not (held := load.make_nest() if load.rng.random() < 0.25 else load.make()):
            return None
        ticket, data = load.issue(held, "open", None)
        return None if data is FAILED else [ticket, data.hex()]

    def make_name(self) -> str:
        self.publishing.publish(name := PREFIX + os.urandom(6).hex())
        return name

    def use(self) -> None:
        for kept in map(json.loads, self.path.read_text().splitlines()):
            if isinstance(kept, str):
                self.publishing.look_up(kept)
                self.publishing.unpublish(kept)
            else:
                self.load.redeem(kept[0], bytes.fromhex(kept[1]), "first")
            self.log("inherited")
        self.path.write_text("")
