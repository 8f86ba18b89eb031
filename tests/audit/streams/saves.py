"""Promise 8 under faults: saves are taken while the streams flow, and then read out."""

import contextlib
import itertools
import random
import threading

import moorings

from . import FIELDS, LIVE, TERMS, place_of
from .bodies import look_at
from .stage import PATIENCE, Stage


class SavingStage(Stage):
    def run(self, faults):
        (self.folder / "saves").mkdir()
        self.has_saved_enough, self.saver = threading.Event(), threading.Thread(target=self.save)
        self.saver.start()
        try:
            super().run(faults)
        finally:
            self.has_saved_enough.set()

    def save(self):
        for serial in itertools.count():
            if self.has_saved_enough.wait(0.3):
                return
            node = random.choice([it for it in self.cluster.nodes if it.running])
            with (
                contextlib.suppress(moorings.Error),
                moorings.connect(node.address) as worker,
                self.recorder.call("busy_save", serial=serial),
            ):
                worker.save(self.folder / "saves" / str(serial))

    def finish(self):
        self.has_saved_enough.set()
        self.saver.join(PATIENCE)
        assert not self.saver.is_alive(), "a save hangs"
        super().finish()

    def read_out_saves(self, worker, events):
        """The worker is another cluster's. A save that failed may be whole all the same."""
        for save in (it for it in events if it.op == "busy_save"):
            try:
                worker.load(self.folder / "saves" / str(save.serial))
            except moorings.Error:
                assert not save.ok and not worker.published(), save
                continue
            for stream in self.streams:
                worker.writer(stream, **TERMS[stream]).close()
                appended = worker.stats()["streams"][stream]["appended"]
                for cursor in TERMS[stream]["cursors"]:
                    facts = {"of": stream, "cursor": cursor, "appended": appended}
                    facts |= read_out(worker, stream, cursor)
                    self.recorder.note("saved", serial=save.serial, **facts)
                worker.unpublish(stream)


def read_out(worker, stream, cursor):
    rest = []
    with worker.reader(stream, cursor=cursor) as reader:
        for item in reader:
            with item:
                seen = look_at(item.body)
                key = seen["key"] if seen["is_whole"] else "not whole"
                rest.append((item.number, item.missed, key))
        return {"state": (reader.state or (0, 0, 0))[:3], "rest": rest}


def objections(events):
    saves = {it.serial: it for it in events if it.op == "busy_save"}
    appends = [it for it in events if it.op == "append" and it.number is not None]
    keys = {(it.stream, it.number): it.key for it in appends}
    keys |= {(FIELDS, it.number): it.key for it in events if it.stream == FIELDS and it.key}
    flushes = [it for it in events if it.op == "team_flush" and it.ok]
    for saved in (it for it in events if it.op == "saved"):
        save, places = saves[saved.serial], [place_of(it[0]) for it in saved.rest]
        for append in (it for it in appends if it.stream == saved.of):
            is_in_it = place_of(append.number) < saved.appended
            if append.start > save.end if is_in_it else append.end < save.start:
                yield f"8: {saved} is of another time than {append}"
        if saved.of == FIELDS and any(
            it.end < save.start and it.step >= saved.appended for it in flushes
        ):
            yield f"8: a confirmed step is missing: {saved}"
        for number, _, key in saved.rest:
            if key == "not whole" or keys.get((saved.of, number), key) != key:
                yield f"8: item {number} has changed: {saved}"
        ours = "done", saved.of, saved.cursor
        dones = [it for it in events if (it.op, it.stream, it.cursor) == ours]
        if any(it.ok and it.end < save.start and place_of(it.number) in places for it in dones):
            yield f"8: an item that was done is to be done again: {saved}"
        tried = {place_of(it.number) for it in dones if it.start < save.end}
        if saved.of != LIVE and set(range(saved.appended)) - tried - set(places):
            yield f"8: an item that was not done is missing: {saved}"
        count, total, missed = saved.state
        missed += sum(it[1] for it in saved.rest)
        is_once = saved.of == LIVE or total + sum(places) == sum(range(saved.appended))
        if saved.cursor == "sum" and not (
            is_once and count + missed + len(places) == saved.appended
        ):
            yield f"8: the state and the items are of different moments: {saved}"
