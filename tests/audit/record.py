"""A record is a folder of JSON lines, one file for each process, all on one monotonic clock.

A call is written before it is made and again when it ends, so a killed process leaves its last
calls behind, unfinished.
"""

import contextlib
import itertools
import json
import math
import os
import time

now = time.monotonic


class Recorder:
    def __init__(self, folder):
        name = folder / f"{os.getpid()}.jsonl"
        self.file = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.numbers = itertools.count()

    def write(self, line):
        os.write(self.file, json.dumps(line, separators=(",", ":")).encode() + b"\n")

    def note(self, op, **facts):
        self.write({"n": next(self.numbers), "op": op, "start": now(), "end": now(), **facts})

    @contextlib.contextmanager
    def call(self, op, **sent):
        """The body adds what it got to the dict that this gives."""
        got = {"n": next(self.numbers)}
        self.write({**got, "op": op, "start": now(), **sent})
        try:
            yield got
        except Exception as error:
            got.update(error=type(error).__name__, why=str(error)[:300])
            raise
        finally:
            self.write({**got, "end": now()})


class Event(dict):
    """Its facts are attributes, and those that it lacks are None."""

    __getattr__ = dict.get

    @property
    def ok(self):
        return self.end < math.inf and not self.error

    def overlaps(self, start, end):
        return self.start <= end and start <= self.end


def read(folder):
    events = []
    for path in folder.glob("*.jsonl"):
        calls = {}
        for line in path.open():
            if line.endswith("\n"):
                facts = json.loads(line)
                calls.setdefault(facts.pop("n"), Event(end=math.inf)).update(facts)
        events += calls.values()
    return sorted(events, key=lambda event: event.start)
