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

LEAD = "AUDIT_CLOCK_LEAD"
lead = float(os.environ.get(LEAD, 0))


def now():
    return time.monotonic() + lead


def set_clock(seconds):
    """Of this process, and of those that it starts, to agree with another machine's."""
    global lead
    lead, os.environ[LEAD] = seconds, str(seconds)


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

    def __init__(self, **facts):
        super().__init__(facts)
        self.__dict__ = self  # Many times faster than `__getattr__`.

    @property
    def ok(self):
        return self.end < math.inf and not self.error

    def overlaps(self, start, end):
        return self.start <= end and start <= self.end


def read(folder):
    """Each event is widened by as much as the machines' clocks may have been out."""
    events = []
    for path in folder.rglob("*.jsonl"):
        calls = {}
        for line in path.open():
            if line.endswith("\n"):
                facts = json.loads(line)
                if (number := facts.pop("n")) not in calls:
                    calls[number] = Event(end=math.inf)
                calls[number].update(facts)
        events += calls.values()
    if skew := max((event.skew for event in events if event.op == "clock"), default=0):
        for event in events:
            event.update(start=event.start - skew, end=event.end + skew)
    return sorted(events, key=lambda event: event.start)
