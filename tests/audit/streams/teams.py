"""The rules for a team's writer. Steps count from 0, and each team resumes the last one's."""

import math

from . import FIELDS, RANKS, TERMS, place_of
from .judge import grouped

ON_THEIR_WAY = 2
# A team hears of a fault that long after it has ended, at the latest.
AFTERMATH = 5
REPEATED = "Timeout", "Unavailable"


def objections(events):
    calls = grouped((it for it in events if it.stream == FIELDS), lambda it: it.op)
    faults = [it for it in events if it.op == "fault"]
    rules = whole(calls), confirmed(calls), held_back(calls), causes(calls, faults)
    return [f"{it} ({FIELDS})" for rule in rules for it in rule]


def key_of(write):
    return f"{write.team}/{write.step}"


def whole(calls):
    writes, looks = grouped(calls["write"], key_of), [it for it in calls["look"] if it.ok]
    for look in looks:
        if len({it.rank for it in writes[look.key] if it.start < look.end}) < RANKS:
            yield f"1: it appeared before every rank had written it: {look}"
        if not look.key.endswith(f"/{place_of(look.number)}"):
            yield f"6: a step is missing, or was added twice: {look}"
    for read in (it for it in calls["read"] if it.number is not None):
        if read.step != place_of(read.number):
            yield f"6: a step is missing, or was added twice: {read}"


def confirmed(calls):
    seen = {it.key for it in calls["look"] if it.ok and it.cursor}
    flushes = [it for it in calls["team_flush"] + calls["team_close"] if it.ok]
    for flush in flushes:
        steps = range(flush.resumed + 1, flush.step + 1)
        if lost := [step for step in steps if f"{flush.team}/{step}" not in seen]:
            yield f"2: steps {lost} were confirmed, and are lost: {flush}"
    for opening in (it for it in calls["open_writer"] if it.ok and it.team):
        if any(it.end < opening.start and it.step > opening.resumed for it in flushes):
            yield f"6: its `last_step` is before a confirmed one: {opening}"


def held_back(calls):
    """By a rank that has stopped, which is how the others raise within three calls, or a reader."""
    began = {}
    for done in calls["done"]:
        began.setdefault(place_of(done.number), done.start)
    for writes in grouped(calls["write"], lambda it: it.team).values():
        by_rank = grouped(writes, lambda it: it.rank)
        slowest = min(max((it.step for it in by_rank[n]), default=-1) for n in range(RANKS))
        for write in (it for it in writes if it.ok and it.step > it.resumed):
            if write.step > max(slowest, write.resumed) + ON_THEIR_WAY:
                yield f"1: a rank stopped at step {slowest}, and this did not raise: {write}"
            oldest = write.step - ON_THEIR_WAY - TERMS[FIELDS]["keep"]
            is_own = write.step - ON_THEIR_WAY > write.resumed
            if is_own and oldest >= 0 and began.get(oldest, math.inf) > write.end:
                yield f"3: the stream was full: {write}"


def causes(calls, faults):
    formed = {it.team: it.start for it in reversed(calls["open_writer"])}
    for call in calls["write"] + calls["team_flush"] + calls["team_close"]:
        if call.error and call.error not in REPEATED:
            since = formed[call.team] - AFTERMATH
            if not any(it.overlaps(since, call.end) for it in faults):
                yield f"0: a team's writer ended with no fault: {call}"
