"""Checks a record. Each objection begins with its promise's number in promises.md."""

import bisect
import collections
import itertools
import math

from . import LIVE, QUEUE, TERMS, place_of

CANCELLED = "TimeoutError", "CancelledError"
# What a client that has lost its node, its name or its loans may die of.
ENDINGS = "Expelled", "FileNotFoundError", "ConnectionRefusedError"
REFUSALS = "taken this one's name", "no longer lent"


def grouped(events, key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


def objections(events):
    everything = grouped(events, lambda it: it.op)
    found = [*of_the_cluster(everything)]
    for stream in sorted({it.stream for it in everything["launch"]}):
        judge = Judge(stream, events, everything)
        rules = judge.order, judge.keeping, judge.bound, judge.loans, judge.ends, judge.repeats
        found += [f"{it} ({stream})" for rule in rules for it in rule()]
    return found


def of_the_cluster(everything):
    for end in everything["exit"]:
        if end.error not in ENDINGS and not any(it in end.why for it in REFUSALS):
            yield f"0: a client died of {end}"
    yield from (f"7: memory stays: {it}" for it in everything["memory"] if it.count > it.most)
    for saved, loaded in zip(everything["remains"], everything["loaded"], strict=True):
        if (saved.stream, saved.state, saved.newest) != (
            loaded.stream,
            loaded.state,
            loaded.newest,
        ):
            yield f"8: {saved} came back as {loaded}"


class Judge:
    """Of one stream."""

    def __init__(self, stream, events, everything):
        self.stream, self.everything = stream, everything
        self.calls = calls = grouped((it for it in events if it.stream == stream), lambda it: it.op)
        self.confirmed = [it for it in calls["append"] if it.ok and it.number is not None]
        self.lent = [it for it in calls["read"] if it.number is not None]
        self.looks = [it for it in calls["look"] if it.ok]
        self.numbers = {it.key: it.number for it in self.confirmed + self.looks}
        (self.remains,) = calls["remains"]
        self.count = place_of(self.remains.newest) + 1
        # A forced recovery may lose what only its dead hosts had heard.
        dead = {node for it in everything["doubt"] for node in it.dead}
        self.forgotten = {it.who for it in everything["launch"] if it.node in dead}

    def order(self):
        yield from (f"1: not whole: {it}" for it in self.looks if not it.is_whole)
        pairs = {(it.key, it.number) for it in self.confirmed + self.looks if not self.is_void(it)}
        for side, promise in (0, "6: added twice"), (1, "1: two items have one number"):
            for same in grouped(pairs, lambda it, side=side: it[side]).values():
                if len(same) > 1:
                    yield f"{promise}: {same}"
        earliest_end = math.inf
        for append in sorted(self.confirmed, key=lambda it: -it.number):
            if earliest_end < append.start:
                yield f"1: it is before an item that was confirmed before it began: {append}"
            earliest_end = min(earliest_end, append.end)
        for (_, cursor), reads in grouped(self.lent, lambda it: (it.who, it.cursor)).items():
            for one, after in itertools.pairwise(reads) if cursor != "work" else ():
                if after.number < one.number + (cursor is None):
                    yield f"1: it went back from {one.number}: {after}"
                skipped = place_of(after.number) - place_of(one.number) - 1
                if cursor is None and after.missed != skipped:
                    yield f"2: a plot skipped {skipped}: {after}"

    def is_void(self, event):
        return event.op != "append" and event.who in self.forgotten

    def keeping(self):
        for look in self.calls["look"]:
            if look.error == "ValueLost" or look.error == "HandleExpired" and self.went_on(look):
                yield f"2: an item's value has gone: {look}"
        count, total, missed = self.remains.state
        if count + missed != self.count:
            yield f"2: {count} were done and {missed} missed, of {self.count}"
        if self.stream == LIVE:
            return
        if missed or total != sum(range(self.count)):
            yield f"4: the state has not counted each item once: {self.remains}"
        for cursor in TERMS[self.stream]["cursors"]:
            tried = [it for it in self.calls["done"] if it.cursor == cursor]
            if undone := set(range(self.count)) - {place_of(it.number) for it in tried}:
                yield f"2: {cursor} never did {sorted(undone)}"
        seen = {it.key for it in self.looks}
        yield from (f"2: lost: {it}" for it in self.confirmed if it.key not in seen)

    def went_on(self, event):
        """Whether its reader was still open after it."""
        return any(it.who == event.who and it.start > event.end for it in self.lent)

    def bound(self):
        held_up = [
            it for it in self.calls["append"] if f'room in "{self.stream}"' in (it.why or "")
        ]
        if self.stream != QUEUE:
            yield from (f"3: a reader held it up: {it}" for it in held_up)
            return
        began = {}
        for done in self.calls["done"]:
            began.setdefault((place_of(done.number), done.cursor), done.start)
        cursors, keep = TERMS[QUEUE]["cursors"], TERMS[QUEUE]["keep"]
        ends = [max(began.get((at, it), math.inf) for it in cursors) for at in range(self.count)]
        for append in self.confirmed:
            if sum(end > append.end for end in ends[: place_of(append.number) + 1]) > keep:
                yield f"3: the stream was full: {append}"
        for append in (it for it in held_up if "cursor" not in it.why):
            # There is none to name if all was done meanwhile.
            earlier = (place_of(it.number) for it in self.confirmed if it.end < append.start)
            if any(ends[place] > append.end for place in earlier):
                yield f"3: it names no cursor: {append}"

    def loans(self):
        done = {(it.who, it.read): it for it in self.calls["done"] if it.ok}
        lent = [it for it in self.lent if it.cursor and not self.is_void(it)]
        unseen = 0
        for reads in grouped(lent, lambda it: (it.cursor, it.number)).values():
            reads.sort(key=lambda it: it.attempt)
            if any((it.who, it.read) in done for it in reads[:-1]):
                yield f"4: done, and yet lent again: {reads}"
            if len({it.attempt for it in reads}) < len(reads):
                yield f"4: lent twice at once: {reads}"
            unseen += reads[-1].attempt - len(reads)
        # Only a reader's last read can have taken what it never gave.
        last_reads = {it.who: it for it in self.calls["read"] if it.cursor}
        deaths = sum(not it.is_end for it in last_reads.values())
        if unseen > deaths and not self.forgotten:
            yield f"4: {unseen} attempts were never seen, and only {deaths} readers died"

    def ends(self):
        (ending,) = self.everything["ending"]
        for read in self.calls["read"]:
            if read.is_end and read.end < ending.start:
                yield f"5: a loop ended early: {read}"
        told = [it for it in self.calls["read"] if it.error == "PeerGone"]
        for reads in grouped(told, lambda it: it.who).values():
            for one, after in itertools.pairwise(reads):
                openings = self.calls["open_writer"]
                if not any(it.overlaps(one.start, after.end) for it in openings):
                    yield f"5: told twice of one death: {after}"

    def repeats(self):
        flushes = grouped((it for it in self.calls["flush"] if it.ok), lambda it: it.who)
        for append in self.calls["append"]:
            goes_on = append.error in (*CANCELLED, "Unconfirmed")
            is_unknown = append.end == math.inf or append.error == "Expelled"
            if not (goes_on or is_unknown) and append.number is None and append.key in self.numbers:
                yield f"6: it was added all the same: {append}"
            is_flushed = any(it.start > append.end for it in flushes[append.who])
            if self.stream == QUEUE and goes_on and is_flushed and append.key not in self.numbers:
                yield f"6: flushed, and never added: {append}"
        steps = {(it.number, it.step) for it in self.confirmed + self.lent if not self.is_void(it)}
        for one, after in itertools.pairwise(sorted(it for it in steps if it[1] is not None)):
            if after[1] <= one[1]:
                yield f"6: steps do not rise: {one}, {after}"


def of_dropping(events):
    """Of the stream that drops, whose writer resumes. Its steps rise at least as its numbers do."""
    calls = grouped((it for it in events if it.stream == LIVE), lambda it: it.op)
    appends, keep = calls["append"], TERMS[LIVE]["keep"]
    confirmed = [it for it in appends if it.ok and it.number is not None]
    # Whatever is not known to have been skipped may have been added.
    tried = [it for it in appends if not it.ok or it.number is not None]

    def highest(appends, edge):
        """Gives a function from a time to the highest step whose call had that edge before it."""
        appends = sorted(appends, key=lambda it: it[edge])
        steps = [-math.inf, *itertools.accumulate((it.step for it in appends), max)]
        return lambda time: steps[bisect.bisect(appends, time, key=lambda it: it[edge])]

    surely, perhaps = highest(confirmed, "end"), highest(tried, "start")
    for append in (it for it in appends if it.ok and it.number is None):
        if append.step > perhaps(append.start):
            yield f"6: it was skipped, though the stream had not had its step: {append}"
    for opening in (it for it in calls["open_writer"] if it.ok and "last_step" in it):
        step = -math.inf if opening.last_step is None else opening.last_step
        if not surely(opening.start) <= step <= perhaps(opening.end):
            yield f"6: that is not the last step: {opening}"
    for read in (it for it in calls["read"] if it.number is not None):
        if read.cursor is None and read.step < surely(read.start):
            yield f"2: a plot did not get the newest item: {read}"
        # One place may have been taken by an older item that was lent.
        if read.cursor and read.missed and perhaps(read.end) < read.step + keep - 2:
            yield f"2: an item was dropped before the stream was full: {read}"
