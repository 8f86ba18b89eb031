"""Published names under load. Any worker may publish, look up or remove any of a few names."""

import os

import moorings

from .client import FAILED, Held
from .load import Load

PREFIX = "check/"
NAMES_FOR_EACH_HOST = 2


class Publishing:
    def __init__(self, load: Load):
        self.load, self.client, self.plan = load, load.client, load.plan
        self.log, self.rng, self.worker = load.log, load.rng, load.client.worker
        self.names = [f"{PREFIX}{n}" for n in range(NAMES_FOR_EACH_HOST * self.plan.hosts)]

    def tick(self, due: bool = True) -> None:
        if not self.load.finishing:
            mean_gap_s = self.plan.workers / self.plan.name_calls_per_s
            self.client.later(self.rng.expovariate(1 / mean_gap_s), self.tick)
            if due:
                calls = [self.publish, self.look_up, self.unpublish, self.list_names]
                self.rng.choices(calls, [45, 45, 5, 5])[0](self.rng.choice(self.names))

    def remove_share(self, slot: int) -> None:
        """At the end, so that all that was published must be freed."""
        for name in self.names[slot :: self.plan.workers]:
            self.unpublish(name)

    def publish(self, name: str) -> None:
        makers = self.rng.choices([self.load.make, self.load.make_nest], [4, 1], k=2)
        contents = [held for make in makers if (held := make())]
        if contents:
            subject = self.begin(name, contents)
            edition = subject["id"], [held.packed() for held in contents]
            self.end(
                subject, self.client.call("publish", subject, self.worker.publish, name, edition)
            )
        for held in contents:
            self.client.drop(held)

    def unpublish(self, name: str) -> None:
        subject = self.begin(name, [])
        self.end(subject, self.client.call("unpublish", subject, self.worker.unpublish, name))

    def begin(self, name: str, contents: list[Held]) -> dict[str, str]:
        id = os.urandom(6).hex()
        self.log("changing", id, name, [held.key for held in contents])
        return {"name": name, "id": id}

    def end(self, subject: dict[str, str], result: object) -> None:
        if result is not FAILED:
            self.log("change_made", subject["id"])

    def look_up(self, name: str) -> None:
        began = self.log.stamp()
        found = self.client.call("lookup", {"name": name}, self._lookup, name, timed=False)
        if found is not FAILED:
            id, contents = found
            self.log("looked_up", name, began, id)
            for packed in contents:
                self.load.on_value(self.client.hold(*packed), 0)

    def _lookup(self, name: str, timeout: None) -> tuple[str | None, list]:
        try:
            return self.worker.lookup(name)
        except moorings.NotFound:
            return None, []

    def list_names(self, _: str) -> None:
        began = self.log.stamp()
        found = self.client.call("published", {"name": None}, self.worker.published, PREFIX)
        if found is not FAILED:
            self.log("names", began, {name: name in found for name in [*self.names, *found]})
