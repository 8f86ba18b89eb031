"""When a message is safe from the loss of its sender's host, as docs/reference/api.md has it."""

import collections
from bisect import bisect
from math import inf

from .history import grouped

# Even if the receiver's host is silent.
SAFE_WITHIN = 3
WAITING_CALLS = ("flush", "publish", "dumps")


def check(judge):
    """Only those are counted whose sender's host was lost within a minute."""
    history = judge.history
    if history.run.is_basic:
        return  # Those run beside the other tests, where a host may get no core for 3 s.
    waits = grouped(
        (c for c in judge.calls if c.op in WAITING_CALLS and c.ok), lambda call: call.worker
    )
    puts = {put.pledge: put for put in judge.of["put"] if put.pledge}
    # A message waits behind any put whose future was sent to the same receiver.
    held_until = collections.defaultdict(float)
    for send in judge.of["send"]:
        pair = send.worker, send.to
        if send.pledge:
            put = puts[send.pledge]
            held_until[pair] = max(held_until[pair], put.end if put.ok else inf)
        if not send.ok or history.is_safe(send) or history.may_be_gone(send.to):
            continue
        ready, later = max(send.end, held_until[pair]), waits[send.worker]
        later = later[bisect(later, ready, key=lambda call: call.start) :]
        safe = min([ready + SAFE_WITHIN, *(call.end for call in later[:20])])
        if safe < inf and could_become_safe(history, send, safe):
            arrived = (send.worker, send.number) in history.arrivals
            judge.demand("safe messages arrive", arrived, send, safe)


def could_become_safe(history, send, by):
    """Until then its own host was well, and so were the log and enough others."""
    own = history.host(send.worker)
    is_troubled = any(own in fault.hosts for fault in history.near(send.start, by))
    return not is_troubled and not history.stops_repair(send.start, by)
