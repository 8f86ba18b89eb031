"""The judge's checks of the crowd's tallies. Its puts and fetches are judged like any others."""

import collections
import statistics
from math import inf

from .history import CARRIED, GRACE


def check_handoffs(judge):
    history = judge.history
    for tally in judge.of["tally"]:
        judge.checked["once and in order"] += tally.handoffs
        for worker, time in tally.gone.items():
            is_gone = history.may_be_gone(worker, time + history.skew)
            judge.demand("errors have causes", is_gone, "PeerGone", worker, time, tally.worker)
    for slip in judge.of["out-of-turn"]:
        judge.demand("once and in order", slip.number > slip.due, slip)
        # A carried handle's message shares the fate of its sender's host.
        host = history.host(slip.sender)
        was_lost = any(
            host in f.hosts for f in history.near(slip.end - 60, slip.end, history.silences)
        )
        judge.demand(
            "messages arrive", was_lost and history.may_be_gone(slip.sender, slip.end), slip
        )
    parted = {each.worker: each for each in judge.of["parted"]}
    for worker, born in history.workers.items():
        if born.is_crowd and not history.may_be_gone(worker):
            judge.demand("the run ends", worker in parted, born)
    for each in parted.values():
        missing = [worker for worker in each.missing if not history.may_be_gone(worker)]
        judge.demand("messages arrive", not missing, each.worker, missing[:5])


def holds(history):
    """Gives each of its values, the span when it was held, and when the last holder had let go."""
    overdue, last_tallies = collections.defaultdict(float), {}
    for tally in history.of["tally"]:
        if tally.end < history.gone(tally.worker):
            last_tallies[tally.worker] = tally
        for second in range(int(tally.start - tally.overdue), int(tally.end) + 1):
            overdue[second] = max(overdue[second], min(tally.overdue, tally.end - second))
    # Whoever went kept what it had not been seen to drop, until it was surely gone.
    for worker, born in history.workers.items():
        if born.is_crowd and (gone := history.gone(worker)) < inf:
            tally = last_tallies.get(worker)
            since = tally.end - tally.overdue if tally else born.start
            for second in range(int(since), int(gone) + 1):
                overdue[second] = max(overdue[second], gone - second)
    ending = min((each.start for each in history.of["ending"]), default=inf)
    ended = max((each.end for each in history.of["parted"]), default=inf)
    for value, put in history.puts.items():
        if put.until:
            # Once it has been handed to a hundred workers, no planned fault takes them all.
            is_spread = put.nbytes > CARRIED and not history.may_be_gone(put.worker, put.end + 30)
            span = put.end, min(put.until, ending) if is_spread else put.end
            yield value, span, min(ended, max(put.end, put.until + overdue[int(put.until)]))


def achieved(history):
    """The load that there really was, from just before the first fault to the end of the last."""
    start, end = history.faults[0].start - GRACE, max(fault.end for fault in history.faults)
    seconds = range(int(start), int(min(end, history.last)))
    handoffs, handles = collections.Counter(), collections.Counter()
    for tally in history.of["tally"]:
        for second in range(int(tally.start), int(tally.end)):
            handoffs[second] += tally.handoffs / (int(tally.end) - int(tally.start))
            handles[second] += tally.held

    def spread(counts):
        each = [counts[second] for second in seconds]
        return f"{statistics.mean(each):,.0f} ({min(each):,.0f} to {max(each):,.0f})"

    def rate(op):
        return sum(start < call.end < end and call.ok for call in history.of[op]) / (end - start)

    workers = len({born.slot for born in history.workers.values()})
    return (
        f"  load under faults: {workers} workers, {spread(handoffs)} handoffs/s,\n"
        f"    {spread(handles)} handles, {rate('put'):.0f} puts/s, {rate('fetch'):.0f} fetches/s"
    )
